package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func (s *server) listRegions(ctx context.Context, _ *http.Request, _ url.Values) ([]api.Region, error) {
	if s.Admin == nil {
		return nil, fmt.Errorf("this server has no shards: %w", errors.ErrUnsupported)
	}
	return s.Admin.ListRegions(ctx)
}

// findRegionLayers returns the layer of each region. A server without shards has only the default layer, and returns none.
func (s *server) findRegionLayers(ctx context.Context) (map[string]traffic.Layer, error) {
	if s.Admin == nil {
		return map[string]traffic.Layer{}, nil
	}
	regions, err := s.Admin.ListRegions(ctx)
	layers := make(map[string]traffic.Layer, len(regions))
	for _, region := range regions {
		layers[region.Name] = region.Layer
	}
	return layers, err
}

func (s *server) moveRegions(ctx context.Context, r *http.Request, _ url.Values) ([]api.Region, error) {
	move := api.RegionMove{Shard: -1}
	if err := decodeBody(r, &move); err != nil {
		return nil, err
	}
	if len(move.Regions) == 0 || move.Shard < 0 {
		return nil, newBadRequest("a move needs at least one name in regions, and a shard that is not negative")
	}
	return s.Admin.MoveRegions(ctx, move)
}
