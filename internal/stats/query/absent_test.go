package query

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestShortRankingBoundsTheKeysThatItLacks(t *testing.T) {
	const smallPacketCount = 50
	small := newPrefixFlow(2, smallPacketCount, 100)
	small.sample.Customer = 1
	flows := []flow{newPrefixFlow(1, 100_000, 100), small}
	request := Request{Dimension: traffic.SrcPrefix, Filters: map[traffic.Dimension]string{traffic.Customer: "acme"}, BoundsAbsentKeys: true}
	emptyCount := 0
	for seed := range uint64(8) {
		rounded := newFleet(traffic.SketchKeyed, testEdge{flows: flows, quantum: 2000}, testEdge{region: "b", flows: flows[:1], quantum: 2000})
		answer := mustQuery(t, rounded.buildEngine(t, seed, 1+int(seed%2)), request)
		if len(answer.Results) == 0 {
			emptyCount++
		}
		if !answer.MayOmitKeys || answer.MaxOmittedEstimate < smallPacketCount {
			t.Errorf("seed %d: %s may omit keys of up to %g, expected at least %d", seed, formatResults(answer.Results), answer.MaxOmittedEstimate, smallPacketCount)
		}
	}
	if emptyCount == 0 {
		t.Error("rounding has never dropped the key")
	}
	if answer := mustQuery(t, newFleet(traffic.SketchKeyed, testEdge{flows: flows}).buildEngine(t, 1, 1), request); answer.MayOmitKeys {
		t.Errorf("an exact ranking may omit keys of up to %g", answer.MaxOmittedEstimate)
	}
}
