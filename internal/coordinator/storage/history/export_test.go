package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// SeededCustomerCount is the number of customers in SeedHistory, all of which have traffic in every period.
const SeededCustomerCount = 12_000

// SeedHistory replaces the history in db with the fleet's full-size tables: of customers for all of
// epochs, and of source prefixes for the last three hours. It returns the bytes of one five-minute period.
func SeedHistory(b *testing.B, db *pebble.DB, edges []traffic.Edge, epochs Range, customerMapDigest uint64) (reportBytes float64) {
	testkit.RequireNoError(b, db.DeleteRange([]byte{KeyPrefix}, []byte{KeyPrefix + 1}, pebble.NoSync))
	horizon := findPeriod(minuteLevel, epochs.Last-210).first
	u := openFixture(b, db).startUpdate()
	u.editIndex(func(index *historypb.Index) {
		index.FirstEpoch, index.NextEpoch, index.HorizonEpoch = int64(epochs.First), int64(epochs.Last+1), int64(horizon)
	})
	recent := findPeriod(hourLevel, epochs.Last-3*360).first
	firstEpochs := [levelCount]traffic.Epoch{horizon, recent, epochs.First, epochs.First}
	for l := range dayLevel {
		variants := map[traffic.Dimension][]*table{}
		for _, dimension := range []traffic.Dimension{traffic.Customer, traffic.SrcPrefix} {
			source := makeZipfTable(dimension, levels[l].epochCount, edges)
			for range 8 {
				variants[dimension] = append(variants[dimension], u.round(&table{}, source, precision{}.computeLimit(period{level: l}, traffic.TableID{Dimension: dimension}, 0, true), u.random))
			}
		}
		for p := findPeriod(l, firstEpochs[l]); p.end() <= epochs.Last+1; p.first = p.end() {
			marker := &historypb.Marker{
				DimensionMask: 1 << traffic.Customer,
				Runs:          []*historypb.EpochRun{{FirstEpoch: int64(p.first), LastEpoch: int64(p.end() - 1), CustomerMapDigest: customerMapDigest}},
			}
			if l != reportLevel && p.first >= recent {
				marker.DimensionMask |= 1 << traffic.SrcPrefix
			}
			testkit.RequireNoError(b, u.writePeriod(b.Context(), p, marker, idleRegions{}, func(id traffic.TableID) (*table, error) { return variants[id.Dimension][u.random.IntN(8)], nil }))
		}
	}
	testkit.RequireNoError(b, u.commit())
	testkit.RequireNoError(b, db.Compact(b.Context(), []byte{KeyPrefix}, []byte{KeyPrefix + 1}, true))
	byteCount, err := db.EstimateDiskUsage([]byte{KeyPrefix, byte(reportLevel)}, []byte{KeyPrefix, byte(reportLevel) + 1})
	testkit.RequireNoError(b, err)
	return float64(byteCount) / float64(traffic.Epoch(epochs.EpochCount())/levels[reportLevel].epochCount)
}
