package controller

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// observation is a call of Observe, at a time since the start of firstEpoch.
type observation struct {
	elapsed    time.Duration
	packetRate float64
	isHinted   bool
}

// runSleepingEdge returns the observations of the last of 6 epochs, under a plan for 3,000 packets/s.
func runSleepingEdge(computeRate func(seconds float64) float64) []observation {
	return runEdge(computeRate, 6, 1, false)
}

// runEdge returns the observations of the last reportedCount of epochCount epochs. With isPolling, it omits none.
func runEdge(computeRate func(seconds float64) float64, epochCount, reportedCount time.Duration, isPolling bool) (observations []observation) {
	const tick = 100 * time.Millisecond
	c := New()
	_ = c.ApplyPlan(encodeTestPlan(1, 1, 10))
	var wakeup Wakeup
	var packetCount, excessPackets float64
	omittedCounts := map[time.Time]uint64{}
	for elapsed := time.Duration(0); elapsed < epochCount*traffic.EpochDuration; elapsed += tick {
		now := firstEpoch.Start().Add(elapsed)
		isOnGrid := (elapsed+tick)%ObserveInterval == 0
		isDue := !now.Before(wakeup.At) || excessPackets > wakeup.BurstPackets || elapsed%traffic.EpochDuration == 0
		if isPolling && isOnGrid || !isPolling && isDue {
			for _, omittedAt := range slices.SortedFunc(maps.Keys(omittedCounts), time.Time.Compare) {
				if now.Sub(omittedAt) >= ObserveInterval/2 {
					c.Replay(omittedAt, omittedCounts[omittedAt])
				}
			}
			clear(omittedCounts)
			packetRate, isHinted := c.Observe(now, uint64(packetCount))
			wakeup, excessPackets = c.ComputeWakeup(traffic.EpochAt(now).End()), 0
			if elapsed >= (epochCount-reportedCount)*traffic.EpochDuration {
				observations = append(observations, observation{elapsed, packetRate, isHinted})
			}
		} else if isOnGrid {
			omittedCounts[now] = uint64(packetCount)
		}
		packetRate := computeRate((elapsed + tick/2).Seconds())
		packetCount += packetRate * tick.Seconds()
		excessPackets = max(excessPackets+(packetRate-wakeup.PacketRate)*tick.Seconds(), 0)
	}
	return observations
}

// newBurstyLoad returns 3,000 packets/s in Poisson bursts of burstPackets, multiplied by stepFactor from stepSeconds on.
func newBurstyLoad(seed uint64, burstPackets, stepSeconds, stepFactor float64) func(seconds float64) float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	var nextSeconds float64
	return func(seconds float64) (packetRate float64) {
		for ; nextSeconds < seconds; packetRate += 10 * burstPackets {
			gap := random.ExpFloat64() * burstPackets / 3000
			if nextSeconds >= stepSeconds {
				gap /= stepFactor
			}
			nextSeconds += gap
		}
		return packetRate
	}
}

func countHints(observations []observation) (hintCount int) {
	for _, o := range observations {
		if o.isHinted {
			hintCount++
		}
	}
	return hintCount
}

func TestBurstyLoadSleepsWithoutMoreHints(t *testing.T) {
	const epochCount = 200
	for _, burstPackets := range []float64{32, 100, 1000} {
		polled := runEdge(newBurstyLoad(1, burstPackets, 0, 1), 5+epochCount, epochCount, true)
		actual := runEdge(newBurstyLoad(1, burstPackets, 0, 1), 5+epochCount, epochCount, false)
		t.Logf("bursts of %g: %d observations with %d hints, and %d with %d when polling", burstPackets, len(actual), countHints(actual), len(polled), countHints(polled))
		if len(actual) > len(polled)/3 || countHints(actual) > countHints(polled)+epochCount/50 {
			t.Errorf("bursts of %g: expected at most a third of the observations, and one more hint in 50 epochs", burstPackets)
		}
	}
}

// A hint is answered before the boundary until 0.35 s before it. The steps are spread over the first 9 s of an epoch.
func TestBurstyLoadHintsAStepAsIfPolling(t *testing.T) {
	const stepCount = 90
	for _, burstPackets := range []float64{32, 100, 1000} {
		for _, stepFactor := range []float64{0.25, 1.3, 2, 4, 20} {
			var hintedCounts, firstHintSeconds, logErrors [2]float64
			for seed := range uint64(stepCount) {
				stepSeconds := 50 + 9*float64(seed)/stepCount
				for index, isPolling := range []bool{false, true} {
					hints := slices.DeleteFunc(runEdge(newBurstyLoad(seed, burstPackets, stepSeconds, stepFactor), 6, 1, isPolling), func(o observation) bool {
						return !o.isHinted || o.elapsed.Seconds() > 59.65
					})
					plannedRate := 3000.0
					if len(hints) > 0 {
						hintedCounts[index]++
						firstHintSeconds[index] += hints[0].elapsed.Seconds() - stepSeconds
						plannedRate = hints[len(hints)-1].packetRate
					}
					logErrors[index] += math.Abs(math.Log(max(plannedRate, 1)/3000/stepFactor)) / stepCount
				}
			}
			t.Logf("bursts of %g, step by %g, sleeping and polling: %v hinted, after %.2f and %.2f s, with a mean log error of %.3f", burstPackets, stepFactor,
				hintedCounts, firstHintSeconds[0]/hintedCounts[0], firstHintSeconds[1]/hintedCounts[1], logErrors)
			if logErrors[0] > logErrors[1]+0.05 {
				t.Errorf("bursts of %g, step by %g: expected an error at most 0.05 above that of polling", burstPackets, stepFactor)
			}
		}
	}
}

func TestEvenLoadNeedsThreeObservationsAnEpoch(t *testing.T) {
	if actual := runSleepingEdge(func(float64) float64 { return 3100 }); len(actual) != 3 {
		t.Errorf("observations are %+v, expected one at the boundary and two before the next", actual)
	}
}

func TestSleepingEdgeHintsAStep(t *testing.T) {
	for _, test := range []struct{ start, packetRate, deadline float64 }{{53, 9000, 53.6}, {53, 1000, 58.9}, {58.3, 1000, 59.4}} {
		var last observation
		for _, o := range runSleepingEdge(func(seconds float64) float64 {
			if seconds < test.start {
				return 3000
			}
			return test.packetRate
		}) {
			if o.isHinted && o.elapsed.Seconds() <= test.deadline {
				last = o
			}
		}
		if math.Abs(last.packetRate/test.packetRate-1) > 0.05 {
			t.Errorf("step %+v: the last hint before the deadline is %+v", test, last)
		}
	}
}

func TestPeriodicLoadGivesNoHint(t *testing.T) {
	for _, period := range []float64{2, 3.2, 4, 6} {
		for _, o := range runSleepingEdge(func(seconds float64) float64 {
			if math.Mod(seconds, period) < period/4 {
				return 12_000
			}
			return 0
		}) {
			if o.isHinted {
				t.Errorf("period of %g s: observation %+v, expected no hint", period, o)
			}
		}
	}
}
