package operator_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The shard acknowledges two epochs after its backup, and then loses all three disks.
func TestEdgesRefillARestoredShard(t *testing.T) {
	t.Parallel()
	c, backupPath := startRecoveryCluster(t, 1), filepath.Join(t.TempDir(), "backup")
	c.expectOutput(t, 0, "", "backup", backupPath, "--config", c.Coordinators[0].ConfigFile)
	first := traffic.EpochAt(time.Now()) - 1
	c.waitForCount(t, first+2)
	configPath := c.loseShard(t, 0, 3)
	c.expectOutput(t, 0, "Done", "restore", backupPath, "--config", configPath, "--accept-data-loss")
	c.startMembers(t, c.listMembers(0)[0])
	c.expectOutput(t, 0, "Shard 0: activated", "recover", "activate", "--shards", "1")
	c.startMembers(t, c.listMembers(0)[1:]...)
	c.expectOutput(t, 0, "Confirmed", "fleet", "confirm", "--nothing-lost")
	last := traffic.EpochAt(time.Now())
	testkit.WaitUntil(t, func() error {
		answer, err := c.Client.Query(t.Context(), query.Request{Start: first.Start(), End: last.End(), Dimension: traffic.DstPort})
		if expected := 30_000 * float64(last-first+1); err == nil && (answer.Partial || answer.Total != expected) {
			return fmt.Errorf("epochs %d to %d have %g packets and lack %v, expected %g", first, last, answer.Total, answer.Coverage.Missing, expected)
		}
		return err
	})
}
