package query

import "github.com/rivermark/sketchmon/internal/traffic"

// NormalizeKey returns the text by which answers name a key of dimension: an address becomes
// the /24 or /48 that is counted. It needs no customer map, and returns invalid text unchanged.
func NormalizeKey(dimension traffic.Dimension, text string) string {
	if !dimension.IsValid() || dimension == traffic.Interface {
		return text
	}
	var names soleCustomer
	ranges, err := dimension.ParseKey(text, &names)
	if err != nil {
		return text
	}
	return dimension.FormatKey(ranges, &names)
}

// NormalizeKey is the function of that name for a key of r, which may have attributes.
func (r *Request) NormalizeKey(text string) string {
	if r.Grouping == "" {
		return NormalizeKey(r.Dimension, text)
	}
	group, fieldKey, err := r.Grouping.SplitKey(text)
	if err != nil {
		return text
	}
	return r.Grouping.JoinKey(group, r.Dimension, NormalizeKey(r.Dimension, fieldKey))
}

// soleCustomer is a traffic.CustomerNames that has the last name that it was asked for.
type soleCustomer struct{ name string }

func (c *soleCustomer) ID(name string) (uint32, bool) {
	c.name = name
	return 1, true
}

func (c *soleCustomer) Name(uint32) (string, bool) { return c.name, true }

// NormalizeFilters returns a copy of filters with normalized keys.
func NormalizeFilters(filters map[traffic.Dimension]string) map[traffic.Dimension]string {
	if len(filters) == 0 {
		return nil
	}
	normalized := make(map[traffic.Dimension]string, len(filters))
	for field, text := range filters {
		normalized[field] = NormalizeKey(field, text)
	}
	return normalized
}
