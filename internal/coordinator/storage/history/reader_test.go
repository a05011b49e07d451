package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// expectTotal checks that the answer counts both edges in coveredCount epochs, and names them for the others.
func (f *fixture) expectTotal(epochs Range, request query.Request, coveredCount int, reason traffic.Reason) {
	f.Helper()
	const packetsPerEpoch = 12
	var expected []query.Gap
	if missingCount := epochs.EpochCount() - coveredCount; missingCount > 0 {
		expected = []query.Gap{{Edge: "a", Reason: reason, EpochCount: missingCount}, {Edge: "b", Reason: reason, EpochCount: missingCount}}
	}
	answer := f.requireAnswer(epochs, request)
	if answer.Total != float64(packetsPerEpoch*coveredCount) || answer.Partial != (expected != nil) || !slices.Equal(answer.Coverage.Missing, expected) {
		f.Errorf("answer over %v is %+v, expected %d covered epochs and missing %v", epochs, answer, coveredCount, expected)
	}
}

func TestRangeIncludesEpochsThatAreNotRecordedYet(t *testing.T) {
	f := newFixture(t)
	f.expectTotal(Range{firstEpoch, firstEpoch}, query.Request{}, 1, "")
	f.advance(10)
	for _, request := range []query.Request{{}, {Keys: []string{"2"}}} {
		epochs := Range{firstEpoch, f.progress.Last + maxLiveEpochCount}
		f.expectTotal(epochs, request, epochs.EpochCount(), "")
		if actual, expected := f.requireAnswer(epochs, request).Results[0], float64(6*epochs.EpochCount()); actual.Lower != expected || actual.Upper != expected {
			t.Errorf("result is %+v, expected exactly %g", actual, expected)
		}
		epochs.Last++
		f.expectTotal(epochs, request, 10, traffic.ReasonNotRecorded)
	}
}

func TestHistoryExtendsBackToEarlierFirstEpoch(t *testing.T) {
	f := newFixture(t)
	f.advance(10)
	f.progress.First -= 5
	f.expectTotal(f.progress.Range, query.Request{}, 10, traffic.ReasonNotRecorded)
	f.updateHistory()
	f.expectTotal(f.progress.Range, query.Request{}, 15, "")
	f.advance(100)
	// By now, only the minutes are retained.
	f.expectTotal(Range{f.progress.First, firstEpoch + 7}, query.Request{}, 13, "")
}

func TestEpochsUnderAnotherCustomerMapAreMismatched(t *testing.T) {
	f := newFixture(t)
	f.findSchema = func(epoch traffic.Epoch) sketch.Schema {
		schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.DstPort, traffic.Customer}}
		if firstEpoch+3 <= epoch && epoch <= firstEpoch+5 {
			schema.CustomerMapDigest = 1
		}
		return schema
	}
	f.advance(20)
	epochs := f.progress.Range
	customers := query.Request{Dimension: traffic.Customer}
	f.expectTotal(epochs, customers, 17, traffic.ReasonConfigurationMismatch)
	f.expectTotal(epochs, query.Request{}, 20, "")
	// This writer does not know of the mismatch. Once it has deleted the epochs, the whole minute is left out, also from its hour.
	f.advance(400)
	f.expectTotal(epochs, customers, 14, traffic.ReasonConfigurationMismatch)
	f.expectTotal(Range{firstEpoch + 2, firstEpoch + 361}, customers, 354, traffic.ReasonConfigurationMismatch)
}

// rosterWithoutB is testRoster before edge b's enrollment, or after its leave.
var rosterWithoutB = aggregate.NewRoster(testRoster.ListEdges(aggregate.Scope{})[:1])

// amendEdgeB makes edge b late in every epoch that has been recorded.
func (f *fixture) amendEdgeB() {
	f.progress.AmendmentVersion = 7
	f.progress.ListLateEdges = func(epochs Range, amendmentVersion uint64) []aggregate.Membership {
		if amendmentVersion >= f.progress.AmendmentVersion {
			return nil
		}
		return []aggregate.Membership{{Edge: testRoster.ListEdges(aggregate.Scope{})[1], EpochCount: epochs.EpochCount()}}
	}
}

// An epoch that is recorded again in several commands has new tables before it has its new marker.
func TestLateEdgeThatTheTablesCountIsNotMissing(t *testing.T) {
	f := newFixture(t)
	f.advance(4)
	f.amendEdgeB()
	f.expectTotal(Range{firstEpoch + 2, firstEpoch + 3}, query.Request{}, 2, "")
}

