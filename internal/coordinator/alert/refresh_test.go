package alert_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestRouteIsProvedOnlyWhileItsOwnFloodLasts(t *testing.T) {
	rule := portRule
	rule.Announce = true
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	newLoad := func(generate attack.Generator, rate float64) attack.Load {
		return attack.Load{Generate: generate.Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort = 53 }), Rate: rate, EdgeCount: 4}
	}
	fleet, err := attack.NewFleet(4, 1)
	testkit.RequireNoError(t, err)
	fleet.RecordEpoch(c.firstEpoch-2, 0.01, newLoad(attack.Normal, 10_000))
	c.leader = newEvidenceManager(c, c, new(apitest.History), c.firstEpoch, attack.Normal)
	c.leader.Collector.Draw = func(_ context.Context, _ aggregate.Scope, query draw.Query) (draw.Reply, int) {
		return fleet.Draw(query), len(fleet.Edges)
	}
	epoch, now := c.firstEpoch, time.Now()
	var firstEvidenceEpoch traffic.Epoch
	twoVectors := func(random *rand.Rand) attack.Packet { return attack.Shapes[random.IntN(2)].Generate(random) }
	for index, phase := range []struct {
		added    attack.Generator
		reason   traffic.Reason
		expected []string
	}{
		{attack.Shapes[0].Generate, pull.ReasonUnreachable, nil},
		{attack.Shapes[0].Generate, "", []string{"memcached reflection"}},
		{attack.Shapes[0].Generate, "", []string{"memcached reflection"}},
		{attack.Normal, "", nil},
		{attack.Shapes[1].Generate, "", []string{"SYN flood"}},
		// A second vector that cannot be verified leaves the route of the first, and gets its own once the edge returns.
		{twoVectors, pull.ReasonUnreachable, []string{"SYN flood"}},
		{twoVectors, "", []string{"SYN flood", "memcached reflection"}},
	} {
		fleet.Refuse = func(edge traffic.EdgeID) traffic.Reason {
			return map[traffic.EdgeID]traffic.Reason{3: phase.reason}[edge]
		}
		startTime := epoch.Start()
		for range 4 {
			fleet.RecordEpoch(epoch, 0.005, newLoad(attack.Normal, 10_000), newLoad(phase.added, 50_000))
			testkit.RequireNoError(t, c.step(newEpoch(55_000, 65_000, false)))
			epoch, now = epoch+1, now.Add(traffic.EpochDuration)
			collectEvidence(t, c.leader, now)
		}
		state, err := c.leader.DescribeState(t.Context())
		testkit.RequireNoError(t, err)
		found := state.Alerts[0].Evidence
		var actual []string
		if len(found.Signature.ListProvedRoutes(traffic.Ingress, startTime)) > 0 {
			actual = slices.Sorted(slices.Values(found.Signature.ListVectors()))
		}
		if !slices.Equal(actual, phase.expected) {
			t.Errorf("phase %d proves %q, expected %q: %s", index, actual, phase.expected, found.Signature.Summary)
		}
		if index == 1 {
			firstEvidenceEpoch = found.Epoch
		} else if (index == 2 || index == 3) && found.Epoch != firstEvidenceEpoch {
			t.Errorf("phase %d has the rule of epoch %d, expected that of %d, so that its routes stay the same", index, found.Epoch, firstEvidenceEpoch)
		}
	}
}

// Only the verification sees the service, which is 2% of the victim's packets. The later ones have the few samples of a large batch.
func TestRepeatedVerificationDoesNotProveAHarmfulRuleByChance(t *testing.T) {
	rule := portRule
	rule.Announce = true
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	newLoad := func(generate attack.Generator, rate float64) attack.Load {
		return attack.Load{Generate: generate.Modify(func(p *attack.Packet, _ *rand.Rand) { p.Destination, p.DestinationPort = attack.Victim, 53 }), Rate: rate, EdgeCount: 4}
	}
	searched, err := attack.NewFleet(4, 1)
	testkit.RequireNoError(t, err)
	verified, err := attack.NewFleet(4, 1)
	testkit.RequireNoError(t, err)
	normal := newLoad(attack.Normal, 9800)
	searched.RecordEpoch(c.firstEpoch-2, 0.01, normal)
	verified.RecordEpoch(c.firstEpoch-2, 0.05, normal, newLoad(attack.Shapes[0].Generate, 200))
	c.leader = newEvidenceManager(c, c, new(apitest.History), c.firstEpoch, attack.Normal)
	verificationCount := 0
	c.leader.Collector.Draw = func(_ context.Context, _ aggregate.Scope, query draw.Query) (draw.Reply, int) {
		if query[0].Filter[0].Field.ID != traffic.DstAddr {
			return searched.Draw(query), len(searched.Edges)
		}
		if verificationCount++; verificationCount > 1 {
			query = slices.Clone(query)
			query[1].SampleCount = 50
		}
		return verified.Draw(query), len(verified.Edges)
	}
	now := time.Now()
	for index := range traffic.Epoch(30) {
		searched.RecordEpoch(c.firstEpoch+index, 0.002, normal, newLoad(attack.Shapes[0].Generate, 50_000))
		testkit.RequireNoError(t, c.step(newEpoch(55_000, 65_000, false)))
		now = now.Add(traffic.EpochDuration)
		collectEvidence(t, c.leader, now)
	}
	state, err := c.leader.DescribeState(t.Context())
	testkit.RequireNoError(t, err)
	if found := state.Alerts[0].Evidence; !found.HasVerdict(signature.Unproved) || verificationCount < 10 {
		t.Errorf("%d verifications give %q, expected at least 10 and an unproved rule", verificationCount, found.Signature.Summary)
	}
}
