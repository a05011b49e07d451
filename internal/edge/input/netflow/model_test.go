package netflow

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// dialect is how a model exporter numbers its datagrams and announces its rate.
type dialect struct {
	version uint16
	// count returns the numbers that a datagram takes. It is independent of numbering.locate.
	count func(data, options, templates uint32) uint32
	// statesEnd makes the header state the number after the datagram's own.
	statesEnd, hasTemplateCounter bool
	// optionsDomain has the announcements. The records are in domain 1.
	optionsDomain uint32
	// buildOptions is nil for an exporter that states no rate.
	buildOptions func(rate uint64) []inputtest.FlowRecord
}

func countRecords(data, options, _ uint32) uint32 { return data + options }
func countDatagram(_, _, _ uint32) uint32         { return 1 }

func announceSamplers(rate uint64) []inputtest.FlowRecord {
	return []inputtest.FlowRecord{{newField(1, 4, 0), newField(48, 1, 7), newField(34, 4, 3)}, {newField(1, 4, 0), newField(48, 1, 2), newField(34, 4, rate)}}
}

func announceInterfaces(rate uint64) []inputtest.FlowRecord {
	build := func(index, direction, rate uint64) inputtest.FlowRecord {
		return inputtest.FlowRecord{newField(10, 4, index), newField(61, 1, direction), newField(34, 4, rate)}
	}
	return []inputtest.FlowRecord{build(3, 0, rate), build(3, 1, 7), build(4, 0, 5)}
}

var dialects = map[string]dialect{
	"NetFlow 5":            {version: 5, count: countRecords},
	"Open vSwitch":         {version: 5, count: countRecords, statesEnd: true},
	"NetFlow 9":            {version: 9, count: countDatagram, optionsDomain: 1, buildOptions: announceSamplers},
	"options domain":       {version: 9, count: countDatagram, optionsDomain: 6, buildOptions: announceSamplers},
	"template counter":     {version: 9, count: countDatagram, hasTemplateCounter: true},
	"IPFIX":                {version: 10, count: countRecords, optionsDomain: 1, buildOptions: announceInterfaces},
	"IPFIX options domain": {version: 10, count: countRecords, optionsDomain: 6, buildOptions: announceSamplers},
	"softflowd":            {version: 10, count: func(data, _, _ uint32) uint32 { return data }, statesEnd: true, optionsDomain: 1, buildOptions: announceSamplers},
	"numbered messages":    {version: 10, count: func(data, _, _ uint32) uint32 { return min(data, 1) }},
	"numbered templates":   {version: 10, count: func(data, options, templates uint32) uint32 { return data + options + templates }, optionsDomain: 1, buildOptions: announceInterfaces},
}

// modelExporter appends the datagrams of one dialect to a run.
type modelExporter struct {
	dialect
	run           *inputtest.ModelRun
	now, bootTime time.Time
	// sequences is indexed by domain, with 0 for the template counter.
	sequences map[uint32]uint32
}

func newModelExporter(d dialect, run *inputtest.ModelRun) *modelExporter {
	return &modelExporter{dialect: d, run: run, bootTime: run.Start.Add(-24 * time.Hour), sequences: map[uint32]uint32{0: 3000, 1: 5_000_000, 6: 700}}
}

func (e *modelExporter) send(domain uint32, u usage, packetCount uint64, sets ...[]byte) {
	counter := domain
	if e.hasTemplateCounter && u.dataCount+u.optionsCount == 0 {
		counter = 0
	}
	h := inputtest.FlowHeader{Version: e.version, Domain: domain, Sequence: e.sequences[counter], ExportSeconds: uint32(e.now.Unix()), Uptime: uint32(e.now.Sub(e.bootTime).Milliseconds())}
	if e.sequences[counter] += e.count(u.dataCount, u.optionsCount, u.templateCount); e.statesEnd {
		h.Sequence = e.sequences[counter]
	}
	payload := h.BuildDatagram(sets...)
	if e.version == version5 {
		payload = buildDatagram5(h.Sequence, 0, int(u.dataCount))
		binary.BigEndian.PutUint64(payload[4:], uint64(h.Uptime)<<32|uint64(h.ExportSeconds))
		for record := payload[24:]; len(record) > 0; record = record[48:] {
			record[19] = 1
			binary.BigEndian.PutUint32(record[24:], h.Uptime)
		}
	}
	e.run.Datagrams = append(e.run.Datagrams, inputtest.ModelDatagram{Time: e.now, Payload: payload, Sender: router, PacketCount: packetCount})
	e.now = e.now.Add(time.Millisecond)
}

