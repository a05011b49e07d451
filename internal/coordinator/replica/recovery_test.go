package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

func TestSkipProbeStartsOnceWithoutAMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	survivor := c.members[0]
	restarted := c.members[1]
	down := c.members[2]
	c.propose(survivor, 10)
	c.kill(down)
	requireWaiting := func() {
		c.kill(restarted)
		c.start(restarted)
		waitUntil(t, "the member waits for the one that is down", func() bool {
			return slices.Equal(restarted.node.Status().WaitingFor, []string{down.config.Self.Name})
		})
		if err := restarted.node.ReadBarrier(t.Context()); !errors.Is(err, ErrNoQuorum) {
			t.Fatalf("ReadBarrier returned %v, expected ErrNoQuorum", err)
		}
	}
	requireWaiting()
	c.kill(restarted)
	if SkipProbe(restarted.config.Directory, []string{"unknown"}) == nil {
		t.Error("SkipProbe accepted an unknown name")
	}
	testkit.RequireNoError(t, SkipProbe(restarted.config.Directory, []string{down.config.Self.Name}))
	c.start(restarted)
	c.propose(restarted, 10)
	c.verify(survivor, restarted)
	requireWaiting()
}

func TestForceGroupSupersedesTheLostMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	survivor, lost := c.waitForLeader()
	c.propose(survivor, 50)
	c.kill(c.members...)
	summary, err := Inspect(survivor.config.Directory)
	testkit.RequireNoError(t, err)
	if summary.Name != survivor.config.Self.Name || summary.LastIndex <= 50 || len(summary.OtherNames) != 2 {
		t.Errorf("Inspect returned %+v", summary)
	}
	now := time.Unix(1_800_000_000, 0)
	testkit.RequireNoError(t, ForceGroup(survivor.config.Directory, now))
	c.start(survivor)
	c.propose(survivor, 10)
	if term := survivor.node.Status().Term; term <= uint64(now.Unix()) {
		t.Errorf("term is %d, expected more than %d", term, now.Unix())
	}
	c.erase(lost[0])
	c.start(lost...)
	if err := c.awaitExit(lost[1]); !errors.Is(err, ErrReopen) {
		t.Fatalf("the superseded member exited with %v, expected ErrReopen", err)
	}
	c.start(lost[1])
	c.waitForVoters(c.members...)
	c.verify(c.members...)
	requireSetAside(t, lost[1])
}

func requireSetAside(t *testing.T, m *testMember) {
	t.Helper()
	_, err := os.Stat(filepath.Join(m.config.Directory, "set-aside-1", "state"))
	testkit.RequireNoError(t, err)
}

func TestBackupRestoresAGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, followers := c.waitForLeader()
	c.propose(leader, 250)
	var backup bytes.Buffer
	waitUntil(t, "a backup succeeds", func() bool {
		backup.Reset()
		return Backup(t.Context(), followers[0].config, &backup) == nil
	})
	c.kill(c.members...)
	restoreLeader := func(name string, data []byte) error {
		return Restore(leader.config.Directory, name, bytes.NewReader(data), time.Now())
	}
	name := leader.config.Self.Name
	valid := backup.Bytes()
	if restoreLeader(name, valid) == nil {
		t.Fatal("Restore overwrote data")
	}
	for _, m := range c.members {
		c.erase(m)
	}
	flipped := slices.Clone(valid)
	flipped[len(flipped)/2] ^= 1
	for description, err := range map[string]error{
		"a truncated backup": restoreLeader(name, valid[:len(valid)-1]), "a flipped bit": restoreLeader(name, flipped),
		"another file": restoreLeader(name, valid[1:]), "an unknown name": restoreLeader("unknown", valid),
	} {
		if err == nil {
			t.Fatalf("Restore accepted %s", description)
		}
	}
	if _, err := os.Stat(filepath.Join(leader.config.Directory, stagingName)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("after a failed restore, the status of %s has the error %v, expected that it does not exist", stagingName, err)
	}
	testkit.RequireNoError(t, restoreLeader(name, valid))
	c.start(c.members...)
	c.waitForVoters(c.members...)
	c.propose(followers[0], 10)
	c.verify(c.members...)
}

// FuzzRestore frames its input correctly, so that the fuzzer reaches the pair decoder.
func FuzzRestore(f *testing.F) {
	applied := mustMarshal(&replicapb.AppliedState{
		Position: position{1, 5}.encode(), Membership: &replicapb.Membership{Members: []*replicapb.Member{{Name: "a"}}},
	})
	f.Add(slices.Concat([]byte{byte(len(appliedKey))}, appliedKey, []byte{byte(len(applied))}, applied, []byte("\x01k\x01v")))
	f.Add([]byte("\x01b\x00\x01a\x00"))
	f.Add([]byte("\x05k"))
	f.Fuzz(func(t *testing.T, pairs []byte) {
		var backup bytes.Buffer
		testkit.RequireNoError(t, NewBackupWriter(&backup)(&replicapb.Chunk{Pairs: pairs, IsLast: true}))
		fileSystem := vfs.NewMem()
		restoreErr := restore(fileSystem, "/data", "a", &backup, time.Unix(1, 0), RestoreOptions{})
		if openErr := skipProbe(fileSystem, "/data", nil); (restoreErr == nil) != (openErr == nil) {
			t.Fatalf("restore returned %v, but opening its result returned %v", restoreErr, openErr)
		}
	})
}

func TestGenerationsDifferAlthoughTheClockIsBehind(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, smallLimits)
	m, ahead := c.members[0], time.Now().Add(time.Hour)
	testkit.RequireNoError(t, ForceGroup(m.config.Directory, ahead))
	c.start(m)
	var backup bytes.Buffer
	waitUntil(t, "a backup succeeds", func() bool {
		backup.Reset()
		return Backup(t.Context(), m.config, &backup) == nil
	})
	generations := []uint64{m.node.Generation()}
	for nanosecond := range int64(2) {
		c.kill(m)
		c.erase(m)
		testkit.RequireNoError(t, Restore(m.config.Directory, m.config.Self.Name, bytes.NewReader(backup.Bytes()), time.Unix(1, nanosecond)))
		c.start(m)
		generations = append(generations, m.node.Generation())
	}
	if generations[1] < generations[0]+uint64(time.Second) || generations[2] == generations[1] {
		t.Errorf("the backup and its restores have the generations %v", generations)
	}
}
