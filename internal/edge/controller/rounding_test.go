package controller

import (
	"math/rand/v2"
	"testing"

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
