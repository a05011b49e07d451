package netflow

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Each flow has 40-byte packets, and one in 50 of 9,000 bytes. Every record then has about the same mean length,
// which alone would give bytes a variance that is far too low. A false failure has a probability below 1e-6.
func TestBoundsHoldForSampledFlowsOfMixedLengths(t *testing.T) {
	const flowCount, packetCount, rate = 500, 50_000, 20
	random := rand.New(rand.NewPCG(1, 2))
	b := newBench(t, modify(flows, func(c *ExporterConfig) { c.DefaultRate, c.HeaderBytes = rate, new(0) }))
	var trueBytes float64
	for port := range uint16(flowCount) {
		var sampled counters
		trueBytes = 0
		for index := range packetCount {
			length := uint64(40)
			if index%50 == 0 {
				length = 9000
			}
			if trueBytes += float64(length); random.IntN(rate) == 0 {
				sampled.add(counters{1, length})
			}
		}
		b.send(buildDatagram(9, uint32(port), buildSets(9, 256, 0, inputtest.NewFlowRecord(client, service, port, sampled.packetCount, sampled.byteCount))))
	}
	measurement := b.finishEpoch()
	sealed, err := summary.Decode(summary.Seal(summary.Options{Schema: measurement.Schema}, measurement, random))
	testkit.RequireNoError(t, err)
	table := sealed.FindTable(measurement.Schema, traffic.DstPort)
	entries, err := table.AppendEntries(nil)
	testkit.RequireNoError(t, err)
	for measure, expected := range map[traffic.Measure]float64{traffic.Packets: packetCount, traffic.Bytes: trueBytes} {
		hitCount := 0
		for _, entry := range entries {
			bounds := sealed.ComputeScope(measure, traffic.DstPort, table.Weight()).Bound(entry.Select(measure))
			if bounds.Lower <= expected && expected <= bounds.Upper && bounds.Lower > expected/3 {
				hitCount++
			}
		}
		if t.Logf("%s: %d of %d intervals hold", measure, hitCount, flowCount); hitCount < 0.91*flowCount {
			t.Errorf("%d of %d intervals hold the true %s and are informative, expected 95%%", hitCount, flowCount, measure)
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	const recordCount = 24
	random, fixture := rand.New(rand.NewPCG(1, 2)), newBench(b, flows)
	fixture.send(buildDatagram(9, 0, newFlow(0, 1).BuildTemplateSet(9, 256, 0)))
	datagrams := make([][]byte, 1000)
	for index := range datagrams {
		records := make([]inputtest.FlowRecord, recordCount)
		for position := range records {
			records[position] = newFlow(uint16(random.Uint32()), 1+random.Uint64N(9))
			records[position][0], records[position][7] = newField(8, 4, random.Uint64()), newField(10, 4, 1+random.Uint64N(16))
		}
		datagrams[index] = buildDatagram(9, 0, inputtest.BuildDataSet(256, records...))
	}
	for sequence := uint32(1); b.Loop(); sequence++ {
		datagram := datagrams[sequence%uint32(len(datagrams))]
		binary.BigEndian.PutUint32(datagram[12:], sequence)
		fixture.now = fixture.now.Add(time.Millisecond)
		fixture.send(datagram)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*recordCount), "ns/record")
}
