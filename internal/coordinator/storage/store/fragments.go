package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// A chunk can take longer on a slow link than its proposal or its leader waits. From feature version 5, its command can
// be staged in fragments. Each is stored as a chunk itself, under the hash of that command and at its offset in it.

// EncodeNextFragment returns the next command that s needs in order to store chunkCommand, which is from EncodeCustomerMapChunk,
// or nil once s has that chunk. The result carries at most maxBytes of it. Several members may upload the same chunk at once.
func (s *Store) EncodeNextFragment(chunkCommand []byte, maxBytes int) ([]byte, error) {
	payload := chunkCommand[1:]
	stored, err := s.ReadCustomerMapChunk(binary.BigEndian.Uint64(payload), binary.BigEndian.Uint64(payload[8:]))
	if err != nil || bytes.Equal(stored, payload[chunkKeyBytes:]) {
		return nil, err
	}
	if s.State().FeatureVersion < catalog.FifthFeatureVersion {
		return chunkCommand, nil
	}
	digest := xxhash.Sum64(payload)
	staged, err := readFragments(s.db.Load(), digest)
	switch offset := len(staged); {
	case err != nil:
		return nil, s.checkRead(err)
	case offset == 0 && len(payload)-chunkKeyBytes <= maxBytes:
		return chunkCommand, nil
	case offset < len(payload):
		return EncodeCustomerMapChunk(digest, uint64(offset), payload[offset:min(offset+maxBytes, len(payload))]), nil
	}
	return encodeKey(commandStagedChunk, digest), nil
}

// addStagedChunk replaces fragments by their chunk. It does nothing if another member's command has done so, or a change of schema has deleted some.
func (u *update) addStagedChunk(payload []byte) error {
	if len(payload) != 8 {
		return u.refuse(errMalformedCommand)
	}
	digest := binary.BigEndian.Uint64(payload)
	staged, err := readFragments(u.db, digest)
	if err != nil || len(staged) < chunkKeyBytes || xxhash.Sum64(staged) != digest {
		return err
	}
	return errors.Join(u.deleteChunks(digest), u.addCustomerMapChunk(staged))
}

// readFragments returns the staged bytes before the first gap. The fragments of two uploads can overlap.
func readFragments(db *pebble.DB, digest uint64) (staged []byte, _ error) {
	lower, upper := encodeChunkRange(digest)
	err := scanRange(db, lower, upper, func(key, fragment []byte) error {
		offset := binary.BigEndian.Uint64(key[len(lower):])
		if offset > uint64(len(staged)) {
			return errStopScan
		}
		staged = append(staged, fragment[min(len(staged)-int(offset), len(fragment)):]...)
		return nil
	})
	return staged, err
}
