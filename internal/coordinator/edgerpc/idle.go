package edgerpc

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// A connection has a goroutine only while it has data. The stacks of idle connections
// would be half of the garbage collector's work. See journal/idle-connections.md.

// errWouldBlock is temporary, so a tls.Conn retains the part of a record that it has read, and stays usable.
var errWouldBlock error = syscall.EAGAIN

// The values of idleSocket.state.
const (
	// stateRunning has a goroutine, which has seen every event of the poller. In stateSignaled it may not have.
	stateRunning = iota
	stateSignaled
	stateSuspended
)

// idleSocket is the socket below TLS.
type idleSocket struct {
	net.Conn
	// descriptor is nil if the socket has no poller. Its reads then always block.
	descriptor syscall.RawConn
	// isNonblocking makes Read fail with errWouldBlock instead of waiting. Only the connection's goroutine uses it.
	isNonblocking bool
	state         atomic.Int32
	// resume starts the connection's goroutine, and must not block.
	resume func()
}

func (s *idleSocket) Read(buffer []byte) (int, error) {
	if s.isNonblocking && s.descriptor != nil && !isReadable(s.descriptor) {
		return 0, errWouldBlock
	}
	return s.Conn.Read(buffer)
}

// suspend follows errWouldBlock. If it returns true, the goroutine must end without touching the connection. Otherwise it must read again.
func (s *idleSocket) suspend() bool {
	if s.state.CompareAndSwap(stateRunning, stateSuspended) {
		return true
	}
	s.state.Store(stateRunning)
	return false
}

// signal makes the connection read again. It is safe for concurrent use.
func (s *idleSocket) signal() {
	if s.state.Swap(stateSignaled) == stateSuspended {
		// The new goroutine reads after this, so it sees the data of any signal that this overwrites.
		s.state.Store(stateRunning)
		s.resume()
	}
}

// findDescriptor returns nil unless socket is, or wraps, one of the operating system.
func findDescriptor(socket net.Conn) syscall.RawConn {
	for {
		switch typed := socket.(type) {
		case syscall.Conn:
			descriptor, _ := typed.SyscallConn() // The next read reports the error.
			return descriptor
		case interface{ NetConn() net.Conn }:
			socket = typed.NetConn()
		default:
			return nil
		}
	}
}

// readFrames reads until the connection fails, which it returns, or is suspended.
func (c *connection) readFrames() error {
	for {
		// Only the first byte of a frame is read without waiting, so no other state is partial.
		c.idle.isNonblocking = true
		size, err := c.socket.Read(c.reader.firstByte[:])
		c.idle.isNonblocking = false
		switch {
		case size > 0:
			c.reader.hasFirstByte = true
			err = c.readFrame()
		case err == errWouldBlock: //nolint:errorlint // Neither idleSocket nor tls.Conn wraps it.
			// A deadline ends only a read that waits.
			if c.idleTimer.Reset(time.Until(c.deadline)); c.idle.suspend() {
				return nil
			}
			c.idleTimer.Stop()
			err = nil
		}
		if err != nil {
			return err
		}
	}
}

// growStack gives a new goroutine the stack that a message needs, while that has no frames to copy.
//
//go:noinline
func growStack(index int) byte {
	var frame [5 << 10]byte
	return frame[index]
}

// frameReader is the framer's source: the first byte of a frame, and then the socket.
type frameReader struct {
	socket       net.Conn
	firstByte    [1]byte
	hasFirstByte bool
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	if r.hasFirstByte && len(buffer) > 0 {
		buffer[0], r.hasFirstByte = r.firstByte[0], false
		return 1, nil
	}
	return r.socket.Read(buffer)
}
