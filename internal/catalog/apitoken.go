package catalog

import (
	"bytes"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxAPITokenCount limits the tokens that are neither revoked nor expired.
const maxAPITokenCount = 100_000

// APIToken is a named credential of the HTTP API. It needs feature version 4. See journal/named-access.md.
type APIToken struct {
	// Name is unique among the usable tokens, so that a token can replace a revoked one.
	Name      string `json:"name"`
	TokenHash []byte `json:"token_hash"`
	IsAdmin   bool   `json:"is_admin,omitempty"`
	// Customer is empty unless the token reads only that one's counts.
	Customer string `json:"customer,omitempty"`
	// DroppedDigest identifies the rows that Customer had when a map last dropped it. It needs feature version 5.
	DroppedDigest uint64    `json:"dropped_digest,omitempty"`
	CreatedAt     time.Time `json:"created_at"`
	// ExpiresAt is zero for a token without an expiry, and RevokedAt until a revocation.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
}

// IsUsable reports whether the token is neither revoked, nor expired at now.
func (t APIToken) IsUsable(now time.Time) bool {
	return t.RevokedAt.IsZero() && (t.ExpiresAt.IsZero() || now.Before(t.ExpiresAt))
}

// FindAPIToken returns the token with tokenHash, which may be revoked or expired.
func (c *Catalog) FindAPIToken(tokenHash []byte) (token APIToken, exists bool) {
	return c.apiTokens.Get(string(tokenHash))
}

// ListAPITokens returns the tokens by hash. Prune deletes those that were revoked or had expired before its horizon.
func (c *Catalog) ListAPITokens() []APIToken { return c.apiTokens.Values() }

// PrepareAPIToken returns the change that adds requested at now. A repeated request changes nothing, also after a revocation.
func (c *Catalog) PrepareAPIToken(requested APIToken, now time.Time) (Change, error) {
	if c.FeatureVersion() < FourthFeatureVersion {
		return Change{}, fmt.Errorf("%w: named tokens need feature version %d, and the cluster has %d; upgrade every coordinator",
			ErrConflict, FourthFeatureVersion, c.FeatureVersion())
	}
	if token, exists := c.FindAPIToken(requested.TokenHash); exists && token.Name == requested.Name {
		return Change{}, nil
	}
	usableCount := 0
	for _, token := range c.apiTokens.Scan {
		if bytes.Equal(token.TokenHash, requested.TokenHash) || token.Name == requested.Name && token.IsUsable(now) {
			return Change{}, fmt.Errorf("%w: token %q already has that name or token_hash; revoke it, or choose another", ErrConflict, token.Name)
		}
		if token.IsUsable(now) {
			usableCount++
		}
	}
	if usableCount >= maxAPITokenCount {
		return Change{}, fmt.Errorf("%w: the cluster has its limit of %d usable tokens; revoke one", ErrConflict, maxAPITokenCount)
	}
	requested.CreatedAt = now.UTC().Truncate(time.Second)
	return Change{APITokens: []APIToken{requested}}, nil
}

// PrepareAPITokenRevocation returns the change that revokes every token with name. That includes an
// expired one, which a coordinator whose clock is behind would still accept.
func (c *Catalog) PrepareAPITokenRevocation(name string, now time.Time) (change Change, exists bool) {
	for _, token := range c.apiTokens.Scan {
		if token.Name != name {
			continue
		}
		if exists = true; token.RevokedAt.IsZero() {
			token.RevokedAt = now.UTC().Truncate(time.Second)
			change.APITokens = append(change.APITokens, token)
		}
	}
	return change, exists
}

// PrepareCustomerTokens returns the APITokens that accompany a map. dropped and added have the digests of the rows of the customers
// that it drops and adds, by name. A name that returns with other rows is another customer's, so its tokens are revoked.
// One that returns with the same rows undoes a mistake.
func (c *Catalog) PrepareCustomerTokens(dropped, added map[string]uint64, now time.Time) (changed []APIToken) {
	if c.FeatureVersion() < FifthFeatureVersion {
		return nil
	}
	for _, token := range c.apiTokens.Scan {
		if !token.RevokedAt.IsZero() {
			continue
		}
		if digest, isDropped := dropped[token.Customer]; isDropped {
			token.DroppedDigest = digest
			changed = append(changed, token)
		} else if digest, isAdded := added[token.Customer]; isAdded && digest != token.DroppedDigest {
			token.RevokedAt = now.UTC().Truncate(time.Second)
			changed = append(changed, token)
		}
	}
	return changed
}

func (c *Catalog) setAPITokens(tokens []APIToken) {
	for _, token := range tokens {
		c.apiTokens.Set(string(token.TokenHash), token)
	}
}

func (c *Catalog) pruneAPITokens(horizon traffic.Epoch) {
	isPast := func(instant time.Time) bool { return !instant.IsZero() && instant.Before(horizon.Start()) }
	for key, token := range c.apiTokens.Copy().Scan {
		if isPast(token.RevokedAt) || isPast(token.ExpiresAt) {
			c.apiTokens.Delete(key)
		}
	}
}
