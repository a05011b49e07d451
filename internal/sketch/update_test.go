package sketch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestUpdateHomeEntriesMatchesPortableVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seeds := rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)
		random := rand.New(seeds)
		var actual counters
		actual.reset(512, seeds)
		for _, length := range rapid.SliceOf(rapid.IntRange(0, BatchCapacity)).Draw(t, "lengths") {
			u := updates{new(Column), new(Column), new(Column), new(Column), length}
			for i := range BatchCapacity {
				u.groups[i], u.values[i] = random.Uint64N(4)<<22, random.Uint64N(8)<<random.UintN(62)
				u.counts[i], u.bytes[i] = 1+random.Uint64N(1<<33), random.Uint64N(1<<45)
			}
			expected := actual
			expected.entries = slices.Clone(actual.entries)
			var actualWork, expectedWork scratch
			actualMissed := actualWork.missed[:updateHomeEntries(&actual, &u, &actualWork)]
			expectedMissed := expectedWork.missed[:updateHomeEntriesPortable(&expected, &u, &expectedWork)]
			if !slices.Equal(actualMissed, expectedMissed) || actualWork.hashes != expectedWork.hashes || !slices.Equal(actual.entries, expected.entries) {
				t.Fatalf("missed %v, expected %v, or the hashes or entries differ", actualMissed, expectedMissed)
			}
			actual.addUpdates(&u)
		}
	})
}
