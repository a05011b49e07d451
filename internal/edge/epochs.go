package edge

import (
	"cmp"
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// scheduleLead is how long before a boundary the next epoch's rate is chosen for the last time.
	scheduleLead = 100 * time.Millisecond
	// pauseTolerance is how late the loop may wake across a boundary before both epochs are
	// missing, unless the inputs count without the process.
	pauseTolerance = 2 * time.Second
	// maxClockSkew is the longest time between two clock readings that count as simultaneous.
	maxClockSkew = traffic.ClockTolerance / 10
	// maxSkippedEpochCount limits the summaries that name the reason for epochs skipped whole.
	maxSkippedEpochCount = 180
)

// openEpoch is the epoch that the input is counting.
type openEpoch struct {
	epoch traffic.Epoch
	// missing is the first reason found for which the epoch's loss is unknown.
	missing traffic.Reason
	// wallStart and monotonicStart are simultaneous readings of the two clocks.
	wallStart, monotonicStart time.Time
}

// hasClockStep reports whether the wall clock has advanced unlike the monotonic clock.
func (o *openEpoch) hasClockStep(wall, monotonic time.Time) bool {
	return (wall.Sub(o.wallStart) - monotonic.Sub(o.monotonicStart)).Abs() > traffic.ClockTolerance
}

// readClocks strips the monotonic reading from the wall time, so that a step shows in differences.
// It reads again if the process was descheduled between the two clocks, which would pass for a step.
func (e *edge) readClocks() (wall, monotonic time.Time) {
	for {
		monotonic = time.Now()
		wall = e.Now().Round(0)
		if time.Since(monotonic) <= maxClockSkew {
			return wall, monotonic
		}
	}
}

// runEpochs returns when ctx ends, or when the last epoch of the input or of an edge that leaves is sealed.
func (e *edge) runEpochs(ctx context.Context) {
	current := e.openFirstEpoch()
	wall := current.wallStart
	monotonic := current.monotonicStart
	e.scheduleEpoch(current.epoch)
	e.scheduleEpoch(current.epoch + 1)
	e.reportReady()
	var observedAt, wakeAt time.Time
	for {
		// The delay counts from the last wake-up, so that a pause while sealing is noticed too.
		wakeAt = monotonic.Add(e.prepareSleep(wall, monotonic, wakeAt.Sub(monotonic) > controller.ObserveInterval))
		if !e.Sleep(ctx, time.Until(wakeAt)) {
			if !e.beginLeave() {
				e.suspendEpoch(current)
				return
			}
			ctx = context.WithoutCancel(ctx)
			continue
		}
		wall, monotonic = e.readClocks()
		epoch := traffic.EpochAt(wall)
		var missingReason traffic.Reason
		switch {
		case current.hasClockStep(wall, monotonic):
			missingReason = traffic.ReasonClockStep
			current.missing = cmp.Or(current.missing, missingReason)
			current.wallStart = wall
			current.monotonicStart = monotonic
			e.setClockVerified(false)
			e.uplink.ProbeClocks()
			if e.lastEpoch != nil {
				e.lastEpoch = new(epoch)
			}
		case epoch > current.epoch && e.Handover != nil:
			// However late this is, the inputs have counted the two epochs whose settings they had.
			if epoch > current.epoch+1 {
				e.closeEpoch(current, current.epoch+1, "")
				current = openEpoch{epoch: current.epoch + 1}
				missingReason = traffic.ReasonPaused
			}
		case epoch != current.epoch && monotonic.Sub(wakeAt) > pauseTolerance:
			missingReason = traffic.ReasonPaused
			current.missing = cmp.Or(current.missing, missingReason)
		case epoch < current.epoch:
			epoch = current.epoch // a step within the tolerance, back across the boundary
		}
		// A punctual wake-up at a boundary follows the last observation too closely to add anything.
		if monotonic.Sub(observedAt) >= controller.ObserveInterval/2 || epoch == current.epoch {
			e.observeLoad(monotonic, observedAt)
			observedAt = monotonic
		}
		if epoch == current.epoch {
			if epoch.End().Sub(wall) <= scheduleLead {
				e.scheduleEpoch(epoch + 1)
			}
			continue
		}

		e.closeEpoch(current, epoch, missingReason)
		if e.lastEpoch != nil && epoch > *e.lastEpoch {
			return
		}
		if e.finiteInput != nil {
			if _, last := e.finiteInput.Epochs(); epoch > last {
				return
			}
		}
		current = openEpoch{epoch, missingReason, wall, monotonic}
		// An early schedule lets the next epoch start on time even if this goroutine wakes late.
		e.scheduleEpoch(epoch + 1)
		e.noteRepeatedEpoch(current)
	}
}

// closeEpoch seals ended. If next does not follow it, it also restarts the input at next.
func (e *edge) closeEpoch(ended openEpoch, next traffic.Epoch, missingReason traffic.Reason) {
	measurements := e.collectEpoch(ended.epoch)
	if missing, hasSummary := e.checkClock(ended); hasSummary {
		e.sealEpoch(ended.epoch, measurements, missing)
	} else {
		e.recordLoss(ended.epoch, string(traffic.ReasonClockOffset))
	}
	for index := range measurements {
		measurements[index].ReleaseTables()
	}
	e.samples.trim(ended.epoch)
	if next == ended.epoch+1 {
		return
	}
	e.collectEpoch(ended.epoch + 1)
	e.scheduleEpoch(next)
	// After a step the skipped epochs may still be to come, so only a pause seals them.
	if missingReason == traffic.ReasonPaused {
		for skipped := max(ended.epoch+1, next-maxSkippedEpochCount); skipped < next; skipped++ {
			e.sealEpoch(skipped, e.newEmptyMeasurements(), missingReason)
		}
	}
}

func (e *edge) scheduleEpoch(epoch traffic.Epoch) {
	for _, input := range e.inputs {
		input.Schedule(e.selectSettings(epoch, input.direction))
	}
}

func (e *edge) selectSettings(epoch traffic.Epoch, direction traffic.Direction) meter.Settings {
	settings := meter.Settings{Epoch: epoch, Balancers: e.Balancers, Samples: e.samples.memories[direction], Detector: e.detectors[direction]}
	settings.Schema, settings.Customers = e.schemas.selectSchema(epoch)
	e.mapDigests[uint64(epoch)%mapDigestCount].Store(settings.Schema.CustomerMapDigest)
	e.controllerMutex.Lock()
	settings.Probability = e.findController(direction).ChooseProbability(epoch)
	settings.ExemptKeys = e.findController(direction).ChooseExemptKeys(epoch)
	e.controllerMutex.Unlock()
	return settings
}

// observeLoad also replays the observations that a sleep has omitted since the last one, at observedAt.
func (e *edge) observeLoad(now, observedAt time.Time) {
	const minDistance = controller.ObserveInterval / 2
	for _, input := range e.inputs {
		var pastCounts []meter.PastCount
		if elapsed := now.Sub(observedAt); e.LoadWatcher != nil && !observedAt.IsZero() && elapsed >= controller.ObserveInterval+minDistance {
			pastCounts = e.LoadWatcher.ListPastCounts(input.direction, elapsed-minDistance)
		}
		packetCount := input.PacketCount()
		e.controllerMutex.Lock()
		for _, past := range pastCounts {
			if past.Age >= minDistance {
				input.controller.Replay(now.Add(-past.Age), past.PacketCount)
			}
		}
		packetRate, shouldHint := input.controller.Observe(now, packetCount)
		e.controllerMutex.Unlock()
		if shouldHint {
			e.uplink.SendHint(input.direction, packetRate)
		}
	}
}
