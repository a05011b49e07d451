package server

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The Go scheduler has no priorities, so Raft's heartbeats wait behind every runnable read.
// Reads are therefore admitted by their cost. See journal/api-limits.md.
const (
	// maxOpenReadCount limits the reads of one queue that wait, run or are being sent.
	maxOpenReadCount = 2000
	// maxSmallRowCount is the most rows of a small query, which takes well under a millisecond.
	maxSmallRowCount = 200
	// smallQueriesPerProcessor is high because a small query mostly waits for its read barrier.
	smallQueriesPerProcessor = 64
	// minSmallQueryCount lets 200 clients wait for their barriers at once on a machine of any size.
	minSmallQueryCount = 256
	// reservedProcessorCount is what large queries leave to Raft, ingest and everything else.
	reservedProcessorCount = 1
	maxHistoryReadCount    = 4
	// maxPulledReadCount is high because a pulled query mostly waits for edges. The coordinator limits the pulls themselves.
	maxPulledReadCount = 32
	// maxEndpointReadCount limits the running reads of each endpoint that is not a query.
	maxEndpointReadCount = 4
	// A read is charged requestCost for HTTP and its barrier, and replyByteCost for sending each byte.
	requestCost, replyByteCost = 50 * time.Microsecond, 2 * time.Nanosecond
)

// readQueue limits one kind of reads, so that it neither overloads the processors nor
// excludes another kind. It is safe for concurrent use.
type readQueue struct {
	// name is a plural noun phrase for error messages.
	name string
	// maxWait is how long a read waits for an element of running.
	maxWait time.Duration
	// open and running hold one element for each read in that state.
	open, running chan struct{}
	// waiterCount reads wait for an element of running.
	waiterCount atomic.Int64
}

func newReadQueue(name string, maxRunningCount int, maxWait time.Duration) *readQueue {
	return &readQueue{name: name, maxWait: maxWait, open: make(chan struct{}, maxOpenReadCount), running: make(chan struct{}, maxRunningCount)}
}

// countCharged returns how many of the running reads are taken to compute at once. A queue that runs many does so because they mostly wait.
func (q *readQueue) countCharged() int {
	if cap(q.running) >= max(maxPulledReadCount, runtime.GOMAXPROCS(0)) {
		return 1
	}
	return cap(q.running)
}

type queuedReadKey struct{}

// queuedRead is the state of one request in its queue. Only the request's goroutine uses it.
type queuedRead struct {
	*readQueue
	// isRunning is set while the request holds an element of running.
	isRunning bool
}

// admit calls serve unless the queue is full. The context of serve's request names the queue for runInQueue.
func (q *readQueue) admit(r *http.Request, serve func(*http.Request) error) error {
	select {
	case q.open <- struct{}{}:
		defer func() { <-q.open }()
		return serve(r.WithContext(context.WithValue(querybudget.WithClass(r.Context(), q.name, q.countCharged()), queuedReadKey{}, &queuedRead{readQueue: q})))
	default:
		return errortype.NewProblem(http.StatusTooManyRequests, "this coordinator serves at most %d %s at once", cap(q.open), q.name)
	}
}

// runInQueue calls compute when the queue that admitted the request of ctx has capacity and budget, in
// the order of the calls. A request without a queue, such as an admin call, does not wait.
func runInQueue(ctx context.Context, compute func()) error {
	if q, isQueued := ctx.Value(queuedReadKey{}).(*queuedRead); isQueued {
		waitContext, cancel := context.WithTimeout(ctx, q.maxWait)
		defer cancel()
		q.waiterCount.Add(1)
		select {
		case q.running <- struct{}{}:
			q.waiterCount.Add(-1)
			q.isRunning = true
			defer leaveQueue(ctx)
		case <-waitContext.Done():
			q.waiterCount.Add(-1)
			return cmp.Or[error](ctx.Err(), errortype.NewProblem(http.StatusTooManyRequests,
				"this coordinator runs %d %s at once, and this one waited for %s", cap(q.running), q.name, q.maxWait))
		}
		if querybudget.Wait(waitContext) != nil {
			return cmp.Or[error](ctx.Err(), errortype.NewProblem(http.StatusTooManyRequests,
				"an epoch is late, so this coordinator limits the processor time of %s, and this one waited for %s", q.name, q.maxWait))
		}
		querybudget.Charge(ctx, requestCost)
	}
	compute()
	return nil
}

