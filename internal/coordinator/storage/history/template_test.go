package history

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// stoppedFixture is a shard that has recorded three epochs, and has no summary in those of outage apart from delivered.
type stoppedFixture struct {
	*lateFixture
	outage    Range
	delivered []traffic.Epoch
	// senders have the summaries of the other epochs.
	senders []uint32
	// loadCount counts the epochs that the writer has loaded.
	loadCount int
}

func newStoppedFixture(t *testing.T, edges []traffic.Edge, outageEpochCount traffic.Epoch, hasTemplates bool) *stoppedFixture {
	f := &stoppedFixture{lateFixture: newLateFixture(t), senders: []uint32{1, 2}, outage: Range{firstEpoch + 3, firstEpoch + 2 + outageEpochCount}}
	f.roster = aggregate.NewRoster(edges)
	f.queriedRoster, f.progress.BillingZone = f.roster, time.UTC
	if f.setBudget(math.MaxInt64/2, math.MaxInt64/2); hasTemplates {
		f.progress.Policy.HasOneRoster = func(Range) bool { return true }
	}
	f.advance(3)
	f.loadOwnEpoch = func(ctx context.Context, epoch traffic.Epoch) (Source, error) {
		if f.loadCount++; f.hasSummaries(epoch) && epoch >= f.progress.Cutoff {
			return f.loadEpoch(ctx, epoch)
		}
		estimateLoad := func(id traffic.EdgeID, _ traffic.Direction) coverage.Load {
			return coverage.NewLoad(float64(10*id), float64(1000*id))
		}
		return aggregate.New(aggregate.Config{Epoch: epoch, Schema: f.findSchema(epoch), Roster: f.roster, EstimateLoad: estimateLoad}), nil
	}
	f.loadEpochForQuery = f.loadOwnEpoch
	return f
}

func (f *stoppedFixture) hasSummaries(epoch traffic.Epoch) bool {
	return epoch < f.outage.First || epoch > f.outage.Last || slices.Contains(f.delivered, epoch)
}

// recordUntil lets the writer catch up with last and cutoff, and returns its number of jobs.
func (f *stoppedFixture) recordUntil(last, cutoff traffic.Epoch) (jobCount int) {
	f.progress.Last, f.progress.Cutoff, f.progress.Feed = last, cutoff, f.lateEntries
	for epoch := max(firstEpoch, cutoff); epoch <= last; epoch++ {
		if f.hasSummaries(epoch) {
			f.progress.Feed = f.progress.Feed.Put(feed.Entry{Epoch: epoch, Stored: roaring.BitmapOf(f.senders...), Conflicts: roaring.New()})
		}
	}
	for idleCount := 0; idleCount < 2; jobCount++ {
		didWork, err := f.runJob(f.db)
		testkit.RequireNoError(f, err)
		idleCount += convertToBit(!didWork)
	}
	return jobCount
}

// The retention cutoff stays before an outage, since it follows the monotonic clock and the stored epochs.
func TestCostOfAnOutageDoesNotGrowWithItsEdgesTimesItsEpochs(t *testing.T) {
	edges := listFleet(1000)
	const epochCount = 3 * traffic.EpochsPerDay
	f := newStoppedFixture(t, edges, epochCount, true)
	const liveEpochCount, maxEpochBytes = 100, 100
	initialBytes := f.countStoredBytes()
	jobCount := f.recordUntil(f.outage.Last-liveEpochCount, firstEpoch)
	if jobCount > 100 || f.loadCount > 20 {
		t.Errorf("three days took %d jobs and %d loads of an epoch, expected at most 100 and 20", jobCount, f.loadCount)
	}
	for f.progress.Last < f.outage.Last {
		f.recordUntil(f.progress.Last+1, firstEpoch)
	}
	if addedBytes := f.countStoredBytes() - initialBytes; addedBytes > int64(epochCount*maxEpochBytes) {
		t.Errorf("%d epochs took %d bytes, expected at most %d each", epochCount, addedBytes, maxEpochBytes)
	}
	missing := f.requireAnswer(f.outage, query.Request{Dimension: traffic.Customer, Keys: []string{"none"}}).Coverage.Missing
	if expected := (query.Gap{Edge: "a", Reason: traffic.ReasonNoSummary, EpochCount: int(epochCount)}); len(missing) != len(edges) || missing[0] != expected {
		t.Errorf("the outage has %d gaps from %+v on, expected %d like %+v", len(missing), missing[0], len(edges), expected)
	}
}

func TestTemplatesChangeNoAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("records 800 epochs several times")
	}
	edges := []traffic.Edge{
		{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "west", Directions: traffic.IngressOnly},
		{ID: 3, Name: "c", Region: "north"}, {ID: 4, Name: "d", Region: "north", Directions: traffic.IngressOnly},
	}
	const last = firstEpoch + 830
	actual, expected := newStoppedFixture(t, edges, 800, true), newStoppedFixture(t, edges, 800, false)
	random := rand.New(rand.NewPCG(1, 2))
	for _, step := range []struct {
		name   string
		change func(*stoppedFixture)
	}{
		{"the outage", func(f *stoppedFixture) { f.recordUntil(last, firstEpoch) }},
		{"summaries within it", func(f *stoppedFixture) {
			f.delivered = []traffic.Epoch{firstEpoch + 100, firstEpoch + 101, firstEpoch + 700}
			f.recordUntil(last, firstEpoch)
		}},
		{"a late enrollment", func(f *stoppedFixture) {
			added := traffic.Edge{ID: 5, Name: "e", Region: "north"}
			f.roster = aggregate.NewRoster(append(slices.Clone(edges), added))
			f.queriedRoster, f.progress.AmendmentVersion = f.roster, 7
			f.progress.ListLateEdges = func(epochs Range, version uint64) []aggregate.Membership {
				return []aggregate.Membership{{Edge: added, EpochCount: epochs.EpochCount()}}[:convertToBit(version < 7)]
			}
		}},
		{"its record", func(f *stoppedFixture) { f.recordUntil(last, firstEpoch) }},
		{"a late summary", func(f *stoppedFixture) {
			f.addLateSummary(firstEpoch+400, 2)
			f.recordUntil(last, last-retentionCount)
		}},
	} {
		step.change(actual)
		step.change(expected)
		for range 100 {
			length := []traffic.Epoch{1, 6, 30, 360}[random.IntN(4)]
			first := max((firstEpoch+traffic.Epoch(random.IntN(830)))/length*length, firstEpoch)
			epochs := Range{first, min(first/length*length+length*traffic.Epoch(1+random.IntN(3))-1, last)}
			request := query.Request{
				Dimension: traffic.Customer, Region: []string{"", "west", "north"}[random.IntN(3)], Direction: traffic.Direction(random.IntN(2)),
				Keys: []string{"none"}[:random.IntN(2)],
			}
			describe := func(f *stoppedFixture) string {
				answer, err := f.queryRange(epochs, request)
				if err != nil {
					return err.Error()
				}
				return fmt.Sprintf("%+v %+v", answer.Results, answer.Coverage)
			}
			if actual, expected := describe(actual), describe(expected); actual != expected {
				t.Fatalf("after %s, %+v over %v is\n%s, expected\n%s", step.name, request, epochs, actual, expected)
			}
		}
	}
}

func TestTemplateExpiresWithTheArchive(t *testing.T) {
	f := newStoppedFixture(t, testRoster.ListEdges(aggregate.Scope{}), 800, true)
	f.recordUntil(f.outage.Last, firstEpoch)
	for _, age := range []traffic.Epoch{levels[archiveLevel].retention, levels[archiveLevel].retention + 2*traffic.EpochsPerDay} {
		testkit.RequireNoError(t, f.startUpdate().deleteExpired(f.outage.Last+age))
		if isDeleted, err := hasNoPeriod(f.db, templateLevel, Range{0, math.MaxInt64 - 1}); err != nil || isDeleted != (age > levels[archiveLevel].retention) {
			t.Errorf("at an age of %d epochs, the template is deleted: %t, %v", age, isDeleted, err)
		}
	}
}
