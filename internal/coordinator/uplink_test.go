package coordinator_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestFloodStaysWithinTheUplinkBudgetThroughAFailover(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		const hostCount, spoofedCount, maxSummaryBytes = 4, 20_000, 2000
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2, MemberCount: 3})
		floodEpoch := traffic.EpochAt(time.Now()) + 10
		listUsualFlows := func(index int, epoch traffic.Epoch) []testcluster.Flow {
			return testcluster.GenerateFlows(index, 100, epoch, traffic.Ingress)
		}
		for index := range hostCount {
			h := c.NewHost("edge-" + strconv.Itoa(index))
			h.ListFlows = func(epoch traffic.Epoch, _ traffic.Direction) []testcluster.Flow {
				flows, random := listUsualFlows(index, epoch), rand.New(rand.NewPCG(uint64(epoch), uint64(index)))
				for count := 0; count < spoofedCount && epoch >= floodEpoch; count++ {
					source := netip.AddrFrom4([4]byte{byte(11 + random.IntN(100)), byte(random.Uint32()), byte(random.Uint32()), 1})
					flows = append(flows, testcluster.Flow{Source: source, Destination: flows[0].Destination, DstPort: uint16(1024 + random.IntN(60_000)), Packets: 1, Bytes: 60})
				}
				return flows
			}
			testkit.RequireNoError(t, h.Enroll(api.NewEdge{Region: []string{"ams", "fra"}[index%2]}))
			h.Start()
		}
		time.Sleep(time.Until(floodEpoch.Start().Add(time.Second)))
		status, err := c.Admin().Status(t.Context())
		testkit.RequireNoError(t, err)
		for shard, nodes := range c.Shards {
			nodes[slices.IndexFunc(nodes, func(node *testcluster.Node) bool { return node.Config.Name == status.Shards[shard].Leader })].CutPower()
		}

		for epoch := floodEpoch; epoch < floodEpoch+4; epoch++ {
			time.Sleep(time.Until(epoch.End().Add(5 * time.Second)))
			var expectedCount, expectedTotal float64
			for index := range hostCount {
				flows := listUsualFlows(index, epoch)
				expectedCount += float64(flows[0].Packets)
				expectedTotal += float64(spoofedCount + flows[0].Packets + flows[1].Packets + flows[2].Packets + flows[3].Packets)
			}
			answer, err := c.Admin().Query(t.Context(), query.Request{Epoch: &epoch, Dimension: traffic.SrcPrefix, Keys: []string{"10.0.0.0/24"}})
			testkit.RequireNoError(t, err)
			// The list keeps the coarse quantum out of the bounds too.
			if result := answer.Results[0]; answer.Partial || answer.Total != expectedTotal || result.Lower != expectedCount || result.Upper != expectedCount {
				t.Errorf("epoch %d has the total %g and %+v, expected %g and exactly %g", epoch, answer.Total, result, expectedTotal, expectedCount)
			}
			view, err := c.Admin().Fleet(t.Context(), map[string][]string{"epoch": {strconv.Itoa(int(epoch))}, "epochs": {"1"}})
			testkit.RequireNoError(t, err)
			if actual := view.Timeline[0].SummaryBytes; actual > hostCount*maxSummaryBytes {
				t.Errorf("epoch %d takes %d bytes, expected at most %d", epoch, actual, hostCount*maxSummaryBytes)
			}
		}
		status, err = c.Admin().Status(t.Context())
		testkit.RequireNoError(t, err)
		if !slices.ContainsFunc(status.Allocation.Shortfalls, func(s allocator.Shortfall) bool {
			return s.LimitedBy == allocator.ConstraintFleetSummaryBytes && s.Count == hostCount
		}) {
			t.Errorf("the shortfalls are %+v, expected the uplink budget on %d edges", status.Allocation.Shortfalls, hostCount)
		}
	})
}
