package epochs

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (c *Cache) loadHistoryEpoch(ctx context.Context, state *store.State, epoch traffic.Epoch) (*aggregate.Aggregate, error) {
	if epoch >= state.Cutoff {
		return c.LoadAggregate(ctx, state, epoch)
	}
	roster := c.rosters.LoadRoster(state.Catalog, c.shard, epoch)
	return newEntry(state, epoch, roster, c.estimates.NewLoadEstimator(epoch)).Aggregate, nil
}

// NewHistoryReader returns a reader of this shard's history, with the rosters and customer maps of current.
func (c *Cache) NewHistoryReader(current *catalog.Catalog) *history.Reader {
	state, described := c.store.State(), describeCatalog(current, c.shard)
	return &history.Reader{
		Feed: state.Feed, Cutoff: state.Cutoff,
		DB: c.store.HistoryDB(),
		LoadEpoch: func(ctx context.Context, epoch traffic.Epoch) (history.Source, error) {
			return c.loadHistoryEpoch(ctx, c.store.State(), epoch)
		},
		HasSummaries: func(epoch traffic.Epoch) bool { return epoch >= c.store.State().Cutoff },
		LoadRoster: func(epochs history.Range) *aggregate.Roster {
			return c.rosters.LoadRangeRoster(current, c.shard, epochs)
		},
		ListLateEdges:   described.ListLateEdges,
		HasDelayedMap:   func(epochs history.Range) bool { return c.delayedMaps.overlaps(epochs, c.store.ReadChanges) },
		RecoveryVersion: current.RecoveryVersion(),
		HasCustomerMap:  described.HasCustomerMap,
		FindLosingIDs: func(epochs history.Range, digest uint64) *roaring.Bitmap {
			return findLosingIDs(current, epochs, digest)
		},
	}
}

// describeState returns the fields of a history.Progress that state determines for shard.
func describeState(state *store.State, shard int) history.Progress {
	progress := describeCatalog(state.Catalog, shard)
	progress.Feed, progress.Cutoff = state.Feed, state.Cutoff
	return progress
}

// describeCatalog returns the fields of a history.Progress that current determines for shard.
func describeCatalog(current *catalog.Catalog, shard int) history.Progress {
	return history.Progress{
		AmendmentVersion: current.AmendmentVersion(), ClosedEpochVersion: current.ClosedEpochVersion(),
		ListLateEdges: func(epochs history.Range, amendmentVersion uint64) []aggregate.Membership {
			return listLateEdges(current, shard, epochs, amendmentVersion)
		},
		HasCustomerMap: func(epochs history.Range, digest uint64) bool { return hasCustomerMap(current, epochs, digest) },
	}
}

// hasCustomerMap reports whether the schema of each of epochs has the customer map with digest.
func hasCustomerMap(current *catalog.Catalog, epochs history.Range, digest uint64) bool {
	for epoch := epochs.Last; epoch >= epochs.First; {
		schema := current.Schema(epoch)
		if schema.Customers.Digest != digest {
			return false
		}
		epoch = min(epoch, schema.FirstEpoch) - 1
	}
	return true
}

// findLosingIDs implements history.Reader.FindLosingIDs.
func findLosingIDs(current *catalog.Catalog, epochs history.Range, digest uint64) *roaring.Bitmap {
	union := roaring.New()
	for epoch := epochs.Last; epoch >= epochs.First; {
		schema := current.Schema(epoch)
		if prescribed := schema.Customers; prescribed.Digest != digest {
			ids := current.FindLosingIDs(epoch, digest)
			if ids == nil {
				return nil
			}
			union.Or(ids)
		}
		epoch = min(epoch, schema.FirstEpoch) - 1
	}
	return union
}

// delayedMaps has the epochs that release b89c8a0 summed under the previous customer map, because it copied the next late.
// Its history does not show them, but its copy of each change does. It is safe for concurrent use.
type delayedMaps struct {
	mutex  sync.Mutex
	isRead bool
	ranges []history.Range
}

// overlaps reports whether one of epochs is among them, or they cannot be read. readChanges is store.Store.ReadChanges.
func (d *delayedMaps) overlaps(epochs history.Range, readChanges func(version uint64, byteLimit int) ([]catalog.Change, error)) bool {
	const pageBytes = 1 << 20
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for version := uint64(0); !d.isRead; {
		changes, err := readChanges(version, pageBytes)
		if err != nil {
			d.ranges = nil
			return true
		}
		d.isRead = len(changes) == 0
		for _, change := range changes {
			// Only later releases set OpenEpoch.
			version, d.isRead = change.Version, d.isRead || change.OpenEpoch != 0
			if change.Schema != nil && change.Delay != nil && !d.isRead {
				d.ranges = append(d.ranges, history.Range{First: change.FirstEpoch, Last: change.Delay.FirstEpoch - 1})
			}
		}
	}
	return slices.ContainsFunc(d.ranges, func(delayed history.Range) bool { return delayed.First <= epochs.Last && epochs.First <= delayed.Last })
}
