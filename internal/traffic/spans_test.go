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
		span := EpochSpan{First: first, End: first + Epoch(random.IntN(4))}
		for epoch := span.First; epoch < span.End; epoch++ {
			isAdded[epoch] = true
		}
		if spans = spans.Add(span); addedCount%32 != 31 {
			continue
		}
		for epoch, isExpected := range isAdded {
			isContained := spans.CountEpochs(EpochSpan{First: Epoch(epoch), End: Epoch(epoch + 1)}) == 1
			if isExpected && !isContained || isContained && !isExpected && addedCount < MaxSpanCount || len(spans) > MaxSpanCount {
				t.Fatalf("after %d additions, %d spans contain epoch %d: %t, expected %t", addedCount+1, len(spans), epoch, isContained, isExpected)
			}
		}
	}
}

// An edge sends all its spans after each loss, and a shard adds those that it lacks.
func TestRepeatedSpansStateEachLossOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sent, stored EpochSpans
	var expected uint64
	for range 200 {
		first := Epoch(random.IntN(500))
		span := EpochSpan{First: first, End: first + 1 + Epoch(random.IntN(3)), LostPackets: 1 + random.Uint64N(100)}
		sent, expected = sent.AddLoss(span), expected+span.LostPackets
		stored = stored.Add(sent.DeleteContained(stored)...)
		var actual uint64
		for _, span := range stored {
			actual += span.LostPackets
		}
		if actual != expected || len(sent.DeleteContained(stored)) > 0 {
			t.Fatalf("the stored spans %v have lost %d packets, expected %d and all of %v", stored, actual, expected, sent)
		}
	}
	unknown := sent[:1].ClearLosses()
	if added := unknown.DeleteContained(stored); len(added) != 1 || stored.Add(added...)[0] != unknown[0] || len(sent[:1].DeleteContained(unknown)) > 0 {
		t.Errorf("an unknown loss adds %v to %v, expected that it replaces the known one for good", added, stored[0])
	}
}
