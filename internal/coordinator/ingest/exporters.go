package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// maxExportersBytes holds an edge's limit of 1,024 exporters.
const maxExportersBytes = 256 << 10

func (s *Server) syncExporters(ctx context.Context, request *ingestpb.SyncExportersRequest) (*ingestpb.SyncExportersResponse, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return nil, err
	}
	current, now := s.config.Store.State().Catalog, s.config.Now()
	if leadership, _ := s.config.Log.Leadership(); !leadership.IsLeader || s.findRoute(current, edge.ID, now).isOwnedByOtherShard {
		return nil, status.Errorf(codes.Unavailable, "this coordinator does not lead the shard of edge %d", edge.ID)
	}
	records := current.ListRecordsUntil(edge.ID, traffic.EpochAt(now.Add(-switchDelay)))
	next := exporterCopy{exporters: request.Exporters}
	if len(records) > 0 {
		next.epoch = records[0].FirstEpoch
	}
	blob, err := s.config.Store.ReadBlob(store.FormatExportersBlobName(edge.ID))
	response := &ingestpb.SyncExportersResponse{}
	isRead := request.Exporters == nil
	repetition := store.Repetition{Generation: findLastGeneration(current), DirectoryEpoch: traffic.Epoch(request.GetDirectoryEpoch())}
	if isRead {
		repetition.DirectoryEpoch, response.Epoch = traffic.EpochAt(now), int64(traffic.EpochAt(now))
	}
	if err == nil {
		err = s.recordRepetition(ctx, edge.ID, repetition)
	}
	if err == nil && isRead {
		next.exporters, err = s.readNewestCopy(ctx, records, blob)
		response.Exporters = next.exporters
	}
	// A new leader may not have applied the last write. After a read, replacing this version proves that it is the newest.
	if data := next.encode(); err == nil && (isRead || !bytes.Equal(data, blob.Data)) {
		blob.Data = data
		err = s.replaceBlob(ctx, blob)
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}

// exporterCopy is the data of a blob. epoch is the first of the edge's record under which
// it was stored, and so orders the copies of several shards without a clock.
type exporterCopy struct {
	epoch     traffic.Epoch
	exporters []byte
}

func (c exporterCopy) encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(c.epoch)), c.exporters...)
}

// decodeExporterCopy returns a copy that precedes every record if data has no exporters.
func decodeExporterCopy(data []byte) exporterCopy {
	const epochBytes = 8
	if len(data) <= epochBytes {
		return exporterCopy{epoch: -1}
	}
	return exporterCopy{traffic.Epoch(binary.BigEndian.Uint64(data)), data[epochBytes:]}
}

// readNewestCopy returns the exporters of own, or those of a newer copy on the shard of one of records, which are the latest first.
func (s *Server) readNewestCopy(ctx context.Context, records []*catalog.Edge, own store.Blob) ([]byte, error) {
	newest, isRead := decodeExporterCopy(own.Data), map[int]bool{s.config.Shard: true}
	for _, record := range records {
		if isRead[record.Shard] || record.FirstEpoch <= newest.epoch {
			continue
		}
		isRead[record.Shard] = true
		data, err := s.config.Shards.ReadShardBlob(ctx, record.Shard, own.Name)
		if err != nil {
			return nil, fmt.Errorf("read the exporters of edge %d from its former shard %d: %w", record.ID, record.Shard, err)
		}
		if former := decodeExporterCopy(data); former.epoch > newest.epoch {
			newest = former
		}
	}
	return newest.exporters, nil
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
