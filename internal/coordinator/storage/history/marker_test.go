package history

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

func TestMarkerDistinguishesDimensionsWithOneLowByte(t *testing.T) {
	tuple := traffic.Protocol | traffic.SrcPort<<8
	both := setDimensions(&historypb.Marker{}, []traffic.Dimension{tuple, traffic.Protocol})
	joined := joinMarkers([]*historypb.Marker{both, setDimensions(&historypb.Marker{}, []traffic.Dimension{traffic.Customer, tuple})})
	if actual := listDimensions(joined); !slices.Equal(actual, []traffic.Dimension{tuple}) {
		t.Errorf("the joined marker has %v, expected only %v", actual, tuple)
	}
	ids := listTables(both)
	if len(ids) != 2 || slices.Equal(period{}.buildTableKey(ids[0], headerPart), period{}.buildTableKey(ids[1], headerPart)) {
		t.Errorf("the tables %+v do not have two keys", ids)
	}
}
