package network

import "net"

// Counter is the part of a metric that a CountingConn uses.
type Counter interface{ Add(float64) }

// CountingConn counts the bytes of a connection. Either counter may be nil.
type CountingConn struct {
	net.Conn
	ReceivedBytes, SentBytes Counter
}

func (c CountingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if c.ReceivedBytes != nil {
		c.ReceivedBytes.Add(float64(size))
	}
	return size, err
}

func (c CountingConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	if c.SentBytes != nil {
		c.SentBytes.Add(float64(size))
	}
	return size, err
}

// NetConn returns the wrapped connection.
func (c CountingConn) NetConn() net.Conn { return c.Conn }
