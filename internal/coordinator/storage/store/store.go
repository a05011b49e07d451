// Package store is the replicated state machine of one shard: its copy of the catalog,
// the customer maps, the write-once summaries and the retention cutoff.
// docs/internals/formats/store.md specifies its commands and keys.
package store

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ErrNotFound indicates a value that was never stored, or was deleted.
var ErrNotFound = errors.New("not in the store")

// State is an immutable view of the store after some command.
type State struct {
	Catalog *catalog.Catalog
	// FeatureVersion is a version that every member of the shard supports.
	FeatureVersion int
	// Cutoff is the first epoch that is retained.
	Cutoff traffic.Epoch
	// LateCutoff is the first epoch that accepts summaries. Those before Cutoff are late, and only history counts them.
	LateCutoff traffic.Epoch
	// Feed indexes the stored summaries, from LateCutoff on.
	Feed feed.Feed
	// HighestEpoch is the highest epoch for which a summary was accepted, or -1.
	HighestEpoch traffic.Epoch
	// Recovery is nil unless the shard waits for its activation.
	Recovery *Recovery
	// Seal is the highest generation of the first shard whose activation this further shard has taken part in, or 0.
	Seal uint64
	// Retirement, unless empty, is why this generation has become a copy for good.
	Retirement string
	// PendingJoins holds the joins that this shard has seen and its catalog lacks, by ascending TokenHash.
	PendingJoins []catalog.Join
	// PendingAmendments holds the amendments that this shard has received and its catalog lacks.
	PendingAmendments catalog.Amendments
	amending          amendingEdges
	// Superseded is closed when a newer State is published.
	Superseded chan struct{}
}

// Result is the outcome of one command.
type Result struct {
	// Err is the reason for which the command was refused. It then changed nothing.
	Err error
	// Outcomes has an element for each summary of a command from EncodeSummaries.
	Outcomes []Outcome

	state *State
}

// Store implements replica.SegmentMachine. Its other methods are safe for concurrent use after Restore.
type Store struct {
	// ReportReadError, if set before any read, receives the error, or nil, of each read outside Apply and Restore.
	ReportReadError func(error)

	shard int
	db    atomic.Pointer[pebble.DB]
	// segments is nil if db has no reference.
	segments  *segment.Set
	published atomic.Pointer[State]
	// firstChange is the cache of FindPrunedEpoch.
	firstChange atomic.Pointer[firstChange]
	// applied is used by the state machine's methods only.
	applied *State
}

// New returns the store of the shard with the given number.
func New(shard int) *Store {
	return &Store{shard: shard}
}

// State returns the newest published state. The database holds everything that it lists,
// except what retention has deleted since.
func (s *Store) State() *State { return s.published.Load() }

func (s *Store) checkRead(err error) error {
	if s.ReportReadError != nil {
		s.ReportReadError(err)
	}
	return err
}

// Restore implements replica.StateMachine.
func (s *Store) Restore(db *pebble.DB) error {
	state := &State{HighestEpoch: -1}
	var err error
	if state.FeatureVersion, err = readFeatureVersion(db); err == nil {
		state.Catalog, err = replayChanges(db, math.MaxUint64)
	}
	if err != nil {
		return fmt.Errorf("restore the store of shard %d: %w", s.shard, err)
	}
	err = errors.Join(
		state.restoreIndexes(db),
		readPendingJoins(db, state),
		readPendingAmendments(db, state),
		state.amending.restore(db, s.shard),
		state.restoreFences(db),
	)
	if err == nil {
		state.Recovery, err = readRecovery(db, state)
	}
	if err != nil {
		return fmt.Errorf("restore the store of shard %d: %w", s.shard, err)
	}
	s.db.Store(db)
	s.applied = state
	s.Publish(Result{state: state})
	return nil
}

// Apply implements replica.StateMachine. The result is a Result.
func (s *Store) Apply(command []byte, batch *pebble.Batch) (any, error) {
	return s.ApplyCommand(segment.Command{Data: command}, batch)
}

// ApplyCommand implements replica.SegmentMachine.
func (s *Store) ApplyCommand(stored segment.Command, batch *pebble.Batch) (any, error) {
	guard, command := splitGuard(stored.Data)
	if len(command) == 0 {
		return Result{Err: errMalformedCommand}, nil
	}
	next := *s.applied
	update := &update{shard: s.shard, db: s.db.Load(), segments: s.segments, command: stored, batch: batch, guard: guard, state: &next}
	var err error
	switch kind, payload := command[0], command[1:]; kind {
	case commandSummaries:
		err = update.addSummaries(payload)
	case commandChanges:
		// In the logs of release b89c8a0, the other shards' copies have this kind too.
		err = update.applyChanges(payload, s.shard != catalog.FirstShard, 0)
	case commandCopiedChanges:
		err = update.applyChanges(payload, true, 0)
	case commandStagedChanges:
		err = update.applyStagedChanges(payload)
	case commandRollback:
		err = update.applyRollback(payload)
	case commandRecoveryEnd:
		err = update.endRecovery(payload)
	case commandSeal:
		err = update.applySeal(payload)
	case commandRetirement:
		err = update.applyRetirement(payload)
	case commandCustomerMapChunk:
		err = update.addCustomerMapChunk(payload)
	case commandStagedChunk:
		err = update.addStagedChunk(payload)
	case commandPendingJoin:
		err = update.addPendingJoin(payload)
	case commandPendingAmendment:
		err = update.addPendingAmendment(payload)
	case commandCutoff:
		err = update.advanceCutoff(payload)
	case commandBlob:
		err = update.replaceBlob(payload)
	case commandFirings:
		err = update.applyFirings(payload)
	case commandHistory:
		err = update.applyHistory(payload)
	case commandRows:
		err = update.applyRows(payload)
	case commandFeatureVersion:
		err = update.raiseFeatureVersion(payload)
	default:
		// Ignoring the command would make this replica differ from those that know it.
		err = fmt.Errorf("command kind %d is unknown: upgrade this coordinator", kind)
	}
	if err == nil && update.result.Err == nil {
		s.applied = &next
		update.result.state = &next
	}
	return update.result, err
}

// RankCommand is a replica.Config.RankCommand. It returns the lowest epoch whose summaries,
// roster, contract or schema command can change.
func RankCommand(command []byte) uint64 {
	rank := uint64(math.MaxUint64)
	switch command[0] {
	case commandSummaries:
		summaries, _ := decodeSummaries(command[1:]) // A malformed command changes nothing.
		for _, summary := range summaries {
			rank = min(rank, uint64(max(summary.Epoch, 0)))
		}
	case commandBlob, commandFirings, commandRows, commandHistory:
	default:
		rank = 0
	}
	return rank
}

// Publish implements replica.StateMachine.
func (s *Store) Publish(result any) {
	state := result.(Result).state
	if state == nil {
		return
	}
	state.Superseded = make(chan struct{})
	if previous := s.published.Swap(state); previous != nil {
		close(previous.Superseded)
	}
}

var errMalformedCommand = errors.New("malformed command")

// update is one command in progress. Its methods return an error only if the database fails.
type update struct {
	shard    int
	db       *pebble.DB
	segments *segment.Set
	command  segment.Command
	batch    *pebble.Batch
	// guard is the seal of GuardCommand, or 0.
	guard uint64
	// state is a shallow copy: a method clones what it modifies.
	state  *State
	result Result
}

// refuse records why the command has no effect. It must precede any write.
func (u *update) refuse(reason error) error {
	u.result.Err = reason
	return nil
}
