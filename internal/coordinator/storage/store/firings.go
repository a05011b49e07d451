package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

const prefixFiring, prefixFiringBytes = 'f', 'F'

// FiringBatch is one change of the history of alerts.
type FiringBatch struct {
	// Records is by key. Keys sort by age, from the oldest.
	Records map[string]FiringRecord `json:"records"`
	// The other records are deleted from the oldest, while they precede FirstKey or all records exceed MaxBytes.
	FirstKey string `json:"first_key"`
	MaxBytes int    `json:"max_bytes"`
}

// FiringRecord replaces a stored one only if its Version is higher, so a deposed leader's late write changes nothing.
type FiringRecord struct {
	Version uint64          `json:"version"`
	Data    json.RawMessage `json:"data"`
}

// EncodeFirings returns the command that applies batch.
func EncodeFirings(batch FiringBatch) ([]byte, error) {
	payload, err := json.Marshal(batch)
	return append([]byte{commandFirings}, payload...), err
}

func encodeFiringKey(key string) []byte { return append([]byte{prefixFiring}, key...) }

// ReadFiring returns the Data of the record with the given key, or nil.
func (s *Store) ReadFiring(key string) ([]byte, error) {
	value, err := readValue(s.db.Load(), encodeFiringKey(key))
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, s.checkRead(err)
	}
	return value[8:], nil
}

// ScanFirings visits the records with keys in [lower, upper) from the newest, until visit returns false. data is valid only during the call.
func (s *Store) ScanFirings(lower, upper string, visit func(key string, data []byte) bool) error {
	iterator, err := s.db.Load().NewIter(&pebble.IterOptions{LowerBound: encodeFiringKey(lower), UpperBound: encodeFiringKey(max(lower, upper))})
	if err != nil {
		return s.checkRead(err)
	}
	for isValid := iterator.Last(); isValid; isValid = iterator.Prev() {
		if value, err := iterator.ValueAndErr(); err != nil || !visit(string(iterator.Key()[1:]), value[8:]) {
			break
		}
	}
	return s.checkRead(iterator.Close())
}

func (u *update) applyFirings(payload []byte) error {
	var batch FiringBatch
	if err := json.Unmarshal(payload, &batch); err != nil {
		return u.refuse(fmt.Errorf("%w: %w", errMalformedCommand, err))
	}
	byteCount := 0
	err := scanPrefix(u.db, prefixFiringBytes, func(_, value []byte) error {
		byteCount = int(binary.BigEndian.Uint64(value))
		return nil
	})
	if err != nil {
		return err
	}
	for name, record := range batch.Records {
		key, value := encodeFiringKey(name), append(binary.BigEndian.AppendUint64(nil, record.Version), record.Data...)
		switch stored, err := readValue(u.db, key); {
		case errors.Is(err, ErrNotFound):
			byteCount += len(key) + len(value)
		case err != nil:
			return err
		case binary.BigEndian.Uint64(stored) >= record.Version:
			continue
		default:
			byteCount += len(value) - len(stored)
		}
		if err := u.batch.Set(key, value, nil); err != nil {
			return err
		}
	}
	err = scanPrefix(u.db, prefixFiring, func(key, value []byte) error {
		if string(key[1:]) >= batch.FirstKey && byteCount <= batch.MaxBytes {
			return errStopScan
		}
		if _, isWritten := batch.Records[string(key[1:])]; isWritten {
			return nil
		}
		byteCount -= len(key) + len(value)
		return u.batch.Delete(key, nil)
	})
	return errors.Join(err, u.batch.Set([]byte{prefixFiringBytes}, binary.BigEndian.AppendUint64(nil, uint64(byteCount)), nil))
}
