package netflow

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
)

// Datagrams of equal size fit every numbering, so the first larger one looks like a loss. Later ones must not.
func TestQuietExporterKeepsTheNumberingThatHasAlwaysFitted(t *testing.T) {
	b, record := newBench(t, flows), newFlow(443, 1)
	var sequence uint32
	for index := range 80 {
		records := slices.Repeat([]inputtest.FlowRecord{record}, 4+index/4%2)
		sets := inputtest.BuildDataSet(256, records...)
		if index%8 == 1 || index == 0 {
			sets = append(buildOptions(300, newField(34, 4, 1)), buildSets(10, 256, 0, records...)...)
		}
		sequence += uint32(len(records)) // This is the numbering of softflowd.
		b.send(buildDatagram(10, sequence, sets))
		if index <= 8 {
			b.finishEpoch()
		} else {
			b.assertEpoch("complete", uint64(len(records)))
		}
	}
}

func TestKnownBugFirstLargerDatagramOfSoftflowdIsAFalseGap(t *testing.T) {
	b := newBench(t, flows)
	var sequence uint32
	send := func(recordCount int) {
		sequence += uint32(recordCount)
		b.send(buildDatagram(10, sequence, buildSets(10, 256, 0, slices.Repeat([]inputtest.FlowRecord{newFlow(443, 1)}, recordCount)...)))
	}
	for range 3 {
		send(4)
		b.assertEpoch("complete", 4)
	}
	send(5)
	b.assertEpoch("sequence_gap", 0)
}
