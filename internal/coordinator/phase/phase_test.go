package phase

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestCounterObservesEachItemOnce(t *testing.T) {
	var actual []float64
	counter := Counter{Timer: Timer{prometheus.ObserverFunc(func(seconds float64) { actual = append(actual, seconds) })}}
	for seconds, step := range []struct {
		epoch         traffic.Epoch
		finishedCount int
	}{{5, 0}, {5, 2}, {5, 2}, {5, 3}, {6, 1}, {5, 9}} {
		counter.Advance(step.epoch, step.epoch.End().Add(time.Duration(seconds)*time.Second), step.finishedCount)
	}
	if expected := []float64{1, 1, 3, 4}; !slices.Equal(actual, expected) {
		t.Errorf("observed %v, expected %v", actual, expected)
	}
}
