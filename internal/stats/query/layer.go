package query

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
)

type layerKey struct{}

// WithLayer returns the context of a call that reads only layer. A verdict, a comparison or an export
// makes many reads, and none of them can so fall back to the default layer by omitting Request.Layer.
func WithLayer(ctx context.Context, layer traffic.Layer) context.Context {
	return context.WithValue(ctx, layerKey{}, layer)
}

// FindLayer returns the layer from WithLayer, or else the default one.
func FindLayer(ctx context.Context) traffic.Layer {
	layer, _ := ctx.Value(layerKey{}).(traffic.Layer)
	return layer
}
