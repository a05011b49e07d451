package peer

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/actor"
)

// These keys have the suffix that lets their values be any bytes.
const (
	actorMetadataKey     = "actor-bin"
	tokenHashMetadataKey = "actor-token-hash-bin"
)

// SendActor is the client interceptor that passes actor.FindName and actor.FindTokenHash on to another coordinator.
func SendActor(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if name := actor.FindName(ctx); name != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, actorMetadataKey, name)
	}
	if tokenHash := actor.FindTokenHash(ctx); len(tokenHash) > 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, tokenHashMetadataKey, string(tokenHash))
	}
	return invoke(ctx, method, request, reply, connection, options...)
}

// ReceiveActor is the server interceptor that corresponds to SendActor.
func ReceiveActor(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if names := metadata.ValueFromIncomingContext(ctx, actorMetadataKey); len(names) > 0 {
		ctx = actor.WithName(ctx, names[0])
	}
	if hashes := metadata.ValueFromIncomingContext(ctx, tokenHashMetadataKey); len(hashes) > 0 {
		ctx = actor.WithTokenHash(ctx, []byte(hashes[0]))
	}
	return handler(ctx, request)
}
