package api

import (
	"context"
	"time"
)

// Role is what the holder of a token may do.
type Role string

// The values of Role. RoleAdmin includes RoleRead.
const (
	RoleRead  Role = "read"
	RoleAdmin Role = "admin"
)

// NewToken is a named token of the API. The client generates the secret, and sends only its SHA-256 hash.
type NewToken struct {
	Name      string `json:"name"`
	Role      Role   `json:"role"`
	TokenHash []byte `json:"token_hash"`
	// Customer, unless empty, limits a token with RoleRead to the counts of that customer.
	Customer string `json:"customer,omitempty"`
	// ExpiresAt is zero for a token without an expiry.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// TokenState is "usable", "expired" or "revoked", by the cluster's clock.
type TokenState string

// The values of TokenState.
const (
	TokenUsable  TokenState = "usable"
	TokenExpired TokenState = "expired"
	TokenRevoked TokenState = "revoked"
)

// Token describes a named token, without its secret or hash.
type Token struct {
	Name      string     `json:"name"`
	Role      Role       `json:"role"`
	Customer  string     `json:"customer,omitempty"`
	State     TokenState `json:"state"`
	CreatedAt time.Time  `json:"created_at"`
	ExpiresAt time.Time  `json:"expires_at,omitzero"`
}

// MaxAuditEntryCount limits one page of the audit log.
const MaxAuditEntryCount = 10_000

// AuditEntry is one change or backup.
type AuditEntry struct {
	// Version is that of the catalog after the change. It orders the entries.
	Version     uint64    `json:"version"`
	Time        time.Time `json:"time"`
	Actor       string    `json:"actor"`
	Description string    `json:"description"`
}

// Access manages who may call the API, and lists what they have changed. Its errors and repeated calls are as those of Admin.
type Access interface {
	// FindToken returns the named token with tokenHash, in any state. With barrierErr, the
	// other results are from a copy of the catalog that may lack a creation or a revocation.
	FindToken(ctx context.Context, tokenHash []byte) (token Token, exists bool, barrierErr error)
	// CreateToken validates and stores a token. The name of a usable one is errortype.ErrConflict.
	CreateToken(ctx context.Context, token NewToken) (Token, error)
	// ListTokens returns the tokens by name and creation.
	ListTokens(ctx context.Context) ([]Token, error)
	// RevokeToken fails unless every shard then has the revocation. An unknown name is query.ErrNotFound.
	RevokeToken(ctx context.Context, name string) error
	// ListAuditEntries returns the newest maxCount entries whose Version is below endVersion.
	ListAuditEntries(ctx context.Context, endVersion uint64, maxCount int) ([]AuditEntry, error)
}
