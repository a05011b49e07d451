package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// appliedKey holds the AppliedState in the state database. It sorts before the
// state machine's keys, which start at firstMachineKey. Every key is from firstKey up to keyLimit, exclusive.
var (
	appliedKey                          = []byte("\x00applied")
	firstKey, firstMachineKey, keyLimit = []byte{0}, []byte{1}, []byte{0xff}
)

// errBaseChanged ends a transfer, and not the member. The leader starts another.
var errBaseChanged = errors.New("the receiver has applied entries since it sent the digests of its state")

// applyOutcome is the result of one entry. It is zero unless a command was applied.
type applyOutcome struct {
	id     requestID
	result any
}

// applier is the only writer of the state database, and the only caller of the
// state machine. It is not safe for concurrent use.
type applier struct {
	disk    *disk
	machine StateMachine
	applied *replicapb.AppliedState
}

// newApplier connects machine to d. It must precede machine.Restore, and any write of the log.
func newApplier(d *disk, machine StateMachine, applied *replicapb.AppliedState) applier {
	if machine, usesSegments := machine.(SegmentMachine); usesSegments {
		machine.UseSegments(d.segments)
		d.log.classifyCommand = machine.ClassifyCommand
	}
	if splitter, isSplitter := machine.(TableSplitter); isSplitter {
		d.findMachineTableEnd.Store(new(splitter.FindTableEnd))
	}
	return applier{d, machine, applied}
}

// apply skips an entry that an installed snapshot includes.
func (a *applier) apply(entry *raftpb.Entry) (applyOutcome, error) {
	if entry.GetIndex() <= a.applied.GetPosition().GetIndex() {
		return applyOutcome{}, nil
	}
	data, err := a.disk.log.loadData(entry)
	if err != nil {
		return applyOutcome{}, err
	}
	batch := a.disk.state.NewBatch(retainBatchBuffer)
	defer batch.Close()
	var outcome applyOutcome
	membership := decodeMembership(entry)
	isCommand := membership == nil && len(data) >= requestIDBytes
	if isCommand {
		var command []byte
		command, outcome.id = splitEntryData(data)
		if outcome.result, err = a.applyCommand(entry, command, batch); err != nil {
			return applyOutcome{}, fmt.Errorf("apply log entry %d: %w", entry.GetIndex(), err)
		}
	}
	a.applied = &replicapb.AppliedState{
		Position:   position{entry.GetTerm(), entry.GetIndex()}.encode(),
		Membership: selectNewest(a.applied.GetMembership(), membership),
	}
	if err := commitState(batch, a.applied); err != nil {
		return applyOutcome{}, fmt.Errorf("commit log entry %d: %w", entry.GetIndex(), err)
	}
	if isCommand {
		a.machine.Publish(outcome.result)
	}
	return outcome, nil
}

func (a *applier) applyCommand(entry *raftpb.Entry, data []byte, batch *pebble.Batch) (any, error) {
	machine, usesSegments := a.machine.(SegmentMachine)
	if !usesSegments {
		return a.machine.Apply(data, batch)
	}
	// Raft hands an entry over only once this member has synced it.
	location, isInSegment, err := a.disk.log.findLocation(entry)
	if err != nil {
		return nil, err
	}
	command := segment.Command{Data: data}
	if isInSegment {
		command = a.disk.segments.NewCommand(entry.GetIndex(), location, data)
	}
	return machine.ApplyCommand(command, batch)
}

// commitState does not sync: the log is the state database's write-ahead log.
func commitState(batch *pebble.Batch, applied *replicapb.AppliedState) error {
	if err := batch.Set(appliedKey, mustMarshal(applied), nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// checkBase fails if a difference from the state at baseIndex no longer applies. A baseIndex of 0 stands for any state.
func (a *applier) checkBase(baseIndex uint64) error {
	if index := a.applied.GetPosition().GetIndex(); baseIndex != 0 && baseIndex != index {
		return fmt.Errorf("%w: its index was %d, and is %d", errBaseChanged, baseIndex, index)
	}
	return nil
}

// install replaces the state with snapshot, unless the state is already as new. errBaseChanged leaves it unchanged.
func (a *applier) install(ctx context.Context, snapshot *stagedSnapshot) error {
	if snapshot.applied.Position.GetIndex() <= a.applied.GetPosition().GetIndex() {
		return nil
	}
	if err := a.checkBase(snapshot.baseIndex); err != nil {
		return err
	}
	if err := a.disk.ingest(ctx, snapshot); err != nil {
		return err
	}
	a.applied = snapshot.applied
	if err := a.machine.Restore(a.disk.state); err != nil {
		return fmt.Errorf("restore the state machine from a snapshot: %w", err)
	}
	return nil
}
