package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The edge moves to a region with another relay, and then to one without any.
func TestEdgeThatLeavesItsRelaysRegionMissesNoPull(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{MemberCount: 3})
		for index, region := range []string{"fra", "fra", "ams", "sin"} {
			host := cluster.NewHost(fmt.Sprint("edge-", index))
			testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: region}))
			host.Start()
		}
		for _, region := range []string{"fra", "ams"} {
			added, err := cluster.AddRelay(region, region)
			testkit.RequireNoError(t, err)
			added.Start()
		}
		time.Sleep(4 * traffic.EpochDuration)
		for _, step := range []struct {
			region       string
			relayedCount int
		}{{"ams", 3}, {"sin", 2}} {
			_, err := cluster.Admin().UpdateEdges(t.Context(), []api.EdgeUpdate{{Name: "edge-0", Region: step.region}})
			testkit.RequireNoError(t, err)
			epoch := traffic.EpochAt(time.Now()) - 2
			for index := range 40 {
				// Each request has another port, so that no cache answers it.
				request := query.Request{Epoch: &epoch, Edge: "edge-0", Dimension: traffic.DstPort, Filters: map[traffic.Dimension]string{traffic.SrcPort: fmt.Sprint(1 + index)}}
				answer, err := cluster.Shards[0][index%3].Client.Query(t.Context(), request)
				if testkit.RequireNoError(t, err); !answer.IsPulled || answer.Partial {
					t.Fatalf("pull %d after the update to %s lacks %v, expected a complete answer", index, step.region, answer.Coverage.Missing)
				}
				time.Sleep(500 * time.Millisecond)
			}
			status, err := cluster.Admin().Status(t.Context())
			testkit.RequireNoError(t, err)
			if actual := status.Relays[0].EdgeCount + status.Relays[1].EdgeCount; actual != step.relayedCount || status.Relays[1].EdgeCount != 1 {
				t.Errorf("after the update to %s the relays are %+v, expected %d edges, and 1 in fra", step.region, status.Relays, step.relayedCount)
			}
		}
	})
}
