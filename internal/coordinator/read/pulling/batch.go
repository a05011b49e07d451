package pulling

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
)

const (
	// maxBatchRoundCount is half of the requests that an edge of release 94e35a2e queues.
	maxBatchRoundCount = 8
	// The next batch starts intervalPerEdge later for each edge that the last has asked, and at most maxBatchInterval.
	// A message and its reply take about two thirds of that on one core.
	intervalPerEdge, maxBatchInterval = 75 * time.Microsecond, time.Second
)

// batcher sends the rounds of single epochs that wait at the same time as one message to each edge, since that message costs
// more than the query in it. A round on an idle coordinator starts at once. See journal/batched-pulls.md.
type batcher struct {
	transport Transport

	// mutex protects the fields below, and the rounds of open.
	mutex sync.Mutex
	// open, unless nil, has not started. No further batch starts before nextStart.
	open      *batch
	nextStart time.Time
}

type batch struct {
	rounds [][]pull.Call
	// started is closed when the batch is sent, and done when every call has its Reply.
	started, done chan struct{}
}

// pull is a Transport for the calls of one round, with the timeouts of one epoch. The first round of a batch
// sends it, so ctx must not end early.
func (b *batcher) pull(ctx context.Context, calls []pull.Call) {
	b.mutex.Lock()
	if joined := b.open; joined != nil && len(joined.rounds) < maxBatchRoundCount {
		joined.rounds = append(joined.rounds, calls)
		b.mutex.Unlock()
		<-joined.done
		return
	}
	own := &batch{rounds: [][]pull.Call{calls}, started: make(chan struct{}), done: make(chan struct{})}
	full := b.open
	b.open = own
	b.mutex.Unlock()
	defer close(own.done)
	if full != nil {
		<-full.started
	}
	b.waitForTurn(own)

	combined := slices.Concat(own.rounds...)
	for _, call := range combined {
		call.Request.IsBatched = len(own.rounds) > 1
	}
	b.transport(ctx, combined, minEpochTimeout, maxEpochTimeout)
	for _, round := range own.rounds {
		combined = combined[copy(round, combined):]
	}
}

// waitForTurn returns at nextStart, and closes own to further rounds. Earlier batches must have started.
func (b *batcher) waitForTurn(own *batch) {
	b.mutex.Lock()
	delay := time.Until(b.nextStart)
	b.mutex.Unlock()
	time.Sleep(delay)

	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == own {
		b.open = nil
	}
	edgeCount := 0
	for _, round := range own.rounds {
		edgeCount = max(edgeCount, len(round))
	}
	b.nextStart = time.Now().Add(min(time.Duration(edgeCount)*intervalPerEdge, maxBatchInterval))
	close(own.started)
}
