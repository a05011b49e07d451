package peer

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestPoolConnectsOverTheLongestRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := grpc.NewServer(), bufconn.Listen(1<<16)
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		dial := func(ctx context.Context, _ string) (net.Conn, error) {
			time.Sleep(3*maxRoundTrip - time.Millisecond)
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			return listener.Dial()
		}
		pool := NewPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dial)}, nil)
		defer pool.Close()
		connection, err := pool.connect("a")
		testkit.RequireNoError(t, err)
		_, err = grpc_health_v1.NewHealthClient(connection).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		testkit.RequireNoError(t, err)
	})
}
