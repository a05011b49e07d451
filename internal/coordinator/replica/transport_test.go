package replica

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/proto/replicapb"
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

// TCP, TLS and HTTP/2 each take a round trip. The test runs in real time, because CI gives a package with
// virtual time one processor under the race detector, which is too little for this one.
func TestConnectionOpensOnSlowLink(t *testing.T) {
	t.Parallel()
	// If a stalled process misses handshakeTimeout, gRPC dials again. Six attempts fit in testTimeout.
	const handshakeDuration = 3 * 2900 * time.Millisecond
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

// transferServer reports the arrival of the first message of each stream, and leaves the stream open.
type transferServer struct {
	peerServer
	results chan error
}

func (s transferServer) Send(stream replicapb.Peer_SendServer) error {
	_, err := stream.Recv()
	s.results <- err
	<-stream.Context().Done()
	return err
}

func (s transferServer) UpdateSnapshot(stream replicapb.Peer_UpdateSnapshotServer) error {
	_, err := stream.Recv()
	s.results <- err
	<-stream.Context().Done()
	return err
}

// slowListener accepts connections that read 32 kB/s.
type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

type slowConnection struct{ net.Conn }

func (c slowConnection) Read(data []byte) (int, error) {
	size, err := c.Conn.Read(data[:min(len(data), 8<<10)])
	time.Sleep(time.Duration(size) * time.Second / (32 << 10))
	return size, err
}

type observedConnection struct {
	net.Conn
	closeCount *atomic.Int64
}

func (c observedConnection) Close() error {
	c.closeCount.Add(1)
	return c.Conn.Close()
}

// An append and a snapshot each take 15 s, which exceeds keepaliveTime plus keepaliveTimeout.
func TestSlowTransferOutlastsTheKeepaliveTimeout(t *testing.T) {
	t.Parallel()
	const byteCount = 15 * 32 << 10
	results := make(chan error, 8)
	listener, server := bufconn.Listen(2*byteCount), grpc.NewServer(ServerOptions()...)
	replicapb.RegisterPeerServer(server, transferServer{results: results})
	go func() { _ = server.Serve(slowListener{listener}) }()
	t.Cleanup(server.Stop)
	c := newCluster(t, 1, smallLimits)
	sender := c.members[0]
	var closeCount atomic.Int64
	sender.config.DialOptions = append(sender.config.DialOptions, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address != "receiver" {
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}
		connection, err := listener.DialContext(ctx)
		return observedConnection{connection, &closeCount}, err
	}))
	c.start(sender)
	c.waitForLeader()
	newMessage := func() outgoing {
		return outgoing{address: "receiver", envelope: &replicapb.Envelope{EntryData: [][]byte{make([]byte, byteCount)}}}
	}
	node, messages := sender.node, make(chan outgoing, 1)
	messages <- newMessage()
	node.startWorker(func() error { return node.runLink(linkKey{"receiver", true}, messages) })
	node.workers.Go(func() { _ = (&snapshotSender{node: node}).sendState(node.ctx, newMessage()) })
	if err := errors.Join(<-results, <-results); err != nil || closeCount.Load() > 0 {
		t.Errorf("the transfers ended with %v, and the sender called Close %d times, expected no error and no call", err, closeCount.Load())
	}
}
