package network

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"github.com/rivermark/sketchmon/internal/testkit"
)

// connectBatched returns both ends of a connection to a new batched listener, which it closes.
func connectBatched() (listener *batchedListener, accepted, dialed net.Conn, err error) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	listener = NewBatchedListener(plain).(*batchedListener)
	defer listener.Close()
	if dialed, err = net.Dial("tcp", listener.Addr().String()); err == nil {
		accepted, err = listener.Accept()
	}
	return listener, accepted, dialed, err
}

func openBatchedPair(t *testing.T) (accepted, dialed net.Conn) {
	listener, accepted, dialed, err := connectBatched()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() {
		if _, _ = accepted.Close(), dialed.Close(); listener.poller != nil {
			t.Error("the poller outlives its last connection")
		}
	})
	return accepted, dialed
}

func TestBatchedConnectionIsAConn(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		_, accepted, dialed, err := connectBatched()
		return accepted, dialed, func() { _, _ = accepted.Close(), dialed.Close() }, err
	})
}

func TestBatchedWriteWaitsForTheReader(t *testing.T) {
	accepted, dialed := openBatchedPair(t)
	expected := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	written := make(chan error)
	go func() {
		_, err := accepted.Write(expected)
		written <- errors.Join(err, accepted.Close())
	}()
	actual, err := io.ReadAll(dialed)
	if err = errors.Join(err, <-written); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes with the error %v, expected the %d that were written", len(actual), err, len(expected))
	}
}

// The data and the end arrive in one event, and the read of that data is short.
func TestBatchedReadSeesTheEndBehindTheData(t *testing.T) {
	accepted, dialed := openBatchedPair(t)
	_, err := io.WriteString(dialed, "data")
	testkit.RequireNoError(t, errors.Join(err, dialed.Close()))
	time.Sleep(3 * batchInterval)
	if actual, err := io.ReadAll(accepted); err != nil || string(actual) != "data" {
		t.Errorf("ReadAll() = %q, %v, expected the data and its end", actual, err)
	}
}

func TestSuspendedReaderIsResumedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		act         func(accepted, dialed net.Conn) error
		expectedErr error
	}{
		"data":         {func(_, dialed net.Conn) error { _, err := dialed.Write([]byte{1}); return err }, nil},
		"remote close": {func(_, dialed net.Conn) error { return dialed.Close() }, io.EOF},
		"local close":  {func(accepted, _ net.Conn) error { return accepted.Close() }, net.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			accepted, dialed := openBatchedPair(t)
			socket, resumed := FindSuspendable(CountingConn{Conn: accepted}), make(chan struct{})
			socket.SetNonblocking(true)
			if _, err := accepted.Read(make([]byte, 8)); !errors.Is(err, ErrWouldBlock) || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("a read without data has failed with %v, expected ErrWouldBlock", err)
			}
			// A second call would panic.
			if !socket.Suspend(func() { close(resumed) }) {
				t.Fatal("an idle connection was not suspended")
			}
			testkit.RequireNoError(t, c.act(accepted, dialed))
			<-resumed
			if socket.Suspend(nil) {
				t.Error("the connection was suspended before its event was read")
			}
			if _, err := accepted.Read(make([]byte, 8)); !errors.Is(err, c.expectedErr) {
				t.Errorf("the next read has returned %v, expected %v", err, c.expectedErr)
			}
		})
	}
}
