package baseline_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/baseline"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const day = 24 * time.Hour

var now = time.Date(2027, 3, 6, 12, 5, 0, 0, time.UTC)

// history answers with the rate at the age of a range's end. It retains the time age before now.
type history struct {
	age         time.Duration
	computeRate func(age time.Duration) float64
	change      func(*query.Answer) error
}

func (h history) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	answer := &query.Answer{Start: request.Start, End: request.End}
	if first := now.Add(-h.age); !request.End.After(first) {
		return nil, query.ErrNotFound
	} else if request.Start.Before(first) {
		answer.Start = first
	}
	answer.Results = []query.Result{{Estimate: h.computeRate(now.Sub(request.End)) * answer.End.Sub(answer.Start).Seconds()}}
	if h.change == nil {
		return answer, nil
	}
	return answer, h.change(answer)
}

// newPulse returns rate for the ages from first to last, and otherwise 100.
func newPulse(first, last time.Duration, rate float64) func(time.Duration) float64 {
	return func(age time.Duration) float64 {
		if first <= age && age <= last {
			return rate
		}
		return 100
	}
}

// newDailyJob returns 3,100 in the present slot of the last dayCount days, and otherwise 100.
func newDailyJob(dayCount time.Duration) func(time.Duration) float64 {
	return func(age time.Duration) float64 {
		if age += 5 * time.Minute; age%day == 0 && age <= dayCount*day {
			return 3100
		}
		return 100
	}
}

// widenOldRanges replaces each range that is over two days old with its hour. The present hour of the day has rate, and another 100.
func widenOldRanges(rate float64) func(*query.Answer) error {
	return func(answer *query.Answer) error {
		if now.Sub(answer.Start) > 2*day+time.Hour {
			answer.Start = answer.Start.Truncate(time.Hour)
			answer.End, answer.Results[0].Estimate = answer.Start.Add(time.Hour), 100*time.Hour.Seconds()
			if answer.Start.Hour() == now.Hour() {
				answer.Results[0].Estimate = rate * time.Hour.Seconds()
			}
		}
		return nil
	}
}

func setShare(share float64) func(*query.Answer) error {
	return func(answer *query.Answer) error {
		answer.Partial, answer.Coverage.EstimatedTrafficShare, answer.Coverage.EdgeEpochShare = true, share, share
		return nil
	}
}

// setOutageShare is setShare for the answers without traffic.
func setOutageShare(share float64) func(*query.Answer) error {
	return func(answer *query.Answer) error {
		if answer.Results[0].Estimate == 0 {
			return setShare(share)(answer)
		}
		return nil
	}
}

func TestRateIgnoresWhatIsUnusual(t *testing.T) {
	steady := newPulse(0, 0, 100)
	for name, test := range map[string]struct {
		history
		lag                      time.Duration
		expected                 float64
		isUnknown, isProvisional bool
	}{
		"attack of half an hour":                         {history: history{8 * day, newPulse(0, 30*time.Minute, 9000), nil}, expected: 100},
		"attack within the lag":                          {history: history{8 * day, newPulse(0, 2*time.Hour, 9000), nil}, lag: 2 * time.Hour, expected: 100},
		"attacks on three days":                          {history: history{8 * day, newPulse(day/2, 3*day, 9000), nil}, expected: 100},
		"outage in the last hour":                        {history: history{8 * day, newPulse(0, 2*time.Hour, 0), nil}, expected: 100},
		"growth since this morning":                      {history: history{8 * day, newPulse(0, 5*time.Hour, 400), nil}, expected: 400},
		"weekend":                                        {history: history{8 * day, newPulse(day/2, 5*day, 400), nil}, expected: 100},
		"three minutes of history":                       {history: history{3 * time.Minute, steady, nil}, expected: 100, isProvisional: true},
		"no history":                                     {history: history{0, steady, nil}, isUnknown: true, isProvisional: true},
		"outage of a small region":                       {history: history{time.Hour, newPulse(0, 40*time.Minute, 0), setOutageShare(0.99)}, expected: 100},
		"long outage of a small region on the first day": {history: history{5 * time.Hour, newPulse(0, 3*time.Hour, 0), setOutageShare(0.99)}, expected: 100},
		"long outage of the scope on the first day":      {history: history{5 * time.Hour, newPulse(0, 3*time.Hour, 0), setOutageShare(0)}, expected: 100},
		"outage of most of the first day":                {history: history{20 * time.Hour, newPulse(0, 14*time.Hour, 0), setOutageShare(0.99)}, expected: 100},
		"outage since the first day":                     {history: history{3*day - time.Hour, newPulse(0, 2*day+time.Hour, 0), setOutageShare(0.99)}, expected: 100},
		"outage of five days":                            {history: history{8 * day, newPulse(0, 5*day, 0), setOutageShare(0.99)}, expected: 100},
		"outage of three weeks":                          {history: history{40 * day, newPulse(0, 21*day, 0), setOutageShare(0.99)}, expected: 100},
		"daily job, with only hours after two days":      {history: history{8 * day, newDailyJob(7), widenOldRanges(600)}, expected: 3100},
		"two attacks, with only hours after two days":    {history: history{8 * day, newDailyJob(2), widenOldRanges(100)}, expected: 100},
		"missing edges":                                  {history: history{8 * day, steady, setShare(0.8)}, expected: 125},
		"mostly missing edges":                           {history: history{8 * day, steady, setShare(0.4)}, isUnknown: true, isProvisional: true},
	} {
		reading, err := baseline.Read(t.Context(), test.history, query.Request{Keys: []string{"acme"}}, traffic.EpochAt(now), test.lag)
		testkit.RequireNoError(t, err)
		if actual := reading.Baselines[0]; actual.Rate != test.expected || actual.IsKnown == test.isUnknown || reading.IsComplete == test.isProvisional {
			t.Errorf("%s: Read() = %+v, expected the rate %g", name, reading, test.expected)
		}
	}
}

func TestUnavailableHistoryIsNoAbsenceOfHistory(t *testing.T) {
	failing := history{8 * day, newPulse(0, 0, 100), func(*query.Answer) error { return query.ErrNoQuorum }}
	if _, err := baseline.Read(t.Context(), failing, query.Request{Keys: []string{"acme"}}, traffic.EpochAt(now), 0); !errors.Is(err, query.ErrUnavailable) {
		t.Errorf("Read() = %v, expected %v", err, query.ErrUnavailable)
	}
}

// The fleet always lacks 1% of its edges, and the key's edges are a further 0.5%. Once this fails with
// the rate 100, move the case to TestRateIgnoresWhatIsUnusual, and remove the known issue.
func TestKnownBugLongOutageWithinTheUsualGapsGivesABaselineOfZero(t *testing.T) {
	outage := history{30 * day, newPulse(0, 9*day, 0), func(answer *query.Answer) error {
		return errors.Join(setShare(0.99)(answer), setOutageShare(0.985)(answer))
	}}
	reading, err := baseline.Read(t.Context(), outage, query.Request{Keys: []string{"acme"}}, traffic.EpochAt(now), 0)
	testkit.RequireNoError(t, err)
	if actual := reading.Baselines[0]; actual.Rate != 0 || !actual.IsKnown {
		t.Errorf("Read() = %+v, expected the known rate 0", reading)
	}
}
