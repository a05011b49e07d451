package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/segment"
)

// receipt identifies a prefix of the applied commands: two machines with equal
// receipts have applied the same commands in the same order.
type receipt struct{ count, digest uint64 }

func (r receipt) extend(command []byte) receipt {
	return receipt{r.count + 1, xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.digest), xxhash.Sum64(command)))}
}

// listMachine stores each command under its number, and returns a receipt for it.
type listMachine struct {
	mutex  sync.Mutex
	db     *pebble.DB
	latest receipt
	// segments is nil unless the machine is part of a segmentMachine.
	segments *segment.Set
}

const listKeyPrefix = segment.KeyPrefix

func encodeListKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{listKeyPrefix}, number)
}

// Restore recomputes the receipt from the stored commands, so it checks every byte.
func (m *listMachine) Restore(db *pebble.DB) error {
	iterator, err := m.segments.NewReader(db, &pebble.IterOptions{LowerBound: []byte{listKeyPrefix}, UpperBound: encodeListKey(1 << 62)})
	if err != nil {
		return err
	}
	var latest receipt
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var command []byte
		command, err = iterator.ValueAndErr()
		latest = latest.extend(command)
		if number := binary.BigEndian.Uint64(iterator.Key()[1:]); err == nil && number != latest.count {
			err = fmt.Errorf("found command %d, expected %d", number, latest.count)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.db = db
	m.latest = latest
	return errors.Join(err, iterator.Close())
}

func (m *listMachine) Apply(command []byte, batch *pebble.Batch) (any, error) {
	return m.ApplyCommand(segment.Command{Data: command}, batch)
}

func (m *listMachine) ApplyCommand(command segment.Command, batch *pebble.Batch) (any, error) {
	next := m.getLatest().extend(command.Data)
	return next, command.SetValue(batch, encodeListKey(next.count), command.Data)
}

func (m *listMachine) Publish(result any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.latest = result.(receipt)
}

func (m *listMachine) getLatest() receipt {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.latest
}

// hasCommand reports whether command is stored under number.
func (m *listMachine) hasCommand(number uint64, command []byte) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, err := readResolved(m.segments, m.db, encodeListKey(number))
	return err == nil && string(value) == string(command)
}

// readResolved returns a copy of the value of key, or nil.
func readResolved(segments *segment.Set, db *pebble.DB, key []byte) (value []byte, err error) {
	reader, err := segments.NewReader(db, nil)
	if err != nil {
		return nil, err
	}
	if reader.SeekGE(key) && bytes.Equal(reader.Key(), key) {
		value, err = reader.ValueAndErr()
	}
	return bytes.Clone(value), errors.Join(err, reader.Close())
}

// segmentMachine is a listMachine whose commands are in segments.
type segmentMachine struct{ *listMachine }

func (m segmentMachine) UseSegments(segments *segment.Set) { m.segments = segments }

// ClassifyCommand retains half of all commands, by the low bits of their first 64.
func (segmentMachine) ClassifyCommand(command []byte) segment.Class {
	return [...]segment.Class{segment.Inline, segment.Retained, segment.Transient, segment.Retained}[command[7]%4]
}
