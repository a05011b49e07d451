package catalogsync

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file covers the time from the activation of the first shard until an operator confirms the roster.

// CheckAcceptsSummaries implements ingest.Shards.
func (s *Syncer) CheckAcceptsSummaries() error {
	switch state := s.store.State(); {
	case state.IsInactive() || s.activity.IsRetired():
		return fmt.Errorf("%w: shard %d is a read-only copy", errortype.ErrNotReady, s.shard)
	case state.Catalog.HoldsSummaries(s.shard):
		return fmt.Errorf("%w: shard %d was restored, and may lack changes until `sketchmon fleet confirm`", errortype.ErrNotReady, s.shard)
	}
	return nil
}

// LimitCutoff returns target, or the present cutoff while the shard takes no summaries. The edges'
// spools then stay within the retention, in which a repeated change can still apply to them.
func (s *Syncer) LimitCutoff(state *store.State, target traffic.Epoch) (traffic.Epoch, error) {
	if s.CheckAcceptsSummaries() != nil {
		target = min(target, state.Cutoff)
	}
	return target, nil
}

// NoteShardCount implements ingest.Roster.
func (s *Syncer) NoteShardCount(count int32) { s.membership.NoteShardCount(count) }

// ConfirmRoster implements api.Admin.
func (a *Admin) ConfirmRoster(ctx context.Context, options api.ConfirmationOptions) error {
	request, err := newChange(ctx, a, options)
	if err == nil {
		_, err = peercall.CommitConfirmation.Call(ctx, a.committer, request)
	}
	return err
}

// CommitConfirmation serves peercall.CommitConfirmation. It needs every shard, since one without the recovery still answers as complete.
func (a *Admin) CommitConfirmation(ctx context.Context, request peercall.Change[api.ConfirmationOptions]) (*emptypb.Empty, error) {
	options := request.Value
	checked, err := a.syncer.readBaseCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if _, isUnconfirmed := checked.UnconfirmedEpoch(); !isUnconfirmed {
		return &emptypb.Empty{}, nil
	}
	if err := a.syncer.waitForSyncs(ctx, checked.Version(), checked.ShardNumbers()); err != nil {
		return nil, errortype.Errorf(errortype.ErrShardUnconfirmed, "a confirmation needs every shard, and %w", err)
	}
	_, err = a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareConfirmation(catalog.Confirmation{IsNothingLost: options.IsNothingLost}, request.BaseVersion, a.syncer.readCurrentEpoch())
	})
	return &emptypb.Empty{}, err
}
