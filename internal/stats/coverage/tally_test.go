package coverage

import (
	"encoding/json"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestGapStatesTheEpochsOfEachReason(t *testing.T) {
	tally, edge := NewTally(), &traffic.Edge{ID: 1, Name: "fra-1"}
	assertGap := func(expected string) {
		t.Helper()
		gap := tally.Missing.listGaps(true)[0]
		encoded, _ := json.Marshal(gap) // The comparison shows a failure.
		var decoded Gap
		if err := json.Unmarshal(encoded, &decoded); err != nil || decoded != gap || string(encoded) != `{"edge":"fra-1",`+expected+"}" {
			t.Errorf("the gap is %s, which decodes to %+v, %v; expected %s", encoded, decoded, err, expected)
		}
	}
	tally.AddMissing(edge, traffic.ReasonNoSummary, 300)
	tally.AddMissing(edge, traffic.ReasonNoSummary, 60)
	assertGap(`"reason":"no_summary","epoch_count":360`)
	tally.AddMissing(edge, traffic.ReasonStartedMidEpoch, 1)
	tally.AddMissing(edge, traffic.ReasonPaused, 2)
	assertGap(`"reason":"no_summary","epoch_count":363,"reasons":{"no_summary":360,"paused":2,"started_mid_epoch":1}`)
	tally.AddMissing(edge, traffic.ReasonNotRecorded, -10) // The edge has left these epochs.
	tally.Missing.SubtractLate(edge.ID, 300)
	assertGap(`"reason":"no_summary","epoch_count":53,"reasons":{"no_summary":50,"paused":2,"started_mid_epoch":1}`)
	tally.Missing.SubtractLate(edge.ID, 50)
	assertGap(`"reason":"paused","epoch_count":3,"reasons":{"paused":2,"started_mid_epoch":1}`)
}
