package ingest

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// maxAmendmentBytes holds traffic.MaxSpanCount spans.
const maxAmendmentBytes = 8 << 10

// maxAmendedPackets keeps the sums of spans from overflowing.
const maxAmendedPackets = 1 << 48

func (s *Server) amendEpochs(ctx context.Context, request *ingestpb.AmendEpochsRequest) (*ingestpb.AmendEpochsResponse, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return nil, err
	}
	// No summary of a later epoch is stored.
	_, latestClock := s.config.Roster.ReadClockRange()
	var spans []traffic.EpochSpan
	for _, span := range request.GetSpans() {
		spans = append(spans, traffic.EpochSpan{
			First: max(traffic.Epoch(span.GetFirst()), 0), End: min(traffic.Epoch(span.GetEnd()), traffic.EpochAt(latestClock)+1), LostPackets: min(span.GetLostPackets(), maxAmendedPackets),
		})
	}
	if err := s.config.Roster.AmendEpochs(ctx, edge.ID, traffic.EpochSpans{}.Add(spans...)); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &ingestpb.AmendEpochsResponse{}, nil
}
