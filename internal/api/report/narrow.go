package report

import (
	"maps"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// narrowToKeys returns request with a scope of only the edges that can have its keys, as far as filters can state that.
// The key "fra-1+eth0" of edge+interface then reads one edge in each step, and another edge's gap is no gap of that key.
func narrowToKeys(request query.Request) query.Request {
	if request.Grouping == "" || len(request.Keys) == 0 {
		return request
	}
	attributes := request.Grouping.ListAttributes()
	values := make([][]string, len(attributes))
	for _, key := range request.Keys {
		group, _, err := request.Grouping.SplitKey(key)
		// The query refuses an invalid key. A filter cannot state a name with a comma or an escape.
		if err != nil || strings.ContainsAny(group, ",%") {
			return request
		}
		for index, value := range strings.SplitN(group, traffic.FieldSeparator, len(attributes)) {
			values[index] = append(values[index], value)
		}
	}
	for index, attribute := range attributes {
		distinct := slices.Compact(slices.Sorted(slices.Values(values[index])))
		name, isLabel := strings.CutPrefix(attribute, traffic.LabelAttributePrefix)
		switch isFleet := request.FormatRegions()+request.Edge == ""; {
		case attribute == traffic.RegionAttribute && isFleet:
			request.SetRegions(strings.Join(distinct, ","))
		case attribute == traffic.EdgeAttribute && isFleet && len(distinct) == 1:
			request.Edge = distinct[0]
		case isLabel && request.Labels[name] == "":
			labels := traffic.LabelFilter{name: strings.Join(distinct, ",")}
			maps.Copy(labels, request.Labels)
			request.Labels = labels
		}
	}
	return request
}

// nameTotalAsKey returns a request for the total of one edge, or of one value of a label, as one for that key. A key's row has the
// variance of its samples. That of a total assumes the longest packets that an input admits, which is 130 times as much for 500 bytes.
func nameTotalAsKey(request query.Request) query.Request {
	if len(request.Keys) > 0 || request.Grouping != "" {
		return request
	}
	attribute, name := traffic.EdgeAttribute, request.Edge
	for label, values := range request.Labels {
		if request.Edge == "" && len(request.Labels) == 1 && !strings.Contains(values, ",") {
			attribute, name = traffic.LabelAttributePrefix+label, values
		}
	}
	if name != "" {
		request.Dimension, request.Grouping = 0, traffic.Grouping(attribute)
		request.Keys = []string{request.Grouping.EscapeName(name)}
	}
	return request
}
