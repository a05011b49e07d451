package coordinator_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestEgressIsPartialUntilTheRosterExemptsTheEdgeThatLacksIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "ams-1")
		streams := []*testStream{edges[0].connect(0), edges[1].connect(1)}
		submitEpoch := func(epoch traffic.Epoch) {
			c.endEpoch(epoch, midEpoch)
			streams[0].submit(edges[0].seal(epoch, 1), accepted)
			streams[1].submit(must(summary.Join(edges[1].seal(epoch, 10), edges[1].sealDirection(epoch, traffic.Egress, 500))), accepted)
		}
		expectEgress := func(request query.Request, expectedCount float64, expectedMissing ...query.Gap) {
			t.Helper()
			request.Direction = traffic.Egress
			request.Dimension = traffic.DstPort
			testkit.WaitUntil(t, func() error {
				answer, err := node.client.Query(t.Context(), request)
				if err == nil && (answer.Direction != traffic.Egress || answer.Total != expectedCount || !slices.Equal(answer.Coverage.Missing, expectedMissing)) {
					err = fmt.Errorf("the answer is %+v, expected %g packets of egress without %v", answer, expectedCount, expectedMissing)
				}
				return err
			})
		}
		submitEpoch(firstEpoch)
		c.expectCount(firstEpoch, 11)
		gap := newGap("fra-1", traffic.ReasonDirectionNotCounted)
		expectEgress(query.Request{Epoch: new(firstEpoch)}, 500, gap)
		must(node.client.UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-1", Directions: traffic.IngressOnly}}))
		submitEpoch(firstEpoch + 1)
		submitEpoch(firstEpoch + 2)
		expectEgress(query.Request{Epoch: new(firstEpoch)}, 500, gap)
		expectEgress(query.Request{Epoch: new(firstEpoch + 2)}, 500)
		expectEgress(query.Request{Start: (firstEpoch + 2).Start(), End: (firstEpoch + 2).End()}, 500)

		fleet := must(node.client.Fleet(t.Context(), url.Values{"direction": {"egress"}, "epochs": {"1"}}))
		if total := fleet.Timeline[0]; total.Packets != 500 || total.IsPartial() {
			t.Errorf("the fleet's egress is %+v, expected all of 500 packets", total)
		}
		if ingress, egress := node.readMetric("sketchmon_fleet_packets_per_second"), node.readMetric("sketchmon_egress_fleet_packets_per_second"); ingress != 1.1 || egress != 50 {
			t.Errorf("the metrics have %g and %g packets/s, expected 1.1 and 50", ingress, egress)
		}
		c.endEpoch(firstEpoch+2, 8*time.Second)
		testkit.WaitUntil(t, func() error {
			explanation, err := node.client.Explain(t.Context(), traffic.Egress, "ams-1")
			if err == nil && (explanation.Direction != traffic.Egress || explanation.Load.Expected != 50) {
				err = fmt.Errorf("the plan is %+v, expected one for 50 packets/s of egress", explanation)
			}
			return err
		})
		// The open stream may have received the plan with an acknowledgement.
		if !streams[1].hasEgressPlan {
			streams[1].receiveUntil(func(*ingestpb.CoordinatorMessage) bool { return streams[1].hasEgressPlan })
		}
		if len(edges[1].connect(1).firstMessage.GetEgressPlan()) == 0 {
			t.Error("a new stream received no egress plan")
		}
	})
}

func TestEgressMetricsOutlastTheLastEgressEdge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		must(node.client.UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "fra-1", Directions: traffic.EgressOnly}}))
		c.endEpoch(firstEpoch+2, 8*time.Second)
		testkit.WaitUntil(t, func() error {
			if actual := node.readMetric("sketchmon_egress_answer_partial"); actual != 1 {
				return fmt.Errorf("sketchmon_egress_answer_partial is %g without a summary, expected 1", actual)
			}
			return nil
		})
	})
}
