package evidence

import (
	"math/rand/v2"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// drawPrefixes returns the samples of an edge that has packetCounts, by the index of the source /24.
func drawPrefixes(period draw.Period, packetCounts map[uint64]int) []draw.Sample {
	population := draw.Population{MaxWeight: 1, Samples: func(yield func(*traffic.Sample, float64) bool) {
		for index, packetCount := range packetCounts {
			for range packetCount {
				if !yield(&traffic.Sample{SrcPrefix: traffic.IPv4Base + index, Bytes: 100, Count: 1}, 1) {
					return
				}
			}
		}
	}}
	source := func(_ draw.Period, visit func(draw.Population)) { visit(population) }
	return draw.AnswerQuery(draw.Query{{Period: period, SampleCount: 10_000}}, source, rand.New(rand.NewPCG(1, 1))).Results[0].Samples
}

func TestSystemsAllowForASplitPrefix(t *testing.T) {
	// System 2 owns a quarter of the prefix with index 1, and all of that with index 4.
	data := geotest.Build(t, geotest.Record{Network: "0.0.0.0/22", ASN: 1}, geotest.Record{Network: "0.0.1.0/26", ASN: 2}, geotest.Record{Network: "0.0.4.0/24", ASN: 2})
	databases, err := geo.Files{ASNFile: "asn"}.Load(func(string) ([]byte, error) { return data, nil })
	testkit.RequireNoError(t, err)
	p := &plan{Subject: Subject{Period: draw.NewEpochPeriod(traffic.Ingress, 1), Measure: traffic.Packets}, databases: databases}
	rankSystems := func(packetCounts map[uint64]int) Table {
		current := &signature.Traffic{Samples: drawPrefixes(p.Period, packetCounts)}
		return p.rankField(traffic.SrcASN, interval.Scope{Weight: 1, IsTotalInexact: true, Total: 1010}, current, nil)
	}
	if table := rankSystems(map[uint64]int{0: 1000}); table.Partial || table.Rows[0].Lower < 90 {
		t.Errorf("without a split prefix, the table is %+v, expected a complete one with a lower bound near 100", table)
	}
	if table := rankSystems(map[uint64]int{1: 1000}); !table.Partial || table.Rows[0].Lower > 0 {
		t.Errorf("without a row for system 2, the table is %+v, expected a partial one with a lower bound of 0", table)
	}
	if table := rankSystems(map[uint64]int{1: 1000, 4: 10}); table.Partial || table.Rows[1].Upper < 101 {
		t.Errorf("with a row for system 2, the table is %+v, expected a complete one in which that may have 101", table)
	}
}
