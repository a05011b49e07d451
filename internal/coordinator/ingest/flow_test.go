package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

type senderFunc func()

func (send senderFunc) sendUnsent() { send() }

func TestSendQueueSendsOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sendCount, sendDuration = 100, sendStallTimeout / 2
		var queue sendQueue
		var sentCount atomic.Int64
		for range sendCount {
			queue.push(senderFunc(func() {
				time.Sleep(sendDuration)
				sentCount.Add(1)
			}))
		}
		for expected := range int64(sendCount + 1) {
			if synctest.Wait(); sentCount.Load() != expected {
				t.Fatalf("%d messages are sent, expected %d", sentCount.Load(), expected)
			}
			time.Sleep(sendDuration)
		}
	})
}

func TestSendQueuePassesStalledSends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const doublingCount = 10
		var queue sendQueue
		unblock, sent := make(chan struct{}), make(chan struct{})
		start := time.Now()
		for range 1<<doublingCount - 1 {
			queue.push(senderFunc(func() { <-unblock }))
		}
		queue.push(senderFunc(func() { close(sent) }))
		if <-sent; time.Since(start) > doublingCount*sendStallTimeout {
			t.Errorf("the last send waited %v, expected at most %v", time.Since(start), doublingCount*sendStallTimeout)
		}
		close(unblock)
		if synctest.Wait(); queue.workerCount != 0 {
			t.Errorf("workerCount is %d, expected 0", queue.workerCount)
		}
	})
}

func TestQueuedFieldsShareOneMessage(t *testing.T) {
	s := &session{server: &Server{sends: sendQueue{workerCount: 1}}}
	for range 2 {
		s.sendInTurn(func(message *ingestpb.CoordinatorMessage) { message.CreditCount++ })
	}
	if queuedCount := len(s.server.sends.waiting); queuedCount != 1 || s.unsent.GetCreditCount() != 2 {
		t.Errorf("the session is queued %d times with %v, expected once with 2 credits", queuedCount, s.unsent)
	}
}

// blockedLog commits nothing until release is closed, and then loses its quorum.
type blockedLog struct {
	Log
	release chan struct{}
}

func (l blockedLog) ProposeEncoded(ctx context.Context, appendCommand func([]byte) []byte) (any, error) {
	return l.Propose(ctx, appendCommand(nil))
}

func (l blockedLog) Propose(context.Context, []byte) (any, error) {
	<-l.release
	return nil, replica.ErrNoQuorum
}

func TestCommitQueueIsBoundedAndNeverAcceptsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := blockedLog{release: make(chan struct{})}
		limits := queueLimits{summaryCount: 100, totalBytes: 1000, entryBytes: 300, proposalCount: 2}
		queue := newCommitQueue(limits, log, newMetrics(nil, nil).newQueueMetrics("test"))
		go queue.run(t.Context())
		var mutex sync.Mutex
		counts := map[ingestpb.Acknowledgement_Outcome]int{}
		expectRetries := func(expected int) {
			t.Helper()
			synctest.Wait()
			if len(counts) != 1 || counts[ingestpb.Acknowledgement_OUTCOME_RETRY] != expected {
				t.Errorf("outcomes are %v, expected %d retries", counts, expected)
			}
		}
		for range 25 {
			queue.submit(store.Summary{Data: make([]byte, 100)}, func(outcome ingestpb.Acknowledgement_Outcome, _ string) {
				mutex.Lock()
				defer mutex.Unlock()
				counts[outcome]++
			})
		}
		expectRetries(15)
		close(log.release)
		expectRetries(25)
		if actual := queue.queuedBytes.Load(); actual != 0 {
			t.Errorf("%d bytes remain queued, expected 0", actual)
		}
	})
}
