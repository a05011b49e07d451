package operator_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The tests of this file follow docs/recovery.md.

// recoveryTrace has 1,000 packets/s in each of three regions.
const recoveryTrace = `start_ms,duration_ms,edge,region,src_addr,customer,dst_port,packets,packet_bytes
0,600000,fra-1,fra,192.0.2.1,acme,443,600000,1000
0,600000,ams-1,ams,192.0.2.2,acme,443,600000,1000
0,600000,lhr-1,lhr,192.0.2.3,acme,443,600000,1000
`

func startRecoveryCluster(t *testing.T, shardCount int) fixture {
	executable := buildExecutable(t)
	started, err := cluster.Start(t.Context(), cluster.Options{
		Executable: executable, Sketch: traffic.SketchKeyed, ShardCount: shardCount, CoordinatorCores: 2,
		Workload: workload.Spec{TracePath: testkit.WriteFile(t, "trace.csv", recoveryTrace)},
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, started.Stop()) })
	testkit.RequireNoError(t, started.WaitForFirstAnswer(t.Context()))
	return fixture{started, executable}
}

func (c fixture) listMembers(shard int) []cluster.Coordinator {
	return slices.DeleteFunc(slices.Clone(c.Coordinators), func(member cluster.Coordinator) bool { return member.Shard != shard })
}

// loseShard kills the coordinators of shard, and deletes the data of the first lostCount. It returns the file of the first.
func (c fixture) loseShard(t *testing.T, shard, lostCount int) (configPath string) {
	members := c.listMembers(shard)
	for _, member := range members {
		testkit.RequireNoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
	}
	for index, member := range members {
		testkit.WaitUntil(t, func() error {
			if syscall.Kill(member.PID, 0) == nil {
				return fmt.Errorf("%s still runs", member.Name)
			}
			return nil
		})
		if config, err := coordinator.LoadConfig(member.ConfigFile); err != nil || index < lostCount {
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, os.RemoveAll(config.DataDirectory))
		}
	}
	return members[0].ConfigFile
}

func (c fixture) startMembers(t *testing.T, members ...cluster.Coordinator) {
	for _, member := range members {
		command := exec.CommandContext(t.Context(), c.executable, "coordinator", "--config", member.ConfigFile)
		command.Env, command.Stderr = []string{"GOMAXPROCS=2"}, t.Output()
		testkit.RequireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	}
}

// waitForCount waits until the answer about epoch has every edge, and returns whether it is marked.
func (c fixture) waitForCount(t *testing.T, epoch traffic.Epoch) (isUnconfirmed bool) {
	t.Helper()
	testkit.WaitUntil(t, func() error {
		answer, err := c.Client.Query(t.Context(), query.Request{Epoch: &epoch, Dimension: traffic.DstPort})
		if err != nil {
			return err
		}
		if isUnconfirmed = answer.Coverage.IsRosterUnconfirmed; answer.Total != 30_000 || len(answer.Coverage.Missing) > 0 {
			return fmt.Errorf("epoch %d has %g packets and lacks %v, expected 30,000", epoch, answer.Total, answer.Coverage.Missing)
		}
		return nil
	})
	return isUnconfirmed
}

// confirmAndCheck does step 4. The edges have spooled outageEpoch.
func (c fixture) confirmAndCheck(t *testing.T, outageEpoch traffic.Epoch) {
	c.expectOutput(t, 0, "UNCONFIRMED", "status")
	c.expectOutput(t, 0, "Confirmed. Enrolled edges: 3.", "fleet", "confirm")
	nextEpoch := traffic.EpochAt(time.Now()) + 1
	if !c.waitForCount(t, outageEpoch) || c.waitForCount(t, nextEpoch) {
		t.Errorf("expected roster_unconfirmed in epoch %d, and not in epoch %d", outageEpoch, nextEpoch)
	}
	status, err := c.Client.Status(t.Context())
	testkit.RequireNoError(t, err)
	for _, shard := range status.Shards {
		if slices.ContainsFunc(shard.Coordinators, func(member api.CoordinatorStatus) bool { return !member.IsHealthy() }) {
			t.Errorf("shard %d has the coordinators %+v, expected three voters", shard.Shard, shard.Coordinators)
		}
	}
}

