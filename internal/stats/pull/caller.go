package pull

import "context"

// Caller identifies who has asked for a pull, so that coordinators can share their capacity.
type Caller struct {
	// Name is the same for the requests of one client.
	Name string
	// IsPrivileged is set for admins and for the cluster itself, which may use the reserved capacity.
	IsPrivileged bool
}

// OptionalCaller makes the pulls that only narrow an answer which exists without them. They get only spare capacity.
var OptionalCaller = Caller{Name: "optional"}

type callerKey struct{}

// WithCaller returns a context for the pulls of caller.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// FindCaller returns the caller of ctx. Without one, it is the cluster itself.
func FindCaller(ctx context.Context) Caller {
	if caller, isSet := ctx.Value(callerKey{}).(Caller); isSet {
		return caller
	}
	return Caller{IsPrivileged: true}
}
