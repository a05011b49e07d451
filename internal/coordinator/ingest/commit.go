package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// commitTimeout ends the wait for a proposal whose outcome is unknown.
	commitTimeout = 10 * time.Second
	// entryInterval separates entries that are not full, since each costs every member a sync and
	// several messages. See journal/ingest-fan-in.md.
	entryInterval = 20 * time.Millisecond
)

// queueLimits bounds the memory of a commitQueue and its share of the log.
type queueLimits struct {
	// summaryCount and totalBytes limit what is waiting or being committed.
	summaryCount, totalBytes int
	// An entry is closed when it reaches entryBytes, and at most proposalCount are in flight.
	entryBytes, proposalCount int
}

// A live summary never waits for backfill in a queue, and waits in the log for at most 1 MiB of it.
// The live proposals cover a commit of 0.6 s, so that between regions no entry waits for an earlier one.
var (
	liveLimits     = queueLimits{summaryCount: 1 << 16, totalBytes: 512 << 20, entryBytes: 1 << 20, proposalCount: 32}
	backfillLimits = queueLimits{summaryCount: 1 << 13, totalBytes: 64 << 20, entryBytes: 512 << 10, proposalCount: 2}
)

// acknowledgeFunc must not block: it runs on the submitting goroutine, or on one that has a whole batch to acknowledge.
type acknowledgeFunc func(outcome ingestpb.Acknowledgement_Outcome, detail string)

type queuedSummary struct {
	store.Summary
	acknowledge acknowledgeFunc
}

// commitQueue batches summaries into log entries. An entry holds whatever arrived while the
// earlier ones were in flight, and waits for more only while its epoch's answer does too.
type commitQueue struct {
	limits  queueLimits
	log     Log
	metrics queueMetrics
	waiting chan queuedSummary
	// countAwaited, if not nil, returns how many more summaries of an epoch are worth waiting for.
	countAwaited func(traffic.Epoch) int
	// prepareCommit, if not nil, is BackfillObserver.PrepareCommit.
	prepareCommit func(context.Context) error
	// proposedCount is the summaries in unfinished proposals.
	proposedCount atomic.Int64
	// queuedBytes is the data of the summaries that are submitted and not yet acknowledged.
	queuedBytes atomic.Int64
}

func newCommitQueue(limits queueLimits, log Log, metrics queueMetrics) *commitQueue {
	return &commitQueue{limits: limits, log: log, metrics: metrics, waiting: make(chan queuedSummary, limits.summaryCount)}
}

// submit never blocks. acknowledge is called once, unless the queue stops first.
func (q *commitQueue) submit(summary store.Summary, acknowledge acknowledgeFunc) {
	if q.addQueuedBytes(len(summary.Data)) <= q.limits.totalBytes {
		select {
		case q.waiting <- queuedSummary{summary, acknowledge}:
			return
		default:
		}
	}
	q.addQueuedBytes(-len(summary.Data))
	acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, "the commit queue is full")
}

func (q *commitQueue) addQueuedBytes(delta int) int {
	q.metrics.queuedBytes.Add(float64(delta))
	return int(q.queuedBytes.Add(int64(delta)))
}

// run proposes batches until ctx ends. It must be the only receiver of q.waiting. Batches are
// proposed concurrently, so they may commit in any order.
func (q *commitQueue) run(ctx context.Context) {
	var proposals sync.WaitGroup
	defer proposals.Wait()
	slots := make(chan struct{}, q.limits.proposalCount)
	var proposalTime time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-q.waiting:
			slots <- struct{}{} // every proposal ends with ctx
			batch, size := q.fillBatch(first, proposalTime.Add(entryInterval))
			proposalTime = time.Now()
			q.proposedCount.Add(int64(len(batch)))
			proposals.Go(func() {
				result := q.proposeBatch(ctx, batch)
				q.proposedCount.Add(-int64(len(batch)))
				<-slots
				acknowledgeBatch(batch, result)
				q.addQueuedBytes(-size)
			})
		}
	}
}

// fillBatch adds the waiting summaries to first, and until deadline also the awaited ones.
func (q *commitQueue) fillBatch(first queuedSummary, deadline time.Time) (batch []queuedSummary, size int) {
	batch, size = []queuedSummary{first}, len(first.Data)
	awaitedCount := 0
	if q.countAwaited != nil {
		// In this order, a proposal that finishes meanwhile shortens the wait.
		proposedCount := int(q.proposedCount.Load())
		awaitedCount = q.countAwaited(first.Epoch) - proposedCount
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for size < q.limits.entryBytes && (len(q.waiting) > 0 || len(batch) < awaitedCount) {
		select {
		case next := <-q.waiting:
			batch = append(batch, next)
			size += len(next.Data)
		case <-timer.C:
			awaitedCount = 0
		}
	}
	return batch, size
}

// countAwaitedSummaries leaves out the last 0.2% of the connected edges. Those summaries decide when
// the epoch is fresh, and so never wait.
func (s *Server) countAwaitedSummaries(epoch traffic.Epoch) int {
	return s.ConnectedEdgeCount()*998/1000 - int(s.config.Store.State().Epoch(epoch).Stored.GetCardinality())
}

var commandBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (q *commitQueue) proposeBatch(ctx context.Context, batch []queuedSummary) store.Result {
	summaries := make([]store.Summary, len(batch))
	for index, queued := range batch {
		summaries[index] = queued.Summary
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if q.prepareCommit != nil {
		if err := q.prepareCommit(ctx); err != nil {
			return store.Result{Err: err}
		}
	}
	start := time.Now()
	command := commandBuffers.Get().(*[]byte)
	defer commandBuffers.Put(command)
	*command = store.AppendSummaries((*command)[:0], summaries)
	result, err := q.log.Propose(ctx, *command)
	if err != nil {
		return store.Result{Err: err}
	}
	q.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	return result.(store.Result)
}

func acknowledgeBatch(batch []queuedSummary, result store.Result) {
	for index, queued := range batch {
		if result.Err != nil {
			queued.acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, result.Err.Error())
		} else {
			queued.acknowledge(describeOutcome(result.Outcomes[index]))
		}
	}
}
