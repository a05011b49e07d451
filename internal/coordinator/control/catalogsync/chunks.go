package catalogsync

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// A snapshot has the whole catalog, which no message is certain to hold. So a large change travels in chunks.

// chunkTimeout limits the fetch of 1 MiB. Three hedged calls share a link, and then need 10 kB/s. A dead connection ends sooner.
const chunkTimeout = 5 * time.Minute

// ReadChangeChunk implements peerpb.CoordinatorServer.
func (s *Syncer) ReadChangeChunk(ctx context.Context, request *peerpb.ChangeChunkRequest) (_ *peerpb.ChangeChunk, err error) {
	if _, err := s.log.ReadState(ctx); err != nil {
		return nil, err
	}
	reply, version := &peerpb.ChangeChunk{}, request.GetPrevious().GetVersion()
	if reply.Encoded, err = s.store.ReadChangeChunk(version, request.GetOffset()); err == nil && request.GetOffset() == 0 {
		reply.Digest, err = s.store.HashChange(version)
	}
	if err != nil {
		return nil, err
	}
	return reply, s.checkCallerFeatures(request.GetPrevious())
}

// fetchChunkedChange returns the change of source that follows previous.
func fetchChunkedChange(ctx context.Context, source peerpb.CoordinatorClient, previous *peerpb.CatalogVersion) (change catalog.Change, _ error) {
	var encoded []byte
	var digest uint64
	for {
		callContext, cancel := context.WithTimeout(ctx, chunkTimeout)
		chunk, err := source.ReadChangeChunk(callContext, &peerpb.ChangeChunkRequest{Previous: previous, Offset: uint64(len(encoded))})
		if cancel(); err != nil {
			return change, err
		} else if len(chunk.GetEncoded()) == 0 {
			break
		} else if encoded == nil {
			digest = chunk.GetDigest()
		}
		encoded = append(encoded, chunk.GetEncoded()...)
	}
	if xxhash.Sum64(encoded) != digest {
		return change, fmt.Errorf("%w: the change after version %d was compacted during its copy", query.ErrUnavailable, previous.GetVersion())
	}
	err := json.Unmarshal(encoded, &change)
	return change, err
}
