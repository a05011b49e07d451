// Package catalogsync changes the catalog on the first shard, and copies it to the others.
package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// syncInterval is the least time between two copies, which bounds the delay of a change such as a revocation.
	syncInterval = 250 * time.Millisecond
	syncTimeout  = time.Minute
	// syncPageBytes limits a page of several changes.
	syncPageBytes = 1 << 20
	// refreshTimeout is how long a read waits for newer changes before it uses this shard's copy.
	refreshTimeout = time.Second
)

// Syncer keeps this shard's copy of the catalog current, and commits changes to it on the
// first shard. It is safe for concurrent use.
type Syncer struct {
	name            string
	shard           int
	firstShardPeers []string
	seeds           []string
	store           *store.Store
	logger          *slog.Logger
	clock           Clock
	replica         Replica
	log             Log
	tasks           Tasks
	peers           Peers
	reports         Reports
	membership      Membership
	features        Features
	activity        Activity
	customers       *CustomerCache
	// changeMutex serializes this coordinator's changes to the catalog, which would otherwise retry each other.
	changeMutex wait.Mutex
	// departureMutex does the same for its writes of the pending departures.
	departureMutex wait.Mutex
	declarations   declarations
	// refreshedEpoch is an epoch up to which this replica has the first shard's changes, or 0.
	refreshedEpoch atomic.Int64
	// followedEpoch is the same for the last copy of FollowFirstShard, which only a leader makes.
	followedEpoch atomic.Int64
	backdating    atomic.Pointer[backdating]
	// syncFailure is nil unless the last copy of FollowFirstShard has failed.
	syncFailure atomic.Pointer[syncFailure]
	// nextComparedID is the progress of unifyDates, which only MaintainCatalog calls.
	nextComparedID traffic.EdgeID
	// oneSidedEnds are the dates that unifyDates has left to the change that raises the feature version.
	oneSidedEnds []catalog.DelayedEnds
	// slowSyncs is unbuffered, and runSlowSyncs receives from it.
	slowSyncs chan slowSync
	// unauditedBackups holds the entries that this shard could not store at once.
	unauditedBackups chan catalog.AuditEntry
}

// NewSyncer returns the syncer of one shard.
func NewSyncer(dependencies Dependencies, customers *CustomerCache) *Syncer {
	return &Syncer{
		name:            dependencies.Name,
		shard:           dependencies.Shard,
		firstShardPeers: dependencies.FirstShardPeers,
		seeds:           dependencies.Seeds,
		store:           dependencies.Store,
		logger:          dependencies.Logger,
		clock:           dependencies.Clock,
		replica:         dependencies.Replica,
		log:             dependencies.Log,
		tasks:           dependencies.Tasks,
		peers:           dependencies.Peers,
		reports:         dependencies.Reports,
		membership:      dependencies.Membership,
		features:        dependencies.Features,
		activity:        dependencies.Activity,
		customers:       customers,
		slowSyncs:       make(chan slowSync),

		unauditedBackups: make(chan catalog.AuditEntry, maxUnauditedBackupCount),
	}
}

// ReadCatalogVersion implements peerpb.CoordinatorServer.
func (s *Syncer) ReadCatalogVersion(ctx context.Context, _ *emptypb.Empty) (*peerpb.CatalogVersion, error) {
	state, err := s.log.ReadState(ctx)
	if err != nil {
		return nil, err
	}
	return &peerpb.CatalogVersion{Version: state.Catalog.Version(), FeatureVersion: uint32(state.FeatureVersion)}, nil
}

// ReadChanges serves peercall.ReadChanges.
func (s *Syncer) ReadChanges(ctx context.Context, request *peerpb.CatalogVersion) ([]catalog.Change, error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	if request.GetAcceptsChunks() {
		if isLarge, err := s.store.IsLargeChange(request.GetVersion()); isLarge || err != nil {
			return []catalog.Change{{}}, err
		}
	}
	changes, err := s.store.ReadChanges(request.Version, syncPageBytes)
	return changes, cmp.Or(s.checkCallerFeatures(request), err)
}

