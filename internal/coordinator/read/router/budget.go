package router

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/querybudget"
)

const (
	// While summaries have priority, the queries of a machine's coordinators together get queryCoreShare of its cores.
	queryCoreShare = 1.0 / 3
	// shardCallCost is what both ends spend on a call for a shard's rows, apart from those. The caller pays for it, and three times for
	// its own decoding. So the cheap calls that reach a leader are within the callers' budgets, and none waits until its caller has given up.
	shardCallCost = 100 * time.Microsecond
	// peerClass pays for the costly queries of other coordinators' clients.
	peerClass = "queries of other coordinators"
)

// newBudget returns the budget of clients' queries.
func (r *Router) newBudget() *querybudget.Budget {
	type limit struct {
		catalogVersion uint64
		coreCount      float64
	}
	var cached atomic.Pointer[limit]
	return querybudget.New(func() (float64, bool) {
		if !r.epochs.ShouldLimitQueries() {
			return 0, false
		}
		current, version := cached.Load(), r.store.State().Catalog.Version()
		if current == nil || current.catalogVersion != version {
			current = &limit{version, queryCoreShare * float64(runtime.GOMAXPROCS(0)) / float64(r.membership.CountMachineCoordinators())}
			cached.Store(current)
		}
		return current.coreCount, true
	})
}
