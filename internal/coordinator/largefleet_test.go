package coordinator_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// sealSimilarPorts returns a summary with 3 packets to each of 500 ports from firstPort, and 2 to port 9.
func (e *testEdge) sealSimilarPorts(epoch traffic.Epoch, firstPort uint16) []byte {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: schema}, 1)
	for index := range uint16(1502) {
		port := firstPort + index/3
		if index >= 1500 {
			port = 9
		}
		recorder.Add(traffic.Sample{DstPort: traffic.EncodePort(port), Bytes: 100, Count: 1})
	}
	recorder.PacketCount, recorder.ByteCount = 1502, 150_200
	return summary.Seal(summary.Options{Edge: e.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}, recorder.Measure(), rand.New(rand.NewPCG(1, 2)))
}

func TestLargeFleetSharesRankingsAndSummarizesItsPlan(t *testing.T) {
	if testing.Short() {
		t.Skip("enrolls 8,000 edges")
	}
	runInVirtualTime(t, func(t *testing.T) {
		const regionCount = 400
		c := startCluster(t, 0, 1, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1", "sin-1")
		var silentNames []string
		for index := range 8000 {
			silentNames = append(silentNames, fmt.Sprintf("site%d-%d", index%(regionCount-len(edges)), index))
		}
		c.nodes[0].enroll(silentNames...)
		c.endEpoch(firstEpoch, midEpoch)
		for number := 1; number <= 2; number++ {
			edges[number].connect(number).submit(edges[number].sealSimilarPorts(firstEpoch, uint16(1000*number)), accepted)
		}
		epoch := firstEpoch
		for _, limit := range []int{0, 256} {
			testkit.WaitUntil(t, func() error {
				// The shards report their regions once they have waited for loads, and the explanation is renewed once an epoch.
				epoch++
				c.endEpoch(epoch, midEpoch)
				time.Sleep(2 * allocator.PlanInterval)
				plan := must(c.nodes[1].client.StatusParameters(t.Context(), url.Values{"all_regions": {fmt.Sprint(limit == 0)}})).Allocation
				if plan == nil || len(plan.Regions)+plan.OmittedRegionCount != regionCount || limit > 0 && len(plan.Regions) != limit || limit == 0 && plan.OmittedRegionCount > 0 {
					return fmt.Errorf("the plan does not have %d regions, with a limit of %d on those listed", regionCount, limit)
				}
				return nil
			})
		}
		// Port 9 is the largest key, and the smallest of each shard. Without the first shard, a coordinator selects the keys itself.
		for index, node := range c.nodes {
			if index == 2 {
				c.nodes[0].stop()
			}
			answer := must(node.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch), Dimension: traffic.DstPort, Limit: 1, OmitMissing: true}))
			if len(answer.Results) != 1 || answer.Results[0].Key != "9" || answer.Results[0].Estimate != 4 || answer.MayOmitKeys {
				t.Errorf("%s ranks %+v with may_omit_keys %t, expected 4 packets of port 9", node.config.Name, answer.Results, answer.MayOmitKeys)
			}
		}
	})
}

// The clock stays within one epoch, so only the change of contract can renew the explanation.
func TestStatusOfManyRegionsFollowsANewContract(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		var names []string
		for index := range allocator.MaxSummarizedRegionCount + 1 {
			names = append(names, fmt.Sprintf("site%d-1", index))
		}
		node.enroll(names...)
		c.endEpoch(firstEpoch, midEpoch)
		for _, budget := range []float64{2e6, 5e6, 3e6} {
			proposed := contract.Default()
			proposed.Budgets.MinFleetSampleRate = budget
			must(node.client.SetContract(t.Context(), proposed, false))
			testkit.WaitUntil(t, func() error {
				plan := must(node.client.StatusParameters(t.Context(), nil)).Allocation
				if plan == nil || plan.OmittedRegionCount != 1 || plan.SampleRateBudget != budget {
					return fmt.Errorf("the plan does not have the budget %g and one omitted region", budget)
				}
				return nil
			})
		}
	})
}
