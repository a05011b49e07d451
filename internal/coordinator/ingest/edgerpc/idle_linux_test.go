package edgerpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// splittingConn pauses within each write, so that the server sees a part of a TLS record.
type splittingConn struct{ net.Conn }

func (c splittingConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data[:len(data)/2])
	if err != nil {
		return size, err
	}
	time.Sleep(time.Duration(data[len(data)-1]) * time.Microsecond)
	rest, err := c.Conn.Write(data[size:])
	return size + rest, err
}

func countReaders() int {
	stacks := make([]byte, 4<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("(*connection).readFrames"))
}

func TestIdleConnectionsHaveNoGoroutineAndLoseNoFrame(t *testing.T) {
	const connectionCount, pingCount = 20, 50
	authority, err := pki.NewAuthority()
	testkit.RequireNoError(t, err)
	identity, err := pki.IssueCoordinator(authority, "a")
	testkit.RequireNoError(t, err)
	serverTLS, err := pki.NewServerConfig(identity)
	testkit.RequireNoError(t, err)
	clientTLS, err := pki.NewClientConfig(authority.Certificate)
	testkit.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	served := make(chan error, 1)
	go func() { served <- Serve(ctx, network.NewBatchedListener(listener), serverTLS, nil) }()

	var clients sync.WaitGroup
	sockets := make([]*tls.Conn, connectionCount)
	for index := range sockets {
		socket, err := net.Dial("tcp", listener.Addr().String())
		testkit.RequireNoError(t, err)
		defer socket.Close()
		testkit.RequireNoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		sockets[index] = tls.Client(splittingConn{socket}, clientTLS)
		clients.Go(func() {
			if err := exchangePings(sockets[index], pingCount); err != nil {
				t.Errorf("connection %d: %v", index, err)
			}
		})
	}
	clients.Wait()
	for deadline := time.Now().Add(time.Minute); countReaders() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d idle connections have a goroutine", countReaders())
		}
	}

	// The server notices the end of a suspended connection, and Serve closes the others.
	testkit.RequireNoError(t, sockets[0].NetConn().(splittingConn).Conn.(*net.TCPConn).CloseWrite())
	for _, socket := range sockets {
		if _, err := io.Copy(io.Discard, socket.NetConn()); err != nil {
			t.Errorf("the connection has ended with %v, expected its end", err)
		}
		cancel()
	}
	testkit.RequireNoError(t, <-served)
}

// exchangePings sends one to three pings at a time, and requires the reply to each.
func exchangePings(socket *tls.Conn, roundCount int) error {
	if _, err := io.WriteString(socket, http2.ClientPreface); err != nil {
		return err
	}
	framer := http2.NewFramer(socket, socket)
	for round := range roundCount {
		for range 1 + round%3 {
			if err := framer.WritePing(false, [8]byte{}); err != nil {
				return err
			}
		}
		for replyCount := 0; replyCount < 1+round%3; {
			frame, err := framer.ReadFrame()
			if err != nil {
				return err
			} else if frame.Header().Type == http2.FramePing {
				replyCount++
			}
		}
	}
	return nil
}
