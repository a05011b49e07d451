package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/historypb"
)

var (
	// ErrRefused indicates a command that Apply has rejected, as every replica does, before any write.
	ErrRefused = errors.New("history command is refused")
	// ErrStaleCommand indicates a command that was computed from an earlier state, by a deposed
	// leader. It wraps ErrRefused.
	ErrStaleCommand = fmt.Errorf("%w as stale", ErrRefused)
)

const (
	sequenceBytes = 8
	// maxLengthBytes is the longest uvarint that Pebble certainly reads as binary.Uvarint does. It holds 256 MiB.
	maxLengthBytes = 4
)

// commandBuffer builds a command in the form in which it is proposed, in memory that it reuses.
type commandBuffer struct {
	data []byte
	// start is the offset of the sequence number.
	start       int
	recordCount uint32
}

func (c *commandBuffer) reset(prefix []byte) {
	c.data = append(append(c.data[:0], prefix...), make([]byte, sequenceBytes+batchrepr.HeaderLen)...)
	c.start, c.recordCount = len(prefix), 0
}

// setKey returns the bytes that it has added.
func (c *commandBuffer) setKey(key, value []byte) int {
	start := len(c.data)
	c.appendRecord(pebble.InternalKeyKindSet, key, value)
	return len(c.data) - start
}

func (c *commandBuffer) deleteRange(first, end []byte) {
	c.appendRecord(pebble.InternalKeyKindRangeDelete, first, end)
}

// deletePeriods deletes the periods of l that start in epochs.
func (c *commandBuffer) deletePeriods(l level, epochs Range) {
	c.deleteRange(period{level: l, first: epochs.First}.buildMarkerKey(), period{level: l, first: epochs.Last + 1}.buildMarkerKey())
}

func (c *commandBuffer) setMessage(key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	c.setKey(key, value)
	return err
}

func (c *commandBuffer) appendRecord(kind pebble.InternalKeyKind, key, value []byte) {
	c.data = append(binary.AppendUvarint(append(c.data, byte(kind)), uint64(len(key))), key...)
	c.data = append(binary.AppendUvarint(c.data, uint64(len(value))), value...)
	c.recordCount++
}

// appendRecords appends the records of other.
func (c *commandBuffer) appendRecords(other *commandBuffer) {
	c.data = append(c.data, other.data[other.start+sequenceBytes+batchrepr.HeaderLen:]...)
	c.recordCount += other.recordCount
}

// finish returns the command, which is valid until the next reset.
func (c *commandBuffer) finish(sequence uint64) []byte {
	binary.BigEndian.PutUint64(c.data[c.start:], sequence)
	batchrepr.SetCount(c.data[c.start+sequenceBytes:], c.recordCount)
	return c.data
}

// Apply adds the writes of a command from Writer to batch. An error that does not wrap
// ErrRefused is a failure of the database.
func Apply(db pebble.Reader, batch *pebble.Batch, command []byte) error {
	index, err := readIndex(db)
	if err != nil {
		return err
	}
	if len(command) < sequenceBytes || binary.BigEndian.Uint64(command) != index.GetSequence() {
		return fmt.Errorf("%w: the sequence number is %d", ErrStaleCommand, index.GetSequence())
	}
	if err := checkBatch(command[sequenceBytes:]); err != nil {
		return fmt.Errorf("%w as malformed: %w", ErrRefused, err)
	}
	var writes pebble.Batch // It aliases command, and is only read.
	if err := writes.SetRepr(slices.Clip(command[sequenceBytes:])); err != nil {
		return err
	}
	return batch.Apply(&writes, nil)
}

// checkBatch parses a batch representation. Pebble trusts one, and can read past the end of a truncated one.
func checkBatch(encoded []byte) error {
	header, isWhole := batchrepr.ReadHeader(encoded)
	if !isWhole {
		return errors.New("the batch has no header")
	}
	var recordCount uint32
	for rest := encoded[batchrepr.HeaderLen:]; len(rest) > 0; recordCount++ {
		var key, value []byte
		kind := pebble.InternalKeyKind(rest[0])
		if key, rest, isWhole = cutString(rest[1:]); isWhole && kind != pebble.InternalKeyKindDelete {
			value, rest, isWhole = cutString(rest)
		}
		if !isWhole {
			return fmt.Errorf("record %d is truncated", recordCount)
		}
		if err := checkWrite(kind, key, value); err != nil {
			return fmt.Errorf("record %d, of kind %d and key %q: %w", recordCount, kind, key, err)
		}
	}
	if recordCount != header.Count {
		return fmt.Errorf("the batch has %d records, and its header states %d", recordCount, header.Count)
	}
	return nil
}

// cutString splits data after a string that follows its length.
func cutString(data []byte) (value, rest []byte, isWhole bool) {
	length, size := binary.Uvarint(data)
	if size <= 0 || size > maxLengthBytes || length > uint64(len(data)-size) {
		return nil, nil, false
	}
	return data[size:][:length], data[size:][length:], true
}

// checkWrite accepts only what a Writer produces: changes of this package's keys, after which
// the index and the markers, which the state machine reads, still parse.
func checkWrite(kind pebble.InternalKeyKind, key, value []byte) error {
	isIndex := bytes.Equal(key, indexKey)
	switch {
	case !bytes.HasPrefix(key, indexKey):
	case kind == pebble.InternalKeyKindSet && isIndex:
		return proto.Unmarshal(value, &historypb.Index{})
	case kind == pebble.InternalKeyKindSet && len(key) == markerKeyBytes:
		return proto.Unmarshal(value, &historypb.Marker{})
	case isIndex:
	case kind == pebble.InternalKeyKindSet, kind == pebble.InternalKeyKindDelete,
		kind == pebble.InternalKeyKindRangeDelete && bytes.HasPrefix(value, indexKey) && bytes.Compare(key, value) < 0:
		return nil
	}
	return errors.New("history makes no such write")
}
