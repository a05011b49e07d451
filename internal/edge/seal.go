package edge

import (
	"cmp"
	"errors"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// encodeDirection returns the summary of one direction, within an equal share of the plan's byte limit and of spoolByteLimit.
func (e *edge) encodeDirection(measurement meter.Measurement, spoolByteLimit int) []byte {
	e.controllerMutex.Lock()
	own := e.findController(measurement.Direction)
	if measurement.Missing == "" {
		own.ObserveEpoch(measurement.Epoch, measurement.PacketCount)
	}
	rounding := own.ChooseRounding(measurement.Epoch, measurement.PacketCount, measurement.Probability, float64(measurement.ExporterRate))
	e.controllerMutex.Unlock()
	rounding.ByteLimit = min(rounding.ByteLimit, spoolByteLimit) / len(e.inputs)
	e.lastRoundings[measurement.Direction] = rounding
	encoded, profile := rounding.Seal(traffic.EdgeID(e.edgeID.Load()), e.instanceID, measurement, e.random)
	e.controllerMutex.Lock()
	own.ObserveProfile(profile)
	e.controllerMutex.Unlock()
	wait.SendSignal(e.planChanges)
	return encoded
}

func (e *edge) newEmptyMeasurements() []meter.Measurement {
	return make([]meter.Measurement, len(e.inputs))
}

// encodeSummary completes the measurement of each direction, and encodes them as one
// summary. missing, unless empty, makes every direction Missing.
func (e *edge) encodeSummary(epoch traffic.Epoch, measurements []meter.Measurement, missing traffic.Reason) (encoded []byte, err error) {
	exactBytes := 0
	for index := range measurements {
		measurement := &measurements[index]
		measurement.Epoch = epoch
		measurement.Direction = e.inputs[index].direction
		measurement.Missing = cmp.Or(missing, measurement.Missing)
		exactBytes = max(exactBytes, len(measurements)*summary.ComputeMinByteLimit(measurement))
	}
	spoolByteLimit := e.spool.ComputeByteLimit(exactBytes)
	encoded = e.encodeDirection(measurements[0], spoolByteLimit)
	for _, measurement := range measurements[1:] {
		if encoded, err = summary.Join(encoded, e.encodeDirection(measurement, spoolByteLimit)); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

func (e *edge) reportSpoolError(err error) {
	if err != nil {
		e.Metrics.spoolErrors.Inc()
		e.Logger.Error("write to the spool", "error", err)
	}
}

// sealEpoch encodes the summary of epoch once, and spools it before the uplink may send it.
func (e *edge) sealEpoch(epoch traffic.Epoch, measurements []meter.Measurement, missing traffic.Reason) {
	encoded, err := e.encodeSummary(epoch, measurements, missing)
	if err != nil {
		e.recordLoss(epoch, err.Error())
		return
	}
	e.offerFeed(encoded, measurements)
	e.samples.commit(measurements, encoded)
	e.reportTables(measurements)
	retainedCount, refillCount := e.spool.CountRetained()
	e.Metrics.retainedSummaries.Set(float64(retainedCount))
	e.Metrics.pendingSummaries.Set(float64(len(e.spool.PendingEpochs()) + refillCount))
	hadHeld := e.spool.HasHeld()
	droppedCount, isHeld, err := e.spoolSummary(epoch, encoded, missing, e.keepSamples(epoch, measurements, encoded) || !e.isReadable(encoded))
	if errors.Is(err, spool.ErrSealed) {
		e.recordLoss(epoch, "the clock repeated the epoch, and its first summary stands")
		return
	}
	e.uplink.NotifySealed()
	e.queueRows(epoch, measurements, encoded, isHeld)
	e.recounts.yieldToSummaries(err)
	// A release with an error has kept its records. This sync has made its summaries durable too.
	err = cmp.Or(err, e.spool.Compact())
	if e.reportSpoolError(err); err == nil && !hadHeld && !isHeld {
		e.recounts.dropRecords(epoch)
	}
	if droppedCount > 0 {
		e.Metrics.droppedSummaries.Add(float64(droppedCount))
		e.Logger.Error("the spool is full; the oldest epochs stay missing", "dropped_count", droppedCount)
	}
	for _, measurement := range measurements {
		missing = cmp.Or(missing, measurement.Missing)
	}
	if missing != "" {
		e.recordLoss(epoch, string(missing))
	}
	e.Metrics.recordEpoch(measurements, missing, len(encoded))
}
