package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// The store deletes a minute's late summaries for space only while the late tables hold exactly those. Before the
// next rebuild replaces these tables, it copies them. Each rebuild then adds the later summaries to that copy.

// copyCompactedMinute copies the late tables of minute and of its epochs, unless the copy has revision.
func (u *update) copyCompactedMinute(minute period, revision uint64) error {
	if copied, err := readMarker(u.db, minute.compacted()); err != nil || copied.GetRevision() >= revision {
		return err
	}
	if marker, err := readMarker(u.db, minute); err != nil {
		return err
	} else if marker.GetRevision() != revision {
		return fmt.Errorf("the late minute from epoch %d has revision %d, and was compacted at %d", minute.first, marker.GetRevision(), revision)
	}
	for epoch := minute.first; epoch < minute.end(); epoch++ {
		if err := u.copyLatePeriod(period{level: epochLevel, first: epoch}.late()); err != nil {
			return err
		}
	}
	if err := u.copyLatePeriod(minute); err != nil {
		return err
	}
	return u.commit()
}

// copyLatePeriod replaces p.compacted() with p, and leaves its marker in the command.
func (u *update) copyLatePeriod(p period) (err error) {
	marker, err := readMarker(u.db, p)
	if marker == nil {
		return err
	}
	next := period{level: p.level, first: p.end()}
	u.command.deleteRange(p.compacted().buildMarkerKey(), next.compacted().buildMarkerKey())
	iterator, err := u.db.NewIter(&pebble.IterOptions{LowerBound: append(p.buildMarkerKey(), 0), UpperBound: next.buildMarkerKey()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		u.command.setKey(append(p.compacted().buildMarkerKey(), iterator.Key()[markerKeyBytes:]...), value)
		if err := u.submitIfFull(); err != nil {
			return err
		}
	}
	return u.command.setMessage(p.compacted().buildMarkerKey(), marker)
}

// writeLatePeriod is writePeriod for the sum of parts and of p.compacted(). The revision of a minute's marker must include both.
func (u *update) writeLatePeriod(ctx context.Context, p period, marker *historypb.Marker, parts map[traffic.TableID][]*table) error {
	compacted, err := readMarker(u.db, p.compacted())
	if err != nil {
		return err
	}
	if compacted != nil {
		runs, revision := overlayRuns(p, compacted.GetRuns(), marker.GetRuns()), marker.GetRevision()
		compacted.Runs = nil
		marker = joinMarkers([]*historypb.Marker{compacted, marker})
		if marker.Runs = runs; p.level.base() == minuteLevel {
			marker.Revision = revision
		}
	}
	precision := u.describePrecision(marker)
	return u.writePeriod(ctx, p, marker, idleRegions{}, func(id traffic.TableID) (*table, error) {
		tables := parts[id]
		if compacted != nil {
			earlier, err := readTable(u.db, p.compacted(), id, selectAllKeys())
			if err != nil {
				return nil, err
			}
			tables = append(slices.Clip(tables), earlier)
		} else if p.level.base() == epochLevel {
			return tables[0], nil // buildTable has rounded it.
		}
		sum := sumTables(tables)
		return u.round(&u.rounded, sum, precision.computeLimit(p, id, sum.scopes.Packets.Total, sum.threshold.packets == 0), u.random), nil
	})
}

// overlayRuns returns the runs of a sum of two records of p. An epoch that is in both has the
// configuration of earlier, so that a reader applies each amendment that either lacks.
func overlayRuns(p period, earlier, later []*historypb.EpochRun) (runs []*historypb.EpochRun) {
	for epoch := int64(p.first); epoch < int64(p.end()); epoch++ {
		var merged []*historypb.EpochRun
		for _, run := range slices.Concat(later, earlier) {
			if run.GetFirstEpoch() <= epoch && epoch <= run.GetLastEpoch() {
				merged = []*historypb.EpochRun{{
					FirstEpoch: epoch, LastEpoch: epoch, CustomerMapDigest: run.GetCustomerMapDigest(), AmendmentVersion: run.GetAmendmentVersion(),
					HasEgress: run.GetHasEgress() || len(merged) > 0 && merged[0].GetHasEgress(),
				}}
			}
		}
		runs = appendRuns(runs, merged)
	}
	return runs
}
