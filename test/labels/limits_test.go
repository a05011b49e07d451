package labels

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (f *fleet) assertMissing(reader *client.Client, text string, expected ...string) {
	f.t.Helper()
	if missing, isPartial := f.listMissing(reader, text); isPartial != (len(expected) > 0) || !slices.Equal(missing, expected) {
		f.t.Errorf("%s lacks %v, and partial is %t; expected it to lack %v", text, missing, isPartial, expected)
	}
}

// An edge that the roster exempts from the direction is not missing.
func TestRowsStateWhyAnEdgeLacksTheDirection(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 0)
		host := f.NewHost("lon-1")
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "lon"}))
		host.Start()
		exempt := f.NewHost("lon-2")
		testkit.RequireNoError(t, exempt.Enroll(api.NewEdge{Region: "lon", Directions: traffic.IngressOnly}))
		exempt.Start()
		time.Sleep(6 * time.Minute)
		const egress = "direction=egress&dimension=dst_port&start=4m&end=2m"
		f.assertMissing(f.Admin(), egress, "lon-1 direction_not_counted")
		f.assertMissing(f.Admin(), egress+"&source=rows", "lon-1 direction_not_counted")
		epoch := fmt.Sprint(traffic.EpochAt(time.Now().Add(-2 * time.Minute)))
		f.assertMissing(f.Admin(), "direction=egress&dimension=dst_port&source=rows&epoch="+epoch, "lon-1 direction_not_counted")
		// History now has only minutes, and the range starts within one.
		time.Sleep(25*time.Minute + traffic.EpochDuration)
		f.assertMissing(f.Admin(), "direction=egress&dimension=dst_port&source=rows&start=29m&end=24m", "lon-1 direction_not_counted")
	})
}

func TestFirstPullThroughAFollowerHasAnEdgeWhoseLinkIsSilent(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{Cluster: testcluster.Start(t, testcluster.Options{MemberCount: 3}), t: t}
		host := f.NewHost("lon-1")
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "lon"}))
		host.Start()
		time.Sleep(time.Minute)
		follower := f.Shards[0][slices.IndexFunc(f.Shards[0], func(node *testcluster.Node) bool { return node.ReadMetric("sketchmon_coordinator_leader") == 0 })]
		host.SetRouteBlocked(follower, true)
		f.assertMissing(follower.Client, "dimension=src_port")
		time.Sleep(time.Second)
		f.assertMissing(follower.Client, "dimension=ttl")
	})
}
