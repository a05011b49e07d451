package coverage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// buildRandomShard returns a shard of one epoch that is absent, or lacks a random share of its edges.
func buildRandomShard(random *rand.Rand, firstID int) Shard {
	edgeCount, gapShare := []int{3, 400, 3000}[random.IntN(3)], []float64{0, 0.01, 0.9}[random.IntN(3)]
	expected := Expected{IDs: roaring.New(), EdgeEpochCount: edgeCount, CountEpochs: func(traffic.EdgeID) int { return 1 }}
	for id := firstID; id < firstID+edgeCount; id++ {
		expected.Edges = append(expected.Edges, traffic.Edge{ID: traffic.EdgeID(id), Name: fmt.Sprint("edge-", id)})
		expected.IDs.AddInt(id)
	}
	if random.IntN(4) == 0 {
		return Shard{Expected: expected}
	}
	gaps := []Status{silentStatus, silentStatus, {Missing: traffic.ReasonPaused}, {Loss: Loss{Reason: traffic.ReasonCountedLoss, ExcessPackets: 7}}}
	counted := new(NewTally()).ProveEpoch(expected, func(*traffic.Edge) Status {
		if random.Float64() < gapShare {
			return gaps[random.IntN(len(gaps))]
		}
		return countedStatus
	})
	return Shard{Expected: expected, Counted: &counted, Confirmation: &Confirmation{}}
}

func sumGaps(gaps []Gap, unlisted []GapCount) map[traffic.Reason][2]uint64 {
	sums := map[traffic.Reason][2]uint64{}
	for _, gap := range gaps {
		sums[gap.Reason] = [2]uint64{sums[gap.Reason][0] + 1, sums[gap.Reason][1] + gap.ExcessPackets}
	}
	for _, count := range unlisted {
		sums[count.Reason] = [2]uint64{sums[count.Reason][0] + uint64(count.EdgeCount), sums[count.Reason][1] + count.ExcessPackets}
	}
	return sums
}

func TestAbridgedCoverageCountsEveryGap(t *testing.T) {
	abridgedCount, cache := 0, new(JoinCache)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var facts, abridgedFacts Facts
		for index := range 3 {
			shard := buildRandomShard(random, 1+index*3000)
			// A shard of an earlier release abridges nothing.
			if facts.Shards = append(facts.Shards, shard); shard.Counted != nil && random.IntN(3) > 0 {
				shard.Counted = new(shard.Counted.Abridge())
			}
			abridgedFacts.Shards = append(abridgedFacts.Shards, shard)
		}
		whole, err := Decide(facts, Options{})
		testkit.RequireNoError(t, err)
		// The same rosters with another coverage must not answer for these.
		other := Facts{Shards: slices.Clone(abridgedFacts.Shards)}
		other.Shards[seed%3].Counted = nil
		_, err = Decide(other, Options{AbridgesGaps: true, Cache: cache})
		testkit.RequireNoError(t, err)
		actual, err := Decide(abridgedFacts, Options{AbridgesGaps: true, Cache: cache})
		testkit.RequireNoError(t, err)
		if !maps.Equal(sumGaps(actual.Missing, actual.UnlistedMissing), sumGaps(whole.Missing, nil)) ||
			!maps.Equal(sumGaps(actual.Degraded, actual.UnlistedDegraded), sumGaps(whole.Degraded, nil)) ||
			max(len(actual.Missing), len(actual.Degraded)) > maxListedGapCount || actual.LacksShard() != whole.LacksShard() {
			t.Errorf("seed %d: the abridged gaps are %v, expected short lists of %v", seed, sumGaps(actual.Missing, actual.UnlistedMissing), sumGaps(whole.Missing, nil))
		}
		abridgedCount += min(len(actual.UnlistedMissing), 1)
		whole.Missing, whole.UnlistedMissing = abridgeGaps(whole.Missing, nil)
		whole.Degraded, whole.UnlistedDegraded = abridgeGaps(whole.Degraded, nil)
		if !reflect.DeepEqual(actual, whole) {
			t.Errorf("seed %d: the coverage is %+v, expected %+v as from whole lists", seed, actual, whole)
		}
	}
	if abridgedCount < 10 || abridgedCount > 35 {
		t.Errorf("%d of 40 lists were abridged, expected both cases", abridgedCount)
	}
}
