package traffic

import (
	"math/rand/v2"
	"testing"
)

func TestEpochSpansContainEveryAddedEpoch(t *testing.T) {
	const epochCount = 5000
	random := rand.New(rand.NewPCG(1, 2))
	var spans EpochSpans
	var isAdded [epochCount + 4]bool
	for addedCount := range 3 * MaxSpanCount {
		first := Epoch(random.IntN(epochCount))
		span := EpochSpan{first, first + Epoch(random.IntN(4))}
		for epoch := span.First; epoch < span.End; epoch++ {
			isAdded[epoch] = true
		}
		if spans = spans.Add(span); addedCount%32 != 31 {
			continue
		}
		for epoch, isExpected := range isAdded {
			isContained := spans.CountEpochs(EpochSpan{Epoch(epoch), Epoch(epoch + 1)}) == 1
			if isExpected && !isContained || isContained && !isExpected && addedCount < MaxSpanCount || len(spans) > MaxSpanCount {
				t.Fatalf("after %d additions, %d spans contain epoch %d: %t, expected %t", addedCount+1, len(spans), epoch, isContained, isExpected)
			}
		}
	}
}
