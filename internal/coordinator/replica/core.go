package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

const (
	tickInterval = 25 * time.Millisecond
	probeTicks   = 4
	// waitingLogTicks separates the warnings of a member that cannot start Raft.
	waitingLogTicks = 400
	// A peer is active if it sent anything within activeTicks.
	activeTicks = 40
)

// limits holds the sizes that tests scale down.
type limits struct {
	// messageBytes is the size above which entries are split over several messages.
	messageBytes int
	// pendingBytes limits this member's proposals that are not applied yet.
	pendingBytes int
	// cacheBytes of the newest entries stay in memory.
	cacheBytes int
	// retainedBytes of applied entries stay on disk while a member lacks them, so
	// that a member that was down for a few minutes needs no snapshot.
	retainedBytes int
	// rangeBytes of keys and values share a digest when two states are compared.
	rangeBytes int
	// segmentBytes, unless 0, replaces defaultSegmentBytes.
	segmentBytes int64
}

var defaultLimits = limits{
	messageBytes: 1 << 20, pendingBytes: 128 << 20, cacheBytes: 64 << 20, retainedBytes: 1 << 30, rangeBytes: 128 << 10,
}

// outgoing is a message for the transport. The core leaves the Raft message
// unencoded, because its entries may have to be read from disk.
type outgoing struct {
	address  string
	envelope *replicapb.Envelope
	message  *raftpb.Message
}

// output is the I/O that the core requests. Writes are executed in order and so are
// applies; each kind may be delayed without limit. Messages may be lost or reordered.
type output struct {
	messages []outgoing
	writes   []*logWrite
	applies  []*raftpb.Entry
	// compactIndex, if not zero, requests a flush of the state and then handleFlushed.
	compactIndex uint64
	// err stops the member.
	err error
}

// peer is a member that has sent a message. Each field that ends in Tick is a value of core.tickCount.
type peer struct {
	name, address string
	// The peer has been active from activeTick to lastHeardTick.
	activeTick, lastHeardTick uint64
	// probeTick is the time of its last probe, which indicates a restart, and lastResponseTick that of
	// its last response to a heartbeat or an append.
	probeTick, lastResponseTick uint64
	// appliedIndex and last, the last log entry, are known only to a leader.
	appliedIndex uint64
	last         position
	// stallPercent is from its last heartbeat or response to one. It is nil for a member of release 94e35a2e.
	stallPercent *uint32
	// coreCount is from its last response to a heartbeat, or 0.
	coreCount uint32
}

// core is one member's protocol logic. It has no goroutine, clock or I/O: the
// caller passes in an event, then executes the result of takeOutput.
type core struct {
	self              Member
	sharedKeys, seeds []string
	incarnation       uint64
	limits            limits
	logger            *slog.Logger
	rankCommand       func([]byte) uint64
	isStateInactive   func() bool
	leaderPreference  []string

	// identity is nil until an empty member has been admitted.
	identity *replicapb.Identity
	log      *logIndex
	// raft is nil until the member has been admitted or has probed the others.
	raft *raft.RawNode
	// applied and membership are what Raft knows of the state, which may be further ahead.
	applied    position
	membership *replicapb.Membership
	// rejectedSnapshot, unless nil, has been installed from a sender that no longer led.
	rejectedSnapshot *replicapb.AppliedState
	// peers holds the senders seen so far, by Raft ID.
	peers     map[uint64]peer
	tickCount uint64
	// queuedAppends wait for releaseAppends.
	queuedAppends []*raftpb.Message
	// replicatedIndex is the last result of findReplicatedIndex on a leader.
	replicatedIndex uint64
	// isFlushing is set while an output.compactIndex is unanswered.
	isFlushing bool

	clock       clock
	election    election
	probing     probing
	generations generations
	leadership  leadership
	progress    progressTimers
	stalls      stalls
	proposals   proposals
	reads       reads
	output      output
}