// hasQueueWaiter reports whether a read waits in the queue that admitted the request of ctx.
func hasQueueWaiter(ctx context.Context) bool {
	q, isQueued := ctx.Value(queuedReadKey{}).(*queuedRead)
	return isQueued && q.waiterCount.Load() > 0
}

// leaveQueue lets another read run in place of the request of ctx, which only waits from now on.
func leaveQueue(ctx context.Context) {
	if q, isQueued := ctx.Value(queuedReadKey{}).(*queuedRead); isQueued && q.isRunning {
		q.isRunning = false
		<-q.running
	}
}

// queryQueues are shared by the endpoints that read traffic.
type queryQueues struct{ small, large, history, pulled, adminPulled *readQueue }

func newQueryQueues() queryQueues {
	processorCount := runtime.GOMAXPROCS(0)
	return queryQueues{
		small:       newReadQueue("small queries", max(minSmallQueryCount, smallQueriesPerProcessor*processorCount), api.ReadTimeout),
		large:       newReadQueue("large queries", max(1, processorCount-reservedProcessorCount), api.ReadTimeout),
		pulled:      newReadQueue("pulled queries", maxPulledReadCount, api.ReadTimeout),
		adminPulled: newReadQueue("pulled queries of admins", maxPulledReadCount, api.ReadTimeout),
		history:     newReadQueue("range and series queries", maxHistoryReadCount, api.HistoryTimeout),
	}
}

// newSelector returns the function that chooses the queue of a read of route. An endpoint
// that takes no dimension has a queue of its own, and so has one that can stream for hours.
func (q queryQueues) newSelector(route route) func(url.Values) *readQueue {
	if !slices.Contains(route.parameters, "dimension") || slices.Contains(route.parameters, "resumed") {
		maxRunningCount := maxEndpointReadCount
		// A batch of the percentiles of all customers takes a gigabyte, and all processors but one.
		if slices.Contains(route.parameters, "percentile") {
			maxRunningCount = 1
		}
		own := newReadQueue("requests for "+route.pattern, maxRunningCount, api.ReadTimeout)
		return func(url.Values) *readQueue { return own }
	}
	return func(parameters url.Values) *readQueue {
		switch {
		case isPulledQuery(parameters):
			return q.pulled
		case parameters.Has("start") || parameters.Has("baseline_start") || parameters.Has("baseline_end") || slices.Contains(route.parameters, "step"):
			return q.history
		case isSmallQuery(parameters) && !slices.Contains(route.parameters, "order"):
			return q.small
		default:
			return q.large
		}
	}
}

// isPulledQuery reports whether a cluster with the default schema pulls a query.
func isPulledQuery(parameters url.Values) bool {
	request, err := decodeRequest(parameters)
	return err == nil && (request.SelectSource(defaultSchema) == query.SourcePull || parameters.Has("edge") && parameters.Has("start"))
}

var defaultSchema = sketch.Schema{Kind: traffic.DefaultSketch, Dimensions: traffic.DefaultDimensions()}

// smallQueryParameters select rows of a table that is already merged and ranked. Any other
// parameter, such as a filter or prefix_length, can make a query scan a table.
var smallQueryParameters = []string{"dimension", "measure", "region", "edge", "epoch", "omit", "key", "limit", "pull"}

// isSmallQuery reports whether a query of one epoch reads few rows. For invalid parameters, either result will do.
func isSmallQuery(parameters url.Values) bool {
	for name := range parameters {
		if !slices.Contains(smallQueryParameters, name) {
			return false
		}
	}
	dimension, _ := traffic.ParseDimension(parameters.Get("dimension"))
	limit, _ := strconv.Atoi(parameters.Get("limit"))
	return dimension.IsPushableField() && max(limit, len(parameters["key"])) <= maxSmallRowCount
}
