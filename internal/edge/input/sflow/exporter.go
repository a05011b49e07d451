package sflow

import (
	"net/netip"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// exporter is the state of one sub-agent of one device: a stream of numbered datagrams.
type exporter struct {
	agent agentID
	// sender is the source address of its latest new datagram. otherSender has also delivered its datagrams.
	sender, otherSender netip.Addr
	// learnedTime is the arrival of its first datagram, which may precede a restart of the edge.
	learnedTime time.Time
	device      *device

	sequence sequenceTracker
	// sequenceTime is the arrival of sequence.highest.
	sequenceTime time.Time
	gaps         telemetry.Gaps
	checkpoint   telemetry.Checkpoint
	// firstSequence and firstUptime are those of the datagram that began sequence.
	firstSequence, firstUptime uint32
	// parts is kept only by a verbatim Receiver.
	parts captureParts
	// uptime is that of the latest datagram, in milliseconds.
	uptime uint32
	// uptimeTime is when that datagram would have arrived with the shortest recent delay.
	uptimeTime time.Time
	activity   telemetry.Activity
	// heartbeat is that of the counter samples.
	heartbeat telemetry.Heartbeat
	// amendedSilence is the start of the last silence whose first epochs have been amended.
	amendedSilence time.Time
	// isSilent is set if it sent nothing in the last finished epoch, and should have.
	isSilent bool
	// isRescaled is set from a reload that changes what its samples count as, until its next datagram.
	isRescaled bool
	// wasAwaited is set if the edge expected it before learnedTime.
	wasAwaited bool
	// skippedCount is the number of datagrams in all gaps so far. gapTime is the arrival of the
	// datagram that followed the latest gap, or else began the sequence.
	skippedCount uint64
	gapTime      time.Time
	// mayBeSuccessor is set until it is known whether it continues another exporter. See succession.go.
	mayBeSuccessor bool
	conflict       identityConflict
	// datagramSamples and sampleWeight bound the flow samples of a lost datagram, and the packets of each.
	datagramSamples, sampleWeight telemetry.RecentMax

	sources                             map[sourceID]*source
	lastSampleSequence, lastSampleDrops uint32
	metrics                             exporterMetrics
}

// match states how a datagram fits an exporter that has its agentID. A higher value is a better fit.
type match int

const (
	matchNone match = iota // The datagram is another device's.
	matchRestarted
	matchMoved
	matchContinued
	matchRepeated // The datagram has been counted.
)

const (
	// clockTolerance is the most by which a datagram's uptime and its arrival can disagree.
	clockTolerance = 5 * time.Second
	// maxLateness is the time after a gap within which a datagram of the same clock can fill it.
	maxLateness = telemetry.MaxLateness
)

func (e *exporter) matchDatagram(g *datagram, digest uint64, history *telemetry.DigestHistory, sender netip.Addr, now time.Time) match {
	// bootDuration is the most by which a rebooted device's uptime can exceed its silence.
	const bootDuration = time.Minute
	silence := now.Sub(e.activity.LastSeen)
	elapsed := measureUptime(e.uptime, g.uptime)
	isSameClock := elapsed == 0 || (elapsed-silence).Abs() < clockTolerance
	isRebooted := time.Duration(g.uptime)*time.Millisecond-bootDuration < silence
	// A stalled path delays the latest datagram, this one or both, and loses those between them.
	isAfterStall := elapsed > 0 && elapsed < now.Sub(e.uptimeTime)+clockTolerance && int32(g.sequence-e.sequence.highest) > 0
	isNear := e.sequence.isNear(g.sequence)
	isBeforeWindow := e.sequence.isBeforeWindow(g.sequence)
	switch {
	case e.sequence.isDuplicate(g.sequence, digest), (isBeforeWindow || isSameClock && elapsed < 0) && history.Contains(digest):
		return matchRepeated
	case isSameClock && isBeforeWindow && (sender == e.sender || sender == e.otherSender):
		if silence < -time.Second {
			return matchRestarted // A capture file continues with an earlier part.
		}
		if now.Sub(e.gapTime) > maxLateness {
			return matchNone // Every datagram that it could be has arrived, so it belongs to another stream.
		}
		return matchContinued
	case isSameClock && sender == e.sender:
		return matchContinued
	case isSameClock && (isNear || sender == e.otherSender):
		return matchMoved
	case sender == e.sender && (isNear || isRebooted || isAfterStall || !e.sequence.isStarted):
		return matchRestarted
	default:
		return matchNone
	}
}

// measureUptime returns the time from one uptime to another, which wrap around.
func measureUptime(earlier, later uint32) time.Duration {
	return time.Duration(int32(later-earlier)) * time.Millisecond
}

func (e *exporter) observeUptime(uptime uint32, now time.Time) {
	const driftDivisor = 100 // The agent's clock may be 1% slow.
	elapsed := measureUptime(e.uptime, uptime)
	e.uptime, e.uptimeTime = uptime, e.uptimeTime.Add(elapsed+max(elapsed, 0)/driftDivisor)
	if e.uptimeTime.After(now) || elapsed < -maxLateness || e.activity.LastSeen.IsZero() {
		e.uptimeTime = now
	}
}

// restart clears the cumulative counts, which start again with the agent.
func (e *exporter) restart() {
	for _, s := range e.sources {
		s.isStarted = false
	}
	for _, p := range e.device.ports {
		p.hasCounters = false
	}
}

// computeWeight returns the most packets that one sample can stand for. An idle source can receive
// traffic at any time, so only a removed port is left out: it was polled, and has sent nothing since cutoff.
func (e *exporter) computeWeight(cutoff time.Time) uint32 {
	var rate uint32
	for id, s := range e.sources {
		p := e.device.ports[interfaceID(id)]
		if p == nil || p.counterTime.IsZero() || p.counterTime.After(cutoff) || s.activeTime.After(cutoff) {
			rate = max(rate, s.rate)
		}
	}
	return e.device.computeWeight(rate)
}

// affectsEpoch reports whether a silence, if it is an outage, takes more from an epoch that
// ends at end than the datagram that was being filled and what upper bounds allow for.
func (e *exporter) affectsEpoch(s telemetry.Silence, end time.Time) bool {
	return s.EstimateSamples(end) > float64(telemetry.AllowedSampleCount+e.datagramSamples.Get())
}
