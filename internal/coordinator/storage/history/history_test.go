package history

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// firstEpoch is 2 epochs before an hour starts.
	firstEpoch     traffic.Epoch = 1000*360 - 2
	retentionCount               = 18
	packetBytes                  = 100
)

var (
	testSchema = sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort}}
	testRoster = aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "west"}})
)

// fixture is one shard's store. In every epoch, each edge sees countPackets(port) packets on each of portCount ports.
// Each port has its own source prefix.
type fixture struct {
	testing.TB
	db           *pebble.DB
	writer       *Writer
	progress     Progress
	probability  float64
	portCount    int
	countPackets func(port int) int
	// customersPerPort is 1 if each port has its own customer.
	customersPerPort uint32
	// withheld lists the epochs for which edge b has sent no summary.
	withheld []traffic.Epoch
	// emptyEpochs lists those for which neither edge has.
	emptyEpochs []traffic.Epoch
	// egressEpochs lists those in which edge a also counts egress, with the same packets.
	egressEpochs []traffic.Epoch
	// roster is that with which epochs are recorded. Queries use queriedRoster.
	roster, queriedRoster *aggregate.Roster
	// queriedFirst is the first epoch that has queriedRoster. Earlier ones have no edge.
	queriedFirst traffic.Epoch
	// queriedLast, unless it is 0, is the last one.
	queriedLast traffic.Epoch
	// loadOwnEpoch is what the writer loads, and loadEpochForQuery what a reader does.
	loadOwnEpoch, loadEpochForQuery func(context.Context, traffic.Epoch) (Source, error)
	// lateEntries is the part of the feed before the cutoff.
	lateEntries feed.Feed
	// These three are as in Reader.
	hasDelayedMap   func(Range) bool
	queriedFeed     feed.Feed
	recoveryVersion uint64
	// findSchema returns the schema under which the shard counts an epoch.
	findSchema func(traffic.Epoch) sketch.Schema
}

func newFixture(t testing.TB) *fixture {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { db.Close() })
	return openFixture(t, db)
}

func openFixture(t testing.TB, db *pebble.DB) *fixture {
	f := &fixture{
		TB: t, db: db, probability: 1, portCount: 3, countPackets: func(port int) int { return port + 1 },
		progress: Progress{Range: Range{firstEpoch, firstEpoch - 1}}, findSchema: func(traffic.Epoch) sketch.Schema { return testSchema },
	}
	f.roster, f.queriedRoster, f.loadOwnEpoch, f.loadEpochForQuery = testRoster, testRoster, f.loadEpoch, f.loadEpoch
	f.progress.LoadEpoch = func(ctx context.Context, epoch traffic.Epoch, isLate bool) (Source, error) {
		if isLate {
			return f.loadLateEpoch(epoch), nil
		}
		return f.loadOwnEpoch(ctx, epoch)
	}
	f.writer = &Writer{Propose: f.applyCommand, Random: rand.New(rand.NewPCG(1, 2))}
	return f
}

