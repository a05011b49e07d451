package ingest

import (
	"context"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// This file leads an edge to its shard after a recovery has replaced every address that the edge has.

// listLookupAddresses returns Configuration.lookup_addresses.
func (s *Server) listLookupAddresses(current *catalog.Catalog) (addresses []string) {
	for _, number := range current.ShardNumbers() {
		if number != s.config.Shard {
			addresses = append(addresses, current.Shard(number).IngestAddresses()...)
		}
	}
	return addresses
}

// lookUpAddresses serves the method LookUpAddresses.
func (s *Server) lookUpAddresses(ctx context.Context, _ *ingestpb.LookUpAddressesRequest) (*ingestpb.LookUpAddressesResponse, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return nil, err
	}
	current, response := s.config.Store.State().Catalog, &ingestpb.LookUpAddressesResponse{}
	for _, number := range current.ListOwners(edge.ID, traffic.EpochAt(s.config.Now())) {
		response.CoordinatorAddresses = append(response.CoordinatorAddresses, current.Shard(number).IngestAddresses()...)
	}
	return response, nil
}
