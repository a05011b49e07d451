package api

import (
	"net/url"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// EncodeRequest returns the query parameters of request.
func EncodeRequest(request query.Request) url.Values {
	parameters := url.Values{"dimension": {request.NameDimension().String()}, "key": request.Keys}
	add := func(isSet bool, name, value string) {
		if isSet {
			parameters.Add(name, value)
		}
	}
	if request.Epoch != nil {
		parameters.Set("epoch", strconv.FormatInt(int64(*request.Epoch), 10))
	}
	add(!request.Start.IsZero(), "start", request.Start.Format(time.RFC3339Nano))
	add(!request.End.IsZero(), "end", request.End.Format(time.RFC3339Nano))
	add(request.Direction != traffic.Ingress, "direction", request.Direction.String())
	add(request.Measure != "", "measure", string(request.Measure))
	add(request.FormatRegions() != "", "region", request.FormatRegions())
	for _, condition := range request.Labels.ListConditions() {
		parameters.Add("label", condition)
	}
	add(request.Layer != traffic.DefaultLayer, "layer", string(request.Layer))
	add(request.Edge != "", "edge", request.Edge)
	add(request.Limit != 0, "limit", strconv.Itoa(request.Limit))
	add(request.PrefixLength != 0, "prefix_length", strconv.Itoa(request.PrefixLength))
	add(request.IPv6PrefixLength != 0, "ipv6_prefix_length", strconv.Itoa(request.IPv6PrefixLength))
	add(request.ExpandEdges, "expand", "edges")
	add(request.ExpandMissing, "expand", "missing")
	add(request.SplitByRegion, "expand", "regions")
	add(request.OmitMissing, "omit", "missing")
	add(request.ShouldPull || request.IsPushedOnly, "pull", strconv.FormatBool(request.ShouldPull))
	add(request.ShouldReadRows, "source", string(query.SourceRows))
	for field, key := range request.Filters {
		parameters.Set(field.String(), key)
	}
	return parameters
}
