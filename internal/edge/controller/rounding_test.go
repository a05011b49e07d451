package controller

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func applyShare(t *testing.T, c *Controller, term uint64, isProvisional bool, share bytebudget.Share) {
	plan := allocator.NewBuiltInPlan()
	plan.IsProvisional, plan.Uplink = isProvisional, share
	testkit.RequireNoError(t, c.ApplyPlan(plan.Encode(allocator.Version{Term: term})))
}

// sealPrefixes seals an epoch with one sample of each of prefixCount prefixes, and returns its budget.
func sealPrefixes(t *testing.T, c *Controller, epoch traffic.Epoch, prefixCount uint64) summary.Budget {
	table := sketch.Table{Dimension: traffic.SrcPrefix, Threshold: 1}
	for index := range prefixCount {
		table.Entries = append(table.Entries, sketch.Entry{Key: traffic.Key{Value: traffic.IPv4Base + 997*index}, Count: 1})
	}
	measurement := sketch.Measurement{Epoch: epoch, Probability: 1, Totals: sketch.Totals{PacketCount: prefixCount}, Tables: []sketch.Table{table}}
	rounding := c.ChooseRounding(epoch, prefixCount, 1, 1)
	encoded, profile := rounding.Seal(1, 1, measurement, rand.New(rand.NewPCG(uint64(epoch), 1)))
	c.ObserveProfile(profile)
	header, err := summary.ParseHeader(encoded)
	testkit.RequireNoError(t, err)
	return header.Budget
}

func TestFloodStaysLimitedThroughHoursAnElectionAndARestart(t *testing.T) {
	c := New()
	applyShare(t, c, 1, false, bytebudget.Share{Mode: bytebudget.ModeFlooded, OwnFactor: 1, EqualBytes: 500})
	sealPrefixes(t, c, firstEpoch, 1000)
	expected := sealPrefixes(t, c, firstEpoch+1, 5000)
	if expected.LimitBytes != expected.UsualBytes+500 || !expected.IsFlood {
		t.Fatalf("the first epoch of the flood has %+v, expected a limit of 500 bytes above the usual ones", expected)
	}
	for index := range traffic.Epoch(720) {
		switch index {
		case 100:
			applyShare(t, c, 2, true, bytebudget.Share{Mode: bytebudget.ModeAutomatic})
		case 200:
			state := c.ExportState()
			c = New()
			testkit.RequireNoError(t, c.RestoreState(state))
		}
		if actual := sealPrefixes(t, c, firstEpoch+2+index, 5000); actual != expected {
			t.Fatalf("epoch %d of the flood has %+v, expected %+v", index+1, actual, expected)
		}
	}
}

func TestSummaryStatesNoBudgetToACoordinatorWithoutOne(t *testing.T) {
	c := New()
	applyShare(t, c, 1, false, bytebudget.Share{Mode: bytebudget.ModeFixed, OwnFactor: 1, EqualBytes: 500})
	// Release 94e35a2e has 1 in the place of the mode, and other numbers in those of the share.
	applyShare(t, c, 2, false, bytebudget.Share{OwnFactor: 1, EqualBytes: 1, AssumedBytes: 12})
	if actual := sealPrefixes(t, c, firstEpoch, 5000); actual != (summary.Budget{}) {
		t.Errorf("the summary has %+v, expected no budget", actual)
	}
}

// sealSamples seals an epoch with a sample at weight for each call of add by generate.
func sealSamples(t *testing.T, c *Controller, epoch traffic.Epoch, weight float64, generate func(random *rand.Rand, add func(traffic.Sample))) *summary.Summary {
	random := rand.New(rand.NewPCG(uint64(epoch), 1))
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1 / weight, Schema: sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}}, 1)
	generate(random, func(sample traffic.Sample) {
		sample.SrcPrefix, sample.Count, sample.Bytes = traffic.IPv4Base+sample.SrcPrefix, 1, 100
		recorder.Add(sample)
		recorder.PacketCount, recorder.ByteCount = recorder.PacketCount+uint64(weight), recorder.ByteCount+100*uint64(weight)
	})
	measurement := recorder.Measure()
	rounding := c.ChooseRounding(epoch, measurement.PacketCount, 1/weight, 1)
	encoded, profile := rounding.Seal(1, 1, measurement, random)
	c.ObserveProfile(profile)
	sealed, err := summary.Decode(encoded)
	testkit.RequireNoError(t, err)
	return sealed
}

