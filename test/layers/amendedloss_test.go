package layers

import (
	"math"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The router counts 60,000 packets of 100 bytes in each minute.
func TestAmendmentWithAKnownLossLeavesTheShareKnown(t *testing.T) {
	runFlowFleet(t, func(t *testing.T, f *flowFleet) {
		first := traffic.EpochAt(time.Now().Truncate(time.Minute).Add(2 * time.Minute))
		time.Sleep(6 * time.Minute)
		f.amender.spans.Store(&traffic.EpochSpans{{First: first + 5, End: first + 6, LostPackets: 15_000}, {First: first + 13, End: first + 14}})
		time.Sleep(5 * time.Second)
		// From the second minute on, a range has the epoch that would count the loss, and from the third an unknown loss.
		for index, expectedShare := range []float64{0.8, 1, 1} {
			for _, measure := range []traffic.Measure{traffic.Packets, traffic.Bytes} {
				answer := f.query(query.Request{Layer: flows, Dimension: traffic.DstPort, Measure: measure, Start: first.Start(), End: first.Start().Add(time.Duration(index+1) * time.Minute)})
				if c := answer.Coverage; !answer.Partial || c.IsLoadUnknown != (index == 2) || math.Abs(c.EstimatedTrafficShare-expectedShare) > 1e-9 {
					t.Errorf("%d minutes have the coverage %+v in %s, expected the share %g and load_unknown=%t", index+1, c, measure, expectedShare, index == 2)
				}
			}
		}
	})
}
