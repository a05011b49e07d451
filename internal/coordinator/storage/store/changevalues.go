package store

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A snapshot has the whole catalog, and each change of the alert rules has all of them. From feature version 5, this file keeps
// such changes from making a value or a command that no message holds, and superseded rules from taking disk and replay time.

const (
	// changeValueBytes limits each value of a change, because a Raft snapshot or a backup sends a value in one message.
	changeValueBytes = 1 << 20
	// maxInlineChangeBytes limits the copied changes that are in their command. Larger ones are staged in chunks.
	maxInlineChangeBytes = 4 << 20
	// checkpointIntervalBytes limits the changes that a start replays, beside checkpointInterval.
	checkpointIntervalBytes = 256 << 20

	// prefixChangeLog is the key of a changeLog.
	prefixChangeLog = 'C'
)

// changeLog describes the stored changes.
type changeLog struct {
	// RulesVersion is that of the newest change with alert rules, or 0.
	RulesVersion uint64
	// ByteCount is the size of the changes since the checkpoint.
	ByteCount uint64
}

// writeChanges stores applied changes and their audit entries. It reports whether a checkpoint must follow.
func (u *update) writeChanges(changes []catalog.Change, previousVersion uint64) (needsCheckpoint bool, _ error) {
	needsCheckpoint = u.state.Catalog.Version()/checkpointInterval > previousVersion/checkpointInterval
	var log changeLog
	err := scanPrefix(u.db, prefixChangeLog, func(_, value []byte) error {
		_, err := binary.Decode(value, binary.BigEndian, &log)
		return err
	})
	isLogged, previousRulesVersion := u.state.FeatureVersion >= catalog.FifthFeatureVersion, log.RulesVersion
	for _, change := range changes {
		if change.AlertRules != nil {
			log.RulesVersion = change.Version
		}
	}
	for _, change := range changes {
		if isLogged && change.Version != log.RulesVersion {
			change.AlertRules = nil
		}
		byteCount, writeErr := u.writeChange(change)
		log.ByteCount, err = log.ByteCount+uint64(byteCount), errors.Join(err, writeErr, u.writeAuditEntry(change))
	}
	if err != nil || !isLogged {
		return needsCheckpoint, err
	}
	if previousRulesVersion != log.RulesVersion && previousRulesVersion != 0 {
		err = u.deleteRules(previousRulesVersion)
	}
	if needsCheckpoint = needsCheckpoint || log.ByteCount > checkpointIntervalBytes; needsCheckpoint {
		log.ByteCount = 0
	}
	encoded, encodeErr := binary.Append(nil, binary.BigEndian, log)
	return needsCheckpoint, errors.Join(err, encodeErr, u.batch.Set([]byte{prefixChangeLog}, encoded, nil))
}

// deleteRules removes the superseded alert rules from the change with version, unless a snapshot has replaced that.
func (u *update) deleteRules(version uint64) error {
	return scanChanges(u.db, version-1, func(change catalog.Change, _ int) (err error) {
		if change.AlertRules = nil; change.Version == version && !change.IsSnapshot {
			err = u.replaceChanges(version, change)
		}
		return cmp.Or(err, errStopScan)
	})
}

// replaceChanges stores change in place of those from firstVersion up to its own.
func (u *update) replaceChanges(firstVersion uint64, change catalog.Change) error {
	deleteErr := u.batch.DeleteRange(encodeKey(prefixChange, firstVersion), encodeKey(prefixChange, change.Version+1), nil)
	_, err := u.writeChange(change)
	return errors.Join(deleteErr, err)
}

// writeChange stores a change whose version has no key, and returns its size.
func (u *update) writeChange(change catalog.Change) (byteCount int, _ error) {
	encoded, err := json.Marshal(change)
	return len(encoded), errors.Join(err, u.writeChangeValues(change.Version, encoded))
}

func (u *update) writeChangeValues(version uint64, encoded []byte) error {
	if u.state.FeatureVersion < catalog.FifthFeatureVersion || len(encoded) <= changeValueBytes {
		return u.batch.Set(encodeKey(prefixChange, version), encoded, nil)
	}
	err := u.batch.Set(encodeKey(prefixChange, version), encoded[:changeValueBytes], nil)
	for offset := changeValueBytes; offset < len(encoded); offset += changeValueBytes {
		err = errors.Join(err, u.batch.Set(encodeKey(prefixChange, version, uint64(offset)), encoded[offset:min(offset+changeValueBytes, len(encoded))], nil))
	}
	return err
}

