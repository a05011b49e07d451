package history

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// setBudget gives f a Policy, which its next plan enforces.
func (f *fixture) setBudget(tableBytes, billingBytes int64) {
	f.progress.Now = f.progress.Now.Add(budgetInterval)
	f.progress.Policy = &Policy{
		FindRegionTarget: func(string) contract.Target { return contract.Default().Region },
		TargetBytes:      tableBytes, TableBytes: tableBytes, BillingBytes: billingBytes, MeasureBytes: f.measureBytes,
	}
}

// measureBytes is exact, and includes what Pebble has yet to flush.
func (f *fixture) measureBytes(start, end []byte) (byteCount uint64, _ error) {
	iterator, err := f.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	testkit.RequireNoError(f, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		byteCount += uint64(len(iterator.Key()) + len(iterator.Value()))
	}
	return byteCount, iterator.Close()
}

func (f *fixture) readUsage() *historypb.Usage {
	usage, err := ReadUsage(f.db)
	testkit.RequireNoError(f, err)
	return usage
}

func (f *fixture) countStoredBytes() int64 {
	byteCount, err := f.measureBytes([]byte{KeyPrefix, 0}, []byte{KeyPrefix + 1})
	testkit.RequireNoError(f, err)
	return int64(byteCount)
}

// requireExactCustomers checks that the fleet and a region have 6 packets for each edge-epoch of epochs.
func (f *fixture) requireExactCustomers(epochs Range, edgeEpochCount int) {
	f.Helper()
	for region, expected := range map[string]float64{"": float64(12 * edgeEpochCount), "west": float64(6 * edgeEpochCount)} {
		answer := f.requireAnswer(epochs, query.Request{Dimension: traffic.Customer, Region: region, Keys: []string{"none"}})
		if actual := answer.Results[0]; answer.Partial || actual.Lower != expected || actual.Upper != expected {
			f.Fatalf("region %q has %+v in %v with the coverage %+v, expected exactly %g", region, actual, epochs, answer.Coverage, expected)
		}
	}
}

func TestIdleRegionsHaveNoTablesAndTheSameAnswers(t *testing.T) {
	roster := aggregate.NewRoster(append(slices.Clone(testRoster.ListEdges(aggregate.Scope{})),
		traffic.Edge{ID: 3, Name: "c", Region: "idle"}, traffic.Edge{ID: 4, Name: "d", Region: "idle", Directions: traffic.IngressOnly}))
	fixtures := []*lateFixture{newLateFixture(t), newLateFixture(t)}
	fixtures[1].setBudget(math.MaxInt64, math.MaxInt64)
	for _, f := range fixtures {
		random := rand.New(rand.NewPCG(1, 2))
		f.roster, f.queriedRoster = roster, roster
		for epoch := firstEpoch; epoch < firstEpoch+400; epoch++ {
			switch draw := random.IntN(10); {
			case draw == 0:
				f.emptyEpochs = append(f.emptyEpochs, epoch)
			case draw < 4 || epoch/12%3 == 0:
				f.withheld = append(f.withheld, epoch)
			case draw < 6:
				f.egressEpochs = append(f.egressEpochs, epoch)
			}
		}
		f.advance(400)
		// One summary arrives late, and others within the retention.
		f.addLateSummary(f.withheld[20], 2)
		f.withheld = f.withheld[:len(f.withheld)-3]
		f.updateHistory()
	}
	extent := NewExtent(fixtures[0].progress.Range, retentionCount*traffic.EpochDuration)
	random := rand.New(rand.NewPCG(3, 4))
	for index := range 60 {
		first := firstEpoch + traffic.Epoch(random.IntN(400)*min(index, 1))
		epochs, _ := extent.Resolve(first.Start(), (first + traffic.Epoch(1<<(9-index%10))).End())
		for _, region := range []string{"", "east", "west", "idle"} {
			for direction := range traffic.Direction(traffic.DirectionCount) {
				request := query.Request{Dimension: traffic.Customer, Direction: direction, Region: region, Limit: 1}
				if actual, expected := fixtures[1].requireAnswer(epochs, request), fixtures[0].requireAnswer(epochs, request); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("%+v over %v gives %+v, expected %+v", request, epochs, actual, expected)
				}
			}
		}
	}
	for _, l := range []level{epochLevel, minuteLevel, hourLevel, archiveLevel} {
		p, id := findPeriod(l, firstHour+359), traffic.TableID{Region: "idle", Dimension: traffic.Customer}
		marker, err := readMarker(fixtures[1].db, p)
		byteCount, _ := fixtures[1].measureBytes(p.buildTableKey(id, headerPart), p.buildTableKey(id, partCount))
		if err != nil || !marker.GetHasIdleRegions() || byteCount > 0 {
			t.Errorf("period %+v has the marker %v with error %v, and %d bytes of tables of an idle region", p, marker, err, byteCount)
		}
	}
}

