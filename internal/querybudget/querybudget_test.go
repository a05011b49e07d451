package querybudget

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func limitToHalfCore() (float64, bool) { return 0.5, true }

// runQueries computes for cost in each query of the class, back to back for a minute, and returns the sum.
func runQueries(ctx context.Context, name string, cost time.Duration) (sum time.Duration) {
	ctx, cancel := context.WithTimeout(WithClass(ctx, name, 2), time.Minute)
	defer cancel()
	for ctx.Err() == nil && Wait(ctx) == nil {
		_, stop := Measure(ctx)
		time.Sleep(cost)
		stop()
		sum += cost
	}
	return sum
}

func TestClassesShareTheCoresWhateverTheirQueriesCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := New(limitToHalfCore).Attach(t.Context())
		WithClass(ctx, "idle", 2)
		if actual := runQueries(ctx, "small", time.Millisecond); (actual - 30*time.Second).Abs() > time.Second {
			t.Errorf("one class computed for %s, expected 30s", actual)
		}
		var group sync.WaitGroup
		for name, cost := range map[string]time.Duration{"small": time.Millisecond, "large": time.Second} {
			group.Go(func() {
				if actual := runQueries(ctx, name, cost); (actual - 15*time.Second).Abs() > 3*time.Second {
					t.Errorf("class %s computed for %s, expected 15s", name, actual)
				}
			})
		}
		group.Wait()
	})
}

func TestPausedTimeIsNotCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := Measure(WithClass(New(limitToHalfCore).Attach(t.Context()), "small", 2))
		resumeFirst, resumeSecond := Pause(ctx), Pause(ctx)
		resumeFirst()
		time.Sleep(time.Minute)
		resumeSecond()
		time.Sleep(maxCredit + time.Second)
		stop()
		start := time.Now()
		if err := Wait(ctx); err != nil || time.Since(start).Round(100*time.Millisecond) != 2*time.Second {
			t.Errorf("Wait returned %v after %s, expected 2s for a debt of 1s", err, time.Since(start))
		}
	})
}

func TestWaitEndsWithTheLimitOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasEnded atomic.Bool
		ctx := WithClass(New(func() (float64, bool) { return 0.5, !hasEnded.Load() }).Attach(t.Context()), "large", 2)
		Charge(ctx, time.Hour)
		limited, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if detachedErr, err := Wait(Detach(limited)), Wait(limited); detachedErr != nil || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Wait returned %v when detached and otherwise %v, expected nil and a timeout", detachedErr, err)
		}
		start := time.Now()
		time.AfterFunc(time.Second, func() { hasEnded.Store(true) })
		if err := Wait(ctx); err != nil || time.Since(start) > time.Second+maxPollInterval {
			t.Errorf("Wait returned %v after %s, expected nil after 1s", err, time.Since(start))
		}
	})
}

func TestConcurrentQueriesAreChargedUpToTheLimitOfTheirClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := WithClass(New(func() (float64, bool) { return 0.001, true }).Attach(t.Context()), "small", 2)
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() {
				_, stop := Measure(ctx)
				defer stop()
				time.Sleep(time.Second)
			})
		}
		group.Wait()
		if actual, expected := ctx.Value(classKey{}).(*class).spend(0), 2*time.Second-maxCredit; actual != expected {
			t.Errorf("the debt is %s, expected %s", actual, expected)
		}
	})
}

func TestLongQueryLeavesALimitedDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := WithClass(New(limitToHalfCore).Attach(t.Context()), "series", 4)
		seriesContext, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		var steps sync.WaitGroup
		for range 32 {
			steps.Go(func() {
				for seriesContext.Err() == nil && LimitDebt(seriesContext) == nil {
					_, stop := Measure(seriesContext)
					time.Sleep(200 * time.Millisecond)
					stop()
				}
			})
		}
		steps.Wait()
		start := time.Now()
		if err := Wait(ctx); err != nil || time.Since(start) > 2*maxRepaymentTime {
			t.Errorf("the next query has waited for %s, %v, expected at most %s", time.Since(start), err, 2*maxRepaymentTime)
		}
	})
}