// splitFirstChange divides the snapshot that an earlier feature version has stored as one value.
func (u *update) splitFirstChange() error {
	return scanEncodedChanges(u.db, 0, func(version uint64, encoded []byte) error {
		return cmp.Or(u.writeChangeValues(version, encoded), errStopScan)
	})
}

// scanEncodedChanges visits the stored changes that follow afterVersion, until visit returns errStopScan. visit may retain encoded.
func scanEncodedChanges(db *pebble.DB, afterVersion uint64, visit func(version uint64, encoded []byte) error) error {
	var version uint64
	var encoded []byte
	visitPending := func() error {
		pending := encoded
		if encoded = nil; pending == nil {
			return nil
		}
		return visit(version, pending)
	}
	err := scanRange(db, encodeKey(prefixChange, afterVersion+1), featureVersionKey, func(key, value []byte) error {
		if decodeFirstField(key) != version {
			if err := visitPending(); err != nil {
				return err
			}
		}
		version, encoded = decodeFirstField(key), append(encoded, value...)
		return nil
	})
	if err == nil {
		err = visitPending()
	}
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// ReadChangeChunk returns the value at offset of the change that follows previousVersion, or nil if it has none. The values, joined, are its JSON.
func (s *Store) ReadChangeChunk(previousVersion, offset uint64) (chunk []byte, _ error) {
	db := s.db.Load()
	err := scanRange(db, encodeKey(prefixChange, previousVersion+1), featureVersionKey, func(key, value []byte) (err error) {
		if offset == 0 {
			chunk = slices.Clone(value)
		} else if chunk, err = readValue(db, encodeKey(prefixChange, decodeFirstField(key), offset)); errors.Is(err, ErrNotFound) {
			err = nil
		}
		return cmp.Or(err, errStopScan)
	})
	return chunk, s.checkRead(err)
}

// IsLargeChange reports whether the change that follows previousVersion has values beyond maxInlineChangeBytes.
func (s *Store) IsLargeChange(previousVersion uint64) (bool, error) {
	chunk, err := s.ReadChangeChunk(previousVersion, maxInlineChangeBytes)
	return chunk != nil, err
}

// HashChange returns the XXH64 of all values of the change that follows previousVersion.
func (s *Store) HashChange(previousVersion uint64) (digest uint64, _ error) {
	err := scanEncodedChanges(s.db.Load(), previousVersion, func(_ uint64, encoded []byte) error {
		digest = xxhash.Sum64(encoded)
		return errStopScan
	})
	return digest, s.checkRead(err)
}

// EncodeCopy is EncodeCopiedChanges under seal, for changes of any size. The commands before the last stage large ones, as the chunks
// of a customer map. They omit those that s has, so that a repeated copy continues an interrupted one.
func (s *Store) EncodeCopy(changes []catalog.Change, currentEpoch traffic.Epoch, seal uint64) ([][]byte, error) {
	command, err := EncodeCopiedChanges(changes, currentEpoch)
	if err != nil || len(command) <= maxInlineChangeBytes || s.State().FeatureVersion < catalog.FifthFeatureVersion {
		return [][]byte{GuardCommand(seal, command)}, err
	}
	// The staged changes lack currentEpoch, which differs between two attempts.
	staged, err := json.Marshal(changes)
	if err != nil {
		return nil, err
	}
	digest := xxhash.Sum64(staged)
	commands, err := s.EncodeAbsentChunks(digest, staged)
	return append(commands, GuardCommand(seal, encodeKey(commandStagedChanges, digest, uint64(max(currentEpoch, 1))))), err
}

// applyStagedChanges applies the last command of EncodeCopy.
func (u *update) applyStagedChanges(payload []byte) error {
	if len(payload) != 16 {
		return u.refuse(errMalformedCommand)
	}
	digest, openEpoch := binary.BigEndian.Uint64(payload), traffic.Epoch(binary.BigEndian.Uint64(payload[8:]))
	staged, err := readChunks(u.db, digest)
	if err != nil {
		return err
	}
	// Only a change of the catalog deletes a chunk.
	if xxhash.Sum64(staged) != digest {
		return u.refuse(fmt.Errorf("the staged changes %016x are incomplete: %w", digest, catalog.ErrVersionMismatch))
	}
	var changes []catalog.Change
	if err := json.Unmarshal(staged, &changes); err != nil {
		return u.refuse(fmt.Errorf("%w: %w", errMalformedCommand, err))
	}
	for index := range changes {
		changes[index].OpenEpoch = openEpoch
	}
	if err := u.applyDecodedChanges(changes, true, 0); err != nil || u.result.Err != nil {
		return err
	}
	return u.deleteChunks(digest)
}
