package edge_test

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Without a limit on their size, the summaries of this outage would take twice the spool.
func TestBusyEdgeKeepsEveryEpochOfALongOutage(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const packetCount, outageEpochCount, firstEpoch, spoolBytes = 20_000, 95, 3, contract.MaxSummaryBytes
		const liveEpoch = firstEpoch + outageEpochCount + 2
		f.stopEdge()
		f.config.SpoolBytes = spoolBytes
		f.change(func() { f.plan = encodePlan(1, 1e6) })
		f.startEdge()
		random, worker := rand.New(rand.NewPCG(1, 2)), f.input.NewWorker()
		for epoch := traffic.Epoch(firstEpoch); epoch <= liveEpoch; epoch++ {
			f.sleepUntil(float64(10*epoch + 5))
			f.setAllSilent(epoch < firstEpoch+outageEpochCount)
			recorder := worker.Begin(f.firstEpoch + epoch)
			for range packetCount {
				recorder.Add(traffic.Sample{SrcPrefix: traffic.IPv4Base + random.Uint64N(1<<24), DstPort: 1 + random.Uint32N(1<<16), Bytes: 100, Count: 1})
			}
			recorder.PacketCount, recorder.ByteCount = packetCount, 100*packetCount
			worker.End()
		}
		f.sleepUntil(10*liveEpoch + 15)
		for epoch := traffic.Epoch(firstEpoch); epoch <= liveEpoch; epoch++ {
			if header := f.findHeader(epoch); header.Missing != "" || header.PacketCount != packetCount {
				t.Errorf("epoch %d has %d packets and the reason %q, expected all %d", epoch, header.PacketCount, header.Missing, packetCount)
			}
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, epoch := range []traffic.Epoch{firstEpoch, liveEpoch} {
			if size := len(f.stored[f.firstEpoch+epoch]); size < 3*spoolBytes/2/outageEpochCount {
				t.Errorf("the summary of epoch %d has %d bytes, expected it without a limit", epoch, size)
			}
		}
	})
}