// checkCallerFeatures must follow a read of changes, during which the feature version can rise.
func (s *Syncer) checkCallerFeatures(caller *peerpb.CatalogVersion) error {
	if required := s.store.State().Catalog.FeatureVersion(); required > max(int(caller.GetFeatureVersion()), catalog.FirstFeatureVersion) {
		return errortype.Errorf(errortype.ErrConflict, "the catalog has feature version %d: upgrade every coordinator of the calling shard", required)
	}
	return nil
}

// ReadCustomerMap implements peerpb.CoordinatorServer.
func (s *Syncer) ReadCustomerMap(ctx context.Context, request *peerpb.CustomerMapRequest) (*peerpb.CustomerMap, error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	chunk, err := s.store.ReadCustomerMapChunk(request.Digest, request.GetChunkIndex())
	return &peerpb.CustomerMap{Encoded: chunk, IsChunk: true}, err
}

// RegisterShard serves peercall.RegisterShard.
func (s *Syncer) RegisterShard(ctx context.Context, described catalog.Shard) (*emptypb.Empty, error) {
	// A late copy of this call needs no base version, since the shard's leader corrects a stale entry.
	_, err := s.commitChange(ctx, 0, func(current *catalog.Catalog) (catalog.Change, error) {
		shards, err := current.PrepareRegistration(described)
		return catalog.Change{Shards: shards}, err
	})
	return &emptypb.Empty{}, err
}

// commitChange applies the change that prepare derives from the newest catalog, and
// returns a catalog that includes it. prepare is called again if another change came first.
// It fails rather than overwrite a change that follows baseVersion. Joins wait while prepare runs.
func (s *Syncer) commitChange(ctx context.Context, baseVersion uint64, prepare func(*catalog.Catalog) (catalog.Change, error)) (*catalog.Catalog, error) {
	return s.commitVersionedChange(ctx, func(state *store.State) (catalog.Change, error) {
		if err := s.activity.CheckActive(); err != nil {
			return catalog.Change{}, err
		}
		change, err := prepare(state.Catalog)
		if err == nil {
			err = state.Catalog.CheckOverwrite(change, baseVersion)
		}
		// The catalog's version rises only once every shard is registered at an address that replies.
		if err == nil && !change.IsEmpty() && change.FeatureVersion == 0 && len(change.Shards) == 0 {
			err = state.CheckServed()
		}
		s.addAuditEntry(ctx, state.Catalog, &change) // This precedes FenceRemovals, which turns a removal into a fence.
		change.Version, change.FirstEpoch = state.Catalog.Version()+1, max(change.FirstEpoch, s.readCurrentEpoch()+1)
		if change = state.Catalog.FenceRemovals(change); err == nil && !state.Catalog.IsFenced(change) {
			err = fmt.Errorf("%w: the change narrows the roster of another shard, and lacks its fences", catalog.ErrConflict)
		}
		return change, err
	})
}

// commitVersionedChange is commitChange for a change that has its Version, and that a copy may make.
func (s *Syncer) commitVersionedChange(ctx context.Context, prepare func(*store.State) (catalog.Change, error)) (*catalog.Catalog, error) {
	if s.shard != catalog.FirstShard {
		return nil, fmt.Errorf("coordinator %s belongs to shard %d, and only shard %d changes the catalog: check first_shard_peers",
			s.name, s.shard, catalog.FirstShard)
	}
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	for {
		state, err := s.log.ReadState(ctx)
		if err != nil {
			return nil, err
		}
		change, err := prepare(state)
		if err != nil || change.IsEmpty() {
			return state.Catalog, convertCatalogError(err)
		}
		if err := s.checkActorToken(ctx, state.Catalog); err != nil {
			return state.Catalog, err
		}
		s.addAuditEntry(ctx, state.Catalog, &change)
		if err := s.proposeChange(ctx, state.Catalog.AddInheritedLabels(change)); !errors.Is(err, catalog.ErrVersionMismatch) {
			if err == nil && change.Audit != nil && change.Audit.Actor != "" {
				s.logger.Info("audit", "actor", change.Audit.Actor, "change", change.Audit.Description)
			}
			return s.store.State().Catalog, err
		}
	}
}

