package query

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func checkRoundTrip[Message ShardRequest | ShardReply](t *rapid.T, expected *Message) {
	// The text does not tell nil from empty, and shows the content of a bitmap.
	if actual, err := copyMessage(expected, nil); err != nil || fmt.Sprintf("%+v", actual) != fmt.Sprintf("%+v", expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

// TestMessagesSurviveUnchanged draws the fields by reflection, so it fails for one that the schema lacks.
func TestMessagesSurviveUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := rapid.Make[ShardRequest]().Draw(t, "request")
		request.Rows = nil      // TestRowQuerySurvivesUnchanged has one with valid fields.
		request.Pull = nil      // It travels beside the message.
		request.Databases = nil // The receiver sets its own.
		if request.Scope.Selector = nil; request.Subset == nil {
			request.KeyGroups, request.GroupLimit, request.IsTotal = nil, 0, false
		}
		// checkRoundTrip would compare the address of Subset.
		if actual := DecodeShardRequest(EncodeShardRequest(&request)); !reflect.DeepEqual(actual.Subset, request.Subset) ||
			!slices.Equal(actual.KeyGroups, request.KeyGroups) || actual.GroupLimit != request.GroupLimit || actual.IsTotal != request.IsTotal {
			t.Fatalf("decoded %+v with the subset %+v, expected %+v", actual, actual.Subset, request.Subset)
		}
		request.Subset, request.KeyGroups, request.GroupLimit, request.IsTotal = nil, nil, 0, false
		checkRoundTrip(t, &request)

		gaps := rapid.Make[[]Gap]().Draw(t, "gaps")
		reply := ShardReply{
			Revision:  1,
			Total:     3,
			RowGroups: []string{"europe"},
			Ranking:   rapid.Make[aggregate.Ranking]().Draw(t, "ranking"),
			Coverage: coverage.Counted{
				Covered: roaring.BitmapOf(4, 70_000), Degraded: gaps,
				Traffic:      [...]coverage.Traffic{{Covered: 5, Missing: 6, Reassigned: 2, UnknownCount: 1}, {Covered: 500, Missing: 700, Reassigned: 300, UnknownCount: 2}},
				MissingCount: 2, EdgeEpochCount: 8, MissingEdgeEpochCount: 7,
			},
			UnknownHosts: []coverage.UnknownHost{{Region: "fra", Name: "fra-9", First: 9, Last: 10}},
		}
		for i, gap := range gaps {
			reply.Coverage.Missing = append(reply.Coverage.Missing, gap, gap)
			reply.Coverage.Missing[2*i].Edge += "-1"
		}
		for i := range reply.Ranking.Rows {
			reply.Ranking.Rows[i].Scope.IsStrict = false // Only the engine sets it.
			reply.Ranking.Rows[i].Scope.MayBeReplaced = false
			reply.Ranking.Rows[i].Dense = nil // Only a sole row has it.
			reply.Ranking.Rows = append(reply.Ranking.Rows, reply.Ranking.Rows[0])
		}
		checkRoundTrip(t, &reply)
		reply.Ranking.Rows = []aggregate.Row{{Dense: &aggregate.DenseCounts{Values: []float64{0, 7.5}, Variances: []float32{0, 3}}}}
		if decoded, err := copyMessage(&reply, nil); err != nil || fmt.Sprint(decoded.Ranking.Rows[0].Dense) != fmt.Sprint(reply.Ranking.Rows[0].Dense) {
			t.Fatalf("decoded %+v with error %v, expected the dense counts of %+v", decoded, err, reply)
		}
	})
}

func TestRowQuerySurvivesUnchanged(t *testing.T) {
	filter, err := traffic.ParseFilter(map[traffic.Dimension]string{traffic.DstAddr: "2001:db8::/32", traffic.SrcPort: "1-1023"}, nil)
	expected := &ShardRequest{Rows: &RowQuery{Filter: filter, AddressMask: traffic.AddressMask{IPv4HostBits: 8, IPv6HostBits: 64}, CostShare: 0.25, IsTotalOnly: true}}
	if actual := DecodeShardRequest(EncodeShardRequest(expected)); err != nil || !reflect.DeepEqual(actual.Rows, expected.Rows) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual.Rows, err, expected.Rows)
	}
}

func TestReplyWithUnequalColumnsIsRefused(t *testing.T) {
	wire := EncodeShardReply(&ShardReply{Coverage: coverage.Counted{Covered: roaring.New()}, Ranking: aggregate.Ranking{Rows: make([]aggregate.Row, 2)}})
	wire.RowValues = wire.RowValues[:1]
	if _, err := DecodeShardReply(wire); err == nil {
		t.Error("DecodeShardReply accepted 1 value for 2 rows")
	}
}
