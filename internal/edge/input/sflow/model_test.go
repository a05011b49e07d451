package sflow

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/input/telemetry"
)

// exportBursts adds an agent that sends a burst of samples in each interval, and a counter sample with the first in every 5 s.
func exportBursts(run *inputtest.ModelRun, interval time.Duration) {
	const uptimeOffset = 20
	bootTime, sequence, element := run.Start.Add(-24*time.Hour), uint32(5000), sample{Source: 1, Input: 1, Output: 2, Rate: 100, Frame: testFrame}
	var counterTime time.Time
	for tick := inputtest.ModelEpoch.Start().Add(run.DrawDuration(interval)); tick.Before((inputtest.ModelEpoch + inputtest.ModelEpochCount + 1).Start()); tick = tick.Add(interval) {
		if run.IsAfter(inputtest.FaultExporterRestart, tick) && bootTime.Before(run.Start) && !tick.Before(run.End) {
			bootTime, sequence, element.Sequence, element.Pool = run.End, 0, 0, 0
		}
		if run.IsAfter(inputtest.FaultRateChange, tick) {
			element.Rate = 1000
		}
		for index := range 3 {
			now := tick.Add(time.Duration(index) * time.Millisecond)
			d := inputtest.ModelDatagram{Time: now, Sender: testSender}
			var samples [][]byte
			for range 2 + run.Random.IntN(2) {
				element.Sequence, element.Pool, d.PacketCount = element.Sequence+1, element.Pool+element.Rate, d.PacketCount+uint64(element.Rate)
				samples = append(samples, element.Encode())
			}
			if now.Sub(counterTime) >= 5*time.Second {
				counterTime, samples = now, append(samples, emptyCounters)
			}
			sequence++
			d.Payload = buildDatagram(sequence, samples...)
			binary.BigEndian.PutUint32(d.Payload[uptimeOffset:], uint32(now.Sub(bootTime).Milliseconds()))
			run.Datagrams = append(run.Datagrams, d)
		}
	}
}

func TestModelAgentIsCompleteIfHealthyAndTrueIfComplete(t *testing.T) {
	for _, fault := range inputtest.Faults {
		for seed := range 3 * inputtest.CountModelSeeds() {
			t.Run(fmt.Sprintf("%s/%d", fault, seed), func(t *testing.T) {
				t.Parallel()
				run := inputtest.NewModelRun(seed, fault)
				run.AllowedPackets = telemetry.AllowedSampleCount * 100
				exportBursts(run, []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 7 * time.Second}[seed%3])
				settings := ExporterConfig{MaxPacketRate: 1e6 * float64(seed%2)}
				config := Config{Exporters: ListAllAgents(settings)}
				if fault == inputtest.FaultEdgeRestart || fault == inputtest.FaultEdgeCrash {
					config.DataDirectory = t.TempDir()
				}
				run.Check(t, func() inputtest.ModelEdge {
					r := NewReceiver(config, nil)
					r.loadExporters()
					return inputtest.ModelEdge{Receiver: r, Amendments: r.amendments, Reload: func() {
						settings.HasWireFrames = true
						r.reconfigure(Config{Exporters: ListAllAgents(settings)})
					}}
				})
			})
		}
	}
}
