package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

const (
	// chunkBytes leaves room for the last pair within gRPC's largest pooled buffer, 1 MiB.
	chunkBytes = 768 << 10
	tableBytes = 64 << 20
)

// stateReader reads a consistent copy of the state in ascending order, with values in place of references.
type stateReader struct {
	disk     *disk
	iterator *segment.Reader
}

func (d *disk) newStateReader() (stateReader, error) {
	iterator, err := d.segments.NewReader(d.state, &pebble.IterOptions{UpperBound: keyLimit})
	if err == nil {
		iterator.First()
	}
	return stateReader{d, iterator}, err
}

// appendPairs appends the next pairs before endKey, until pairs has minBytes. nextKey, which the caller may retain,
// is the first key that it has not read, or endKey if there is none before that.
func (r stateReader) appendPairs(pairs, endKey []byte, minBytes int) (_, nextKey []byte, _ error) {
	var err error
	for ; r.iterator.Valid() && bytes.Compare(r.iterator.Key(), endKey) < 0; r.iterator.Next() {
		if len(pairs) >= minBytes {
			return pairs, bytes.Clone(r.iterator.Key()), nil
		}
		var value []byte
		if value, err = r.iterator.ValueAndErr(); err != nil {
			break
		}
		pairs = protowire.AppendBytes(protowire.AppendBytes(pairs, r.iterator.Key()), value)
	}
	if err := r.iterator.Error(); err != nil {
		r.disk.fail(fmt.Errorf("read the state: %w", err))
		return nil, nil, err
	}
	return pairs, endKey, err
}

// close ignores the iterator's error, which appendPairs has returned.
func (r stateReader) close() { _ = r.iterator.Close() }

// newFirstChunk returns the start of a transfer, without pairs.
func (d *disk) newFirstChunk(envelope *replicapb.Envelope) *replicapb.Chunk {
	_, copyBytes := d.measureState()
	return &replicapb.Chunk{Envelope: envelope, StateBytes: copyBytes}
}

// exportState passes a consistent copy of the state to send, one chunk at a time.
// send must not retain the chunk. envelope goes in the first one.
func (d *disk) exportState(envelope *replicapb.Envelope, send func(*replicapb.Chunk) error) error {
	reader, err := d.newStateReader()
	if err != nil {
		return err
	}
	defer reader.close()
	for chunk := d.newFirstChunk(envelope); ; chunk = (&replicapb.Chunk{Pairs: chunk.Pairs[:0]}) {
		var nextKey []byte
		if chunk.Pairs, nextKey, err = reader.appendPairs(chunk.Pairs, keyLimit, chunkBytes); err != nil {
			return err
		}
		chunk.IsLast = bytes.Equal(nextKey, keyLimit)
		if err := send(chunk); err != nil || chunk.IsLast {
			return err
		}
	}
}

// stagedSnapshot is a complete state, or its difference from an earlier one, in synced tables outside the database.
type stagedSnapshot struct {
	applied *replicapb.AppliedState
	paths   []string
	// baseIndex is the applied index of that earlier state, or 0.
	baseIndex uint64
}

// stageSnapshot writes first and the chunks that follow it to tables. Only one
// snapshot may be staged at a time, and removeSnapshot must follow.
func (d *disk) stageSnapshot(first *replicapb.Chunk, receive func() (*replicapb.Chunk, error)) (*stagedSnapshot, error) {
	writer := snapshotWriter{disk: d}
	chunk := first
	err := writer.addChunk(first)
	for err == nil && !chunk.IsLast {
		if chunk, err = receive(); err == nil {
			err = writer.addChunk(chunk)
		}
	}
	return writer.finish(err)
}

func (d *disk) removeSnapshot() error { return d.fs.RemoveAll(d.snapshotPath) }

// ingest makes snapshot the state, atomically and durably.
func (d *disk) ingest(ctx context.Context, snapshot *stagedSnapshot) (err error) {
	if snapshot.baseIndex == 0 {
		_, err = d.state.IngestAndExcise(ctx, snapshot.paths, nil, nil, pebble.KeyRange{Start: firstKey, End: keyLimit})
	} else if err = d.flushState(ctx); err == nil {
		// A crash would otherwise drop the part of the base that is in a memtable.
		err = d.state.Ingest(ctx, snapshot.paths)
	}
	if err != nil {
		return fmt.Errorf("ingest snapshot at index %d: %w", snapshot.applied.Position.Index, err)
	}
	return nil
}

// snapshotWriter stages a received snapshot as table files. The state is unchanged until they are installed.
type snapshotWriter struct {
	disk   *disk
	staged stagedSnapshot
	// table is nil between tables. It has received size bytes.
	table *sstable.Writer
	size  int
}

// addChunk takes the next chunk of a complete state.
func (w *snapshotWriter) addChunk(chunk *replicapb.Chunk) error {
	if err := w.addPairs(chunk.Pairs, firstKey, keyLimit); err != nil || w.size < tableBytes {
		return err
	}
	return w.closeTable()
}

// addPairs requires each key to be from startKey up to endKey, exclusive.
func (w *snapshotWriter) addPairs(pairs, startKey, endKey []byte) error {
	return visitPairs(pairs, startKey, endKey, w.addPair)
}

func visitPairs(pairs, startKey, endKey []byte, visit func(key, value []byte) error) error {
	for len(pairs) > 0 {
		key, keyLength := protowire.ConsumeBytes(pairs)
		value, valueLength := protowire.ConsumeBytes(pairs[max(keyLength, 0):])
		if keyLength < 0 || valueLength < 0 || bytes.Compare(key, startKey) < 0 || bytes.Compare(key, endKey) >= 0 {
			return errors.New("malformed key and value")
		}
		if err := visit(key, value); err != nil {
			return err
		}
		pairs = pairs[keyLength+valueLength:]
	}
	return nil
}

func (w *snapshotWriter) addPair(key, value []byte) error {
	if bytes.Equal(key, appliedKey) {
		w.staged.applied = &replicapb.AppliedState{}
		if err := proto.Unmarshal(value, w.staged.applied); err != nil {
			return err
		}
	}
	if err := w.openTable(); err != nil {
		return err
	}
	w.size += len(key) + len(value)
	return w.table.Set(key, value)
}

// openTable does nothing if a table is open.
func (w *snapshotWriter) openTable() error {
	if w.table != nil {
		return nil
	}
	d := w.disk
	if err := d.fs.MkdirAll(d.snapshotPath, 0o700); err != nil {
		return err
	}
	path := d.fs.PathJoin(d.snapshotPath, fmt.Sprintf("%06d.sst", len(w.staged.paths)))
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Continuous writeback keeps a backlog of dirty pages from delaying the log's syncs.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.stateOptions.MakeWriterOptions(0, d.state.TableFormat()))
	w.staged.paths = append(w.staged.paths, path)
	return nil
}

func (w *snapshotWriter) closeTable() error {
	table := w.table
	if w.table, w.size = nil, 0; table == nil {
		return nil
	}
	return table.Close()
}

// finish closes the last table. err is the result of the transfer.
func (w *snapshotWriter) finish(err error) (*stagedSnapshot, error) {
	if err == nil && (w.staged.applied.GetPosition() == nil || w.staged.applied.Membership == nil) {
		err = errors.New("the applied state is missing")
	}
	if err := errors.Join(err, w.closeTable()); err != nil {
		return nil, fmt.Errorf("stage snapshot: %w", err)
	}
	return &w.staged, nil
}