func newCore(config Config, stored storedState, incarnation uint64, limits limits) *core {
	if config.IsInactive == nil {
		config.IsInactive = func() bool { return false }
	}
	return &core{
		self:        config.Self,
		sharedKeys:  config.SharedKeys,
		seeds:       config.Seeds,
		incarnation: incarnation,
		limits:      limits,
		logger:      config.Logger,
		rankCommand: config.RankCommand,
		election:    election{random: rand.New(rand.NewPCG(incarnation, 0))},
		identity:    stored.identity,
		log:         stored.log,
		applied:     decodePosition(stored.applied.GetPosition()),
		membership:  stored.applied.GetMembership(),
		peers:       map[uint64]peer{},
		probing:     probing{replies: map[probeSource]*replicapb.ProbeReply{}},
		generations: generations{established: map[string]establishedMember{}, firstHeardTicks: map[uint64]uint64{}},
		proposals:   proposals{pending: map[uint64]*proposal{}},

		isStateInactive: config.IsInactive,
	}
}

func (c *core) id() uint64 { return c.identity.GetId() }

func (c *core) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                       c.id(),
		ElectionTick:             2, // Raft is never ticked; see election.go.
		HeartbeatTick:            1,
		Storage:                  raftStorage{c.log, c},
		Applied:                  c.applied.index,
		AsyncStorageWrites:       true,
		MaxSizePerMsg:            uint64(c.limits.messageBytes),
		MaxCommittedSizePerReady: 32 * uint64(c.limits.messageBytes),
		MaxInflightMsgs:          maxInflightMessages,
		MaxInflightBytes:         64 * uint64(c.limits.messageBytes),
		CheckQuorum:              true,
		PreVote:                  true,
		StepDownOnRemoval:        true,
		Logger:                   libraryLogger{c.logger},
	})
	c.raft = node
	if c.fail(err); err == nil {
		c.scheduleCampaign(raft.None)
	}
}

// fail stops the member if err is not nil.
func (c *core) fail(err error) {
	if c.output.err == nil {
		c.output.err = err
	}
}

// tick advances the clock by tickInterval.
func (c *core) tick() {
	if c.tickCount%probeTicks == 0 {
		c.probePeers()
		c.promoteLearner()
	}
	c.tickCount++
	c.expireProposals()
	c.expireReads()
	if c.raft != nil {
		c.tickLeadership()
		c.tickProgress()
		c.tickElection()
		c.requestEarlyCheckpoint()
		c.requestCompaction()
	} else if c.tickCount%waitingLogTicks == 0 {
		c.logWaiting()
	}
}

// receive handles an envelope from a peer. message is its decoded Raft message, or nil.
func (c *core) receive(envelope *replicapb.Envelope, message *raftpb.Message) {
	c.recordGeneration(envelope)
	if !c.admitSender(envelope) {
		return
	}
	switch {
	case envelope.Probe != nil:
		c.adoptTerm(envelope.Probe.FenceTerm)
		c.replyToProbe(envelope.FromAddress, envelope.Probe.Incarnation)
		c.updateMember(envelope)
	case envelope.ProbeReply != nil:
		c.handleProbeReply(envelope)
	case envelope.RolledBackTerm != 0:
		c.handleRollback(envelope)
	case c.isRecipient(envelope, message):
		c.step(envelope, message)
	}
}

// isRecipient reports whether Raft is running under the ID that message is addressed to.
func (c *core) isRecipient(envelope *replicapb.Envelope, message *raftpb.Message) bool {
	return c.raft != nil && message.GetTo() == c.id() &&
		envelope.GroupId == c.identity.GroupId && envelope.Generation == c.identity.Generation
}

