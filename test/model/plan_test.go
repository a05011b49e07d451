package model

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

// A plan lists steps as NAME:SEED. Each step draws its variant from its own seed, so the others stay much the same without it.

// runSteps takes the steps of -plan, or -steps random ones, and calls checkState after each.
func (w *world) runSteps() {
	for shard := range w.Shards {
		w.takeBackup(shard)
	}
	if *planFlag != "" {
		for entry := range strings.SplitSeq(*planFlag, ",") {
			if name, seed, isStep := strings.Cut(entry, ":"); isStep {
				w.runStep(name, must(strconv.ParseUint(seed, 10, 64)))
			}
		}
		return
	}
	random := newRandom(w.random.Uint64())
	var weighted []string
	for _, name := range slices.Sorted(maps.Keys(w.steps)) {
		// Each seed has its own mix, so that some seeds repeat a step often.
		weighted = append(weighted, slices.Repeat([]string{name}, w.steps[name].weight*pick(random, 1, 1, 3))...)
	}
	for len(w.plan) < *stepCount {
		w.runStep(pick(random, weighted...), random.Uint64N(1000))
	}
}

func (w *world) runStep(name string, seed uint64) {
	outer := w.random
	defer func() { w.random = outer }()
	w.random, w.readRandom = newRandom(w.seed<<10+seed), newRandom(^(w.seed<<10 + seed))
	// The plan has the step even if that ends the test.
	w.plan = append(w.plan, fmt.Sprint(name, ":", seed))
	if !w.steps[name].run(w) {
		w.plan = w.plan[:len(w.plan)-1]
		return
	}
	w.checkLogs()
	w.checkState()
	w.waitBriefly()
}

var (
	planPattern    = regexp.MustCompile(`-plan=(\S*)`)
	failurePattern = regexp.MustCompile(`WRONG .*|panic: .*`)
)

// shrinkSeed finds a short plan for which the seed of t fails as it first does, and reports that run.
// The order of goroutines varies, so a rare failure may keep steps that it does not need.
func shrinkSeed(t *testing.T, seed uint64) {
	runPlan := func(plan string) (output []byte, failure string) {
		arguments := append(formatSeedFlags(seed), "-plan="+plan)
		output, _ = testcluster.NewProcess(t, os.Args[0], t.Name(), arguments...).CombinedOutput() // The output shows a failure.
		return output, variablePattern.ReplaceAllString(string(failurePattern.Find(output)), "")
	}
	shortestOutput, firstFailure := runPlan(*planFlag)
	if firstFailure == "" {
		return
	}
	if match := planPattern.FindSubmatch(shortestOutput); match != nil {
		shrinkPlan(strings.Split(string(match[1]), ","), func(plan []string) bool {
			output, failure := runPlan(formatPlan(plan))
			if failure == firstFailure {
				shortestOutput = output
			}
			return failure == firstFailure
		})
	}
	t.Errorf("%s", shortestOutput)
}

func formatPlan(plan []string) string {
	if len(plan) == 0 {
		return "none"
	}
	return strings.Join(plan, ",")
}

// shrinkPlan deletes ever shorter runs of steps, from the end, for as long as doesFail accepts the rest.
func shrinkPlan(plan []string, doesFail func([]string) bool) []string {
	for length := (len(plan) + 1) / 2; length > 0; length /= 2 {
		for end := len(plan); end > 0; end -= length {
			if shorter := slices.Delete(slices.Clone(plan), max(end-length, 0), end); doesFail(shorter) {
				plan = shorter
			}
		}
	}
	return plan
}

func TestShrinkingKeepsOnlyTheNeededSteps(t *testing.T) {
	expected := []string{"b", "g", "h", "m"}
	actual := shrinkPlan(strings.Split("abcdefghijklm", ""), func(plan []string) bool {
		return !slices.ContainsFunc(expected, func(step string) bool { return !slices.Contains(plan, step) })
	})
	if !slices.Equal(actual, expected) {
		t.Errorf("the plan is %v, expected %v", actual, expected)
	}
}
