package catalogsync

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// StoreJoin implements ingest.Roster.
func (s *Syncer) StoreJoin(ctx context.Context, request catalog.Join) error {
	if !s.store.State().LacksJoin(request) {
		return nil
	}
	command, err := store.EncodePendingJoin(request)
	if err != nil {
		return err
	}
	return s.log.ProposeCommand(ctx, command)
}

// JoinEdge implements ingest.Roster.
func (s *Syncer) JoinEdge(ctx context.Context, request catalog.Join) (peercall.JoinReply, error) {
	if err := s.forwardFailedStarts(ctx, request); err != nil {
		return peercall.JoinReply{}, err
	}
	reply, err := s.sendJoin(ctx, request)
	if !errors.Is(err, query.ErrUnavailable) && s.shard != catalog.FirstShard {
		_, _ = s.ReadCatalog(ctx) // The edge connects next. After a failure, MaintainCatalog copies the change.
	}
	return reply, err
}

func (s *Syncer) sendJoin(ctx context.Context, request catalog.Join) (peercall.JoinReply, error) {
	return peercall.CommitJoin.Call(ctx, s.peers.CallShard(catalog.FirstShard), request)
}

// forwardJoins sends the pending joins to the first shard, since their hosts may have stopped.
func (s *Syncer) forwardJoins(ctx context.Context) error {
	for _, pending := range s.store.State().ListPendingJoins() {
		if err := s.forwardFailedStarts(ctx, pending.Join); err != nil {
			return err
		}
		if err := s.forwardJoin(ctx, pending.Join); err != nil {
			return err
		}
	}
	return nil
}

// forwardFailedStarts sends the pending failed starts of the host of request. They must precede request, which ends their record.
func (s *Syncer) forwardFailedStarts(ctx context.Context, request catalog.Join) error {
	pending := s.store.State().PendingJoins
	index, exists := slices.BinarySearchFunc(pending, request.HostID, func(join catalog.Join, hostID []byte) int { return bytes.Compare(join.TokenHash, hostID) })
	if exists && !request.LacksCredential() {
		return s.forwardJoin(ctx, pending[index])
	}
	return nil
}

// forwardJoin sends pending unless the catalog has it. A refusal is no error, since the first shard records it.
func (s *Syncer) forwardJoin(ctx context.Context, pending catalog.Join) error {
	if !s.store.State().Catalog.LacksJoin(pending) {
		return nil
	}
	if _, err := s.sendJoin(ctx, pending); err != nil && errortype.ConvertError(err).Status >= http.StatusInternalServerError {
		return err
	}
	return nil
}

// CommitJoin serves peercall.CommitJoin. It commits a refusal before it returns it.
func (a *Admin) CommitJoin(ctx context.Context, request catalog.Join) (peercall.JoinReply, error) {
	var refusal error
	current, err := a.syncer.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (change catalog.Change, _ error) {
		if change, refusal = current.PrepareJoin(request, a.clock.ReadClock()); refusal == nil && len(change.AddedEdges) > 0 {
			return change, a.syncer.CheckAcceptsSummaries() // A recovery may have lost the token's revocation. The join stays pending.
		} else if refusal == nil {
			return change, nil
		}
		if token, err := current.ResolveJoinToken(request); err == nil {
			change = current.PrepareRefusal(request, token, refusal.Error())
		}
		return change, nil
	})
	if err != nil {
		return peercall.JoinReply{}, err
	} else if refusal != nil {
		return peercall.JoinReply{}, errortype.NewProblem(http.StatusForbidden, "%v", refusal)
	}
	return peercall.JoinReply{Enrollment: a.describeEnrollment(current, request.Name), Receipt: current.IssueReceipt(request, a.clock.ReadClock())}, nil
}