func (f *fixture) applyCommand(_ context.Context, command []byte) error {
	batch := f.db.NewBatch()
	defer batch.Close()
	if err := Apply(f.db, batch, command); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

func (f *fixture) countSummaries(epoch traffic.Epoch) uint64 {
	if slices.Contains(f.emptyEpochs, epoch) {
		return 0
	}
	if slices.Contains(f.withheld, epoch) {
		return 1
	}
	return 2
}

func (f *fixture) loadEpoch(_ context.Context, epoch traffic.Epoch) (Source, error) {
	return f.mergeSummaries(epoch, f.roster, []traffic.EdgeID{1, 2}[:f.countSummaries(epoch)]), nil
}

func (f *fixture) mergeSummaries(epoch traffic.Epoch, roster *aggregate.Roster, edges []traffic.EdgeID) Source {
	schema := f.findSchema(epoch)
	result := aggregate.New(aggregate.Config{Epoch: epoch, Schema: schema, Roster: roster, IgnoresUnlistedEdges: true})
	for _, edge := range edges {
		seed := uint64(epoch)<<8 | uint64(edge)
		var recorder meter.Recorder
		recorder.Reset(meter.Settings{Epoch: epoch, Probability: f.probability, Schema: schema}, seed)
		recorder.MaxPacketBytes = packetBytes
		for port := range f.portCount {
			packetCount := f.countPackets(port)
			recorder.PacketCount += uint64(packetCount)
			recorder.ByteCount += uint64(packetCount) * packetBytes
			if count := len(recorder.Select(packetCount)); count > 0 {
				recorder.Add(traffic.Sample{
					SrcPrefix: traffic.IPv4Base + uint64(port),
					Customer:  uint32(port) * f.customersPerPort,
					DstPort:   traffic.EncodePort(uint16(port)),
					Count:     uint32(count),
					Bytes:     uint64(count) * packetBytes,
				})
			}
		}
		seal := func(direction traffic.Direction) []byte {
			measurement := recorder.Measure()
			measurement.Direction = direction
			return summary.Seal(summary.Options{Edge: edge, Schema: schema}, measurement, rand.New(rand.NewPCG(seed, 0)))
		}
		encoded := seal(traffic.Ingress)
		if edge == 1 && slices.Contains(f.egressEpochs, epoch) {
			var err error
			encoded, err = summary.Join(encoded, seal(traffic.Egress))
			testkit.RequireNoError(f, err)
		}
		parsed, err := summary.Parse(encoded)
		testkit.RequireNoError(f, err)
		testkit.RequireNoError(f, result.Add(edge, parsed))
	}
	return result
}

// advance finishes epochCount more epochs, one at a time, and lets the writer catch up after each.
func (f *fixture) advance(epochCount int) {
	for range epochCount {
		f.progress.Last++
		f.progress.Cutoff = f.progress.Last - retentionCount
		f.updateHistory()
	}
}

// buildFeed returns lateEntries, and the summaries of the epochs from the cutoff up to the last.
func (f *fixture) buildFeed() feed.Feed {
	var entries []feed.Entry
	for epoch := max(f.progress.First, f.progress.Cutoff); epoch <= f.progress.Last; epoch++ {
		if count := f.countSummaries(epoch); count > 0 {
			entries = append(entries, feed.Entry{Epoch: epoch, Stored: roaring.BitmapOf([]uint32{1, 2}[:count]...), Conflicts: roaring.New()})
		}
	}
	return f.lateEntries.Put(entries...)
}

func (f *fixture) loadLateEpoch(epoch traffic.Epoch) Source {
	var ids []traffic.EdgeID
	for id := range roaring.Values(f.lateEntries.Find(epoch).Stored) {
		ids = append(ids, traffic.EdgeID(id))
	}
	if len(ids) == 0 {
		return nil
	}
	edges := slices.DeleteFunc(slices.Clone(f.queriedRoster.ListEdges(aggregate.Scope{})), func(edge traffic.Edge) bool {
		return !slices.Contains(ids, edge.ID)
	})
	return f.mergeSummaries(epoch, aggregate.NewRoster(edges), ids)
}

// planJobs returns the writer's plan for f.progress, settlingTime after the last one.
func (f *fixture) planJobs(db pebble.Reader) *plan {
	f.progress.Now = f.progress.Now.Add(settlingTime)
	plan, err := f.writer.planJobs(f.Context(), db, func() (Progress, error) { return f.progress, nil })
	testkit.RequireNoError(f, err)
	f.writer.committer.propose = f.writer.Propose
	return plan
}

// startUpdate returns an update for which no job holds a lock.
func (f *fixture) startUpdate() *update {
	f.writer.committer = nil
	return f.writer.newUpdate(f.db, f.progress, f.planJobs(f.db).index)
}

// runJob runs the most urgent job, and reports whether there was any.
func (f *fixture) runJob(db pebble.Reader) (didWork bool, _ error) {
	plan := f.planJobs(db)
	if len(plan.jobs) == 0 {
		return false, nil
	}
	u := f.writer.startJob(db, plan, plan.jobs[0])
	defer f.writer.finishJob(jobResult{job: plan.jobs[0], buffers: u.buffers})
	return true, u.runJob(f.Context(), plan.jobs[0])
}

// runJobs runs jobs until none is left, or one fails.
func (f *fixture) runJobs() error {
	// A changed unit is recorded once two plans have seen the same revision.
	for idleCount := 0; idleCount < 2; {
		if didWork, err := f.runJob(f.db); err != nil {
			return err
		} else if !didWork {
			idleCount++
		}
	}
	return nil
}

func (f *fixture) updateHistory() {
	f.progress.Feed = f.buildFeed()
	testkit.RequireNoError(f, f.runJobs())
}

// testShard is a query.Shard that reads history.
type testShard struct {
	Reader
	roster *aggregate.Roster
}

// newTestShard returns a shard whose roster never changes, in a cluster with the empty customer map.
func newTestShard(db *pebble.DB, roster *aggregate.Roster, epochs Range) testShard {
	return testShard{roster: roster.Repeat(epochs.EpochCount()), Reader: Reader{
		DB:             db,
		LoadRoster:     func(epochs Range) *aggregate.Roster { return roster.Repeat(epochs.EpochCount()) },
		HasCustomerMap: func(_ Range, digest uint64) bool { return digest == 0 },
	}}
}

func (s testShard) Roster() *aggregate.Roster { return s.roster }

func (s testShard) Query(ctx context.Context, request *query.ShardRequest) (*query.ShardReply, error) {
	keys, selection := request.SelectStoredKeys()
	snapshot, err := s.OpenSnapshot(ctx, Request{
		Range:     NewRange(request.Epoch, request.EpochCount),
		Schema:    sketch.Schema{Kind: request.Sketch, Dimensions: []traffic.Dimension{request.Dimension}},
		Direction: request.Direction, Dimension: request.Dimension, Keys: keys, Selection: selection, Limit: cmp.Or(request.RankingLimit, request.Limit),
		IsFleetOnly: request.Scope.Region == "", ReadsOnlySums: request.ReadsOnlySums(),
	})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return query.LocalShard{Source: snapshot}.Query(ctx, request)
}

func (f *fixture) queryRange(epochs Range, request query.Request) (*query.Answer, error) {
	request.Dimension = cmp.Or(request.Dimension, traffic.DstPort)
	shard := newTestShard(f.db, f.queriedRoster, epochs)
	shard.LoadEpoch, shard.Feed, shard.HasDelayedMap = f.loadEpochForQuery, f.queriedFeed, f.hasDelayedMap
	shard.Cutoff = f.progress.Cutoff
	shard.ListLateEdges, shard.RecoveryVersion = f.progress.ListLateEdges, f.recoveryVersion
	shard.LoadRoster = func(epochs Range) *aggregate.Roster {
		epochs.Last = min(epochs.Last, cmp.Or(f.queriedLast, epochs.Last))
		if epochs.First = max(epochs.First, f.queriedFirst); epochs.EpochCount() < 1 {
			return aggregate.NewRoster(nil)
		}
		return f.queriedRoster.Repeat(epochs.EpochCount())
	}
	if f.queriedLast != 0 {
		shard.roster = shard.LoadRoster(epochs)
	}
	engine := query.Engine{Epoch: epochs.Last, EpochCount: epochs.EpochCount(), Schema: f.findSchema(epochs.Last), Shards: []query.Shard{shard}}
	return engine.Query(f.Context(), request)
}

func (f *fixture) requireAnswer(epochs Range, request query.Request) *query.Answer {
	f.Helper()
	answer, err := f.queryRange(epochs, request)
	testkit.RequireNoError(f, err)
	return answer
}

func TestEveryResolvedRangeCountsEachEpochOnce(t *testing.T) {
	f := newFixture(t)
	f.advance(800)
	extent := NewExtent(f.progress.Range, retentionCount*traffic.EpochDuration)
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		first := firstEpoch + traffic.Epoch(random.IntN(810)) - 10
		last := max(first, firstEpoch) + traffic.Epoch(random.IntN(800))
		epochs, isRetained := extent.Resolve(first.Start(), last.End())
		if !isRetained || epochs.First > max(first, firstEpoch) || epochs.First < first-5 || epochs.Last < min(last, f.progress.Last) || epochs.Last > last+5 {
			t.Fatalf("Resolve(%d, %d) = %v", first, last, epochs)
		}
		for _, test := range []struct {
			request          query.Request
			expectedPerEpoch int
		}{
			{query.Request{Keys: []string{"1"}}, 4},
			{query.Request{Limit: 1}, 6},
			{query.Request{Limit: 1, Region: "west", Measure: traffic.Bytes}, 3 * packetBytes},
		} {
			answer := f.requireAnswer(epochs, test.request)
			expected := float64(test.expectedPerEpoch * epochs.EpochCount())
			if actual := answer.Results[0]; answer.Partial || actual.Lower != expected || actual.Upper != expected {
				t.Fatalf("%+v over %v = %+v, partial %t, expected exactly %g", test.request, epochs, actual, answer.Partial, expected)
			}
		}
	}
}

