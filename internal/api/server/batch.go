package server

import (
	"context"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/querybudget"
)

// maxBatchDelay limits how long a batch waits for the one before it.
const maxBatchDelay = 5 * time.Millisecond

// batcher lets identical concurrent reads share one reply. It is not a cache: a read joins only a
// batch that has not started, so its reply is as new as if it ran alone. See journal/api-limits.md.
type batcher struct {
	// mutex protects newest, and isStarted of each batch.
	mutex  sync.Mutex
	newest map[string]*batch
}

type batch struct {
	isStarted bool
	// done is closed once the fields below are set.
	done chan struct{}
	body []byte
	err  error
	// isValid is false if the read that ran the batch was canceled.
	isValid bool
}

// share returns the result of a call of compute, by this or another read with the same key,
// that began after share was called. The caller must not modify the bytes.
func (b *batcher) share(ctx context.Context, key string, compute func() ([]byte, error)) ([]byte, error) {
	b.mutex.Lock()
	previous := b.newest[key]
	if previous != nil && !previous.isStarted {
		b.mutex.Unlock()
		if <-previous.done; previous.isValid {
			querybudget.Charge(ctx, requestCost/2+time.Duration(len(previous.body))*replyByteCost) // It only sends the reply.
			return previous.body, previous.err
		}
		return b.share(ctx, key, compute)
	}
	own := &batch{done: make(chan struct{})}
	if b.newest == nil {
		b.newest = map[string]*batch{}
	}
	b.newest[key] = own
	b.mutex.Unlock()
	defer b.finish(key, own)

	if previous != nil {
		select {
		case <-previous.done:
		case <-time.After(maxBatchDelay):
		}
	}
	// The batch stays open while it waits, so identical reads take one position in the queue.
	if err := runInQueue(ctx, func() {
		b.mutex.Lock()
		own.isStarted = true
		b.mutex.Unlock()
		own.body, own.err = compute()
		querybudget.Charge(ctx, time.Duration(len(own.body))*replyByteCost)
	}); err != nil {
		own.err = err
	}
	own.isValid = ctx.Err() == nil
	return own.body, own.err
}

func (b *batcher) finish(key string, own *batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.newest[key] == own {
		delete(b.newest, key)
	}
	close(own.done)
}
