package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func reserveNode(t *testing.T) provision.Node {
	reserve := func() coordinator.Listener { return coordinator.Listener{Listen: testkit.ReserveAddress(t)} }
	return provision.Node{Name: "a", Ingest: reserve(), Peer: reserve(), API: reserve()}
}

func createCoordinator(t *testing.T) provision.Coordinator {
	return createCoordinatorAt(t, reserveNode(t))
}

func createCoordinatorAt(t *testing.T, node provision.Node) provision.Coordinator {
	cluster, err := provision.Create(provision.Options{Directory: t.TempDir(), Shards: [][]provision.Node{{node}}})
	testkit.RequireNoError(t, err)
	return cluster.Coordinators[0]
}

func runRootCommand(ctx context.Context, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs(arguments)
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

// writeUnnamedBackup returns the path of a backup of source that names no cluster.
func writeUnnamedBackup(t *testing.T, source provision.Coordinator) string {
	config, err := coordinator.LoadConfig(source.ConfigFile)
	testkit.RequireNoError(t, err)
	replicaConfig, err := config.LoadReplicaConfig()
	testkit.RequireNoError(t, err)
	replicaConfig.AuthorityDigest = 0
	ctx, cancel := context.WithCancel(t.Context())
	exited := make(chan error, 1)
	go func() { _, err := runRootCommand(ctx, "coordinator", "--config", source.ConfigFile); exited <- err }()
	var backup bytes.Buffer
	testkit.WaitUntil(t, func() error {
		backup.Reset()
		return replica.Backup(ctx, replicaConfig, &backup)
	})
	cancel()
	testkit.RequireNoError(t, <-exited)

	path := filepath.Join(t.TempDir(), "backup")
	testkit.RequireNoError(t, os.WriteFile(path, backup.Bytes(), 0o600))
	return path
}

// Once restore refuses the backup, assert that instead, and delete the line in docs/known-issues.md.
func TestKnownBugRestoreAcceptsAnUnnamedBackupOfAnotherClusterAtTheSameAddresses(t *testing.T) {
	node := reserveNode(t)
	source, target := createCoordinatorAt(t, node), createCoordinatorAt(t, node)
	path := writeUnnamedBackup(t, source)
	testkit.RequireNoError(t, os.RemoveAll(target.DataDirectory))
	if _, err := runRootCommand(t.Context(), "restore", path, "--config", target.ConfigFile, "--accept-data-loss", "--retention", "2h", "--report-retention-days", "90"); err != nil {
		t.Errorf("restore returned %v; if it refuses the other cluster's backup, the bug is gone", err)
	}
}

// A backup of release 2b44958 identifies its cluster to a stopped coordinator only by its members' addresses.
func TestRestoreOfABackupThatNamesNoClusterNeedsTheRetentionAndAKnownAddress(t *testing.T) {
	source, target := createCoordinator(t), createCoordinator(t)
	path := writeUnnamedBackup(t, source)
	testkit.RequireNoError(t, os.RemoveAll(target.DataDirectory))
	arguments := []string{"restore", path, "--config", target.ConfigFile, "--accept-data-loss"}
	if _, err := runRootCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), "--retention") {
		t.Errorf("restore returned %v, expected a request for --retention", err)
	}
	arguments = append(arguments, "--retention", "2h", "--report-retention-days", "90")
	if _, err := runRootCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), "may be from another cluster") {
		t.Fatalf("restore returned %v, expected a refusal of the other cluster's backup", err)
	}
	testkit.RequireNoError(t, os.RemoveAll(source.DataDirectory))
	_, err := runRootCommand(t.Context(), append(arguments, "--config", source.ConfigFile)...)
	testkit.RequireNoError(t, err)
	output, err := runRootCommand(t.Context(), append(arguments, "--new-addresses")...)
	testkit.RequireNoError(t, err)
	if !strings.Contains(output, "does not name its cluster") {
		t.Errorf("restore printed %q, expected a notice that it cannot check the cluster", output)
	}

	// The reissued configuration states no retention, and must inherit the flags'.
	config, err := coordinator.LoadConfig(target.ConfigFile)
	testkit.RequireNoError(t, err)
	replicaConfig, err := config.LoadReplicaConfig()
	testkit.RequireNoError(t, err)
	state := store.New(0)
	node, err := replica.Open(replicaConfig, state)
	testkit.RequireNoError(t, err)
	restored := &member.Member{Name: config.Name, Node: node, Store: state}
	if actual, expected := restored.FindRetention(), (member.Retention{Summaries: 2 * time.Hour, Reports: 90 * 24 * time.Hour}); actual != expected {
		t.Errorf("the restored shard has the retention %+v, expected %+v", actual, expected)
	}
	testkit.RequireNoError(t, node.Close())
}

func TestRestoreStreamsAScheduledBackup(t *testing.T) {
	if testing.Short() {
		t.Skip("a coordinator takes its first backup after 10 s")
	}
	files := createCoordinator(t)
	config, err := coordinator.LoadConfig(files.ConfigFile)
	testkit.RequireNoError(t, err)
	config.Backups.Directory = t.TempDir()
	testkit.RequireNoError(t, configfile.Save(files.ConfigFile, config))
	ctx, cancel := context.WithCancel(t.Context())
	exited := make(chan error, 1)
	go func() { _, err := runRootCommand(ctx, "coordinator", "--config", files.ConfigFile); exited <- err }()
	testkit.WaitUntil(t, func() error {
		_, err := runRootCommand(ctx, "backups", "check", "--directory", t.TempDir(), "--config", files.ConfigFile)
		return err
	})
	cancel()
	testkit.RequireNoError(t, <-exited)
	testkit.RequireNoError(t, os.RemoveAll(files.DataDirectory))
	arguments := []string{"restore", "latest", "--scheduled", "--config", files.ConfigFile}
	if _, err := runRootCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), "--accept-data-loss") {
		t.Errorf("restore returned %v, expected a request for --accept-data-loss", err)
	}
	_, err = runRootCommand(t.Context(), append(arguments, "--accept-data-loss")...)
	testkit.RequireNoError(t, err)
	if data, err := replica.Inspect(files.DataDirectory); err != nil || data.Name != "a" || data.LastIndex == 0 {
		t.Errorf("the restored data is %+v with the error %v, expected the log of coordinator a", data, err)
	}
}
