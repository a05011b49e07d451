// Package rowstore keeps one shard's sample rows in its store, and reads them.
// docs/internals/formats/sample-rows.md specifies its keys and values.
package rowstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// KeyPrefix is the first byte of every key of this package.
const KeyPrefix = 'w'

// The second byte of each key. Pebble stores a small value in one block with the next one, however large, and reads whole blocks.
// So the chunks of each tier, which are smaller than those of the one before, are followed only by smaller values.
const (
	kindPage = 'a'
	// kindFineChunk is that of tier 0. Each further tier has the next letter.
	kindFineChunk = 'b'
	kindHorizons  = 'h'
	kindMarker    = 'm'
	kindTable     = 't'
	kindConflicts = 'x'
)

// segmentKinds are those of the keys of a segment.
var segmentKinds = func() []byte {
	kinds := []byte{kindPage, kindMarker}
	for tier := range uint32(samplerow.TierCount) {
		kinds = append(kinds, selectChunkKind(tier))
	}
	return kinds
}()

// ErrDeleted indicates a value that was deleted or replaced during a read. The caller repeats the read.
var ErrDeleted = errors.New("the sample rows were deleted during the read")

// segmentID names a segment. The segments of one minute and direction are numbered from 0.
type segmentID struct {
	minute    traffic.Epoch
	direction traffic.Direction
	number    uint32
}

func encodeMinuteKey(kind byte, minute traffic.Epoch) []byte {
	return binary.BigEndian.AppendUint64([]byte{KeyPrefix, kind}, uint64(max(minute, 0)))
}

func (id segmentID) encodeKey(kind byte) []byte {
	return binary.BigEndian.AppendUint32(append(encodeMinuteKey(kind, id.minute), byte(id.direction)), id.number)
}

// encodePartKey returns the key of the segment's chunk or page at index.
func (id segmentID) encodePartKey(kind byte, index int) []byte {
	return binary.BigEndian.AppendUint32(id.encodeKey(kind), uint32(index))
}

func decodeMarkerKey(key []byte) segmentID {
	return segmentID{traffic.Epoch(binary.BigEndian.Uint64(key[2:])), traffic.Direction(key[10]), binary.BigEndian.Uint32(key[11:])}
}

func selectChunkKind(tier uint32) byte { return kindFineChunk + byte(tier) }

// encodeTableKey orders the tables of each direction by their epochs.
func encodeTableKey(direction traffic.Direction, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{KeyPrefix, kindTable, byte(direction)}, id)
}

// visitValue calls visit with a copy of the value of key.
func visitValue(db pebble.Reader, key []byte, visit func([]byte) error) error {
	value, err := pebbleread.ReadValue(db, key)
	if errors.Is(err, pebble.ErrNotFound) {
		return ErrDeleted
	} else if err != nil {
		return err
	}
	if err := visit(value); err != nil {
		return fmt.Errorf("the value of key %x: %w", key, err)
	}
	return nil
}

// ReadHorizons returns the stored horizons, which are 0 before the first expiry.
func ReadHorizons(db pebble.Reader) (*rowpb.Horizons, error) {
	horizons := &rowpb.Horizons{}
	err := visitValue(db, []byte{KeyPrefix, kindHorizons}, func(value []byte) error { return proto.Unmarshal(value, horizons) })
	if errors.Is(err, ErrDeleted) {
		err = nil
	}
	return horizons, err
}

// ReadTable returns the table with id, or nil if this shard has not stored it.
func ReadTable(db pebble.Reader, direction traffic.Direction, id uint64) (*rowpb.Table, error) {
	table := &rowpb.Table{Id: id}
	err := visitValue(db, encodeTableKey(direction, id), func(value []byte) error {
		table.Levels = value
		return nil
	})
	if errors.Is(err, ErrDeleted) {
		return nil, nil
	}
	return table, err
}

// loadTable is ReadTable and samplerow.DecodeTable.
func loadTable(db pebble.Reader, direction traffic.Direction, id uint64) (*samplerow.Table, error) {
	if id == 0 {
		return &samplerow.Table{}, nil
	}
	message, err := ReadTable(db, direction, id)
	if message == nil || err != nil {
		return nil, err
	}
	table, err := samplerow.DecodeTable(message)
	return &table, err
}

// ReadNewestTable returns the last table of direction, or the zero value.
func ReadNewestTable(db pebble.Reader, direction traffic.Direction) (table samplerow.Table, err error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: encodeTableKey(direction, 0), UpperBound: encodeTableKey(direction, math.MaxUint64)})
	if err != nil {
		return table, err
	}
	if iterator.Last() {
		message := &rowpb.Table{Id: binary.BigEndian.Uint64(iterator.Key()[3:])}
		if message.Levels, err = iterator.ValueAndErr(); err == nil {
			table, err = samplerow.DecodeTable(message)
		}
	}
	return table, errors.Join(err, iterator.Close())
}

// scanMarkers visits the markers of direction in the minutes from first up to end, in order.
func scanMarkers(db pebble.Reader, direction traffic.Direction, first, end traffic.Epoch, visit func(segmentID, *rowpb.Marker) error) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: encodeMinuteKey(kindMarker, first), UpperBound: encodeMinuteKey(kindMarker, end)})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		id, marker := decodeMarkerKey(iterator.Key()), &rowpb.Marker{}
		if id.direction != direction {
			continue
		}
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = proto.Unmarshal(value, marker)
		}
		if err == nil {
			err = visit(id, marker)
		}
	}
	return errors.Join(err, iterator.Close())
}

// LimitEpochs returns last, or the end of an earlier minute by which the segments from first on have maxRowCount rows.
func LimitEpochs(db pebble.Reader, direction traffic.Direction, first, last traffic.Epoch, maxRowCount int) (traffic.Epoch, error) {
	rowCount := 0
	err := scanMarkers(db, direction, samplerow.FindMinute(first), last+1, func(id segmentID, marker *rowpb.Marker) error {
		for _, count := range marker.GetChunks().GetRowCounts() {
			rowCount += int(count)
		}
		if rowCount >= maxRowCount {
			last = min(last, id.minute+samplerow.MinuteEpochCount-1)
		}
		return nil
	})
	return last, err
}

// FindFirstMinute returns the first minute that has a segment.
func FindFirstMinute(db pebble.Reader) (minute traffic.Epoch, exists bool, _ error) {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{KeyPrefix, kindMarker}, UpperBound: []byte{KeyPrefix, kindMarker + 1}})
	if err != nil {
		return 0, false, err
	}
	if exists = iterator.First(); exists {
		minute = decodeMarkerKey(iterator.Key()).minute
	}
	return minute, exists, iterator.Close()
}

// EstimateBytes returns about the size on disk of the minutes from horizons on, without those in memtables.
func EstimateBytes(db *pebble.DB, horizons *rowpb.Horizons) (total uint64, err error) {
	for _, kind := range segmentKinds {
		byteCount, err := db.EstimateDiskUsage(encodeMinuteKey(kind, selectHorizon(horizons, kind)), []byte{KeyPrefix, kind + 1})
		if err != nil {
			return 0, err
		}
		total += byteCount
	}
	return total, nil
}

func selectHorizon(horizons *rowpb.Horizons, kind byte) traffic.Epoch {
	if kind == kindFineChunk {
		return traffic.Epoch(max(horizons.GetFirstFineMinute(), horizons.GetFirstMinute()))
	}
	return traffic.Epoch(horizons.GetFirstMinute())
}
