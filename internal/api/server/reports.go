package server

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/display"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	changesParameters = slices.Concat(scopeParameters, []string{
		"epoch", "at", "expand", "omit", "key", "limit", "prefix_length", "ipv6_prefix_length", "baseline_start", "baseline_end", "order",
	})
	exportParameters     = []string{"layer", "direction", "measure", "region", "label", "interface", "epoch", "at", "start", "end", "expand", "omit", "format"}
	choicesParameters    = slices.Concat([]string{"layer", "dimension", "edge", "label"}, listFieldNames())
	percentileParameters = slices.Concat([]string{"layer", "direction", "dimension", "measure", "region", "edge", "label", "key", "start", "end", "percentile", "source"}, listFieldNames())
)

const (
	defaultPercentile      = 95
	defaultSuggestionCount = 10
	maxSuggestionCount     = 100
	maxSearchTextBytes     = 256
)

// checkReportExpansion refuses the values of expand that only top and count take.
func checkReportExpansion(parameters url.Values) error {
	for _, expansion := range parameters["expand"] {
		if expansion != "missing" {
			return newBadRequest("expand takes the value missing in this endpoint, not %q", expansion)
		}
	}
	return nil
}

func (s *server) getChanges(ctx context.Context, _ *http.Request, parameters url.Values) (*report.Changes, error) {
	period, err := s.resolveRequest(ctx, parameters)
	if err = cmp.Or(checkReportExpansion(parameters), err); err != nil {
		return nil, err
	}
	request := report.ChangesRequest{Request: period, Order: report.Order(parameters.Get("order"))}
	if !slices.Contains([]report.Order{"", report.OrderChange, report.OrderRise, report.OrderFall}, request.Order) {
		return nil, newBadRequest("order %q is not one of change, rise, fall", request.Order)
	}
	if len(period.Keys) > query.MaxKeyCount {
		return nil, newBadRequest("changes takes up to %d key parameters, not %d", query.MaxKeyCount, len(period.Keys))
	}
	for _, name := range []string{"order", "prefix_length", "ipv6_prefix_length"} {
		if len(period.Keys) > 0 && parameters.Has(name) {
			return nil, newBadRequest("%s applies to a ranking, and excludes key", name)
		}
	}
	if period.Limit > 0 && period.Limit < len(period.Keys) {
		return nil, newBadRequest("limit is %d, but each of the %d keys has a row", period.Limit, len(period.Keys))
	}
	if period.IsPushedOnly && period.Edge != "" && (parameters.Has("baseline_start") || parameters.Has("baseline_end")) {
		return nil, newBadRequest("edge %q needs a pull for a baseline, and pull is false", period.Edge)
	}
	for name, instant := range map[string]*time.Time{"baseline_start": &request.BaselineStart, "baseline_end": &request.BaselineEnd} {
		if !parameters.Has(name) {
			continue
		}
		if *instant, err = s.parseQueryTime(ctx, name, parameters.Get(name), s.Backend.ChooseDefaultEpoch().End()); err != nil {
			return nil, err
		}
	}
	if !request.BaselineEnd.IsZero() && !request.BaselineStart.Before(request.BaselineEnd) {
		return nil, newBadRequest("baseline_start %s is not before baseline_end %s",
			request.BaselineStart.Format(time.RFC3339), request.BaselineEnd.Format(time.RFC3339))
	}
	return report.FindChanges(ctx, s.Backend, request)
}

// resolveCustomerRequest is resolveRequest for an endpoint whose dimension defaults to customer.
func (s *server) resolveCustomerRequest(ctx context.Context, parameters url.Values) (query.Request, error) {
	parameters.Set("dimension", cmp.Or(parameters.Get("dimension"), traffic.Customer.String()))
	return s.resolveRequest(ctx, parameters)
}

func (s *server) resolvePercentileRequest(ctx context.Context, parameters url.Values) (request query.Request, percentile int, err error) {
	if percentile, err = parseInteger(parameters, "percentile", 1, 100, defaultPercentile); err != nil {
		return request, 0, err
	}
	if !parameters.Has("start") {
		return request, 0, newBadRequest("percentile needs the parameter start")
	}
	request, err = s.resolveCustomerRequest(ctx, parameters)
	request.IsEndExact = isExactTime(parameters, "end")
	return request, percentile, cmp.Or(err, checkTotalFilters(request))
}

func (s *server) getPercentiles(ctx context.Context, _ *http.Request, parameters url.Values) (*report.Percentiles, error) {
	request, percentile, err := s.resolvePercentileRequest(ctx, parameters)
	if err != nil {
		return nil, err
	}
	return report.ComputePercentiles(ctx, s.Backend, request, percentile)
}