func (c *core) step(envelope *replicapb.Envelope, message *raftpb.Message) {
	c.recordContact(message)
	switch message.GetType() {
	case raftpb.MsgPreVote:
		c.stepPreVote(message)
		return
	case raftpb.MsgPreVoteResp:
		if c.election.isYielding && !message.GetReject() {
			return
		}
	case raftpb.MsgVote:
		if c.isBelowFloor(message) {
			return
		}
		// The candidate's term deposes the leader in any case, so ignoring it would only prolong the election.
		c.stepTerm(message.GetTerm())
	case raftpb.MsgHeartbeat:
		c.checkHeartbeat(envelope, message)
		c.replicatedIndex = envelope.ReplicatedIndex
		c.progress.leaderCommitIndex = envelope.CommitIndex
		c.election.leaderSilence = uint64(envelope.SilenceMilliseconds) / uint64(tickInterval.Milliseconds())
	case raftpb.MsgReadIndex:
		if !c.leadership.view.IsLeader {
			return // See advanceReads.
		}
		if c.formsQuorumWith(message.GetFrom()) && len(message.Entries) == 1 {
			c.confirmRead(message)
			return
		}
	}
	// The errors report messages that Raft dropped, which their senders time out.
	_ = c.raft.Step(message)
}

// handleInstalled tells Raft of a snapshot that is already durable in the state.
// If Raft rejects it, the state stays ahead and skips the entries that it includes.
func (c *core) handleInstalled(envelope *replicapb.Envelope, message *raftpb.Message, state *replicapb.AppliedState) {
	c.failProposals()
	// A sender that was deposed before it read its state sends entries of a later term.
	if at := decodePosition(state.Position); at.term <= message.GetTerm() {
		message.Snapshot = buildSnapshot(at, state.Membership)
		c.receive(envelope, message)
	}
	if c.rejectedSnapshot = nil; c.raft != nil && c.raft.BasicStatus().GetCommit() < state.Position.GetIndex() {
		c.rejectedSnapshot = state
	}
}

// reuseSnapshot answers a MsgSnap with c.rejectedSnapshot, and reports whether it has. A transfer would
// take time in proportion to the store, and so might end after the next election again.
func (c *core) reuseSnapshot(envelope *replicapb.Envelope, message *raftpb.Message) bool {
	// The reply counts as this member's progress, so the sender must have applied that index itself.
	index := c.rejectedSnapshot.GetPosition().GetIndex()
	if index <= c.raft.BasicStatus().GetCommit() || index > message.GetSnapshot().GetMetadata().GetIndex() {
		return false
	}
	// Raft can also reject the present leader's message, as when the state's membership lacks this member.
	if c.handleInstalled(envelope, message, c.rejectedSnapshot); message.GetTerm() == c.raft.BasicStatus().GetTerm() {
		c.rejectedSnapshot = nil
	}
	return true
}

// handleSnapshotSent ends the transfer that a MsgSnap requested.
func (c *core) handleSnapshotSent(message *raftpb.Message, err error) {
	status := raft.SnapshotFinish
	if err != nil {
		status = raft.SnapshotFailure
	}
	if message.GetTerm() == c.log.hardState.term {
		c.raft.ReportSnapshot(message.GetTo(), status)
	}
}

// handleWritten releases the messages that were waiting for write.
func (c *core) handleWritten(write *logWrite) {
	c.leadership.recordWritten(write)
	c.deliverResponses(write.responses)
}

func (c *core) deliverResponses(responses []*raftpb.Message) {
	for _, message := range responses {
		if message.GetTo() == c.id() {
			_ = c.raft.Step(message) // Fails only if this member was removed.
		} else {
			c.sendRaft(message)
		}
	}
}

// handleApplied reports the outcome of one entry of output.applies.
func (c *core) handleApplied(entry *raftpb.Entry, outcome applyOutcome) {
	if membership := decodeMembership(entry); membership.GetIndex() > c.membership.GetIndex() {
		c.applyMembership(membership)
	}
	if entry.GetIndex() > c.applied.index {
		c.applied = position{entry.GetTerm(), entry.GetIndex()}
	}
	_ = c.raft.Step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{entry},
	})
	c.finishProposal(outcome)
}

func mustMarshal(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return data
}
