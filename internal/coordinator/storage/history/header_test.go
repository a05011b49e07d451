package history

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// Edges 1 and 2 lack two epochs of 1,000 and 10 packets, edge 3 lacks one with an unknown load, and 7 packets are lost.
func TestClosedGapRemovesItsOwnLoad(t *testing.T) {
	stored := &table{coverage: coverage.NewTally()}
	for range 2 {
		for id, packets := range map[traffic.EdgeID]float64{1: 1000, 2: 10} {
			stored.coverage.AddStatus(&traffic.Edge{ID: id}, coverage.Status{Missing: traffic.ReasonNoSummary, Load: coverage.NewLoad(packets, 100*packets)})
		}
	}
	stored.coverage.AddMissing(&traffic.Edge{ID: 3}, traffic.ReasonNoSummary, 1)
	stored.coverage.LostVolume[coverage.PacketsIndex], stored.scopes.Packets.Loss.Value, stored.missingPackets = 7, 7, 2027
	encoded, err := encodeHeader(stored, stored)
	testkit.RequireNoError(t, err)
	current := &historypb.Header{}
	testkit.RequireNoError(t, proto.Unmarshal(encoded, current))
	released := proto.CloneOf(current)
	released.CoveredBytes = nil
	for _, gap := range released.Missing {
		gap.LoadBytes, gap.LoadByteEpochCount = 0, 0
	}
	earliest := proto.CloneOf(released)
	earliest.LostPackets = nil
	for _, gap := range earliest.Missing {
		gap.LoadPackets, gap.LoadEpochCount = 0, 0
	}
	for header, expected := range map[*historypb.Header]string{
		current:  "27 packets with 1 unknown, 2000 bytes with 1",
		released: "27 packets with 1 unknown, 7 bytes with 3",
		earliest: fmt.Sprint(7+2020*3/5, " packets with 0 unknown, 7 bytes with 3"),
	} {
		decoded, _, err := decodeHeader(header, false)
		testkit.RequireNoError(t, err)
		tally := sumTables([]*table{decoded}).coverage
		delete(tally.Missing, 1)
		counted := tally.Prove(aggregate.NewRoster(nil).Expect(aggregate.Scope{}), true)
		packets, bytes := counted.Traffic[coverage.PacketsIndex], counted.Traffic[coverage.BytesIndex]
		if actual := fmt.Sprintf("%g packets with %d unknown, %g bytes with %d", packets.Missing, packets.UnknownCount, bytes.Missing, bytes.UnknownCount); actual != expected {
			t.Errorf("the missing traffic is %s, expected %s", actual, expected)
		}
	}
}

// Edge a counts 6 egress packets in each epoch, edge b does not count egress, and edge c has none.
func TestUnknownLoadIsTheMeanOfEdgesWithTraffic(t *testing.T) {
	f := newFixture(t)
	exempt := traffic.Edge{ID: 3, Name: "c", Region: "west", Directions: traffic.IngressOnly}
	f.roster = aggregate.NewRoster(append([]traffic.Edge{exempt}, testRoster.ListEdges(aggregate.Scope{})...))
	f.queriedRoster = f.roster
	for offset := range traffic.Epoch(6) {
		f.egressEpochs = append(f.egressEpochs, firstHour+offset)
	}
	f.advance(10)
	for _, p := range []period{{level: epochLevel, first: firstHour}, {level: minuteLevel, first: firstHour}} {
		epochs := Range{p.first, p.end() - 1}
		if share := f.requireAnswer(epochs, query.Request{Direction: traffic.Egress}).Coverage.EstimatedTrafficShare; share != 0.5 {
			t.Errorf("the estimated traffic share of %v is %g, expected 0.5", epochs, share)
		}
		// Releases up to b365764 read and roll up only this sum.
		header := &historypb.Header{}
		_, err := pebbleread.ReadMessage(f.db, p.buildTableKey(traffic.TableID{Direction: traffic.Egress, Dimension: traffic.DstPort}, headerPart), header)
		testkit.RequireNoError(t, err)
		if expected := float64(6 * epochs.EpochCount()); header.GetMissingPackets() != expected {
			t.Errorf("missing_packets of %v is %g, expected %g", epochs, header.GetMissingPackets(), expected)
		}
		f.advance(retentionCount)
	}
}

// A release summed the same losses into both fields, in different orders.
func TestRoundingErrorOfLossIsNoLoad(t *testing.T) {
	tally := coverage.NewTally()
	tally.AddMissing(&traffic.Edge{ID: 1}, traffic.ReasonNoSummary, 1)
	a, b, c := 0.1, 0.2, 0.3
	decodeLoads(&tally, &historypb.Header{MissingPackets: a + b + c, Packets: &historypb.Scope{Loss: c + b + a}})
	if actual := tally.Loads[1]; actual != (coverage.Load{}) {
		t.Errorf("the missing load is %v, expected an unknown one", actual)
	}
}

func TestAmendmentCorrectsExemptCount(t *testing.T) {
	exempt, counting := traffic.Edge{ID: 2, Directions: traffic.IngressOnly}, traffic.Edge{ID: 2}
	for expected, amended := range map[int]amendment{
		4: {entered: []aggregate.Membership{{Edge: exempt, EpochCount: 1}}},
		2: {entered: []aggregate.Membership{{Edge: exempt, EpochCount: -1}}},
		5: {redirected: []aggregate.Membership{{Edge: exempt, EpochCount: 2}}},
		1: {redirected: []aggregate.Membership{{Edge: counting, EpochCount: 2}}},
	} {
		tally := coverage.NewTally()
		tally.ExemptCount, amended.current = 3, testRoster.Repeat(6)
		if amended.applyTo(&tally, traffic.Egress, aggregate.Scope{}, false); tally.ExemptCount != expected {
			t.Errorf("ExemptCount is %d after %+v, expected %d", tally.ExemptCount, amended, expected)
		}
	}
}

// Edge b is missing before its first summary, whose load is known by the end of the minute.
func TestRollUpHasTheLaterLoadOfANewEdge(t *testing.T) {
	f := newFixture(t)
	f.withheld = []traffic.Epoch{firstHour}
	f.writer.EstimateLoad = func(traffic.EdgeID, traffic.Direction) coverage.Load { return coverage.NewLoad(66, 3*6600) }
	f.advance(10)
	for measure, expected := range map[traffic.Measure]float64{traffic.Packets: 0.5, traffic.Bytes: 0.25} {
		if actual := f.requireAnswer(Range{firstHour, firstHour + 5}, query.Request{Measure: measure}).Coverage; actual.EstimatedTrafficShare != expected || actual.IsLoadUnknown {
			t.Errorf("the coverage in %s is %+v, expected a known share of %g", measure, actual, expected)
		}
	}
}
