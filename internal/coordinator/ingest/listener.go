package ingest

import (
	"net"
	"runtime"
	"sync/atomic"
)

// handshakeListener lets TLS handshakes compute on a quarter of the processors, which leaves the
// others to Raft while a whole fleet connects. Unlike a limit on their rate, this also holds
// when other processes share the processors. See journal/ingest-fan-in.md.
type handshakeListener struct {
	net.Listener
	// slots has an element for each handshake that is computing.
	slots chan struct{}
}

// limitListener limits the handshakes of listener's connections.
func limitListener(listener net.Listener) net.Listener {
	return handshakeListener{listener, make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))}
}

// Accept waits behind the handshakes that are ready, so that the kernel queues the other connections.
func (l handshakeListener) Accept() (net.Conn, error) {
	l.slots <- struct{}{}
	<-l.slots
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConn{Conn: connection, slots: l.slots}, nil
}

// handshakeConn holds a slot from the return of a Read until its next call of any kind, and only
// before its first Write. A slow or silent client therefore never holds one.
type handshakeConn struct {
	net.Conn
	slots               chan struct{}
	hasSlot, hasWritten atomic.Bool
}

func (c *handshakeConn) NetConn() net.Conn { return c.Conn }

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	c.releaseSlot()
	size, err := c.Conn.Read(buffer)
	if err == nil && !c.hasWritten.Load() {
		c.slots <- struct{}{}
		c.hasSlot.Store(true)
	}
	return size, err
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	c.hasWritten.Store(true)
	c.releaseSlot()
	return c.Conn.Write(data)
}

func (c *handshakeConn) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

func (c *handshakeConn) releaseSlot() {
	if c.hasSlot.Swap(false) {
		<-c.slots
	}
}
