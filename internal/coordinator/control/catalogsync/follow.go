package catalogsync

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// followTimeout limits one wait for a change, so that it is renewed on members that have restarted.
const followTimeout = 10 * time.Second

// FollowFirstShard makes the leader of another shard copy each change of the catalog as soon as any
// member of the first shard has applied it, until ctx ends.
func (s *Syncer) FollowFirstShard(ctx context.Context) {
	if s.shard == catalog.FirstShard {
		return
	}
	first := s.peers.CallShard(catalog.FirstShard)
	s.tasks.RepeatAsLeader(ctx, "copy the catalog", syncInterval, syncTimeout, func(ctx context.Context) error {
		if !s.replica.IsLeader() || s.replica.IsCopy() {
			s.recordSync(nil)
			return nil
		}
		datedEpoch := s.readDatedEpoch()
		err := s.syncCatalog(ctx, first)
		if s.recordSync(err); err == nil {
			s.followedEpoch.Store(int64(datedEpoch))
			err = s.storeRefresh(ctx)
		}
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, followTimeout)
		defer cancel()
		// The next copy reports any failure.
		_, _ = first.WaitForCatalog(ctx, &peerpb.CatalogVersion{Version: s.store.State().Catalog.Version()})
		return nil
	})
}

// MayLackChanges implements ingest.Shards.
func (s *Syncer) MayLackChanges(epoch traffic.Epoch) bool {
	return s.shard != catalog.FirstShard && traffic.Epoch(s.followedEpoch.Load()) < epoch
}

// minFailureDuration exceeds an election on the first shard.
const minFailureDuration = 5 * time.Second

// syncFailure is the last error of the copies that have failed since start.
type syncFailure struct {
	start time.Time
	err   error
}

func (s *Syncer) recordSync(err error) {
	if err == nil {
		s.syncFailure.Store(nil)
		return
	}
	failure := &syncFailure{s.clock.ReadLocalClock(), err}
	if previous := s.syncFailure.Load(); previous != nil {
		failure.start = previous.start
	}
	s.syncFailure.Store(failure)
}

// DescribeSyncFailure returns why this leader has been unable to copy the first shard's catalog for minFailureDuration, or "".
func (s *Syncer) DescribeSyncFailure() string {
	if failure := s.syncFailure.Load(); failure != nil && s.clock.ReadLocalClock().Sub(failure.start) >= minFailureDuration {
		return failure.err.Error()
	}
	return ""
}

// WaitForCatalog implements peerpb.CoordinatorServer.
func (s *Syncer) WaitForCatalog(ctx context.Context, request *peerpb.CatalogVersion) (*emptypb.Empty, error) {
	for state := s.store.State(); state.Catalog.Version() <= request.Version; state = s.store.State() {
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &emptypb.Empty{}, nil
}

// commitEverywhere is the peer.Transport of an operator's change. It returns once the other shards have copied
// the change, or after refreshTimeout. Their answers about past epochs do not ask the first shard.
func (s *Syncer) commitEverywhere(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
	err := s.peers.ChooseTransport(catalog.FirstShard)(ctx, method, request, reply, options...)
	if err != nil || len(s.store.State().Catalog.ShardNumbers()) < 2 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_ = s.waitForAllSyncs(ctx) // The change is committed, and after a failure FollowFirstShard delivers it.
	return nil
}

// waitForAllSyncs is waitForSyncs for every shard and the first shard's current version.
func (s *Syncer) waitForAllSyncs(ctx context.Context) error {
	newest, err := s.peers.CallShard(catalog.FirstShard).ReadCatalogVersion(ctx, &emptypb.Empty{})
	if err != nil {
		return err
	}
	return s.waitForSyncs(ctx, newest.Version, s.store.State().Catalog.ShardNumbers())
}

// waitForSyncs returns once the shards with the given numbers have the first shard's catalog of version.
func (s *Syncer) waitForSyncs(ctx context.Context, version uint64, numbers []int) error {
	sender := &peerpb.Sender{Shard: catalog.FirstShard, CatalogVersion: version}
	var calls errgroup.Group
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if number == catalog.FirstShard {
			continue
		}
		calls.Go(func() error {
			if _, err := s.peers.ReadShard(number).ConfirmCatalog(ctx, sender); err != nil {
				return fmt.Errorf("shard %d has not confirmed version %d of the catalog: %w", number, version, err)
			}
			return nil
		})
	}
	return calls.Wait()
}
