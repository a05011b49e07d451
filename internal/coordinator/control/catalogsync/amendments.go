package catalogsync

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// amendmentRoundTimeout limits one round of forwardAmendments. The next round continues it.
const amendmentRoundTimeout = 10 * time.Second

// AmendEpochs implements ingest.Roster. The spans are pending until forwardAmendments has sent them to the first shard.
func (s *Syncer) AmendEpochs(ctx context.Context, id traffic.EdgeID, spans traffic.EpochSpans) error {
	state := s.store.State()
	if state.FeatureVersion < catalog.FourthFeatureVersion {
		return fmt.Errorf("an amendment needs feature version %d, and shard %d has %d; upgrade every coordinator", catalog.FourthFeatureVersion, s.shard, state.FeatureVersion)
	}
	if state.FeatureVersion < catalog.FifthFeatureVersion {
		spans = spans.ClearLosses()
	}
	if spans = state.ListNewSpans(id, spans); len(spans) == 0 {
		return nil
	}
	command, err := store.EncodePendingAmendment(id, spans)
	if err != nil {
		return err
	}
	return s.log.ProposeCommand(ctx, command)
}

// forwardAmendments sends the pending amendments to the first shard, unless this shard is a copy. It also sends them
// to each former shard of their edges, which answers for the epochs before a move while the first is unreachable.
func (s *Syncer) forwardAmendments(ctx context.Context) error {
	if !s.replica.IsLeader() || s.replica.IsCopy() {
		return nil
	}
	state := s.store.State()
	requests := map[int][]*peerpb.Amendment{}
	for id, spans := range state.PendingAmendments {
		change, err := state.Catalog.PrepareAmendment(id, spans)
		if spans = change.Amendments[id]; err != nil {
			return err
		} else if len(spans) == 0 {
			continue
		}
		request := &peerpb.Amendment{Edge: uint32(id)}
		for _, span := range spans {
			request.Spans = append(request.Spans, &peerpb.Amendment_Span{First: int64(span.First), End: int64(span.End), LostPackets: span.LostPackets})
		}
		receivers := map[int]bool{catalog.FirstShard: true}
		for _, record := range state.Catalog.ListRecordsUntil(id, spans[len(spans)-1].End-1) {
			if receivers[record.Shard] = record.Shard != s.shard || record.Shard == catalog.FirstShard; record.FirstEpoch <= spans[0].First {
				break
			}
		}
		for shard, isReceiver := range receivers {
			if isReceiver {
				requests[shard] = append(requests[shard], request)
			}
		}
	}
	// An unreachable shard must not delay the others.
	ctx, cancel := context.WithTimeout(ctx, amendmentRoundTimeout)
	defer cancel()
	var group errgroup.Group
	for shard, listed := range requests {
		group.Go(func() error {
			for _, request := range listed {
				if _, err := s.peers.CallShard(shard).CommitAmendment(ctx, request); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// CommitAmendment implements peerpb.CoordinatorServer. It needs no base version, since it undoes nothing.
// Any other shard than the first makes the amendment pending.
func (s *Syncer) CommitAmendment(ctx context.Context, request *peerpb.Amendment) (*emptypb.Empty, error) {
	var spans []traffic.EpochSpan
	for _, span := range request.GetSpans() {
		spans = append(spans, traffic.EpochSpan{First: traffic.Epoch(span.GetFirst()), End: traffic.Epoch(span.GetEnd()), LostPackets: span.GetLostPackets()})
	}
	if s.shard != catalog.FirstShard {
		return &emptypb.Empty{}, s.AmendEpochs(ctx, traffic.EdgeID(request.GetEdge()), traffic.EpochSpans{}.Add(spans...))
	}
	_, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareAmendment(traffic.EdgeID(request.GetEdge()), traffic.EpochSpans{}.Add(spans...))
	})
	return &emptypb.Empty{}, err
}