// At a true rate of 4%, the misses pass 8% with a probability below 1e-4. The seeds are fixed.
func TestCoarsenedTablesAreUnbiasedAndKeepTheFleetsCustomers(t *testing.T) {
	const portCount, epochCount = 3000, 12
	f := newFixture(t)
	f.findSchema = func(traffic.Epoch) sketch.Schema {
		return sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer, traffic.DstPort}}
	}
	f.portCount, f.customersPerPort, f.countPackets = portCount, 1, func(port int) int { return 1 + 2000/(port+1) }
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.advance(8)
	fineBytes := f.readUsage().GetLevels()[minuteLevel].GetPeriodSize().GetVariableBytes()
	// The whole retention would exceed this budget, of which little is filled yet.
	f.setBudget(200e6, 200e6)
	if f.updateHistory(); f.readUsage().GetCoarsening() > 0 || ProjectBytes(f.readUsage(), 0, DefaultReportRetention, MaxReportRetention) < 200e6 {
		t.Errorf("a new history has the usage %v", f.readUsage())
	}
	f.setBudget(20e6, 20e6)
	f.advance(1 + 5 + epochCount)
	usage := f.readUsage()
	if coarseBytes := usage.GetLevels()[minuteLevel].GetPeriodSize().GetVariableBytes(); usage.GetCoarsening() < 2 || coarseBytes > fineBytes/4 {
		t.Fatalf("the coarsening is %d, and a minute has %d bytes after %d", usage.GetCoarsening(), coarseBytes, fineBytes)
	}
	epochs := NewRange(f.progress.Last, epochCount)
	view := func(region string, dimension traffic.Dimension) *aggregate.View {
		reader := newTestShard(f.db, testRoster, epochs).Reader
		snapshot, err := reader.OpenSnapshot(t.Context(), Request{Range: epochs, Dimension: dimension, Keys: []traffic.KeyRange{allKeys}, Limit: 1})
		testkit.RequireNoError(t, err)
		defer snapshot.Close()
		view, err := snapshot.ViewDirection(traffic.Ingress, aggregate.Scope{Region: region}, dimension)
		testkit.RequireNoError(t, err)
		return view
	}
	fleet, region := view("", traffic.Customer), view("west", traffic.Customer)
	missCount := 0
	for port := range portCount {
		keys, expected := traffic.KeyRange{First: traffic.Key{Value: uint64(port)}, Last: traffic.Key{Value: uint64(port)}}, float64(epochCount*f.countPackets(port))
		if row := fleet.Lookup(keys, traffic.Packets); row.Estimate.Value != 2*expected || row.Estimate.Variance != 0 {
			t.Fatalf("the fleet has %+v for customer %d, expected exactly %g", row.Estimate, port, 2*expected)
		}
		row := region.Lookup(keys, traffic.Packets)
		if bounds := row.Scope.Bound(row.Estimate); expected < bounds.Lower || expected > bounds.Upper {
			missCount++
		}
	}
	sum := region.Lookup(allKeys, traffic.Packets).Estimate
	if region.Entries.Count() > portCount/4 || missCount > portCount*8/100 || math.Abs(sum.Value-region.Scopes.Packets.Total) > 4*math.Sqrt(sum.Variance) {
		t.Errorf("a region has %d entries with the sum %+v of %g, and %d intervals miss", region.Entries.Count(), sum, region.Scopes.Packets.Total, missCount)
	}

	for range maxCoarsening {
		f.setBudget(math.MaxInt64, math.MaxInt64)
		f.updateHistory()
	}
	if actual := f.readUsage().GetCoarsening(); actual != 0 {
		t.Errorf("the coarsening is %d without a limit", actual)
	}
}

func TestThresholdFollowsTheFloorOnceRegionsAreMany(t *testing.T) {
	source := &table{}
	for index := range 2000 {
		source.entries = append(source.entries, makeEntry(index, float64(1+20_000/(index+1))))
		source.scopes.Packets.Total += source.entries[index].Packets.Value
	}
	minute, id := period{level: minuteLevel}, traffic.TableID{Region: "east", Dimension: traffic.SrcPrefix}
	// The default floor is 5,000 packets an epoch, and its error a tenth.
	for _, test := range []struct {
		regionCount, coarsening int
		expected                float64
	}{{fullRegionCount, 0, 0}, {8000, 0, 3000}, {8000, 1, 6000}} {
		c := precision{func(string) contract.Target { return contract.Default().Region }, test.coarsening, test.regionCount}
		rounded := new(rounder).round(&table{}, source, c.computeLimit(minute, id, source.scopes.Packets.Total, false), rand.New(rand.NewPCG(1, 2)))
		if rounded.threshold.packets != test.expected {
			t.Errorf("%+v gives the threshold %g", test, rounded.threshold.packets)
		}
	}
}

