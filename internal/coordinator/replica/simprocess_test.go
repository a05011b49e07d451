package replica

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

const (
	simulatedPath = "/data"
	// simulatedSegmentBytes holds two syncs, each of which is padded.
	simulatedSegmentBytes = 8 << 10
)

// host is a simulated machine: an address, a disk, and at most one process.
type host struct {
	Member
	fs *vfs.MemFS
	// hasIdentity is set if fs is undamaged, and has had an identity.
	hasIdentity bool
	// images are earlier contents of fs.
	images []diskImage
	// appliedMembership is the newest one whose commit is durable in fs.
	appliedMembership *replicapb.Membership
	// process is nil while the host is down.
	process                *process
	writeDelay, applyDelay time.Duration
}

type diskImage struct {
	fs *vfs.MemFS
	id uint64
}

// process drives the production core, disk and applier in virtual time, as Node
// does in real time.
type process struct {
	s         *simulation
	host      *host
	directory *directory
	disk      *disk
	applier   applier
	machine   *checkedMachine
	core      *core

	pausedUntil time.Duration
	syncedTerm  uint64
	writes      []*logWrite
	// applierJobs run one at a time. Each returns the event that reports its end.
	applierJobs                      []func() func(*core)
	isWriting, isApplying, isStaging bool
	// readers and writer, which may be nil, are the open ends of transfers. They must be closed before the disk.
	readers map[stateReader]bool
	writer  *differenceWriter
	// The process's clock is zero at startTime, and runs at clockRate.
	startTime time.Duration
	clockRate float64
}

func (s *simulation) start(h *host) {
	if h.process != nil {
		return
	}
	s.trace("start %s", h.Address)
	p := &process{s: s, host: h, machine: &checkedMachine{s: s, host: h}, readers: map[stateReader]bool{}}
	logger := slog.New(slog.DiscardHandler)
	var err error
	p.directory, err = lockDirectory(s.defect.wrapDisk(h.fs), simulatedPath, logger)
	s.check(err)
	p.directory.segmentBytes = simulatedSegmentBytes
	var stored storedState
	p.disk, stored, err = p.directory.openOrReset()
	s.check(err)
	if stored.identity == nil && h.hasIdentity && s.defect != skipSync {
		s.check(p.disk.close())
		failf("lost data: %s has set aside a disk that no fault has damaged", h.Address)
	}
	h.process = p
	p.applier = newApplier(p.disk, p.machine, stored.applied)
	s.check(p.machine.Restore(p.disk.state))
	config := Config{Self: h.Member, Seeds: s.seeds, RankCommand: rankSerial, Logger: logger}
	p.core = newCore(config, stored, s.random.Uint64()|1, s.limits)
	p.core.leaderPreference = s.leaderPreference
	p.startTime = s.now
	p.clockRate = 0.9 + 0.2*s.random.Float64()
	p.scheduleCheckpoint()
	p.step(func(*core) {})
}

// kill ends the process. Unsynced writes of the log survive.
func (s *simulation) kill(h *host) {
	if p := h.process; p != nil {
		s.trace("stop %s", h.Address)
		h.process = nil
		for reader := range p.readers {
			reader.close()
		}
		p.abandonDifference()
		s.check(errors.Join(p.disk.close(), p.directory.lock.Close()))
	}
}

// cutPower ends the process and drops every unsynced write.
func (s *simulation) cutPower(h *host) {
	s.trace("cut power of %s", h.Address)
	synced := h.fs.CrashClone(vfs.CrashCloneCfg{})
	s.kill(h)
	h.fs = synced
}

// schedule runs action after delay and after any pause, unless the process has ended.
func (p *process) schedule(delay time.Duration, action func()) {
	p.s.schedule(delay, func() {
		switch {
		case p.host.process != p:
		case p.s.now < p.pausedUntil:
			p.schedule(p.pausedUntil-p.s.now, action)
		default:
			action()
		}
	})
}

func (p *process) scheduleCheckpoint() {
	if p.s.checkpointTicks > 0 {
		p.schedule(time.Duration(p.s.checkpointTicks)*tickInterval, func() {
			p.scheduleCheckpoint()
			p.step((*core).requestCheckpoint)
		})
	}
}

// scheduleWakeup replaces the process's timer.
func (p *process) scheduleWakeup(now time.Duration) {
	previous := p.core.clock.wakeupTime
	if expected := p.core.scheduleWakeup(); expected != previous {
		p.schedule(time.Duration(float64(expected-now)/p.clockRate)+time.Microsecond, func() {
			if p.core.clock.wakeupTime == expected {
				p.s.statistics["wake-ups"]++
				p.step(func(*core) {})
			}
		})
	}
}

