package model

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

var (
	seedFlag    = flag.Uint64("seed", 0, "run only this seed")
	seedCount   = flag.Uint64("seeds", 4, "the number of seeds to run")
	firstSeed   = flag.Uint64("first-seed", 1, "the first of those seeds")
	stepCount   = flag.Int("steps", 40, "the number of random steps of a seed")
	memberCount = flag.Int("members", 1, "the number of coordinators in each shard")
)

func TestReadsMatchModel(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.checkState = w.checkReads
		w.setUp()
		w.runSteps()
		w.healAll()
		w.declareEgressDuringPartition()
	})
}

// runSeeds runs each seed as a subtest, in a process of its own.
func runSeeds(t *testing.T, run func(*world)) {
	first, count := *firstSeed, *seedCount
	if testing.Short() {
		count, *stepCount = 1, 5
	}
	if *seedFlag != 0 {
		first, count = *seedFlag, 1
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			testcluster.Run(t, func(t *testing.T) { run(newWorld(t, seed)) })
		})
	}
}

func encodeJSON(value any) []byte { return must(json.Marshal(value)) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
