package history

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Unit is the entries of the feed that history records together: one epoch from the cutoff on, or the late summaries
// of one minute. The revision in the unit's marker is history's cursor, and is committed with its last table.
type Unit struct {
	Range
	Entries feed.Feed
	period  period
}

// ScanUnits iterates over the units of entries in ascending order. entries must not start or end within a late minute.
func ScanUnits(entries feed.Feed, cutoff traffic.Epoch) iter.Seq[Unit] {
	return func(yield func(Unit) bool) {
		for _, part := range []struct {
			level   level
			entries feed.Feed
		}{{minuteLevel | lateFlag, entries.Before(cutoff)}, {epochLevel, entries.From(cutoff)}} {
			for first, group := range part.entries.GroupBy(levels[part.level.base()].epochCount) {
				if p := findPeriod(part.level, first); !yield(Unit{p.epochs(), group, p}) {
					return
				}
			}
		}
	}
}

// Revision grows whenever one of the unit's entries changes.
func (u Unit) Revision() uint64 {
	revision, _ := u.Entries.SumRevisions()
	return revision
}

// IsRecorded reports whether history holds the unit at its revision, and not only provisionally.
// Until then, the store must not delete its summaries.
func (u Unit) IsRecorded(db pebble.Reader) (bool, error) {
	marker, err := readMarker(db, u.period)
	return u.hasReached(marker.GetRevision()), err
}

// hasReached reports whether a record with the given revision has all of the unit.
func (u Unit) hasReached(recordedRevision uint64) bool {
	revision := u.Revision()
	return recordedRevision == revision || recordedRevision > revision && u.period.isLate()
}

// readRevision returns the revision of the unit's record, even if that is provisional, or 0.
func (u Unit) readRevision(db pebble.Reader) (uint64, error) {
	marker, err := readMarker(db, u.period)
	return max(marker.GetRevision(), marker.GetProvisionalRevision()), err
}
