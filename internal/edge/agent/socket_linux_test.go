package agent

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func openRawPair(t *testing.T) (client net.Conn, server *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer listener.Close()
	client, err = dialRawConn(t.Context(), listener.Addr().String())
	testkit.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted.(*net.TCPConn)
}

func TestRawConnCarriesMoreThanTheSocketBuffers(t *testing.T) {
	client, server := openRawPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() {
		received := make([]byte, len(expected))
		_, _ = io.ReadFull(server, received)
		_, _ = server.Write(received)
		_ = server.Close()
	}()
	if size, err := client.Write(expected); size != len(expected) || err != nil {
		t.Fatalf("Write returned %d, %v, expected %d", size, err, len(expected))
	}
	if actual, err := io.ReadAll(client); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("ReadAll returned %d bytes and %v, expected the %d written ones", len(actual), err, len(expected))
	}
}

func TestRawConnReportsWhatEndsAWait(t *testing.T) {
	for expected, endWait := range map[error]func(client net.Conn, server *net.TCPConn){
		os.ErrDeadlineExceeded: func(client net.Conn, _ *net.TCPConn) { _ = client.SetDeadline(time.Now()) },
		net.ErrClosed:          func(client net.Conn, _ *net.TCPConn) { _ = client.Close() },
		unix.ECONNRESET:        func(_ net.Conn, server *net.TCPConn) { _, _ = server.SetLinger(0), server.Close() },
	} {
		for name, transfer := range map[string]func(net.Conn, []byte) (int, error){"Read": net.Conn.Read, "Write": net.Conn.Write} {
			client, server := openRawPair(t)
			buffer := make([]byte, 32<<20)
			time.AfterFunc(20*time.Millisecond, func() { endWait(client, server) })
			if size, err := transfer(client, buffer); size == len(buffer) || !errors.Is(err, expected) {
				t.Errorf("%s returned %d, %v, expected %v", name, size, err, expected)
			}
		}
	}
}
