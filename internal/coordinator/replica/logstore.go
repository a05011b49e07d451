package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// The keys of the log database. An entry's key holds everything but its data, so
// the log is indexed at start without reading a value.
var (
	baseKey      = []byte("b")
	hardStateKey = []byte("h")
	identityKey  = []byte("i")
)

const (
	entryKeyPrefix = 'e'
	entryKeyBytes  = 18
	// entryInSegment is the type in the key of a normal entry whose value is a segment.Reference.
	entryInSegment raftpb.EntryType = 0x80
)

func encodeEntryKey(index, term uint64, entryType raftpb.EntryType) []byte {
	key := append(make([]byte, 0, entryKeyBytes), entryKeyPrefix)
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, index), term), byte(entryType))
}

// encodeIndexBound returns a key that separates the entries before index from the rest.
func encodeIndexBound(index uint64) []byte { return encodeEntryKey(index, 0, 0) }

// logWrite is one atomic change of the log, in the order of its fields.
type logWrite struct {
	identity  *replicapb.Identity
	hardState hardState
	// base, if not nil, deletes the entries up to it.
	base *position
	// truncateIndex, if not zero, deletes the entries from it on.
	truncateIndex uint64
	entries       []*raftpb.Entry
	// isVoteChanged reports a change of the term or the vote in hardState.
	isVoteChanged bool
	// responses may be delivered once this write and all earlier ones are durable.
	responses []*raftpb.Message
}

// needsSync is false for a write that only advances the commit index.
func (w *logWrite) needsSync() bool {
	return w.identity != nil || w.base != nil || len(w.entries) > 0 || w.isVoteChanged
}

// logStore is the durable log. write may run concurrently with loadData.
type logStore struct {
	db       *pebble.DB
	segments *segment.Set
	// classifyCommand, if not nil, is SegmentMachine.ClassifyCommand.
	classifyCommand func(command []byte) segment.Class
	// storeGeneration is called with that of each identity, once it is durable.
	storeGeneration func(generation uint64)
}

// write commits writes with at most one sync of the database, after those of the segments.
func (s logStore) write(writes ...*logWrite) error {
	batch := s.db.NewBatch(retainBatchBuffer)
	defer batch.Close()
	var base *position
	// The methods of a batch that is not indexed never fail.
	for _, write := range writes {
		if write.identity != nil {
			_ = batch.Set(identityKey, mustMarshal(write.identity), nil)
		}
		if write.base != nil {
			base = write.base
			_ = batch.Set(baseKey, mustMarshal(write.base.encode()), nil)
			_ = batch.DeleteRange(encodeIndexBound(0), encodeIndexBound(write.base.index+1), nil)
		}
		if write.truncateIndex != 0 {
			_ = batch.DeleteRange(encodeIndexBound(write.truncateIndex), encodeIndexBound(math.MaxUint64), nil)
		}
		for _, entry := range write.entries {
			if err := s.writeEntry(batch, entry); err != nil {
				return err
			}
		}
	}
	state := writes[len(writes)-1].hardState
	_ = batch.Set(hardStateKey, mustMarshal(&raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}), nil)
	if !slices.ContainsFunc(writes, (*logWrite).needsSync) {
		return batch.Commit(pebble.NoSync)
	}
	// In this order, a crash leaves no reference to bytes that it has lost, so such a reference shows corruption.
	if err := s.segments.Sync(); err != nil {
		return err
	}
	// Commit would treat a failed sync as fatal to the process; SyncWait returns it.
	if err := s.db.ApplyNoSyncWait(batch, pebble.Sync); err != nil {
		return err
	}
	err := batch.SyncWait()
	if err == nil && base != nil {
		s.segments.RecordCompaction(base.index)
	}
	for _, write := range writes {
		if err == nil && write.identity != nil {
			s.storeGeneration(write.identity.Generation)
		}
	}
	return err
}

func (s logStore) writeEntry(batch *pebble.Batch, entry *raftpb.Entry) error {
	class := segment.Inline
	if command, _ := splitEntryData(entry.Data); s.classifyCommand != nil && entry.GetType() == raftpb.EntryNormal && len(command) > 0 {
		class = s.classifyCommand(command)
	}
	if class == segment.Inline {
		return batch.Set(encodeEntryKey(entry.GetIndex(), entry.GetTerm(), entry.GetType()), entry.Data, nil)
	}
	location, err := s.segments.Append(class, entry.GetIndex(), entry.Data)
	if err != nil {
		return err
	}
	return batch.Set(encodeEntryKey(entry.GetIndex(), entry.GetTerm(), entryInSegment), location.Append(nil), nil)
}

