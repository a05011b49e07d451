package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// resolveLayer gives request the layer of ctx, unless it has one, and refuses a scope outside that layer.
func (r *Router) resolveLayer(ctx context.Context, request *query.Request) error {
	request.Layer = cmp.Or(request.Layer, query.FindLayer(ctx))
	err := r.checkScope(ctx, request.Layer, append([]string{request.Region}, request.Regions...), request.Edge)
	if err == nil && findMaxDelay(r.store.State().Catalog, request.Layer) > 0 {
		return request.CheckFlowFields()
	}
	return err
}

func findMaxDelay(current *catalog.Catalog, name traffic.Layer) time.Duration {
	layer, _ := current.FindLayer(name) // An unknown layer has no shard to ask.
	return layer.MaxDelay
}

// checkScope is catalog.Catalog.CheckScope for a read. It refuses a layer only under the newest catalog, or if it cannot get that.
func (r *Router) checkScope(ctx context.Context, layer traffic.Layer, regions []string, edge string) error {
	err := r.store.State().Catalog.CheckScope(layer, regions, edge)
	if errors.Is(err, catalog.ErrUnknownLayer) {
		current, readErr := r.syncer.ReadCatalog(ctx)
		if readErr != nil {
			return fmt.Errorf("find layer %q: %w", layer, readErr)
		}
		err = current.CheckScope(layer, regions, edge)
	}
	if err != nil {
		return query.NewBadRequest("%v", err)
	}
	return nil
}

// describeLayers returns nil for a cluster whose only layer is the default one, and counts packets.
func describeLayers(current *catalog.Catalog) (layers []api.Layer) {
	for _, name := range current.ListLayers() {
		layer, _ := current.FindLayer(name) // The catalog has listed it.
		layers = append(layers, api.Layer{Name: name, MaxDelaySeconds: layer.MaxDelay.Seconds(), Shards: current.ListLayerShards(name)})
	}
	if len(layers) == 1 && layers[0].MaxDelaySeconds == 0 {
		return nil
	}
	return layers
}

// describeOtherLayers returns what follows the error for a layer without edges.
func describeOtherLayers(current *catalog.Catalog, layer traffic.Layer) string {
	if layers := current.ListLayers(); len(layers) > 1 {
		return fmt.Sprintf("; this query reads layer %s, and --layer selects one of %v", layer, layers)
	}
	return ""
}
