// Package actor carries the name of whoever has asked for a change, from the API to the audit log.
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
