package catalogsync_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The map has about 1.2 MB, which takes a minute to each follower, and as long from a follower to the leader.
func TestRepeatedUploadStoresAMapOverSlowLinks(t *testing.T) {
	var csv []byte
	for index := range 8000 {
		csv = fmt.Appendf(csv, "10.%d.%d.0/24,%0120d\n", index/256, index%256, index)
	}
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 1, MemberCount: 3})
		time.Sleep(traffic.EpochDuration)
		for _, source := range c.Shards[0] {
			for _, target := range c.Shards[0] {
				source.SetByteRate(target, 20_000)
			}
		}
		node := c.Shards[0][2]
		term := node.ReadMetric("sketchmon_replica_term")
		var err error
		for range 3 {
			if _, err = node.Client.SetCustomers(t.Context(), csv); err == nil {
				break
			}
		}
		if actual := node.ReadMetric("sketchmon_replica_term"); err != nil || actual != term {
			t.Errorf("the third upload has returned %v in term %g, expected a stored map in term %g", err, actual, term)
		}
	})
}
