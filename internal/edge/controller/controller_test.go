package controller

import (
	"math"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const firstEpoch = traffic.Epoch(1000)

// encodeTestPlan returns a plan for 3,000 packets/s, with an allowance of 1,000 samples/s.
func encodeTestPlan(term, sequence uint64, weight float64) []byte {
	plan := allocator.NewBuiltInPlan()
	plan.IsProvisional = false
	plan.Load = 30_000
	plan.Weight = weight
	plan.Allowance = 10_000
	plan.ByteLimit = contract.MinSummaryBytes * weight
	plan.WatchedKeys = []allocator.WatchedKey{{Dimension: traffic.Customer, Key: traffic.Key{Value: 300}}}
	return plan.Encode(allocator.Version{Term: term, Sequence: sequence})
}

func TestControllerIgnoresOlderPlans(t *testing.T) {
	c := New()
	for _, step := range []struct {
		term, sequence   uint64
		weight, expected float64
	}{{2, 5, 4, 4}, {2, 4, 5, 4}, {1, 9, 6, 4}, {3, 1, 8, 8}} {
		if err := c.ApplyPlan(encodeTestPlan(step.term, step.sequence, step.weight)); err != nil {
			t.Fatal(err)
		}
		if actual := c.ChooseProbability(firstEpoch); actual != 1/step.expected {
			t.Errorf("after step %v, the probability is %g, expected 1/%g", step, actual, step.expected)
		}
	}
}

func TestEpochIsRoundedUnderThePlanOfItsProbability(t *testing.T) {
	c := New()
	_ = c.ApplyPlan(encodeTestPlan(1, 1, 10))
	probability := c.ChooseProbability(firstEpoch)
	_ = c.ApplyPlan(encodeTestPlan(1, 2, 4))
	c.ChooseProbability(firstEpoch + 1)
	actual := c.ChooseRounding(firstEpoch, 30_000, probability, 1)
	if len(actual.WatchedKeys[traffic.Customer]) != 1 || actual.ByteLimit != 10*contract.MinSummaryBytes {
		t.Errorf("rounding is %+v, expected the first plan's byte limit and one watched customer", actual)
	}
}

func TestUnansweredHintsAreRateLimited(t *testing.T) {
	c := New()
	_ = c.ApplyPlan(encodeTestPlan(1, 1, 10))
	hintCount := 0
	for step := range 101 {
		now := firstEpoch.Start().Add(time.Duration(step) * 100 * time.Millisecond)
		if rate, shouldHint := c.Observe(now, uint64(step)*1000); shouldHint {
			if hintCount++; math.Round(rate) != 10_000 {
				t.Errorf("hint of %g packets/s, expected 10000", rate)
			}
		}
	}
	if hintCount < 9 || hintCount > 11 {
		t.Errorf("%d hints in 10 s, expected about one a second", hintCount)
	}
}

func TestEdgeWithoutCoordinatorsRemembersItsPeak(t *testing.T) {
	c := New()
	_ = c.ApplyPlan(encodeTestPlan(1, 1, 10))
	epoch := firstEpoch
	packetCount := uint64(0)
	// runEpoch returns the weight that the edge chooses after an epoch at packetRate.
	runEpoch := func(packetRate uint64) float64 {
		for now := epoch.Start(); now.Before(epoch.End()); now = now.Add(ObserveInterval) {
			packetCount += packetRate / 2
			c.Observe(now, packetCount)
		}
		weight := 1 / c.ChooseProbability(epoch+1)
		c.ChooseRounding(epoch, 10*packetRate, 1/weight, 1)
		epoch++
		return weight
	}
	for _, step := range []struct {
		packetRate uint64
		expected   float64
	}{{3000, 10}, {30, 10}, {200_000, 200}, {30, 200}, {30, 200}} {
		if actual := runEpoch(step.packetRate); math.Abs(actual/step.expected-1) > 0.03 {
			t.Errorf("after %d packets/s the weight is %g, expected %g", step.packetRate, actual, step.expected)
		}
	}
	_ = c.ApplyPlan(encodeTestPlan(1, 2, 10))
	if actual := runEpoch(3000); actual != 10 {
		t.Errorf("under a new plan the weight is %g, expected 10", actual)
	}
}

func TestSmallRiseKeepsToTightAllowance(t *testing.T) {
	c := New()
	_ = c.ApplyPlan(encodeTestPlan(1, 1, 3))
	c.Observe(firstEpoch.Start(), 0)
	if _, shouldHint := c.Observe(firstEpoch.End(), 33_000); shouldHint {
		t.Error("a rise of 10% gave a hint")
	}
	if actual := 33_000 * c.ChooseProbability(firstEpoch+1); actual > 10_000 {
		t.Errorf("%g samples in an epoch, expected at most the allowance of 10000", actual)
	}
}

func TestUnmeasuredEdgeKeepsToItsAllowanceAtItsPeak(t *testing.T) {
	if actual := traffic.DefaultPeakPacketRate * New().ChooseProbability(firstEpoch); actual > 3000 {
		t.Errorf("%g samples/s at the peak, expected at most 3000", actual)
	}
}

// FuzzApplyPlan checks that any plan is refused, or gives rates that a sampler and a seal accept.
func FuzzApplyPlan(f *testing.F) {
	valid := encodeTestPlan(1, 1, 10)
	for length := range len(valid) + 1 {
		f.Add(valid[:length], uint64(length)*1000)
	}
	for offset := 5; offset+4 < len(valid); offset += 4 {
		for _, number := range []string{"\x00\x00\x00\x00", "\x01\x00\x00\x00", "\xff\xff\x7f\x7f", "\x00\x00\xc0\x7f"} {
			encoded := []byte(string(valid[:offset]) + number + string(valid[offset+4:]))
			f.Add(encoded, uint64(0))
			f.Add(encoded, uint64(1<<40))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte, packetCount uint64) {
		c := New()
		_ = c.ApplyPlan(encoded)
		c.Observe(firstEpoch.Start(), 0)
		c.Observe(firstEpoch.End(), packetCount)
		probability := c.ChooseProbability(firstEpoch)
		rounding := c.ChooseRounding(firstEpoch, packetCount, probability, 1)
		if !(probability >= 1.0/allocator.MaxWeight && probability <= 1 && rounding.Quantum >= 0 && rounding.ByteLimit >= contract.MinSummaryBytes) {
			t.Errorf("probability %g and rounding %+v", probability, rounding)
		}
	})
}

// One edge that raised its weight by itself would make its region and the fleet miss their targets.
func TestEdgeAboveItsAllowanceAsksForAPlanBeforeItRaisesItsWeight(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		c := New()
		plan, _, _ := allocator.DecodePlan(encodeTestPlan(1, 1, 3))
		_ = c.ApplyPlan(plan.Encode(allocator.Version{Sequence: 1}))
		// The load is 10% above the plan's, which noise explains, and above the allowance.
		for interval := range 20 {
			packetRate, shouldHint := c.Observe(firstEpoch.Start().Add(time.Duration(interval)*ObserveInterval), uint64(interval)*1650)
			if shouldHint && isAnswered {
				plan.Load = packetRate * traffic.EpochDuration.Seconds()
				plan.Allowance = plan.Load
				_ = c.ApplyPlan(plan.Encode(allocator.Version{Sequence: 2}))
			}
		}
		if weight := 1 / c.ChooseProbability(firstEpoch+1); (weight == 3) != isAnswered || 33_000/weight > plan.Allowance {
			t.Errorf("hint answered: %t; the weight is %g under an allowance of %g, expected 3 only after an answer", isAnswered, weight, plan.Allowance)
		}
	}
}

