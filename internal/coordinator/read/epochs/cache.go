package epochs

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxRebuildCount limits the older epochs that are read from the store at once.
const maxRebuildCount = 2

// Cache holds the aggregates of this shard's epochs in bounded memory. An aggregate
// is brought up to date in one way, whether it is live, evicted or completed late: by
// reading the summaries that the store's index lists and it lacks. It is safe for concurrent use.
type Cache struct {
	Validator Validator

	shard     int
	store     *store.Store
	replica   Replica
	rosters   *Rosters
	estimates *Estimates
	progress  *Progress

	byteLimit int64
	entries   aggregate.Cache[*epochEntry]
	// openEntry is the last entry of an epoch above the highest, which clients poll until its first summary.
	openEntry    atomic.Pointer[openEntry]
	rebuildSlots chan struct{}
	delayedMaps  delayedMaps
}

type epochEntry struct {
	*aggregate.Aggregate
	// customers is the map of the aggregate's schema.
	customers catalog.CustomerMap
	// pacedRevision is the revision at which reads of whole tables may proceed, while the epoch is live.
	pacedRevision atomic.Uint64
	// hasFailed is set if a background update has failed. Queries then repeat it, and report its error.
	hasFailed atomic.Bool

	// updateMutex protects added and findLosing.
	updateMutex sync.Mutex
	findLosing  losingFinder
	added       *roaring.Bitmap
}

// openEntry is valid for one version of the catalog, since its roster and schema can still change.
type openEntry struct {
	*epochEntry
	epoch   traffic.Epoch
	version uint64
}

// newEntry returns an entry without summaries. estimateLoad may be nil.
func newEntry(state *store.State, epoch traffic.Epoch, roster *aggregate.Roster, estimateLoad coverage.LoadEstimator) *epochEntry {
	schema := state.Catalog.Schema(epoch)
	return &epochEntry{added: roaring.New(), customers: schema.Customers, findLosing: newLosingFinder(state.Catalog, epoch), Aggregate: aggregate.New(aggregate.Config{
		Epoch: epoch, Schema: schema.SketchSchema(), Roster: roster, EstimateLoad: estimateLoad, IgnoresUnlistedEdges: true,
	})}
}

func (c *Cache) findEntry(state *store.State, epoch traffic.Epoch) *epochEntry {
	createEntry := func() *epochEntry {
		c.estimates.lastLoads.prune(state)
		roster := c.rosters.LoadRoster(state.Catalog, c.shard, epoch)
		return newEntry(state, epoch, roster, c.estimates.NewLoadEstimator(epoch))
	}
	if epoch <= state.HighestEpoch {
		return c.entries.Load(epoch, state.Catalog.ClosedEpochVersion(), createEntry)
	}
	open := c.openEntry.Load()
	if open == nil || open.epoch != epoch || open.version != state.Catalog.Version() {
		open = &openEntry{createEntry(), epoch, state.Catalog.Version()}
		c.openEntry.Store(open)
	}
	return open.epochEntry
}

// NewExpiredError returns the error for a read of an epoch before cutoff.
func NewExpiredError(epoch, cutoff traffic.Epoch) error {
	return fmt.Errorf("%w: epoch %d is past retention, which starts at epoch %d", query.ErrNotFound, epoch, cutoff)
}

func (c *Cache) updateEntry(entry *epochEntry, state *store.State, epoch traffic.Epoch) error {
	index, customers := state.Feed.Find(epoch), entry.customers
	entry.updateMutex.Lock()
	defer entry.updateMutex.Unlock()
	reports := listConflicts(index)
	err := c.store.ReadSummaries(epoch, coverage.SubtractEdges(index.Stored, entry.added), func(edge traffic.EdgeID, data []byte) error {
		parsed, err := c.Validator.parseStored(epoch, edge, data, customers, entry.findLosing)
		if err != nil {
			return fmt.Errorf("the stored summary of edge %d for epoch %d: %w", edge, epoch, err)
		}
		c.estimates.lastLoads.record(edge, describeLoad(epoch, parsed))
		reports = append(reports, aggregate.Report{Edge: edge, Summary: parsed})
		return nil
	})
	if errors.Is(err, store.ErrNotFound) {
		return NewExpiredError(epoch, max(c.store.State().Cutoff, epoch+1))
	} else if err != nil {
		return err
	}
	// With one update for each state, a view holds a prefix of the log, and its revision means the same on every replica.
	if err = entry.Update(reports...); err == nil {
		entry.added = roaring.Or(entry.added, index.Stored)
	}
	return err
}

// listConflicts returns a report without a summary for each conflicted edge of index.
func listConflicts(index feed.Entry) (reports []aggregate.Report) {
	for edge := range roaring.Values(index.Conflicts) {
		reports = append(reports, aggregate.Report{Edge: traffic.EdgeID(edge), IsConflicted: true})
	}
	for _, refused := range index.Refused {
		report := &reports[index.Conflicts.Rank(uint32(refused.Edge))-1]
		report.RefusedCount, report.RefusedVolumes = report.RefusedCount+1, report.RefusedVolumes.Add(refused.Volumes)
	}
	return reports
}

// evictEntries drops the least recently used entries that exceed the limits, and returns the size of the rest.
func (c *Cache) evictEntries() (retainedBytes int64) {
	newest := c.progress.FindNewestEpoch(c.store.State())
	isLeader := c.replica.IsLeader()
	if !isLeader {
		c.Validator.clear()
	}
	// An epoch may have become the newest since newest was read.
	return c.entries.Evict(time.Now(), c.byteLimit, func(epoch traffic.Epoch) bool { return isLeader && (isLive(newest, epoch) || epoch == newest+1) })
}
