package server

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

var allPercentileParameters = []string{"layer", "direction", "measure", "region", "start", "end", "percentile"}

// serveAllPercentiles streams one line for each batch of customers. An error after the first aborts the reply.
func (s *server) serveAllPercentiles(w http.ResponseWriter, r *http.Request, parameters url.Values) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.ReadTimeout)
	defer cancel()
	request, percentile, err := s.resolvePercentileRequest(ctx, parameters)
	if err != nil {
		return err
	}
	if request.HasSubset() {
		return newBadRequest("the percentiles of all customers take one region, not %q", request.FormatRegions())
	}
	requestedEnd := request.End
	// The first batch waits for the epoch before an exact end that is about to be counted.
	if newest := s.Backend.ChooseDefaultEpoch(); !request.IsEndExact || request.End.After((newest + 1).End()) {
		request.End = slices.MinFunc([]time.Time{request.End, newest.End()}, time.Time.Compare)
	}
	w = newStallWriter(w, func() bool { return hasQueueWaiter(r.Context()) })
	controller, isStarted := http.NewResponseController(w), false
	queueErr := runInQueue(r.Context(), func() {
		err = report.ComputeAllPercentiles(r.Context(), s.Backend, s.Memory.Exports, request, percentile, func(batch report.PercentileBatch) error {
			_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
			if !isStarted {
				isStarted = true
				w.Header().Set("Content-Type", api.JSONLinesContentType)
			}
			batch.Uncovered = batch.Uncovered.Append(request.End, requestedEnd.Truncate(time.Duration(batch.StepSeconds)*time.Second), query.PeriodNotEnded)
			return cmp.Or(api.WriteJSON(w, batch), controller.Flush())
		})
	})
	if err != nil && isStarted {
		s.Logger.Warn("percentiles of all customers aborted", "error", err)
		panic(http.ErrAbortHandler)
	}
	return cmp.Or(queueErr, err)
}
