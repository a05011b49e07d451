// Package actor carries who has asked for a change, from the API to the commit and its audit entry.
package actor

import "context"

type nameKey struct{}

// WithName makes the audit log state name for the changes of a call with the result.
func WithName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, nameKey{}, name)
}

// FindName returns the argument of WithName, or "".
func FindName(ctx context.Context) string {
	name, _ := ctx.Value(nameKey{}).(string)
	return name
}

type tokenHashKey struct{}

// WithTokenHash makes the changes of a call with the result fail once the named token with tokenHash is revoked or has expired.
func WithTokenHash(ctx context.Context, tokenHash []byte) context.Context {
	return context.WithValue(ctx, tokenHashKey{}, tokenHash)
}

// FindTokenHash returns the argument of WithTokenHash, or nil.
func FindTokenHash(ctx context.Context) []byte {
	tokenHash, _ := ctx.Value(tokenHashKey{}).([]byte)
	return tokenHash
}
