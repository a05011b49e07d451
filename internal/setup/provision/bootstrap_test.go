package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// loadEmptyCoordinator returns a coordinator without peers or data.
func loadEmptyCoordinator(t *testing.T) coordinator.Config {
	directory := t.TempDir()
	_, err := Create(Options{Directory: directory, Shards: [][]Node{parseShard(t, "localhost=localhost")}})
	testkit.RequireNoError(t, err)
	config, err := coordinator.LoadConfig(filepath.Join(directory, "localhost", "coordinator.yaml"))
	testkit.RequireNoError(t, err)
	config.DataDirectory, config.Backups.Directory = t.TempDir(), t.TempDir()
	return config
}

func TestBootstrapRefusesSecretsThatHaveABackup(t *testing.T) {
	config := loadEmptyCoordinator(t)
	member, err := config.LoadReplicaConfig()
	testkit.RequireNoError(t, err)
	manifests := filepath.Join(config.Backups.Directory, "shard-0", "manifests")
	path := filepath.Join(manifests, fmt.Sprintf("20270110T003000Z_other-%08x", member.AuthorityDigest>>32))
	testkit.RequireNoError(t, errors.Join(os.MkdirAll(manifests, 0o700), os.WriteFile(path, nil, 0o600)))
	if err := Bootstrap(t.Context(), config, Options{}); err == nil || !strings.Contains(err.Error(), "restore it") {
		t.Errorf("the error is %v, expected advice to restore", err)
	}
	testkit.RequireNoError(t, os.Rename(path, filepath.Join(manifests, "20270110T003000Z_other-00000000")))
	testkit.RequireNoError(t, Bootstrap(t.Context(), config, Options{}))
}

func TestCoordinatorThatHasStartedEmptyWaitsForDataAgain(t *testing.T) {
	config := loadEmptyCoordinator(t)
	options := coordinator.Options{
		Logger: slog.New(slog.DiscardHandler),
		Dial:   func(context.Context, string) (net.Conn, error) { return nil, errors.New("no peer runs") },
	}
	waitForData := func() (hasData bool) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		testkit.RequireNoError(t, coordinator.WaitForData(ctx, config, options))
		hasData, err := replica.HasData(config.DataDirectory)
		testkit.RequireNoError(t, err)
		return hasData
	}
	running := config
	running.API, running.Ingest, running.Peer = coordinator.Listener{Listen: testkit.ReserveAddress(t)}, coordinator.Listener{Listen: testkit.ReserveAddress(t)}, coordinator.Listener{Listen: testkit.ReserveAddress(t)}
	running.Peers = []string{running.Peer.Listen}
	ctx, stop := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- coordinator.Run(ctx, running, options) }()
	testkit.WaitUntil(t, func() error { _, err := os.Stat(filepath.Join(config.DataDirectory, "current")); return err })
	stop()
	testkit.RequireNoError(t, <-result)
	if waitForData() {
		t.Fatal("the databases of the empty start pass for data")
	}
	testkit.RequireNoError(t, Bootstrap(t.Context(), config, Options{}))
	if !waitForData() {
		t.Error("the cluster's data was deleted")
	}
}