// Two coordinators keep their earlier data, and the restore loses a removal.
func TestRestoreOfTheOnlyShard(t *testing.T) {
	t.Parallel()
	c, backupPath := startRecoveryCluster(t, 1), filepath.Join(t.TempDir(), "backup")
	c.expectOutput(t, 0, "Enrolled", "fleet", "add", "absent", "--region", "fra", "--output-directory", t.TempDir())
	c.expectOutput(t, 0, "", "backup", backupPath, "--config", c.Coordinators[1].ConfigFile)
	c.expectOutput(t, 0, "Removed", "fleet", "remove", "absent", "--as-of", "1m")
	configPath := c.loseShard(t, 0, 1)
	outageEpoch := traffic.EpochAt(time.Now())
	c.expectOutput(t, 1, "nothing was changed", "restore", backupPath, "--config", configPath)
	c.expectOutput(t, 0, "Done", "restore", backupPath, "--config", configPath, "--accept-data-loss")
	c.startMembers(t, c.listMembers(0)[0])
	testkit.WaitUntil(t, func() error { return c.checkOutput(0, "READ-ONLY COPY", "status", "--url", c.Coordinators[0].APIURL) })
	testkit.WaitUntil(t, func() error { return c.checkOutput(4, "recover activate", "fleet", "remove", "absent") })
	c.expectOutput(t, 0, "Shard 0: activated", "recover", "activate", "--shards", "1")
	c.expectOutput(t, 0, "Shard 0: active", "recover", "activate", "--shards", "1")
	c.startMembers(t, c.listMembers(0)[1:]...)
	c.expectOutput(t, 0, "absent", "fleet", "list")
	c.expectOutput(t, 0, "Removed", "fleet", "remove", "absent", "--as-of", "10m")
	c.confirmAndCheck(t, outageEpoch)
}

// The first shard is restored, the second forced and the third started empty. Only the second has the last change.
func TestRecoveryOfThreeShardsInThreeWays(t *testing.T) {
	t.Parallel()
	c, backupPath := startRecoveryCluster(t, 3), filepath.Join(t.TempDir(), "backup")
	c.expectOutput(t, 0, "", "backup", backupPath, "--config", c.Coordinators[0].ConfigFile)
	c.expectOutput(t, 0, "applies from epoch", "contract", "set", testkit.WriteFile(t, "contract.yaml", "fleet: {relative_error: 0.03}"))
	// A read barrier brings the change into the log of the coordinator that will be forced.
	c.expectOutput(t, 0, "relative_error: 0.03", "contract", "show", "--url", c.listMembers(1)[0].APIURL)
	configPaths := []string{c.loseShard(t, 0, 3), c.loseShard(t, 1, 0), c.loseShard(t, 2, 3)}
	outageEpoch := traffic.EpochAt(time.Now())
	c.expectOutput(t, 0, "Done", "restore", backupPath, "--config", configPaths[0], "--accept-data-loss")
	c.startMembers(t, c.listMembers(0)[0])
	c.expectOutput(t, 0, "Done", "recover", "force", "--config", configPaths[1], "--accept-data-loss")
	c.startMembers(t, c.listMembers(1)[0])
	c.expectOutput(t, 1, "shard_count 3", "recover", "activate", "--shards", "2")
	testkit.WaitUntil(t, func() error {
		return c.checkOutput(0, "Done", "recover", "empty", "--config", configPaths[2], "--accept-data-loss")
	})
	c.startMembers(t, c.listMembers(2)[0])
	c.expectOutput(t, 0, "Shard 2: activated", "recover", "activate", "--shards", "3")
	for shard := range 3 {
		c.startMembers(t, c.listMembers(shard)[1:]...)
	}
	c.expectOutput(t, 0, "relative_error: 0.03", "contract", "show")
	c.confirmAndCheck(t, outageEpoch)
}
