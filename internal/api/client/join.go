package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strconv"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
)

// CreateJoinToken generates a join token, gives the cluster its hash, and writes the token's
// file at path, which must not exist. After a failure nobody holds the token.
func (c *Client) CreateJoinToken(ctx context.Context, limits api.JoinTokenLimits, path string) (api.JoinToken, error) {
	reserved, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return api.JoinToken{}, fmt.Errorf("refusing to overwrite %s with a new join token", path)
	} else if err != nil {
		return api.JoinToken{}, err
	}
	_ = reserved.Close() // The file is empty.
	token := pki.NewToken()
	created, err := sendJSON[api.CreatedJoinToken](ctx, c, http.MethodPost, "/join-tokens", api.NewJoinToken{JoinTokenLimits: limits, TokenHash: pki.HashToken(token)})
	if err == nil {
		err = credential.JoinToken{Token: token, Coordinators: created.Coordinators, Authority: created.Authority, ClusterID: created.ClusterID}.Save(path)
	}
	if err != nil {
		return api.JoinToken{}, errors.Join(err, os.Remove(path))
	}
	return created.JoinToken, nil
}

// ListJoinTokens returns the join tokens by name.
func (c *Client) ListJoinTokens(ctx context.Context) ([]api.JoinToken, error) {
	return get[[]api.JoinToken](ctx, c, "/join-tokens", nil, api.AdminTimeout)
}

// RevokeJoinToken makes the named token enroll no further edge. Its edges stay enrolled. Its other hosts are missing, unless isLeaked.
func (c *Client) RevokeJoinToken(ctx context.Context, name string, isLeaked bool) (api.JoinToken, error) {
	parameters := url.Values{"name": {name}, "leaked": {strconv.FormatBool(isLeaked)}}
	path := "/join-tokens/revoke?" + parameters.Encode()
	return fetch[api.JoinToken](ctx, c, call{method: http.MethodPost, path: path, timeout: api.AdminTimeout})
}
