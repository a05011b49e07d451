package edgerpc

import (
	"net"
	"time"

	"github.com/rivermark/sketchmon/internal/network"
)

// A connection has a goroutine only while it has data. The stacks of idle connections
// would be half of the garbage collector's work. See journal/idle-connections.md.

// readFrames reads until the connection fails, which it returns, or is suspended.
func (c *connection) readFrames() error {
	for {
		size, err := c.readFirstByte()
		switch {
		case size > 0:
			c.reader.hasFirstByte = true
			err = c.readFrame()
		case err == network.ErrWouldBlock: //nolint:errorlint // No layer of the socket wraps it.
			// A deadline ends only a read that waits.
			if c.idleTimer.Reset(time.Until(c.deadline)); c.suspendable.Suspend(c.resume) {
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

// readFirstByte is the only read that does not wait, so a suspended connection has no partial frame.
func (c *connection) readFirstByte() (int, error) {
	if c.suspendable != nil {
		c.suspendable.SetNonblocking(true)
		defer c.suspendable.SetNonblocking(false)
	}
	return c.socket.Read(c.reader.firstByte[:])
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
