package history

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The region's 12,000 prefixes exceed its limits, so every level thins them. With true coverage of
// 96% or more, fewer than 93.5% of 1,000 intervals hold with probability under 0.01%.
func TestSumsOfThinnedPrefixesStayValidAndUnbiased(t *testing.T) {
	const prefixCount, systemCount, epochCount = 12_000, 1000, 60
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	f := newFixture(t)
	f.probability = 0.1
	f.portCount = prefixCount
	f.countPackets = func(index int) int { return 50_000 / (index + 1) }
	f.findSchema = func(traffic.Epoch) sketch.Schema { return schema }
	f.advance(epochCount + 2)

	var records []geotest.Record
	expectedCounts := map[string]float64{}
	for index := range prefixCount {
		// Each system has two separate networks of six prefixes.
		asn := 1 + index/6%systemCount
		records = append(records, geotest.Record{Network: fmt.Sprintf("0.%d.%d.0/24", index>>8, index&255), ASN: uint32(asn)})
		expectedCounts[strconv.Itoa(asn)] += float64(f.countPackets(index) * epochCount)
	}
	database, err := geo.Parse(traffic.SrcASN, geotest.Build(t, records...))
	testkit.RequireNoError(t, err)
	epochs := Range{firstEpoch + 2, firstEpoch + 1 + epochCount}
	shard := newTestShard(f.db, testRoster, epochs)
	shard.LoadEpoch = f.loadEpoch
	engine := query.Engine{
		Epoch:      epochs.Last,
		EpochCount: epochCount,
		Schema:     schema,
		Shards:     []query.Shard{shard},
		Databases:  geo.Databases{traffic.SrcASN: database},
	}
	// A count of 100 systems seeks their prefixes, and one of all reads the tables of a ranking.
	for _, keyCount := range []int{100, systemCount} {
		var heldCount, estimateSum, expectedSum float64
		for first := 1; first <= systemCount; first += keyCount {
			request := query.Request{Dimension: traffic.SrcASN, Region: "east"}
			for asn := range keyCount {
				request.Keys = append(request.Keys, strconv.Itoa(first+asn))
			}
			answer, err := engine.Query(t.Context(), request)
			testkit.RequireNoError(t, err)
			for _, result := range answer.Results {
				expected := expectedCounts[result.Key]
				estimateSum += result.Estimate
				expectedSum += expected
				if result.Lower <= expected && expected <= result.Upper {
					heldCount++
				}
			}
		}
		t.Logf("%d keys per query: %g of %d intervals hold, and the sum is %g of %g", keyCount, heldCount, systemCount, estimateSum, expectedSum)
		if heldCount < 935 || math.Abs(estimateSum/expectedSum-1) > 0.02 {
			t.Errorf("%d keys per query: too few intervals hold, or the sum is biased", keyCount)
		}
	}
}

// A key of more than 87 bits is a digest.
func TestRangeCountsADerivedKeyThatIsADigest(t *testing.T) {
	database, err := geo.Parse(traffic.SrcASN, geotest.Build(t, geotest.Record{Network: "0.0.1.0/24", ASN: 7}))
	testkit.RequireNoError(t, err)
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPortSrcPrefix}}
	f := newFixture(t)
	f.portCount, f.countPackets = 100, func(int) int { return 5 }
	f.findSchema = func(traffic.Epoch) sketch.Schema { return schema }
	f.advance(4)
	dimension, err := traffic.ParseDimension("dst_port+src_prefix+src_asn")
	testkit.RequireNoError(t, err)
	engine := query.Engine{
		Epoch: f.progress.Last, EpochCount: 4, Schema: schema, Databases: geo.Databases{traffic.SrcASN: database},
		Shards: []query.Shard{newTestShard(f.db, testRoster, f.progress.Range)},
	}
	answer, err := engine.Query(t.Context(), query.Request{Dimension: dimension, Keys: []string{"99+0.0.99.0/24+none"}})
	if err != nil || answer.Results[0].Estimate != 40 {
		t.Errorf("the answer is %+v with the error %v, expected 40 packets", answer, err)
	}
}
