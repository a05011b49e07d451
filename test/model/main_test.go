package model

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

var (
	seedFlag     = flag.Uint64("seed", 0, "run only this seed")
	seedCount    = flag.Uint64("seeds", 4, "the number of seeds to run")
	firstSeed    = flag.Uint64("first-seed", 1, "the first of those seeds")
	stepCount    = flag.Int("steps", 40, "the number of random steps of a seed")
	memberCount  = flag.Int("members", 0, "the number of coordinators in each shard; 0 lets the seed choose")
	planFlag     = flag.String("plan", "", "take these steps, as a failure prints them, instead of random ones")
	shouldShrink = flag.Bool("shrink", false, "report the fewest steps with which each failing seed still fails")
)

func TestReadsMatchModel(t *testing.T) {
	runSeeds(t, layouts, func(w *world) {
		w.checkState = w.checkReads
		w.setUp()
		w.runSteps()
		w.healAll()
	})
}

// runSeeds runs each seed as a subtest, in a process of its own. Consecutive seeds take consecutive layouts.
func runSeeds(t *testing.T, layouts []layout, run func(*world)) {
	first, count := *firstSeed, *seedCount
	if testing.Short() {
		count, *stepCount = 1, 5
	}
	if *seedFlag != 0 {
		first, count = *seedFlag, 1
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			if t.Parallel(); *shouldShrink {
				shrinkSeed(t, seed)
				return
			}
			testcluster.Run(t, func(t *testing.T) { run(newWorld(t, seed, layouts[seed%uint64(len(layouts))])) })
		})
	}
}

// formatSeedFlags returns the flags with which another process runs seed as this one would.
func formatSeedFlags(seed uint64) []string {
	return []string{fmt.Sprint("-seed=", seed), fmt.Sprint("-steps=", *stepCount), fmt.Sprint("-members=", *memberCount)}
}

func encodeJSON(value any) []byte { return must(json.Marshal(value)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
