package catalogsync

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// AmendEpochs implements ingest.Roster. The spans are pending until forwardAmendments has sent them to the first shard.
func (s *Syncer) AmendEpochs(ctx context.Context, id traffic.EdgeID, spans traffic.EpochSpans) error {
	state := s.store.State()
	if state.FeatureVersion < catalog.FourthFeatureVersion {
		return fmt.Errorf("an amendment needs feature version %d, and shard %d has %d; upgrade every coordinator", catalog.FourthFeatureVersion, s.shard, state.FeatureVersion)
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

// forwardAmendments sends the pending amendments to the first shard, unless this shard is a copy.
func (s *Syncer) forwardAmendments(ctx context.Context) error {
	if !s.replica.IsLeader() || s.replica.IsCopy() {
		return nil
	}
	state := s.store.State()
	for id, spans := range state.PendingAmendments {
		change, err := state.Catalog.PrepareAmendment(id, spans)
		if err != nil {
			return err
		}
		request := &peerpb.Amendment{Edge: uint32(id)}
		for _, span := range change.Amendments[id] {
			request.Spans = append(request.Spans, &peerpb.Amendment_Span{First: int64(span.First), End: int64(span.End)})
		}
		if _, err := s.peers.CallShard(catalog.FirstShard).CommitAmendment(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

// CommitAmendment implements peerpb.CoordinatorServer. It needs no base version, since it undoes nothing.
func (s *Syncer) CommitAmendment(ctx context.Context, request *peerpb.Amendment) (*emptypb.Empty, error) {
	var spans []traffic.EpochSpan
	for _, span := range request.GetSpans() {
		spans = append(spans, traffic.EpochSpan{First: traffic.Epoch(span.GetFirst()), End: traffic.Epoch(span.GetEnd())})
	}
	_, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		return current.PrepareAmendment(traffic.EdgeID(request.GetEdge()), traffic.EpochSpans{}.Add(spans...))
	})
	return &emptypb.Empty{}, err
}
