package catalogsync

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// commitMargin is how long after the start of its first epoch a change may still be uncommitted.
const commitMargin = 5 * time.Second

// RefreshCatalog returns state or a later one, and whether its catalog is known to have the changes
// that are dated up to epoch. That is so unless the first shard has been unreachable since epoch began,
// or since a time at which an enrollment could still be dated back to epoch. It calls the first shard only if no earlier call has established the result.
func (s *Syncer) RefreshCatalog(ctx context.Context, state *store.State, epoch traffic.Epoch) (_ *store.State, isCurrent bool) {
	if isCopy := s.replica.IsCopy(); isCopy || s.shard == catalog.FirstShard {
		return state, !isCopy
	}
	datedEpoch, refreshedEpoch := s.readDatedEpoch(), traffic.Epoch(s.refreshedEpoch.Load())
	if refreshedEpoch > datedEpoch { // It is from a clock that was ahead.
		s.refreshedEpoch.CompareAndSwap(int64(refreshedEpoch), 0)
		refreshedEpoch = 0
	}
	isCurrent = epoch <= refreshedEpoch && (refreshedEpoch == datedEpoch || !s.mayBackdateEnrollment(state.Catalog, epoch, refreshedEpoch))
	if announced := state.Catalog.Announcement(); announced.FirstEpoch <= epoch && (refreshedEpoch < announced.LastChangeEpoch || announced.OpeningVersion != 0) {
		isCurrent = false
	}
	if !isCurrent {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		isCurrent = s.reachNewestCatalog(ctx) == nil
		// A concurrent call may have stored a later epoch.
		for isCurrent && refreshedEpoch < datedEpoch && !s.refreshedEpoch.CompareAndSwap(int64(refreshedEpoch), int64(datedEpoch)) {
			refreshedEpoch = traffic.Epoch(s.refreshedEpoch.Load())
		}
	}
	if newest := s.store.State(); newest.Catalog.Version() > state.Catalog.Version() {
		state = newest
	}
	return state, isCurrent
}

// announceArrivals returns once every shard asks the first before it answers for an epoch to which one of arrivals dates
// an edge back. The change that has them must be prepared before the result's LastChangeEpoch, and under its OpeningVersion.
// The result is nil if arrivals need no announcement.
func (s *Syncer) announceArrivals(ctx context.Context, current *catalog.Catalog, arrivals []catalog.Arrival) (_ *catalog.Announcement, err error) {
	var change catalog.Change
	for _, arrival := range arrivals {
		if first, _ := current.FindEnrollment(arrival.Edge); arrival.FirstEpoch < first {
			change.AnnouncedEpoch = min(cmp.Or(change.AnnouncedEpoch, arrival.FirstEpoch), arrival.FirstEpoch)
		}
	}
	if change.IsEmpty() || len(current.ShardNumbers()) < 2 {
		return nil, nil
	}
	if current, err = s.commitChange(ctx, anyVersion, func(*catalog.Catalog) (catalog.Change, error) { return change, nil }); err != nil {
		return nil, err
	}
	if err := s.waitForSyncs(ctx, current.Version(), current.ShardNumbers()); err != nil {
		return nil, errortype.Errorf(errortype.ErrShardUnconfirmed, "an earlier start needs every shard, and %w", err)
	}
	return new(current.Announcement()), nil
}

// endAnnouncement lets the other shards answer for the announced epochs without a call again.
func (s *Syncer) endAnnouncement(ctx context.Context) error {
	prepare := func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareAnnouncementEnd(s.readCurrentEpoch()), nil
	}
	if change, _ := prepare(s.store.State().Catalog); !change.EndsAnnouncement {
		return nil
	}
	_, err := s.commitChange(ctx, anyVersion, prepare)
	return err
}

// reachNewestCatalog returns once this replica has the first shard's version.
func (s *Syncer) reachNewestCatalog(ctx context.Context) error {
	reply, err := s.peers.ReadShard(catalog.FirstShard).ReadCatalogVersion(ctx, &emptypb.Empty{})
	if err == nil {
		_, err = s.ReachCatalogVersion(ctx, &peerpb.Sender{Shard: catalog.FirstShard, CatalogVersion: reply.Version})
	}
	return err
}

// AwaitCatalog implements api.Admin.
func (a *Admin) AwaitCatalog(ctx context.Context) error {
	// The first shard's reads have their own barrier, and a drill is meant to show its backup.
	if a.shard == catalog.FirstShard || a.replica.IsCopy() {
		return nil
	}
	if err := a.syncer.reachNewestCatalog(ctx); err != nil {
		return fmt.Errorf("%w: the copy on shard %d may be outdated: %s", query.ErrUnavailable, a.shard, err.Error())
	}
	return nil
}

// waitForStaleRefreshes returns once no shard relies on a refresh from before the call for the epochs to which an
// enrollment can be dated back. Either every shard has the newest catalog, or those refreshes have expired, which takes one epoch.
func (s *Syncer) waitForStaleRefreshes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, traffic.EpochDuration)
	defer cancel()
	for len(s.store.State().Catalog.ShardNumbers()) > 1 && ctx.Err() == nil && s.waitForAllSyncs(ctx) != nil {
		wait.Sleep(ctx, syncInterval)
	}
}

// readDatedEpoch returns the last epoch whose changes the first shard has committed by now.
func (s *Syncer) readDatedEpoch() traffic.Epoch {
	return traffic.EpochAt(s.clock.ReadClock().Add(-commitMargin))
}

// backdating has results of catalog.MayBackdateEnrollment, by epoch, for one catalog and refreshed epoch.
type backdating struct {
	catalog        *catalog.Catalog
	refreshedEpoch traffic.Epoch
	results        sync.Map
}

// mayBackdateEnrollment scans the roster once for each epoch. Every query needs the result while the first shard is slow or down.
func (s *Syncer) mayBackdateEnrollment(current *catalog.Catalog, epoch, refreshedEpoch traffic.Epoch) bool {
	cached := s.backdating.Load()
	if cached == nil || cached.catalog != current || cached.refreshedEpoch != refreshedEpoch {
		cached = &backdating{catalog: current, refreshedEpoch: refreshedEpoch}
		s.backdating.Store(cached)
	}
	result, _ := cached.results.LoadOrStore(epoch, sync.OnceValue(func() bool { return current.MayBackdateEnrollment(epoch, refreshedEpoch) }))
	return result.(func() bool)()
}
