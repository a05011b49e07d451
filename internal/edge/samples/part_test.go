package samples

import (
	"math"
	"testing"
)

// The tolerance is over 8 standard deviations.
func TestThinnedPartKeepsItsEpochUnbiased(t *testing.T) {
	const earlierCount, laterCount = 4 * maxPartSampleCount, maxPartSampleCount
	earlier, later := newMemory(t, DefaultBytes), newMemory(t, DefaultBytes)
	writeSamples(earlier, 7, earlierCount, 1)
	writeSamples(later, 7, laterCount, 2)
	later.ImportPart(7, earlier.ExportPart(7, 3), 4)
	commitEpoch(later, 7, earlierCount+laterCount)
	counts, probability := countPorts(t, later, 7)
	for port, count := range counts {
		if expected := (earlierCount + laterCount) / 8.0; probability != 0.25 || math.Abs(count/probability/expected-1) > 0.05 {
			t.Errorf("port %d has %g samples at the probability %g, expected about a quarter of %g", port, count, probability, expected)
		}
	}
}
