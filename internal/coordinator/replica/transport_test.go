package replica

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestDialIgnoresProxyInEnvironment(t *testing.T) {
	const childVariable = "SKETCHMON_TEST_HAS_PROXY"
	if runtime.GOOS != "linux" {
		t.Skip("the test needs 0.0.0.0 to reach loopback")
	}
	// A process reads the proxy's variables only once, so the test runs in a child.
	if os.Getenv(childVariable) == "" {
		proxy := httptest.NewServer(http.NotFoundHandler())
		defer proxy.Close()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "HTTPS_PROXY="+proxy.URL, "NO_PROXY=", "no_proxy=")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	config := startCluster(t, 1).members[0].config
	// Loopback addresses are exempt from the proxy, and this synonym is not.
	connection, err := dialPeer(config, strings.Replace(config.Self.Address, "127.0.0.1", "0.0.0.0", 1))
	testkit.RequireNoError(t, err)
	defer connection.Close()
	connection.Connect()
	waitUntil(t, "the connection is ready", func() bool { return connection.GetState() == connectivity.Ready })
}

// K39. TCP, TLS and HTTP/2 each take a round trip. The test runs in real time, because CI gives a package with
// virtual time one processor under the race detector, which is too little for this one.
func TestConnectionOpensOnSlowLink(t *testing.T) {
	t.Parallel()
	const handshakeDuration = 3 * 1500 * time.Millisecond
	listener, server := bufconn.Listen(ioBufferBytes), grpc.NewServer(ServerOptions()...)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := dialPeer(Config{DialOptions: []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			if !sleep(ctx, handshakeDuration) {
				return nil, ctx.Err()
			}
			return listener.DialContext(ctx)
		}),
	}}, "member")
	testkit.RequireNoError(t, err)
	defer connection.Close()
	connection.Connect()
	waitUntil(t, "the connection is ready", func() bool { return connection.GetState() == connectivity.Ready })
}
