package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// CreateToken generates the secret of a named token, and gives the cluster its hash in place of token.TokenHash.
func (c *Client) CreateToken(ctx context.Context, token api.NewToken) (secret string, _ error) {
	secret = pki.NewToken()
	token.TokenHash = pki.HashToken(secret)
	if _, err := sendJSON[api.Token](ctx, c, http.MethodPost, "/tokens", token); err != nil {
		return "", err
	}
	return secret, nil
}

// ListTokens returns the named tokens by name.
func (c *Client) ListTokens(ctx context.Context) ([]api.Token, error) {
	return get[[]api.Token](ctx, c, "/tokens", nil, api.AdminTimeout)
}

// RevokeToken returns once no shard accepts the named token.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	path := "/tokens/revoke?" + url.Values{"name": {name}}.Encode()
	_, err := fetch[struct{}](ctx, c, call{method: http.MethodPost, path: path, timeout: api.AdminTimeout})
	return err
}

// ListAuditEntries returns the newest maxCount entries of the audit log, from the newest.
func (c *Client) ListAuditEntries(ctx context.Context, maxCount int) ([]api.AuditEntry, error) {
	entries, parameters := []api.AuditEntry{}, url.Values{}
	for len(entries) < maxCount {
		pageSize := min(maxCount-len(entries), api.MaxAuditEntryCount)
		parameters.Set("limit", strconv.Itoa(pageSize))
		page, err := get[[]api.AuditEntry](ctx, c, "/audit", parameters, api.AdminTimeout)
		if entries = append(entries, page...); err != nil || len(page) < pageSize {
			return entries, err
		}
		parameters.Set("before", strconv.FormatUint(page[len(page)-1].Version, 10))
	}
	return entries, nil
}
