package rowstore

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

var exactPlan = &rowpb.Plan{BaseWeight: 1}

// drawSample returns a sample of up to 20 packets whose fields have few values, and whose lengths may differ.
func (f *fixture) drawSample() traffic.Sample {
	address := netip.AddrFrom4([4]byte{192, 0, 2, byte(f.random.IntN(4))})
	if f.random.IntN(3) == 0 {
		address = netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 15: byte(f.random.IntN(4))})
	}
	count := 1 + uint32(f.random.IntN(2)*f.random.IntN(20))
	return traffic.Sample{
		SrcPrefix: traffic.EncodePrefix(address), DstAddr: traffic.AddressFrom(address), Customer: uint32(f.random.IntN(50)), DstPort: uint32(f.random.IntN(3)),
		SrcPort: uint32(f.random.IntN(3) * 700), Protocol: uint16(f.random.IntN(2) * 18), TTL: uint16(f.random.IntN(3)), Count: count, Bytes: uint64(count)*60 + f.random.Uint64N(uint64(count)*3),
	}
}

// drawExactBlock returns a block that has each of samples.
func (f *fixture) drawExactBlock(epoch traffic.Epoch, samples []traffic.Sample, edit func(*samplerow.Population)) *samplerow.Block {
	var packetCount, byteCount uint64
	for _, sample := range samples {
		packetCount, byteCount = packetCount+uint64(sample.Count), byteCount+sample.Bytes
	}
	population := newPopulation(epoch, samples, 1, packetCount, byteCount)
	if edit != nil {
		edit(&population)
	}
	return samplerow.Draw(population, exactPlan, &samplerow.Table{}, f.random)
}

// TestCountsMatchNaiveSums has chunks of one block and of several, two segments in each minute, and scopes that cut minutes and pages.
func TestCountsMatchNaiveSums(t *testing.T) {
	const edgeCount, epochCount = 300, 12
	f := newFixture(t, 1)
	defer f.close()
	samples := map[[2]int][]traffic.Sample{}
	for minute := firstMinute; minute < firstMinute+epochCount; minute += samplerow.MinuteEpochCount {
		segments := [2]map[traffic.EdgeID]*samplerow.Block{{}, {}}
		for edge := 1; edge <= edgeCount; edge++ {
			for epoch := minute; epoch < minute+samplerow.MinuteEpochCount; epoch++ {
				key := [2]int{edge, int(epoch - firstMinute)}
				for range f.random.IntN(16) {
					samples[key] = append(samples[key], f.drawSample())
				}
				addBlock(segments[min(f.random.IntN(100), 1)], traffic.EdgeID(edge), f.drawExactBlock(epoch, samples[key], nil))
			}
		}
		testkit.RequireNoError(t, errors.Join(f.storeBlocks(minute, segments[0]), f.storeBlocks(minute, segments[1])))
	}
	for range 60 {
		fields := f.random.Perm(len(samplerow.StoredFields))
		var q Query
		var ids []traffic.Dimension
		for _, index := range fields[:1+f.random.IntN(traffic.MaxFieldCount)] {
			ids = append(ids, samplerow.StoredFields[index].Field.ID)
		}
		q.Dimension = newDimension(ids...)
		example := f.drawSample()
		for _, index := range fields[traffic.MaxFieldCount:][:f.random.IntN(3)] {
			field := samplerow.StoredFields[index].Field
			q.Filter = append(q.Filter, traffic.Condition{Field: field, Values: traffic.ValueRange{First: field.Read(&example), Last: field.Read(&example)}})
		}
		for range f.random.IntN(2) * (1 + f.random.IntN(4)) {
			key := new(f.drawSample()).Key(q.Dimension)
			q.Keys = append(q.Keys, traffic.KeyRange{First: key, Last: key})
		}
		first := f.random.IntN(epochCount)
		last, selectedCount := first+f.random.IntN(epochCount-first), []int{1, 280, edgeCount}[f.random.IntN(3)]
		expected, expectedTotal := map[traffic.Key][2]float64{}, uint64(0)
		for key, own := range samples {
			for _, sample := range own {
				if key[0] > selectedCount || key[1] < first || key[1] > last {
					continue
				}
				expectedTotal += sample.Bytes
				sampleKey := sample.Key(q.Dimension)
				if q.Filter.Matches(&sample) && (q.Keys == nil || slices.Contains(q.Keys, traffic.KeyRange{First: sampleKey, Last: sampleKey})) {
					expected[sampleKey] = [2]float64{expected[sampleKey][0] + float64(sample.Count), expected[sampleKey][1] + float64(sample.Bytes)}
				}
			}
		}
		selection, count := f.count(newScope(firstMinute+traffic.Epoch(first), firstMinute+traffic.Epoch(last), selectedCount, q), q)
		actual := map[traffic.Key][2]float64{}
		for _, entry := range count.Table.Entries.List() {
			actual[entry.Key] = [2]float64{entry.Packets.Value, entry.Bytes.Value + entry.Packets.Variance + entry.Bytes.Variance}
		}
		if !maps.Equal(actual, expected) || selection.Totals[samplerow.TotalBytes] != expectedTotal || len(selection.Gaps) > 0 || count.Table.Scopes.Packets.Weight != 0 {
			t.Fatalf("%+v in epochs %d to %d of %d edges has %d keys, %d bytes and the gaps %v, expected %d exact keys and %d bytes",
				q, first, last, selectedCount, len(actual), selection.Totals[samplerow.TotalBytes], selection.Gaps, len(expected), expectedTotal)
		}
	}
}

