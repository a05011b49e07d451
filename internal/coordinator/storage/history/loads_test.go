package history

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestShardLoadOmitsTheMeanOfAPartlyCountedMinute(t *testing.T) {
	f := newFixture(t)
	secondMinute := findPeriod(minuteLevel, firstEpoch).end()
	readLoad := func(epoch traffic.Epoch) float64 {
		packets, _, err := ReadShardLoad(f.db, epoch, traffic.Ingress, traffic.DstPort)
		testkit.RequireNoError(t, err)
		return packets
	}
	f.advance(12)
	expected := readLoad(firstEpoch)
	if actual := readLoad(firstEpoch - 1); actual != 0 || expected == 0 {
		t.Errorf("the load is %g before the first epoch and %g in it, expected none and some", actual, expected)
	}
	f.expireUntil(secondMinute + 6)
	if first, second := readLoad(firstEpoch), readLoad(secondMinute); first != 0 || second != expected {
		t.Errorf("the expired minutes have the loads %g and %g, expected 0 and %g", first, second, expected)
	}
}
