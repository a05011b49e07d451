package samples

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEpochOfFlowsIsRetainedWholeOrNotAtAll(t *testing.T) {
	const epochCount = 30
	memory := newMemory(t, MinBytes)
	addEpoch := func(epoch traffic.Epoch, sampleCount int) {
		writeSamples(memory, epoch, sampleCount, uint64(epoch))
		memory.Commit(sketch.Measurement{
			Epoch: epoch, Probability: 1, Totals: sketch.Totals{MaxDelaySeconds: 60}, Statistics: sketch.Statistics{SampledCount: uint64(sampleCount)},
		}, 1)
		memory.Trim(epoch)
	}
	for epoch := range traffic.Epoch(epochCount) {
		addEpoch(epoch, 1000)
	}
	addEpoch(epochCount, 100_000)
	for epoch := range traffic.Epoch(epochCount + 1) {
		_, probability := countPorts(t, memory, epoch)
		if probability != 0 && probability != 1 || epoch == epochCount-1 && probability != 1 || (epoch == 0 || epoch == epochCount) && probability != 0 {
			t.Errorf("epoch %d has the probability %g, expected 1 for the newest that fit, and otherwise 0", epoch, probability)
		}
	}
}
