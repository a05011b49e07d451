package catalogsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file runs the protocol of catalog.EdgeFence.

const (
	// maxFenceRoundCount leaves two rounds for other calls that replace or lift a fence.
	maxFenceRoundCount = 4
	// fenceLifetime exceeds the time for which commitFenced holds a fence. After it, the coordinator of that call has stopped.
	fenceLifetime = 2 * member.RemoteTimeout
)

// commitFenced is commitChange for a change that may need catalog.ListRequiredFences. It changes nothing if an owner
// does not reply. Its first round asks the owners without a fence, so that no summary waits for such a change.
func (s *Syncer) commitFenced(ctx context.Context, baseVersion uint64, prepare func(*catalog.Catalog) (catalog.Change, error)) (current *catalog.Catalog, err error) {
	var confirmation catalog.FenceConfirmation
	var held []catalog.EdgeFence
	defer func() {
		if err != nil && len(held) > 0 {
			_ = s.abortFences(ctx, held) // After a failure, resolveFences lifts them.
		}
	}()
	for round := range maxFenceRoundCount {
		var required []catalog.EdgeFence
		current, err = s.commitChange(ctx, baseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
			change, err := prepare(current)
			if required = nil; err != nil {
				return change, err
			}
			change.FirstEpoch = max(change.FirstEpoch, s.readCurrentEpoch()+1)
			if change, err = current.PrepareConfirmed(change, confirmation); err != nil || current.IsFenced(change) {
				return change, err
			}
			required = current.ListRequiredFences(change)
			return catalog.Change{}, current.CheckOverwrite(change, baseVersion)
		})
		if err != nil || len(required) == 0 {
			return current, err
		}
		if round > 0 {
			current, err = s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
				return current.PrepareEdgeFences(required)
			})
			if err != nil {
				return nil, err
			}
			held = selectFences(current, listFencedIDs(required))
		}
		if confirmation, err = s.confirmFences(ctx, current, required); err != nil {
			return nil, fmt.Errorf("nothing has changed, because %w", err)
		}
	}
	return nil, fmt.Errorf("%w: other calls changed the same edges during this one; repeat it", errortype.ErrConflict)
}

func listFencedIDs(fences []catalog.EdgeFence) (ids []traffic.EdgeID) {
	for _, fence := range fences {
		ids = append(ids, fence.Edge)
	}
	return ids
}

// selectFences returns the fences that current has for the edges with the given IDs.
func selectFences(current *catalog.Catalog, ids []traffic.EdgeID) []catalog.EdgeFence {
	sorted := slices.Sorted(slices.Values(ids))
	return slices.DeleteFunc(current.ListEdgeFences(), func(fence catalog.EdgeFence) bool {
		_, isSelected := slices.BinarySearch(sorted, fence.Edge)
		return !isSelected
	})
}

func (s *Syncer) abortFences(ctx context.Context, fences []catalog.EdgeFence) error {
	_, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) { return current.PrepareAbort(fences), nil })
	return err
}

// finishRemovals ends, in one change, each edge whose owners confirm its pending removal among fences, which are
// those of fenced. It returns the newest catalog, and fails if a removal stays pending.
func (s *Syncer) finishRemovals(ctx context.Context, fenced *catalog.Catalog, fences []catalog.EdgeFence) (*catalog.Catalog, error) {
	fences = slices.DeleteFunc(slices.Clone(fences), func(fence catalog.EdgeFence) bool { return !fence.IsRemoval })
	confirmation, confirmErr := s.confirmFences(ctx, fenced, fences)
	if len(confirmation.Summaries) == 0 {
		return fenced, confirmErr
	}
	current, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareEnds(confirmation), nil
	})
	return current, cmp.Or(err, confirmErr)
}

// resolveFences makes the first shard's leader finish the pending removals, and lift each other fence after
// fenceLifetime, until ctx ends. All leaves of one syncInterval so share their second change.
func (s *Syncer) resolveFences(ctx context.Context) {
	if s.shard != catalog.FirstShard {
		return
	}
	firstSeenTimes := map[uint64]time.Time{}
	s.tasks.RepeatOnChange(ctx, "finish removals", syncInterval, syncTimeout, func(ctx context.Context) error {
		current, previousTimes := s.store.State().Catalog, maps.Clone(firstSeenTimes)
		if clear(firstSeenTimes); !s.replica.IsLeader() {
			return nil
		}
		fences := current.ListEdgeFences()
		var expired []catalog.EdgeFence
		for _, fence := range fences {
			firstSeenTimes[fence.Version] = cmp.Or(previousTimes[fence.Version], time.Now())
			if !fence.IsRemoval && time.Since(firstSeenTimes[fence.Version]) > fenceLifetime {
				expired = append(expired, fence)
			}
		}
		var abortErr error
		if len(expired) > 0 {
			abortErr = s.abortFences(ctx, expired)
		}
		_, err := s.finishRemovals(ctx, current, fences)
		return errors.Join(abortErr, err)
	}, 0, commitMargin)
}

