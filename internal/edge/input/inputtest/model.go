package inputtest

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A model run has ModelEpochCount epochs from ModelEpoch on. Its fault follows the first modelMarginEpochs, and precedes the last.
const (
	ModelEpoch        = traffic.Epoch(180_000_000)
	ModelEpochCount   = 20
	modelMarginEpochs = 6
)

// Fault is what happens during a model run.
type Fault string

// The faults from FaultExporterRestart on are the model exporter's to apply.
const (
	FaultNone Fault = "none"
	// FaultReordering delays and repeats datagrams.
	FaultReordering Fault = "reordering"
	FaultLoss       Fault = "loss"
	FaultOutage     Fault = "outage"
	// FaultStall delivers the first datagrams of an outage at its end.
	FaultStall Fault = "stall"
	// FaultEdgeRestart and FaultEdgeCrash end an outage with a new run of the edge.
	FaultEdgeRestart     Fault = "edge restart"
	FaultEdgeCrash       Fault = "edge crash"
	FaultExporterRestart Fault = "exporter restart"
	FaultRateChange      Fault = "rate change"
	FaultReload          Fault = "reload"
)

// Faults lists every Fault.
var Faults = []Fault{
	FaultNone, FaultReordering, FaultLoss, FaultOutage, FaultStall, FaultEdgeRestart, FaultEdgeCrash, FaultExporterRestart, FaultRateChange, FaultReload,
}

// ModelDatagram stands for PacketCount packets, which belong to the epoch of Time. Its Payload is nil if it is lost.
type ModelDatagram struct {
	Time        time.Time
	Payload     []byte
	Sender      netip.Addr
	PacketCount uint64
}

// ModelRun passes the datagrams of a model exporter through a fault to a Receiver, as a Listener does.
type ModelRun struct {
	Random     *rand.Rand
	Fault      Fault
	Start, End time.Time // These are of the fault.
	Datagrams  []ModelDatagram
	// AllowedPackets is what every upper bound has beyond the loss, for the samples that chance may have omitted.
	AllowedPackets uint64
}

// ModelEdge is one run of an edge.
type ModelEdge struct {
	telemetry.Receiver
	Amendments *telemetry.Amendments
	// Reload is called at the start of FaultReload.
	Reload func()
}

// NewModelRun draws the time of fault.
func NewModelRun(seed uint64, fault Fault) *ModelRun {
	run := &ModelRun{Random: rand.New(rand.NewPCG(seed, 1)), Fault: fault}
	run.Start = (ModelEpoch + modelMarginEpochs).Start().Add(run.DrawDuration(traffic.EpochDuration))
	run.End = run.Start.Add(run.DrawDuration(25 * time.Second))
	return run
}

// DrawDuration returns a duration below limit.
func (run *ModelRun) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(run.Random.Int64N(int64(limit)))
}

// IsDuring reports whether the run has fault at now.
func (run *ModelRun) IsDuring(fault Fault, now time.Time) bool {
	return run.Fault == fault && !now.Before(run.Start) && now.Before(run.End)
}

// IsAfter reports whether the run has fault, and that has begun before now.
func (run *ModelRun) IsAfter(fault Fault, now time.Time) bool {
	return run.Fault == fault && !now.Before(run.Start)
}

// ApplyFault returns the datagrams in the order of their arrival, with the lost ones.
func (run *ModelRun) ApplyFault() (datagrams []ModelDatagram) {
	const bufferedCount = 5
	affectedCount := 0
	for _, d := range run.Datagrams {
		if run.IsDuring(run.Fault, d.Time) {
			switch affectedCount++; run.Fault {
			case FaultReordering:
				if run.Random.IntN(3) == 0 {
					d.Time = d.Time.Add(run.DrawDuration(40 * time.Millisecond))
					datagrams = append(datagrams, ModelDatagram{Time: d.Time.Add(1 + run.DrawDuration(time.Second)), Payload: d.Payload, Sender: d.Sender})
				}
			case FaultLoss:
				if run.Random.IntN(5) == 0 {
					d.Payload = nil
				}
			case FaultStall:
				if affectedCount <= bufferedCount {
					d.Time = run.End
				} else {
					d.Payload = nil
				}
			case FaultOutage, FaultEdgeRestart, FaultEdgeCrash, FaultExporterRestart:
				d.Payload = nil
			default:
			}
		}
		datagrams = append(datagrams, d)
	}
	slices.SortStableFunc(datagrams, func(a, b ModelDatagram) int { return a.Time.Compare(b.Time) })
	return datagrams
}

