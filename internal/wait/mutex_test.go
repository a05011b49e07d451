package wait

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestMutexSerializesSleepersInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex Mutex
		var holders sync.WaitGroup
		start := time.Now()
		for range 3 {
			holders.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Second)
			})
		}
		holders.Wait()
		if actual := time.Since(start); actual != 3*time.Second {
			t.Errorf("three holders took %s, expected 3s", actual)
		}
	})
}
