package router

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

func TestQueriesOfPeersWaitForTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, limit := &Router{Memory: querybudget.NewMemory(1 << 30)}, make(queryLimit, 2)
		run := func(context.Context) (*query.ShardReply, error) { time.Sleep(time.Second); return nil, nil }
		start := time.Now()
		var queries sync.WaitGroup
		for range 6 {
			queries.Go(func() { _, _ = r.runQuery(t.Context(), limit, true, run) })
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if _, err := r.runQuery(ctx, limit, true, run); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a seventh query returned %v, expected its deadline to pass", err)
		}
		if _, err := r.runQuery(ctx, limit, false, run); err != nil {
			t.Errorf("a query without the limit returned %v", err)
		}
		if queries.Wait(); time.Since(start) != 3*time.Second {
			t.Errorf("six queries of 1 s took %s, expected 3 s", time.Since(start))
		}
	})
}

func TestRangeOfAnotherShardHasMostOfTheRequestsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for remaining, expected := range map[time.Duration]time.Duration{api.HistoryTimeout: 28 * time.Second, time.Second: member.RemoteTimeout} {
			ctx, cancel := context.WithTimeout(t.Context(), remaining)
			if actual := findRangeTimeout(ctx); actual != expected {
				t.Errorf("with %s left, the timeout is %s, expected %s", remaining, actual, expected)
			}
			cancel()
		}
	})
}

func TestRangeOfAPeerTakesPartInTheLimit(t *testing.T) {
	r := &Router{peerRanges: make(queryLimit)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.queryReplica(ctx, nil, &query.ShardRequest{}, true, true, 0); !errors.Is(err, context.Canceled) {
		t.Errorf("a range beyond the limit returned %v, expected it to wait until its context ends", err)
	}
}
