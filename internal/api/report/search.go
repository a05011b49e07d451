package report

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Suggestions is what a text may name, with the best matches first.
type Suggestions struct {
	Suggestions []Suggestion `json:"suggestions"`
}

// Suggestion is a key, a region or an edge.
type Suggestion struct {
	// Kind is "key", "region" or "edge".
	Kind string `json:"kind"`
	// Dimension is the single field of a key.
	Dimension traffic.Dimension `json:"dimension,omitzero"`
	Value     string            `json:"value"`
	// IsExact is set if the whole text names Value.
	IsExact bool `json:"exact"`
	// Region is that of an edge.
	Region string `json:"region,omitempty"`
	// Layer is that of a region or an edge. The server sets it.
	Layer traffic.Layer `json:"layer,omitempty"`

	match match
}

// match orders suggestions.
type match int

const (
	exactMatch match = iota
	// foldedMatch differs only in letter case.
	foldedMatch
	prefixMatch
	substringMatch
)

// parsedFields are those whose keys Search recognizes by their syntax, the likeliest first.
var parsedFields = []traffic.Dimension{traffic.SrcPrefix, traffic.DstPort, traffic.SrcPort, traffic.DstAddr, traffic.Protocol}

// Search returns up to limit suggestions for text. Names match in any letter case.
func Search(ctx context.Context, backend api.Backend, text string, limit int) (Suggestions, error) {
	edges, err := backend.Roster(ctx)
	if err != nil {
		return Suggestions{}, err
	}
	customers, err := backend.ListCustomers(ctx)
	if err != nil {
		return Suggestions{}, err
	}
	text = strings.TrimSpace(text)
	var found []Suggestion
	for _, field := range parsedFields {
		// A field's syntax also has the ranges of a filter, which a count refuses.
		key := query.NormalizeKey(field, text)
		if _, err := query.ParseKeyRange(field, key, nil); err == nil && text != "none" {
			ranges, _ := field.ParseKey(key, nil) // The key has just been parsed.
			found = append(found, Suggestion{Kind: "key", Dimension: field, Value: field.FormatKey(ranges, nil), IsExact: true})
		}
	}
	typed, text := text, strings.ToLower(text)
	addName := func(suggestion Suggestion) {
		switch name := strings.ToLower(suggestion.Value); {
		case suggestion.Value == typed:
			suggestion.IsExact, suggestion.match = true, exactMatch
		case name == text:
			suggestion.IsExact, suggestion.match = true, foldedMatch
		case strings.HasPrefix(name, text):
			suggestion.match = prefixMatch
		case strings.Contains(name, text):
			suggestion.match = substringMatch
		default:
			return
		}
		found = append(found, suggestion)
	}
	for _, region := range listRegions(edges) {
		addName(Suggestion{Kind: "region", Value: region})
	}
	for _, name := range customers {
		addName(Suggestion{Kind: "key", Dimension: traffic.Customer, Value: name})
	}
	for _, edge := range edges {
		addName(Suggestion{Kind: "edge", Value: edge.Name, Region: edge.Region})
	}
	slices.SortStableFunc(found, func(a, b Suggestion) int { return cmp.Compare(a.match, b.match) })
	return Suggestions{found[:min(len(found), limit)]}, nil
}

func listRegions(edges []traffic.Edge) (regions []string) {
	for _, edge := range edges {
		regions = append(regions, edge.Region)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}
