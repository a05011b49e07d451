package server

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var stepExportParameters = slices.Concat(scopeParameters, []string{"key", "limit", "prefix_length", "ipv6_prefix_length", "step", "resumed", "format"})

// isExactTime reports whether the named parameter states an instant, at which another export could start or end. An age does not.
func isExactTime(parameters url.Values, name string) bool {
	_, isAge := parseOffset(parameters.Get(name))
	return parameters.Has(name) && !isAge
}

func (s *server) resolveStepExport(ctx context.Context, parameters url.Values) (request stepexport.Request, err error) {
	if !parameters.Has("start") {
		return request, newBadRequest("an export by steps needs the parameter start")
	}
	if keyCount := len(parameters["key"]); keyCount > query.MaxKeyCount || keyCount > 0 && parameters.Has("limit") {
		return request, newBadRequest("an export takes up to %d key parameters, or else limit; it has %d keys", query.MaxKeyCount, keyCount)
	}
	var errs [3]error
	request.Request, errs[0] = s.resolveCustomerRequest(ctx, parameters)
	request.Length, errs[1] = stepexport.ParseLength(parameters.Get("step"))
	request.IsResumed, errs[2] = parseFlag(parameters, "resumed")
	if err := cmp.Or(errs[:]...); err != nil {
		return request, err
	}
	request.IsStartExact, request.IsEndExact, request.Now = isExactTime(parameters, "start"), isExactTime(parameters, "end"), s.Backend.ChooseDefaultEpoch().End()
	if request.Zone, err = s.loadBillingZone(ctx); err != nil {
		return request, err
	}
	choices, err := s.getChoices(ctx, nil, parameters)
	// A pull for each step would exceed the limit on their rate.
	if request.ShouldReadRows = request.ShouldReadRows || request.MayReadRows && choices.Selected.IsRangePulled && choices.RowSeconds > 0; request.ShouldReadRows {
		request.Now = samplerow.FindLastEpoch(request.Now).End()
	}
	return request, err
}

// serveSteps streams its reply within the queue. An error after the first step aborts it, so that no client takes a part for the whole.
func (s *server) serveSteps(w http.ResponseWriter, r *http.Request, parameters url.Values) error {
	format := stepexport.Format(cmp.Or(parameters.Get("format"), string(stepexport.JSON)))
	w = newStallWriter(w, func() bool { return hasQueueWaiter(r.Context()) || s.Memory.Exports.HasWaiter() })
	// HTTP/1.0, which nginx speaks to its upstream by default, cannot tell an aborted body from a whole one. Only CSV has no end marker.
	isBuffered := format == stepexport.CSV && !r.ProtoAtLeast(1, 1)
	var output io.Writer = w
	var buffer exportBuffer
	if isBuffered {
		output = &buffer
	}
	writer, err := stepexport.NewWriter(output, format)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), api.ReadTimeout)
	defer cancel()
	request, err := s.resolveStepExport(ctx, parameters)
	if err != nil {
		return err
	}
	reply := newReply(r.Context())
	defer reply.release()
	disposition := `attachment; filename="export.` + string(format) + `"`
	queueErr := runInQueue(r.Context(), func() {
		if request.Dimension == traffic.Customer {
			var release func()
			if request.Concurrency, release, err = s.reserveExports(r.Context(), stepexport.ConcurrentStepCount); err != nil {
				return
			}
			defer release()
		}
		controller, isStarted := http.NewResponseController(w), false
		err = stepexport.CountSteps(r.Context(), s.Backend, request, func(step *stepexport.Step) error {
			if isBuffered {
				return writer.WriteStep(restrictStep(r.Context(), step))
			}
			_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
			if !isStarted {
				isStarted = true
				w.Header().Set("Content-Type", stepexport.ContentTypes[format])
				w.Header().Set("Content-Disposition", disposition)
			}
			return cmp.Or(writer.WriteStep(restrictStep(r.Context(), step)), controller.Flush())
		})
		if err == nil {
			err = cmp.Or(writer.Close(), reply.reserve(r.Context(), buffer.body))
		}
		if err != nil && isStarted {
			s.Logger.Warn("export by steps aborted", "error", err)
			panic(http.ErrAbortHandler)
		}
	})
	if err = cmp.Or(queueErr, err); err == nil && isBuffered {
		w.Header().Set("Content-Disposition", disposition)
		writeBody(reply.wrapWriter(w), http.StatusOK, stepexport.ContentTypes[format], buffer.body)
	}
	return err
}

// maxBufferedExportBytes limits an export that is sent only once it is whole.
const maxBufferedExportBytes = 32 << 20

// exportBuffer holds up to maxBufferedExportBytes.
type exportBuffer struct{ body []byte }

func (b *exportBuffer) Write(data []byte) (int, error) {
	if len(b.body)+len(data) > maxBufferedExportBytes {
		return 0, newBadRequest("a CSV export of over %d bytes needs HTTP/1.1, and this request is HTTP/1.0; in nginx, set proxy_http_version 1.1", maxBufferedExportBytes)
	}
	b.body = append(b.body, data...)
	return len(data), nil
}

// reserveExports waits for the memory of exportCount counts of every customer. That is from 1 to maxExportCount, as many as the pool holds.
func (s *server) reserveExports(ctx context.Context, maxExportCount int) (exportCount int, release func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, api.HistoryTimeout)
	defer cancel()
	names, err := s.Backend.ListCustomers(ctx)
	if err != nil {
		return 0, nil, err
	}
	pool, exportBytes := s.Memory.Exports, report.EstimateExportBytes(len(names))
	exportCount = int(max(min(pool.CapacityBytes()/exportBytes, int64(maxExportCount)), 1))
	if release, err = pool.Reserve(ctx, int64(exportCount)*exportBytes); err != nil {
		return 0, nil, report.NewExportPoolError(pool)
	}
	return exportCount, release, nil
}
