package netflow

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxGapCount limits the gaps that a late datagram can fill. Beyond it, two old ones merge.
const maxGapCount = 32

// A numbering is a way to number IPFIX messages: a combination of the bits below. 0 is that of RFC 7011, section 3.1.
type numbering uint8

const (
	// omitsOptions does not count options records.
	omitsOptions numbering = 1 << iota
	// includesOwn states the count after the message's records, as softflowd does.
	includesOwn
	numberingCount
)

// usage is the numbers that a datagram takes: 1 in NetFlow 9, and otherwise one for each record.
type usage struct {
	dataCount, optionsCount uint32
	// isPartial is set if the datagram has further records, which cannot be decoded yet.
	isPartial bool
}

// locate returns the first number of a datagram, and the one after its last.
func (n numbering) locate(sequence uint32, u usage) (start, end uint32) {
	count := u.dataCount
	if n&omitsOptions == 0 {
		count += u.optionsCount
	}
	if n&includesOwn != 0 {
		return sequence - count, sequence
	}
	return sequence, sequence + count
}

// gap is the numbers from start up to end, of which missingCount have not arrived. They were sent from startTime to endTime.
type gap struct {
	start, end, missingCount uint32
	startTime, endTime       time.Time
	// endIndex is that of the datagram that has revealed it.
	endIndex datagramIndex
	// isProvisional is set if another numbering explains the gap.
	isProvisional bool
	// isAmended is set once the epochs that were finished before it showed have been amended.
	isAmended bool
}

// position is the header of a domain's latest datagram.
type position struct {
	Sequence      uint32    `json:"sequence"`
	ExportSeconds uint32    `json:"export_seconds"`
	Uptime        uint32    `json:"uptime"`
	Arrival       time.Time `json:"arrival"`
}

// sequenceTracker finds the gaps in one domain's numbers, which wrap around.
type sequenceTracker struct {
	// latest may be from before a restart of the edge. The other fields are then zero.
	latest position
	// numbering has replaced previousNumbering, because only it explained two consecutive datagrams.
	numbering, previousNumbering numbering
	// mismatchCounts has, by numbering, the consecutive pairs of datagrams that it has not explained.
	mismatchCounts [numberingCount]uint64
	// next is the number that follows the latest datagram, by numbering. isNextExact is unset after a partial one.
	next        [numberingCount]uint32
	isNextExact bool
	// first and firstTime are the start and the arrival of the first datagram.
	first     uint32
	firstTime time.Time
	gaps      []gap
}

// isRestart reports whether the exporter has restarted before it sent h.
func (t *sequenceTracker) isRestart(h *header, now time.Time) bool {
	const (
		clockTolerance = 5 * time.Second
		// An advance by over maxWrappedGap to a number below maxFirstNumber is no wraparound.
		maxWrappedGap, maxFirstNumber = 1 << 20, 1 << 16
	)
	if t.latest.Arrival.IsZero() {
		return false
	}
	silence, uptime := now.Sub(t.latest.Arrival), time.Duration(h.uptime)*time.Millisecond
	elapsed := time.Duration(int32(h.uptime-t.latest.Uptime)) * time.Millisecond
	if elapsed != 0 && elapsed < silence-clockTolerance && uptime < silence+clockTolerance {
		return true
	}
	advance := int32(h.sequence - t.latest.Sequence)
	switch {
	case advance >= 0:
		return advance > maxWrappedGap && h.sequence < maxFirstNumber && h.sequence < t.latest.Sequence
	case int32(h.exportSeconds-t.latest.ExportSeconds) > 1:
		return true // A delayed datagram was exported before the latest.
	default:
		return h.sequence < uint32(-advance) && t.findGap(h.sequence, h.sequence) < 0
	}
}

// isNext reports whether h has a new number that directly follows the latest datagram.
func (t *sequenceTracker) isNext(h *header) bool {
	return t.isNextExact && t.numbering&includesOwn == 0 && h.sequence == t.next[t.numbering] && h.sequence != t.latest.Sequence
}

// isLate reports whether h, which is no restart, was sent before the latest datagram.
func (t *sequenceTracker) isLate(h *header) bool {
	return !t.firstTime.IsZero() && int32(h.sequence-t.latest.Sequence) < 0
}

// findGap returns the index of the gap that contains the numbers from start up to end, or -1.
func (t *sequenceTracker) findGap(start, end uint32) int {
	return slices.IndexFunc(t.gaps, func(g gap) bool {
		return start-g.start <= g.end-g.start && end-g.start <= g.end-g.start && end-start <= g.missingCount
	})
}