func TestEachEdgeEpochIsStoredOnce(t *testing.T) {
	f := newFixture(t, 1)
	defer f.close()
	samples := []traffic.Sample{f.drawSample()}
	newBlocks := func(edge traffic.EdgeID, offsets ...traffic.Epoch) map[traffic.EdgeID]*samplerow.Block {
		blocks := map[traffic.EdgeID]*samplerow.Block{}
		for _, offset := range offsets {
			addBlock(blocks, edge, f.drawExactBlock(firstMinute+offset, samples, nil))
		}
		return blocks
	}
	testkit.RequireNoError(t, f.storeBlocks(firstMinute, newBlocks(1, 0, 1)))
	repeated, _ := f.buildSegment(firstMinute, newBlocks(1, 3))
	uneven, _ := f.buildSegment(firstMinute, newBlocks(1, 4))
	uneven.Marker.Chunks.RowCounts = nil
	tooCoarse, _ := f.buildSegment(firstMinute, newBlocks(1, 5))
	tooCoarse.Marker.Chunks.Tiers[0] = samplerow.TierCount
	for name, err := range map[string]error{
		"a tier that does not exist":   f.apply(&rowpb.Command{Segments: []*rowpb.Segment{tooCoarse}}),
		"lists of unequal lengths":     f.apply(&rowpb.Command{Segments: []*rowpb.Segment{uneven}}),
		"an overlapping segment":       f.storeBlocks(firstMinute, newBlocks(1, 1, 2)),
		"another shard's edge":         f.storeBlocks(firstMinute, newBlocks(foreignEdge, 0)),
		"a segment twice in a command": f.apply(&rowpb.Command{Segments: []*rowpb.Segment{repeated, repeated}}),
	} {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("the error for %s is %v, expected %v", name, err, ErrRefused)
		}
	}
	testkit.RequireNoError(t, f.storeBlocks(firstMinute, newBlocks(1, 2)))
	q := Query{Dimension: traffic.Customer}
	_, count := f.count(newScope(firstMinute, firstMinute+5, 1, q), q)
	if actual, expected := count.Table.Entries.List()[0].Packets.Value, 3*float64(samples[0].Count); actual != expected {
		t.Errorf("the count is %g, expected %g", actual, expected)
	}
}

