// Package panicguard turns a panic of a read into that read's error, so that no query ends a coordinator.
// A state machine must not use it: a replica that carried on after a panic would differ from the others.
package panicguard

import (
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/parallel"
)

// Guard logs and counts the panics at one boundary. A nil Guard recovers from none. It is safe for concurrent use.
type Guard struct {
	boundary string
	logger   *slog.Logger
	count    prometheus.Counter
}

// New returns the guard of boundary, which is unique within registerer. That may be nil.
func New(boundary string, logger *slog.Logger, registerer prometheus.Registerer) *Guard {
	return &Guard{boundary: boundary, logger: logger, count: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "sketchmon_recovered_panics_total", Help: "Panics that have failed a request or a rule. The log has the stack of each.",
		ConstLabels: prometheus.Labels{"boundary": boundary},
	})}
}

// Recover must be deferred directly. It replaces a panic with an *err that wraps errortype.ErrPanicked.
func (g *Guard) Recover(err *error) {
	if g == nil {
		return
	}
	recovered := recover()
	if recovered == nil {
		return
	}
	caught := parallel.NewPanic(recovered)
	if caught.Value == http.ErrAbortHandler { //nolint:errorlint // net/http compares it likewise.
		panic(http.ErrAbortHandler)
	}
	g.count.Inc()
	g.logger.Error("recovered from a panic", "boundary", g.boundary, "panic", caught.Value, "stack", string(caught.Stack))
	*err = errortype.ErrPanicked
}

// Run returns the error of task, or that of Recover.
func (g *Guard) Run(task func() error) (err error) {
	defer g.Recover(&err)
	return task()
}
