package epochs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestWaitForAnotherSearchEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = loadSearchTimeout / 2
		estimates := &Estimates{search: loadSearch{semaphore: make(chan struct{}, 1)}}
		estimates.search.semaphore <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		start := time.Now()
		if estimates.searchLoads(ctx, []traffic.EdgeID{1}); time.Since(start) != timeout {
			t.Errorf("searchLoads returned after %s, expected %s", time.Since(start), timeout)
		}
	})
}

func TestLastLoadWithTrafficOutlastsOnlyIdleEpochs(t *testing.T) {
	var loads lastLoads
	for epoch, test := range []struct{ packetCount, expected float64 }{{5, 0}, {7, 0}, {0, 7}, {0, 7}, {3, 0}} {
		load := edgeLoad{Epoch: traffic.Epoch(epoch + 1)}
		load.Loads[traffic.Ingress] = coverage.NewLoad(test.packetCount, 100*test.packetCount)
		loads.record(1, load)
		if actual := loads.findBeforeIdle(1).Loads[traffic.Ingress][coverage.PacketsIndex].Sum; actual != test.expected {
			t.Errorf("after epoch %d the load before the idle epochs is %g, expected %g", load.Epoch, actual, test.expected)
		}
	}
}
