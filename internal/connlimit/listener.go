// Package connlimit keeps the clients of a server from exhausting its files and its memory.
package connlimit

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"
)

// maxUnpinnedBytes limits the bytes that the unpinned connections of a Listener have read.
// Parsed HTTP headers take up to ten times their size.
const maxUnpinnedBytes = 32 << 20

// Listener limits its open connections. A server pins a connection while it works for that client.
// Above a limit, the connection that has been unpinned longest is closed, so that idle and
// unauthenticated clients cannot keep others out. If all are pinned, that is the new one.
type Listener struct {
	net.Listener
	getLimit func(pinnedCount int) int

	mutex       sync.Mutex
	pinnedCount int
	// unpinned holds *conn values, from the oldest. unpinnedBytes is the sum of their readBytes.
	unpinned      list.List
	unpinnedBytes int
}

// NewListener returns a Listener that has at most getLimit(pinnedCount) connections after each Accept.
func NewListener(listener net.Listener, getLimit func(pinnedCount int) int) *Listener {
	return &Listener{Listener: listener, getLimit: getLimit}
}

// Accept implements net.Listener. The connection is not pinned.
func (l *Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: accepted, listener: l}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.setState(stateUnpinned)
	for limit := l.getLimit(l.pinnedCount); l.unpinned.Len() > 0 && l.pinnedCount+l.unpinned.Len() > limit; {
		l.closeOldest()
	}
	return c, nil
}

// Close also closes the unpinned connections. A server would wait for their timeouts.
func (l *Listener) Close() error {
	err := l.Listener.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.unpinned.Len() > 0 {
		l.closeOldest()
	}
	return err
}

// IsNearlyFull reports whether over 7/8 of the permitted connections are pinned.
func (l *Listener) IsNearlyFull() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pinnedCount > l.getLimit(l.pinnedCount)*7/8
}

func (l *Listener) closeOldest() {
	oldest := l.unpinned.Front().Value.(*conn)
	oldest.setState(stateClosed)
	_ = oldest.Conn.Close() // The server's next read or write fails.
}

type state int

const (
	stateNew state = iota
	stateUnpinned
	statePinned
	stateClosed
)

type conn struct {
	net.Conn
	listener *Listener
	// isUnpinned lets the reads of a pinned connection avoid the listener's mutex, which protects the other fields.
	isUnpinned atomic.Bool
	state      state
	element    *list.Element
	// readBytes counts what was read while unpinned, since the last request ended.
	readBytes int
}

// NetConn returns the wrapped connection.
func (c *conn) NetConn() net.Conn { return c.Conn }

// setState requires the listener's mutex.
func (c *conn) setState(next state) {
	l := c.listener
	switch c.state {
	case stateClosed:
		return
	case stateUnpinned:
		l.unpinned.Remove(c.element)
		l.unpinnedBytes -= c.readBytes
	case statePinned:
		l.pinnedCount--
	}
	switch next {
	case stateUnpinned:
		c.element = l.unpinned.PushBack(c)
		l.unpinnedBytes += c.readBytes
	case statePinned:
		l.pinnedCount++
	}
	c.state = next
	c.isUnpinned.Store(next == stateUnpinned)
}

func (c *conn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if size > 0 && c.isUnpinned.Load() {
		c.listener.mutex.Lock()
		defer c.listener.mutex.Unlock()
		c.setReadBytes(c.readBytes + size)
	}
	return size, err
}

// setReadBytes requires the listener's mutex.
func (c *conn) setReadBytes(readBytes int) {
	if l := c.listener; c.state == stateUnpinned {
		l.unpinnedBytes += readBytes - c.readBytes
		for c.readBytes = readBytes; l.unpinnedBytes > maxUnpinnedBytes; {
			l.closeOldest()
		}
	}
}

func (c *conn) Close() error {
	updateConn(c, func(c *conn) { c.setState(stateClosed) })
	return c.Conn.Close()
}

// CloseWrite lets net/http send its reply to a request whose body it does not read.
func (c *conn) CloseWrite() error {
	if closer, canClose := c.Conn.(interface{ CloseWrite() error }); canClose {
		return closer.CloseWrite()
	}
	return nil
}

// Pin keeps its Listener from closing connection, which may be wrapped in others with the method NetConn. It ignores any other connection.
func Pin(connection net.Conn) { updateConn(connection, func(c *conn) { c.setState(statePinned) }) }

func updateConn(connection net.Conn, update func(*conn)) {
	switch typed := connection.(type) {
	case *conn:
		typed.listener.mutex.Lock()
		defer typed.listener.mutex.Unlock()
		update(typed)
	case interface{ NetConn() net.Conn }:
		updateConn(typed.NetConn(), update)
	}
}
