package coordinator_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestByteTargetsAndOverridesApplyOnEveryShard(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		regions := []string{"ams", "fra"}
		for index := range 4 {
			h := c.NewHost("edge-" + strconv.Itoa(index))
			h.ListFlows = func(epoch traffic.Epoch, direction traffic.Direction) []testcluster.Flow {
				return testcluster.GenerateFlows(index, 100, epoch, direction)
			}
			testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: regions[index%2]}))
			h.Start()
		}
		labels := traffic.Labels{"tier": "embedded"}
		must(c.Admin().SetLabels(t.Context(), []api.LabelSet{{LabelTarget: catalog.LabelTarget{Region: "fra"}, Labels: labels}}))
		time.Sleep(4 * traffic.EpochDuration)
		proposed := contract.Default()
		proposed.Fleet.ByteError = 0.05
		proposed.Overrides = []contract.Override{{Labels: labels, Region: contract.TargetOverride{ByteError: new(0.3)}, Edge: contract.TargetOverride{ByteError: new(0.4)}}}
		change := must(c.Admin().SetContract(t.Context(), proposed, false))
		time.Sleep(4*traffic.EpochDuration + time.Second)

		for _, plan := range []*allocator.FleetExplanation{&change.Proposed, must(c.Admin().Status(t.Context())).Allocation} {
			// The flows have 100 to 103 bytes a packet.
			meanBytes := plan.Accuracy.FloorBytes / plan.Accuracy.FloorPackets
			hasOverride := slices.ContainsFunc(plan.TargetCosts, func(row allocator.TargetCost) bool { return len(row.Labels) > 0 && row.ScopeCount == 1 })
			if meanBytes < 100 || meanBytes > 103 || !hasOverride {
				t.Errorf("the plan has %+v and the costs %+v, expected a floor of 100 to 103 bytes a packet and an override of one region", plan.Accuracy, plan.TargetCosts)
			}
		}
		for request, expected := range map[*query.Request]float64{{}: 0.05, {Region: "ams"}: 0, {Region: "fra"}: 0.3, {Edge: "edge-0"}: 0, {Edge: "edge-1"}: 0.4} {
			request.Dimension, request.Measure = traffic.DstPort, traffic.Bytes
			answer := must(c.Admin().Query(t.Context(), *request))
			if target := answer.Target; answer.Partial || (target == nil) != (expected == 0) || target != nil && (target.RelativeError != expected || target.Floor > 103*proposed.Fleet.MinPackets) {
				t.Errorf("%+v has the target %+v, expected an error of %g", request, target, expected)
			}
		}
		if actual := must(c.Admin().Explain(t.Context(), traffic.Ingress, "edge-1")).Accuracy; actual.ByteTargetError != 0.4 {
			t.Errorf("edge-1 has %+v, expected a byte target of 0.4", actual)
		}
	})
}
