package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/querybudget"
)

// slowClient takes chunkDuration for each write, and fails it at the write deadline, as a connection does.
type slowClient struct {
	httptest.ResponseRecorder
	chunkDuration time.Duration
	deadline      *time.Timer
	hasFailed     bool
}

func newSlowClient(chunkDuration time.Duration) *slowClient {
	return &slowClient{chunkDuration: chunkDuration, deadline: time.NewTimer(time.Hour)}
}

func (c *slowClient) SetWriteDeadline(deadline time.Time) error {
	c.deadline.Reset(time.Until(deadline))
	return nil
}

func (c *slowClient) Write(data []byte) (int, error) {
	select {
	case <-time.After(c.chunkDuration):
		return len(data), nil
	case <-c.deadline.C:
		c.hasFailed = true
		return 0, os.ErrDeadlineExceeded
	}
}

// newLargeEndpoint returns a read with a reply of a megabyte, of which the pool holds three.
func newLargeEndpoint(t *testing.T) func(client *slowClient, rawQuery string) error {
	ctx := context.WithValue(t.Context(), unsentRepliesKey{}, newUnsentReplies(querybudget.NewPool(3500<<10)))
	serve := serveJSON(time.Minute, func(context.Context, *http.Request, url.Values) (string, error) {
		time.Sleep(time.Millisecond)
		return strings.Repeat("a", 1<<20), nil
	})
	return func(client *slowClient, rawQuery string) error {
		return serve(client, httptest.NewRequestWithContext(ctx, http.MethodGet, "/?"+rawQuery, nil), nil)
	}
}

func TestUnsentRepliesStayWithinTheirPool(t *testing.T) {
	for isShared, expectedCount := range map[bool]int64{false: 3, true: 20} {
		synctest.Test(t, func(t *testing.T) {
			read := newLargeEndpoint(t)
			var sentCount atomic.Int64
			var clients sync.WaitGroup
			for index := range 20 {
				clients.Go(func() {
					client, rawQuery := newSlowClient(time.Second), strconv.Itoa(index)
					if isShared {
						rawQuery = ""
					}
					if err := read(client, rawQuery); err == nil && !client.hasFailed {
						sentCount.Add(1)
					} else if readStatus(err) != http.StatusTooManyRequests {
						t.Errorf("a client that reads has got %v, expected its reply or status 429", err)
					}
				})
				synctest.Wait()
			}
			if clients.Wait(); sentCount.Load() != expectedCount {
				t.Errorf("%d replies were sent with isShared %t, expected %d", sentCount.Load(), isShared, expectedCount)
			}
		})
	}
}

func TestPausedClientLosesItsReplyOnlyToAWaitingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := newLargeEndpoint(t)
		var endedCount atomic.Int64
		var clients sync.WaitGroup
		defer clients.Wait()
		for index := range 3 {
			clients.Go(func() { _ = read(newSlowClient(time.Hour), strconv.Itoa(index)); endedCount.Add(1) })
		}
		if time.Sleep(writeTimeout / 2); endedCount.Load() > 0 {
			t.Error("a paused client has lost its reply while no other waited")
		}
		start, client := time.Now(), newSlowClient(0)
		if err := read(client, ""); err != nil || client.hasFailed || time.Since(start) > time.Second {
			t.Errorf("a fourth client has got %v after %s, expected its reply at once", err, time.Since(start))
		}
	})
}

func TestPausedStreamLosesItsPositionInTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newReadQueue("exports", 1, 5*time.Second)
		stream := func(client *slowClient) error {
			return queue.admit(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), func(r *http.Request) error {
				return runInQueue(r.Context(), func() {
					_, _ = newStallWriter(client, func() bool { return hasQueueWaiter(r.Context()) }).Write([]byte("a"))
				})
			})
		}
		go func() { _ = stream(newSlowClient(time.Hour)) }()
		synctest.Wait()
		if err := stream(newSlowClient(0)); err != nil {
			t.Errorf("the second stream has got %v", err)
		}
	})
}
