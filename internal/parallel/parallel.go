// Package parallel runs bulk computation on all but one of the process's processors.
// While every processor is busy, the Go runtime polls the network only every 10 ms, and
// each hop of a commit or a query then waits that long. See journal/coordinator-speed.md.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// loadSlots leaves one processor to the caller of Run, and one to the network.
var loadSlots = sync.OnceValue(func() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-2)) })

// CountWorkers returns the most tasks that one call of Run executes at a time.
func CountWorkers() int { return min(cap(loadSlots())+1, runtime.GOMAXPROCS(0)) }

// RunLimited calls task when a processor is free for it, in the order of the calls.
// task must not block or call RunLimited.
func RunLimited(task func()) {
	slots := loadSlots()
	slots <- struct{}{}
	defer func() { <-slots }()
	task()
}

// Run calls task with each index below taskCount, and returns when all calls have. The
// calling goroutine takes part, so Run never waits behind RunLimited. It treats a panic as WaitGroup does.
func Run(taskCount int, task func(index int)) {
	var nextIndex atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(taskCount)
	var first firstPanic
	runTasks := func() {
		for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
			_ = first.runTask(func() error { task(index); return nil })
			unfinished.Done()
		}
	}
	for range min(taskCount, CountWorkers()) - 1 {
		go RunLimited(runTasks)
	}
	runTasks()
	unfinished.Wait()
	first.repeatPanic()
}
