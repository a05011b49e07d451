package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestCopyEndsOnlyWhenTheSilentOlderMemberIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	forced, survivor := c.members[0], c.members[1]
	c.kill(forced, c.members[2])
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now()))
	c.start(forced)
	waitUntil(t, "the forced member leads as a copy", func() bool {
		leadership, _ := forced.node.Leadership()
		return leadership.IsLeader && leadership.IsCopy
	})
	// The survivor cannot tell the loss of the third member from a partition. kill fails if it has adopted the forced one.
	waitForCore(t, survivor, "it has long had no leader", func(c *core) bool {
		return c.tickCount-c.leadership.leaderTick > leaderlessTicks+2*activeTicks
	})
	c.kill(survivor)
	waitForCore(t, forced, "the survivor has long been silent", func(c *core) bool {
		return c.tickCount-c.generations.established[survivor.config.Self.Address].replyTick > leaderlessTicks+activeTicks
	})
	if names := forced.node.ListOlderMembers(); !slices.Equal(names, []string{survivor.config.Self.Name}) {
		t.Errorf("the forced member waits for %v, expected the silent survivor", names)
	}
	c.erase(survivor)
	c.assignAddress(survivor)
	c.start(survivor)
	waitUntil(t, "the forced member is no copy", func() bool { return !forced.node.IsCopy() })
}

func TestStoppedGroupAdoptsAGenerationOnlyOnceThatIsActive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	forced, others := c.members[0], c.members[1:]
	c.kill(forced)
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now()))
	forced.isInactive.Store(true)
	c.start(forced)
	// Work beside an inactive generation neither prevents its adoption nor makes it wait for those members.
	for _, m := range others {
		waitForCore(t, m, "it has had a leader beside the forced member", func(c *core) bool {
			return c.leadership.leaderID != 0 && c.tickCount > 2*outlivedTicks
		})
	}
	c.kill(others...)
	c.start(others...)
	for _, m := range others {
		waitForProbes(t, m)
		if len(m.exited) > 0 {
			t.Fatalf("%s has adopted an inactive generation", m.config.Self.Name)
		}
	}
	if !forced.node.IsCopy() {
		t.Error("an inactive member is no copy")
	}
	forced.isInactive.Store(false)
	for _, m := range others {
		if err := c.awaitExit(m); !errors.Is(err, ErrReopen) {
			t.Fatalf("%s exited with %v, expected ErrReopen", m.config.Self.Name, err)
		}
		c.start(m)
	}
	c.waitForVoters(c.members...)
	if forced.node.IsCopy() {
		t.Error("the active member is a copy")
	}
}

func TestActiveGenerationStopsYieldingToARetiredOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.waitForVoters(c.members...)
	forced := c.members[0]
	c.kill(forced)
	testkit.RequireNoError(t, ForceGroup(forced.config.Directory, time.Now()))
	c.start(forced)
	waitUntil(t, "the forced member yields", forced.node.IsCopy)
	for _, m := range c.members[1:] {
		m.isInactive.Store(true)
	}
	waitUntil(t, "the forced member is no copy", func() bool { return !forced.node.IsCopy() })
}

func TestEmptyGenerationAdmitsEmptyMembers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLimits)
	var members []Member
	for _, m := range c.members {
		c.erase(m)
		members = append(members, m.config.Self)
	}
	testkit.RequireNoError(t, CreateGeneration(c.members[1].config, members, time.Now()))
	c.start(c.members...)
	c.waitForVoters(c.members...)
	c.propose(c.members[0], 1)
	c.verify(c.members...)
}

func TestMemberWithAnotherSharedValueStopsBeforeItJoins(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, smallLimits)
	for _, m := range c.members {
		m.config.SharedKeys, m.config.Self.Metadata = []string{"shard"}, map[string]string{"shard": "2"}
	}
	c.start(c.members...)
	for _, m := range c.members {
		waitForCore(t, m, "the value is published", func(c *core) bool {
			return c.membership.Members[1].Metadata["shard"] != "" && c.membership.Members[2].Metadata["shard"] != ""
		})
	}
	wrong := c.members[0]
	c.kill(wrong)
	wrong.config.Self.Metadata = map[string]string{"shard": "1"}
	for _, description := range []string{"with its data", "empty"} {
		c.start(wrong)
		if err := c.awaitExit(wrong); err == nil || !strings.Contains(err.Error(), "shard is 1") {
			t.Errorf("%s, the member exited with %v, expected an error that names the value", description, err)
		}
		c.erase(wrong)
	}
	wrong.config.Self.Metadata = map[string]string{"shard": "2"}
	c.start(wrong)
	c.waitForVoters(wrong)
}