// readBaseCatalog returns the newest catalog, for a change that is too slow to prepare inside commitChange.
// The base version of its request keeps that change from overwriting one that is committed meanwhile.
func (s *Syncer) readBaseCatalog(ctx context.Context) (*catalog.Catalog, error) {
	return s.commitChange(ctx, anyVersion, func(*catalog.Catalog) (catalog.Change, error) { return catalog.Change{}, nil })
}

// readCurrentEpoch returns the epoch of the shard's clock.
func (s *Syncer) readCurrentEpoch() traffic.Epoch { return traffic.EpochAt(s.clock.ReadClock()) }

func convertCatalogError(err error) error {
	switch {
	case errors.Is(err, catalog.ErrConflict):
		return errortype.Errorf(errortype.ErrConflict, "%w", err)
	case errors.Is(err, catalog.ErrUnknownEdge), errors.Is(err, catalog.ErrUnknownRegion):
		return errortype.Errorf(query.ErrNotFound, "%w", err)
	default:
		return err
	}
}

// proposeChange applies a new change from the next epoch, or from its FirstEpoch if that is later.
func (s *Syncer) proposeChange(ctx context.Context, change catalog.Change) error {
	currentEpoch := s.readCurrentEpoch()
	change.FirstEpoch = max(change.FirstEpoch, currentEpoch+1)
	command, err := store.EncodeChange(change, currentEpoch)
	if err != nil {
		return err
	}
	return s.log.ProposeCommand(ctx, command)
}

// ReadCatalog returns the newest catalog, or this shard's copy if the first shard is unreachable.
func (s *Syncer) ReadCatalog(ctx context.Context) (*catalog.Catalog, error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	if s.shard != catalog.FirstShard {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = s.syncCatalog(ctx, s.peers.CallShard(catalog.FirstShard)) // MaintainCatalog reports failures
	}
	return s.store.State().Catalog, nil
}

// ReachCatalogVersion returns a state whose catalog is at least as new as the sender's.
func (s *Syncer) ReachCatalogVersion(ctx context.Context, sender *peerpb.Sender) (*store.State, error) {
	if state := s.store.State(); state.Catalog.Version() >= sender.GetCatalogVersion() {
		return state, nil
	}
	if s.shard == catalog.FirstShard { // It has every change, and copies none.
		state, err := s.log.ReadState(ctx)
		if err == nil && state.Catalog.Version() < sender.GetCatalogVersion() {
			err = fmt.Errorf("%w: the first shard lacks version %d of the catalog, which shard %d has", errortype.ErrNotReady, sender.GetCatalogVersion(), sender.GetShard())
		}
		return state, err
	}
	source := int(sender.GetShard())
	if len(s.membership.ListPeerAddresses(source)) == 0 {
		source = catalog.FirstShard
	}
	if err := s.syncCatalog(ctx, s.peers.CallShard(source)); err != nil {
		return nil, fmt.Errorf("copy version %d of the catalog from shard %d: %w", sender.GetCatalogVersion(), source, err)
	}
	return s.store.State(), nil
}

// Contract implements api.Backend.
func (s *Syncer) Contract(ctx context.Context) (contract.Contract, error) {
	current, err := s.ReadCatalog(ctx)
	if err != nil {
		return contract.Contract{}, err
	}
	newest, _ := current.NewestContract()
	return newest, nil
}

// Roster implements api.Backend.
func (s *Syncer) Roster(ctx context.Context) ([]traffic.Edge, error) {
	current, err := s.ReadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(current.ListCurrentEdges(catalog.AnyShard), func(edge traffic.Edge) bool {
		_, isPending := current.FindPendingRemoval(edge.ID)
		return isPending
	}), nil
}
