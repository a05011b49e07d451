package epochs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/querybudget"
)

func TestRebuildWaitsForDebtThatAroseWhileItWaitedForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := querybudget.New(func() (float64, bool) { return 1, true })
		ctx := querybudget.WithClass(budget.Attach(t.Context()), "merges", 1)
		cache := &Cache{rebuildSlots: make(chan struct{}, 1)}
		cache.rebuildSlots <- struct{}{}
		result := make(chan error, 1)
		go func() { result <- cache.acquireRebuildSlot(ctx, func() bool { return false }) }()
		synctest.Wait()
		querybudget.Charge(ctx, 2*time.Second)
		<-cache.rebuildSlots
		if time.Sleep(time.Second); len(cache.rebuildSlots) != 0 || len(result) != 0 {
			t.Fatalf("in debt, %d slots are held and %d calls have returned, expected 0 of each", len(cache.rebuildSlots), len(result))
		}
		if err := <-result; err != nil || len(cache.rebuildSlots) != 1 {
			t.Errorf("acquireRebuildSlot returned %v with %d slots, expected nil with 1", err, len(cache.rebuildSlots))
		}
	})
}