func TestGapsNameEveryEdgeEpochThatIsNotCounted(t *testing.T) {
	f := newFixture(t, 1)
	defer f.close()
	samples := []traffic.Sample{{Count: 1, Bytes: 100}}
	edits := map[traffic.EdgeID]func(*samplerow.Population){
		2: func(p *samplerow.Population) { p.CustomerMapDigest = 7 },
		3: func(p *samplerow.Population) { p.Unobserved = traffic.TransportFields },
		4: func(p *samplerow.Population) { p.Totals.LostPackets = 5 },
	}
	blocks := map[traffic.EdgeID]*samplerow.Block{}
	for edge := range traffic.EdgeID(7) {
		for epoch := firstMinute; epoch < firstMinute+2; epoch++ {
			addBlock(blocks, edge+1, f.drawExactBlock(epoch, samples, edits[edge+1]))
		}
	}
	testkit.RequireNoError(t, f.storeBlocks(firstMinute, blocks))
	// A later conflict of an epoch adds to the earlier ones.
	for _, conflict := range []Gap{{Edge: 5, First: firstMinute + 1}, {Edge: 6, First: firstMinute}, {Edge: foreignEdge, First: firstMinute}} {
		batch := f.db.NewBatch()
		testkit.RequireNoError(t, AddRefusedVolumes(f.db, batch, conflict.First, conflict.Edge, 0, summary.Volumes{{PacketCount: 100}}))
		testkit.RequireNoError(t, errors.Join(AddConflicts(f.db, batch, conflict.First, roaring.BitmapOf(uint32(conflict.Edge))), batch.Commit(pebble.NoSync), batch.Close()))
	}

	q := Query{Dimension: newDimension(traffic.Customer, traffic.Protocol)}
	scope := newScope(firstMinute, firstMinute+1, 9, q)
	scope.Members[6].First = firstMinute + 1                                       // Edge 7 has rows of an epoch that a recovery took from it.
	scope.Members[8].Directions = scope.Members[8].Directions.With(traffic.Egress) // Edge 9 is exempt, and edge 8 has sent nothing.
	selection, count := f.count(scope, q)
	expected := []Gap{
		{2, firstMinute, firstMinute + 2, traffic.ReasonConfigurationMismatch},
		{3, firstMinute, firstMinute + 2, pull.ReasonNotObserved},
		{4, firstMinute, firstMinute + 2, traffic.ReasonCountedLoss},
		{5, firstMinute + 1, firstMinute + 2, traffic.ReasonIdentityConflict},
		{6, firstMinute, firstMinute + 1, traffic.ReasonIdentityConflict},
		{8, firstMinute, firstMinute + 2, pull.ReasonNotRetained},
	}
	if actual := slices.SortedFunc(slices.Values(selection.Gaps), func(a, b Gap) int { return int(a.Edge) - int(b.Edge) }); !slices.Equal(actual, expected) {
		t.Errorf("the gaps are %v, expected %v", actual, expected)
	}
	row := count.Table.Lookup(traffic.KeyRange{}, traffic.Packets)
	if row.Estimate.Value != 9 || row.Scope.Total != 9 || row.Scope.Loss.Value != 210 {
		t.Errorf("the row is %+v, expected 9 of 9 packets and a loss of 210", row)
	}
	var memberships []aggregate.Membership
	for _, member := range scope.Members {
		memberships = append(memberships, aggregate.Membership{Edge: *member.Edge, EpochCount: int(member.End - max(member.First, firstMinute))})
	}
	counted := selection.ProveCoverage(aggregate.NewRangeRoster(memberships).Expect(aggregate.Scope{}), nil, nil)
	if !counted.Covered.Equals(roaring.BitmapOf(1, 4, 5, 6, 7, 9)) || counted.MissingEdgeEpochCount != 6 || len(counted.Degraded) != 3 ||
		counted.Degraded[0].LostPackets != 10 || counted.Degraded[1].LostPackets != 100 {
		t.Errorf("the coverage is %+v, expected edges 1, 4 to 7 and 9, 6 missing edge-epochs, and losses of 10 and 100", counted)
	}
}

func TestHorizonsDeleteTierZeroAndThenAll(t *testing.T) {
	f := newFixture(t, 1)
	defer f.close()
	const packetCount = 8000
	store := func(minute traffic.Epoch) error {
		samples := slices.Repeat([]traffic.Sample{{Count: 1, Bytes: 100}}, packetCount)
		return f.storeBlocks(minute, map[traffic.EdgeID]*samplerow.Block{1: f.drawExactBlock(minute, samples, nil)})
	}
	testkit.RequireNoError(t, errors.Join(store(firstMinute), store(firstMinute+6), store(firstMinute+12)))
	testkit.RequireNoError(t, f.apply(&rowpb.Command{Horizons: &rowpb.Horizons{FirstMinute: int64(firstMinute + 6), FirstFineMinute: int64(firstMinute + 12)}}))
	if err := store(firstMinute); !errors.Is(err, ErrRefused) {
		t.Errorf("the error for an expired minute is %v, expected %v", err, ErrRefused)
	}
	q := Query{Dimension: traffic.Customer}
	for minute, expectedWeight := range map[traffic.Epoch]float64{firstMinute + 6: samplerow.TierFactor, firstMinute + 12: 0} {
		_, count := f.count(newScope(minute, minute, 1, q), q)
		row := count.Table.Lookup(traffic.KeyRange{}, traffic.Packets)
		if bounds := row.Scope.BoundAt(row.Estimate, 1e-6); row.Scope.Weight != expectedWeight || bounds.Lower > packetCount || bounds.Upper < packetCount || row.Estimate.Value < 0.8*packetCount {
			t.Errorf("minute %d has %+v, expected %d packets at weight %g", minute, row, packetCount, expectedWeight)
		}
	}
	if selection, _ := f.count(newScope(firstMinute, firstMinute, 1, q), q); selection.CountedCount > 0 || len(selection.Gaps) != 1 {
		t.Errorf("the expired minute has %d edge-epochs and the gaps %v, expected only a gap", selection.CountedCount, selection.Gaps)
	}
	iterator, err := f.db.NewIter(nil)
	testkit.RequireNoError(t, err)
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if key := iterator.Key(); key[1] != kindHorizons && decodeMarkerKey(key).minute < map[bool]traffic.Epoch{false: firstMinute + 6, true: firstMinute + 12}[key[1] == kindFineChunk] {
			t.Errorf("the expired key %x is stored", key)
		}
	}
}
