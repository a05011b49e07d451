package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ListLabels returns every region, edge and interface that has a label of its own.
func (c *Client) ListLabels(ctx context.Context) ([]api.LabelSet, error) {
	return get[[]api.LabelSet](ctx, c, "/labels", nil, api.ReadTimeout)
}

// SetLabels merges each of sets into the labels of its target, and returns those. It sends none unless all are valid.
func (c *Client) SetLabels(ctx context.Context, sets []api.LabelSet) (stored []api.LabelSet, _ error) {
	for _, set := range sets {
		if err := api.ValidateLabelSet(set); err != nil {
			return nil, err
		}
	}
	for batch := range slices.Chunk(sets, api.MaxEdgeBatchSize) {
		reply, err := sendJSON[[]api.LabelSet](ctx, c, http.MethodPost, "/labels", batch)
		if err != nil {
			return nil, err
		}
		stored = append(stored, reply...)
	}
	return stored, nil
}

// CheckInterface returns an error if edge counts traffic on other interfaces, and has never done so on name.
// It accepts any name for an edge that has yet to report, or whose counts cannot be read.
func (c *Client) CheckInterface(ctx context.Context, edge, name string) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	layers := []traffic.Layer{traffic.DefaultLayer}
	for _, layer := range status.Layers {
		layers = append(layers, layer.Name)
	}
	for _, layer := range slices.Compact(layers) {
		parameters := url.Values{"layer": {layer.String()}, "dimension": {traffic.InterfaceAttribute}, "edge": {edge}}
		// Every layer but that of edge refuses the ranking.
		if ranking, err := c.QueryParameters(ctx, parameters); err != nil || len(ranking.Results) == 0 {
			continue
		}
		parameters.Set("key", name)
		if _, err := c.QueryParameters(ctx, parameters); errors.Is(err, query.ErrBadRequest) {
			return err
		}
	}
	return nil
}