func (p *process) step(event func(*core)) {
	s := p.s
	wasRunning := p.core.raft != nil
	now := time.Duration(float64(s.now-p.startTime) * p.clockRate)
	p.core.advanceClock(now)
	event(p.core)
	output := p.core.takeOutput()
	if output.err != nil {
		if !errors.Is(output.err, ErrReopen) {
			s.check(output.err)
		}
		s.statistics["retirements"]++
		p.host.hasIdentity = false
		s.check(p.directory.markForDiscard(output.err))
		s.kill(p.host)
		s.start(p.host)
		return
	}
	p.scheduleWakeup(now)
	s.checker.observeCore(p.core)
	if !wasRunning && p.core.raft != nil {
		s.trigger(p.host)
	}
	for _, message := range output.messages {
		p.send(message)
	}
	p.writes = append(p.writes, output.writes...)
	for _, entry := range output.applies {
		p.applierJobs = append(p.applierJobs, func() func(*core) {
			outcome, err := p.applier.apply(entry)
			s.check(err)
			s.checker.observeEntry(entry, s.commandCount)
			return func(c *core) { c.handleApplied(entry, outcome) }
		})
	}
	if output.compactIndex != 0 {
		p.schedule(s.drawDuration(4*p.host.writeDelay), func() {
			s.statistics["compactions"]++
			p.checkpoint()
			p.step(func(c *core) { c.handleFlushed(output.compactIndex) })
		})
	}
	p.runWriter()
	p.runApplier()
}

// checkpoint is disk.checkpoint with statistics.
func (p *process) checkpoint() {
	s := p.s
	previousBytes, _ := p.disk.segments.Measure()
	s.check(p.disk.checkpoint(p.disk.ctx))
	if fileBytes, _ := p.disk.segments.Measure(); fileBytes < previousBytes {
		s.statistics["segment deletions"]++
	}
}

// runWriter leaves room for a crash both before and after each write.
func (p *process) runWriter() {
	if p.isWriting || len(p.writes) == 0 {
		return
	}
	writes := p.writes
	p.writes = nil
	p.isWriting = true
	p.schedule(p.s.drawDuration(p.host.writeDelay), func() {
		p.s.check(p.disk.log.write(writes...))
		p.host.hasIdentity = p.host.hasIdentity || slices.ContainsFunc(writes, func(write *logWrite) bool { return len(write.entries) > 0 })
		p.syncedTerm = writes[len(writes)-1].hardState.term
		p.schedule(p.s.drawDuration(time.Millisecond), func() {
			p.isWriting = false
			p.step(func(c *core) {
				for _, write := range writes {
					c.handleWritten(write)
				}
			})
		})
	})
}

func (p *process) runApplier() {
	if p.isApplying || len(p.applierJobs) == 0 {
		return
	}
	job := p.applierJobs[0]
	p.applierJobs = p.applierJobs[1:]
	p.isApplying = true
	p.schedule(p.s.drawDuration(p.host.applyDelay), func() {
		event := job()
		p.schedule(p.s.drawDuration(p.host.applyDelay/4), func() {
			p.isApplying = false
			p.step(event)
		})
	})
}

func (p *process) send(message outgoing) {
	s := p.s
	envelope, err := encodeMessage(p.disk.log, message)
	if err != nil {
		return
	}
	if s.isDropped != nil && s.isDropped(p.host, message) {
		// Like Node.sendSnapshot, report the end of every transfer.
		if message.message.GetType() == raftpb.MsgSnap {
			p.schedule(snapshotBackoff, func() {
				p.step(func(c *core) { c.handleSnapshotSent(message.message, errors.New("dropped")) })
			})
		}
		return
	}
	s.defect.editEnvelope(envelope)
	switch message.message.GetType() {
	case raftpb.MsgSnap:
		p.schedule(s.drawDuration(50*time.Millisecond), func() { p.sendSnapshot(message, envelope) })
		return
	case raftpb.MsgVote:
		if term := message.message.GetTerm(); term > p.syncedTerm {
			failf("%s requests votes in term %d, but has synced only term %d", p.host.Address, term, p.syncedTerm)
		}
		s.trigger(p.host)
	case raftpb.MsgVoteResp:
		if vote := message.message; !vote.GetReject() {
			s.checker.observeVote(vote.GetFrom(), vote.GetTerm(), vote.GetTo())
			s.trigger(p.host)
		}
	}
	data := mustMarshal(envelope)
	copyCount := 1
	// TCP never duplicates, and a duplicate proposal would be applied twice.
	if message.message.GetType() != raftpb.MsgProp && s.random.Float64() < s.lossProbability/4 {
		copyCount++
	}
	for range copyCount {
		s.transmit(p.host, message.address, func(receiver *process) {
			received := &replicapb.Envelope{}
			s.check(proto.Unmarshal(data, received))
			decoded, err := decodeMessage(received)
			s.check(err)
			s.defect.editMessage(decoded)
			receiver.step(func(c *core) { c.receive(received, decoded) })
		})
	}
}