// Check asserts that the bounds of each epoch hold unless it is marked as having none, and that each is complete unless
// a fault that loses or changes something is near. startEdge returns a new run of the edge, with the same data directory.
func (run *ModelRun) Check(t *testing.T, startEdge func() ModelEdge) {
	t.Helper()
	edge, datagrams, trueCounts := startEdge(), run.ApplyFault(), map[traffic.Epoch]uint64{}
	for _, d := range datagrams {
		trueCounts[traffic.EpochAt(d.Time)] += d.PacketCount
	}
	var recorders [2]meter.Recorder
	var totals []meter.Totals
	var causes []error
	recorders[ModelEpoch%2].Reset(NewSettings(ModelEpoch, 1), 1)
	isReloadDue, isRestartDue := run.Fault == FaultReload, run.Fault == FaultEdgeRestart || run.Fault == FaultEdgeCrash
	for epoch := ModelEpoch; epoch < ModelEpoch+ModelEpochCount; epoch++ {
		recorders[(epoch+1)%2].Reset(NewSettings(epoch+1, 1), 1)
		recorder, now := &recorders[epoch%2], epoch.End()
		if isRestartDue && run.End.Before(now) {
			if isRestartDue = false; run.Fault == FaultEdgeRestart {
				testkit.RequireNoError(t, edge.SaveState())
			}
			edge, recorder.Missing = startEdge(), traffic.ReasonDeadInput
			datagrams = slices.DeleteFunc(datagrams, func(d ModelDatagram) bool { return d.Time.Before(run.End) })
		}
		for ; ; now = now.Add(25 * time.Millisecond) {
			for ; len(datagrams) > 0 && datagrams[0].Time.Before(now); datagrams = datagrams[1:] {
				d := datagrams[0]
				if isReloadDue && !d.Time.Before(run.Start) {
					edge.Reload()
					isReloadDue = false
				}
				if d.Payload != nil {
					_ = edge.Record(&recorders[traffic.EpochAt(d.Time)%2], d.Payload, d.Sender, d.Time) // Finish reports it.
				}
				if edge.IsSaveDue(d.Time) {
					testkit.RequireNoError(t, edge.SaveStateWithin(time.Hour))
				}
			}
			if now.Sub(epoch.End()) >= telemetry.ConfirmationTimeout || !edge.AwaitsConfirmation(epoch, now) {
				break
			}
		}
		edge.Flush(recorder)
		measurement := recorder.Measure()
		causes = append(causes, edge.Finish(&measurement, now))
		totals = append(totals, measurement.Totals)
		testkit.RequireNoError(t, edge.SaveStateWithin(time.Hour))
	}
	for index, actual := range totals {
		epoch := ModelEpoch + traffic.Epoch(index)
		isAmended := edge.Amendments.Spans.CountEpochs(traffic.EpochSpan{First: epoch, End: epoch + 1}) > 0
		hasLowerBound := actual.Missing == "" && !actual.IsTemplateUnconfirmed && !isAmended
		hasBounds := hasLowerBound && !actual.IsLossUnbounded
		isHealthy := run.Fault == FaultNone || run.Fault == FaultReordering || index >= ModelEpochCount-modelMarginEpochs/2 || index < modelMarginEpochs-2
		if expected := trueCounts[epoch]; hasLowerBound && actual.PacketCount > expected+actual.ExcessPackets ||
			hasBounds && actual.PacketCount+actual.LostPackets+run.AllowedPackets < expected {
			t.Errorf("epoch %d has %d packets, an excess of %d and a loss of %d; expected bounds that hold %d", index, actual.PacketCount, actual.ExcessPackets, actual.LostPackets, expected)
		} else if isHealthy && index >= modelMarginEpochs/2 && (!hasBounds || actual.IsDegraded()) {
			t.Errorf("epoch %d is %s (amended: %t), expected it to be complete: %v", index, cmp.Or(actual.Missing, "degraded"), isAmended, causes[index])
		}
	}
	if t.Failed() {
		t.Logf("the fault lasts from %s to %s", run.Start.Sub(ModelEpoch.Start()), run.End.Sub(ModelEpoch.Start()))
	}
}

// CountModelSeeds returns the number of runs for each dialect and fault.
func CountModelSeeds() uint64 {
	if testing.Short() {
		return 2
	}
	return 6
}
