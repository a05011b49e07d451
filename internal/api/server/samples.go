package server

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/sampleexport"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
)

var sampleExportParameters = func() []string {
	names := []string{"layer", "direction", "region", "edge", "label", "start", "end"}
	for _, stored := range samplerow.StoredFields {
		names = append(names, stored.Field.Name)
	}
	return slices.Clip(names)
}()

// serveSamples streams its reply within the queue. An error after the first batch aborts it, so that no client takes a part for the whole.
func (s *server) serveSamples(w http.ResponseWriter, r *http.Request, parameters url.Values) (err error) {
	exporter, hasRows := s.Backend.(api.SampleExporter)
	if !hasRows {
		return errortype.Errorf(errors.ErrUnsupported, "only a cluster stores sample rows")
	}
	if !parameters.Has("start") {
		return newBadRequest("an export of sample rows needs the parameter start")
	}
	request, err := s.resolveCustomerRequest(r.Context(), parameters)
	if err != nil {
		return err
	}
	request.IsEndExact = isExactTime(parameters, "end")
	w = newStallWriter(w, func() bool { return hasQueueWaiter(r.Context()) })
	queueErr := runInQueue(r.Context(), func() {
		writer, controller, isStarted := sampleexport.NewWriter(w, request.Direction), http.NewResponseController(w), false
		prepareWrite := func() {
			_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
			if !isStarted {
				isStarted = true
				w.Header().Set("Content-Type", api.ParquetContentType)
				w.Header().Set("Content-Disposition", `attachment; filename="samples.parquet"`)
				_ = controller.Flush() // The next write reports a failure.
			}
		}
		var coverage *api.SampleCoverage
		coverage, err = exporter.ExportSamples(r.Context(), request, func(batch *api.SampleBatch) error {
			prepareWrite()
			return writer.WriteBatch(batch)
		})
		if err == nil {
			prepareWrite()
			err = writer.Close(coverage)
		}
		if err != nil && isStarted {
			s.Logger.Warn("export of sample rows aborted", "error", err)
			panic(http.ErrAbortHandler)
		}
	})
	return cmp.Or(queueErr, err)
}