// exportBursts sends a burst of records in each interval, and its templates and rates every 4 s or with each burst.
func (e *modelExporter) exportBursts(interval time.Duration) {
	run, record := e.run, newFlow(443, 1, newField(48, 1, 2))
	var refreshTime time.Time
	for tick := inputtest.ModelEpoch.Start().Add(run.DrawDuration(interval)); tick.Before((inputtest.ModelEpoch + inputtest.ModelEpochCount + 1).Start()); tick = tick.Add(interval) {
		rate := uint64(100)
		if e.now = tick; run.IsAfter(inputtest.FaultExporterRestart, tick) && e.bootTime.Before(run.Start) && !tick.Before(run.End) {
			e.bootTime, e.sequences, refreshTime = run.End, map[uint32]uint32{}, time.Time{}
		}
		if e.buildOptions != nil && (run.IsAfter(inputtest.FaultRateChange, tick) || e.bootTime.After(run.Start)) ||
			e.buildOptions == nil && run.IsAfter(inputtest.FaultReload, tick.Add(-4*time.Second)) {
			rate = 1000
		}
		if e.version != version5 && tick.Sub(refreshTime) >= 4*time.Second {
			refreshTime = tick
			e.send(1, usage{templateCount: 1}, 0, record.BuildTemplateSet(e.version, 256, 0))
			if e.buildOptions != nil {
				options := e.buildOptions(rate)
				e.send(e.optionsDomain, usage{optionsCount: uint32(len(options)), templateCount: 1}, 0, buildSets(e.version, 300, 1, options...))
			}
		}
		for range 1 + run.Random.IntN(3) {
			count := 5 * (1 + run.Random.IntN(4)) // Such sizes make loss resemble other numberings.
			e.send(1, usage{dataCount: uint32(count)}, uint64(count)*rate, inputtest.BuildDataSet(256, slices.Repeat([]inputtest.FlowRecord{record}, count)...))
		}
	}
}

func TestModelExporterIsCompleteIfHealthyAndTrueIfComplete(t *testing.T) {
	for name, d := range dialects {
		for _, fault := range inputtest.Faults {
			for seed := range inputtest.CountModelSeeds() {
				t.Run(fmt.Sprintf("%s/%s/%d", name, fault, seed), func(t *testing.T) {
					t.Parallel()
					run := inputtest.NewModelRun(seed, fault)
					newModelExporter(d, run).exportBursts([]time.Duration{300 * time.Millisecond, 7 * time.Second}[seed%2])
					settings := ExporterConfig{Kind: KindPackets, SampledDirection: traffic.IngressOnly, MaxPacketRate: 1e6 * float64(seed/2%2)}
					if seed%3 == 0 {
						settings.Kind, settings.MaxDelay = KindFlows, 10*time.Second
					}
					if d.buildOptions == nil {
						settings.OverrideRate = 100
					}
					config := newBench(t, settings).receiver.config
					if fault == inputtest.FaultEdgeRestart || fault == inputtest.FaultEdgeCrash {
						config.DataDirectory = t.TempDir()
					}
					run.Check(t, func() inputtest.ModelEdge {
						r := startBench(t, config, firstEpoch).receiver
						return inputtest.ModelEdge{Receiver: r, Amendments: r.amendments, Reload: func() {
							r.reconfigure(Config{Exporters: []ExporterConfig{modify(config.Exporters[0], func(c *ExporterConfig) { c.OverrideRate *= 10 })}})
						}}
					})
				})
			}
		}
	}
}

func TestModelCaptureIsCompleteIfHealthyAndTrueIfComplete(t *testing.T) {
	for name, d := range dialects {
		for _, fault := range []inputtest.Fault{inputtest.FaultNone, inputtest.FaultReordering, inputtest.FaultLoss, inputtest.FaultStall, inputtest.FaultExporterRestart} {
			for seed := range inputtest.CountModelSeeds() {
				run := inputtest.NewModelRun(seed, fault)
				newModelExporter(d, run).exportBursts(2 * time.Second)
				r, err := NewCaptureReceiver(ExporterConfig{DefaultRate: 100, SampledDirection: traffic.IngressOnly}, traffic.Ingress, true)
				testkit.RequireNoError(t, err)
				var recorder meter.Recorder
				recorder.Reset(inputtest.NewSettings(0, 1), 1)
				var expectedCount uint64
				for _, datagram := range run.ApplyFault() {
					if expectedCount += datagram.PacketCount; datagram.Payload != nil {
						_ = r.Record(&recorder, datagram.Payload, router, datagram.Time) // FinishCapture reports it.
					}
				}
				measurement, facts, err := r.FinishCapture(&recorder)
				isComplete, isHealthy := err == nil && facts.Reason == "" && !measurement.IsDegraded(), fault == inputtest.FaultNone || fault == inputtest.FaultReordering
				if isComplete && measurement.PacketCount != expectedCount || isHealthy && !isComplete {
					t.Errorf("%s with %s and seed %d has %d packets, %+v, %v; expected %d", name, fault, seed, measurement.PacketCount, facts, err, expectedCount)
				}
			}
		}
	}
}
