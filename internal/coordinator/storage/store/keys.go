package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/pebbleread"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The first byte of each key. docs/internals/formats/store.md specifies the rest.
const (
	prefixBlob        = 'b'
	prefixChange      = 'c'
	prefixChecksums   = 'd'
	prefixEpochIndex  = 'e'
	prefixPendingJoin = 'j'
	prefixLateCutoff  = 'k'
	prefixLateIndex   = 'l'
	prefixCustomerMap = 'm'
	prefixCutoff      = 'r'
	prefixSummary     = 's'
	prefixCheckpoint  = 'x'

	prefixRecoveryGeneration = 'g'
	prefixRecoveryEpoch      = 'u'
	prefixPendingAmendment   = 'p'
	prefixRetirement         = 'q'
	prefixSeal               = 'z'
	prefixRosterChangeCount  = 'n'
	prefixRefusedSummary     = 'o'
)

// encodeKey returns prefix followed by each field in big-endian order, so that keys sort by their fields.
func encodeKey(prefix byte, fields ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(fields)), prefix)
	for _, field := range fields {
		key = binary.BigEndian.AppendUint64(key, field)
	}
	return key
}

// decodeFirstField returns the field that follows the prefix byte of key.
func decodeFirstField(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func encodeSummaryKey(epoch traffic.Epoch, edge traffic.EdgeID) []byte {
	return encodeKey(prefixSummary, uint64(epoch), uint64(edge))
}

// readValue returns a copy of the value of key, or ErrNotFound.
func readValue(db *pebble.DB, key []byte) ([]byte, error) {
	value, err := pebbleread.ReadValue(db, key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	}
	return value, err
}

// errStopScan ends scanRange without an error.
var errStopScan = errors.New("stop the scan")

// scanRange visits the keys in [lower, upper). key and value are valid only during the call.
func scanRange(db *pebble.DB, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return errors.Join(err, iterator.Close())
}

func scanPrefix(db *pebble.DB, prefix byte, visit func(key, value []byte) error) error {
	return scanRange(db, []byte{prefix}, []byte{prefix + 1}, visit)
}
