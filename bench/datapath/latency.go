//go:build linux

package main

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// runLatency times every call of the packet path, in the CPU time of its thread.
func runLatency() error {
	runtime.LockOSThread()
	fmt.Printf("\n%-44s %8s %8s %8s %8s\n", "Microseconds per batch of 64", "median", "p99.9", "worst", "boundary")
	for _, variant := range []struct {
		name   string
		weight float64
		model  trafficModel
	}{{"steady", hotWeight, steadyTraffic}, {"random sources", quietWeight, floodTraffic}} {
		input, err := variant.model.buildLoad()
		if err != nil {
			return err
		}
		run := edgeRun{load: input, batchLength: 64, weight: variant.weight, quantum: hotQuantum}.start(1)
		var durations, firstDurations []float64
		run.onBatch = func(record func()) {
			start := readThreadTime()
			record()
			durations = append(durations, float64(readThreadTime()-start)/float64(time.Microsecond))
		}
		for range *roundCount {
			first := len(durations)
			if _, err := run.runEpoch(); err != nil {
				return err
			}
			firstDurations = append(firstDurations, durations[first])
		}
		slices.Sort(durations)
		fmt.Printf("%-44s %8.1f %8.1f %8.1f %8.1f\n", fmt.Sprintf("%s, 1/%g", variant.name, variant.weight),
			durations[len(durations)/2], durations[len(durations)*999/1000], slices.Max(durations), slices.Max(firstDurations))
	}
	return nil
}

func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for invalid arguments.
	return time.Duration(now.Nano())
}