func TestLateEnrollmentAddsToTheEdgesOtherGaps(t *testing.T) {
	f := newFixture(t)
	f.roster = rosterWithoutB
	f.advance(2)
	f.roster, f.progress.AmendmentVersion, f.withheld = testRoster, 7, []traffic.Epoch{firstEpoch + 2}
	f.advance(2)
	f.amendEdgeB()
	if gaps := f.requireAnswer(f.progress.Range, query.Request{}).Coverage.Missing; len(gaps) != 1 || gaps[0].EpochCount != 3 {
		t.Errorf("missing is %+v, expected edge b in 3 epochs", gaps)
	}
}

func TestEdgeThatLeftLateIsNotMissing(t *testing.T) {
	f := newFixture(t)
	f.withheld = []traffic.Epoch{firstEpoch, firstEpoch + 1}
	f.advance(2)
	f.queriedRoster = rosterWithoutB
	f.amendEdgeB()
	if answer := f.requireAnswer(f.progress.Range, query.Request{}); answer.Partial || answer.Coverage.CoveredEdgeEpochCount != 2 {
		t.Errorf("the coverage is %+v, expected edge a alone in 2 epochs", answer.Coverage)
	}
}

// Clocks that are ahead record epochs that have not begun, so the catalog does not know a later change as late.
func TestEpochWithoutSummariesFollowsTheCurrentRoster(t *testing.T) {
	for _, rosters := range [][2]*aggregate.Roster{{rosterWithoutB, testRoster}, {testRoster, rosterWithoutB}} {
		f := newFixture(t)
		f.roster, f.queriedRoster, f.emptyEpochs = rosters[0], rosters[1], []traffic.Epoch{firstEpoch}
		f.advance(1)
		coverage := f.requireAnswer(f.progress.Range, query.Request{}).Coverage
		if expectedCount := len(rosters[1].ListEdges(aggregate.Scope{})); len(coverage.Missing) != expectedCount || coverage.CoveredEdgeEpochCount != 0 {
			t.Errorf("the coverage is %+v, expected %d missing edges and no other", coverage, expectedCount)
		}
	}
}

func TestLateEnrollmentIsMissingUntilItsEpochIsRecordedAgain(t *testing.T) {
	f := newFixture(t)
	f.roster = rosterWithoutB
	f.advance(30)
	// The amendment covers every epoch, but only the summaries from the cutoff on remain.
	f.roster = testRoster
	f.amendEdgeB()
	for _, expectedCount := range []int{30, 30 - retentionCount - 1} {
		gaps := f.requireAnswer(f.progress.Range, query.Request{Region: "west"}).Coverage.Missing
		if expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNotRecorded, EpochCount: expectedCount}}; !slices.Equal(gaps, expected) {
			t.Errorf("missing is %v, expected %v", gaps, expected)
		}
		f.updateHistory()
	}
}

func TestUnalignedRangeIsAsPreciseAsAlignedOne(t *testing.T) {
	const keyCount = 9000
	f := newFixture(t)
	f.portCount = keyCount
	f.countPackets = func(port int) int { return 1 + port%7 }
	f.advance(33)
	for offset := range traffic.Epoch(2) {
		results := f.requireAnswer(Range{firstEpoch + 2 + offset, firstEpoch + 31 + offset}, query.Request{Limit: keyCount}).Results
		if len(results) != keyCount || slices.ContainsFunc(results, func(result query.Result) bool { return result.Lower != result.Upper }) {
			t.Errorf("offset %d: %d rows, the last of which is %+v, expected %d exact ones", offset, len(results), results[len(results)-1], keyCount)
		}
	}
}

func TestLateMoveLeavesOutOnlyItsMinuteOfAnHour(t *testing.T) {
	f := newFixture(t)
	f.advance(500)
	const movedEpoch = firstHour + 100
	f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
		if epochs.Last < movedEpoch || epochs.First > movedEpoch {
			return nil
		}
		return []aggregate.Membership{
			{Edge: traffic.Edge{ID: 2, Name: "b", Region: "west"}, EpochCount: 1, IsReplaced: true},
			{Edge: traffic.Edge{ID: 2, Name: "b", Region: "north"}, EpochCount: 1},
		}
	}
	if missing := f.requireAnswer(Range{firstHour, firstHour + 359}, query.Request{Region: "west"}).Coverage.Missing; len(missing) != 1 || missing[0].EpochCount != 6 {
		t.Errorf("missing is %v, expected edge b in 6 epochs", missing)
	}
}

