package server

import (
	"context"
	"net/http"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api"
)

func (s *server) listLabels(ctx context.Context, _ *http.Request, _ url.Values) ([]api.LabelSet, error) {
	if s.Admin == nil {
		return []api.LabelSet{}, nil // A simulation has no labels.
	}
	return s.Admin.ListLabels(ctx)
}

func (s *server) setLabels(ctx context.Context, r *http.Request, _ url.Values) ([]api.LabelSet, error) {
	sets, err := decodeBatch[api.LabelSet](r)
	if err != nil {
		return nil, err
	}
	for _, set := range sets {
		if err := api.ValidateLabelSet(set); err != nil {
			return nil, newBadRequest("%v", err)
		}
	}
	return s.Admin.SetLabels(ctx, sets)
}
