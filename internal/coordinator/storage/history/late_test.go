package history

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var errInterrupted = errors.New("the test interrupted the writer")

// lateFixture adds late summaries to a fixture.
type lateFixture struct{ *fixture }

func newLateFixture(t *testing.T) *lateFixture { return &lateFixture{newCustomerFixture(t)} }

func (f *lateFixture) addLateSummary(epoch traffic.Epoch, edge traffic.EdgeID) {
	entry := f.lateEntries.Find(epoch)
	entry.Stored = roaring.Or(entry.Stored, roaring.BitmapOf(uint32(edge)))
	f.lateEntries = f.lateEntries.Put(entry)
}

// compactMinutes deletes, as the store does, the late summaries of each recorded minute that isSelected accepts.
func (f *lateFixture) compactMinutes(isSelected func() bool) {
	for unit := range ScanUnits(f.lateEntries, f.progress.Cutoff) {
		isRecorded, err := unit.IsRecorded(f.db)
		if testkit.RequireNoError(f, err); !isRecorded || !isSelected() {
			continue
		}
		for entry := range unit.Entries.All() {
			emptied := feed.NewEntry(entry.Epoch)
			emptied.CompactedRevision = entry.Revision()
			f.lateEntries = f.lateEntries.Put(emptied)
		}
	}
}

// updateLate runs a new writer, which fails after commandCount commands unless that is negative.
func (f *lateFixture) updateLate(commandCount int) {
	defer func(previous *Writer) { f.writer = previous }(f.writer)
	f.writer = &Writer{Random: f.writer.Random, Propose: func(ctx context.Context, command []byte) error {
		if err := f.applyCommand(ctx, command); err != nil || commandCount != 0 {
			commandCount--
			return err
		}
		return errInterrupted
	}}
	f.progress.Feed = f.buildFeed()
	if err := f.runJobs(); !errors.Is(err, errInterrupted) {
		testkit.RequireNoError(f, err)
	}
}

// expectExact checks that an answer has the 6 packets of each summary that it covers, and returns their number.
func (f *lateFixture) expectExact(epochs Range, request query.Request) (coveredCount int) {
	f.Helper()
	request.Dimension = traffic.Customer
	answer := f.requireAnswer(epochs, request)
	coverage := answer.Coverage
	expected := float64(6 * coverage.CoveredEdgeEpochCount)
	if answer.Total != expected || expected > 0 && (answer.Results[0].Lower != expected || answer.Results[0].Upper != expected) ||
		answer.Partial != (coverage.CoveredEdgeEpochCount < coverage.ExpectedEdgeEpochCount) || answer.Partial != (coverage.EstimatedTrafficShare < 1) {
		f.Fatalf("%+v over %v = %+v, expected %g packets", request, epochs, answer, expected)
	}
	return coverage.CoveredEdgeEpochCount
}

func TestLateSummariesAreCountedOnceAtEveryResolution(t *testing.T) { checkLateSummaries(t, false) }

func TestCompactedLateSummariesAreCountedOnce(t *testing.T) { checkLateSummaries(t, true) }

func checkLateSummaries(t *testing.T, compacts bool) {
	type summaryID struct {
		epoch traffic.Epoch
		edge  traffic.EdgeID
	}
	f := newLateFixture(t)
	var pending []summaryID
	for epoch := firstEpoch; epoch < firstEpoch+420; epoch++ {
		if pending = append(pending, summaryID{epoch, 2}); epoch%50 < 10 {
			f.emptyEpochs, pending = append(f.emptyEpochs, epoch), append(pending, summaryID{epoch, 1})
		}
		f.withheld = append(f.withheld, epoch)
	}
	f.advance(420 + retentionCount + 1)
	extent := NewExtent(f.progress.Range, retentionCount*traffic.EpochDuration)
	random := rand.New(rand.NewPCG(5, 6))
	random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
	for round := 0; len(pending) > 0; round++ {
		arrivedCount := min(len(pending), 1+random.IntN(120))
		for _, id := range pending[:arrivedCount] {
			f.addLateSummary(id.epoch, id.edge)
		}
		pending = pending[arrivedCount:]
		isInterrupted := round%2 == 0 && len(pending) > 0
		if f.updateLate(random.IntN(80)); !isInterrupted {
			f.updateLate(-1)
		}
		f.compactMinutes(func() bool { return compacts && random.IntN(3) > 0 })
		// The second range is read from single epochs.
		ranges := []Range{f.progress.Range, {f.progress.Cutoff - 10, f.progress.Cutoff - 8}}
		for range 10 {
			first := firstEpoch + traffic.Epoch(random.IntN(430))
			epochs, _ := extent.Resolve(first.Start(), (first + traffic.Epoch(random.IntN(400))).End())
			ranges = append(ranges, epochs)
		}
		for _, epochs := range ranges {
			for _, request := range []query.Request{{Limit: 1}, {Keys: []string{"none"}}, {Limit: 1, Region: "west"}} {
				expected := 2 * epochs.EpochCount()
				if request.Region != "" {
					expected /= 2
				}
				for _, id := range pending {
					if epochs.First <= id.epoch && id.epoch <= epochs.Last && (request.Region == "" || id.edge == 2) {
						expected--
					}
				}
				if actual := f.expectExact(epochs, request); actual > expected || actual < expected && !isInterrupted {
					t.Fatalf("in round %d, %+v over %v covers %d summaries, expected %d", round, request, epochs, actual, expected)
				}
			}
		}
	}
}

