package querybudget

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

const megabyte = 1 << 20

// growRead uses megabyteCount megabytes, one each millisecond. observe gets each change of what it holds beyond unreservedBytes.
func growRead(ctx context.Context, megabyteCount int, observe func(addedBytes int)) error {
	for index := range megabyteCount {
		if err := UseMemory(ctx, megabyte); err != nil {
			return err
		}
		if (index+1)*megabyte > unreservedBytes {
			observe(megabyte)
			defer observe(-megabyte)
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func TestGrowingReadsAllFinishWithinThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 256 * megabyte
		pool, random := NewPool(capacityBytes), rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var usedBytes, peakBytes int
		observe := func(addedBytes int) {
			mutex.Lock()
			defer mutex.Unlock()
			usedBytes += addedBytes
			peakBytes = max(peakBytes, usedBytes)
		}
		var reads sync.WaitGroup
		for range 128 {
			megabyteCount := 1 + random.IntN(200)
			reads.Go(func() {
				if err := pool.Run(t.Context(), func(ctx context.Context) error { return growRead(ctx, megabyteCount, observe) }); err != nil {
					t.Error(err)
				}
			})
		}
		if reads.Wait(); peakBytes > capacityBytes || peakBytes < capacityBytes/2 || !pool.bytes.TryAcquire(capacityBytes) {
			t.Errorf("the reads held up to %d bytes, expected most of %d and no remaining reservation", peakBytes, capacityBytes)
		}
	})
}

func TestFullPoolDelaysOnlyLargeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(8 * megabyte)
		release, err := pool.Reserve(t.Context(), 100*megabyte)
		testkit.RequireNoError(t, err)
		read := func(megabyteCount int) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return pool.Run(ctx, func(ctx context.Context) error { return growRead(ctx, megabyteCount, func(int) {}) })
		}
		if smallErr, largeErr := read(1), read(2); smallErr != nil || !errors.Is(largeErr, context.DeadlineExceeded) {
			t.Errorf("the errors are %v and %v, expected a timeout of the large read alone", smallErr, largeErr)
		}
		if release(); read(100) != nil {
			t.Error("a read beyond the capacity has failed, expected it to run alone")
		}
	})
}

// An alert's baseline or a dashboard must not wait for all the steps of a large series.
func TestSmallReadPassesWaitingLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1 << 40)
		var steps sync.WaitGroup
		defer steps.Wait()
		for range 100 {
			steps.Go(func() {
				if release, err := pool.Reserve(t.Context(), pool.CapacityBytes()); err == nil {
					time.Sleep(time.Second)
					release()
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		err := pool.Run(t.Context(), func(ctx context.Context) error { return UseMemory(ctx, 4*megabyte) })
		if err != nil || time.Since(start) > 2*time.Second {
			t.Errorf("the small read has returned %v after %s, expected it to wait for two steps", err, time.Since(start))
		}
	})
}
