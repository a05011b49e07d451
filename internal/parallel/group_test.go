package parallel

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
)

func failTask() { panic("bug") }

func TestPanicReachesTheWaitingGoroutineAfterAllTasks(t *testing.T) {
	const taskCount = 64
	for name, runAll := range map[string]func(task func(int)){
		"Run": func(task func(int)) { Run(taskCount, task) },
		"WaitGroup": func(task func(int)) {
			var group WaitGroup
			for index := range taskCount {
				group.Go(func() { task(index) })
			}
			group.Wait()
		},
		"Group around Run": func(task func(int)) {
			group, _ := NewGroup(t.Context())
			group.Go(func() error { Run(taskCount, task); return nil })
			_ = group.Wait()
		},
	} {
		var startedCount atomic.Int32
		err := Catch(func() error {
			runAll(func(index int) {
				if startedCount.Add(1); index%2 == 1 {
					failTask()
				}
			})
			return nil
		})
		caught, isPanic := errors.AsType[*Panic](err)
		if !isPanic || caught.Value != "bug" || !strings.Contains(string(caught.Stack), "failTask") || startedCount.Load() != taskCount {
			t.Errorf("%s ended with %v after %d tasks, expected the panic and the stack of failTask after %d", name, err, startedCount.Load(), taskCount)
		}
	}
}

func TestGroupReturnsTheFirstErrorAndEndsItsContext(t *testing.T) {
	group, ctx := NewGroup(t.Context())
	group.Go(func() error { <-ctx.Done(); return ctx.Err() })
	group.Go(func() error { return errors.ErrUnsupported })
	if err := group.Wait(); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("Wait() = %v, expected %v", err, errors.ErrUnsupported)
	}
}
