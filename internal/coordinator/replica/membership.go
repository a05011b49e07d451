package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// findMember returns nil if membership has no such name.
func findMember(membership *replicapb.Membership, name string) *replicapb.Member {
	for _, member := range membership.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

func hasVoter(membership *replicapb.Membership, id uint64) bool {
	return slices.ContainsFunc(membership.GetMembers(), func(member *replicapb.Member) bool { return member.Id == id && member.IsVoter })
}

func selectNewest(a, b *replicapb.Membership) *replicapb.Membership {
	if b.GetIndex() > a.GetIndex() {
		return b
	}
	return a
}

func isPublished(member *replicapb.Member, address string, metadata map[string]string) bool {
	return member.GetAddress() == address && maps.Equal(member.GetMetadata(), inheritMetadata(member, metadata))
}

// inheritMetadata returns metadata with each empty value replaced by that of member.
func inheritMetadata(member *replicapb.Member, metadata map[string]string) map[string]string {
	metadata = maps.Clone(metadata)
	for key, value := range metadata {
		metadata[key] = cmp.Or(value, member.GetMetadata()[key])
	}
	return metadata
}

// checkSharedKeys compares the metadata of the process with the given name with that of the other members,
// or in a group of one with its own published metadata. A member that lacks a key agrees with any value.
func (c *core) checkSharedKeys(membership *replicapb.Membership, name string, metadata map[string]string) error {
	for _, member := range membership.GetMembers() {
		for _, key := range c.sharedKeys {
			if expected, actual := member.Metadata[key], metadata[key]; expected != "" && actual != "" && expected != actual && (member.Name != name || len(membership.Members) == 1) {
				return fmt.Errorf("%s is %s in the configuration of %s, but member %s of its group has %s: correct the configuration", key, actual, name, member.Name, expected)
			}
		}
	}
	return nil
}

func buildConfState(membership *replicapb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range membership.GetMembers() {
		if member.IsVoter {
			state.Voters = append(state.Voters, member.Id)
		} else {
			state.Learners = append(state.Learners, member.Id)
		}
	}
	return state
}

// decodeMembership returns the membership that entry sets, or nil for any other entry.
func decodeMembership(entry *raftpb.Entry) *replicapb.Membership {
	if entry.GetType() != raftpb.EntryConfChange {
		return nil
	}
	change := &raftpb.ConfChange{}
	membership := &replicapb.Membership{}
	if proto.Unmarshal(entry.Data, change) != nil || proto.Unmarshal(change.Context, membership) != nil {
		return nil
	}
	membership.Index = entry.GetIndex()
	return membership
}

// committedMembership returns the newest membership known to be committed, applied or not.
func (c *core) committedMembership() *replicapb.Membership {
	newest := selectNewest(selectNewest(c.membership, c.identity.GetMembership()), c.probing.membership)
	return selectNewest(newest, c.log.findMembership(c.applied.index, c.log.hardState.commit))
}

// findPeer prefers the address in a member's messages to the published one, since a
// member that has moved may be needed to commit its new address.
func (c *core) findPeer(id uint64) peer {
	if known, ok := c.peers[id]; ok {
		return known
	}
	for _, member := range c.membership.GetMembers() {
		if member.Id == id {
			return peer{name: member.Name, address: member.Address}
		}
	}
	return peer{}
}

func (c *core) isActive(id uint64) bool {
	known, ok := c.peers[id]
	return id == c.id() || ok && c.tickCount-known.lastHeardTick < activeTicks
}

// admitSender rejects envelopes of another group or generation, and of a retired
// ID. A retired sender gets a reply that makes it start anew.
func (c *core) admitSender(envelope *replicapb.Envelope) bool {
	switch {
	case c.identity == nil || envelope.FromId == 0:
		return true
	case envelope.GroupId != c.identity.GroupId:
		return false
	case envelope.Generation != c.identity.Generation:
		c.handleOtherGeneration(envelope)
		return false
	case envelope.FromId < findMember(c.membership, envelope.FromName).GetId():
		if envelope.ProbeReply == nil {
			c.replyToProbe(envelope.FromAddress, 0)
		}
		return false
	}
	c.recordSender(envelope)
	return true
}

func (c *core) recordSender(envelope *replicapb.Envelope) {
	sender := c.peers[envelope.FromId]
	if !c.isActive(envelope.FromId) {
		sender.activeTick = c.tickCount
	}
	if envelope.Probe != nil {
		sender.probeTick = c.tickCount
		sender.appliedIndex = 0
		// The silence of a member that restarted says nothing about the network.
		if envelope.FromId == c.election.suspectedID {
			c.election.suspectedID = raft.None
		}
	}
	sender.name = envelope.FromName
	sender.address = envelope.FromAddress
	sender.lastHeardTick = c.tickCount
	sender.appliedIndex = max(sender.appliedIndex, envelope.AppliedIndex)
	if envelope.Last != nil {
		sender.last = decodePosition(envelope.Last)
	}
	if envelope.StallPercent != nil || envelope.Probe != nil {
		sender.stallPercent, sender.coreCount = envelope.StallPercent, envelope.CoreCount
	}
	c.peers[envelope.FromId] = sender
}

// updateMember runs on the leader for each probe. It publishes a member's address
// and metadata, or gives an empty process a new ID in the place of an inactive one.
func (c *core) updateMember(envelope *replicapb.Envelope) {
	probe := envelope.Probe
	member := findMember(c.membership, envelope.FromName)
	if !c.leadership.view.IsLeader || member == nil || c.checkSharedKeys(c.membership, member.Name, probe.Metadata) != nil {
		return
	}
	updated := proto.CloneOf(member)
	updated.Address = envelope.FromAddress
	updated.Metadata = inheritMetadata(member, probe.Metadata)
	switch {
	case envelope.FromId == member.Id && !isPublished(member, updated.Address, updated.Metadata):
	case envelope.FromId == 0 && probe.Incarnation != member.Incarnation && c.isReplaceable(member):
		for _, other := range c.membership.Members {
			updated.Id = max(updated.Id, other.Id+1)
		}
		updated.IsVoter = false
		updated.Incarnation = probe.Incarnation
	default:
		return
	}
	c.proposeMember(updated)
}

// isReplaceable keeps a second process of the same name from displacing a live
// member, and keeps the voters a majority of the members.
func (c *core) isReplaceable(member *replicapb.Member) bool {
	if c.isActive(member.Id) || c.tickCount-max(c.leadership.changeTick, c.leadership.membershipTick) < activeTicks {
		return false
	}
	return !member.IsVoter || len(buildConfState(c.membership).Voters)-1 > len(c.membership.Members)/2
}

// promoteLearner promotes a learner that has reached the commit index of the previous call.
func (c *core) promoteLearner() {
	requiredIndex := c.leadership.promotionIndex
	c.leadership.promotionIndex = c.log.hardState.commit
	if !c.leadership.view.IsLeader {
		return
	}
	var name string
	c.visitActiveFollowers(func(id uint64, progress tracker.Progress) {
		if progress.IsLearner && progress.Match > 0 && progress.Match >= requiredIndex {
			name = c.findPeer(id).name
		}
	})
	if member := proto.CloneOf(findMember(c.membership, name)); member != nil {
		member.IsVoter = true
		c.proposeMember(member)
	}
}

// proposeMember proposes the whole membership with one member changed. Raft turns
// the proposal into an empty entry while an earlier one is unapplied, so each
// membership differs from its predecessor in at most one voter. Callers retry.
func (c *core) proposeMember(updated *replicapb.Member) {
	membership := proto.CloneOf(c.membership)
	for i, member := range membership.Members {
		if member.Name == updated.Name {
			membership.Members[i] = updated
		}
	}
	_ = c.raft.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: mustMarshal(membership)})
}

func (c *core) applyMembership(membership *replicapb.Membership) {
	previousMembers := c.membership.Members
	c.membership = membership
	c.leadership.membershipTick = c.tickCount
	applyChange := func(changeType raftpb.ConfChangeType, id uint64) {
		c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id})
	}
	for i, member := range membership.Members {
		switch previous := previousMembers[i]; {
		case member.Id != previous.Id:
			c.logger.Info("replaced a member", "member", member.Name, "retired_id", previous.Id, "id", member.Id)
			applyChange(raftpb.ConfChangeRemoveNode, previous.Id)
			applyChange(raftpb.ConfChangeAddLearnerNode, member.Id)
		case member.IsVoter && !previous.IsVoter:
			c.logger.Info("promoted a member", "member", member.Name, "id", member.Id)
			applyChange(raftpb.ConfChangeAddNode, member.Id)
		}
	}
}
