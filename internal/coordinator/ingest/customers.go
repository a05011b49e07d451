package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// customerMapChunkBytes bounds the memory of each download in progress.
const customerMapChunkBytes = 32 << 10

// customerMapCache lets all downloads of a map share one copy.
type customerMapCache struct {
	mutex sync.Mutex
	// recent holds the map in force and the next one, newest first.
	recent [2]struct {
		digest  uint64
		encoded []byte
	}

	// patchMutex protects patches, which are by the digests of their base and their target.
	patchMutex sync.Mutex
	patches    map[[2]uint64][]byte
}

// maxCachedPatchCount covers the edges that have missed a change or two.
const maxCachedPatchCount = 4

// loadPatch returns the patch from the map with baseDigest to target, which has digest, or nil if it would save little.
func (c *customerMapCache) loadPatch(source *store.Store, baseDigest, digest uint64, target []byte) []byte {
	c.patchMutex.Lock()
	defer c.patchMutex.Unlock()
	key := [2]uint64{baseDigest, digest}
	patch, isCached := c.patches[key]
	if isCached {
		return patch
	}
	// A base that is unreadable, or was stored in part, only leaves the whole map to send.
	if base, err := readEdgePart(source, baseDigest); err == nil && customer.ComputeDigest(base) == baseDigest {
		if patch = customer.CreatePatch(base, target); len(patch) > len(target)/2 {
			patch = nil
		}
	}
	if c.patches == nil || len(c.patches) >= maxCachedPatchCount {
		c.patches = map[[2]uint64][]byte{}
	}
	c.patches[key] = patch
	return patch
}

// readEdgePart returns what an edge downloads of the map with digest, and retains no other part.
func readEdgePart(source *store.Store, digest uint64) ([]byte, error) {
	encoded, err := source.ReadCustomerMap(digest)
	if edgePart := customer.SelectEdgePart(encoded); len(edgePart) < len(encoded) {
		return slices.Clone(edgePart), err
	}
	return encoded, err
}

func (c *customerMapCache) loadMap(source *store.Store, digest uint64) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.recent {
		if entry.digest == digest {
			return entry.encoded, nil
		}
	}
	encoded, err := readEdgePart(source, digest)
	if err == nil {
		c.recent[1] = c.recent[0]
		c.recent[0].digest = digest
		c.recent[0].encoded = encoded
	}
	return encoded, err
}

// selectMapDigest returns the digest under which edges should count. A merge in feature version 3 stored only
// the newest of the maps that it renumbered. For an earlier one, edges keep the original, whose summaries are
// renumbered when they are read.
func (s *Server) selectMapDigest(customers catalog.CustomerMap) uint64 {
	if len(customers.Renumberings) > 0 {
		if chunk, err := s.config.Store.ReadCustomerMapChunk(customers.Digest, 0); err == nil && chunk == nil {
			return customers.Renumberings[0].Digest
		}
	}
	return customers.Digest
}

// authenticateEdgeOrRelay returns a function that fails once a catalog no longer accepts the credential in ctx.
func (s *Server) authenticateEdgeOrRelay(ctx context.Context) (checkRevocation func(*catalog.Catalog) error, _ error) {
	if len(metadata.ValueFromIncomingContext(ctx, credential.RelayNameMetadataKey)) > 0 {
		relay, err := s.authenticateRelay(ctx)
		return func(current *catalog.Catalog) error { return checkRelayRevocation(current, relay) }, err
	}
	edge, err := s.authenticateEdge(ctx)
	return func(current *catalog.Catalog) error { return s.checkRevocation(current, edge) }, err
}

// sendCustomerMap serves the method FetchCustomerMap.
func (s *Server) sendCustomerMap(ctx context.Context, request *ingestpb.FetchCustomerMapRequest, stream *edgerpc.Stream) error {
	checkRevocation, err := s.authenticateEdgeOrRelay(ctx)
	if err != nil {
		return err
	}
	// The chunks of a map that no schema names may be incomplete.
	current := s.config.Store.State().Catalog
	if !current.HasCustomerMap(request.GetDigest()) {
		return status.Errorf(codes.NotFound, "no schema names customer map %016x", request.GetDigest())
	}
	encoded, err := s.customerMaps.loadMap(s.config.Store, request.GetDigest())
	if errors.Is(err, store.ErrNotFound) {
		return status.Error(codes.NotFound, err.Error())
	} else if err != nil {
		return err
	}
	isPatch := false
	if baseDigest := request.GetBaseDigest(); baseDigest != 0 && current.HasCustomerMap(baseDigest) {
		if patch := s.customerMaps.loadPatch(s.config.Store, baseDigest, request.GetDigest(), encoded); patch != nil {
			encoded, isPatch = patch, true
		}
	}
	for chunk := range slices.Chunk(encoded, customerMapChunkBytes) {
		if err := checkRevocation(s.config.Store.State().Catalog); err != nil {
			return err
		}
		if err := stream.Send(&ingestpb.FetchCustomerMapResponse{Chunk: chunk, IsPatch: isPatch}); err != nil {
			return err
		}
	}
	return nil
}
