package replica

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// simulatedTransfer is one snapshot on its way. Any fault can come between two of its steps.
type simulatedTransfer struct {
	sender   *process
	envelope *replicapb.Envelope
	// whole is the sender's state as one chunk, and reader the same or nil once the transfer has ended.
	whole  *replicapb.Chunk
	reader *differenceReader
	// err is what the sender learns.
	err error
}

func (p *process) sendSnapshot(message outgoing, envelope *replicapb.Envelope) {
	s := p.s
	state, err := p.disk.newStateReader()
	s.check(err)
	p.readers[state] = true
	t := &simulatedTransfer{sender: p, envelope: envelope, reader: &differenceReader{stateReader: state}, err: errors.New("timeout")}
	s.check(p.disk.exportState(envelope, func(only *replicapb.Chunk) error { t.whole = only; return nil }))
	p.schedule(200*time.Millisecond+s.drawDuration(time.Second), func() {
		delete(p.readers, state)
		state.close()
		t.reader = nil
		p.step(func(c *core) { c.handleSnapshotSent(message.message, t.err) })
	})
	s.transmit(p.host, message.address, t.start)
}

func (t *simulatedTransfer) start(receiver *process) {
	s := receiver.s
	decoded, err := decodeMessage(t.envelope)
	s.check(err)
	if receiver.isStaging || !receiver.core.isRecipient(t.envelope, decoded) {
		return
	}
	var isReused bool
	if receiver.step(func(c *core) { isReused = c.reuseSnapshot(t.envelope, decoded) }); isReused {
		s.statistics["reused snapshots"]++
		t.err = nil
		return
	}
	receiver.isStaging = true
	// One transfer in four has a member of release 94e35a2e at either end.
	if s.random.IntN(4) > 0 {
		writer, err := receiver.disk.newDifferenceWriter(s.limits.rangeBytes)
		if !errors.Is(err, errEmptyBase) {
			s.check(err)
			receiver.writer = writer
			t.continueDifference(receiver, writer)
			return
		}
	}
	snapshot, err := receiver.disk.stageSnapshot(t.whole, nil)
	s.check(err)
	t.install(receiver, snapshot)
}

// continueDifference compares a random number of ranges.
func (t *simulatedTransfer) continueDifference(receiver *process, writer *differenceWriter) {
	s := receiver.s
	if t.reader == nil || t.sender.host.process != t.sender {
		s.statistics["abandoned transfers"]++
		receiver.abandonDifference()
		s.check(receiver.disk.removeSnapshot())
		receiver.isStaging = false
		return
	}
	for count := s.random.IntN(100); count > 0 && !writer.isComplete(); count-- {
		digest, err := writer.computeNextDigest()
		s.check(err)
		s.check(t.reader.answerDigest(digest, func(chunk *replicapb.Chunk) error {
			if chunk.IsEqual {
				s.statistics["equal ranges"]++
			}
			return writer.addChunk(proto.CloneOf(chunk))
		}))
	}
	if !writer.isComplete() {
		s.trigger(receiver.host)
		receiver.schedule(s.drawDuration(30*time.Millisecond), func() { t.continueDifference(receiver, writer) })
		return
	}
	receiver.writer = nil
	snapshot, err := writer.finish(nil)
	s.check(err)
	t.install(receiver, snapshot)
}

// abandonDifference closes the open table, whose writer has a goroutine, and leaves the staged files.
func (p *process) abandonDifference() {
	if p.writer != nil {
		_, _ = p.writer.finish(errors.New("abandoned")) // It returns that error.
		p.writer = nil
	}
}

// install waits behind the entries that the receiver has yet to apply.
func (t *simulatedTransfer) install(receiver *process, snapshot *stagedSnapshot) {
	s := receiver.s
	receiver.applierJobs = append(receiver.applierJobs, func() func(*core) {
		if s.defect == skipBaseCheck && snapshot.baseIndex != 0 {
			snapshot.baseIndex = receiver.applier.applied.Position.Index
		}
		err := receiver.applier.install(receiver.disk.ctx, snapshot)
		s.check(receiver.disk.removeSnapshot())
		if errors.Is(err, errBaseChanged) {
			s.statistics["changed bases"]++
			return func(*core) { receiver.isStaging = false }
		}
		s.check(err)
		s.statistics["snapshots"]++
		if snapshot.baseIndex != 0 {
			s.statistics["differences"]++
		}
		s.trigger(receiver.host)
		return func(c *core) {
			receiver.isStaging = false
			t.err = nil
			decoded, err := decodeMessage(t.envelope)
			s.check(err)
			c.handleInstalled(t.envelope, decoded, snapshot.applied)
		}
	})
	receiver.runApplier()
}
