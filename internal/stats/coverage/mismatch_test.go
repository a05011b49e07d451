package coverage

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestRemovingMismatchesRetainsOtherReasons(t *testing.T) {
	mismatch := Gap{Edge: "a", Reason: traffic.ReasonConfigurationMismatch, EpochCount: 3}
	loss := Gap{Edge: "a", Reason: traffic.ReasonCountedLoss, EpochCount: 2, LostPackets: 7}
	if actual := removeMismatches([]Gap{mismatch, mismatch.add(loss), loss.add(mismatch), loss}); !slices.Equal(actual, []Gap{loss, loss, loss}) {
		t.Errorf("the gaps are %+v, expected three times %+v", actual, loss)
	}
}
