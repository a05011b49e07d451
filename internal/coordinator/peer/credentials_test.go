package peer

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/credentials"

	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
)

type writeCountingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestBatchRecordsSendsEachWriteWithOneCall(t *testing.T) {
	authority, err := pki.NewAuthority()
	testkit.RequireNoError(t, err)
	identity, err := pki.IssueCoordinator(authority, "a")
	testkit.RequireNoError(t, err)
	serverTLS, err := pki.NewServerConfig(identity)
	testkit.RequireNoError(t, err)
	clientTLS, err := pki.NewClientConfig(authority.Certificate)
	testkit.RequireNoError(t, err)
	serverTLS.SessionTicketsDisabled, clientTLS.DynamicRecordSizingDisabled = true, true
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	received := make(chan []byte)
	go func() {
		var data []byte
		server, _, err := BatchRecords(credentials.NewTLS(serverTLS)).ServerHandshake(serverEnd)
		if err == nil {
			data, err = io.ReadAll(server)
		}
		if err != nil {
			t.Errorf("the server has failed: %v", errors.Join(err, serverEnd.Close()))
		}
		received <- data
	}()
	socket := &writeCountingConn{Conn: clientEnd}
	client, _, err := BatchRecords(credentials.NewTLS(clientTLS)).ClientHandshake(t.Context(), clientTLS.ServerName, socket)
	testkit.RequireNoError(t, err)

	var expected []byte
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, maxRecordBytes, maxRecordBytes + 1, 7, 2 * maxRecordBytes, 300_000} {
		data := make([]byte, size)
		_, _ = random.Read(data)
		expected = append(expected, data...)
		socket.writeCount.Store(0)
		if actual, err := client.Write(data); err != nil || actual != size || socket.writeCount.Load() != 1 {
			t.Errorf("Write of %d bytes = %d, %v, in %d calls, expected one", size, actual, err, socket.writeCount.Load())
		}
	}
	testkit.RequireNoError(t, client.Close())
	if actual := <-received; !bytes.Equal(actual, expected) {
		t.Errorf("the server has read %d bytes, which differ from the %d that were written", len(actual), len(expected))
	}
}