// findLocation returns where the data of a normal entry is, if that is a segment.
func (s logStore) findLocation(entry *raftpb.Entry) (location segment.Reference, isInSegment bool, err error) {
	value, err := pebbleread.ReadValue(s.db, encodeEntryKey(entry.GetIndex(), entry.GetTerm(), entryInSegment))
	if errors.Is(err, pebble.ErrNotFound) {
		return location, false, nil
	} else if err == nil {
		location, err = decodeLocation(value)
	}
	return location, err == nil, err
}

func decodeLocation(value []byte) (segment.Reference, error) {
	location, isReference := segment.DecodeReference(value)
	if !isReference {
		return location, fmt.Errorf("%w: the log has the reference %x", segment.ErrCorrupt, value)
	}
	return location, nil
}

// loadData returns the data of entry, from disk if it was evicted. It returns
// pebble.ErrNotFound if that entry has since been compacted or overwritten.
func (s logStore) loadData(entry *raftpb.Entry) ([]byte, error) {
	if entry.GetType() != entryEvicted {
		return entry.Data, nil
	}
	data, err := pebbleread.ReadValue(s.db, encodeEntryKey(entry.GetIndex(), entry.GetTerm(), raftpb.EntryNormal))
	if errors.Is(err, pebble.ErrNotFound) {
		data, err = s.readFromSegment(encodeEntryKey(entry.GetIndex(), entry.GetTerm(), entryInSegment))
	}
	if err != nil {
		return nil, fmt.Errorf("read log entry %d: %w", entry.GetIndex(), err)
	}
	return data, nil
}

func (s logStore) readFromSegment(key []byte) (data []byte, err error) {
	reader, err := s.segments.NewReader(s.db, &pebble.IterOptions{LowerBound: key, UpperBound: append(slices.Clip(key), 0)})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(reader.Close(), err) }()
	if !reader.First() {
		return nil, pebble.ErrNotFound
	}
	location, err := decodeLocation(reader.Value())
	if err != nil {
		return nil, err
	}
	// No later call of reader overwrites the result.
	return reader.Resolve(location)
}

// load returns the identity, which is nil for an empty member, and the log with
// every normal entry evicted.
func (s logStore) load() (*replicapb.Identity, *logIndex, error) {
	identity := &replicapb.Identity{}
	base := &replicapb.Position{}
	state := &raftpb.HardState{}
	err := errors.Join(readRecord(s.db, identityKey, identity), readRecord(s.db, baseKey, base), readRecord(s.db, hardStateKey, state))
	if err != nil {
		return nil, nil, err
	}
	if identity.Id == 0 {
		identity = nil
	}
	log := &logIndex{base: decodePosition(base), hardState: hardState{state.GetTerm(), state.GetVote(), state.GetCommit()}}
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: encodeIndexBound(0), UpperBound: encodeIndexBound(math.MaxUint64)})
	if err != nil {
		return nil, nil, err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		key := iterator.Key()
		index := log.lastIndex() + 1
		if len(key) != entryKeyBytes || binary.BigEndian.Uint64(key[1:]) != index {
			return nil, nil, fmt.Errorf("found log key %x, expected index %d", key, index)
		}
		entry := &raftpb.Entry{Index: &index, Term: new(binary.BigEndian.Uint64(key[9:])), Type: entryEvicted.Enum()}
		value := iterator.LazyValue()
		size := value.Len()
		switch entryType := raftpb.EntryType(key[17]); entryType {
		case raftpb.EntryNormal:
		case entryInSegment:
			location, err := decodeLocation(iterator.Value())
			if err := cmp.Or(err, s.segments.LoadEntry(index, location)); err != nil {
				return nil, nil, fmt.Errorf("load log entry %d: %w", index, err)
			}
			size = int(location.Length)
		default:
			entry.Type = &entryType
			entry.Data = append([]byte(nil), iterator.Value()...)
		}
		log.records = append(log.records, logRecord{entry: entry, size: size})
		log.totalBytes += size
	}
	s.segments.RecordCompaction(log.base.index)
	log.evictedCount = len(log.records)
	return identity, log, iterator.Error()
}

// readRecord leaves record unchanged if key is absent.
func readRecord(db *pebble.DB, key []byte, record proto.Message) error {
	if _, err := pebbleread.ReadMessage(db, key, record); err != nil {
		return fmt.Errorf("read key %q: %w", key, err)
	}
	return nil
}
