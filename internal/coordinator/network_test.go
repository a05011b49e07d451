package coordinator_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// testNetwork carries every connection of a testCluster. It is TCP on loopback until runInVirtualTime replaces it,
// which happens in a process that runs only that test.
var testNetwork = struct {
	reserveAddress func(testing.TB) string
	listen         func(address string) (net.Listener, error)
	dial           func(ctx context.Context, address string) (net.Conn, error)
}{testkit.ReserveAddress, network.ListenTCP, network.DialTCP}

// virtualStartTime is time.Now at the start of the test of runInVirtualTime.
var virtualStartTime time.Time

// runInVirtualTime runs test in parallel with others, within testcluster.Run and on a network in memory.
// Timers and testkit.WaitUntil then take no real time.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		memory, port := testcluster.NewNetwork(), 10_000
		t.Cleanup(memory.CloseConnections)
		testNetwork.dial = memory.Dial
		testNetwork.listen = func(address string) (net.Listener, error) {
			listener, err := memory.Listen(address)
			return loopbackListener{listener, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address))}, err
		}
		testNetwork.reserveAddress = func(testing.TB) string {
			port++
			return fmt.Sprint("127.0.0.1:", port)
		}
		virtualStartTime = time.Now()
		test(t)
	})
}

// loopbackListener gives its connections the addresses that TCP would. An anonymous read needs a client on loopback.
type loopbackListener struct {
	net.Listener
	address net.Addr
}

func (l loopbackListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return loopbackConnection{connection, l.address}, nil
}

type loopbackConnection struct {
	net.Conn
	localAddress net.Addr
}

func (c loopbackConnection) LocalAddr() net.Addr { return c.localAddress }

func (loopbackConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func runSubtestInVirtualTime(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { runInVirtualTime(t, test) })
}

func dialHTTP(ctx context.Context, _, address string) (net.Conn, error) {
	return testNetwork.dial(ctx, address)
}

func newClient(config client.Config) *client.Client {
	config.Dial = dialHTTP
	return must(client.New(config))
}

func newTransport() *http.Transport {
	return &http.Transport{DialContext: dialHTTP, DisableKeepAlives: true}
}

func sendRequest(request *http.Request) (*http.Response, error) {
	return (&http.Client{Transport: newTransport()}).Do(request)
}

// startHTTPServer serves handler until the test ends, and returns its base URL.
func startHTTPServer(t *testing.T, handler http.Handler) string {
	address := testNetwork.reserveAddress(t)
	testcluster.ServeHTTP(t, must(testNetwork.listen(address)), handler)
	return "http://" + address
}
