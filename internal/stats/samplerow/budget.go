package samplerow

import "github.com/rivermark/sketchmon/internal/traffic"

// How long rows are stored, in epochs.
const (
	// FineRetention applies to tier 0, and Retention to the other tiers and the sections.
	FineRetention traffic.Epoch = 2 * traffic.EpochsPerDay
	Retention     traffic.Epoch = 30 * traffic.EpochsPerDay
)

const (
	// A shard's rows may take uplinkShare of its summaries' bytes, or minUplinkBytes in an epoch.
	// The share is below a fifth, because a plan follows the cost of earlier minutes.
	uplinkShare, minUplinkBytes = 0.19, 100_000
	// diskShare likewise leaves a margin, so that the retention is seldom shortened.
	diskShare = 0.95
	// minRowCount applies if the sections alone exceed a budget.
	minRowCount = 100
	// Before its first segment, a row is taken to cost this much in the uplink, in tier 0 and in the other tiers.
	initialSentBytes, initialFineBytes, initialCoarseBytes = 20, 10, 2.5
	// costDecay is the share of the earlier costs that remains after each epoch.
	costDecay = 0.95
)

// Cost is the size of some rows, with their sections and all overhead.
type Cost struct {
	RowCount, SentBytes float64
	// FineBytes are stored for FineRetention, and CoarseBytes for Retention.
	FineBytes, CoarseBytes float64
}

// Add returns the cost of both.
func (c Cost) Add(other Cost) Cost {
	return Cost{c.RowCount + other.RowCount, c.SentBytes + other.SentBytes, c.FineBytes + other.FineBytes, c.CoarseBytes + other.CoarseBytes}
}

// Decay returns c as it counts one epoch later.
func (c Cost) Decay() Cost {
	return Cost{costDecay * c.RowCount, costDecay * c.SentBytes, costDecay * c.FineBytes, costDecay * c.CoarseBytes}
}

// ComputeRetainedBytes returns the disk that rows take if each epoch has the cost c.
func (c Cost) ComputeRetainedBytes() float64 {
	return c.FineBytes*float64(FineRetention) + c.CoarseBytes*float64(Retention)
}

// ChooseRowCount returns the rows of one epoch that fit both budgets, if they cost as much as those of c.
// The fixed cost of the edges counts as a cost of the rows, so repeated calls converge on the count that meets the lower budget.
// directionCount directions share summaryBytes, which is that of one epoch, and diskBytes.
func (c Cost) ChooseRowCount(summaryBytes, diskBytes float64, directionCount int) float64 {
	const initialRowCount = 100
	c = c.Add(Cost{initialRowCount, initialRowCount * initialSentBytes, initialRowCount * initialFineBytes, initialRowCount * initialCoarseBytes})
	scale := min(max(uplinkShare*summaryBytes, minUplinkBytes)/c.SentBytes, diskShare*diskBytes/c.ComputeRetainedBytes())
	return max(c.RowCount*scale/float64(directionCount), minRowCount)
}
