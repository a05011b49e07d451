// Under the race detector, a package that imports testing/synctest must run on one processor, which is too
// few for this package's clusters. The test here has one goroutine, so it is left out of that build.

//go:build !race

package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestGateThatNeverOpensOnlyHalvesATransfersSpeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{}
		n.SetTransferGate(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		waitForGate, start := n.newTransferGate(t.Context()), time.Now()
		for range 60 {
			testkit.RequireNoError(t, waitForGate())
			time.Sleep(time.Second)
		}
		if elapsed := time.Since(start); elapsed < 100*time.Second || elapsed > 2*time.Minute {
			t.Errorf("a minute of work took %v, expected 100 to 120 s", elapsed)
		}
	})
}
