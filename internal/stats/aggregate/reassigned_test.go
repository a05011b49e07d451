package aggregate

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// An edge has one reason in an epoch. Counted loss hides that of a late map, and must not hide its traffic.
func TestReassignedTrafficIsUncountedBesideCountedLoss(t *testing.T) {
	const losingID, earlierDigest, prescribedDigest = 1, 10, 11
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer}, CustomerMapDigest: earlierDigest}
	counter := sketch.NewSampleCounter(sketch.SampleConfig{Dimension: traffic.Customer, Probability: 1})
	counter.Add([]traffic.Sample{{Customer: losingID, Count: 90, Bytes: 9000}, {Customer: 2, Count: 10, Bytes: 1000}})
	measurement := counter.Measure(sketch.Measurement{Totals: sketch.Totals{PacketCount: 100, ByteCount: 10_000, LostPackets: 1}})
	parsed, err := summary.Decode(summary.Seal(summary.Options{Schema: schema}, measurement, rand.New(rand.NewPCG(1, 1))))
	if err != nil {
		t.Fatal(err)
	}
	findLosing := func(uint64) func(uint32) bool { return func(id uint32) bool { return id == losingID } }
	if err := parsed.ReassignCustomers(prescribedDigest, findLosing); err != nil {
		t.Fatal(err)
	}
	schema.CustomerMapDigest = prescribedDigest
	a := New(Config{Schema: schema, Roster: NewRoster([]traffic.Edge{{ID: 1, Name: "edge", Region: "region"}})})
	if err := a.Add(1, parsed); err != nil {
		t.Fatal(err)
	}
	view, err := a.View(Scope{}, traffic.Customer)
	if err != nil {
		t.Fatal(err)
	}
	if packets := view.Coverage.Traffic[coverage.PacketsIndex]; packets.Covered != 10 || packets.SumUncounted() != 91 {
		t.Errorf("%g packets are counted and %g uncounted, expected 10 and 91", packets.Covered, packets.SumUncounted())
	}
}
