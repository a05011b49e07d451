package join

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestJoinIsDatedFromTheFirstStartOfTheBoot(t *testing.T) {
	ownID := processID
	defer func() { processID = ownID }()
	for name, test := range map[string]struct {
		processID, bootID string
		expectedEpoch     traffic.Epoch
		isFirstAttempt    bool
	}{
		"this process":        {ownID, "this", 100, true},
		"a start that failed": {"earlier", "this", 100, false},
		"a machine image":     {"earlier", "image", 103, true},
	} {
		uptime := Uptime{test.bootID, time.Second}
		client := Client{Directory: t.TempDir(), ReadUptime: func() Uptime { return uptime }}
		processID = test.processID
		testkit.RequireNoError(t, client.RecordStart(100))
		processID, uptime = ownID, Uptime{"this", 30 * time.Second}
		testkit.RequireNoError(t, client.RecordStart(103))
		epoch, isFirstAttempt, err := client.Begin("", 104)
		if err != nil || epoch != test.expectedEpoch || isFirstAttempt != test.isFirstAttempt {
			t.Errorf("after %s, Begin returns %d, %t, %v; expected %d, %t", name, epoch, isFirstAttempt, err, test.expectedEpoch, test.isFirstAttempt)
		}
	}
}

func TestAgeAfterRebootIsLowerBound(t *testing.T) {
	if age, isExact := (Start{Uptime: Uptime{"earlier", time.Hour}}).computeAge(Uptime{"this", time.Minute}); age != time.Minute || isExact {
		t.Errorf("the age is %s, exact: %t; expected at least the uptime", age, isExact)
	}
}

func TestRuntimeDirectoryDatesAJoinAfterAnUnwritableDataDirectory(t *testing.T) {
	obstacle := testkit.WriteFile(t, "file", "")
	client := Client{Directory: filepath.Join(obstacle, "data"), RuntimeDirectory: t.TempDir()}
	client.RecordFailedStart(100)
	testkit.RequireNoError(t, os.Remove(obstacle))
	testkit.RequireNoError(t, os.MkdirAll(client.Directory, 0o700))
	testkit.RequireNoError(t, client.RecordStart(103))
	if epoch, isFirstAttempt, err := client.Begin("", 104); err != nil || epoch != 100 || isFirstAttempt {
		t.Errorf("Begin returns %d, %t, %v; expected epoch 100 of an earlier attempt", epoch, isFirstAttempt, err)
	}
	testkit.RequireNoError(t, client.DeleteStart())
	if client.HasFailedStart() {
		t.Error("the failed start remains after DeleteStart")
	}
}

func TestRuntimeDirectoryDatesAJoinFromAStartWithAnotherDataDirectory(t *testing.T) {
	client := Client{Directory: t.TempDir(), RuntimeDirectory: t.TempDir()}
	client.RecordFailedStart(100)
	client.Directory = t.TempDir()
	if start := client.FindFirstStart(103); start.Epoch != 100 {
		t.Errorf("the first start is in epoch %d, expected 100", start.Epoch)
	}
}

// This test shows an open bug. Each start of a container has a new RuntimeDirectory by default, and only its process 1 calls AwaitRecord.
func TestKnownBugContainerForgetsAFailedStartWithAnUnwritableDataDirectory(t *testing.T) {
	client := Client{Directory: filepath.Join(testkit.WriteFile(t, "file", ""), "data"), RuntimeDirectory: t.TempDir()}
	client.RecordFailedStart(100)
	client.RuntimeDirectory = t.TempDir()
	if start := client.FindFirstStart(103); start.Epoch != 103 {
		t.Errorf("the first start is in epoch %d, expected 103; if it is 100, remove the known issue", start.Epoch)
	}
}
