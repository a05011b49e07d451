package server

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The query parameters of each endpoint.
var (
	scopeParameters  = slices.Concat([]string{"layer", "direction", "dimension", "measure", "region", "edge", "label", "start", "end", "pull", "source"}, listFieldNames())
	queryParameters  = slices.Concat(scopeParameters, []string{"epoch", "at", "expand", "omit"})
	countParameters  = slices.Concat(queryParameters, []string{"key"})
	topParameters    = slices.Concat(queryParameters, []string{"limit", "prefix_length", "ipv6_prefix_length"})
	seriesParameters = slices.Concat(scopeParameters, []string{"key", "step"})
)

// listFieldNames returns the names of the filter parameters.
func listFieldNames() (names []string) {
	for _, field := range traffic.Fields() {
		names = append(names, field.Name)
	}
	return names
}

// maxEpoch is the last epoch of the year 9999, beyond which RFC 3339 has no text.
const maxEpoch = 25_340_230_078

// decodeRequest is the inverse of EncodeRequest, except that it leaves out start and end, and sets AbridgesGaps.
func decodeRequest(parameters url.Values) (query.Request, error) {
	request := query.Request{Edge: parameters.Get("edge"), Keys: parameters["key"]}
	request.SetRegions(parameters.Get("region"))
	var errs [7]error
	request.Labels, errs[6] = traffic.ParseLabelFilter(parameters["label"])
	request.Dimension, request.Grouping, errs[0] = traffic.ParseGrouping(parameters.Get("dimension"))
	request.Measure, errs[1] = traffic.ParseMeasure(cmp.Or(parameters.Get("measure"), string(traffic.Packets)))
	request.Limit, errs[2] = parseInteger(parameters, "limit", 1, query.MaxLimit, 0)
	maxIPv4Bits, maxIPv6Bits := traffic.IPv4PrefixBits, traffic.IPv6PrefixBits
	fields := traffic.Filter{}.ListFields(request.Dimension)
	if fields.Contains(traffic.DstAddr) {
		maxIPv4Bits, maxIPv6Bits = 32, 128
	}
	request.PrefixLength, errs[3] = parseInteger(parameters, "prefix_length", 1, maxIPv4Bits, 0)
	request.IPv6PrefixLength, errs[4] = parseInteger(parameters, "ipv6_prefix_length", 1, maxIPv6Bits, 0)
	request.Direction, errs[5] = traffic.ParseDirection(parameters.Get("direction"))
	if err := errors.Join(errs[:]...); err != nil {
		return request, newBadRequest("%v", err)
	}
	if request.PrefixLength+request.IPv6PrefixLength > 0 && fields.Contains(traffic.SrcPrefix) == fields.Contains(traffic.DstAddr) {
		return request, newBadRequest("a prefix length needs dimension %s or %s, not %s", traffic.SrcPrefix, traffic.DstAddr, request.NameDimension())
	}
	var err error
	if err = request.CheckKeyLengths(); err != nil {
		return request, err
	}
	if request.Epoch, err = parseEpoch(parameters); err != nil {
		return request, err
	}
	for _, expansion := range parameters["expand"] {
		switch expansion {
		case "edges":
			request.ExpandEdges = true
		case "missing":
			request.ExpandMissing = true
		case "regions":
			request.SplitByRegion = true
		default:
			return request, newBadRequest("expand %q is not one of edges, missing, regions", expansion)
		}
	}
	request.AbridgesGaps = !request.ExpandMissing && !request.ExpandEdges
	if request.OmitMissing = parameters.Has("omit"); request.OmitMissing && parameters.Get("omit") != "missing" {
		return request, newBadRequest("omit takes the value missing, not %q", parameters.Get("omit"))
	}
	request.ShouldPull, request.IsPushedOnly = parameters.Get("pull") == "true", parameters.Get("pull") == "false"
	if parameters.Has("pull") && !request.ShouldPull && !request.IsPushedOnly {
		return request, newBadRequest("pull takes the value true or false, not %q", parameters.Get("pull"))
	}
	request.ShouldReadRows, request.MayReadRows = parameters.Has("source"), !parameters.Has("pull") && !parameters.Has("source")
	if request.ShouldReadRows && (parameters.Get("source") != string(query.SourceRows) || parameters.Has("pull")) {
		return request, newBadRequest("source is %q; it takes the value rows, and excludes pull", parameters.Get("source"))
	}
	for _, field := range traffic.Fields() {
		if values, exists := parameters[field.Name]; exists {
			if request.Filters == nil {
				request.Filters = map[traffic.Dimension]string{}
			}
			request.Filters[field.ID] = values[0]
		}
	}
	return request, nil
}

// parseInteger returns the named parameter, or fallback if it is absent.
func parseInteger[Integer ~int | ~int64](parameters url.Values, name string, low, high, fallback Integer) (Integer, error) {
	if !parameters.Has(name) {
		return fallback, nil
	}
	value, err := strconv.ParseInt(parameters.Get(name), 10, 64)
	if err != nil || value < int64(low) || value > int64(high) {
		return 0, newBadRequest("%s %q is not an integer from %d to %d", name, parameters.Get(name), low, high)
	}
	return Integer(value), nil
}

func parseEpoch(parameters url.Values) (*traffic.Epoch, error) {
	if !parameters.Has("epoch") {
		return nil, nil
	}
	epoch, err := parseInteger[traffic.Epoch](parameters, "epoch", 0, math.MaxInt64, 0)
	if epoch > maxEpoch {
		return nil, errortype.NewProblem(http.StatusNotFound, "epoch %d has not ended", epoch)
	}
	return &epoch, err
}

// parseTime accepts RFC 3339, "now", or a duration before now, such as 90s, -15m or 7d.
func parseTime(name, text string, now time.Time) (time.Time, error) {
	// An unescaped "+" in a UTC offset arrives as a space.
	result, err := time.Parse(time.RFC3339, strings.ReplaceAll(text, " ", "+"))
	if age, isAge := parseOffset(text); isAge {
		result = now.Add(-age)
		err = nil
	}
	if err != nil {
		return result, newBadRequest("%s %q is not a time such as 2027-01-08T01:52:00Z, an age such as 15m or 7d, or now", name, text)
	}
	if firstTime := traffic.Epoch(0).Start(); result.Before(firstTime) {
		return firstTime, nil
	}
	if lastTime := traffic.Epoch(maxEpoch).End(); result.After(lastTime) {
		return lastTime, nil
	}
	return result, nil
}

// parseOffset returns how long ago text is, if it is an age or "now".
func parseOffset(text string) (age time.Duration, isAge bool) {
	if text == "now" {
		return 0, true
	}
	age, err := parseAge(strings.TrimPrefix(text, "-"))
	return age, err == nil
}

func parseAge(text string) (time.Duration, error) {
	if days, isInDays := strings.CutSuffix(text, "d"); isInDays {
		dayCount, err := strconv.ParseUint(days, 10, 16)
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	age, err := time.ParseDuration(text)
	if age < 0 {
		return 0, fmt.Errorf("age %s is negative", age)
	}
	return age, err
}
