// Package phase times the steps from an epoch's end to its answer and its history.
package phase

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// MetricName is the histogram of all phases, which its label phase names.
const MetricName = "sketchmon_coordinator_phase_seconds"

// A leader observes each live summary in the first four phases, and each epoch in the other two.
const (
	Send     = "send"
	Validate = "validate"
	Commit   = "commit"
	Merge    = "merge"
	Answer   = "answer"
	History  = "history"
)

// Timer is the histogram of one phase.
type Timer struct{ seconds prometheus.Observer }

// NewTimer registers the histogram of the phase name. Its buckets reach from 10 ms to 30 s, in steps of 20%.
func NewTimer(registerer prometheus.Registerer, name string) Timer {
	return Timer{promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name: MetricName, Help: "Time from the end of an epoch until a live summary of it, or the shard's whole epoch, has finished a phase.",
		ConstLabels: prometheus.Labels{"phase": name}, Buckets: prometheus.ExponentialBuckets(0.01, 1.2, 45),
	})}
}

// Observe records that count items of epoch have finished the phase at now.
func (t Timer) Observe(epoch traffic.Epoch, now time.Time, count int) {
	seconds := now.Sub(epoch.End()).Seconds()
	for range count {
		t.seconds.Observe(seconds)
	}
}

// Counter times a phase of which only the number of finished items is known. It is not safe for concurrent use.
type Counter struct {
	Timer
	epoch traffic.Epoch
	count int
}

// Advance records that finishedCount items of epoch have finished by now. It ignores an epoch before that of an earlier call.
func (c *Counter) Advance(epoch traffic.Epoch, now time.Time, finishedCount int) {
	if epoch > c.epoch {
		c.epoch, c.count = epoch, 0
	}
	if epoch == c.epoch && finishedCount > c.count {
		c.Observe(epoch, now, finishedCount-c.count)
		c.count = finishedCount
	}
}
