package query

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// FindSystemName returns the name of the autonomous system in key, which belongs to dimension, or "".
func FindSystemName(databases geo.Databases, dimension traffic.Dimension, key string) string {
	field := traffic.SrcASN.Fields()[0]
	index := slices.Index(dimension.Fields(), field)
	if index < 0 || databases[traffic.SrcASN] == nil {
		return ""
	}
	texts, err := dimension.SplitKey(key)
	if err != nil {
		return ""
	}
	values, _ := field.Parse(texts[index], nil) // An error gives none, which has no name.
	return databases[traffic.SrcASN].FindName(values.First.Low)
}

func (p *plan) findName(key string) string {
	if p.Databases == nil || p.fixedKey != "" {
		return ""
	}
	return FindSystemName(p.Databases, p.dimension, key)
}

// FormatNamedKey returns text such as "64496 (Example Net)", or key if name is empty.
func FormatNamedKey(key, name string) string {
	if name == "" {
		return key
	}
	return key + " (" + name + ")"
}
