package store

import (
	"encoding/json"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// The audit log has a key for each change with a catalog.AuditEntry. It outlasts the compaction of those changes.
const (
	prefixAudit = 'A'
	// auditRetention exceeds 13 months.
	auditRetention = 400 * 24 * time.Hour
	// maxExpiredAuditCount limits what one entry deletes, so that a change under a wrong clock cannot erase the log.
	maxExpiredAuditCount = 2
)

// writeAuditEntry stores the entry of change, if it has one, and deletes the oldest entries if they have expired by then.
func (u *update) writeAuditEntry(change catalog.Change) error {
	if change.Audit == nil {
		return nil
	}
	encoded, err := json.Marshal(change.Audit)
	if err == nil {
		err = u.batch.Set(encodeKey(prefixAudit, change.Version), encoded, nil)
	}
	if err != nil {
		return err
	}
	deletedCount := 0
	return scanPrefix(u.db, prefixAudit, func(key, value []byte) error {
		var entry catalog.AuditEntry
		if err := json.Unmarshal(value, &entry); err != nil {
			return err
		}
		if deletedCount++; deletedCount > maxExpiredAuditCount || change.Audit.Time.Sub(entry.Time) < auditRetention {
			return errStopScan
		}
		return u.batch.Delete(key, nil)
	})
}

// ScanAuditLog visits the entries of the changes before endVersion, from the newest, until visit returns false.
func (s *Store) ScanAuditLog(endVersion uint64, visit func(version uint64, entry catalog.AuditEntry) bool) error {
	iterator, err := s.db.Load().NewIter(&pebble.IterOptions{LowerBound: encodeKey(prefixAudit), UpperBound: encodeKey(prefixAudit, endVersion)})
	if err != nil {
		return s.checkRead(err)
	}
	for isValid := iterator.Last(); isValid; isValid = iterator.Prev() {
		var entry catalog.AuditEntry
		if err = json.Unmarshal(iterator.Value(), &entry); err != nil || !visit(decodeFirstField(iterator.Key()), entry) {
			break
		}
	}
	if closeErr := iterator.Close(); closeErr != nil {
		return s.checkRead(closeErr)
	}
	return err
}
