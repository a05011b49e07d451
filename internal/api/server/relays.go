package server

import (
	"context"
	"net/http"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api"
)

func (s *server) addRelays(ctx context.Context, r *http.Request, _ url.Values) ([]api.AddedRelay, error) {
	relays, err := decodeBatch[api.NewRelay](r)
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, relay := range relays {
		if err := relay.Validate(); err != nil {
			return nil, newBadRequest("%v", err)
		}
		if isListed[relay.Name] {
			return nil, newBadRequest("the request lists relay %q twice", relay.Name)
		}
		isListed[relay.Name] = true
	}
	return s.Admin.AddRelays(ctx, relays)
}

func (s *server) removeRelays(ctx context.Context, r *http.Request, _ url.Values) ([]string, error) {
	names, err := decodeBatch[string](r)
	if err != nil {
		return nil, err
	}
	return names, s.Admin.RemoveRelays(ctx, names)
}
