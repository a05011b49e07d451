package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/replicapb"
)

// This file finds and stages the difference between two members' states. The receiver cuts its state
// into key ranges and sends their digests, and the sender replaces each range whose digest it does not
// share. Only content is compared, so any state can be the base. See journal/returning-member.md.

// maxPendingDigestBytes of digests may be unanswered: about 500 ranges, or 64 MiB of state. It is below the smallest
// window of HTTP/2, so sending a digest never waits for a sender that itself waits to send a chunk.
const maxPendingDigestBytes = 32 << 10

// differenceWriter is the receiver's side. It has one consistent view of the base.
type differenceWriter struct {
	reader     stateReader
	rangeBytes int
	buffer     []byte
	// digestedKey is the end of the last digest. pending lists the unanswered ones, which take pendingBytes.
	digestedKey  []byte
	pending      []*replicapb.RangeDigest
	pendingBytes int

	tables snapshotWriter
	// The chunks have answered the keys up to answeredKey, and replaced all from replacedKey up to there.
	answeredKey, replacedKey []byte
	// isMidRange is set while pending[0] is partly answered.
	isMidRange bool
	// retainedBytes of the base lie within the bounds of the open table.
	retainedBytes uint64
}

// errEmptyBase indicates that a member has no state to compare.
var errEmptyBase = errors.New("the receiver is empty")

// newDifferenceWriter starts to stage a snapshot, as stageSnapshot does. finish must follow.
func (d *disk) newDifferenceWriter(rangeBytes int) (*differenceWriter, error) {
	reader, err := d.newStateReader()
	if err != nil {
		return nil, err
	}
	base := &replicapb.AppliedState{}
	if reader.iterator.Valid() && bytes.Equal(reader.iterator.Key(), appliedKey) {
		err = proto.Unmarshal(reader.iterator.Value(), base)
	}
	if err = errors.Join(err, reader.iterator.Error()); err == nil && base.GetPosition().GetIndex() == 0 {
		err = errEmptyBase
	}
	if err != nil {
		reader.close()
		return nil, err
	}
	return &differenceWriter{
		reader: reader, rangeBytes: rangeBytes, answeredKey: firstKey, replacedKey: firstKey,
		tables: snapshotWriter{disk: d, staged: stagedSnapshot{baseIndex: base.Position.Index}},
	}, nil
}

// canSendDigest reports whether a range remains, and the window has room for its digest.
func (w *differenceWriter) canSendDigest() bool {
	return !bytes.Equal(w.digestedKey, keyLimit) && w.pendingBytes < maxPendingDigestBytes
}

func (w *differenceWriter) isComplete() bool { return bytes.Equal(w.answeredKey, keyLimit) }

// computeNextDigest requires canSendDigest.
func (w *differenceWriter) computeNextDigest() (*replicapb.RangeDigest, error) {
	digest := &replicapb.RangeDigest{}
	if w.digestedKey == nil {
		// No range matches an absent digest, so appliedKey is always sent.
		digest.EndKey = firstMachineKey
		w.reader.iterator.SeekGE(firstMachineKey)
	} else {
		var err error
		if w.buffer, digest.EndKey, err = w.reader.appendPairs(w.buffer[:0], keyLimit, w.rangeBytes); err != nil {
			return nil, err
		}
		digest.ByteCount, digest.Digest = uint64(len(w.buffer)), hashPairs(w.buffer)
	}
	w.digestedKey = digest.EndKey
	w.pending = append(w.pending, digest)
	w.pendingBytes += proto.Size(digest)
	return digest, nil
}

func hashPairs(pairs []byte) []byte { return new(sha256.Sum256(pairs))[:] }

// addChunk takes the next part of the answer to the oldest pending digest.
func (w *differenceWriter) addChunk(chunk *replicapb.Chunk) error {
	digest := w.pending[0]
	order := bytes.Compare(chunk.EndKey, digest.EndKey)
	if order > 0 || bytes.Compare(chunk.EndKey, w.answeredKey) <= 0 || chunk.IsEqual && (order != 0 || w.isMidRange) {
		return fmt.Errorf("a chunk that ends at key %x does not continue the range from %x to %x", chunk.EndKey, w.answeredKey, digest.EndKey)
	}
	if w.isMidRange = order < 0; !w.isMidRange {
		w.pending = w.pending[1:]
		w.pendingBytes -= proto.Size(digest)
	}
	var err error
	if chunk.IsEqual {
		err = w.deleteReplacedKeys()
		w.replacedKey = chunk.EndKey
		w.retainedBytes += digest.ByteCount
	} else {
		err = w.tables.addPairs(chunk.Pairs, w.answeredKey, chunk.EndKey)
	}
	w.answeredKey = chunk.EndKey
	// The compaction of a table rewrites all that lies within its bounds, so those must not span much of the base.
	if err != nil || uint64(w.tables.size)+w.retainedBytes < tableBytes && !w.isComplete() {
		return err
	}
	w.retainedBytes = 0
	return errors.Join(w.deleteReplacedKeys(), w.tables.closeTable())
}

// deleteReplacedKeys deletes the keys of the base from replacedKey up to answeredKey.
// The new ones stay, because an ingested table gives all its entries one sequence number.
func (w *differenceWriter) deleteReplacedKeys() error {
	startKey := w.replacedKey
	if w.replacedKey = w.answeredKey; bytes.Equal(startKey, w.answeredKey) {
		return nil
	}
	if err := w.tables.openTable(); err != nil {
		return err
	}
	return w.tables.table.DeleteRange(startKey, w.answeredKey)
}

// finish takes the result of the transfer, which is nil only if isComplete.
func (w *differenceWriter) finish(err error) (*stagedSnapshot, error) {
	w.reader.close()
	return w.tables.finish(err)
}

// differenceReader is the sender's side. It has one consistent view of the new state.
type differenceReader struct {
	stateReader
	buffer []byte
}

// answerDigest passes the chunks for the next range to send, which must not retain them.
func (r *differenceReader) answerDigest(digest *replicapb.RangeDigest, send func(*replicapb.Chunk) error) error {
	// The first chunk holds all of a range that can be equal.
	minBytes := max(int(min(digest.ByteCount, MaxCommandBytes)), chunkBytes)
	for isFirst := true; ; isFirst = false {
		chunk := &replicapb.Chunk{}
		var err error
		if r.buffer, chunk.EndKey, err = r.appendPairs(r.buffer[:0], digest.EndKey, minBytes); err != nil {
			return err
		}
		isLast := bytes.Equal(chunk.EndKey, digest.EndKey)
		chunk.IsEqual = isFirst && isLast && uint64(len(r.buffer)) == digest.ByteCount && bytes.Equal(hashPairs(r.buffer), digest.Digest)
		if !chunk.IsEqual {
			chunk.Pairs = r.buffer
		}
		if err := send(chunk); err != nil || isLast {
			return err
		}
	}
}
