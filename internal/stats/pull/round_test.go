package pull

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestGapOfRangeNamesItsCause(t *testing.T) {
	roster := aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "refusing"}, {ID: 2, Name: "silent"}})
	committed := map[traffic.EdgeID]Commitment{1: {Source: coverage.Source{HasSummary: true, HasDirection: true}}}
	query := &Query{First: 10, EpochCount: 2, Dimension: traffic.DstPort}
	round := NewRound(query, aggregate.Scope{}, []Epoch{{Roster: roster, IsDeleted: true}, {Roster: roster, Commitments: committed}})
	round.Calls[0].Reply = BuildRefusal(ReasonLimited)
	testkit.RequireNoError(t, round.Merge())
	source, err := round.Select(roster, query.Last(), query.EpochCount)
	testkit.RequireNoError(t, err)
	view, err := source.ViewDirection(traffic.Ingress, aggregate.Scope{}, traffic.DstPort)
	testkit.RequireNoError(t, err)
	expected := []coverage.Gap{
		{Edge: "refusing", Reason: ReasonLimited, EpochCount: 2, Reasons: "not_retained:1,pull_limited:1"},
		{Edge: "silent", Reason: traffic.ReasonNotRetained, EpochCount: 2, Reasons: "no_summary:1,not_retained:1"},
	}
	if !slices.Equal(view.Coverage.Missing, expected) {
		t.Errorf("the gaps are %+v, expected %+v", view.Coverage.Missing, expected)
	}
}

func TestSeriesOfOneInterfaceEstimatesOnlyItsTraffic(t *testing.T) {
	roster := aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "refusing"}})
	measurement := sketch.Measurement{Epoch: 10, Probability: 1}
	measurement.PacketCount, measurement.ByteCount, measurement.MaxPacketBytes = 1000, 100_000, 100
	measurement.Interfaces = traffic.InterfaceTotals{{Name: "eth0", PacketCount: 30, ByteCount: 3000}, {Name: "eth1", PacketCount: 970, ByteCount: 97_000}}
	sealed, err := summary.Parse(summary.Seal(summary.Options{Edge: 1, Schema: sketch.Schema{Kind: traffic.SketchKeyed}}, measurement, rand.New(rand.NewPCG(1, 1))))
	testkit.RequireNoError(t, err)
	committed := map[traffic.EdgeID]Commitment{1: NewCommitment(sealed, traffic.Ingress, 1)}
	query := &Query{First: 10, EpochCount: 1, StepEpochCount: 1, Dimension: traffic.DstPort}
	scope := aggregate.Scope{Selector: aggregate.NewSelector(aggregate.Subset{Interfaces: "eth0"})}
	round := NewRound(query, scope, []Epoch{{Roster: roster, Commitments: committed}})
	round.Calls[0].Reply = BuildRefusal(ReasonLimited)
	testkit.RequireNoError(t, round.Merge())
	source, err := round.Select(roster, query.Last(), 1)
	testkit.RequireNoError(t, err)
	view, err := source.ViewGroups(traffic.Ingress, scope, traffic.DstPort)
	testkit.RequireNoError(t, err)
	if actual := view.Coverage.Traffic[coverage.PacketsIndex].SumUncounted(); actual != 30 {
		t.Errorf("the missing edge is estimated at %g packets, expected the 30 of eth0", actual)
	}
}
