package netflow

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// position is the header of a domain's latest datagram.
type position struct {
	Sequence         uint32    `json:"sequence"`
	ExportSeconds    uint32    `json:"export_seconds"`
	Uptime           uint32    `json:"uptime"`
	Arrival          time.Time `json:"arrival"`
	HasOnlyTemplates bool      `json:"only_templates,omitempty"`
}

// sequenceTracker finds the gaps in one domain's numbers, by every numbering that the datagrams have not refuted.
type sequenceTracker struct {
	// latest may be from before a restart of the edge. isStarted is then unset.
	latest    position
	isStarted bool
	// other is the latest datagram whose HasOnlyTemplates differs from that of latest, or zero.
	other position
	// candidates is not empty. The first is the chosen one.
	candidates []candidate
	// isNextExact is unset after a partial datagram.
	isNextExact bool
}

func (t *sequenceTracker) chosen() *candidate { return &t.candidates[0] }

// restart forgets the numbers of a domain of version. Its gaps remain.
func (t *sequenceTracker) restart(version uint16) {
	gaps := t.chosen().gaps
	gaps.Freeze()
	*t = sequenceTracker{candidates: listCandidates(version, t.chosen().numbering)}
	for index := range t.candidates {
		t.candidates[index].gaps = slices.Clone(gaps)
	}
}

// findPrevious returns the latest datagram that has the counter of h under separatesTemplates, or a zero position.
func (t *sequenceTracker) findPrevious(h *header) position {
	if h.hasOnlyTemplates == t.latest.HasOnlyTemplates {
		return t.latest
	}
	return t.other
}

// isRestart reports whether the exporter has restarted before it sent h.
func (t *sequenceTracker) isRestart(h *header, now time.Time) bool {
	const (
		clockTolerance = 5 * time.Second
		// An advance by over maxWrappedGap to a number below maxFirstNumber is no wraparound.
		maxWrappedGap, maxFirstNumber = 1 << 20, 1 << 16
	)
	previous := t.latest
	if previous.Arrival.IsZero() {
		return false
	}
	silence, uptime := now.Sub(previous.Arrival), time.Duration(h.uptime)*time.Millisecond
	elapsed := time.Duration(int32(h.uptime-previous.Uptime)) * time.Millisecond
	if elapsed != 0 && elapsed < silence-clockTolerance && uptime < silence+clockTolerance {
		return true
	}
	if h.hasOnlyTemplates != previous.HasOnlyTemplates && (elapsed-silence).Abs() < clockTolerance &&
		slices.ContainsFunc(t.candidates, func(c candidate) bool { return c.numbering&separatesTemplates != 0 }) {
		if previous = t.other; previous.Arrival.IsZero() {
			return false
		}
	}
	advance := int32(h.sequence - previous.Sequence)
	switch {
	case advance >= 0:
		return advance > maxWrappedGap && h.sequence < maxFirstNumber && h.sequence < previous.Sequence
	case int32(h.exportSeconds-previous.ExportSeconds) > 1:
		return true // A delayed datagram was exported before the latest.
	default:
		return h.sequence < uint32(-advance) && t.chosen().gaps.Find(h.sequence, h.sequence) < 0
	}
}

// isNext reports whether h has a new number that directly follows the latest datagram.
func (t *sequenceTracker) isNext(h *header) bool {
	c := t.chosen()
	return t.isNextExact && c.numbering&includesOwn == 0 && h.sequence == c.selectCounter(h).next && h.sequence != t.latest.Sequence
}

// isOtherCounter reports whether h is too far from the latest datagram, which is of the other kind, for any loss or reordering.
func (t *sequenceTracker) isOtherCounter(h *header, now time.Time) bool {
	const maxDistance, maxDatagramRate = 1024, 100_000
	advance := float64(int32(h.sequence - t.latest.Sequence))
	return t.isStarted && h.hasOnlyTemplates != t.latest.HasOnlyTemplates &&
		(advance < -maxDistance || advance > maxDistance+maxDatagramRate*now.Sub(t.latest.Arrival).Abs().Seconds())
}

// isLate reports whether h, which is no restart, was sent before the latest datagram of its counter.
func (t *sequenceTracker) isLate(h *header, now time.Time) bool {
	previous := t.latest
	if t.chosen().numbering&separatesTemplates != 0 || t.isOtherCounter(h, now) {
		previous = t.findPrevious(h)
	}
	return t.isStarted && !previous.Arrival.IsZero() && int32(h.sequence-previous.Sequence) < 0
}

// observe adds a datagram that is no duplicate and no restart. A partial one is observed again once it is decoded.
func (t *sequenceTracker) observe(h *header, u usage, now time.Time, index datagramIndex) placement {
	if u.isPartial {
		u = usage{isPartial: true}
	}
	best, highestPenalty, maxGapCount := 0, 0, telemetry.MaxGapCount
	for position := range t.candidates {
		c := &t.candidates[position]
		if c.observe(h, u, now, index, maxGapCount); c.numbering&separatesTemplates == 0 && t.isOtherCounter(h, now) {
			c.penalty += overlapPenalty
		}
		if c.penalty < t.candidates[best].penalty {
			best = position
		}
		highestPenalty, maxGapCount = max(highestPenalty, c.penalty), maxAlternativeGapCount
	}
	if best != 0 {
		t.candidates[0], t.candidates[best] = t.candidates[best], t.candidates[0]
	}
	if limit := t.chosen().penalty + refutationPenalty; highestPenalty >= limit {
		t.candidates = slices.DeleteFunc(t.candidates, func(c candidate) bool { return c.penalty >= limit })
	}
	result := t.chosen().placement
	if result == placedAhead || result == placedNext {
		if h.hasOnlyTemplates != t.latest.HasOnlyTemplates {
			t.other = t.latest
		}
		t.latest, t.isStarted, t.isNextExact = position{h.sequence, h.exportSeconds, h.uptime, now, h.hasOnlyTemplates}, true, !u.isPartial
	}
	return result
}
