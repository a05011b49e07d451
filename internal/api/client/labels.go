package client

import (
	"context"
	"net/http"
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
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
