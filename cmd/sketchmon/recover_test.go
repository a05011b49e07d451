package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRecoveryCommands(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	reserve := func() coordinator.Listener { return coordinator.Listener{Listen: testkit.ReserveAddress(t)} }
	var nodes []provision.Node
	for _, name := range []string{"a", "b", "c"} {
		nodes = append(nodes, provision.Node{Name: name, Ingest: reserve(), Peer: reserve(), API: reserve()})
	}
	cluster, err := provision.Create(provision.Options{Directory: t.TempDir(), Shards: [][]provision.Node{nodes}})
	requireSuccess(err)
	// Only coordinator a runs.
	configPath := cluster.Coordinators[0].ConfigFile
	backupPath := filepath.Join(t.TempDir(), "backup")
	// piped is the output of the last `backup -`.
	var piped string
	run := func(ctx context.Context, arguments ...string) (string, error) {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		if arguments[0] == "restore" {
			root.SetIn(strings.NewReader(piped))
		}
		if slices.Contains(arguments, "activate") {
			root.SetArgs(append(arguments, "--config", cluster.AdminClientFile))
		} else {
			root.SetArgs(append(arguments, "--config", configPath))
		}
		err := root.ExecuteContext(ctx)
		return output.String(), err
	}
	override := func(expectedLoss string, arguments ...string) {
		t.Helper()
		if output, err := run(t.Context(), arguments...); err == nil || !strings.Contains(output, expectedLoss) {
			t.Fatalf("%v printed %q and returned %v, expected a refusal that mentions %q", arguments, output, err, expectedLoss)
		}
		_, err := run(t.Context(), append(arguments, "--accept-data-loss")...)
		requireSuccess(err)
	}
	// A backup needs a quorum and no copy, so it shows that coordinator a leads alone, and is activated.
	backUpAlone := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		exited := make(chan error)
		go func() { _, err := run(ctx, "coordinator"); exited <- err }()
		if output, err := run(ctx, "recover", "activate", "--shards", "1"); err != nil || !strings.Contains(output, "Shard 0: activ") {
			t.Errorf("the activation printed %q and returned %v", output, err)
		}
		_, err := run(ctx, "backup", backupPath)
		for ; err != nil && ctx.Err() == nil; _, err = run(ctx, "backup", backupPath) {
			time.Sleep(50 * time.Millisecond)
		}
		output, outputErr := run(ctx, "backup", "-")
		cancel()
		requireSuccess(errors.Join(<-exited, err, outputErr))
		if _, err := os.Stat("-"); err == nil || !strings.HasPrefix(output, "sketchmon replica backup") {
			t.Errorf("`backup -` wrote %.40q, and a file named - gives %v", output, err)
		}
		piped = output
	}

	// The later restore has an earlier clock.
	override("Whatever b and c acknowledged", "recover", "force", "--after", time.Now().Add(time.Hour).Format(time.RFC3339))
	// This name has the form of the backup's temporary file, and the backup must keep it.
	userPath := filepath.Join(filepath.Dir(backupPath), ".backup202701092200")
	requireSuccess(os.WriteFile(userPath, nil, 0o600))
	backUpAlone()
	_, err = os.Stat(userPath)
	requireSuccess(err)
	if info, err := os.Stat(backupPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the backup has %v and error %v, expected mode 0600", info, err)
	}
	override("only a and b, c", "recover", "skip-probe", "b", "c")
	backUpAlone()
	config, err := coordinator.LoadConfig(configPath)
	requireSuccess(err)
	requireSuccess(os.RemoveAll(config.DataDirectory))
	override("after the backup", "restore", "-")
	backUpAlone()

	// Another cluster has the same names, at other addresses.
	for index := range nodes {
		nodes[index].Peer = reserve()
	}
	other, err := provision.Create(provision.Options{Directory: t.TempDir(), Shards: [][]provision.Node{nodes}})
	requireSuccess(err)
	configPath = other.Coordinators[0].ConfigFile
	for flag, isRefused := range map[string]bool{"--new-authority=false": true, "--new-authority": false} {
		requireSuccess(os.RemoveAll(other.Coordinators[0].DataDirectory))
		output, err := run(t.Context(), "restore", backupPath, "--accept-data-loss", flag)
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "another certificate authority") {
			t.Errorf("restore with %s printed %q and returned %v", flag, output, err)
		}
	}
}

func TestActivationWithAnUnavailableShardExitsAsPartial(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write([]byte(`{"shards": [{"shard": 0, "state": "active"}, {"shard": 1, "state": "unavailable"}]}`))
	}))
	defer server.Close()
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetArgs([]string{"recover", "activate", "--shards", "2", "--url", server.URL, "--token-file", testkit.WriteFile(t, "token", "secret")})
	if err := root.ExecuteContext(t.Context()); selectExitCode(err) != exitPartial {
		t.Errorf("the activation returned %v, expected the exit code %d", err, exitPartial)
	}
}
