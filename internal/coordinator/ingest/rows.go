package ingest

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// maxRowsBytes holds the largest blocks of both directions, beside a call's usual megabyte.
const maxRowsBytes = 32 << 20

// Rows is the shard's service of sample rows.
type Rows interface {
	// GetPlans returns the newest plans for edge, which are never modified, or nil.
	GetPlans(edge traffic.EdgeID) *rowpb.Plans
	Submit(context.Context, traffic.EdgeID, *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error)
	ReadTable(*rowpb.TableRequest) (*rowpb.Table, error)
}

// newAuthenticatedMethod returns a unary method that reads a request, of up to maxBytes, only from an enrolled edge.
func (s *Server) newAuthenticatedMethod(unary edgerpc.Method, maxBytes int) edgerpc.Method {
	return edgerpc.Method{MaxMessageBytes: maxBytes, Open: func(ctx context.Context, stream *edgerpc.Stream) (edgerpc.Receiver, error) {
		if _, err := s.authenticateEdge(ctx); err != nil {
			return nil, err
		}
		return unary.Open(ctx, stream)
	}}
}

// authenticateRowCall returns the calling edge, if this coordinator leads.
func (s *Server) authenticateRowCall(ctx context.Context) (traffic.EdgeID, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return 0, err
	}
	if leadership, _ := s.config.Log.Leadership(); !leadership.IsLeader || s.config.Rows == nil {
		return 0, status.Error(codes.Unavailable, "this coordinator is not the leader")
	}
	return edge.ID, nil
}

func (s *Server) submitRows(ctx context.Context, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	edge, err := s.authenticateRowCall(ctx)
	if err != nil {
		return nil, err
	}
	response, err := s.config.Rows.Submit(ctx, edge, request)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}

func (s *Server) fetchRowTable(ctx context.Context, request *rowpb.TableRequest) (*rowpb.Table, error) {
	if _, err := s.authenticateRowCall(ctx); err != nil {
		return nil, err
	}
	return s.config.Rows.ReadTable(request)
}

// attachRowPlans adds the newest plans to a message that is about to be sent, unless the session has sent them.
// They so cost no message of their own. s.mutex must be held.
func (s *session) attachRowPlans(message *ingestpb.CoordinatorMessage) {
	if rows := s.server.config.Rows; rows != nil {
		if plans := rows.GetPlans(s.edge); plans != s.sentRowPlans {
			message.RowPlans, s.sentRowPlans = plans, plans
		}
	}
}