func TestKnownBugLateMoveLeavesOutTheFormerRegion(t *testing.T) {
	f := newFixture(t)
	f.advance(4)
	// The records have edge b in the west.
	f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
		return []aggregate.Membership{
			{Edge: traffic.Edge{ID: 2, Name: "b", Region: "west"}, EpochCount: epochs.EpochCount(), IsReplaced: true},
			{Edge: traffic.Edge{ID: 2, Name: "b", Region: "north"}, EpochCount: epochs.EpochCount()},
		}
	}
	f.expectTotal(f.progress.Range, query.Request{}, 4, "")
	if answer := f.requireAnswer(f.progress.Range, query.Request{Region: "west"}); !answer.Partial || answer.Total != 0 {
		t.Errorf("the west has %+v, expected a partial answer that counts no missing edge", answer)
	}
	if answer := f.requireAnswer(f.progress.Range, query.Request{Region: "east"}); answer.Partial {
		t.Errorf("the east has %+v, expected a complete answer", answer)
	}
}

func TestLateMoveKeepsTheOtherEdgesOfTheNewRegion(t *testing.T) {
	f := newFixture(t)
	f.advance(4)
	recorded := f.requireAnswer(f.progress.Range, query.Request{Region: "east"})
	edges := slices.Clone(testRoster.ListEdges(aggregate.Scope{}))
	former := edges[1]
	edges[1].Region = "east"
	f.queriedRoster = aggregate.NewRoster(edges)
	f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
		return []aggregate.Membership{{Edge: former, EpochCount: epochs.EpochCount(), IsReplaced: true}, {Edge: edges[1], EpochCount: epochs.EpochCount()}}
	}
	answer := f.requireAnswer(f.progress.Range, query.Request{Region: "east"})
	if expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNotRecorded, EpochCount: 4}}; recorded.Total == 0 || answer.Total != recorded.Total || !slices.Equal(answer.Coverage.Missing, expected) {
		t.Errorf("the east has %g packets and lacks %+v, expected %g and %+v", answer.Total, answer.Coverage.Missing, recorded.Total, expected)
	}
}

// The two shards have the same 20,000 equal keys, of which a reduced table keeps few, at inflated estimates.
func TestRankingOfSeveralShardsIsFull(t *testing.T) {
	const limit = 20
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.SrcPrefix}}
	engine := query.Engine{Epoch: firstEpoch, EpochCount: 1, Schema: schema, RankingCache: new(query.RankingCache)}
	var summaries []query.Shard
	for index, edge := range testRoster.ListEdges(aggregate.Scope{}) {
		f := newFixture(t)
		f.writer.Random = rand.New(rand.NewPCG(uint64(index), 0))
		f.roster, f.portCount = aggregate.NewRoster([]traffic.Edge{edge}), 20_000
		f.countPackets = func(port int) int { return 1 + max(3-port, 0) }
		f.findSchema = func(traffic.Epoch) sketch.Schema { return schema }
		f.advance(1)
		engine.Shards = append(engine.Shards, newTestShard(f.db, f.roster, f.progress.Range))
		summaries = append(summaries, query.LocalShard{Source: f.mergeSummaries(firstEpoch, f.roster, []traffic.EdgeID{1, 2})})
	}
	request := query.Request{Dimension: traffic.SrcPrefix, Limit: limit}
	answer, err := engine.Query(t.Context(), request)
	if err != nil || len(answer.Results) != limit {
		t.Errorf("the range's answer is %+v with the error %v, expected %d rows", answer, err, limit)
	}
	// The summaries of the same epoch have the same revisions, and another ranking.
	engine.EpochCount, engine.Shards = 0, summaries
	answer, err = engine.Query(t.Context(), request)
	if err != nil || len(answer.Results) != limit || answer.Results[0].Estimate != 8 || answer.Results[2].Estimate != 4 {
		t.Errorf("the epoch's answer is %+v with the error %v, expected %d rows that start with 8, 6 and 4", answer, err, limit)
	}
}

func TestBackdatedEnrollmentDelaysNoChangedEpoch(t *testing.T) {
	f := newFixture(t)
	f.withheld = []traffic.Epoch{firstEpoch + 1}
	f.advance(3)
	recorded := f.progress.Range
	f.withheld = nil
	f.progress.Feed = f.buildFeed()
	f.planJobs(f.db)
	f.progress.First, f.progress.Cutoff = firstEpoch-30*traffic.EpochsPerDay, 0
	_, err := f.runJob(f.db)
	testkit.RequireNoError(t, err)
	f.expectTotal(recorded, query.Request{}, 3, "")
	if actual, expected := f.progress.findFirstNeededEpoch(), f.progress.Last-traffic.EpochsPerDay; actual != expected {
		t.Errorf("history grows back to epoch %d, expected %d", actual, expected)
	}
}
