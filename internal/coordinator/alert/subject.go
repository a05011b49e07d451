package alert

import (
	"cmp"
	"maps"
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (r Rule) isDerived() bool { return new(r.newRequest(nil)).IsDerived() }

func (r Rule) computeWindow() time.Duration {
	return cmp.Or(time.Duration(r.Window), traffic.EpochDuration)
}

// buildLabels returns the labels that identify the rule's alert about key.
func (r Rule) buildLabels(key string) map[string]string {
	labels := map[string]string{
		"alertname": r.Name, "dimension": r.Dimension.String(), "key": key, "scope": "fleet", "region": r.Region, "unit": string(r.Unit),
	}
	if r.Region != "" {
		labels["scope"] = "region"
	}
	if r.Edge != "" {
		labels["scope"] = "edge"
		labels["edge"] = r.Edge
	}
	if r.MatchLabels != nil || r.Region != r.SoleRegion() {
		labels["scope"] = new(r.newRequest(nil)).NameScope()
	}
	if len(r.MatchLabels) > 0 {
		labels["match_labels"] = r.FormatLabelFilter()
	}
	if r.group != "" {
		labels[groupLabel] = r.group
	}
	// A further label would change the identity of the alerts of existing rules.
	if r.Direction != traffic.Ingress {
		labels["direction"] = r.Direction.String()
	}
	if r.Layer != traffic.DefaultLayer {
		labels["layer"] = string(r.Layer)
	}
	maps.Copy(labels, r.Labels)
	return labels
}

// isSameSubject reports whether r and other differ at most in the values of their thresholds, and in their entries.
func (r Rule) isSameSubject(other Rule) bool {
	return r.Direction == other.Direction && r.IsBelow() == other.IsBelow() && r.Window == other.Window && r.For == other.For &&
		r.By == other.By && r.PrefixLength == other.PrefixLength && r.IPv6PrefixLength == other.IPv6PrefixLength &&
		maps.Equal(r.Filters, other.Filters) && maps.Equal(r.buildLabels(r.Key), other.buildLabels(other.Key))
}

// isKeyWiderThanFilter reports whether a filter selects only a part of the values that Key has in its field.
func (r Rule) isKeyWiderThanFilter() bool {
	if r.Key == "" || len(r.Filters) == 0 {
		return false
	}
	ranges, _ := r.Dimension.ParseKey(r.Key, (*customer.Map)(nil)) // Only a customer can be unknown, and it is no range.
	for index, field := range r.Dimension.Fields() {
		if text, hasFilter := r.Filters[field.ID]; hasFilter {
			values, err := field.Parse(text, (*customer.Map)(nil))
			if err == nil && values != ranges[index] && ranges[index].Contains(values.First) && ranges[index].Contains(values.Last) {
				return true
			}
		}
	}
	return false
}

// newRequest returns the request for keys in the newest epoch, or for the top keys if there are none.
func (r Rule) newRequest(keys []string) query.Request {
	request := query.Request{
		Layer:     r.Layer,
		Direction: r.Direction,
		Dimension: r.Dimension,
		Grouping:  r.buildGrouping(),
		Labels:    r.MatchLabels,
		Edge:      r.Edge,
		Measure:   r.Unit.Measure(),
		Filters:   r.Filters,
		Keys:      keys,
		IsAlert:   true,
		// A pushed table refuses such a key, although the edges' windows would fire it.
		ShouldPull: r.isKeyWiderThanFilter(),
	}
	if request.SetRegions(r.Region); len(keys) == 0 {
		request.Limit, request.PrefixLength, request.IPv6PrefixLength = firstCandidateCount, r.PrefixLength, r.IPv6PrefixLength
	}
	// The groups of one key are those of the traffic that it filters.
	if values, err := r.Dimension.SplitKey(r.Key); len(keys) == 0 && r.By != "" && r.Key != "" && err == nil {
		request.Dimension, request.Grouping, request.Filters = 0, traffic.Grouping(r.By), map[traffic.Dimension]string{}
		for index, field := range r.Dimension.Fields() {
			request.Filters[field.ID] = values[index]
		}
		maps.Copy(request.Filters, r.Filters)
	}
	return request
}

// Measure returns what a rate in u counts.
func (u Unit) Measure() traffic.Measure {
	if u == BitsPerSecond {
		return traffic.Bytes
	}
	return traffic.Packets
}

// convertToRate converts a count of one epoch, in the measure of newRequest, to r.Unit.
func (r Rule) convertToRate(count float64) float64 {
	if r.Unit == BitsPerSecond {
		count *= 8
	}
	return count / traffic.EpochDuration.Seconds()
}
