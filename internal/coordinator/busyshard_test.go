package coordinator_test

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The shard has a quorum, and replies to every other call.
func TestKnownBugBusyShardIsNamedAsUnreachable(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, _ := startSlowShard(t, 1, member.RemoteTimeout+time.Second)
		answer := must(c.nodes[0].client.Query(t.Context(), query.Request{Epoch: new(firstEpoch + 1), Dimension: traffic.DstPort, Keys: []string{"443"}}))
		if missing := answer.Coverage.Missing; len(missing) != 1 || missing[0].Reason != traffic.ReasonShardUnreachable {
			t.Errorf("%+v are missing, so the bug is fixed; update this test and the known issues", missing)
		}
	})
}
