package summary

import (
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listVariedTables returns exact, rounded, compacted, listed and count-sketch tables, and those of a site.
func listVariedTables(t *testing.T) (tables []Table) {
	countSchema := sketch.Schema{Kind: traffic.SketchCount, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	unrounded := map[traffic.Dimension][]traffic.Key{traffic.Customer: {{Value: 1}, {Value: 9}}}
	listing := &Listing{Holding: includeList(listHeavyKeys(4000, 8)), ListedQuantum: 20, CoarseQuantum: 200}
	tuples := measureTuples("dst_addr+tcp_flags", 300, 8, 0.5, 1)
	sampled := measure(keyedSchema, 0.1, 4000, 8, 1)
	for _, encoded := range [][]byte{
		Seal(Options{Schema: keyedSchema}, measure(keyedSchema, 1, 3000, 8, 1), newRandom(1)),
		Seal(Options{Schema: keyedSchema, Quantum: 70, UnroundedKeys: unrounded}, sampled, newRandom(1)),
		Seal(Options{Schema: keyedSchema, Quantum: 70, Listing: listing}, sampled, newRandom(1)),
		Seal(Options{Schema: keyedSchema, HasFineLengths: true}, sampled, newRandom(1)),
		Seal(Options{Schema: keyedSchema, HasFineLengths: true, Quantum: 4 / sampled.Probability, ShortFactor: 2}, sampled, newRandom(1)),
		Seal(Options{Schema: countSchema}, measure(countSchema, 0.5, 1000, 8, 1), newRandom(1)),
		Seal(Options{Schema: tuples.Schema}, tuples, newRandom(1)),
		sealFlood(1).encoded,
	} {
		tables = append(tables, mustDecode(t, encoded).Tables...)
	}
	member := mustDecode(t, Seal(Options{Schema: keyedSchema}, sampled, newRandom(1)))
	var sums [][]Entry
	for i := range member.Tables {
		sums = append(sums, decodeEntries(t, &member.Tables[i]))
	}
	siteTables, _ := SealSite(SiteOptions{Members: []*Summary{member}}, sums, newRandom(1))
	site, err := DecodeSite(siteTables, []*Summary{member})
	if err != nil || !site.Tables[0].hasSlopeCodes() {
		t.Fatalf("DecodeSite has returned %v, expected tables with slope codes", err)
	}
	return append(tables, site.Tables...)
}

// The merge relies on decoding every table that validation has accepted.
func TestValidationAgreesWithDecoding(t *testing.T) {
	random := newRandom(1)
	for _, table := range listVariedTables(t) {
		original := table.stream
		for trial := 0; trial < 200 && len(original) > 0; trial++ {
			if table.stream = slices.Clone(original); trial > 0 {
				table.stream[random.IntN(len(original))] ^= 1 << random.IntN(8)
			}
			var columns Columns
			expectedErr := table.AppendColumns(&columns)
			if expectedErr == nil {
				expectedErr = table.validateTuples(columns.Keys)
			}
			actual, err := table.sumEstimates()
			if (err == nil) != (expectedErr == nil) || trial == 0 && err != nil {
				t.Fatalf("%s, trial %d: validation has returned %v, and decoding %v", table.Dimension, trial, err, expectedErr)
			} else if err != nil {
				continue
			}
			var expected Counts
			for _, key := range columns.Keys {
				expected.Accumulate(&columns.Counts[key.Index])
			}
			if math.Abs(actual.Packets.Value/expected.Packets.Value-1) > 1e-9 || math.Abs(actual.Bytes.Value/expected.Bytes.Value-1) > 1e-9 {
				t.Fatalf("%s, trial %d: the sum is %+v, expected the values of %+v", table.Dimension, trial, actual, expected)
			}
		}
	}
}

func TestValidationRefusesAWatchedKeyThatHasAnEntry(t *testing.T) {
	table := mustDecode(t, Seal(Options{Schema: keyedSchema}, measure(keyedSchema, 1, 3000, 8, 1), newRandom(1))).Tables[0]
	for _, entry := range decodeEntries(t, &table) {
		table.unrounded = []sketch.Entry{{Key: entry.Key, Count: 1, Bytes: 100}}
		if _, err := table.sumEstimates(); err == nil {
			t.Fatalf("key %v is accepted twice", entry.Key)
		}
	}
}