// The plan is that of a leader that has lost the peak.
func TestEdgeBudgetHoldsAtTheEdgesOwnPeak(t *testing.T) {
	const peakRate = 20e6
	previous, c := New(), New()
	_ = previous.ApplyPlan(encodeTestPlan(9, 1, 4))
	previous.ObserveEpoch(firstEpoch, 10*peakRate)
	if err := c.RestoreState(previous.ExportState()); err != nil {
		t.Fatal(err)
	}
	_ = c.ApplyPlan(encodeTestPlan(2, 1, 8))
	for _, step := range []struct {
		age      traffic.Epoch
		expected float64
	}{{360, 20}, {720, 8}} {
		c.ObserveEpoch(firstEpoch+step.age, 30_000)
		if actual := 1 / c.ChooseProbability(firstEpoch+step.age+1); math.Abs(actual/step.expected-1) > 0.01 {
			t.Errorf("%d epochs after the peak the weight is %g, expected %g", step.age, actual, step.expected)
		}
	}
}

func TestEdgeRefusesAPlanThatLeavesItNoSamples(t *testing.T) {
	c := New()
	_ = c.ApplyPlan(encodeTestPlan(1, 1, 10))
	plan, _, _ := allocator.DecodePlan(encodeTestPlan(1, 2, 10))
	plan.Weight, plan.Allowance = allocator.MaxWeight, 1
	if err := c.ApplyPlan(plan.Encode(allocator.Version{Term: 1, Sequence: 2})); err == nil || c.ChooseProbability(firstEpoch) != 0.1 {
		t.Errorf("ApplyPlan() = %v and the probability is %g, expected an error and 0.1", err, c.ChooseProbability(firstEpoch))
	}
	plan.EdgeSampleRate = 1
	if err := c.ApplyPlan(plan.Encode(allocator.Version{Term: 1, Sequence: 3})); err != nil {
		t.Errorf("ApplyPlan() = %v under an edge budget of 1 sample/s, expected nil", err)
	}
}

// An edge also seals summaries without a measurement: for a skipped epoch, and as the replacement of each held summary.
func TestSummaryWithoutAnExporterRateKeepsTheProbability(t *testing.T) {
	c := New()
	c.ChooseRounding(firstEpoch, 1000, 1, 100)
	expected := c.ChooseProbability(firstEpoch + 2)
	c.ChooseRounding(firstEpoch, 0, 0, 0)
	if actual := c.ChooseProbability(firstEpoch + 2); actual != expected {
		t.Errorf("the probability is %g, expected %g", actual, expected)
	}
}

func TestRestoredStateKeepsTheExporterRate(t *testing.T) {
	c, restored := New(), New()
	if err := c.ApplyPlan(encodeTestPlan(1, 1, 100)); err != nil {
		t.Fatal(err)
	}
	c.ChooseRounding(firstEpoch, 1000, 1, 100)
	if err := restored.RestoreState(c.ExportState()); err != nil {
		t.Fatal(err)
	}
	if actual := restored.ChooseProbability(firstEpoch + 2); actual != 1 {
		t.Errorf("the probability is %g, expected 1", actual)
	}
}
