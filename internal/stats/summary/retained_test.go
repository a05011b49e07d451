package summary

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var retainedSchema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.CustomerSrcPrefix}}

func TestRetainedEntriesEqualDecodedOnes(t *testing.T) {
	// The later summaries take the memory of the earlier ones, and each table follows others in columns.
	var columns Columns
	for seed := range uint64(20) {
		encoded := Seal(Options{Schema: retainedSchema}, measure(retainedSchema, 0.1, 100*int(seed%5), 12, seed), newRandom(seed))
		plain := mustDecode(t, encoded)
		retaining, err := DecodeAndRetain(encoded)
		testkit.RequireNoError(t, err)
		if actual, expected := retaining.CountRetainedEntries(), plain.Tables[0].EntryCount+plain.Tables[1].EntryCount; actual != expected {
			t.Errorf("%d entries are retained, expected %d", actual, expected)
		}
		for round := range 2 * len(plain.Tables) {
			start, index := len(columns.Keys), round%len(plain.Tables)
			testkit.RequireNoError(t, retaining.Tables[index].AppendColumns(&columns))
			if !slices.EqualFunc(columns.Keys[start:], decodeEntries(t, &plain.Tables[index]), func(key IndexedKey, expected Entry) bool {
				return Entry{key.Key(), columns.Counts[key.Index]} == expected
			}) {
				t.Errorf("seed %d has other entries in round %d", seed, round)
			}
		}
		if actual := retaining.CountRetainedEntries(); actual != 0 {
			t.Errorf("%d entries are retained after their use", actual)
		}
	}
}

func TestSumNoneCountsMatchesTheWholeTables(t *testing.T) {
	var tables []*Table
	var expected Counts
	for seed := range uint64(30) {
		sealed := mustDecode(t, Seal(Options{Schema: retainedSchema}, measure(retainedSchema, 0.1, int(seed*seed*10), 14, seed), newRandom(seed)))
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