func TestGapIsCarriedIntoRollUpsUntilLateSummaryFillsIt(t *testing.T) {
	f := newFixture(t)
	f.withheld = []traffic.Epoch{firstEpoch + 5, firstEpoch + 355, firstEpoch + 356}
	f.advance(365)
	hour := Range{firstEpoch + 2, firstEpoch + 361}
	for _, missingCount := range []int{3, 1} {
		answer := f.requireAnswer(hour, query.Request{Limit: 1})
		expectedGaps := []query.Gap{{Edge: "b", Reason: traffic.ReasonNoSummary, EpochCount: missingCount}}
		if !answer.Partial || answer.Coverage.CoveredIDs != "1" || !slices.Equal(answer.Coverage.Missing, expectedGaps) ||
			answer.Results[0].Estimate != float64(3*(720-missingCount)) {
			t.Fatalf("answer = %+v, expected %d missing epochs", answer, missingCount)
		}
		if f.requireAnswer(hour, query.Request{Region: "east"}).Partial {
			t.Error("region east is partial")
		}
		f.withheld = f.withheld[:1]
		f.updateHistory()
	}
}

func TestExpiredPeriodsAreDeleted(t *testing.T) {
	f := newFixture(t)
	f.advance(400)
	for _, step := range []struct {
		horizon                  traffic.Epoch
		retainedLevel, goneLevel level
	}{
		{firstEpoch + 2 + 360, minuteLevel, epochLevel},
		{firstEpoch + 2 + 360 + 2*traffic.EpochsPerDay, hourLevel, minuteLevel},
	} {
		u := f.startUpdate()
		testkit.RequireNoError(t, u.deleteExpired(step.horizon))
		_, err := f.queryRange(Range{firstEpoch + 2, findPeriod(step.goneLevel, firstEpoch+2).end() - 1}, query.Request{})
		if !errors.Is(err, ErrExpired) {
			t.Errorf("query at level %d = %v, expected ErrExpired", step.goneLevel, err)
		}
		f.requireAnswer(Range{firstEpoch + 2, findPeriod(step.retainedLevel, firstEpoch+2).end() - 1}, query.Request{})
	}
}

