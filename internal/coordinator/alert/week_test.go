package alert_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	weekCustomerCount = flag.Int("week-customers", 2000, "customers of TestWeekOfTraffic")
	weekDuration      = flag.Duration("week-duration", 4*time.Hour, "simulated time of TestWeekOfTraffic, after a week of history")
	weekSeed          = flag.Uint64("week-seed", 1, "seed of TestWeekOfTraffic")
	weekMinimum       = flag.Float64("week-minimum", 5000, "above of TestWeekOfTraffic")
	weekFactor        = flag.Float64("week-factor", 5, "baseline_factor of TestWeekOfTraffic")
)

const (
	// The bounds of an answer are weekError from its estimate.
	weekError   = 0.05
	week        = 7 * 24 * time.Hour
	levelFactor = 1.1
)

var monday = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// weekFleet answers for generated customers, each of which is a port.
type weekFleet struct {
	customers []workload.WeekCustomer
	// means has the mean rate of each customer in each workload.WeekStep.
	means [][]float32
	// rates, ranking and events are those of the epoch that begins at elapsed.
	elapsed time.Duration
	rates   []float64
	ranking []int
	events  [][]*workload.Event
}

func newWeekFleet(dayCount int) *weekFleet {
	f := &weekFleet{customers: workload.NewWeekCustomers(*weekSeed, *weekCustomerCount, dayCount)}
	f.rates, f.events = make([]float64, len(f.customers)), make([][]*workload.Event, len(f.customers))
	for _, c := range f.customers {
		means := make([]float32, len(c.Rates)-1)
		for step := range means {
			start := time.Duration(step) * workload.WeekStep
			rate := c.ComputeRate(start + workload.WeekStep/2)
			for index := range c.Events {
				rate *= c.Events[index].ComputeFactor(start, workload.WeekStep)
			}
			means[step] = float32(rate)
		}
		f.means = append(f.means, means)
	}
	return f
}

func (f *weekFleet) advanceTo(elapsed time.Duration, random *rand.Rand) {
	f.elapsed, f.ranking = elapsed, f.ranking[:0]
	for index := range f.customers {
		c := &f.customers[index]
		rate := c.ComputeRate(elapsed) * math.Exp(c.Noise*(random.NormFloat64()-c.Noise/2))
		f.events[index] = f.events[index][:0]
		for position := range c.Events {
			if event := &c.Events[position]; event.Start < elapsed+traffic.EpochDuration && elapsed < event.End {
				rate, f.events[index] = rate*event.ComputeFactor(elapsed, traffic.EpochDuration), append(f.events[index], event)
			}
		}
		if f.rates[index] = rate; rate > *weekMinimum {
			f.ranking = append(f.ranking, index)
		}
	}
	slices.SortFunc(f.ranking, func(a, b int) int { return cmp.Compare(f.rates[b], f.rates[a]) })
}

func (f *weekFleet) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	epoch := traffic.EpochAt(monday.Add(f.elapsed))
	answer := &query.Answer{Epoch: epoch, Start: epoch.Start(), End: epoch.End(), Coverage: query.Coverage{CoveredCount: 1}}
	if request.IsRange() {
		if answer.Start, answer.End = request.Start, request.End; request.Start.Before(monday) {
			return nil, query.ErrNotFound
		}
	}
	indexes := slices.Clone(f.ranking[:min(request.Limit, len(f.ranking))])
	for _, key := range request.Keys {
		index, _ := strconv.Atoi(key) // The request for the coverage has the key "none".
		indexes = append(indexes, index)
	}
	for _, index := range indexes {
		count := f.rates[index] * traffic.EpochDuration.Seconds()
		if request.IsRange() {
			count = 0
			for _, mean := range f.means[index][request.Start.Sub(monday)/workload.WeekStep : request.End.Sub(monday)/workload.WeekStep] {
				count += float64(mean) * workload.WeekStep.Seconds()
			}
		}
		answer.Results = append(answer.Results, query.Result{Key: strconv.Itoa(index), Estimate: count, Lower: count * (1 - weekError), Upper: count * (1 + weekError)})
	}
	return answer, nil
}

// findCause returns the kind of the customer's event that best explains a high rate, or -1.
func (f *weekFleet) findCause(index int) workload.EventKind {
	cause := workload.EventKind(-1)
	for _, event := range f.events[index] {
		cause = max(cause, event.Kind)
	}
	return cause
}

// fixedRules scores the thresholds max(weekMinimum, scale × levelFactor^level) of all levels at once, by the bounds that a rule uses.
// They clear at the same share of their thresholds as the rule with baselines does.
type fixedRules struct {
	scales []float64
	// A customer fires at the levels under its element of firingCounts.
	firingCounts                []int
	falseCounts, detectedCounts [100]int
}

func (r *fixedRules) countLevels(index int, rate float64) int {
	if rate <= *weekMinimum {
		return 0
	}
	return min(max(int(math.Ceil(math.Log(rate/r.scales[index])/math.Log(levelFactor))), 0), len(r.falseCounts))
}

func (r *fixedRules) addEpoch(f *weekFleet) {
	for index, rate := range f.rates {
		last := r.firingCounts[index]
		r.firingCounts[index] = max(r.countLevels(index, rate*(1-weekError)), min(last, r.countLevels(index, rate*(1+weekError)*math.Sqrt(*weekFactor))))
		for level := last; level < r.firingCounts[index] && f.findCause(index) != workload.Attack; level++ {
			r.falseCounts[level]++
		}
	}
}

