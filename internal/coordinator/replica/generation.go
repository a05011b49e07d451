package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file holds what a member does about another generation of its group. A restore or a
// forced recovery starts a generation, but so does a restore drill next to the live group.
// A member therefore adopts a newer generation only if that is active and replies to its own probe,
// if its own generation has never worked beside that active one, and if its own has stopped working:
//
//   - Either it has had no leader since it started, and no other member has replied that it has.
//   - Or it has had no leader for leaderlessTicks, and a majority has joined the newer generation.
//
// journal/restore-drill.md gives the alternatives.

const (
	// leaderlessTicks without a leader outlast any election of a working group.
	leaderlessTicks = 400
	// A member that has a leader outlivedTicks after it first heard of a newer generation had a quorum after that.
	outlivedTicks = 3 * maxElectionTicks
	// supersededText is in the stored reason for which a member adopts a newer generation, in every release.
	supersededText = "supersedes generation"
)

// generations is what this process has learned of other generations since it started.
type generations struct {
	// newerReply is the last reply to this process's probe from a newer generation, or nil.
	newerReply     *replicapb.Envelope
	newerReplyTick uint64
	// firstHeardTicks holds, by newer generation, when its first message arrived.
	firstHeardTicks map[uint64]uint64
	// established holds, by address, each member that has had a leader.
	established map[string]establishedMember
	// nextLogTick limits the rate of log messages.
	nextLogTick uint64
}

type establishedMember struct {
	name                  string
	generation, replyTick uint64
}

// isEstablished reports whether this member has had a leader since it started.
func (c *core) isEstablished() bool { return c.leadership.leaderTick > 0 }

// recordGeneration updates c.generations if envelope replies to this process's probe.
func (c *core) recordGeneration(envelope *replicapb.Envelope) {
	g := &c.generations
	reply := envelope.ProbeReply
	if c.identity == nil || reply == nil || reply.Incarnation != c.incarnation || envelope.FromId != 0 && envelope.GroupId != c.identity.GroupId {
		return
	}
	// A member of an older generation that merely restarts keeps its entry. Entries of older generations begin at the
	// activation, by which the operator has accepted the loss of their earlier work.
	_, isKnown := g.established[envelope.FromAddress]
	isOlder := envelope.FromId != 0 && envelope.Generation < c.identity.Generation
	isIgnored := isOlder && (envelope.IsInactive || c.mayBeInactive())
	if !isIgnored && (reply.IsEstablished || isKnown && isOlder) {
		g.established[envelope.FromAddress] = establishedMember{envelope.FromName, envelope.Generation, c.tickCount}
	} else {
		delete(g.established, envelope.FromAddress)
	}
	if envelope.Generation > c.identity.Generation && !envelope.IsInactive {
		g.newerReply = envelope
		g.newerReplyTick = c.tickCount
	}
}

// handleOtherGeneration answers a probe from another generation, and warns of that generation.
func (c *core) handleOtherGeneration(envelope *replicapb.Envelope) {
	if envelope.Probe != nil {
		c.replyToProbe(envelope.FromAddress, envelope.Probe.Incarnation)
	}
	isNewer := envelope.Generation > c.identity.Generation
	if isNewer && !envelope.IsInactive {
		c.recordNewerGeneration(envelope.Generation)
	}
	g := &c.generations
	if c.tickCount < g.nextLogTick {
		return
	}
	g.nextLogTick = c.tickCount + 6*waitingLogTicks
	message := "a member has data from before this member's restore or forced recovery"
	if isNewer {
		message = "a member was restored or forced, and this member keeps its own data"
	}
	c.logger.Warn(message+"; to keep the earlier data, replace the restored or forced member; "+
		"to discard it, stop the members that have it and run `sketchmon recover activate`",
		"member", envelope.FromName, "address", envelope.FromAddress)
}

// recordNewerGeneration stores that this generation works beside a newer, active one. What it acknowledges
// from then on is not among the losses that the operator accepted, so no restart may discard it.
func (c *core) recordNewerGeneration(generation uint64) {
	firstTick, isKnown := c.generations.firstHeardTicks[generation]
	if !isKnown {
		c.generations.firstHeardTicks[generation] = c.tickCount
	} else if c.tickCount-firstTick >= outlivedTicks && c.leadership.leaderID != raft.None && !slices.Contains(c.identity.OutlivedGenerations, generation) {
		c.identity = proto.CloneOf(c.identity)
		c.identity.OutlivedGenerations = append(c.identity.OutlivedGenerations, generation)
		c.write(&logWrite{identity: c.identity})
	}
}

// isLeaderless reports whether this member has had no leader for leaderlessTicks.
func (c *core) isLeaderless() bool {
	return c.leadership.leaderID == raft.None && c.tickCount-c.leadership.leaderTick >= leaderlessTicks
}

// hasGenerationStopped gives the other members activeTicks to reply to a probe. newer is the membership of the
// newer generation. Silence alone proves nothing to a running member, since a partition has the same effect.
func (c *core) hasGenerationStopped(newer *replicapb.Membership) bool {
	if c.isEstablished() {
		return c.isLeaderless() && len(buildConfState(newer).Voters) > len(newer.GetMembers())/2
	}
	for _, member := range c.generations.established {
		if member.generation == c.identity.Generation {
			return false
		}
	}
	return c.tickCount >= activeTicks
}

// adoptNewerGeneration stops this member with ErrReopen if the conditions above hold.
func (c *core) adoptNewerGeneration() {
	newer := c.generations.newerReply
	if newer != nil && c.tickCount-c.generations.newerReplyTick < activeTicks &&
		!slices.Contains(c.identity.OutlivedGenerations, newer.Generation) && c.hasGenerationStopped(newer.ProbeReply.Membership) {
		c.fail(fmt.Errorf("member %s belongs to generation %d, which %s %d: %w",
			newer.FromName, newer.Generation, supersededText, c.identity.Generation, ErrReopen))
	}
}
