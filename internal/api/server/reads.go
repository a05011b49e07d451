package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	defaultSeriesAge = "15m"
	// statusQueryTimeout keeps status prompt while the cluster has no quorum.
	statusQueryTimeout = time.Second
)

func (s *server) getCount(ctx context.Context, r *http.Request, parameters url.Values) (*query.Answer, error) {
	if keyCount := len(parameters["key"]); keyCount == 0 || keyCount > query.MaxKeyCount {
		return nil, newBadRequest("count takes 1 to %d key parameters, not %d", query.MaxKeyCount, keyCount)
	}
	return s.getAnswer(ctx, r, parameters)
}

func (s *server) getAnswer(ctx context.Context, _ *http.Request, parameters url.Values) (*query.Answer, error) {
	request, err := s.resolveRequest(ctx, parameters)
	if err != nil {
		return nil, err
	}
	if request.Start.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, api.ReadTimeout)
		defer cancel()
	}
	request.BoundsAbsentKeys = true
	answer, err := s.queryNarrowerSource(ctx, request)
	return s.compareWithRows(ctx, request, answer, err)
}

// resolveRequest is decodeRequest with the time that at, or start and end, select.
func (s *server) resolveRequest(ctx context.Context, parameters url.Values) (query.Request, error) {
	request, err := decodeRequest(parameters)
	if err == nil && parameters.Has("at") {
		return s.resolveMoment(ctx, request, parameters)
	}
	if err != nil || !parameters.Has("start") && !parameters.Has("end") {
		return request, err
	}
	if request.Epoch != nil || !parameters.Has("start") {
		return request, newBadRequest("a range needs start, and excludes epoch")
	}
	request.Start, request.End, _, err = s.resolveRange(ctx, parameters)
	return request, cmp.Or(err, checkRangeSource(request))
}

// checkRangeSource refuses a range that only a pull can answer, if the request excludes one. History has no single edges.
func checkRangeSource(request query.Request) error {
	if request.IsPushedOnly && request.Edge != "" && request.IsRange() && !request.HasSubset() {
		return newBadRequest("edge %q needs a pull for a range, a series or an expired epoch, and pull is false", request.Edge)
	}
	return nil
}

// resolveMoment selects the epoch that holds the parameter at. If that epoch is past retention,
// it selects the epoch's time as a range, which history widens to a period that it retains.
func (s *server) resolveMoment(ctx context.Context, request query.Request, parameters url.Values) (query.Request, error) {
	if request.Epoch != nil || parameters.Has("start") || parameters.Has("end") {
		return request, newBadRequest("at excludes epoch, start and end")
	}
	newest := s.Backend.ChooseDefaultEpoch()
	moment, err := s.parseQueryTime(ctx, "at", parameters.Get("at"), newest.End().Add(-time.Nanosecond))
	if err != nil {
		return request, err
	}
	epoch := traffic.EpochAt(moment)
	if _, err := s.fetchEpochStatus(ctx, &epoch); epoch < newest && errors.Is(err, query.ErrNotFound) {
		request.Start, request.End = epoch.Start(), epoch.End()
	} else {
		request.Epoch = &epoch
	}
	return request, checkRangeSource(request)
}

// resolveRange parses start and end. Ages count back from now, the end of the newest epoch,
// so they depend on no client's clock and also work in a simulation's virtual time.
func (s *server) resolveRange(ctx context.Context, parameters url.Values) (start, end, now time.Time, err error) {
	now = s.Backend.ChooseDefaultEpoch().End()
	start, startErr := s.parseQueryTime(ctx, "start", cmp.Or(parameters.Get("start"), defaultSeriesAge), now)
	end, endErr := s.parseQueryTime(ctx, "end", cmp.Or(parameters.Get("end"), "now"), now)
	if err = cmp.Or(startErr, endErr); err == nil && !start.Before(end) {
		err = newBadRequest("start %s is not before end %s", start.Format(time.RFC3339), end.Format(time.RFC3339))
	}
	return start, end, now, err
}

func (s *server) getSeries(ctx context.Context, _ *http.Request, parameters url.Values) (api.Series, error) {
	selection, err := decodeRequest(parameters)
	if err != nil {
		return api.Series{}, err
	}
	if len(selection.Keys) > api.MaxSeriesKeyCount {
		return api.Series{}, newBadRequest("series takes up to %d key parameters, not %d", api.MaxSeriesKeyCount, len(selection.Keys))
	}
	if err := checkTotalFilters(selection); err != nil {
		return api.Series{}, err
	}
	request := api.SeriesRequest{Request: selection, IsStepDefault: parameters.Get("step") == ""}
	var now time.Time
	if request.Start, request.End, now, err = s.resolveRange(ctx, parameters); err != nil {
		return api.Series{}, err
	}
	if err := checkRangeSource(request.Request); err != nil {
		return api.Series{}, err
	}
	if request.Step, err = selectStep(parameters.Get("step"), now.Sub(request.Start), request.End.Sub(request.Start)); err != nil {
		return api.Series{}, err
	}
	if stepCount := request.End.Sub(request.Start) / request.Step; stepCount >= api.MaxSeriesPointCount {
		return api.Series{}, newBadRequest("the range has %d steps of %s, and the limit is %d; shorten it or lengthen step",
			stepCount, request.Step, api.MaxSeriesPointCount)
	}
	return s.Backend.Series(ctx, request)
}

