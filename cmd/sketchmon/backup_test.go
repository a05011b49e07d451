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
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// A backup of release 2b44958 has nothing that identifies its cluster to a stopped coordinator.
func TestRestoreOfABackupThatNamesNoClusterNeedsTheRetention(t *testing.T) {
	createCoordinator := func() provision.Coordinator {
		reserve := func() coordinator.Listener { return coordinator.Listener{Listen: testkit.ReserveAddress(t)} }
		node := provision.Node{Name: "a", Ingest: reserve(), Peer: reserve(), API: reserve()}
		cluster, err := provision.Create(provision.Options{Directory: t.TempDir(), Shards: [][]provision.Node{{node}}})
		testkit.RequireNoError(t, err)
		return cluster.Coordinators[0]
	}
	runCommand := func(ctx context.Context, arguments ...string) (string, error) {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs(arguments)
		err := root.ExecuteContext(ctx)
		return output.String(), err
	}
	source, target := createCoordinator(), createCoordinator()
	config, err := coordinator.LoadConfig(source.ConfigFile)
	testkit.RequireNoError(t, err)
	replicaConfig, err := config.LoadReplicaConfig()
	testkit.RequireNoError(t, err)
	replicaConfig.AuthorityDigest = 0
	ctx, cancel := context.WithCancel(t.Context())
	exited := make(chan error, 1)
	go func() { _, err := runCommand(ctx, "coordinator", "--config", source.ConfigFile); exited <- err }()
	var backup bytes.Buffer
	testkit.WaitUntil(t, func() error {
		backup.Reset()
		return replica.Backup(ctx, replicaConfig, &backup)
	})
	cancel()
	testkit.RequireNoError(t, <-exited)

	path := filepath.Join(t.TempDir(), "backup")
	testkit.RequireNoError(t, os.WriteFile(path, backup.Bytes(), 0o600))
	testkit.RequireNoError(t, os.RemoveAll(target.DataDirectory))
	arguments := []string{"restore", path, "--config", target.ConfigFile, "--accept-data-loss"}
	if _, err := runCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), "--retention") {
		t.Errorf("restore returned %v, expected a request for --retention", err)
	}
	output, err := runCommand(t.Context(), append(arguments, "--retention", "2h", "--report-retention-days", "90")...)
	testkit.RequireNoError(t, err)
	if !strings.Contains(output, "does not name its cluster") {
		t.Errorf("restore printed %q, expected a notice that it cannot check the cluster", output)
	}

	// The reissued configuration states no retention, and must inherit the flags'.
	config, err = coordinator.LoadConfig(target.ConfigFile)
	testkit.RequireNoError(t, err)
	replicaConfig, err = config.LoadReplicaConfig()
	testkit.RequireNoError(t, err)
	node, err := replica.Open(replicaConfig, store.New(0))
	testkit.RequireNoError(t, err)
	restored := &member.Member{Name: config.Name, Node: node}
	if actual, expected := restored.FindRetention(), (member.Retention{Summaries: 2 * time.Hour, Reports: 90 * 24 * time.Hour}); actual != expected {
		t.Errorf("the restored shard has the retention %+v, expected %+v", actual, expected)
	}
	testkit.RequireNoError(t, node.Close())
}
