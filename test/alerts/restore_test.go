package alerts

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testcluster"
)

// These tests show an open bug, and fail once the first of their firings is resolved. See journal/bugs/restore-leaves-alert-firing.md.

func TestKnownBugRestoreOfTheFirstShardLeavesAnAlertFiring(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""))
		backup := f.takeBackup(0)
		f.scheduleFlood("ams-1", 6)
		time.Sleep(30 * time.Second)
		f.CutShardPower(0)
		time.Sleep(time.Minute)
		f.recoverShard(backup)
		time.Sleep(2 * time.Minute)
		f.expectFirings("Fleet 443", "Fleet 443 fallback_shard=1 handed_over", "Fleet 443 late")
	})
}

func TestKnownBugRestoreOfAFurtherShardLeavesItsFallbackAlertFiring(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1")
		f.setRules(newRule("Fleet", "", ""))
		backup := f.takeBackup(1)
		f.StopShard(0)
		f.scheduleFlood("ams-1", 6)
		time.Sleep(30 * time.Second)
		f.StopShard(1)
		f.StartShard(0)
		time.Sleep(time.Minute)
		f.recoverShard(backup)
		time.Sleep(3 * time.Minute)
		f.expectFirings("Fleet 443 fallback_shard=1", "Fleet 443 late")
	})
}
