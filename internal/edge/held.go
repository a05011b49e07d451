package edge

import (
	"bytes"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxDriftDivisor limits a clock's drift to 500 ppm, the most that NTP corrects.
const maxDriftDivisor = 2000

// maxUncheckedAge is that of the confirmation up to which a summary is not held, so that a failover delays none.
// Only a drift of over 1% passes the tolerance by then.
const maxUncheckedAge = 50 * time.Second

// hasSlewsBit is set in the encoded verifiedUptime, which is never negative, of a payload that has heldSummary.slews.
const hasSlewsBit = 1 << 63

// heldSummary was sealed under a clock that no coordinator had confirmed, or none for so long that it may have drifted.
// The spool holds it until one can. So it does with a summary whose schema or exporters a leader has yet to confirm.
type heldSummary struct {
	bootID string
	// bootTime is the start of that boot by the clock of the summary. runUptime is the uptime at the start of its run.
	bootTime  time.Time
	runUptime time.Duration
	// verifiedUptime is the uptime at the last confirmation of that clock, or 0 if it had none.
	verifiedUptime time.Duration
	// slews is nil if the clock had no confirmation, or an earlier release has made it.
	slews *heldSlews
	// replacement is sent instead of summary if that clock was off. It is empty if the clock is known to be right.
	replacement, summary []byte
}

// heldSlews has the results of Config.ReadSlew at the last confirmation and at the seal.
type heldSlews struct{ verified, sealed time.Duration }

// encode writes the payload that docs/internals/formats/spool.md specifies.
func (h heldSummary) encode() []byte {
	fields := []uint64{uint64(h.bootTime.UnixNano()), uint64(h.runUptime), uint64(h.verifiedUptime)}
	if h.slews != nil {
		fields[2] |= hasSlewsBit
		fields = append(fields, uint64(h.slews.verified), uint64(h.slews.sealed))
	}
	var payload []byte
	for _, field := range fields {
		payload = binary.LittleEndian.AppendUint64(payload, field)
	}
	return append(protowire.AppendBytes(protowire.AppendString(payload, h.bootID), h.replacement), h.summary...)
}

// decodeHeldSummary requires a result of encode, which the spool's checksum ensures.
func decodeHeldSummary(payload []byte) heldSummary {
	readField := func() (field uint64) {
		field, payload = binary.LittleEndian.Uint64(payload), payload[8:]
		return field
	}
	h := heldSummary{bootTime: time.Unix(0, int64(readField()))}
	h.runUptime = time.Duration(readField())
	verifiedUptime := readField()
	if h.verifiedUptime = time.Duration(verifiedUptime &^ hasSlewsBit); verifiedUptime&hasSlewsBit != 0 {
		h.slews = &heldSlews{verified: time.Duration(readField()), sealed: time.Duration(readField())}
	}
	var size int
	h.bootID, size = protowire.ConsumeString(payload)
	payload = payload[size:]
	h.replacement, size = protowire.ConsumeBytes(payload)
	h.summary = payload[size:]
	return h
}

// spoolSummary adds a summary to the spool, which holds it unless the clock is known to be right, the exporters are known and awaitsConfiguration is false.
func (e *edge) spoolSummary(epoch traffic.Epoch, encoded []byte, missing traffic.Reason, awaitsConfiguration bool) (droppedCount int, isHeld bool, err error) {
	uptime, bootTime := e.readBootTime()
	held := heldSummary{bootID: uptime.BootID, bootTime: bootTime, runUptime: e.startUptime, replacement: encoded, summary: encoded}
	if e.isClockVerified {
		if missing != "" || uptime.Elapsed-e.verifiedUptime <= maxUncheckedAge && !e.awaitsExporters.Load() && !e.lacksExporter(epoch, held) {
			if awaitsConfiguration {
				held.replacement = nil
				droppedCount, err = e.spool.Hold(epoch, held.encode())
			} else {
				droppedCount, err = e.spool.Add(epoch, encoded)
			}
			return droppedCount, awaitsConfiguration, err
		}
		held.verifiedUptime = max(1, e.verifiedUptime)
		if e.verifiedSlew != nil {
			held.slews = &heldSlews{verified: *e.verifiedSlew, sealed: e.ReadSlew()}
		}
	}
	if missing == "" {
		if held.replacement, err = e.encodeSummary(epoch, e.newEmptyMeasurements(), traffic.ReasonClockOffset); err != nil {
			return 0, true, err
		}
	}
	droppedCount, err = e.spool.Hold(epoch, held.encode())
	return droppedCount, true, err
}

// mayHaveDrifted reports whether a working clock can have passed the tolerance, at the given age of its confirmation.
func mayHaveDrifted(age time.Duration) bool { return age/maxDriftDivisor > traffic.ClockTolerance }

// releaseSummaries decides the held summaries by the coordinators' clocks. The uplink calls it.
func (e *edge) releaseSummaries(clocks uplink.Clocks) {
	if e.awaitsExporters.Load() {
		return
	}
	earlierEpoch, hasEarlier := e.spool.FindEpochBeforeHeld()
	growthLimit := e.computeGrowthLimit()
	var lastEpoch traffic.Epoch
	err := e.spool.Release(func(epoch traffic.Epoch, payload []byte) (_ []byte, isDecided bool) {
		lastEpoch = max(lastEpoch, epoch)
		held := decodeHeldSummary(payload)
		if e.discardIfLacking(epoch, held) {
			return nil, true
		}
		released, isDecided := e.decideSummary(epoch, held, clocks, hasEarlier && epoch > earlierEpoch)
		if !isDecided || !bytes.Equal(summary.RemoveClockMark(released), held.summary) || bytes.Equal(held.summary, held.replacement) {
			return released, isDecided
		}
		if !e.isReadable(held.summary) {
			return nil, false
		}
		recounted, isDecided := e.recountSummary(epoch, held.summary, growthLimit)
		growthLimit = max(0, growthLimit+len(held.summary)-len(recounted))
		if !bytes.Equal(released, held.summary) {
			return summary.MarkClockUnverified(recounted), isDecided
		} else if isDecided {
			e.rows.ConfirmClock(epoch)
		}
		return recounted, isDecided
	})
	// While a held payload may return after a crash, its record must give the same summary again.
	if e.reportSpoolError(err); err == nil && !e.spool.HasHeld() {
		e.recounts.dropRecords(lastEpoch) // That includes those whose summaries were discarded, or released before a crash.
	}
}

// decideSummary returns what is sent for a held epoch, which is nil if nothing is.
// followsOwnEpoch is set if the spool has decided an earlier epoch, since when this host is the one that reports for the edge.
func (e *edge) decideSummary(epoch traffic.Epoch, held heldSummary, clocks uplink.Clocks, followsOwnEpoch bool) (_ []byte, isDecided bool) {
	uptime, bootTime := e.readBootTime()
	wasVerified := held.verifiedUptime != 0
	verifiedAge := epoch.End().Sub(held.bootTime) - held.verifiedUptime
	switch {
	case len(held.replacement) == 0:
		return held.summary, true
	case held.bootID == uptime.BootID:
	case !wasVerified:
		// That clock may have been off by any time, so its summary is sent only for an epoch that no other can have. If the
		// disk had failed, the earlier boot may have sent the summary, with which a replacement would conflict.
		if followsOwnEpoch && !bytes.Equal(held.summary, held.replacement) {
			if state := clocks.Judge(clocks.EstimateTime()); state != uplink.ClockRight {
				return nil, false
			}
			if precedesRun(epoch, clocks, uptime.Elapsed-e.startUptime) {
				return e.markClockUnverified(held)
			}
		}
		e.recordLoss(epoch, "the host restarted before a coordinator had confirmed its clock")
		return nil, true
	case mayHaveDrifted(verifiedAge):
		return e.markClockUnverified(held) // The reboot has ended the only clock that could be compared.
	default:
		return held.summary, true
	}
	heldTime := e.Now().Add(held.bootTime.Sub(bootTime))
	state := clocks.Judge(heldTime)
	if wasVerified && state != uplink.ClockUnknown {
		// A drift is taken to be steady, so the offset at the end of epoch is a share of the present one.
		share := verifiedAge.Seconds() / (uptime.Elapsed - held.verifiedUptime).Seconds()
		steadyTime := heldTime.Add(-time.Duration((1 - share) * float64(heldTime.Sub(clocks.EstimateTime()))))
		if state != uplink.ClockWrong || clocks.Judge(steadyTime) != uplink.ClockWrong {
			// Either the clock was off by this much more, or NTP has followed an oscillator whose rate changed.
			unsteady := held.slews.computeUnsteadyPart(share, e.ReadSlew())
			if unsteady.Abs() > traffic.ClockTolerance || clocks.Judge(steadyTime.Add(unsteady)) == uplink.ClockWrong {
				return e.markClockUnverified(held)
			}
			return held.summary, true
		}
		// So fast a drift is no likelier than wrong clocks of the coordinators, as after their power loss, so the counts stay.
		if !mayHaveDrifted(verifiedAge) {
			return e.markClockUnverified(held)
		}
	}
	isMissing := bytes.Equal(held.summary, held.replacement)
	switch {
	case state == uplink.ClockUnknown || state == uplink.ClockPlausible:
		return nil, false
	case state == uplink.ClockRight && !isMissing:
		return held.summary, true
	case !isMissing:
		e.recordLoss(epoch, string(traffic.ReasonClockOffset))
	}
	if precedesRun(epoch, clocks, uptime.Elapsed-held.runUptime) {
		return nil, true
	}
	return held.replacement, true
}

// computeUnsteadyPart returns how far the slew at the seal was from a constant rate between the confirmation and now.
// share is the part of that time which precedes the seal. For example, it is 0 if NTP has corrected by 30 ppm
// throughout, and 0.6 s at a share of 0.75 if NTP has slewed the clock back by 0.8 s only since the seal.
func (s *heldSlews) computeUnsteadyPart(share float64, currentSlew time.Duration) time.Duration {
	if s == nil {
		return 0
	}
	return s.sealed - s.verified - time.Duration(share*float64(currentSlew-s.verified))
}

// markClockUnverified is decideSummary for a summary whose counts may belong in part to the adjacent epochs.
// It stays held until every coordinator of the shard reads the mark.
func (e *edge) markClockUnverified(held heldSummary) (_ []byte, isDecided bool) {
	return summary.MarkClockUnverified(held.summary), e.schemas.acceptsUnverifiedClock()
}
