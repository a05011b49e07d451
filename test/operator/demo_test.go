package operator_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestDemoSurvivesAChildAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	c := fixture{new(cluster.Cluster), buildExecutable(t)}
	readyPath := filepath.Join(t.TempDir(), "ready.json")
	command := exec.CommandContext(t.Context(), c.executable, "demo", "--shards", "2", "--port", "0",
		"--trace", testkit.WriteFile(t, "trace.csv", trace), "--ready-file", readyPath)
	command.Env = []string{"TMPDIR=" + t.TempDir()}
	command.Stdout = t.Output()
	command.Stderr = t.Output()
	testkit.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	testkit.WaitUntil(t, func() error {
		data, err := os.ReadFile(readyPath)
		if err == nil {
			testkit.RequireNoError(t, json.Unmarshal(data, c.Cluster))
		}
		return err
	})
	if len(c.Coordinators) != 6 {
		t.Fatalf("the ready file lists %+v, expected 6 coordinators", c.Coordinators)
	}

	// The first coordinator is the one that a client tries first.
	testkit.RequireNoError(t, syscall.Kill(c.Coordinators[0].PID, syscall.SIGKILL))
	testkit.WaitUntil(t, func() error { return c.checkOutput(0, "Complete: 2 of 2 edges", "top") })

	testkit.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	testkit.RequireNoError(t, command.Wait())
	pids := slices.Clone(c.EdgePIDs)
	for _, coordinator := range c.Coordinators {
		pids = append(pids, coordinator.PID)
	}
	for _, pid := range pids {
		if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
			t.Errorf("signal 0 to process %d returned %v, expected %v", pid, err, syscall.ESRCH)
		}
	}
	if _, err := os.Stat(c.Directory); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("os.Stat(%s) returned %v, expected %v", c.Directory, err, os.ErrNotExist)
	}
}

func TestDemoWaitsForCoordinatorsThatStartSlowly(t *testing.T) {
	t.Parallel()
	// Only the first coordinator starts at once. The delay exceeds the wait for an epoch and the retries of an upload.
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = coordinator ] && ! mkdir %q 2>/dev/null; then sleep 25; fi\nexec %q \"$@\"\n",
		filepath.Join(t.TempDir(), "started"), buildExecutable(t))
	wrapper := testkit.WriteFile(t, "sketchmon", script)
	testkit.RequireNoError(t, os.Chmod(wrapper, 0o700))
	started, err := cluster.Start(t.Context(), cluster.Options{Executable: wrapper, Workload: workload.Spec{TracePath: testkit.WriteFile(t, "trace.csv", trace)}})
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, started.Stop())
}