// serveExport encodes its reply within the queue, and sends it outside, so that a slow client delays no other export.
func (s *server) serveExport(w http.ResponseWriter, r *http.Request, parameters url.Values) (err error) {
	var body bytes.Buffer
	printer := display.Printer{Output: &body, Format: display.JSON}
	if parameters.Has("format") && (printer.Format.Set(parameters.Get("format")) != nil || printer.Format == display.Table) {
		return newBadRequest("format %q is not one of json, csv", parameters.Get("format"))
	}
	reply := newReply(r.Context())
	defer reply.release()
	queueErr := runInQueue(r.Context(), func() {
		err = s.exportCustomerCounts(r.Context(), parameters, func(answer *query.Answer) error {
			if err := printer.Print(display.NewAnswer(answer, answer.End)); err != nil {
				return err
			}
			return reply.reserve(r.Context(), body.Bytes())
		})
	})
	if err = cmp.Or(queueErr, err); err != nil {
		return err
	}
	contentType := "application/json"
	if printer.Format == display.CSV {
		contentType = "text/csv; charset=utf-8"
		w.Header().Set("Content-Disposition", `attachment; filename="customers.csv"`)
	}
	writeBody(reply.wrapWriter(w), http.StatusOK, contentType, body.Bytes())
	return nil
}

// exportCustomerCounts calls encode with the answer, unless it fails.
func (s *server) exportCustomerCounts(ctx context.Context, parameters url.Values, encode func(*query.Answer) error) error {
	ctx, cancel := context.WithTimeout(ctx, api.HistoryTimeout)
	defer cancel()
	request, err := s.resolveCustomerRequest(ctx, parameters)
	if err = cmp.Or(checkReportExpansion(parameters), err); err != nil {
		return err
	}
	_, release, err := s.reserveExports(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	request.IsEndExact = isExactTime(parameters, "end")
	answer, err := report.ExportCustomers(ctx, s.Backend, report.ExportRequest{Request: request, IsStartExact: isExactTime(parameters, "start")})
	if err != nil {
		return err
	}
	return encode(restrictAnswer(ctx, answer))
}

func (s *server) getSuggestions(ctx context.Context, _ *http.Request, parameters url.Values) (report.Suggestions, error) {
	limit, err := parseInteger(parameters, "limit", 1, maxSuggestionCount, defaultSuggestionCount)
	if err != nil {
		return report.Suggestions{}, err
	}
	text := parameters.Get("q")
	if len(text) > maxSearchTextBytes {
		return report.Suggestions{}, newBadRequest("q has %d bytes, and the limit is %d", len(text), maxSearchTextBytes)
	}
	found, err := report.Search(ctx, s.Backend, text, limit)
	if err != nil {
		return found, err
	}
	layers, err := s.findRegionLayers(ctx)
	for index, suggestion := range found.Suggestions {
		if suggestion.Kind != "key" {
			found.Suggestions[index].Layer = layers[cmp.Or(suggestion.Region, suggestion.Value)]
		}
	}
	return found, err
}

func (s *server) getChoices(ctx context.Context, _ *http.Request, parameters url.Values) (report.Choices, error) {
	request, err := decodeRequest(parameters)
	if err != nil {
		return report.Choices{}, err
	}
	status, err := s.Backend.Status(ctx, api.StatusOptions{OmitAllocation: true})
	labels, labelsErr := s.listLabels(ctx, nil, nil)
	err = cmp.Or(err, labelsErr)
	choices := report.ListChoices(status, labels, request)
	if _, hasRows := s.Backend.(api.SampleExporter); hasRows {
		choices.RowSeconds = int(samplerow.Retention) * int(traffic.EpochDuration.Seconds())
	}
	return choices, err
}

func (s *server) getVerdict(ctx context.Context, _ *http.Request, parameters url.Values) (*report.Verdict, error) {
	direction, err := traffic.ParseDirection(parameters.Get("direction"))
	if err != nil {
		return nil, newBadRequest("%v", err)
	}
	checksAllRegions, err := parseFlag(parameters, "all_regions")
	if err != nil {
		return nil, err
	}
	newest := s.Backend.ChooseDefaultEpoch()
	parameters.Set("epochs", "1")
	fleet, err := s.buildFleetView(ctx, parameters)
	if err != nil {
		return nil, err
	}
	return report.CheckEpoch(ctx, s.Backend, fleet, report.VerdictOptions{Direction: direction, IsNewest: fleet.Epoch >= newest, ChecksAllRegions: checksAllRegions})
}
