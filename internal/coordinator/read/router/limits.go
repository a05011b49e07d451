package router

import (
	"context"
	"math"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// Each coordinator limits the queries of its own clients, so those that reach one shard would
// grow with the number of coordinators. The shard therefore limits them again, as its own queues do.

const (
	maxPeerRangeCount = 4
	// maxCheapRowCount includes the first round of any ranking that the API's queues treat as cheap.
	maxCheapRowCount = 1024
)

// queryLimit has an element for each running query. Waiting ones start in order.
type queryLimit chan struct{}

// newEpochLimit leaves one core for Raft and ingest.
func newEpochLimit() queryLimit { return make(queryLimit, max(runtime.GOMAXPROCS(0)-1, 1)) }

// runQuery calls run within the memory budget, and charges its time. If isLimited, it first waits for l and for the budget of peerClass.
func (r *Router) runQuery(ctx context.Context, l queryLimit, isLimited bool, run func(context.Context) (*query.ShardReply, error)) (reply *query.ShardReply, err error) {
	if isLimited {
		select {
		case l <- struct{}{}:
			defer func() { <-l }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if ctx = querybudget.WithClass(ctx, peerClass, runtime.GOMAXPROCS(0)); querybudget.Wait(ctx) != nil {
			return nil, ctx.Err()
		}
	}
	if err := querybudget.LimitDebt(ctx); err != nil {
		return nil, err
	}
	ctx, stop := querybudget.Measure(ctx)
	defer stop()
	err = r.Memory.Tables.Run(ctx, func(ctx context.Context) error {
		reply, err = run(ctx)
		return err
	})
	return reply, err
}

// isCostly reports whether a request for one epoch may scan a whole table.
func isCostly(request *query.ShardRequest) bool {
	return request.Dimension.IsPair() || request.SplitByRegion || request.Selection != aggregate.Selection{} ||
		request.Derivation != query.Derivation{} || request.Limit > maxCheapRowCount
}

// readMachineBytes returns the memory of the machine, or the limit of the process's cgroup if that is lower.
func readMachineBytes() int64 {
	byteCount := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := readLimit(); err == nil {
			byteCount = min(byteCount, limit)
		}
	}
	return int64(byteCount)
}
