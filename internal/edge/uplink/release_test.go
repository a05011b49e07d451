package uplink

import (
	"testing"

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
