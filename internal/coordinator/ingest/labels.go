package ingest

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// maxLabelsBytes holds traffic.MaxLabelCount labels.
const maxLabelsBytes = 8 << 10

func (s *Server) declareLabels(ctx context.Context, request *ingestpb.DeclareLabelsRequest) (*ingestpb.DeclareLabelsResponse, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return nil, err
	}
	labels := traffic.Labels(request.GetLabels()).Merge(nil)
	if err := labels.Validate(); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.config.Roster.DeclareLabels(ctx, edge.Name, labels); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &ingestpb.DeclareLabelsResponse{}, nil
}
