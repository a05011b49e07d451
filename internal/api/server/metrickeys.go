package server

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// defaultExportedTopCount is the number of top keys of each pushed field, in a scrape without the parameter top.
	defaultExportedTopCount = 20
	// maxExportedKeyCount limits the keys that the parameters of a scrape select. Each has 6 series in each direction.
	maxExportedKeyCount = 2000
	// maxKeySelectionCount limits their queries, which share scrapeTimeout.
	maxKeySelectionCount = 16
)

// The values of the label selection.
const topSelection, watchSelection, namedSelection = "top", "watch", "named"

// keySelection is some keys of the key_ metrics: keys if there are any, and otherwise the topCount largest.
type keySelection struct {
	label     string
	dimension traffic.NamedDimension
	keys      []string
	topCount  int
	// isRequested is set if a parameter of the scrape has selected them.
	isRequested bool
}

// parseKeySelections reads the parameters top, as DIMENSION:COUNT, and key, as DIMENSION:KEY.
func parseKeySelections(parameters url.Values) (selections []keySelection, _ error) {
	keyCount, indexes := 0, map[string]int{}
	for _, name := range []string{"top", "key"} {
		for _, text := range parameters[name] {
			dimensionText, value, _ := strings.Cut(text, ":")
			dimension, grouping, err := traffic.ParseGrouping(dimensionText)
			if err != nil || value == "" {
				return nil, newBadRequest("%s %q is not a dimension and a value, as in top=src_asn:50 or key=customer:acme", name, text)
			}
			selection := keySelection{label: namedSelection, dimension: traffic.NamedDimension{Dimension: dimension, Grouping: grouping}, isRequested: true}
			index, exists := indexes[name+selection.dimension.String()]
			if !exists {
				index, selections = len(selections), append(selections, selection)
				indexes[name+selection.dimension.String()] = index
			}
			if name == "key" {
				selections[index].keys, keyCount = append(selections[index].keys, value), keyCount+1
				continue
			}
			count, err := strconv.Atoi(value)
			if err != nil || count < 0 || count > maxExportedKeyCount || exists {
				return nil, newBadRequest("top %q repeats its dimension, or its count is not from 0 to %d", text, maxExportedKeyCount)
			}
			selections[index].label, selections[index].topCount, keyCount = topSelection, count, keyCount+count
		}
	}
	if keyCount > maxExportedKeyCount || len(selections) > maxKeySelectionCount {
		return nil, newBadRequest("top and key select %d keys in %d lists, and the limits are %d keys and %d lists", keyCount, len(selections), maxExportedKeyCount, maxKeySelectionCount)
	}
	return selections, nil
}

// listKeySelections returns requested, the watched keys, and unless requested has a top, that of each single field of pushed.
func listKeySelections(requested []keySelection, pushed []traffic.Dimension, watchedKeys map[traffic.Dimension][]string) (selections []keySelection) {
	hasTop := len(requested) > 0 && requested[0].label == topSelection
	for _, dimension := range pushed {
		if dimension.IsPair() {
			continue
		}
		named := traffic.NamedDimension{Dimension: dimension}
		if !hasTop {
			selections = append(selections, keySelection{label: topSelection, dimension: named, topCount: defaultExportedTopCount})
		}
		if keys := watchedKeys[dimension]; len(keys) > 0 {
			selections = append(selections, keySelection{label: watchSelection, dimension: named, keys: keys})
		}
	}
	return append(selections, requested...)
}

// buildRequests returns the queries of s in the epoch and the direction of newest. A scrape must not make the edges count.
func (s keySelection) buildRequests(newest *query.Answer, measure traffic.Measure) (requests []query.Request) {
	request := query.Request{
		Epoch: &newest.Epoch, Direction: newest.Direction, Dimension: s.dimension.Dimension, Grouping: s.dimension.Grouping,
		Measure: measure, Limit: max(s.topCount, 1), OmitMissing: true, IsPushedOnly: s.isRequested,
		// A name can become known or unknown at any time, and a failed scrape would lose every other metric.
		AcceptsUnknownNames: true,
	}
	if len(s.keys) == 0 {
		return []query.Request{request}
	}
	for request.Keys = range slices.Chunk(s.keys, query.MaxKeyCount) {
		requests = append(requests, request)
	}
	return requests
}
