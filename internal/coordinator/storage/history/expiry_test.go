package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// expireUntil deletes what is past retention at horizon, and returns the number of periods of each level that remain.
func (f *fixture) expireUntil(horizon traffic.Epoch) (periodCounts [dayLevel]int) {
	u := f.startUpdate()
	testkit.RequireNoError(f, u.deleteExpired(horizon))
	for l := range dayLevel {
		for p := findPeriod(l, firstEpoch); p.first <= f.progress.Last; p.first = p.end() {
			if marker, _ := readMarker(f.db, p); marker != nil {
				periodCounts[l]++
			}
		}
	}
	return periodCounts
}

// The late change applies from within one minute to within the second after it.
func TestGapOfALateChangeDoesNotGrowWithExpiry(t *testing.T) {
	late, hour := Range{firstHour + 4, firstHour + 13}, Range{firstHour, firstHour + 359}
	for _, request := range []query.Request{{Dimension: traffic.Customer}, {Dimension: traffic.Customer, Region: "west"}} {
		f := newFixture(t)
		f.findSchema = func(epoch traffic.Epoch) sketch.Schema {
			schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer}}
			if request.Region == "" && late.First <= epoch && epoch <= late.Last {
				schema.CustomerMapDigest = 1
			}
			return schema
		}
		f.advance(int(late.Last-firstEpoch) + 1 + retentionCount)
		f.progress.HasCustomerMap = func(_ Range, digest uint64) bool { return digest == 0 }
		f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
			epochCount := Range{max(epochs.First, late.First), min(epochs.Last, late.Last)}.EpochCount()
			if request.Region == "" || epochCount < 1 {
				return nil
			}
			moved := traffic.Edge{ID: 3, Name: "c", Region: "west"}
			return []aggregate.Membership{{Edge: moved, EpochCount: epochCount, IsReplaced: true}, {Edge: traffic.Edge{ID: 3, Name: "c"}, EpochCount: epochCount}}
		}
		f.progress.Last++ // The change is known only once its epochs are past the cutoff.
		f.advance(400)
		for _, step := range []struct {
			ageDays        traffic.Epoch
			expectedCounts [dayLevel]int
		}{{3, [...]int{12, 60, 2, 15}}, {40, [...]int{12, 60, 0, 15}}, {70, [dayLevel]int{}}} {
			if actual := f.expireUntil(firstHour + step.ageDays*traffic.EpochsPerDay); actual != step.expectedCounts {
				t.Errorf("%+v: after %d days, the levels have %v periods, expected %v", request, step.ageDays, actual, step.expectedCounts)
			}
			if step.expectedCounts[minuteLevel] > 0 {
				if missing := f.requireAnswer(hour, request).Coverage.Missing; len(missing) == 0 || missing[0].EpochCount != late.EpochCount() {
					t.Errorf("%+v: after %d days, missing is %v, expected %d epochs", request, step.ageDays, missing, late.EpochCount())
				}
			}
		}
	}
}

func TestDelayedMapOfARecordWithoutADigestIsMismatched(t *testing.T) {
	f := newCustomerFixture(t)
	f.advance(8)
	for _, p := range []period{{level: epochLevel, first: firstHour + 1}, {level: minuteLevel, first: firstHour}} {
		marker, err := readMarker(f.db, p)
		testkit.RequireNoError(t, err)
		marker.Runs = nil
		encoded, err := proto.Marshal(marker)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, f.db.Set(p.buildMarkerKey(), encoded, pebble.NoSync))
	}
	f.hasDelayedMap = func(epochs Range) bool { return epochs.First <= firstHour+1 && firstHour+1 <= epochs.Last }
	f.expectTotal(f.progress.Range, query.Request{Dimension: traffic.Customer}, 7, traffic.ReasonConfigurationMismatch)
}

// Edge c moves between two other regions within the minute, whose epochs are therefore kept.
func TestKeptEpochCountsLateSummaries(t *testing.T) {
	f := newLateFixture(t)
	minute := FindMinute(firstHour)
	f.withheld = []traffic.Epoch{firstHour + 1, firstHour + 5}
	f.advance(int(minute.Last-firstEpoch) + 2 + retentionCount)
	f.progress.ListLateEdges = func(epochs Range, _ uint64) []aggregate.Membership {
		epochCount := Range{max(epochs.First, firstHour+4), min(epochs.Last, minute.Last)}.EpochCount()
		if epochCount < 1 {
			return nil
		}
		return []aggregate.Membership{
			{Edge: traffic.Edge{ID: 3, Name: "c", Region: "north"}, EpochCount: epochCount, IsReplaced: true},
			{Edge: traffic.Edge{ID: 3, Name: "c", Region: "south"}, EpochCount: epochCount},
		}
	}
	f.advance(100)
	for _, epoch := range f.withheld {
		f.addLateSummary(epoch, 2)
	}
	f.updateLate(-1)
	if actual := f.expectExact(minute, query.Request{Region: "west"}); actual != minute.EpochCount() {
		t.Errorf("the region covers %d summaries, expected %d", actual, minute.EpochCount())
	}
}
