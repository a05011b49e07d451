package coordinator_test

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// syncExporters calls the leader of shard until that succeeds.
func (e *testEdge) syncExporters(shard int, encoded []byte) (stored string) {
	testkit.WaitUntil(e.cluster.t, func() error {
		ctx, ingest := e.dial(e.cluster.findLeader(shard))
		response, err := ingest.SyncExporters(ctx, &ingestpb.SyncExportersRequest{Exporters: encoded})
		stored = string(response.GetExporters())
		return err
	})
	return stored
}

func TestShardKeepsExportersOfEachEdge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 3)
		edges := c.findLeader(0).enroll("ams-1", "ams-2")
		edges[0].syncExporters(0, []byte("earlier"))
		edges[0].syncExporters(0, []byte("newest"))
		c.findLeader(0).stop()
		for index, expected := range []string{"newest", "", "newest"} {
			if actual := edges[index%2].syncExporters(0, nil); actual != expected {
				t.Errorf("the copy of %s is %q, expected %q", edges[index%2].Edge, actual, expected)
			}
		}
		edges[0].Token = edges[1].Token
		ctx, ingest := edges[0].dial(c.findLeader(0))
		if _, err := ingest.SyncExporters(ctx, &ingestpb.SyncExportersRequest{}); status.Code(err) != codes.Unauthenticated {
			t.Errorf("the error for another edge's token is %v, expected %s", err, codes.Unauthenticated)
		}
	})
}

// The region moves twice while its edges are stopped. The second edge has run on the shard between.
func TestNewShardTakesExportersFromTheLatestFormerShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1, 1)
		edges := c.findLeader(0).enroll("ams-1", "ams-2", "ams-3")
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].syncExporters(0, []byte("first"))
		edges[1].syncExporters(0, []byte("first"))
		c.findLeader(0).moveRegion("ams", 1, firstEpoch+2)
		c.endEpoch(firstEpoch+2, midEpoch)
		edges[1].syncExporters(1, []byte("second"))
		c.findLeader(0).moveRegion("ams", 2, firstEpoch+4)
		c.endEpoch(firstEpoch+4, midEpoch)
		for index, expected := range []string{"first", "second"} {
			if actual := edges[index].syncExporters(2, nil); actual != expected {
				t.Errorf("the copy of %s is %q, expected %q", edges[index].Edge, actual, expected)
			}
		}
		// Only an edge whose copy this shard lacks waits for a former shard.
		c.findLeader(1).stop()
		if actual := edges[1].syncExporters(2, nil); actual != "second" {
			t.Errorf("the copy is %q without the former shard, expected \"second\"", actual)
		}
		ctx, ingest := edges[2].dial(c.findLeader(2))
		if _, err := ingest.SyncExporters(ctx, &ingestpb.SyncExportersRequest{}); status.Code(err) != codes.Unavailable {
			t.Errorf("the error without the former shard is %v, expected %s", err, codes.Unavailable)
		}
	})
}

// The first shard's copy is from before the region's move to the second. The third edge states it again after the return.
func TestShardTakesNewerExportersAfterARegionReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		edges := c.findLeader(0).enroll("ams-1", "ams-2", "ams-3")
		c.endEpoch(firstEpoch, midEpoch)
		for _, edge := range edges {
			edge.syncExporters(0, []byte("first"))
		}
		c.findLeader(0).moveRegion("ams", 1, firstEpoch+2)
		c.endEpoch(firstEpoch+2, midEpoch)
		edges[1].syncExporters(1, []byte("second"))
		edges[2].syncExporters(1, []byte("second"))
		c.findLeader(0).moveRegion("ams", 0, firstEpoch+4)
		c.endEpoch(firstEpoch+4, midEpoch)
		edges[2].syncExporters(0, []byte("first"))
		expectCopies := func() {
			t.Helper()
			for index, expected := range []string{"first", "second", "first"} {
				if actual := edges[index].syncExporters(0, nil); actual != expected {
					t.Errorf("the copy of %s is %q, expected %q", edges[index].Edge, actual, expected)
				}
			}
		}
		expectCopies()
		c.findLeader(1).stop()
		expectCopies()
	})
}
