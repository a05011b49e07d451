//go:build unix

package rowstore

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

var (
	minuteCount     = flag.Int("minutes", 1440, "minutes that BenchmarkCount stores, of which each takes 3.5 MB")
	firstStoredTier = flag.Uint("first-tier", 0, "BenchmarkCount stores the chunks of lower tiers as empty values, and the sections too, so that a month fits a small disk")
	storeDirectory  = flag.String("store-directory", "", "BenchmarkCount keeps its store in this directory, and reuses it")
)

const fleetEdgeCount = 4000

func readCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// openDisk returns a fixture with the options of a replica.
func openDisk(b *testing.B, directory string) *fixture {
	options := &pebble.Options{FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 136 << 20, Logger: quietLogger{pebble.DefaultLogger}}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 256, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.5}
	}
	db, err := pebble.Open(directory, options)
	testkit.RequireNoError(b, err)
	return &fixture{t: b, db: db}
}

// varySources returns a copy of segment in which each row has another of prefixes, and another source port unless that is below 1024.
// frames has the rows of each chunk. Repeated rows would have far fewer keys than a real range.
func varySources(segment *rowpb.Segment, frames []samplerow.Frame, prefixes []uint64, random *rand.Rand) *rowpb.Segment {
	const firstEphemeralPort, ephemeralPortCount = 32768, 28232
	prefixColumn, portColumn := samplerow.FindColumns(traffic.SrcPrefix).Low, samplerow.FindColumns(traffic.SrcPort).Low
	varied := &rowpb.Segment{Marker: proto.CloneOf(segment.GetMarker()), Chunks: make([][]byte, len(frames)), Pages: segment.GetPages()}
	if *firstStoredTier > 0 {
		varied.Pages = make([][]byte, len(varied.Pages))
	}
	for index, rows := range frames {
		if uint(segment.GetMarker().GetChunks().GetTiers()[index]) < *firstStoredTier {
			continue
		}
		rows = slices.Clone(rows)
		rows[prefixColumn], rows[portColumn] = slices.Clone(rows[prefixColumn]), slices.Clone(rows[portColumn])
		for row, port := range rows[portColumn] {
			if rows[prefixColumn][row] = prefixes[random.IntN(len(prefixes))]; port > 1024 {
				rows[portColumn][row] = firstEphemeralPort + random.Uint64N(ephemeralPortCount)
			}
		}
		varied.Chunks[index] = chunkFormat.encodeFrame(rows)
	}
	return varied
}

// storeMinutes draws the third minute of a fleet, and stores minuteCount variations of it in disk.
func storeMinutes(b *testing.B, disk *fixture) {
	f := newFleet(b)
	f.close()
	f.db = disk.db
	var segment *rowpb.Segment
	for range 3 {
		var cost samplerow.Cost
		segment, cost = f.drawMinute()
		b.Logf("%.0f rows take %.2f bytes each", cost.RowCount, (cost.FineBytes+cost.CoarseBytes)/cost.RowCount)
	}
	var frames []samplerow.Frame
	for index, rowCount := range segment.GetMarker().GetChunks().GetRowCounts() {
		frames = append(frames, decodeChunk(b, segment.GetChunks()[index], int(rowCount)))
	}
	var prefixes []uint64
	for edge := range f.workload.Edges {
		packets := f.workload.Packets(edge, 0)
		for position := f.random.Uint64N(100); position < packets.Count(); position += 100 {
			prefixes = append(prefixes, new(packets.At(position)).Key(traffic.SrcPrefix).Value)
		}
	}
	const batchLength = 60
	for first := 0; first < *minuteCount; first += batchLength {
		segments := make([]*rowpb.Segment, min(batchLength, *minuteCount-first))
		parallel.Run(len(segments), func(index int) {
			segments[index] = varySources(segment, frames, prefixes, rand.New(rand.NewPCG(*firstSeed, uint64(first+index))))
			segments[index].Minute = int64(firstMinute) + int64((first+index)*samplerow.MinuteEpochCount)
		})
		for _, varied := range segments {
			testkit.RequireNoError(b, disk.apply(&rowpb.Command{Segments: []*rowpb.Segment{varied}}))
		}
	}
	testkit.RequireNoError(b, disk.db.Flush())
}

// BenchmarkCount ranks the keys of all the minutes that it stores. The provider has every tenth edge, as a label of interfaces selects them.
func BenchmarkCount(b *testing.B) {
	f := openDisk(b, cmp.Or(*storeDirectory, b.TempDir()))
	defer f.close()
	_, exists, err := FindFirstMinute(f.db)
	if testkit.RequireNoError(b, err); !exists {
		storeMinutes(b, f)
	}
	last := firstMinute + traffic.Epoch(*minuteCount*samplerow.MinuteEpochCount) - 1
	// A small CostShare reads the coarsest tier, which has only large customers.
	q := Query{Dimension: traffic.Customer, CostShare: map[bool]float64{false: 1, true: 1e-9}[*firstStoredTier > 0]}
	_, count := f.count(newScope(firstMinute, firstMinute+samplerow.MinuteEpochCount-1, fleetEdgeCount, q), q)
	customers := count.Table.Rank(aggregate.Selection{}, traffic.Packets, 1<<20, 0).Rows
	attackFields := newDimension(traffic.Protocol, traffic.SrcPort, traffic.DstAddr)
	for _, each := range []struct {
		name  string
		query Query
		// Each edgeStep-th edge is in the scope.
		edgeStep traffic.EdgeID
	}{
		{"provider", Query{Dimension: traffic.SrcPrefix}, 10},
		{"fleet", Query{Dimension: attackFields}, 1},
		{"fleet", Query{Dimension: newDimension(traffic.Customer, traffic.Protocol, traffic.DstPort)}, 1},
		{"fleet", Query{Dimension: newDimension(traffic.SrcPrefix, traffic.Protocol, traffic.SrcPort)}, 1},
		{"median customer", Query{Dimension: attackFields, Filter: filterCustomer(uint32(customers[len(customers)/2].Keys.First.Value))}, 1},
		{"tenth customer", Query{Dimension: attackFields, Filter: filterCustomer(uint32(customers[9].Keys.First.Value))}, 1},
		{"one edge", Query{Dimension: attackFields}, fleetEdgeCount},
	} {
		b.Run(fmt.Sprint(each.name, "/", each.query.Dimension), func(b *testing.B) {
			scope := newScope(firstMinute, last, fleetEdgeCount, each.query)
			scope.Members = slices.DeleteFunc(scope.Members, func(member Member) bool { return member.ID%each.edgeStep != 0 })
			if each.name == "provider" {
				scope.Selector, scope.ExcludesInterfaces, scope.SkipsSections = aggregate.NewSelector(aggregate.Subset{}), true, true
			}
			start := readCPUSeconds()
			for b.Loop() {
				_, count := f.count(scope, each.query)
				table := cmp.Or(count.Groups[""], count.Table)
				rows := count.NarrowRows(table.Rank(aggregate.Selection{}, traffic.Packets, 10, 0).Rows, each.query.Dimension, traffic.Packets)
				b.ReportMetric(float64(count.Tier), "tier")
				b.ReportMetric(float64(table.Entries.Count()), "keys")
				b.ReportMetric(rows[0].Estimate.Value, "top-packets")
			}
			b.ReportMetric((readCPUSeconds()-start)/float64(b.N), "cpu-s/op")
		})
	}
}
