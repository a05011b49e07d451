package ingest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// commitTimeout ends the wait for a proposal whose outcome is unknown.
	commitTimeout = 10 * time.Second
	// entryInterval separates entries that are not full, since each costs every member a sync and
	// several messages. See journal/ingest-fan-in.md and journal/wakeups.md.
	entryInterval = 50 * time.Millisecond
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

// queuedSummary is one summary, or else a bundle, of which Summary has only the Epoch.
type queuedSummary struct {
	store.Summary
	acknowledge acknowledgeFunc
	bundle      *queuedBundle
}

func (s *queuedSummary) appendTo(summaries []store.Summary) []store.Summary {
	if s.bundle != nil {
		return append(summaries, s.bundle.members...)
	}
	return append(summaries, s.Summary)
}

func (s *queuedSummary) countSummaries() int {
	if s.bundle != nil {
		return len(s.bundle.members)
	}
	return 1
}

func (s *queuedSummary) countBytes() int {
	if s.bundle != nil {
		return s.bundle.byteCount
	}
	return len(s.Data)
}

// finish acknowledges s. outcomes has countSummaries elements, unless err is set.
func (s *queuedSummary) finish(outcomes []store.Outcome, err error) {
	switch {
	case s.bundle != nil:
		s.bundle.finish(outcomes, err)
	case err != nil:
		s.acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, err.Error())
	default:
		s.acknowledge(describeOutcome(outcomes[0]))
	}
}

// commitQueue batches summaries into log entries. An entry holds whatever arrived while the
// earlier ones were in flight, and waits for more only while its epoch's answer does too.
type commitQueue struct {
	limits  queueLimits
	log     Log
	metrics queueMetrics
	// waiting holds pointers, because the collector scans its whole buffer.
	waiting chan *queuedSummary
	// countAwaited, if not nil, returns how many more summaries of an epoch are worth waiting for.
	countAwaited func(traffic.Epoch) int
	// proposedCount is the summaries in unfinished proposals.
	proposedCount atomic.Int64
	// queuedBytes is the data of the summaries that are submitted and not yet acknowledged.
	queuedBytes atomic.Int64
}

func newCommitQueue(limits queueLimits, log Log, metrics queueMetrics) *commitQueue {
	return &commitQueue{limits: limits, log: log, metrics: metrics, waiting: make(chan *queuedSummary, limits.summaryCount)}
}

// submit never blocks. acknowledge is called once, unless the queue stops first.
func (q *commitQueue) submit(summary store.Summary, acknowledge acknowledgeFunc) {
	q.enqueue(queuedSummary{Summary: summary, acknowledge: acknowledge})
}

var errQueueFull = errors.New("the commit queue is full")

func (q *commitQueue) enqueue(queued queuedSummary) {
	if q.addQueuedBytes(queued.countBytes()) <= q.limits.totalBytes {
		select {
		case q.waiting <- &queued:
			return
		default:
		}
	}
	q.addQueuedBytes(-queued.countBytes())
	queued.finish(nil, errQueueFull)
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
			batch, summaryCount, size := q.fillBatch(*first, proposalTime.Add(entryInterval))
			proposalTime = time.Now()
			q.proposedCount.Add(int64(summaryCount))
			proposals.Go(func() {
				result := q.proposeBatch(ctx, batch)
				q.proposedCount.Add(-int64(summaryCount))
				<-slots
				acknowledgeBatch(batch, result)
				q.addQueuedBytes(-size)
			})
		}
	}
}

// fillBatch adds the waiting summaries to first, and until deadline also the awaited ones.
func (q *commitQueue) fillBatch(first queuedSummary, deadline time.Time) (batch []queuedSummary, summaryCount, size int) {
	batch, summaryCount, size = []queuedSummary{first}, first.countSummaries(), first.countBytes()
	awaitedCount := 0
	if q.countAwaited != nil {
		// In this order, a proposal that finishes meanwhile shortens the wait.
		proposedCount := int(q.proposedCount.Load())
		awaitedCount = q.countAwaited(first.Epoch) - proposedCount
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for size < q.limits.entryBytes && (len(q.waiting) > 0 || summaryCount < awaitedCount) {
		select {
		case next := <-q.waiting:
			batch = append(batch, *next)
			summaryCount, size = summaryCount+next.countSummaries(), size+next.countBytes()
		case <-timer.C:
			awaitedCount = 0
		}
	}
	return batch, summaryCount, size
}

// countAwaitedSummaries leaves out the last 0.2% of the connected edges. Those summaries decide when
// the epoch is fresh, and so never wait.
func (s *Server) countAwaitedSummaries(epoch traffic.Epoch) int {
	return s.ConnectedEdgeCount()*998/1000 - int(s.config.Store.State().Epoch(epoch).Stored.GetCardinality())
}

func (q *commitQueue) proposeBatch(ctx context.Context, batch []queuedSummary) store.Result {
	summaries := make([]store.Summary, 0, len(batch))
	for index := range batch {
		summaries = batch[index].appendTo(summaries)
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	start := time.Now()
	result, err := q.log.ProposeEncoded(ctx, func(buffer []byte) []byte { return store.AppendSummaries(buffer, summaries) })
	if err != nil {
		return store.Result{Err: err}
	}
	q.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	return result.(store.Result)
}

func acknowledgeBatch(batch []queuedSummary, result store.Result) {
	outcomes := result.Outcomes
	for index := range batch {
		count := min(batch[index].countSummaries(), len(outcomes))
		batch[index].finish(outcomes[:count], result.Err)
		outcomes = outcomes[count:]
	}
}