func TestLateEgressIsCountedWhereNoOtherEdgeHasAny(t *testing.T) {
	f := newLateFixture(t)
	f.roster = aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "west", Directions: traffic.IngressOnly}})
	f.queriedRoster = f.roster
	f.loadOwnEpoch = func(_ context.Context, epoch traffic.Epoch) (Source, error) {
		return f.mergeSummaries(epoch, f.roster, []traffic.EdgeID{2}), nil
	}
	for epoch := range traffic.Epoch(100) {
		f.withheld = append(f.withheld, firstEpoch+epoch)
	}
	f.advance(100)
	minute := FindMinute(firstHour)
	for epoch := minute.First; epoch <= minute.Last; epoch++ {
		f.egressEpochs = append(f.egressEpochs, epoch)
		f.addLateSummary(epoch, 1)
		f.updateLate(-1)
		f.compactMinutes(func() bool { return epoch == minute.First+3 })
		answer := f.requireAnswer(minute, query.Request{Direction: traffic.Egress, Dimension: traffic.Customer})
		if expected := float64(6 * len(f.egressEpochs)); answer.Total != expected || answer.Partial != (epoch < minute.Last) {
			t.Fatalf("egress is %+v, expected %g packets", answer, expected)
		}
	}
}

func TestLateSummariesOfLateEnrollmentAreCounted(t *testing.T) {
	f := newLateFixture(t)
	f.roster = aggregate.NewRoster(testRoster.ListEdges(aggregate.Scope{Edge: "a"}))
	f.advance(100)
	f.amendEdgeB()
	minute := FindMinute(firstHour)
	for epoch := minute.First; epoch <= minute.Last; epoch++ {
		f.addLateSummary(epoch, 2)
		f.updateLate(-1)
		for region, otherCount := range map[string]int{"": 6, "west": 0} {
			if actual := f.expectExact(minute, query.Request{Region: region}); actual != otherCount+f.lateEntries.Len() {
				t.Fatalf("region %q covers %d summaries after %d late ones", region, actual, f.lateEntries.Len())
			}
		}
	}
}

// Edge b lacks the epochs 3 to 5, sends 4 late, and leaves 5, which edge a sends late.
func TestLateSummaryAndLeaveEachCloseOneGap(t *testing.T) {
	f := newLateFixture(t)
	f.withheld, f.emptyEpochs = []traffic.Epoch{firstHour + 3, firstHour + 4, firstHour + 5}, []traffic.Epoch{firstHour + 5}
	f.advance(100)
	f.addLateSummary(firstHour+4, 2)
	f.addLateSummary(firstHour+5, 1)
	f.updateLate(-1)
	f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
		if epochs.Last < firstHour+5 {
			return nil
		}
		return []aggregate.Membership{{Edge: testRoster.ListEdges(aggregate.Scope{Edge: "b"})[0], EpochCount: -1}}
	}
	expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNoSummary, EpochCount: 1}}
	if missing := f.requireAnswer(FindMinute(firstHour), query.Request{Dimension: traffic.Customer}).Coverage.Missing; !slices.Equal(missing, expected) {
		t.Errorf("missing is %v, expected %v", missing, expected)
	}
}

func TestAmendmentAfterLateSummariesLeavesThemCovered(t *testing.T) {
	edge := testRoster.ListEdges(aggregate.Scope{Edge: "b"})[0]
	ingressOnly, moved := edge, edge
	ingressOnly.Directions, moved.Region = traffic.IngressOnly, "north"
	for name, former := range map[string]traffic.Edge{"directions": ingressOnly, "region": moved} {
		f := newLateFixture(t)
		f.withheld = []traffic.Epoch{firstHour + 4, firstHour + 5}
		f.advance(100)
		f.addLateSummary(firstHour+5, 2)
		f.updateLate(-1)
		f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
			return []aggregate.Membership{{Edge: former, EpochCount: epochs.EpochCount(), IsReplaced: true}, {Edge: edge, EpochCount: epochs.EpochCount()}}
		}
		if actual := f.expectExact(FindMinute(firstHour), query.Request{}); actual != 11 {
			t.Errorf("after a change of the %s, the minute covers %d summaries, expected 11", name, actual)
		}
	}
}

