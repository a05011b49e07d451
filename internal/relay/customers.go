package relay

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// mapPartBytes bounds the memory of each edge's download in progress.
	mapPartBytes = 64 << 10
	// mapFetchTimeout allows for the largest map at 1 MB/s.
	mapFetchTimeout = 10 * time.Minute
	// cachedMapCount covers the map in force, and two that start later.
	cachedMapCount = 3
)

// mapCache downloads each customer map once for the whole site. An edge checks the digest of what it gets.
type mapCache struct {
	// mutex is held during a download.
	mutex wait.Mutex
	// recent is ordered by the time of the download, newest first.
	recent [cachedMapCount]cachedMap
}

type cachedMap struct {
	digest  uint64
	encoded []byte
}

// readPart answers request, and downloads the map from the coordinator of stream if necessary.
func (c *mapCache) readPart(stream *coordinatorStream, request *ingestpb.CustomerMapPart) *ingestpb.CustomerMapPart {
	part := &ingestpb.CustomerMapPart{Digest: request.GetDigest(), Offset: request.GetOffset()}
	encoded, err := c.loadMap(stream, request.GetDigest())
	if err != nil {
		part.Error = err.Error()
		return part
	}
	encoded = encoded[min(request.GetOffset(), uint64(len(encoded))):]
	part.Data = encoded[:min(len(encoded), mapPartBytes)]
	return part
}

func (c *mapCache) loadMap(stream *coordinatorStream, digest uint64) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.recent {
		if cached.digest == digest {
			return cached.encoded, nil
		}
	}
	ctx, cancel := context.WithTimeout(stream.relay.addCredential(stream.ctx), mapFetchTimeout)
	defer cancel()
	encoded, err := ingestclient.FetchCustomerMap(ctx, stream.connection, digest, c.recent[0].encoded)
	if err == nil {
		copy(c.recent[1:], c.recent[:])
		c.recent[0] = cachedMap{digest, encoded}
	}
	return encoded, err
}
