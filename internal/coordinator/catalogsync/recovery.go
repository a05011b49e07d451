package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// finishRecovery regains the changes that `restore` or `recover force` lost, as far as other
// shards have them. It does nothing unless store.State.Recovery is set. changeMutex must be held.
//
// The first shard has every change, so another shard needs only that one. The first shard needs
// no other, since one that it cannot reach calls MergeLostChanges later. Its last changes may
// have reached none, so its roster stays unconfirmed until an operator confirms it.
func (s *Syncer) finishRecovery(ctx context.Context) error {
	state, err := s.member.ReadState(ctx)
	if err != nil || state.Recovery == nil {
		return err
	}
	if err = s.checkSuccession(ctx); err != nil {
		return err
	}
	if s.member.Shard != catalog.FirstShard {
		err = s.copyCatalogWithMoves(ctx)
	} else {
		_ = s.copyFromAllShards(ctx) // MergeLostChanges makes up for a failure.
		err = s.proposeRecovery(ctx, state.Recovery)
	}
	if err != nil {
		return fmt.Errorf("shard %d was restored, and has yet to compare its catalog with the other shards': %w", s.member.Shard, err)
	}
	return s.member.ProposeCommand(ctx, store.EncodeRecoveryEnd(state.Recovery.Generation))
}

// proposeRecovery commits the change of recovery, unless another member has. A second one would contradict a confirmation.
func (s *Syncer) proposeRecovery(ctx context.Context, recovery *store.Recovery) error {
	for {
		current := s.member.Store.State().Catalog
		if current.RecoveryVersion() == recovery.GetVersion() {
			return nil
		}
		err := s.proposeChange(ctx, current.PrepareRecovery(recovery.FirstEpoch, s.readCurrentEpoch(), recovery.GetVersion()))
		if !errors.Is(err, catalog.ErrVersionMismatch) {
			return err
		}
	}
}

// copyFromAllShards also copies from the shards that the copied changes add. It continues after an error.
func (s *Syncer) copyFromAllShards(ctx context.Context) (err error) {
	isCalled := map[int]bool{s.member.Shard: true}
	for {
		numbers := s.member.Store.State().Catalog.ShardNumbers()
		index := slices.IndexFunc(numbers, func(number int) bool { return !isCalled[number] })
		if index < 0 {
			return err
		}
		isCalled[numbers[index]] = true
		err = errors.Join(err, s.copyCatalog(ctx, s.member.ReadShard(numbers[index])))
	}
}

// advanceRecovery is the leader's call of finishRecovery. A copy cannot conflict, unlike a merge. The first
// shard therefore waits until it has copied from every shard, of which it may know none, or until its next change.
func (s *Syncer) advanceRecovery(ctx context.Context) error {
	state := s.member.Store.State()
	if state.Recovery == nil {
		return nil
	}
	if s.member.Shard == catalog.FirstShard {
		if err := s.copyFromAllShards(ctx); err != nil || len(state.Catalog.ShardNumbers()) < 2 {
			return err
		}
	}
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	return s.finishRecovery(ctx)
}

// isFirstShardBehind reports whether the first shard's leader has reported an older catalog than this shard's.
func (s *Syncer) isFirstShardBehind() bool {
	current := s.member.Store.State().Catalog
	return slices.ContainsFunc(current.Shard(catalog.FirstShard).Members, func(described catalog.Member) bool {
		report, isRecent := s.member.FindRecentReport(described.Name)
		return isRecent && report.GetState() == "leader" && report.GetCatalogVersion() < current.Version()
	})
}

// isIntactSince reports whether the shard with the given number has replied, and has had no restore and no forced recovery from epoch onward.
func (s *Syncer) isIntactSince(number int, epoch traffic.Epoch) (isIntact bool) {
	for _, described := range s.member.Store.State().Catalog.Shard(number).Members {
		report, isRecent := s.member.FindRecentReport(described.Name)
		// A generation is on the system clock.
		if report.GetGeneration() != 0 && time.Since(time.Unix(0, int64(report.GetGeneration()))) <= s.member.ReadClock().Sub(epoch.Start()) {
			return false
		}
		isIntact = isIntact || isRecent && report.GetLeader() != ""
	}
	return isIntact
}

// dialShard returns a client of a shard that may be absent from the catalog.
func (s *Syncer) dialShard(described catalog.Shard) peerpb.CoordinatorClient {
	var addresses []string
	for _, member := range described.Members {
		addresses = append(addresses, member.PeerAddress)
	}
	return peer.NewClient(s.member.NewTransport(addresses...))
}