// TestWeekOfTraffic gives the rules' real evaluation one step for each epoch. docs/internals/baselines.md has the full run.
func TestWeekOfTraffic(t *testing.T) {
	f, random := newWeekFleet(int((week+*weekDuration).Hours())/24+1), rand.New(rand.NewPCG(*weekSeed, math.MaxUint64))
	rule := portRule
	rule.Above, rule.BaselineFactor = *weekMinimum, *weekFactor
	manager := (&apitest.AlertCluster{FeatureVersion: catalog.FourthFeatureVersion}).NewManager(f, new(apitest.AlertStore))
	testkit.RequireNoError(t, manager.Configure(t.Context(), alert.Config{Rules: []alert.Rule{rule}}))
	single, each := &fixedRules{firingCounts: make([]int, len(f.rates))}, &fixedRules{firingCounts: make([]int, len(f.rates))}
	for _, c := range f.customers {
		// A customer's own threshold is a multiple of its peak in the week before, with its jobs and without any other event.
		peak := float64(slices.Max(c.Rates[:week/workload.WeekStep]))
		for _, event := range c.Events {
			if event.Kind == workload.DailyJob && event.Start < week {
				peak = max(peak, c.ComputeRate(event.Start)*event.Factor)
			}
		}
		single.scales, each.scales = append(single.scales, *weekMinimum), append(each.scales, peak/2)
	}
	var attackCount, detectedCount int
	falseCounts, wasFiring := map[workload.EventKind]int{}, map[int]bool{}
	falseDays := map[[2]int]bool{}
	for elapsed := week; elapsed < week+*weekDuration; elapsed += traffic.EpochDuration {
		f.advanceTo(elapsed, random)
		testkit.RequireNoError(t, manager.Step(t.Context(), monday.Add(elapsed+traffic.EpochDuration+time.Second)))
		state, err := manager.State(t.Context())
		if testkit.RequireNoError(t, err); state.Evaluations[rule.Name].Error != "" {
			t.Fatal(state.Evaluations[rule.Name].Error)
		}
		isFiring := map[int]bool{}
		for _, firing := range state.Alerts {
			index, _ := strconv.Atoi(firing.Key) // Query has formatted it.
			if isFiring[index] = firing.IsFiring(); isFiring[index] && !wasFiring[index] && f.findCause(index) != workload.Attack {
				falseCounts[f.findCause(index)]++
				falseDays[[2]int{index, int(elapsed.Hours()) / 24}] = true
			}
		}
		wasFiring = isFiring
		single.addEpoch(f)
		each.addEpoch(f)
		for index, events := range f.events {
			for _, event := range events {
				// An attack counts in its first whole epoch, if its rate is over the minimum.
				if event.Kind != workload.Attack || event.Start > elapsed || event.Start <= elapsed-traffic.EpochDuration || f.rates[index]*(1-weekError) <= *weekMinimum {
					continue
				}
				if attackCount++; isFiring[index] {
					detectedCount++
				}
				for _, rules := range []*fixedRules{single, each} {
					for level := range rules.firingCounts[index] {
						rules.detectedCounts[level]++
					}
				}
			}
		}
	}
	scale := 10_000 / float64(len(f.rates)) * 24 / weekDuration.Hours()
	format := func(detectedCount, falseCount int) string {
		return fmt.Sprintf("%.1f%% of %d attacks, %.1f false alerts a day for 10,000 customers", 100*float64(detectedCount)/float64(attackCount), attackCount, scale*float64(falseCount))
	}
	falseCount := falseCounts[-1] + falseCounts[workload.DailyJob] + falseCounts[workload.Launch]
	t.Logf("baseline_factor %g: %s, on %.1f customers: %.1f in launches, %.1f in jobs, %.1f otherwise", *weekFactor, format(detectedCount, falseCount), scale*float64(len(falseDays)),
		scale*float64(falseCounts[workload.Launch]), scale*float64(falseCounts[workload.DailyJob]), scale*float64(falseCounts[-1]))
	for name, rules := range map[string]*fixedRules{"one threshold": single, "a threshold for each customer": each} {
		for _, maxFalseCount := range []int{falseCount, int(math.Ceil(1/scale)) - 1} {
			level := slices.IndexFunc(rules.falseCounts[:], func(count int) bool { return count <= maxFalseCount })
			t.Logf("%s, with at most %d false alerts: %s", name, maxFalseCount, format(rules.detectedCounts[level], rules.falseCounts[level]))
			if rules.detectedCounts[level] > detectedCount {
				t.Errorf("%s has found %d attacks, and the baselines only %d", name, rules.detectedCounts[level], detectedCount)
			}
		}
		level := 0
		for level+1 < len(rules.detectedCounts) && float64(rules.detectedCounts[level+1]) >= 0.95*float64(attackCount) {
			level++
		}
		t.Logf("%s, nearest to 95%%: %s", name, format(rules.detectedCounts[level], rules.falseCounts[level]))
	}
	if detectedCount == 0 {
		t.Errorf("none of %d attacks has fired", attackCount)
	}
}
