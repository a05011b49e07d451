package replica

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file decides whether a member is a copy: one that must not act for its group. The application decides whether a
// generation is active; see Config.IsInactive. An active one still yields to an older one that works beside it.

// hasJoined is false for a member whose name a restore or a forced recovery has only carried over.
func hasJoined(member *replicapb.Member) bool {
	return member.GetIsVoter() || member.GetIncarnation() != 0
}

// listOlderMembers returns, by address, the names of the established members of older generations.
func (c *core) listOlderMembers() (names map[string]string) {
	for address, member := range c.generations.established {
		if member.generation < c.identity.Generation {
			if names == nil {
				names = map[string]string{}
			}
			names[address] = member.name
		}
	}
	return names
}

// forgetReplacedMembers drops each silent member of an older generation whose name has joined this one.
// Silence alone is not enough: it would end a copy that is merely cut off from the live group.
func (c *core) forgetReplacedMembers() {
	maps.DeleteFunc(c.generations.established, func(_ string, member establishedMember) bool {
		return member.generation < c.identity.Generation && c.tickCount-member.replyTick >= leaderlessTicks && hasJoined(findMember(c.membership, member.name))
	})
}

// isWatchingAbsentMembers is true on a leader while a member has yet to join. That one may still form a quorum of the previous generation.
func (c *core) isWatchingAbsentMembers() bool {
	return c.isRaftLeader() && slices.ContainsFunc(c.membership.GetMembers(), func(member *replicapb.Member) bool { return !hasJoined(member) })
}

func (c *core) isInactive() bool { return c.membership.GetIsDrill() || c.isStateInactive() }

// mayBeInactive is also true for a member that has joined a restored generation, and has yet to receive its state.
func (c *core) mayBeInactive() bool {
	return c.isInactive() || c.identity.GetGeneration() > 0 && c.membership == nil
}

// mayContact is false for an inactive member and an address that is no seed, and at which no member of its
// generation has joined. The previous generation may run there.
func (c *core) mayContact(address string) bool {
	if !c.mayBeInactive() || slices.Contains(c.seeds, address) {
		return true
	}
	return slices.ContainsFunc(c.committedMembership().GetMembers(), func(member *replicapb.Member) bool {
		return hasJoined(member) && member.Name != c.self.Name && (member.Address == address || c.peers[member.Id].address == address)
	})
}

func (c *core) isCopy() bool { return c.isInactive() || len(c.listOlderMembers()) > 0 }

// IsCopy reports whether this member does not stand for its group: its generation is inactive, or
// a member of an earlier, active one has worked since the activation and has not been replaced.
// A copy serves its own data, and the caller must keep it from acting on any other system.
func (n *Node) IsCopy() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.isCopy()
}

// ListOlderMembers returns the sorted names of the members of the previous generation that make this member a copy.
func (n *Node) ListOlderMembers() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Sorted(maps.Values(n.core.listOlderMembers()))
}

// IsInactive is IsCopy without the members of earlier generations.
func (n *Node) IsInactive() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.isInactive()
}

// Generation returns Status.Generation.
func (n *Node) Generation() uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.identity.GetGeneration()
}