func makeEntry(value int, packets float64) (entry summary.Entry) {
	entry.Key.Value, entry.Packets.Value = uint64(value), packets
	return entry
}

func TestEvictionKeepsBillsAndEveryResolvedRangeExact(t *testing.T) {
	f := newDayFixture(t)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.withheld = []traffic.Epoch{f.midnight + 20}
	f.advance(1100)
	f.addLateSummary(f.midnight+20, 2)
	f.updateHistory()
	checkRanges := func() {
		t.Helper()
		extent := NewExtent(f.progress.Range, retentionCount*traffic.EpochDuration, f.readUsage()).IncludeArchive().IncludeDays(f.kolkata, DefaultReportRetention)
		random := rand.New(rand.NewPCG(1, 2))
		for range 30 {
			first := f.progress.First + traffic.Epoch(random.IntN(1000))
			if epochs, isRetained := extent.Resolve(first.Start(), (first + traffic.Epoch(random.IntN(500))).End()); isRetained {
				// Only a region is read from days.
				answer := f.requireAnswer(epochs, query.Request{Dimension: traffic.Customer, Region: "west", Keys: []string{"none"}})
				if expected := float64(6 * epochs.EpochCount()); answer.Partial || answer.Results[0].Lower != expected || answer.Results[0].Upper != expected {
					t.Fatalf("%v has %+v, expected exactly %g", epochs, answer, expected)
				}
			}
		}
	}

	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.progress.Policy.TargetBytes = 1
	if f.updateHistory(); f.listShortenedLevels() != nil || f.readUsage().GetCoarsening() == 0 {
		t.Errorf("a target below the stored bytes gives the usage %v, expected coarsening and no eviction", f.readUsage())
	}

	budgetBytes := f.countStoredBytes() - 20_000
	f.setBudget(budgetBytes, budgetBytes)
	f.updateHistory()
	if actual := f.listShortenedLevels(); f.countStoredBytes() > budgetBytes || !slices.Equal(actual, []string{"minute"}) {
		t.Errorf("%d bytes are stored with a budget of %d, and %v are shortened", f.countStoredBytes(), budgetBytes, actual)
	}
	checkRanges()

	f.setBudget(1, math.MaxInt64)
	f.updateHistory()
	if actual := f.listShortenedLevels(); !slices.Equal(actual, []string{"minute", "hour"}) {
		t.Errorf("%v are shortened while billing has room", actual)
	}
	checkRanges()

	// The cursor of the late minute, and the parts of the next day, outlast any budget.
	f.setBudget(1, 1)
	f.updateHistory()
	for unit := range ScanUnits(f.lateEntries, f.progress.Cutoff) {
		if isRecorded, err := unit.IsRecorded(f.db); !isRecorded {
			t.Errorf("the late minute %v is no longer recorded, with error %v", unit.Range, err)
		}
	}
	countedEpochs := int(f.progress.Last + 1 - f.midnight)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.recordDays(1)
	answer := f.requireAnswer(Range{f.midnight, f.midnight + traffic.EpochsPerDay - 1}, query.Request{Dimension: traffic.Customer, Region: "west", Keys: []string{"none"}})
	if expected := float64(6 * countedEpochs); answer.Results[0].Lower != expected || answer.Results[0].Upper != expected {
		t.Errorf("the day has %+v, expected exactly %g", answer.Results[0], expected)
	}
}

func TestArchiveAnswersByTheHourForThirteenMonths(t *testing.T) {
	f := newLateFixture(t)
	f.withheld = []traffic.Epoch{firstHour + 20}
	// The first hour precedes the archive.
	f.advance(400)
	f.addLateSummary(firstHour+20, 2)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.updateHistory()
	f.advance(400)
	age := func(dayCount traffic.Epoch) Extent {
		horizon := firstHour + dayCount*traffic.EpochsPerDay
		testkit.RequireNoError(t, f.startUpdate().deleteExpired(horizon))
		return NewExtent(Range{firstEpoch, horizon}, 0, f.readUsage())
	}
	extent := age(396)
	if epochs, isRetained := extent.Resolve((firstHour + 10).Start(), (firstHour + 400).End()); isRetained {
		t.Errorf("a pair is retained in %v", epochs)
	}
	extent = extent.IncludeArchive()
	epochs, _ := extent.Resolve((firstHour + 10).Start(), (firstHour + 400).End())
	if epochs != (Range{firstHour, firstHour + 719}) || extent.FindShortestStep(firstHour.Start()) != time.Hour {
		t.Fatalf("the range is %v, expected two whole hours", epochs)
	}
	f.requireExactCustomers(epochs, 720)
	f.requireExactCustomers(Range{firstHour, firstHour + 359}, 360)
	if age(398); f.countStoredBytes() > 0 {
		t.Errorf("%d bytes are stored after 398 days", f.countStoredBytes())
	}
}