// observe adds a datagram that is no duplicate and no restart. A partial one is observed again once it is decoded.
// isOverlap is set if other records have had its numbers.
func (t *sequenceTracker) observe(h *header, u usage, now time.Time, index datagramIndex) (isConsecutive, isOverlap bool) {
	if u.isPartial {
		u = usage{isPartial: true}
	}
	var next [numberingCount]uint32
	var matches uint8
	for n := range numberingCount {
		var start uint32
		if start, next[n] = n.locate(h.sequence, u); start == t.next[n] {
			matches |= 1 << n
		}
	}
	start, end := t.numbering.locate(h.sequence, u)
	canCompare := h.domain.Version == versionIPFIX && t.isNextExact && !u.isPartial
	switch advance := int32(start - t.next[t.numbering]); {
	case t.firstTime.IsZero():
		t.first, t.firstTime = h.sequence, now
	case advance == 0:
		if isConsecutive = true; canCompare {
			t.deleteRefutedGap(matches)
		}
	case advance < 0 && t.fillGap(start, end, now):
		return false, false
	case canCompare && matches != 0:
		// A loss can look the same, so the gap stands until another pair of datagrams fits only the new numbering.
		t.deleteRefutedGap(matches)
		for gapIndex := range t.gaps {
			t.gaps[gapIndex].isProvisional = false
		}
		if advance > 0 {
			t.addGap(gap{
				start: start, end: start, missingCount: uint32(advance), startTime: t.latest.Arrival, endTime: now, endIndex: index,
				isProvisional: true,
			})
		}
		t.previousNumbering, t.numbering = t.numbering, t.chooseNumbering(matches)
	case advance < 0:
		return false, true
	default:
		t.addGap(gap{
			start: t.next[t.numbering], end: start, missingCount: uint32(advance), startTime: t.latest.Arrival, endTime: now,
			endIndex: index,
		})
	}
	for n := range numberingCount {
		if canCompare && matches>>n&1 == 0 {
			t.mismatchCounts[n]++
		}
	}
	t.next, t.isNextExact = next, !u.isPartial
	t.latest = position{h.sequence, h.exportSeconds, h.uptime, now}
	return isConsecutive, false
}

// chooseNumbering returns the one of matches, which is as in deleteRefutedGap and not 0, that has failed least.
// A fixed order would alternate between two wrong ones, with a gap at each turn, if most datagrams have equal sizes.
func (t *sequenceTracker) chooseNumbering(matches uint8) numbering {
	chosen := numberingCount
	for n := range numberingCount {
		if matches>>n&1 != 0 && (chosen == numberingCount || t.mismatchCounts[n] < t.mismatchCounts[chosen]) {
			chosen = n
		}
	}
	return chosen
}

// deleteRefutedGap takes the bits 1 << n of the numberings n that explain the latest two datagrams.
func (t *sequenceTracker) deleteRefutedGap(matches uint8) {
	if matches>>t.previousNumbering&1 == 0 {
		t.gaps = slices.DeleteFunc(t.gaps, func(g gap) bool { return g.isProvisional })
	}
}

func (t *sequenceTracker) addGap(added gap) {
	if added.startTime.After(added.endTime) {
		added.startTime = added.endTime // The edge's clock has stepped back.
	}
	if len(t.gaps) == maxGapCount {
		index := t.findMergeableGap()
		earlier, later := &t.gaps[index], &t.gaps[index+1]
		later.start, later.startTime = earlier.start, earlier.startTime
		later.missingCount, later.isProvisional = earlier.missingCount+later.missingCount, false
		t.gaps = slices.Delete(t.gaps, index, index+1)
	}
	t.gaps = append(t.gaps, added)
}

// findMergeableGap returns the index of the oldest gap that is within one epoch together with the next, or else 0.
// Under steady loss, a gap that merged across epochs would never end, and would add its loss to every later epoch.
func (t *sequenceTracker) findMergeableGap() int {
	for index, next := range t.gaps[1:] {
		if traffic.EpochAt(t.gaps[index].startTime) == traffic.EpochAt(next.endTime) {
			return index
		}
	}
	return 0
}

// fillGap reports whether a late datagram's numbers were unused.
func (t *sequenceTracker) fillGap(start, end uint32, now time.Time) bool {
	if index := t.findGap(start, end); index >= 0 {
		if t.gaps[index].missingCount -= end - start; t.gaps[index].missingCount == 0 {
			t.gaps = slices.Delete(t.gaps, index, index+1)
		}
		return true
	}
	return start == end || int32(end-t.first) <= 0 && now.Sub(t.firstTime) < telemetry.MaxLateness
}

// measureGaps returns the numbers that may have been lost in epoch, and the time since the first of them may
// have been sent. It forgets the gaps that no late datagram will fill.
func (t *sequenceTracker) measureGaps(epoch traffic.Epoch) (missingCount uint64, duration time.Duration) {
	for _, g := range t.gaps {
		if g.startTime.Before(epoch.End()) && !g.endTime.Before(epoch.Start()) {
			missingCount += uint64(g.missingCount)
			duration = max(duration, epoch.End().Sub(g.startTime))
		}
	}
	t.gaps = slices.DeleteFunc(t.gaps, func(g gap) bool { return epoch.End().Sub(g.endTime).Abs() > 2*telemetry.MaxLateness })
	return missingCount, duration
}
