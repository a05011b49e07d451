package replica

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestEveryMemberProposesAndReads(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		c := startCluster(t, memberCount)
		for _, m := range c.members {
			c.propose(m, 20)
			c.verify(c.members...)
		}
		c.kill(c.members...)
		c.start(c.members...)
		c.verify(c.members...)
	}
}

func TestBootstrapWritesFirstKeysOnce(t *testing.T) {
	t.Parallel()
	members := []Member{{Name: "a", Address: "127.0.0.1:1"}}
	directories := []string{t.TempDir()}
	writeState := func(batch *pebble.Batch) error { return batch.Set(encodeListKey(1), []byte("first"), nil) }
	testkit.RequireNoError(t, Bootstrap(members, directories, writeState))
	if Bootstrap(members, directories, nil) == nil {
		t.Error("a second Bootstrap succeeded")
	}
	machine := &listMachine{}
	if _, err := Open(Config{Directory: directories[0], Self: Member{Name: "b", Address: "127.0.0.1:1"}}, machine); err == nil {
		t.Error("Open accepted another member's directory")
	}
	node, err := Open(Config{Directory: directories[0], Self: members[0]}, machine)
	testkit.RequireNoError(t, err)
	if !machine.hasCommand(1, []byte("first")) {
		t.Error("the first key is absent")
	}
	if err := SkipProbe(directories[0], nil); err == nil {
		t.Error("SkipProbe edited a directory that is in use")
	}
	testkit.RequireNoError(t, node.Close())
}

func TestProposeLimitsSize(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, defaultLimits)
	c.start(c.members...)
	leader, _ := c.waitForLeader()
	waitUntil(t, "a large command is acknowledged", func() bool { return c.tryPropose(t.Context(), leader.node, 16<<20) == nil })
	c.verify(c.members...)
	if err := c.tryPropose(t.Context(), leader.node, MaxCommandBytes+1); err == nil || errors.Is(err, ErrNoQuorum) {
		t.Errorf("Propose of an oversized command returned %v", err)
	}
	single := startCluster(t, 1)
	if err := single.tryPropose(t.Context(), single.members[0].node, smallLimits.pendingBytes); !errors.Is(err, ErrOverloaded) {
		t.Errorf("Propose beyond pendingBytes returned %v, expected ErrOverloaded", err)
	}
}

func TestMinorityRefusesRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, followers := c.waitForLeader()
	c.kill(followers...)
	if err := c.tryPropose(t.Context(), leader.node, 10); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("Propose returned %v, expected ErrNoQuorum", err)
	}
	if err := leader.node.ReadBarrier(t.Context()); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("ReadBarrier returned %v, expected ErrNoQuorum", err)
	}
}

func TestShutdownTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	leader, _ := c.waitForLeader()
	c.propose(leader, 10)
	node := leader.node
	leader.cancel()
	testkit.RequireNoError(t, c.awaitExit(leader))
	if name := node.Status().Leader; name == "" || name == leader.config.Self.Name {
		t.Errorf("the leader was %q when %s exited", name, leader.config.Self.Name)
	}
	if _, err := node.Propose(context.Background(), nil); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("Propose after Close returned %v, expected ErrNoQuorum", err)
	}
}

func TestRestartedMemberCatchesUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		commandCount, expectedSnapshots int
	}{"from evicted entries": {20, 0}, "from a snapshot": {300, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.waitForVoters(c.members...)
			old, _ := c.waitForLeader()
			c.kill(old)
			leader, _ := c.waitForLeader()
			c.propose(leader, test.commandCount)
			waitUntil(t, "the log is compacted", func() (isCompacted bool) {
				leader.node.step(func(c *core) { isCompacted = c.log.totalBytes < 2*smallLimits.retainedBytes })
				return isCompacted
			})
			c.start(old)
			c.verify(c.members...)
			if actual := testutil.ToFloat64(old.node.metrics.installedSnapshots); min(int(actual), 1) != test.expectedSnapshots {
				t.Errorf("installed %g snapshots, expected %d", actual, test.expectedSnapshots)
			}
		})
	}
}

