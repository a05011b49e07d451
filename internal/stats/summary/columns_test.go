package summary

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var noneSchema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.CustomerSrcPrefix}}

func TestSumNoneCountsMatchesTheWholeTables(t *testing.T) {
	var tables []*Table
	var expected Counts
	for seed := range uint64(30) {
		sealed := mustDecode(t, Seal(Options{Schema: noneSchema}, measure(noneSchema, 0.1, int(seed*seed*10), 14, seed), newRandom(seed)))
		if seed%3 == 0 {
			sealed.RenumberCustomers(0, 1, func(id uint32) uint32 { return id ^ 1 })
		}
		for index := range sealed.Tables[:2] {
			tables = append(tables, &sealed.Tables[index])
			if entries := decodeEntries(t, &sealed.Tables[index]); len(entries) > 0 && entries[0].Key == (traffic.Key{}) {
				expected.Accumulate(&entries[0].Counts)
			}
		}
	}
	if actual, err := SumNoneCounts(tables); err != nil || actual != expected || expected.Packets.Value == 0 {
		t.Errorf("the sum is %+v with the error %v, expected %+v and more than 0", actual, err, expected)
	}
}
