package ingest

import (
	"bytes"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/coordinator/edgerpc"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// maxExportersBytes holds an edge's limit of 1,024 exporters.
const maxExportersBytes = 256 << 10

// newExportersMethod returns the method SyncExporters, which reads a request only from an enrolled edge.
func (s *Server) newExportersMethod() edgerpc.Method {
	unary := edgerpc.NewUnaryMethod(s.syncExporters)
	return edgerpc.Method{MaxMessageBytes: maxExportersBytes, Open: func(ctx context.Context, stream *edgerpc.Stream) (edgerpc.Receiver, error) {
		if _, err := s.authenticateEdge(ctx); err != nil {
			return nil, err
		}
		return unary.Open(ctx, stream)
	}}
}

func (s *Server) syncExporters(ctx context.Context, request *ingestpb.SyncExportersRequest) (*ingestpb.SyncExportersResponse, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return nil, err
	}
	if leadership, _ := s.config.Log.Leadership(); !leadership.IsLeader || s.findRoute(s.config.Store.State().Catalog, edge.ID, s.config.Now()).isGuest {
		return nil, status.Errorf(codes.Unavailable, "this coordinator does not lead the shard of edge %d", edge.ID)
	}
	blob, err := s.config.Store.ReadBlob(fmt.Sprint("exporters/", edge.ID))
	response := &ingestpb.SyncExportersResponse{}
	switch {
	case err != nil:
	case request.Exporters == nil:
		if len(blob.Data) == 0 {
			blob.Data, err = s.readFormerCopy(ctx, edge.ID, blob.Name)
		}
		// A new leader may not have applied the last write. Replacing this version proves that it is the newest.
		if response.Exporters = blob.Data; err == nil {
			err = s.replaceBlob(ctx, blob)
		}
	case !bytes.Equal(request.Exporters, blob.Data):
		blob.Data = request.Exporters
		err = s.replaceBlob(ctx, blob)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}

// readFormerCopy returns the data of the named blob on the latest of an edge's former shards that has any.
func (s *Server) readFormerCopy(ctx context.Context, id traffic.EdgeID, name string) ([]byte, error) {
	for _, number := range s.config.Store.State().Catalog.ListOwnersUntil(id, traffic.EpochAt(s.config.Now())) {
		if number == s.config.Shard {
			continue
		}
		data, err := s.config.Shards.ReadShardBlob(ctx, number, name)
		if err != nil {
			return nil, fmt.Errorf("read the exporters of edge %d from its former shard %d: %w", id, number, err)
		}
		if len(data) > 0 {
			return data, nil
		}
	}
	return nil, nil
}

// replaceBlob commits the data of blob, unless the stored one has another version.
func (s *Server) replaceBlob(ctx context.Context, blob store.Blob) error {
	blob.Version++
	command, err := store.EncodeBlob(blob)
	if err != nil {
		return err
	}
	result, err := s.config.Log.Propose(ctx, command)
	if err != nil {
		return err
	}
	return result.(store.Result).Err
}
