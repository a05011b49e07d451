package join

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// slowCoordinator takes delay for each handshake and each leave.
type slowCoordinator struct {
	ingestpb.UnimplementedIngestServer
	credentials.TransportCredentials
	delay time.Duration
}

func (c slowCoordinator) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	time.Sleep(c.delay)
	return c.TransportCredentials.ServerHandshake(connection)
}

func (c slowCoordinator) Leave(context.Context, *ingestpb.LeaveRequest) (*ingestpb.LeaveResponse, error) {
	time.Sleep(c.delay)
	return &ingestpb.LeaveResponse{}, nil
}

func TestEachPhaseOfACallHasItsOwnTimeout(t *testing.T) {
	for delay, isAnswered := range map[time.Duration]bool{phaseTimeout - time.Second: true, phaseTimeout + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			authority, err := pki.NewAuthority()
			testkit.RequireNoError(t, err)
			identity, err := pki.IssueCoordinator(authority, "a")
			testkit.RequireNoError(t, err)
			serverTLS, err := pki.NewServerConfig(identity)
			testkit.RequireNoError(t, err)
			coordinator := slowCoordinator{TransportCredentials: credentials.NewTLS(serverTLS), delay: delay}
			server, listener := grpc.NewServer(grpc.Creds(coordinator)), bufconn.Listen(1<<16)
			ingestpb.RegisterIngestServer(server, coordinator)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			dial := func(context.Context, string) (net.Conn, error) {
				time.Sleep(3 * time.Second)
				return listener.Dial()
			}
			_, err = callAll(t.Context(), dial, []string{"a"}, string(authority.Certificate),
				func(ctx context.Context, client ingestpb.IngestClient) (*ingestpb.LeaveResponse, error) {
					return client.Leave(ctx, &ingestpb.LeaveRequest{})
				})
			if (err == nil) != isAnswered {
				t.Errorf("a delay of %s gives the error %v, expected an answer: %t", delay, err, isAnswered)
			}
		})
	}
}
