package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// mountSmallDisk returns the root of a tmpfs of byteCount bytes, in the mount namespace of a child that ends with the test.
func mountSmallDisk(t *testing.T, byteCount int) string {
	const script = `mount -t tmpfs -o size="$1" tmpfs "$2" && echo && exec cat`
	directory := t.TempDir()
	child := exec.Command("unshare", "--mount", "sh", "-c", script, "sh", fmt.Sprint(byteCount), directory)
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	testkit.RequireNoError(t, errors.Join(inputErr, outputErr))
	err := child.Start()
	if err == nil {
		t.Cleanup(func() { _, _ = input.Close(), child.Wait() })
		_, err = io.ReadFull(output, make([]byte, 1))
	}
	if err != nil {
		testkit.SkipUnlessRequired(t, "mount a tmpfs: %v", err)
	}
	return fmt.Sprintf("/proc/%d/root%s", child.Process.Pid, directory)
}

// The backlog is too large for a rewrite when the disk fills, so only an append can make a summary durable.
func TestRetainedSummariesYieldAFullDiskToPendingOnes(t *testing.T) {
	const summarySize, diskCount, retainedCount, pendingCount = 100_000, 100, 30, 90
	directory := mountSmallDisk(t, diskCount*summarySize)
	spool := openSpool(t, directory, 256<<20)
	deliverSummaries(t, spool, 0, retainedCount, summarySize)
	expected := listEpochs(retainedCount, retainedCount+pendingCount)
	for _, epoch := range expected {
		_, err := spool.Add(epoch, makeSummary(epoch, summarySize))
		if err = errors.Join(err, spool.Compact()); err != nil && !errors.Is(err, errDiskTimeout) {
			t.Errorf("Add(%d) and Compact = %v, expected no error", epoch, err)
		}
	}
	testkit.RequireNoError(t, spool.Close())
	spool = openSpool(t, directory, 256<<20)
	defer spool.Close()
	actual := readSendable(t, spool, summarySize)
	if lost := slices.DeleteFunc(expected, func(e traffic.Epoch) bool { return slices.Contains(actual, e) }); len(lost) > 0 {
		t.Errorf("a restart has lost the pending epochs %v", lost)
	}
}

func TestRetainedSummariesLeaveRoomOnASmallDisk(t *testing.T) {
	const summarySize, diskCount = 100_000, 200
	directory := mountSmallDisk(t, diskCount*summarySize)
	spool := openSpool(t, directory, 256<<20)
	defer spool.Close()
	for first := traffic.Epoch(0); first < 2*diskCount; first += 10 {
		deliverSummaries(t, spool, first, first+10, summarySize)
		path := filepath.Join(directory, "other")
		if err := errors.Join(os.WriteFile(path, make([]byte, diskCount*summarySize/4), 0o600), os.Remove(path)); err != nil {
			t.Fatalf("after %d summaries, a file of a quarter of the disk gives %v", first+10, err)
		}
	}
	if retainedCount, _ := spool.CountRetained(); retainedCount < diskCount/4 {
		t.Errorf("%d summaries are retained, expected at least %d", retainedCount, diskCount/4)
	}
}
