package pulling

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
)

func TestDashboardsExcludeNeitherAdminsNorOtherClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, warmUp = 140 * time.Second, 20 * time.Second
		a := newAdmission(time.Now)
		var mutex sync.Mutex
		admitted, refused := map[string]int{}, map[string]int{}
		var group sync.WaitGroup
		start := time.Now()
		runClient := func(caller pull.Caller, delay, interval time.Duration) {
			group.Go(func() {
				for time.Sleep(delay); time.Since(start) < duration; time.Sleep(interval) {
					counts := refused
					if release := a.admitRound(pull.WithCaller(t.Context(), caller), roundSubject{query: fmt.Sprint(delay)}, 4000, func(bool) bool { return false }); release != nil {
						counts = admitted
						time.Sleep(500 * time.Millisecond)
						release()
					}
					mutex.Lock()
					counts[caller.Name]++
					mutex.Unlock()
				}
			})
		}
		for index := range 500 {
			runClient(pull.Caller{Name: "dashboards"}, time.Duration(index)*20*time.Millisecond, 10*time.Second)
		}
		runClient(pull.Caller{Name: "admin", IsPrivileged: true}, 0, 2*time.Second)
		runClient(pull.Caller{Name: "reader"}, warmUp, 4*time.Second)
		group.Wait()
		total, limit := admitted["dashboards"]+admitted["admin"]+admitted["reader"], int(unitBurst+unitsPerSecond*(duration+maxWait).Seconds())/maxUnits
		if refused["admin"]+refused["reader"] > 0 || total > limit || total < limit*9/10 || admitted["dashboards"] < total/3 {
			t.Errorf("admitted %v and refused %v, expected nearly %d rounds, and only dashboards refused", admitted, refused, limit)
		}
	})
}

// The steps of a series ask for one round at once.
func TestEqualRoundsOfOneClientWaitTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(time.Now)
		a.limiter.ReserveN(time.Now(), unitBurst+reservedUnits)
		time.Sleep(7 * time.Second)
		var startCount, sharedCount atomic.Int64
		var steps sync.WaitGroup
		for range 16 {
			steps.Go(func() {
				a.admitRound(pull.WithCaller(t.Context(), pull.Caller{Name: "reader"}), roundSubject{}, 4000, func(canStart bool) bool {
					if startCount.Load() > 0 {
						sharedCount.Add(1)
						return true
					} else if canStart {
						startCount.Add(1)
					}
					return false
				})
			})
		}
		if steps.Wait(); startCount.Load() != 1 || sharedCount.Load() != 15 {
			t.Errorf("%d rounds started and %d steps shared one, expected 1 and 15", startCount.Load(), sharedCount.Load())
		}
	})
}

func TestOptionalPullsLeaveTheRateAndMostOfTheBurstToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(time.Now)
		countAdmitted := func(caller pull.Caller, attemptCount int) (count int) {
			for index := range attemptCount {
				if release := a.admitRound(pull.WithCaller(t.Context(), caller), roundSubject{query: fmt.Sprint(index)}, 4000, func(bool) bool { return false }); release != nil {
					count++
					release()
				}
			}
			return count
		}
		start := time.Now()
		optionalCount := countAdmitted(pull.OptionalCaller, 100)
		if optionalCount != optionalUnits/maxUnits || a.isUnderLoad() || countAdmitted(pull.Caller{Name: "reader"}, 5) != 5 || time.Since(start) > 0 {
			t.Errorf("%d optional rounds and 5 others took %s, expected %d and no wait", optionalCount, time.Since(start), optionalUnits/maxUnits)
		}
	})
}
