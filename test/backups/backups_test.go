// Package backups tests scheduled backups on the virtual-time cluster.
package backups

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestScheduledBackupSurvivesAFailureAndARestartAndRestores(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		const interval = 2 * time.Minute
		var config coordinator.Config
		directory := filepath.Join(t.TempDir(), "mounted")
		c := testcluster.Start(t, testcluster.Options{EditConfig: func(edited *coordinator.Config) {
			edited.Backups = backups.Config{Directory: directory, Interval: interval}
			config = *edited
		}})
		readStatus := func() *api.BackupStatus {
			status, err := c.Admin().Status(t.Context())
			testkit.RequireNoError(t, err)
			return status.Shards[0].Coordinators[0].Backup
		}
		host := c.NewHost("a")
		testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: "fra"}))
		host.Start()
		time.Sleep(30 * time.Second)
		if status := readStatus(); !status.IsFailing || !status.Time.IsZero() {
			t.Errorf("without the directory the status is %+v, expected a failure and no backup", status)
		}
		answer, err := c.Admin().Query(t.Context(), query.Request{Dimension: traffic.DstPort})
		testkit.RequireNoError(t, err)
		host.Stop() // It would refill the restored shard.

		testkit.RequireNoError(t, os.Mkdir(directory, 0o700))
		time.Sleep(time.Minute)
		first := readStatus()
		c.StopShard(0)
		c.StartShard(0)
		time.Sleep(20 * time.Second)
		if status := readStatus(); first.IsFailing || first.Time.IsZero() || *status != *first {
			t.Errorf("the status is %+v before a restart and %+v after it, expected the same backup", first, status)
		}
		time.Sleep(interval)
		if status := readStatus(); !status.Time.Equal(first.Time.Add(interval)) {
			t.Errorf("the second backup is from %s, expected %s after %s", status.Time, interval, first.Time)
		}

		member, err := config.LoadReplicaConfig()
		testkit.RequireNoError(t, err)
		repository, err := backups.Open(t.Context(), config.Backups, 0, member)
		testkit.RequireNoError(t, err)
		latest, err := repository.Find(t.Context(), backups.LatestID, time.Now())
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, repository.CheckRestore(t.Context(), latest, t.TempDir()))
		var file bytes.Buffer
		testkit.RequireNoError(t, repository.Fetch(t.Context(), latest, &file))
		testkit.RequireNoError(t, c.RestoreShard(testcluster.Backup{Data: file.Bytes()}))
		c.StartShard(0)
		time.Sleep(5 * time.Second)
		testkit.RequireNoError(t, c.Activate(1))
		restored, err := c.Admin().Query(t.Context(), query.Request{Epoch: &answer.Epoch, Dimension: traffic.DstPort})
		if err != nil || answer.Total == 0 || restored.Total != answer.Total {
			t.Errorf("the restored answer is %+v with the error %v, expected the total %g", restored, err, answer.Total)
		}
	})
}

func TestShardExpectsBackupsUntilTheyAreDisabled(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{MemberCount: 3})
		owner := c.Shards[0][0]
		restartOwner := func(config backups.Config, expectedInterval time.Duration) {
			t.Helper()
			owner.Stop()
			owner.Config.Backups = config
			owner.Start()
			time.Sleep(time.Minute)
			status, err := c.Admin().Status(t.Context())
			testkit.RequireNoError(t, err)
			for index, node := range c.Shards[0] {
				actual, backup := node.ReadMetric("sketchmon_coordinator_backup_interval_seconds"), status.Shards[0].Coordinators[index].Backup
				if actual != expectedInterval.Seconds() || (backup != nil) != (expectedInterval > 0) {
					t.Errorf("with %+v, %s has an interval of %g s and the status %v, expected %s", config, node.Config.Name, actual, backup, expectedInterval)
				}
			}
		}
		restartOwner(backups.Config{}, 0)
		restartOwner(backups.Config{Directory: t.TempDir()}, time.Hour)
		owner.EraseDisk() // A reissued machine has neither its data nor the key.
		restartOwner(backups.Config{}, time.Hour)
		restartOwner(backups.Config{IsDisabled: true}, 0)
		restartOwner(backups.Config{}, 0)
	})
}

func TestDrillOfAShardWithoutRegionsListsTheEdgesAndAnswersWithoutThem(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
		testkit.RequireNoError(t, c.NewHost("a").Enroll(api.NewEdge{Region: "fra", Shard: new(1)}))
		time.Sleep(time.Minute)
		backup, err := c.Shards[0][0].TakeBackup()
		testkit.RequireNoError(t, err)
		drill, err := c.StartDrill(backup)
		testkit.RequireNoError(t, err)
		time.Sleep(20 * time.Second)
		operator := drill.NewClient(c.Admin().Config().Token)
		if edges, err := operator.Roster(t.Context()); err != nil || len(edges) != 1 {
			t.Errorf("the drill lists %+v with the error %v, expected one edge", edges, err)
		}
		for _, request := range []query.Request{
			{Dimension: traffic.DstPort}, {Dimension: traffic.DstPort, Keys: []string{"443"}}, {Dimension: traffic.DstPort, Keys: []string{"443"}, SplitByRegion: true},
			{Dimension: traffic.DstPort, Start: time.Now().Add(-time.Hour), End: time.Now()},
		} {
			answer, err := operator.Query(t.Context(), request)
			if err != nil || !answer.Partial || len(answer.Coverage.Missing) != 1 || answer.Coverage.Missing[0].Reason != traffic.ReasonShardUnreachable {
				t.Errorf("%+v has the answer %+v and the error %v, expected one that lacks the edge", request, answer, err)
			}
		}
	})
}