func TestCheckpointRetainsOnlyWhatAMemberLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	leader, followers := c.waitForLeader()
	checkpointUntil := func(m *testMember, isDone func(*core) bool) {
		waitUntil(t, m.config.Self.Name+" has compacted its log", func() (result bool) {
			m.node.Checkpoint()
			m.node.step(func(c *core) { result = isDone(c) })
			return result
		})
	}
	c.propose(leader, 10)
	c.verify(c.members...)
	for _, m := range c.members {
		checkpointUntil(m, func(c *core) bool { return c.log.totalBytes == 0 })
	}
	c.kill(followers[0])
	c.propose(leader, 10)
	c.verify(leader, followers[1])
	for _, m := range []*testMember{leader, followers[1]} {
		checkpointUntil(m, func(c *core) bool { return !c.isFlushing })
	}
	c.start(followers[0])
	c.verify(c.members...)
	if actual := testutil.ToFloat64(followers[0].node.metrics.installedSnapshots); actual != 0 {
		t.Errorf("installed %g snapshots, expected to catch up from the log", actual)
	}
}

func TestLargeLogIsCompactedWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, defaultLimits)
	m := c.members[0]
	c.start(m)
	c.propose(m, 1)
	for range earlyCheckpointBytes >> 20 {
		testkit.RequireNoError(t, c.tryPropose(t.Context(), m.node, 1<<20))
	}
	waitUntil(t, "the log is compacted without a call of Checkpoint", func() (isCompacted bool) {
		m.node.step(func(c *core) { isCompacted = c.log.totalBytes <= earlyCheckpointBytes/2 })
		return isCompacted
	})
	c.verify(m)
}

func TestReplacementAtNewAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	m, others := c.waitForLeader()
	c.propose(m, 200)
	c.kill(m)
	retired := testMember{config: m.config, fs: m.fs, listener: m.listener}
	m.config.Directory = filepath.Join(t.TempDir(), "new")
	m.config.Self.Metadata = map[string]string{"api": "new"}
	t.Cleanup(func() { c.kill(&retired, m) })
	c.assignAddress(m)
	c.start(m)
	c.propose(others[0], 50)
	c.waitForVoters(m)
	c.verify(c.members...)
	actual := others[0].node.Status().Members[slices.Index(c.members, m)]
	if actual.ID != 4 || !actual.IsVoter || actual.Address != m.config.Self.Address || actual.Metadata["api"] != "new" {
		t.Errorf("the replacement is published as %+v", actual)
	}

	c.start(&retired)
	if err := c.awaitExit(&retired); !errors.Is(err, ErrReopen) {
		t.Errorf("the retired member exited with %v, expected ErrReopen", err)
	}
	c.kill(others[0])
	c.propose(m, 10)
	c.verify(m, others[1])
}

func TestMemberMovesWithItsData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.propose(c.members[0], 10)
	c.kill(c.members...)
	m := c.members[1]
	c.assignAddress(m)
	c.start(c.members...)
	waitUntil(t, "the address is published", func() bool { return c.members[0].node.Status().Members[1].Address == m.config.Self.Address })
	c.verify(c.members...)
}

func TestAddressOverrideIsDialed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLimits)
	overrides := map[string]string{}
	for _, m := range c.members {
		advertised := m.config.Self.Address
		c.assignAddress(m)
		overrides[advertised] = m.config.Self.Address
		m.config.Self.Address = advertised
		m.config.AddressOverrides = overrides
	}
	c.start(c.members...)
	c.propose(c.members[0], 1)
	c.verify(c.members...)
}

func TestRolledBackMemberCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLimits)
	copies := t.TempDir()
	for _, m := range c.members {
		testkit.RequireNoError(t, os.CopyFS(filepath.Join(copies, m.config.Self.Name), os.DirFS(m.config.Directory)))
	}
	c.start(c.members...)
	leader, followers := c.waitForLeader()
	m := followers[0]
	c.propose(leader, 10)
	c.verify(m)
	c.kill(m)
	c.erase(m)
	testkit.RequireNoError(t, os.CopyFS(m.config.Directory, os.DirFS(filepath.Join(copies, m.config.Self.Name))))
	c.start(m)
	c.verify(c.members...)
}
