package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/querybudget"
)

func TestQueueInDebtRefusesItsOwnReadsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := querybudget.New(func() (float64, bool) { return 1, true })
		request := httptest.NewRequestWithContext(budget.Attach(t.Context()), http.MethodGet, "/", nil)
		read := func(queue *readQueue, cost time.Duration) error {
			return queue.admit(request, func(r *http.Request) error {
				return runInQueue(r.Context(), func() { querybudget.Charge(r.Context(), cost) })
			})
		}
		large, small := newReadQueue("large", 1, time.Second), newReadQueue("small", 1, time.Second)
		firstErr, secondErr, smallErr := read(large, time.Minute), read(large, 0), read(small, 0)
		time.Sleep(time.Minute)
		if laterErr := read(large, 0); firstErr != nil || readStatus(secondErr) != http.StatusTooManyRequests || smallErr != nil || laterErr != nil {
			t.Errorf("the errors are %v, %v, %v and %v, expected only 429 for the second read", firstErr, secondErr, smallErr, laterErr)
		}
	})
}
