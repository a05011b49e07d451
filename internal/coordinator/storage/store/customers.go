package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
)

const (
	// customerMapChunkBytes keeps a large map from delaying the summaries behind it in the log.
	customerMapChunkBytes = 1 << 20
	// chunkKeyBytes is the size of the digest and the index in the command of a chunk.
	chunkKeyBytes = 16
)

// EncodeCustomerMap returns the commands that store an encoded customer map. The next
// change of schema deletes the map unless a current or future schema names it.
func EncodeCustomerMap(digest uint64, encoded []byte) [][]byte {
	var commands [][]byte
	for chunk := range slices.Chunk(encoded, customerMapChunkBytes) {
		commands = append(commands, EncodeCustomerMapChunk(digest, uint64(len(commands)), chunk))
	}
	return commands
}

// EncodeAbsentChunks is EncodeCustomerMap without the chunks that s has, so that a repeated upload continues an interrupted one.
func (s *Store) EncodeAbsentChunks(digest uint64, encoded []byte) (commands [][]byte, _ error) {
	for index, command := range EncodeCustomerMap(digest, encoded) {
		stored, err := s.ReadCustomerMapChunk(digest, uint64(index))
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(command, EncodeCustomerMapChunk(digest, uint64(index), stored)) {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

// EncodeCustomerMapChunk returns the element of EncodeCustomerMap with the given index.
func EncodeCustomerMapChunk(digest, index uint64, chunk []byte) []byte {
	return append(encodeKey(commandCustomerMapChunk, digest, index), chunk...)
}

// ReadCustomerMapChunk returns the chunk with the given index of a customer map, or nil if that is not stored.
func (s *Store) ReadCustomerMapChunk(digest, index uint64) ([]byte, error) {
	chunk, err := readValue(s.db.Load(), encodeKey(prefixCustomerMap, digest, index))
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return chunk, s.checkRead(err)
}

func (u *update) addCustomerMapChunk(payload []byte) error {
	if len(payload) < chunkKeyBytes {
		return u.refuse(errMalformedCommand)
	}
	return u.batch.Set(append([]byte{prefixCustomerMap}, payload[:chunkKeyBytes]...), payload[chunkKeyBytes:], nil)
}

func (u *update) deleteUnusedCustomerMaps() error {
	schemas := u.state.Catalog.SchemasFrom(u.state.HighestEpoch)
	return scanPrefix(u.db, prefixCustomerMap, func(key, _ []byte) error {
		digest := decodeFirstField(key)
		if slices.ContainsFunc(schemas, func(schema catalog.Schema) bool { return schema.Customers.Digest == digest }) {
			return nil
		}
		return u.batch.Delete(key, nil)
	})
}

// ReadCustomerMap returns the encoded customer map that has the given digest, or ErrNotFound.
func (s *Store) ReadCustomerMap(digest uint64) ([]byte, error) {
	encoded, err := readChunks(s.db.Load(), digest)
	if encoded == nil {
		err = errors.Join(err, fmt.Errorf("customer map %016x: %w", digest, ErrNotFound))
	}
	return encoded, s.checkRead(err)
}

// readChunks returns the stored chunks that have digest, joined.
func readChunks(db *pebble.DB, digest uint64) (encoded []byte, _ error) {
	lower, upper := encodeChunkRange(digest)
	err := scanRange(db, lower, upper, func(_, chunk []byte) error {
		encoded = append(encoded, chunk...)
		return nil
	})
	return encoded, err
}

func (u *update) deleteChunks(digest uint64) error {
	lower, upper := encodeChunkRange(digest)
	return u.batch.DeleteRange(lower, upper, nil)
}

func encodeChunkRange(digest uint64) (lower, upper []byte) {
	return encodeKey(prefixCustomerMap, digest), append(encodeKey(prefixCustomerMap, digest), 0xff)
}
