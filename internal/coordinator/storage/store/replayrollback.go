package store

import (
	"encoding/binary"
	"fmt"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// FROZEN. Before feature version 4, a further shard replaced the changes that a recovery of the first shard had lost.
// Nothing proposes that any more, but a Raft log can still hold it.

// applyRollback applies copied changes that follow a base version, in place of those up to a lost version.
func (u *update) applyRollback(payload []byte) error {
	const headerBytes = 16
	if len(payload) < headerBytes {
		return u.refuse(errMalformedCommand)
	}
	baseVersion, lostVersion := binary.BigEndian.Uint64(payload), binary.BigEndian.Uint64(payload[8:])
	if version := u.state.Catalog.Version(); version != lostVersion {
		return u.refuse(fmt.Errorf("discard the changes up to %d at version %d: %w", lostVersion, version, catalog.ErrVersionMismatch))
	}
	return u.applyChanges(payload[headerBytes:], true, baseVersion)
}

// discardChanges deletes the changes that have led from baseVersion to lost. last is the last of those that replace them.
func (u *update) discardChanges(lost *catalog.Catalog, baseVersion uint64, last *catalog.Change) error {
	if u.state.FeatureVersion >= catalog.ThirdFeatureVersion {
		retainedVersion := baseVersion
		err := scanChanges(u.db, baseVersion, func(change catalog.Change, _ int) error {
			if change.Rollback != nil {
				retainedVersion = min(retainedVersion, change.Rollback.RetainedVersion)
			}
			return nil
		})
		if err != nil {
			return err
		}
		last.Rollback = u.state.Catalog.PrepareRollback(lost, retainedVersion, last.OpenEpoch)
		u.state.Catalog.ApplyRollback(*last.Rollback)
	}
	return u.batch.DeleteRange(encodeKey(prefixChange, baseVersion+1), encodeKey(prefixChange, lost.Version()+1), nil)
}
