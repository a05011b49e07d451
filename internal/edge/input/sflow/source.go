package sflow

import (
	"cmp"
	"time"
)

// source is the state of one sampler: a port, a VLAN or a whole device.
type source struct {
	// last holds the cumulative counts of the newest sample, if isStarted is set.
	last struct {
		sequence, pool, drops uint32
		// skippedDatagrams is exporter.skippedCount at that sample.
		skippedDatagrams uint64
		arrival          time.Time
	}
	isStarted bool
	// rate is that of the newest sample that passed the interface filter, and activeTime is its arrival.
	rate       uint32
	activeTime time.Time
	pool       reconciler
	evidence   directionEvidence
	run        segmentRun
	// unobservedCount samples in the other direction were of packets that no source counts.
	unobservedCount uint64
}

func (s *source) setRate(rate uint32, now time.Time) {
	s.rate = cmp.Or(rate, s.rate)
	s.activeTime = now
}

// sourceProgress is what a sample's cumulative counts reveal about the time since the source's previous one.
type sourceProgress struct {
	// skippedCount samples were numbered and have not arrived. No gap between datagrams explains lostCount of them.
	skippedCount, lostCount uint64
	droppedCount            uint64
	// startTime is the arrival of that sample. It is zero if another source has shown the same drops, which are then the agent's.
	startTime time.Time
	// pool is zero if the sample does not continue the previous one.
	pool tally
}

// advanceSource follows a sample of s, which states statedRate, in a datagram that is the exporter's newest.
func (e *exporter) advanceSource(s *source, sample *flowSample, statedRate uint32, now time.Time) (progress sourceProgress) {
	if s.isStarted {
		droppedCount, _ := measureIncrease(s.last.drops, sample.drops)
		progress.droppedCount = uint64(droppedCount)
		advance, _ := measureIncrease(s.last.sequence, sample.sequence)
		// A source that was reset starts at 1 again, and some agents number all their sources' samples together.
		isRenumbered := advance > 1 && (sample.sequence < reorderWindow && advance > reorderWindow || sample.sequence == e.lastSampleSequence+1)
		if advance > 0 && !isRenumbered && !e.device.config.IgnoresCounters {
			progress.skippedCount = uint64(advance - 1)
			explainedCount := (e.skippedCount - s.last.skippedDatagrams) * uint64(e.datagramSamples.Get())
			progress.lostCount = progress.skippedCount - min(progress.skippedCount, explainedCount+progress.droppedCount)
			poolIncrease, _ := measureIncrease(s.last.pool, sample.pool)
			sampleCount := uint64(advance) + progress.droppedCount
			progress.pool = tally{counted: float64(poolIncrease), explained: float64(sampleCount) * float64(max(statedRate, sample.rate))}
		}
		if progress.lostCount > 0 || sample.drops != e.lastSampleDrops {
			progress.startTime = s.last.arrival
		}
	}
	s.isStarted = true
	s.last.sequence = sample.sequence
	s.last.pool = sample.pool
	s.last.drops = sample.drops
	s.last.skippedDatagrams = e.skippedCount
	s.last.arrival = now
	e.lastSampleSequence, e.lastSampleDrops = sample.sequence, sample.drops
	return progress
}