func TestCommandOfDeposedLeaderIsRefused(t *testing.T) {
	f := newFixture(t)
	var delayed []byte
	f.writer.Propose = func(ctx context.Context, command []byte) error {
		delayed = slices.Clone(command)
		return f.applyCommand(ctx, command)
	}
	f.advance(1)
	if err := f.applyCommand(t.Context(), delayed); !errors.Is(err, ErrStaleCommand) {
		t.Errorf("Apply = %v, expected ErrStaleCommand", err)
	}
}

// The region's 12,000 keys exceed its limits, so every level rounds. With true coverage of
// 96% or more, a decade of 900 keys falls below 94% with probability under 0.2%.
func TestRoundedRollUpsStayValidAndUnbiased(t *testing.T) {
	f := newFixture(t)
	f.probability = 0.1
	f.portCount = 12_000
	f.countPackets = func(port int) int { return 50_000 / (port + 1) }
	f.advance(62)
	epochs := Range{firstEpoch + 2, firstEpoch + 61}
	for _, firstPort := range []int{0, 1000, 11_000} {
		for measure, scale := range map[traffic.Measure]int{traffic.Packets: 1, traffic.Bytes: packetBytes} {
			request := query.Request{Region: "east", Measure: measure}
			for port := range 1000 {
				request.Keys = append(request.Keys, strconv.Itoa(firstPort+port))
			}
			var heldCount, estimateSum, trueSum float64
			for index, result := range f.requireAnswer(epochs, request).Results {
				expected := float64(f.countPackets(firstPort+index) * scale * epochs.EpochCount())
				estimateSum += result.Estimate
				trueSum += expected
				if result.Lower <= expected && expected <= result.Upper && result.Upper-expected < float64(30_000*scale) {
					heldCount++
				}
			}
			if heldCount < 940 || math.Abs(estimateSum/trueSum-1) > 0.06 {
				t.Errorf("ports from %d in %s: %g of 1000 intervals hold, and the sum is %g of %g", firstPort, measure, heldCount, estimateSum, trueSum)
			}
		}
	}
	// The fleet's rankings come from reduced copies, in which large keys are not rounded.
	top := f.requireAnswer(epochs, query.Request{Limit: 20}).Results[19]
	count := f.requireAnswer(epochs, query.Request{Keys: []string{"19"}}).Results[0]
	if top.Key != count.Key || math.Abs(top.Estimate-count.Estimate) > 2 || top.Upper > 1.001*count.Upper {
		t.Errorf("top has %+v, and count has %+v", top, count)
	}
}

