package ingest

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestHandshakesComputeInTurnAndNeverWaitForAClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, computeDuration = 20, time.Millisecond
		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		identity, err := pki.IssueCoordinator(authority, "a")
		testkit.RequireNoError(t, err)
		serverConfig, err := pki.NewServerConfig(identity)
		testkit.RequireNoError(t, err)
		clientConfig, err := pki.NewClientConfig(authority.Certificate)
		testkit.RequireNoError(t, err)
		serverConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(computeDuration)
			return nil, nil
		}
		network := bufconn.Listen(1 << 16)
		defer network.Close()
		listener := handshakeListener{network, make(chan struct{}, 1)}
		var completedCount atomic.Int64
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go func() {
					defer connection.Close()
					if tls.Server(connection, serverConfig).Handshake() == nil {
						completedCount.Add(1)
					}
				}()
			}
		}()
		dial := func() net.Conn {
			connection, err := network.Dial()
			testkit.RequireNoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
			return connection
		}
		// These clients are silent, stop within a record, and send no TLS.
		for _, text := range []string{"", "\x16\x03\x01\x01\x00\x01", "GET / HTTP/1.1\r\n"} {
			_, err := io.WriteString(dial(), text)
			testkit.RequireNoError(t, err)
		}
		for range clientCount {
			go func() { _ = tls.Client(dial(), clientConfig).Handshake() }()
		}
		time.Sleep(computeDuration / 2)
		for expected := range int64(clientCount + 1) {
			if actual := completedCount.Load(); actual != expected {
				t.Fatalf("%d handshakes are complete, expected %d", actual, expected)
			}
			time.Sleep(computeDuration)
		}
	})
}

func TestUnauthenticatedClientsNeitherExcludeNorDisplaceAnEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit = 4
		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		identity, err := pki.IssueCoordinator(authority, "a")
		testkit.RequireNoError(t, err)
		serverConfig, err := pki.NewServerConfig(identity)
		testkit.RequireNoError(t, err)
		clientConfig, err := pki.NewClientConfig(authority.Certificate)
		testkit.RequireNoError(t, err)
		network := bufconn.Listen(1 << 16)
		listener := limitListener(connlimit.NewListener(network, func(int) int { return connectionLimit }))
		leave := edgerpc.NewUnaryMethod(func(ctx context.Context, _ *ingestpb.LeaveRequest) (*ingestpb.LeaveResponse, error) {
			pinCaller(ctx)
			return &ingestpb.LeaveResponse{}, nil
		})
		go func() {
			_ = edgerpc.Serve(t.Context(), listener, serverConfig, map[string]edgerpc.Method{ingestpb.Ingest_Leave_FullMethodName: leave})
		}()
		dial := func() net.Conn {
			defer synctest.Wait()
			connection, err := network.Dial()
			testkit.RequireNoError(t, err)
			return connection
		}
		openHandshakes := func() {
			for range 2 * connectionLimit {
				_ = tls.Client(dial(), clientConfig).Handshake() // The server may close the connection.
			}
		}
		openHandshakes()
		connection, err := ingestclient.NewConnection("a", dial(), clientConfig)
		testkit.RequireNoError(t, err)
		defer connection.Close()
		for range 2 {
			_, err = ingestpb.NewIngestClient(connection).Leave(t.Context(), &ingestpb.LeaveRequest{})
			testkit.RequireNoError(t, err)
			openHandshakes()
		}
	})
}
