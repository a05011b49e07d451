package network

import (
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestPreferBBRReplacesTheAlgorithm(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("this kernel does not offer BBR")
	}
	var actual string
	config := net.ListenConfig{Control: func(network, address string, connection syscall.RawConn) error {
		return connection.Control(func(socket uintptr) {
			testkit.RequireNoError(t, unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
			testkit.RequireNoError(t, preferBBR(network, address, connection))
			actual, _ = unix.GetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
	}}
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	if actual != "bbr" {
		t.Errorf("the algorithm is %q, expected bbr", actual)
	}
}
