package catalogsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	forwardInterval = time.Second
	// maxForwardCount limits the summaries that wait for their owners.
	maxForwardCount = 64
)

// ownership changes whenever a shard may have lost epochs to another. It is zero on a shard that no recovery has reached.
type ownership struct{ number, amendmentVersion uint64 }

func (s *Syncer) describeOwnership(state *store.State) (current ownership) {
	if state.Catalog.RecoveryVersion() == 0 && state.Recovery == nil {
		return current
	}
	current.number = state.Catalog.FindOwnershipNumber(s.member.Shard)
	// A merge can also give an edge a region of another shard. This shard may copy it together with its confirmation.
	current.amendmentVersion = state.Catalog.MergeVersion()
	if state.IsRosterUnconfirmed() {
		current.amendmentVersion = max(current.amendmentVersion, state.Catalog.AmendmentVersion())
	}
	return current
}

// isForwarded reports whether forwardLostSummaries has nothing to do for state.
func (s *Syncer) isForwarded(state *store.State) bool {
	current, forwarded := s.describeOwnership(state), s.forwarded.Load()
	return current == ownership{} || forwarded != nil && *forwarded == current
}

// forwardLostSummaries makes the leader send the summaries that it has acknowledged and does not own to their owners, until
// ctx ends. That happens only after a recovery, when a lost move returns later than those summaries.
func (s *Syncer) forwardLostSummaries(ctx context.Context) {
	var scanned ownership
	// nextEpoch is the first that has not been scanned under the ownership scanned.
	var nextEpoch traffic.Epoch
	s.member.RepeatOnChange(ctx, "forward summaries after a recovery", forwardInterval, copyTimeout, func(ctx context.Context) error {
		state := s.member.Store.State()
		if !s.member.IsLeader() || s.isForwarded(state) {
			return nil
		}
		current := s.describeOwnership(state)
		if current != scanned {
			scanned, nextEpoch = current, 0
			s.forwarded.Store(nil)
		}
		for _, epoch := range state.StoredEpochs() {
			if epoch >= nextEpoch {
				if err := s.forwardEpoch(ctx, state, epoch); err != nil {
					return err
				}
				nextEpoch = epoch + 1
			}
		}
		s.forwarded.Store(&current)
		return nil
	})
}

func (s *Syncer) forwardEpoch(ctx context.Context, state *store.State, epoch traffic.Epoch) error {
	stored, owners, foreign := state.Epoch(epoch).Stored, map[traffic.EdgeID]int{}, roaring.New()
	for edge := range state.Catalog.ScanRecords(catalog.AnyShard, epoch, epoch) {
		if edge.Shard != s.member.Shard && stored.Contains(uint32(edge.ID)) {
			owners[edge.ID] = edge.Shard
			foreign.Add(uint32(edge.ID))
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxForwardCount)
	err := s.member.Store.ReadSummaries(epoch, foreign, func(edge traffic.EdgeID, data []byte) error {
		data = slices.Clone(data)
		calls.Go(func() error {
			reply, err := s.ForwardSummary(ctx, owners[edge], data, false)
			if err == nil && reply.Outcome == int32(ingestpb.Acknowledgement_OUTCOME_RETRY) {
				err = fmt.Errorf("shard %d has not taken the summary of edge %d for epoch %d: %s", owners[edge], edge, epoch, reply.Detail)
			}
			return err
		})
		return nil
	})
	return errors.Join(err, calls.Wait())
}
