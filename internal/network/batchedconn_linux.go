package network

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// batchedConn is a nonblocking TCP socket that a batchedListener polls. It implements net.Conn and Suspendable.
type batchedConn struct {
	listener                    *batchedListener
	localAddress, remoteAddress net.Addr
	// writeMutex keeps the bytes of one Write together.
	writeMutex sync.Mutex

	// mutex protects the fields below. It is held during each system call on descriptor, so an event
	// that follows a call is never overwritten by that call's result.
	mutex sync.Mutex
	// changed is signaled by each event, new deadline and Close.
	changed    sync.Cond
	descriptor int
	// isReadable is false from a read that has emptied the socket until the next event. After
	// hasHangup no further event comes, so the end of the data or the error must be read without one.
	isReadable, hasHangup       bool
	isNonblocking, isClosed     bool
	readDeadline, writeDeadline time.Time
	// resume is set while the reader is suspended.
	resume func()
}

func (c *batchedConn) LocalAddr() net.Addr  { return c.localAddress }
func (c *batchedConn) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *batchedConn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkOpen(c.readDeadline); err != nil || len(buffer) == 0 {
			return 0, c.wrapError("read", err)
		}
		if !c.isReadable && c.isNonblocking {
			return 0, ErrWouldBlock
		} else if !c.isReadable {
			c.waitForChange(c.readDeadline)
			continue
		}
		switch size, err := syscall.Read(c.descriptor, buffer); {
		case size > 0:
			c.isReadable = size == len(buffer) || c.hasHangup
			return size, nil
		case err == nil:
			return 0, io.EOF
		case err == syscall.EAGAIN:
			c.isReadable = false
		case err != syscall.EINTR:
			return 0, c.wrapError("read", err)
		}
	}
}

func (c *batchedConn) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkOpen(c.writeDeadline); err != nil || writtenBytes == len(data) {
			return writtenBytes, c.wrapError("write", err)
		}
		switch size, err := syscall.Write(c.descriptor, data[writtenBytes:]); {
		case err == nil:
			if writtenBytes += size; writtenBytes == len(data) {
				return writtenBytes, nil
			}
		case err == syscall.EAGAIN:
			c.waitForChange(c.writeDeadline)
		case err != syscall.EINTR:
			return writtenBytes, c.wrapError("write", err)
		}
	}
}

// checkOpen needs c.mutex to be held.
func (c *batchedConn) checkOpen(deadline time.Time) error {
	if c.isClosed {
		return net.ErrClosed
	} else if !deadline.IsZero() && time.Until(deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *batchedConn) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

// waitForChange releases c.mutex until c.changed is signaled, or deadline has passed.
func (c *batchedConn) waitForChange(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { c.update(func() {}) }).Stop()
	}
	c.changed.Wait()
}

// update calls change with c.mutex held, and then has each waiting call check its condition again.
func (c *batchedConn) update(change func()) {
	c.mutex.Lock()
	change()
	c.changed.Broadcast()
	var resume func()
	if c.isReadable || c.isClosed {
		resume, c.resume = c.resume, nil
	}
	c.mutex.Unlock()
	if resume != nil {
		resume()
	}
}

func (c *batchedConn) handleEvents(events uint32) {
	c.update(func() {
		c.hasHangup = c.hasHangup || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
		c.isReadable = c.isReadable || c.hasHangup || events&unix.EPOLLIN != 0
	})
}

func (c *batchedConn) SetNonblocking(isNonblocking bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isNonblocking = isNonblocking
}

func (c *batchedConn) Suspend(resume func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReadable || c.isClosed {
		return false
	}
	c.resume = resume
	return true
}

func (c *batchedConn) SetDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
	return nil
}

func (c *batchedConn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

func (c *batchedConn) SetWriteDeadline(deadline time.Time) error {
	c.update(func() { c.writeDeadline = deadline })
	return nil
}

func (c *batchedConn) Close() error {
	var wasClosed bool
	if c.update(func() { wasClosed, c.isClosed = c.isClosed, true }); wasClosed {
		return c.wrapError("close", net.ErrClosed)
	}
	c.listener.removeConnection(c.descriptor)
	return c.wrapError("close", syscall.Close(c.descriptor))
}