// confirmFences asks the owners of the epochs of fences for their summaries, once they have copied current.
// With an error, the result has the edges whose owners have all replied.
func (s *Syncer) confirmFences(ctx context.Context, current *catalog.Catalog, fences []catalog.EdgeFence) (catalog.FenceConfirmation, error) {
	confirmation := catalog.FenceConfirmation{Version: current.Version(), Summaries: map[traffic.EdgeID]catalog.Span{}}
	shardFences := map[int][]catalog.EdgeFence{}
	for _, fence := range fences {
		confirmation.Summaries[fence.Edge] = catalog.Span{}
		for _, number := range current.ListOwners(fence.Edge, fence.FirstEpoch) {
			shardFences[number] = append(shardFences[number], fence)
		}
	}
	numbers := slices.Sorted(maps.Keys(shardFences))
	replies, errs := make([]*peerpb.EdgeSpans, len(numbers)), make([]error, len(numbers))
	var calls sync.WaitGroup
	for index, number := range numbers {
		request := &peerpb.EdgesRequest{Sender: s.describeSender(current), FirstEpoch: int64(shardFences[number][0].FirstEpoch)}
		for _, fence := range shardFences[number] {
			request.EdgeIds, request.FirstEpoch = append(request.EdgeIds, uint32(fence.Edge)), min(request.FirstEpoch, int64(fence.FirstEpoch))
		}
		calls.Go(func() { replies[index], errs[index] = s.peers.ReadShard(number).ConfirmFences(ctx, request) })
	}
	calls.Wait()
	for index, number := range numbers {
		if err := errs[index]; err != nil {
			// The cause is not wrapped, so that no caller repeats the call on another member.
			errs[index] = errortype.Errorf(errortype.ErrShardUnconfirmed, "shard %d has not stated the last summaries of its edges: %s", number, err.Error())
		}
		for position, fence := range shardFences[number] {
			if earlier, exists := confirmation.Summaries[fence.Edge]; errs[index] != nil {
				delete(confirmation.Summaries, fence.Edge)
			} else if exists {
				confirmation.Summaries[fence.Edge] = earlier.Include(boundSummaries(fence, replies[index], position))
			}
		}
	}
	return confirmation, errors.Join(errs...)
}

// boundSummaries returns the span at position of reply, which is that of the edge of fence. If the removal has been pending
// for longer than the owner keeps its indexes, the span includes the fenced epochs whose indexes have expired.
func boundSummaries(fence catalog.EdgeFence, reply *peerpb.EdgeSpans, position int) catalog.Span {
	span := decodeSpan(reply.Spans[position])
	if cutoff := traffic.Epoch(reply.LateCutoff); fence.IsRemoval && cutoff > max(fence.FirstEpoch, fence.ChangeEpoch) {
		return span.Include(catalog.Span{FirstEpoch: fence.FirstEpoch, EndEpoch: cutoff})
	}
	return span
}

func decodeSpan(message *peerpb.EdgeSpan) catalog.Span {
	return catalog.Span{FirstEpoch: traffic.Epoch(message.FirstEpoch), EndEpoch: traffic.Epoch(message.EndEpoch)}
}

// ConfirmFences implements peerpb.CoordinatorServer.
func (s *Syncer) ConfirmFences(ctx context.Context, request *peerpb.EdgesRequest) (*peerpb.EdgeSpans, error) {
	state, ids, err := s.readStateForEdges(ctx, request)
	if err != nil {
		return nil, err
	}
	stored, err := s.findSummarySpans(state, ids, traffic.Epoch(request.FirstEpoch))
	reply := &peerpb.EdgeSpans{LateCutoff: int64(stored.Cutoff)}
	for _, id := range ids {
		reply.Spans = append(reply.Spans, &peerpb.EdgeSpan{FirstEpoch: int64(stored.Spans[id].First), EndEpoch: int64(stored.Spans[id].End)})
	}
	return reply, err
}

// readStateForEdges returns the IDs of request, and a state that has the sender's catalog and every earlier command.
func (s *Syncer) readStateForEdges(ctx context.Context, request *peerpb.EdgesRequest) (state *store.State, ids []traffic.EdgeID, err error) {
	for _, id := range request.EdgeIds {
		ids = append(ids, traffic.EdgeID(id))
	}
	if _, err = s.log.ReadState(ctx); err == nil {
		state, err = s.ReachCatalogVersion(ctx, request.Sender)
	}
	return state, ids, err
}
