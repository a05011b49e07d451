// Command datapath measures the edge's packet path against its baselines.
//
//	go run ./bench/datapath [-rounds N] [-cpuprofile FILE] [CASE...]
//
// docs/edge-performance.md describes the cases.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"
)

var (
	roundCount  = flag.Int("rounds", 5, "timed runs of each contender")
	profilePath = flag.String("cpuprofile", "", "write a CPU profile to this file")

	cases = map[string]func() error{
		"sampled":   runSampledKeys,
		"hot":       runHotEdge,
		"flood":     runFlood,
		"workers":   runWorkers,
		"unsampled": runUnsampledKeys,
	}
)

func main() {
	flag.Parse()
	if err := runCases(flag.Args()); err != nil {
		log.Fatal(err)
	}
}

func runCases(names []string) error {
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	allNames := slices.Sorted(maps.Keys(cases))
	if len(names) == 0 {
		names = allNames
	}
	for _, name := range names {
		run, exists := cases[name]
		if !exists {
			return fmt.Errorf("case %q is not one of %v", name, allNames)
		}
		if err := run(); err != nil {
			return fmt.Errorf("case %s: %w", name, err)
		}
	}
	return nil
}

type contender struct {
	name string
	run  func() (result, error)
}

type result struct {
	cost float64
	// relativeError is the root mean square over the heavy keys, where it is measured.
	relativeError float64
}

// compare runs the contenders alternately, after one untimed round, and prints each
// one's median cost relative to the first.
func compare(title, unit string, contenders ...contender) error {
	results := make([][]result, len(contenders))
	for round := range 1 + *roundCount {
		for i, c := range contenders {
			runtime.GC()
			outcome, err := c.run()
			if err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			if round > 0 {
				results[i] = append(results[i], outcome)
			}
		}
	}
	fmt.Printf("\n%s\n%-44s %8s %8s %8s %7s %8s\n", title, unit, "median", "best", "worst", "ratio", "error")
	for i, runs := range results {
		slices.SortFunc(runs, func(a, b result) int { return cmp.Compare(a.cost, b.cost) })
		median := runs[len(runs)/2]
		fmt.Printf("%-44s %8.3f %8.3f %8.3f %6.2fx %7.3f%%\n", contenders[i].name, median.cost, runs[0].cost,
			runs[len(runs)-1].cost, median.cost/results[0][len(runs)/2].cost, 100*median.relativeError)
	}
	return nil
}

// readCPUTime returns the CPU time of the process, garbage collection included.
func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
