package telemetry

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// MaxGapCount limits the gaps of a stream that a late datagram can fill.
	MaxGapCount = 32
	// SequenceTimeout is how long after an epoch's end a datagram is awaited that may fill or reveal a gap in it.
	// Most exporters send each second. The shard treats an edge that is 2 s late as a straggler.
	SequenceTimeout = 1200 * time.Millisecond
)

// Gap is the sequence numbers from Start up to End, of which MissingCount have not arrived. They were sent from StartTime to EndTime.
type Gap struct {
	Start, End, MissingCount uint32
	// mergedCount is the number of earlier gaps that it includes.
	mergedCount        int32
	StartTime, EndTime time.Time
	// EndIndex identifies the datagram that has revealed it.
	EndIndex uint64
	// isAmended is set once the epochs that were finished before it showed have been amended.
	isAmended bool
}

func (g *Gap) overlaps(epoch traffic.Epoch) bool {
	return g.StartTime.Before(epoch.End()) && !g.EndTime.Before(epoch.Start())
}

// Gaps are those of one stream, in the order in which they showed. Its numbers wrap around.
type Gaps []Gap

// Add merges old gaps, so that at most maxCount remain. maxCount must be at least 2.
func (gaps *Gaps) Add(added Gap, maxCount int) {
	if added.StartTime.After(added.EndTime) {
		added.StartTime = added.EndTime // The edge's clock has stepped back.
	}
	for len(*gaps) >= maxCount {
		index := gaps.findMergeable()
		earlier, later := &(*gaps)[index], &(*gaps)[index+1]
		later.Start, later.StartTime = earlier.Start, earlier.StartTime
		later.MissingCount += earlier.MissingCount
		later.mergedCount += earlier.mergedCount + 1
		*gaps = slices.Delete(*gaps, index, index+1)
	}
	*gaps = append(*gaps, added)
}

// findMergeable returns the index of the oldest gap that is within one epoch together with the next, or else 0.
// Under steady loss, a gap that merged across epochs would never end, and would add its loss to every later epoch.
func (gaps Gaps) findMergeable() int {
	for index, next := range gaps[1:] {
		if traffic.EpochAt(gaps[index].StartTime) == traffic.EpochAt(next.EndTime) {
			return index
		}
	}
	return 0
}

// Find returns the index of the gap that contains the numbers from start up to end, or -1.
func (gaps Gaps) Find(start, end uint32) int {
	return slices.IndexFunc(gaps, func(g Gap) bool {
		return start-g.Start <= g.End-g.Start && end-g.Start <= g.End-g.Start && end-start <= g.MissingCount
	})
}

// Fill reports whether the numbers from start up to end were missing, and how many of the added gaps that has closed.
func (gaps *Gaps) Fill(start, end uint32) (isFilled bool, closedCount int) {
	index := gaps.Find(start, end)
	if index < 0 {
		return false, 0
	}
	g := &(*gaps)[index]
	if g.MissingCount -= end - start; g.MissingCount == 0 {
		closedCount = int(g.mergedCount) + 1
		*gaps = slices.Delete(*gaps, index, index+1)
	}
	return true, closedCount
}

// Freeze is for a restart of the exporter. The gaps still count, and no later datagram fills them.
func (gaps Gaps) Freeze() {
	for index := range gaps {
		gaps[index].End = gaps[index].Start
	}
}

// AwaitsDatagram reports whether a reordered datagram may yet fill a gap in epoch, which has ended before now.
func (gaps Gaps) AwaitsDatagram(epoch traffic.Epoch, now time.Time) bool {
	return now.Sub(epoch.End()) < SequenceTimeout && slices.ContainsFunc(gaps, func(g Gap) bool {
		return g.overlaps(epoch) && g.Start != g.End && now.Sub(g.EndTime) < SequenceTimeout
	})
}

// Amend amends the epochs that were finished without knowledge of a gap in them. unfinished is the first that is not.
// numberPackets is the packets that one missing number stands for, or 0 if that is not known.
func (gaps Gaps) Amend(amendments *Amendments, maxDuration time.Duration, unfinished traffic.Epoch, numberPackets uint64) {
	for index := range gaps {
		if g := &gaps[index]; !g.isAmended && g.StartTime.Before(unfinished.End()) {
			g.isAmended = true
			amendments.amendLoss(g.StartTime, maxDuration, unfinished, uint64(g.MissingCount)*numberPackets)
		}
	}
}

// CountUnamended returns the missing numbers for which Amend would amend an epoch.
func (gaps Gaps) CountUnamended(unfinished traffic.Epoch) (missingCount uint64) {
	for _, g := range gaps {
		if !g.isAmended && g.StartTime.Before(unfinished.Start()) {
			missingCount += uint64(g.MissingCount)
		}
	}
	return missingCount
}

// Measure returns the numbers that may have been lost in epoch, and the time since the first of them may
// have been sent. It forgets the gaps that no late datagram will fill.
func (gaps *Gaps) Measure(epoch traffic.Epoch) (missingCount uint64, duration time.Duration) {
	for _, g := range *gaps {
		if g.overlaps(epoch) {
			missingCount += uint64(g.MissingCount)
			duration = max(duration, epoch.End().Sub(g.StartTime))
		}
	}
	*gaps = slices.DeleteFunc(*gaps, func(g Gap) bool { return epoch.End().Sub(g.EndTime).Abs() > 2*MaxLateness })
	return missingCount, duration
}