// A key that is absent from one quiet epoch used to get the threshold of the busiest period.
func TestQuietEpochDoesNotWidenLargeKey(t *testing.T) {
	f := newFixture(t)
	f.portCount = 12_000
	f.countPackets = func(port int) int { return min(port, 1) }
	f.advance(3)
	f.countPackets = func(port int) int { return 1000 + 1_000_000/(port+1) }
	f.probability = 0.1
	f.advance(5)
	result := f.requireAnswer(Range{firstEpoch + 2, firstEpoch + 7}, query.Request{Limit: 1}).Results[0]
	if result.Key != "0" || result.Upper-result.Estimate > 1.05*2.1*math.Sqrt(9*result.Estimate) {
		t.Errorf("top = %+v, expected port 0 with the width that sampling alone gives", result)
	}
}

func TestLongerRangeNarrowsSparseKey(t *testing.T) {
	f := newFixture(t)
	f.probability = 0.02
	f.countPackets = func(int) int { return 100 }
	f.advance(362)
	previousWidth := math.Inf(1)
	for _, epochCount := range []traffic.Epoch{6, 60, 360} {
		result := f.requireAnswer(Range{firstEpoch + 2, firstEpoch + 1 + epochCount}, query.Request{Keys: []string{"0"}}).Results[0]
		width := (result.Upper - result.Lower) / float64(200*epochCount)
		if width <= 0 || width > previousWidth/2 {
			t.Errorf("the relative width over %d epochs is %g, after %g", epochCount, width, previousWidth)
		}
		previousWidth = width
	}
}

func TestShortestStepFollowsRetention(t *testing.T) {
	const last = firstEpoch + 3*traffic.EpochsPerDay
	extent := NewExtent(Range{firstEpoch, last}, retentionCount*traffic.EpochDuration)
	for first, expected := range map[traffic.Epoch]time.Duration{
		last - retentionCount: traffic.EpochDuration, last - retentionCount - 1: time.Minute, firstEpoch - 50: time.Hour,
	} {
		if actual := extent.FindShortestStep(first.Start()); actual != expected {
			t.Errorf("the step from epoch %d is %s, expected %s", first, actual, expected)
		}
	}
}

