package sflow

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// After a failover to a standby supervisor, an agent continues with another uptime and other
// sequence numbers. That looks like a second device behind one relay, so it starts as a new
// exporter. It is the successor of the earlier one if that stops, and the two never overlapped.

// findPredecessor returns the most recently heard exporter of e's agent and sender that has sent nothing since e began, or nil.
func (r *Receiver) findPredecessor(e *exporter) (predecessor *exporter) {
	const maxOverlap = time.Second // Its last datagrams may have been overtaken.
	for _, other := range r.exportersByAgent[e.agent] {
		lastSeen := other.activity.LastSeen
		if other != e && other.sender == e.sender && other.sequence.isStarted && other.activity.FirstSeen.Before(e.learnedTime) &&
			lastSeen.Sub(e.learnedTime) < maxOverlap && (predecessor == nil || lastSeen.After(predecessor.activity.LastSeen)) {
			predecessor = other
		}
	}
	return predecessor
}

// replacePredecessors removes the exporters that have stopped before the end of epoch and have a successor.
func (r *Receiver) replacePredecessors(epoch traffic.Epoch, now time.Time) {
	const maxStall = time.Hour
	for _, e := range slices.Clone(r.exporters) {
		if !e.mayBeSuccessor || !e.learnedTime.Before(epoch.End()) {
			continue
		}
		predecessor := r.findPredecessor(e)
		if predecessor != nil && !r.isStopped(predecessor, epoch, now) {
			continue
		}
		e.mayBeSuccessor = false
		r.isRosterChanged = true
		if predecessor == nil {
			continue
		}
		// If both its numbers and its uptime continue, only a delay on the path has made it look like another exporter.
		s, skippedCount := predecessor.activity.MeasureSilence(), e.firstSequence-predecessor.sequence.highest-1
		if elapsed := measureUptime(predecessor.uptime, e.firstUptime); int32(skippedCount) > 0 && elapsed > 0 && elapsed < maxStall {
			e.gaps.Add(telemetry.Gap{MissingCount: skippedCount, StartTime: e.learnedTime, EndTime: e.learnedTime}, telemetry.MaxGapCount)
			r.amendments.AmendSince(s.Start, r.config.SilenceTimeout, epoch)
		}
		if r.addInterruption(predecessor, s, e.learnedTime); s.PacketRate == 0 && predecessor.isSilent {
			r.findLoss(traffic.EpochAt(e.learnedTime)).lateStarts[e] = e.learnedTime
		}
		e.gaps = append(predecessor.gaps, e.gaps...)
		r.replaceExporter(predecessor, e)
	}
}

// replaceExporter gives successor the device of predecessor, which other sub-agents may share, and its roster entry.
func (r *Receiver) replaceExporter(predecessor, successor *exporter) {
	isPredecessor := func(e *exporter) bool { return e == predecessor }
	r.exporters = slices.DeleteFunc(r.exporters, isPredecessor)
	r.exportersByAgent[successor.agent] = slices.DeleteFunc(r.exportersByAgent[successor.agent], isPredecessor)
	r.entryCount -= len(predecessor.sources)
	successor.learnedTime = predecessor.learnedTime
	successor.conflict.boundPackets = max(successor.conflict.boundPackets, predecessor.conflict.boundPackets)
	successor.mayBeSuccessor = predecessor.mayBeSuccessor

	temporary, kept := successor.device, predecessor.device
	successor.device = kept
	successor.restart()
	kept.sourceCount += len(successor.sources) - len(predecessor.sources)
	if temporary.rate != 0 {
		kept.rate = temporary.rate
	}
	r.deleteUnusedDevice(temporary)
}
