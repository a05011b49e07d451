package coverage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestUnboundedEpochsJoinTheMissingOnesOfTheirEdge(t *testing.T) {
	unbounded := Gap{Edge: "a", Reason: traffic.ReasonUnboundedLoss, EpochCount: 2}
	lossy, stopped := Gap{Edge: "a", Reason: traffic.ReasonCountedLoss, EpochCount: 3}, Gap{Edge: "a", Reason: traffic.ReasonNoSummary, EpochCount: 4}
	counted := Counted{Covered: roaring.New(), Missing: []Gap{stopped}, MissingCount: 1, Degraded: []Gap{lossy.add(unbounded)}}
	actual := counted.listUnboundedAsMissing(Expected{Edges: []traffic.Edge{{ID: 1, Name: "a"}}})
	if !slices.Equal(actual.Missing, []Gap{stopped.add(unbounded)}) || actual.MissingCount != 1 || !slices.Equal(actual.Degraded, []Gap{lossy}) || counted.Missing[0] != stopped {
		t.Errorf("the result is %+v, from %+v; expected one missing edge with 6 epochs, which is degraded in 3", actual, counted)
	}
}

func TestAbridgedListCoversNoEdgeWithAnUnboundedLoss(t *testing.T) {
	const edgeCount = 2 * maxListedGapCount
	var expected Expected
	counted := Counted{Covered: roaring.New()}
	for id := range uint32(edgeCount) {
		expected.Edges = append(expected.Edges, traffic.Edge{ID: traffic.EdgeID(id), Name: fmt.Sprint(id)})
		counted.Degraded = append(counted.Degraded, Gap{Edge: fmt.Sprint(id), Reason: []traffic.Reason{traffic.ReasonCountedLoss, traffic.ReasonUnboundedLoss}[id%2]})
		counted.Covered.Add(id)
	}
	abridged := counted.Abridge()
	if actual := abridged.listUnboundedAsMissing(expected); actual.MissingCount != edgeCount/2 || actual.Covered.GetCardinality() != edgeCount/2 || len(actual.Degraded) != listedGapsPerReason {
		t.Errorf("%d edges are missing, %d covered and %d listed as degraded; expected %d, %[4]d and %d",
			actual.MissingCount, actual.Covered.GetCardinality(), len(actual.Degraded), edgeCount/2, listedGapsPerReason)
	}
}
