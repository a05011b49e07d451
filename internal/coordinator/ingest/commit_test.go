package ingest

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// countingLog counts the entries, and fails each at once.
type countingLog struct {
	Log
	entryCount atomic.Int64
}

func (l *countingLog) ProposeEncoded(ctx context.Context, appendCommand func([]byte) []byte) (any, error) {
	return l.Propose(ctx, appendCommand(nil))
}

func (l *countingLog) Propose(context.Context, []byte) (any, error) {
	l.entryCount.Add(1)
	return nil, context.Canceled
}

func TestCommitQueueWaitsOnlyForAwaitedSummaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const awaitedCount = int64(entryInterval/time.Millisecond) * 9 / 2
		var log countingLog
		var answeredCount atomic.Int64
		queue := newCommitQueue(liveLimits, &log, newMetrics(nil, nil).newQueueMetrics("test"))
		queue.countAwaited = func(traffic.Epoch) int { return int(awaitedCount - answeredCount.Load()) }
		go queue.run(t.Context())
		for count := int64(1); count <= awaitedCount+3; count++ {
			time.Sleep(time.Millisecond)
			queue.submit(store.Summary{Data: []byte{1}}, func(ingestpb.Acknowledgement_Outcome, string) { answeredCount.Add(1) })
			synctest.Wait()
			if waitingCount := count - answeredCount.Load(); waitingCount > entryInterval.Milliseconds() || count >= awaitedCount && waitingCount > 0 {
				t.Fatalf("after summary %d, %d are waiting", count, waitingCount)
			}
		}
		// The first summary, four full intervals, the rest of the awaited ones, and each later one.
		if actual := log.entryCount.Load(); actual != 9 {
			t.Errorf("proposed %d entries, expected 9", actual)
		}
	})
}