func TestLateTablesExpireWithTheirPeriods(t *testing.T) {
	f := newLateFixture(t)
	f.withheld = []traffic.Epoch{firstHour + 70}
	f.advance(100)
	f.addLateSummary(firstHour+70, 2)
	f.updateLate(-1)
	u := f.startUpdate()
	f.progress.Cutoff = firstHour + 90*traffic.EpochsPerDay
	actual, err := f.progress.limitHorizon(f.db, u.index, f.progress.Cutoff)
	if expected := firstHour + 66 + 2*traffic.EpochsPerDay; actual != expected || err != nil {
		t.Errorf("while the late summary is stored, the horizon can reach %d, expected %d", actual, expected)
	}
	for step, isStored := range []bool{true, false} {
		for l := range dayLevel {
			if first, err := findFirstStored(f.db, l|lateFlag); err != nil || first <= firstHour+70 != isStored {
				t.Errorf("in step %d, the first late period of level %d is %d, with the error %v", step, l, first, err)
			}
		}
		testkit.RequireNoError(t, u.deleteExpired(firstHour+90*traffic.EpochsPerDay))
	}
}

// countingReader counts the reads of single keys.
type countingReader struct {
	pebble.Reader
	readCount int
}

func (r *countingReader) Get(key []byte) ([]byte, io.Closer, error) {
	r.readCount++
	return r.Reader.Get(key)
}

func TestIdleUpdateDoesNotReadAllOfHistory(t *testing.T) {
	f := newFixture(t)
	for epoch := range traffic.Epoch(800) {
		f.emptyEpochs = append(f.emptyEpochs, firstEpoch+epoch)
	}
	f.progress.Last += 800
	f.updateHistory()
	reader := &countingReader{Reader: f.db}
	if didWork, err := f.runJob(reader); didWork || err != nil || reader.readCount > 5 {
		t.Errorf("Update() = %t, %v after %d reads, expected no work and at most 5", didWork, err, reader.readCount)
	}
}

// A restored shard has an empty record of each lost epoch, which a refill then replaces one by one.
func TestRefilledEpochDoesNotRereadEveryLaterEpoch(t *testing.T) {
	const epochCount, refilledCount = 800, 20
	f := newFixture(t)
	for epoch := range traffic.Epoch(epochCount) {
		f.emptyEpochs = append(f.emptyEpochs, firstEpoch+epoch)
	}
	f.progress.Last += epochCount
	f.updateHistory()
	f.emptyEpochs = f.emptyEpochs[refilledCount:]
	f.progress.Feed = f.buildFeed()
	f.planJobs(f.db) // The revisions settle.
	reader, jobCount := &countingReader{Reader: f.db}, 0
	for didWork := true; didWork; jobCount++ {
		var err error
		didWork, err = f.runJob(reader)
		testkit.RequireNoError(t, err)
	}
	if jobCount <= refilledCount || reader.readCount > jobCount*epochCount/2 {
		t.Errorf("%d jobs took %d reads, expected over %d jobs with at most %d each", jobCount, reader.readCount, refilledCount, epochCount/2)
	}
}

func TestGapThatLateSummariesLeaveHasItsOwnReason(t *testing.T) {
	f := newLateFixture(t)
	// Edge b counts no egress, and lacks two summaries at the start of a minute.
	minute := FindMinute(firstEpoch + 2)
	f.withheld = []traffic.Epoch{minute.First, minute.First + 1}
	for epoch := minute.First; epoch <= minute.Last; epoch++ {
		f.egressEpochs = append(f.egressEpochs, epoch)
	}
	f.advance(8 + retentionCount + 1)
	expectReason := func(expected traffic.Reason, absentCount int) {
		t.Helper()
		reasons := coverage.FormatReasonCounts(map[traffic.Reason]int{traffic.ReasonNoSummary: absentCount, traffic.ReasonDirectionNotCounted: 6 - absentCount})
		// A ranking reads the minute, and a count its epochs.
		for _, request := range []query.Request{{Limit: 1}, {Keys: []string{"none"}}} {
			request.Dimension, request.Direction = traffic.Customer, traffic.Egress
			if missing := f.requireAnswer(minute, request).Coverage.Missing; !slices.Equal(missing, []query.Gap{{Edge: "b", Reason: expected, EpochCount: 6, Reasons: reasons}}) {
				t.Errorf("%+v: the gaps are %+v, expected 6 epochs of edge b with the reason %s and %q", request, missing, expected, reasons)
			}
		}
	}
	for index, epoch := range f.withheld {
		expectReason(traffic.ReasonNoSummary, len(f.withheld)-index)
		f.addLateSummary(epoch, 2)
		f.updateLate(-1)
	}
	expectReason(traffic.ReasonDirectionNotCounted, 0)
}
