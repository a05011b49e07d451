package coverage

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestUnverifiedClockKeepsTheCountsAndDegradesTheEdge(t *testing.T) {
	measurement := sketch.Measurement{Probability: 1, Totals: sketch.Totals{PacketCount: 5, ByteCount: 500, MaxPacketBytes: 100}}
	encoded := summary.Seal(summary.Options{Edge: 1}, measurement, rand.New(rand.NewPCG(1, 2)))
	marked, err := summary.Decode(summary.MarkClockUnverified(encoded))
	testkit.RequireNoError(t, err)
	edge := &traffic.Edge{ID: 1, Name: "a"}
	tally := NewTally()
	tally.AddStatus(edge, Classify(edge, traffic.Ingress, Describe(marked, traffic.Ingress), true))
	if actual := tally.Degraded[1].Reason; actual != traffic.ReasonClockUnverified || !tally.Covered.Contains(1) || tally.CoveredVolume != (Volume{5, 500}) {
		t.Errorf("the tally is %+v, expected 5 packets of an edge that is degraded as %s", tally, traffic.ReasonClockUnverified)
	}
}
