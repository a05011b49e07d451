package replica

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// startDrill restores a backup of the group onto a copy of its first member, at another address.
func (c *testCluster) startDrill(isOnlySeed bool) *testMember {
	var backup bytes.Buffer
	waitUntil(c.t, "a backup succeeds", func() bool {
		backup.Reset()
		return Backup(c.t.Context(), c.members[0].config, &backup) == nil
	})
	drill := &testMember{fs: vfs.Default, config: c.members[0].config}
	drill.config.Directory = filepath.Join(c.t.TempDir(), "data")
	c.assignAddress(drill)
	if isOnlySeed {
		drill.config.Seeds = []string{drill.config.Self.Address}
	}
	testkit.RequireNoError(c.t, Restore(drill.config.Directory, drill.config.Self.Name, &backup, time.Now()))
	drill.isInactive.Store(true)
	c.start(drill)
	c.t.Cleanup(func() { c.kill(drill) })
	return drill
}

// kill fails the test for a member that has exited to set its data aside.
func TestRestoreDrillLeavesTheLiveGroupAlone(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		isOnlySeed  bool
	}{"only itself in seeds": {3, true}, "the live seeds": {3, false}, "a group of one": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, test.memberCount)
			c.propose(c.members[0], 10)
			drill := c.startDrill(test.isOnlySeed)
			c.verify(drill)
			waitUntil(t, "the drill knows that it is a copy", drill.node.IsCopy)
			for _, m := range c.members {
				if m.node.IsCopy() {
					t.Errorf("%s takes itself for a copy", m.config.Self.Name)
				}
			}
			c.propose(c.members[0], 10)

			// A member that starts alone hears only the drill.
			c.kill(c.members...)
			last := c.members[test.memberCount-1]
			c.start(last)
			waitForProbes(t, last)
			c.start(c.members[:test.memberCount-1]...)
			c.verify(c.members...)
		})
	}
}

func TestForcedMemberSupersedesOnlyAStoppedGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	forced := c.members[0]
	second := c.members[1]
	third := c.members[2]
	c.propose(forced, 10)
	c.kill(forced)
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now()))
	c.start(forced)
	c.verify(forced)
	waitUntil(t, "the forced member knows that it is a copy", forced.node.IsCopy)
	c.propose(second, 10)
	c.verify(second, third)

	for _, m := range c.members[1:] {
		waitForCore(t, m, "it has outlived the forced member", func(c *core) bool {
			return len(c.identity.OutlivedGenerations) > 0 && c.leadership.pendingWriteCount == 0
		})
	}

	// What they have acknowledged since survives a restart of one, and of both.
	c.kill(second)
	c.start(second)
	waitForProbes(t, second)
	c.kill(second, third)
	c.start(second, third)
	waitForProbes(t, second)
	waitForProbes(t, third)

	c.kill(c.members...)
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now()))
	c.start(c.members...)
	for _, m := range c.members[1:] {
		if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
			t.Fatalf("%s exited with %v, expected ErrReopen", m.config.Self.Name, err)
		}
		c.start(m)
	}
	c.waitForVoters(c.members...)
	if forced.node.IsCopy() {
		t.Error("the forced member is still a copy after the others have joined it")
	}
}

func TestStandaloneMemberAdmitsThoseThatContactIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	forced := c.members[0]
	c.propose(forced, 10)
	c.verify(forced)
	c.kill(c.members...)
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now()))
	forced.config.Seeds = []string{forced.config.Self.Address}
	c.erase(c.members[1])
	c.start(c.members...)
	if err := c.awaitExit(c.members[2]); !errors.Is(err, ErrReopen) {
		t.Fatalf("the member with old data exited with %v, expected ErrReopen", err)
	}
	c.start(c.members[2])
	c.waitForVoters(c.members...)
	c.kill(forced)
	c.start(forced)
	c.verify(c.members...)
}

// waitForProbes returns once m has run long enough to act on the replies to its probes, or has stopped.
func waitForProbes(t *testing.T, m *testMember) {
	waitForCore(t, m, "the member's clock advances", func(c *core) bool { return c.tickCount > 2*activeTicks })
}

// waitForCore returns once condition holds for the core of m, or m has stopped.
func waitForCore(t *testing.T, m *testMember, description string, condition func(*core) bool) {
	waitUntil(t, description, func() bool {
		isDone := true // A stopped node runs no step.
		m.node.step(func(c *core) { isDone = condition(c) })
		return isDone
	})
}

func TestEveryMemberOfADrillStaysACopy(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		live := startCluster(t, memberCount)
		live.propose(live.members[0], 10)
		restored := live.startDrill(true)
		live.verify(restored)
		live.kill(restored)
		// The drill's other members are empty, and all list each other.
		drill := newCluster(t, memberCount, smallLimits)
		for _, m := range drill.members {
			drill.erase(m)
			m.isInactive.Store(true)
		}
		drill.members[0].config.Directory = restored.config.Directory
		if memberCount > 1 {
			testkit.RequireNoError(t, SkipProbe(restored.config.Directory, []string{"member-1", "member-2"}))
		}
		for range 2 {
			drill.start(drill.members...)
			drill.waitForVoters(drill.members...)
			drill.propose(drill.members[0], 1)
			drill.verify(drill.members...)
			for _, m := range drill.members {
				waitUntil(t, m.config.Self.Name+" knows that it is a copy", m.node.IsCopy)
			}
			drill.kill(drill.members...)
		}
		live.verify(live.members...)
	}
}
