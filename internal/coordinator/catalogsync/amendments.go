package catalogsync

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// AmendEpochs implements ingest.Roster. It calls the first shard only if this shard's catalog lacks one of spans.
func (s *Syncer) AmendEpochs(ctx context.Context, id traffic.EdgeID, spans traffic.EpochSpans) error {
	change, err := s.store.State().Catalog.PrepareAmendment(id, spans)
	if err != nil || change.IsEmpty() {
		return err
	}
	request := &peerpb.Amendment{Edge: uint32(id)}
	for _, span := range change.Amendments[id] {
		request.Spans = append(request.Spans, &peerpb.Amendment_Span{First: int64(span.First), End: int64(span.End)})
	}
	_, err = s.peers.CallShard(catalog.FirstShard).CommitAmendment(ctx, request)
	return err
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