func TestEpochsWithoutEgressAreMissingAtEveryResolution(t *testing.T) {
	f := newFixture(t)
	f.egressEpochs = []traffic.Epoch{firstEpoch + 4, firstEpoch + 5, firstEpoch + 100, firstEpoch + 398}
	f.advance(400)
	for epochs, egressCount := range map[Range]int{
		{firstEpoch + 2, firstEpoch + 361}:   3,
		{firstEpoch + 2, firstEpoch + 7}:     2,
		{firstEpoch + 8, firstEpoch + 13}:    0,
		{firstEpoch + 397, firstEpoch + 399}: 1,
	} {
		answer := f.requireAnswer(epochs, query.Request{Direction: traffic.Egress, Keys: []string{"2"}})
		expected := []query.Gap{
			{Edge: "a", Reason: traffic.ReasonDirectionNotCounted, EpochCount: epochs.EpochCount() - egressCount},
			{Edge: "b", Reason: traffic.ReasonDirectionNotCounted, EpochCount: epochs.EpochCount()},
		}
		if !answer.Partial || !slices.Equal(answer.Coverage.Missing, expected) || answer.Results[0].Estimate != float64(3*egressCount) {
			t.Errorf("egress over %v = %+v, expected %d packets and the gaps %v", epochs, answer, 3*egressCount, expected)
		}
		if ingress := f.requireAnswer(epochs, query.Request{Keys: []string{"2"}}); ingress.Partial || ingress.Results[0].Estimate != float64(6*epochs.EpochCount()) {
			t.Errorf("ingress over %v = %+v, expected 6 packets in each epoch", epochs, ingress)
		}
	}
}

func TestEpochWithoutSummariesKeepsItsReasonInEgress(t *testing.T) {
	f := newFixture(t)
	f.emptyEpochs = []traffic.Epoch{firstEpoch + 3}
	for epoch := range traffic.Epoch(12) {
		f.egressEpochs = append(f.egressEpochs, firstEpoch+epoch)
	}
	f.advance(12)
	answer := f.requireAnswer(Range{firstEpoch + 2, firstEpoch + 7}, query.Request{Direction: traffic.Egress, Keys: []string{"2"}})
	if expected := (query.Gap{Edge: "a", Reason: traffic.ReasonNoSummary, EpochCount: 1}); !slices.Contains(answer.Coverage.Missing, expected) {
		t.Errorf("the gaps are %+v, expected %+v", answer.Coverage.Missing, expected)
	}
}

func TestRecordingAgainDeletesTheTablesThatItLacks(t *testing.T) {
	f := newFixture(t)
	f.emptyEpochs = []traffic.Epoch{firstEpoch + 3}
	f.advance(9)
	// Edge b has moved to the east, and late summaries have no egress.
	f.emptyEpochs = nil
	f.roster = aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "east"}})
	f.amendEdgeB()
	f.updateHistory()
	for _, p := range []period{{level: epochLevel, first: firstEpoch + 3}, findPeriod(minuteLevel, firstEpoch+3)} {
		for _, id := range []traffic.TableID{{Direction: traffic.Egress, Dimension: traffic.DstPort}, {Region: "west", Dimension: traffic.DstPort}} {
			stale, err := readTable(f.db, p, id, selectAllKeys())
			if err != nil || len(stale.coverage.Missing) > 0 || !stale.coverage.Covered.IsEmpty() {
				t.Errorf("period %+v has the table %+v with the coverage %+v, %v, expected none", p, id, stale.coverage, err)
			}
		}
	}
}

func TestEdgeWithoutEgressTrafficIsCoveredInHistory(t *testing.T) {
	f := newFixture(t)
	f.advance(12)
	epochs := Range{firstEpoch + 2, firstEpoch + 7}
	roster := aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "west", Directions: traffic.IngressOnly}})
	engine := query.Engine{Epoch: epochs.Last, EpochCount: epochs.EpochCount(), Schema: testSchema, Shards: []query.Shard{newTestShard(f.db, roster, epochs)}}
	answer, err := engine.Query(t.Context(), query.Request{Direction: traffic.Egress, Dimension: traffic.DstPort})
	testkit.RequireNoError(t, err)
	if coverage := answer.Coverage; coverage.CoveredIDs != "2" || len(coverage.Missing) != 1 || coverage.CoveredEdgeEpochCount != 6 {
		t.Errorf("coverage = %+v, expected edge b alone", coverage)
	}
}
