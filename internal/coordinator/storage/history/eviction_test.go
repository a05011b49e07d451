package history

import (
	"math"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listShortenedLevels returns the names of the levels that the budget has evicted from.
func (f *fixture) listShortenedLevels() (names []string) {
	for _, described := range ListLevels(f.readUsage()) {
		if described.IsShortened {
			names = append(names, described.Name)
		}
	}
	return names
}

// The first Policy stands for the upgrade, at which no hour has its archive yet.
func TestEvictedHoursOfAnUpgradedStoreAreArchived(t *testing.T) {
	f := newDayFixture(t)
	f.advance(200 + 540)
	f.recordDays(1)
	for range 2 {
		f.setBudget(1, math.MaxInt64)
		f.catchUp()
	}
	if actual := f.listShortenedLevels(); !slices.Equal(actual, []string{"minute", "hour"}) {
		t.Errorf("%v are shortened, expected minutes and hours", actual)
	}
	f.requireExactCustomers(findPeriod(hourLevel, f.midnight+360).epochs(), 360)
}

func TestEvictionKeepsItsOrderWhileTheArchiveIsBuilt(t *testing.T) {
	f := newDayFixture(t)
	f.recordDays(1)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	// These jobs start the archive, and write its first hours.
	for range 4 {
		_, err := f.runJob(f.db)
		testkit.RequireNoError(t, err)
	}
	minuteBytes := f.readUsage().GetLevels()[minuteLevel].GetStoredBytes()
	budgetBytes := f.countStoredBytes() - minuteBytes*9/10
	f.setBudget(budgetBytes, budgetBytes)
	f.catchUp()
	if actual := f.listShortenedLevels(); !slices.Equal(actual, []string{"minute"}) {
		t.Errorf("%v are shortened, although the minutes take more than the excess", actual)
	}
}

// A backlog lets the cutoff pass a day before history has recorded that day.
func TestEvictionSparesTheLateMinutesOfTheNextDay(t *testing.T) {
	f := newDayFixture(t)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.withheld = []traffic.Epoch{f.midnight + 20}
	f.advance(200 + 400)
	f.addLateSummary(f.midnight+20, 2)
	f.updateHistory()
	countedEpochs, cutoff := int(f.progress.Last+1-f.midnight), f.progress.Cutoff
	f.lateEntries = f.lateEntries.From(cutoff)
	f.setBudget(1, math.MaxInt64)
	f.progress.Feed, f.progress.Cutoff = f.lateEntries, f.midnight+traffic.EpochsPerDay+200
	f.catchUp()
	f.progress.Cutoff = cutoff
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.recordDays(1)
	f.expectSummaries(Range{f.midnight, f.midnight + traffic.EpochsPerDay - 1}, countedEpochs)
}

func TestLevelIsNoLongerShortenedOnceItsEvictedPeriodsHaveExpired(t *testing.T) {
	f := newDayFixture(t)
	f.setBudget(1, math.MaxInt64)
	f.advance(300)
	f.setBudget(1, math.MaxInt64)
	if f.updateHistory(); !slices.Equal(f.listShortenedLevels(), []string{"minute", "hour"}) {
		t.Fatalf("%v are shortened, expected minutes and hours", f.listShortenedLevels())
	}
	f.setBudget(math.MaxInt64, math.MaxInt64)
	f.recordDays(3)
	f.setBudget(math.MaxInt64, math.MaxInt64)
	if f.catchUp(); !slices.Equal(f.listShortenedLevels(), []string{"hour"}) {
		t.Errorf("%v are shortened three days after the last eviction, expected only hours", f.listShortenedLevels())
	}
}