func TestRoundedDayIsSummedFromItsMinutes(t *testing.T) {
	const portCount = 60
	f := newDayFixture(t)
	f.portCount, f.customersPerPort = portCount, 1
	f.setBudget(1e6, math.MaxInt64)
	f.progress.Policy.MeasureBytes = func(_, _ []byte) (uint64, error) { return 0, nil }
	f.advance(200 + 540)
	f.recordDays(1)
	id := traffic.TableID{Region: "west", Dimension: traffic.Customer}
	hour, err := readTable(f.db, findPeriod(hourLevel, f.midnight+360), id, selectAllKeys())
	testkit.RequireNoError(t, err)
	day, err := readTable(f.db, newDay(f.midnight, f.midnight+traffic.EpochsPerDay), id, selectAllKeys())
	testkit.RequireNoError(t, err)
	if day.threshold.packets == 0 || day.threshold.packets > hour.threshold.packets/4 {
		t.Errorf("the day has the threshold %g, and its hour %g", day.threshold.packets, hour.threshold.packets)
	}
	missCount := 0
	view := day.buildView(0, testRoster, aggregate.Scope{Region: id.Region})
	for port := range portCount {
		key, expected := traffic.Key{Value: uint64(port)}, float64(540*f.countPackets(port))
		row := view.Lookup(traffic.KeyRange{First: key, Last: key}, traffic.Packets)
		if bounds := row.Scope.Bound(row.Estimate); expected < bounds.Lower || expected > bounds.Upper {
			missCount++
		}
	}
	// At a true rate of 4%, this fails with a probability below 1e-3.
	if expected := float64(540 * portCount * (portCount + 1) / 2); missCount > 8 || view.Scopes.Packets.Total != expected {
		t.Errorf("%d of %d intervals miss, and the total is %g, expected %g", missCount, portCount, view.Scopes.Packets.Total, expected)
	}
}

// recordBacklog returns the reads that history needs for epochCount epochs that arrive at once, after or before the recorded ones.
func recordBacklog(t testing.TB, epochCount traffic.Epoch, isEarlier bool) (readCount int) {
	f := newFixture(t)
	f.progress.Last++
	f.updateHistory()
	if isEarlier {
		f.progress.First -= epochCount
	} else {
		f.progress.Last += epochCount
	}
	f.progress.Cutoff = f.progress.First
	f.progress.Feed = f.buildFeed()
	reader := &countingReader{Reader: f.db}
	for idleCount := 0; idleCount < 2; {
		// As in a store, the summaries are deleted once the index has them.
		if index, _ := readIndex(f.db); !isEarlier {
			f.progress.Cutoff = max(f.progress.Cutoff, traffic.Epoch(index.GetNextEpoch())-retentionCount)
			f.progress.Feed = f.progress.Feed.From(f.progress.Cutoff)
		}
		didWork, err := f.runJob(reader)
		if testkit.RequireNoError(t, err); !didWork {
			idleCount++
		}
	}
	f.requireCoverage(f.progress.Range, 2*f.progress.EpochCount())
	return reader.readCount
}

func TestBacklogNeedsReadsInProportionToItsLength(t *testing.T) {
	for _, isEarlier := range []bool{false, true} {
		if short, long := recordBacklog(t, 100, isEarlier), recordBacklog(t, 800, isEarlier); long > 10*short {
			t.Errorf("with isEarlier %t, 100 epochs need %d reads, and 800 need %d", isEarlier, short, long)
		}
	}
}

func BenchmarkBacklogOfADay(b *testing.B) {
	for _, isEarlier := range []bool{false, true} {
		b.Run("earlier="+strconv.FormatBool(isEarlier), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(recordBacklog(b, traffic.EpochsPerDay, isEarlier)), "reads")
			}
		})
	}
}

func TestLaggingCutoffProjectsOnlyTheRetainedEpochs(t *testing.T) {
	const summaryEpochCount = 90
	current := Progress{Range: Range{0, 2 * traffic.EpochsPerDay}, Cutoff: 2*traffic.EpochsPerDay - summaryEpochCount, SummaryEpochCount: summaryEpochCount}
	stopped := current
	stopped.Cutoff = 0
	if actual, expected := stopped.listPeriodCounts(math.MaxInt32), current.listPeriodCounts(math.MaxInt32); actual != expected {
		t.Errorf("after a stop of two days, the levels have %v periods, expected %v", actual, expected)
	}
}
