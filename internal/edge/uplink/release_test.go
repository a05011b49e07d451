package uplink

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestCoordinatorBeforeThePreviousReleaseGetsNoSummary(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		f.b.send(&ingestpb.CoordinatorMessage{Leadership: &ingestpb.Leadership{Term: 9, IsLeader: true}})
		f.seal(1)
		f.expectSummaries(f.b)
		f.expectSummaries(f.a, 1)
	})
}

func TestAnsweredStreamOutlastsALongRelease(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.seal(1)
		f.config.ReleaseSummaries = func(Clocks) {
			time.Sleep(2 * silenceTimeout)
			_ = f.spool.Release(func(traffic.Epoch, []byte) ([]byte, bool) { return nil, true }) // No payload is held after an error either.
		}
		_, err := f.spool.Hold(f.startEpoch-2, []byte{2})
		testkit.RequireNoError(t, err)
		f.acknowledge(f.a, 1, ingestpb.Acknowledgement_OUTCOME_ACCEPTED)
		advance(3 * silenceTimeout)
		if actual := f.a.countStreams(); actual != 1 {
			t.Errorf("%d streams were opened, expected 1", actual)
		}
	})
}
