package server

import (
	"context"
	"math"
	"net/http"
	"net/url"

	"github.com/rivermark/sketchmon/internal/api"
)

const defaultAuditEntryCount = 100

func (s *server) createToken(ctx context.Context, r *http.Request, _ url.Values) (api.Token, error) {
	var token api.NewToken
	if err := decodeBody(r, &token); err != nil {
		return api.Token{}, err
	}
	return s.Access.CreateToken(ctx, token)
}

func (s *server) listTokens(ctx context.Context, _ *http.Request, _ url.Values) ([]api.Token, error) {
	return s.Access.ListTokens(ctx)
}

func (s *server) revokeToken(ctx context.Context, _ *http.Request, parameters url.Values) (struct{}, error) {
	if parameters.Get("name") == "" {
		return struct{}{}, newBadRequest("a revocation needs the parameter name")
	}
	return struct{}{}, s.Access.RevokeToken(ctx, parameters.Get("name"))
}

func (s *server) listAuditEntries(ctx context.Context, _ *http.Request, parameters url.Values) ([]api.AuditEntry, error) {
	endVersion, err := parseInteger[int64](parameters, "before", 1, math.MaxInt64, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	maxCount, err := parseInteger(parameters, "limit", 1, api.MaxAuditEntryCount, defaultAuditEntryCount)
	if err != nil {
		return nil, err
	}
	return s.Access.ListAuditEntries(ctx, uint64(endVersion), maxCount)
}
