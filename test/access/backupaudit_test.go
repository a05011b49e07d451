package access_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// isBackupAudited backs up shard 1 while shard 0 is stopped, and reports whether the audit log has that once, a minute after the outage.
func isBackupAudited(t *testing.T, restartsSender bool) bool {
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	createToken(t, c, api.NewToken{Name: "grafana", Role: api.RoleRead})
	time.Sleep(5 * time.Second)
	c.StopShard(0)
	_, err := c.Shards[1][0].TakeBackup()
	testkit.RequireNoError(t, err)
	if time.Sleep(time.Minute); restartsSender {
		c.StopShard(1)
		c.StartShard(1)
	}
	c.StartShard(0)
	time.Sleep(time.Minute)
	entries, err := c.Admin().ListAuditEntries(t.Context(), 10)
	testkit.RequireNoError(t, err)
	return len(slices.DeleteFunc(entries, func(entry api.AuditEntry) bool {
		return !strings.HasPrefix(entry.Actor, "certificate shard1-0") || !strings.HasPrefix(entry.Description, "back up shard 1 from shard1-0 at 20")
	})) == 1
}

func TestBackupDuringAnOutageOfTheFirstShardIsAuditedAfterwards(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		if !isBackupAudited(t, false) {
			t.Error("the audit log lacks the backup, expected its entry")
		}
	})
}

func TestPendingAuditEntryOfABackupOutlastsARestart(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		if !isBackupAudited(t, true) {
			t.Error("the audit log lacks the backup, expected its entry")
		}
	})
}
