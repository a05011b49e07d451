package history

import (
	"cmp"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func loadZone(t *testing.T, name string) *time.Location {
	zone, err := time.LoadLocation(name)
	testkit.RequireNoError(t, err)
	return zone
}

func parseEpoch(t *testing.T, text string) traffic.Epoch {
	parsed, err := time.Parse(time.RFC3339, text)
	testkit.RequireNoError(t, err)
	return traffic.EpochAt(parsed)
}

func TestCalendarDayFollowsTransitions(t *testing.T) {
	for _, test := range []struct{ zone, instant, first, end string }{
		{"Asia/Kathmandu", "2026-12-01T00:00:00+05:45", "2026-12-01T00:00:00+05:45", "2026-12-02T00:00:00+05:45"},
		{"Australia/Adelaide", "2026-04-05T23:59:59+09:30", "2026-04-05T00:00:00+10:30", "2026-04-06T00:00:00+09:30"},
		// The first skips 00:00, and the second repeats it.
		{"America/Santiago", "2025-09-07T12:00:00-03:00", "2025-09-07T01:00:00-03:00", "2025-09-08T00:00:00-03:00"},
		{"America/Havana", "2025-11-02T00:30:00-05:00", "2025-11-02T00:00:00-04:00", "2025-11-03T00:00:00-05:00"},
	} {
		expected := Range{parseEpoch(t, test.first), parseEpoch(t, test.end) - 1}
		if actual := findCalendarDay(loadZone(t, test.zone), parseEpoch(t, test.instant)); actual != expected {
			t.Errorf("in %s, the day of %s is %v, expected %v", test.zone, test.instant, actual, expected)
		}
	}
}

// dayFixture has traffic in the hour whose middle is midnight, which starts a day in Asia/Kolkata.
type dayFixture struct {
	*lateFixture
	midnight traffic.Epoch
	kolkata  *time.Location
}

func newDayFixture(t *testing.T) *dayFixture {
	f := &dayFixture{newLateFixture(t), parseEpoch(t, "2026-12-01T00:00:00+05:30"), loadZone(t, "Asia/Kolkata")}
	f.progress.Range = Range{f.midnight - 200, f.midnight - 201}
	f.queriedFirst, f.progress.BillingZone = f.progress.First, f.kolkata
	return f
}

// recordDays records the fixture's traffic up to 200 epochs after midnight, and then none until dayCount days have ended.
func (f *dayFixture) recordDays(dayCount traffic.Epoch) {
	f.advance(int(max(0, f.midnight+199-f.progress.Last)))
	f.queriedLast = cmp.Or(f.queriedLast, f.progress.Last)
	// Markers without tables are the record of a time without edges. Recording each epoch would take seconds.
	u := f.startUpdate()
	f.progress.Last = f.midnight + dayCount*traffic.EpochsPerDay + 360
	f.progress.Cutoff = f.progress.Last - retentionCount
	for _, l := range []level{epochLevel, minuteLevel, reportLevel, hourLevel} {
		for p := findPeriod(l, traffic.Epoch(u.index.GetNextEpoch())-1).end(); p <= f.progress.Last; p += levels[l].epochCount {
			if l > epochLevel || p < f.midnight+540 || p >= f.progress.Cutoff-360 {
				marker := u.describeEpoch(p, f.mergeSummaries(p, f.roster, nil))
				marker.Regions, marker.Runs[0].LastEpoch, marker.Runs[0].HasEgress = nil, int64(p+levels[l].epochCount-1), false
				testkit.RequireNoError(f, u.command.setMessage(findPeriod(l, p).buildMarkerKey(), marker))
			}
		}
	}
	u.includeEpoch(f.progress.Last)
	testkit.RequireNoError(f, u.commit())
	f.catchUp()
}

func (f *dayFixture) catchUp() {
	f.progress.Feed = f.lateEntries
	testkit.RequireNoError(f, f.runJobs())
}

func (f *dayFixture) countRegion(epochs Range) *query.Answer {
	f.Helper()
	return f.requireAnswer(epochs, query.Request{Dimension: traffic.Customer, Region: "west", Keys: []string{"none"}})
}

// expectSummaries checks that the region west is complete in epochs, with the 6 packets of each of summaryCount summaries.
func (f *dayFixture) expectSummaries(epochs Range, summaryCount int) {
	f.Helper()
	if answer := f.countRegion(epochs); answer.Results[0].Estimate != float64(6*summaryCount) || answer.Partial {
		f.Errorf("%v has %+v and %+v, expected %d summaries", epochs, answer.Results, answer.Coverage, summaryCount)
	}
}

func TestRegionIsBilledUpToMidnightAfterItsMinutesAndHoursExpire(t *testing.T) {
	f := newDayFixture(t)
	for _, dayCount := range []traffic.Epoch{4, 33} {
		f.recordDays(dayCount)
		f.expectSummaries(Range{f.progress.First, f.midnight - 1}, 200)
		f.expectSummaries(Range{f.midnight, f.midnight + 2*traffic.EpochsPerDay - 1}, 200)
	}
	// Hours have expired, so the day from midnight cannot be cut.
	if answer := f.countRegion(Range{f.midnight + 180, f.midnight + 2*traffic.EpochsPerDay - 1}); !answer.Partial || answer.Total != 0 {
		t.Errorf("a range that starts within a day is %+v, expected a partial answer without traffic", answer)
	}
	f.recordDays(64)
	if days, err := listDays(f.db, Range{0, f.midnight}); len(days) > 0 || err != nil {
		t.Errorf("after 64 days, the days up to midnight are %v, with the error %v", days, err)
	}
}

func TestLateSummariesReachTheirDayOnce(t *testing.T) {
	f := newDayFixture(t)
	// These are in an hour and in a minute of the first day, and in a minute and in an hour of the second.
	f.withheld = []traffic.Epoch{f.midnight - 190, f.midnight - 1, f.midnight, f.midnight + 190}
	f.advance(400 + retentionCount)
	f.addLateSummary(f.midnight+190, 2)
	f.updateLate(-1)
	f.recordDays(1)
	for _, epoch := range f.withheld[:3] {
		f.addLateSummary(epoch, 2)
		f.updateLate(1)
	}
	f.updateLate(-1)
	f.lateEntries = feed.Feed{}
	f.recordDays(33)
	f.expectSummaries(Range{f.progress.First, f.midnight - 1}, 200)
	f.expectSummaries(Range{f.midnight, f.midnight + traffic.EpochsPerDay - 1}, 200+retentionCount)
}

func TestNewZoneCutsTheRetainedDaysAgain(t *testing.T) {
	f := newDayFixture(t)
	f.progress.BillingZone = time.UTC
	f.recordDays(1)
	f.progress.BillingZone = f.kolkata
	f.catchUp()
	f.recordDays(4)
	f.expectSummaries(Range{f.progress.First, f.midnight - 1}, 200)

	// Midnight in Dhaka is half an hour earlier. The first day starts within an hour, but no traffic precedes it.
	f.progress.BillingZone = loadZone(t, "Asia/Dhaka")
	f.catchUp()
	f.recordDays(33)
	days, err := listDays(f.db, Range{0, f.progress.Last})
	testkit.RequireNoError(t, err)
	for index, day := range days[1:] {
		if day.first != days[index].end() {
			t.Errorf("day %v follows %v", day, days[index])
		}
	}
	if last := days[len(days)-1]; last.end().Start().In(f.progress.BillingZone).Format(time.TimeOnly) != "00:00:00" {
		t.Errorf("the last day ends at %v", last.end().Start())
	}
	f.expectSummaries(Range{f.progress.First, days[len(days)-1].end() - 1}, 400)
}

// The first day ends at midnight, within an hour whose minutes have expired.
func TestRangeOfHoursIsReadBesideDaysThatEndWithinAnHour(t *testing.T) {
	f := newDayFixture(t)
	f.recordDays(5)
	f.expectSummaries(Range{f.progress.First, f.midnight + 179}, 380)
}

func TestExtentWidensARegionsCustomersToTheShorterOfHoursAndDays(t *testing.T) {
	const day = 24 * time.Hour
	kolkata := loadZone(t, "Asia/Kolkata")
	today := time.Date(2027, 1, 1, 0, 0, 0, 0, kolkata)
	counted := Range{traffic.EpochAt(today.Add(-100 * day)), traffic.EpochAt(today.Add(5*time.Hour)) - 1}
	extent := NewExtent(counted, 30*time.Minute).IncludeDays(kolkata, DefaultReportRetention)
	for _, test := range []struct{ start, end, expectedStart, expectedEnd time.Duration }{
		{-31 * day, 0, -31 * day, 0},
		{-31 * day, 7 * time.Minute, -31 * day, 7 * time.Minute},
		{-61 * day, -31 * day, -61 * day, -31 * day},
		{-70 * day, -31 * day, -61 * day, -31 * day},
		{-40*day + time.Hour, -39*day + time.Hour, -40 * day, -38 * day},
		{-5 * day, -4 * day, -5 * day, -4 * day},
		{-5 * day, -5*day + time.Hour, -5*day - 30*time.Minute, -5*day + 90*time.Minute},
	} {
		actual, _ := extent.Resolve(today.Add(test.start), today.Add(test.end))
		if expected := convertTimes(today.Add(test.expectedStart), today.Add(test.expectedEnd)); actual != expected {
			t.Errorf("%+v resolves to %v until %v", test, actual.First.Start().In(kolkata), actual.Last.End().In(kolkata))
		}
	}
}