// checkTotalFilters refuses a request without keys that filters by a packet's field, since a total ignores such a filter.
func checkTotalFilters(request query.Request) error {
	for field := range request.Filters {
		if len(request.Keys) == 0 && field != traffic.Interface {
			return newBadRequest("a series of the total takes no filter; give the filter's field as dimension, and its value as key")
		}
	}
	return nil
}

// selectStep parses text. The default is the shortest step that is normally retained at age,
// and that divides length into fewer than api.MaxSeriesPointCount points.
func selectStep(text string, age, length time.Duration) (time.Duration, error) {
	switch {
	case text == "10s", text == "" && age <= 30*time.Minute:
		return traffic.EpochDuration, nil
	case text == "1m", text == "" && age <= 48*time.Hour:
		return time.Minute, nil
	case text == "5m":
		return 5 * time.Minute, nil
	case text == "1h", text == "" && length < api.MaxSeriesPointCount*time.Hour:
		return time.Hour, nil
	case text == "6h", text == "" && length < api.MaxSeriesPointCount*6*time.Hour:
		return 6 * time.Hour, nil
	case text == "1d", text == "":
		return 24 * time.Hour, nil
	default:
		return 0, newBadRequest("step %q is not one of 10s, 1m, 5m, 1h, 6h, 1d", text)
	}
}

func (s *server) getStatus(ctx context.Context, _ *http.Request, parameters url.Values) (api.Status, error) {
	listsAllRegions, err := parseFlag(parameters, "all_regions")
	if err != nil {
		return api.Status{}, err
	}
	status, err := s.Backend.Status(ctx, api.StatusOptions{ListsAllRegions: listsAllRegions})
	if err != nil {
		return status, err
	}
	status.Version = s.version
	if status.Ready {
		ctx, cancel := context.WithTimeout(ctx, statusQueryTimeout)
		defer cancel()
		if latest, err := s.fetchEpochStatus(ctx, nil); err == nil {
			status.Latest = &latest
		}
	}
	return status, nil
}

// probedDimensions starts with customer, whose coverage is the smallest: an edge with another
// customer map is missing only from the dimensions that have that field.
var probedDimensions = append([]traffic.Dimension{traffic.Customer, traffic.DstPort}, traffic.PushableDimensions()...)

// probeEpoch counts one pushed key in the epoch of request, which needs no dimension, to learn
// what a query would say about the epoch. It never pulls.
func (s *server) probeEpoch(ctx context.Context, request query.Request) (answer *query.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, api.ReadTimeout)
	defer cancel()
	request.IsPushedOnly = true
	for _, request.Dimension = range probedDimensions {
		request.Keys = []string{query.FormatNoneKey(request.Dimension)}
		answer, err = s.Backend.Query(ctx, request)
		// A bad request means that the cluster does not count this dimension.
		if !errors.Is(err, query.ErrBadRequest) {
			break
		}
	}
	return answer, err
}

func (s *server) fetchEpochStatus(ctx context.Context, epoch *traffic.Epoch) (api.EpochStatus, error) {
	answer, err := s.probeEpoch(ctx, query.Request{Epoch: epoch, OmitMissing: true})
	if err != nil {
		return api.EpochStatus{}, err
	}
	return api.EpochStatus{
		Epoch:         answer.Epoch,
		Start:         answer.Start,
		End:           answer.End,
		Revision:      answer.Revision,
		Partial:       answer.Partial,
		ExpectedCount: answer.Coverage.ExpectedCount,
		CoveredCount:  answer.Coverage.CoveredCount,
	}, nil
}

// probeReply is the body of a successful health or readiness probe.
type probeReply struct {
	Status string `json:"status"`
}

func getHealth(context.Context, *http.Request, url.Values) (probeReply, error) {
	return probeReply{"ok"}, nil
}

// getReadiness succeeds if a query would get an answer, or there is no epoch to answer about yet.
func (s *server) getReadiness(ctx context.Context, _ *http.Request, _ url.Values) (probeReply, error) {
	if _, err := s.fetchEpochStatus(ctx, nil); err != nil && !errors.Is(err, query.ErrNotFound) {
		return probeReply{}, errortype.NewProblem(http.StatusServiceUnavailable, "this coordinator cannot answer queries; see %s/status", api.BasePath)
	}
	return probeReply{"ok"}, nil
}