func TestFinerRateDoesNotHideAFlood(t *testing.T) {
	const usualPackets, usualWeight = 2_000_000, 20
	for _, floodPackets := range []int{0, 1_000_000} {
		c := New()
		applyShare(t, c, 1, false, bytebudget.Share{Mode: bytebudget.ModeAutomatic, OwnFactor: 1.5})
		seal := func(epoch traffic.Epoch, weight, floodPackets int) *summary.Summary {
			return sealSamples(t, c, epoch, float64(weight), func(random *rand.Rand, add func(traffic.Sample)) {
				for range usualPackets / weight {
					add(traffic.Sample{SrcPrefix: uint64(math.Pow(20_000, random.Float64())), DstPort: 443})
				}
				for range floodPackets / weight {
					add(traffic.Sample{SrcPrefix: random.Uint64N(1 << 24), DstPort: 443})
				}
			})
		}
		seal(firstEpoch, usualWeight, 0)
		if actual := seal(firstEpoch+1, usualWeight/2, floodPackets).Budget; actual.IsFlood != (floodPackets > 0) {
			t.Errorf("with %d random packets at twice the rate, the budget is %+v", floodPackets, actual)
		}
	}
}

func TestFloodAcrossIdleCustomersLeavesThemTheirQuantum(t *testing.T) {
	const customerCount, samplesPerCustomer = 900, 50
	c := New()
	applyShare(t, c, 1, false, bytebudget.Share{Mode: bytebudget.ModeAutomatic, OwnFactor: 1.5})
	sealSamples(t, c, firstEpoch, 400, func(_ *rand.Rand, add func(traffic.Sample)) { add(traffic.Sample{DstPort: 443}) })
	flooded := sealSamples(t, c, firstEpoch+1, 400, func(random *rand.Rand, add func(traffic.Sample)) {
		for index := range uint32(customerCount * samplesPerCustomer) {
			add(traffic.Sample{Customer: 1 + index%customerCount, DstPort: 1 + random.Uint32N(1<<16)})
		}
	})
	table := &flooded.Tables[slices.IndexFunc(flooded.Tables, func(table summary.Table) bool { return table.Dimension == traffic.Customer })]
	if !flooded.IsLimited() || table.EntryCount != customerCount || table.Quantum() > 400 {
		t.Errorf("the budget is %+v, and %d customers have the quantum %g; expected a limit and %d without rounding", flooded.Budget, table.EntryCount, table.Quantum(), customerCount)
	}
}

// Each plan follows the last summary. The keys show no flood, so the larger size becomes the usual one.
func TestFixedUplinkBudgetHoldsWhenTheUsualSizeRises(t *testing.T) {
	const budgetBytes = 4000
	c, stated := New(), summary.Budget{}
	for index := range traffic.Epoch(10) {
		usage := bytebudget.Usage{UsualBytes: float64(stated.UsualBytes), KnownCount: min(float64(stated.UsualBytes), 1), EdgeCount: 1}
		applyShare(t, c, 1, false, bytebudget.DivideFixed(usage, budgetBytes))
		sampleCount := 500
		if index >= 4 {
			sampleCount = 200_000
		}
		sealed := sealSamples(t, c, firstEpoch+index, 1, func(random *rand.Rand, add func(traffic.Sample)) {
			for range sampleCount {
				add(traffic.Sample{SrcPrefix: uint64(math.Pow(20_000, random.Float64())), DstPort: 443})
			}
		})
		if stated = sealed.Budget; stated.IsFlood || sealed.EncodedSize > 1.1*budgetBytes {
			t.Errorf("epoch %d has %d bytes and %+v, expected at most about %d and no flood", index, sealed.EncodedSize, stated, budgetBytes)
		}
	}
	if stated.UsualBytes < 2*budgetBytes {
		t.Errorf("the usual size is %d, expected at least %d", stated.UsualBytes, 2*budgetBytes)
	}
}

// The edge's first summary states no usual size, and its next one that of the flood.
func TestEdgeThatStartsInAFloodKeepsAFixedUplinkBudget(t *testing.T) {
	const budgetBytes = 8000
	c := New()
	others := bytebudget.Usage{UsualBytes: 2000, KnownCount: 1, EdgeCount: 2}
	share := bytebudget.DivideFixed(others, budgetBytes)
	applyShare(t, c, 1, false, share)
	sealPrefixes(t, c, firstEpoch, 50_000)
	if second := sealPrefixes(t, c, firstEpoch+1, 50_000); second.UsualBytes < budgetBytes || second.LimitBytes != int(share.EqualBytes) {
		t.Errorf("the second epoch has %+v, expected a usual size above %d and the limit %.0f", second, budgetBytes, share.EqualBytes)
	}
	restarted := New()
	testkit.RequireNoError(t, restarted.RestoreState(c.ExportState()))
	applyShare(t, restarted, 1, false, share)
	if actual, expected := sealPrefixes(t, restarted, firstEpoch+2, 50_000), sealPrefixes(t, c, firstEpoch+2, 50_000); actual.LimitBytes != expected.LimitBytes {
		t.Errorf("after a restart the budget is %+v, expected %+v", actual, expected)
	}
}
