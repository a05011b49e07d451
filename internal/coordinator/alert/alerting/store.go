package alerting

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// blobStore implements alert.Store with one blob of a shard.
type blobStore struct {
	peers Peers
	shard int
	name  string
}

func (s blobStore) LoadAlerts(ctx context.Context) (alert.Records, error) {
	blob, err := s.peers.ReadShard(s.shard).ReadBlob(ctx, &peerpb.BlobName{Name: s.name})
	return alert.Records{Version: blob.GetVersion(), Head: blob.GetData(), Parts: blob.GetParts()}, err
}

func (s blobStore) StoreAlerts(ctx context.Context, change alert.Records) error {
	_, err := s.peers.CallShard(s.shard).WriteBlob(ctx, &peerpb.Blob{Name: s.name, Version: change.Version, Data: change.Head, Parts: change.Parts})
	return err
}

// ReadBlob implements peerpb.CoordinatorServer.
func (s *Service) ReadBlob(ctx context.Context, request *peerpb.BlobName) (*peerpb.Blob, error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	blob, err := s.store.ReadBlobWithParts(request.Name)
	return &peerpb.Blob{Name: blob.Name, Version: blob.Version, Data: blob.Data, Parts: blob.Parts}, err
}

// WriteBlob implements peerpb.CoordinatorServer.
func (s *Service) WriteBlob(ctx context.Context, blob *peerpb.Blob) (*emptypb.Empty, error) {
	command, err := store.EncodeBlob(store.Blob{Name: blob.Name, Version: blob.Version, Data: blob.Data, Parts: blob.Parts})
	if err == nil {
		err = s.log.ProposeCommand(ctx, command)
	}
	if errors.Is(err, store.ErrBlobVersion) {
		err = fmt.Errorf("%w: %w", errortype.ErrConflict, err)
	}
	return &emptypb.Empty{}, err
}
