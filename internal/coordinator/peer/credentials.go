package peer

import (
	"bufio"
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

const (
	// maxRecordBytes is the plaintext of a full TLS record.
	maxRecordBytes = 16 << 10
	// readBufferBytes is what a server reads with one system call. Its clients send the log's entries.
	readBufferBytes = 256 << 10
)

// BatchRecords returns secured with several TLS records in each system call. Package tls
// makes one call for each 16 KiB, and each wakes the receiver. See journal/wakeups.md.
func BatchRecords(secured credentials.TransportCredentials) credentials.TransportCredentials {
	return batchingCredentials{secured}
}

type batchingCredentials struct {
	credentials.TransportCredentials
}

func (c batchingCredentials) Clone() credentials.TransportCredentials {
	return batchingCredentials{c.TransportCredentials.Clone()}
}

func (c batchingCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := &recordSocket{Conn: connection}
	secured, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	return batchingConn{secured, socket}, info, nil
}

func (c batchingCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	socket := &recordSocket{Conn: connection}
	secured, info, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	// Only a client that has proved its certificate gets a buffer.
	socket.reader = bufio.NewReaderSize(connection, readBufferBytes)
	return batchingConn{secured, socket}, info, nil
}

// batchingConn is the connection above TLS. Its calls of Write must not be concurrent, and those of gRPC are not.
type batchingConn struct {
	net.Conn
	socket *recordSocket
}

// Write sends all records with the last. It so blocks within the TLS connection, whose Close then interrupts it.
func (c batchingConn) Write(data []byte) (int, error) {
	heldBytes := max(len(data)-1, 0) / maxRecordBytes * maxRecordBytes
	if heldBytes > 0 {
		c.socket.isHolding.Store(true)
		_, err := c.Conn.Write(data[:heldBytes])
		if c.socket.isHolding.Store(false); err != nil {
			return 0, err
		}
	}
	if _, err := c.Conn.Write(data[heldBytes:]); err != nil {
		return 0, err
	}
	return len(data), nil
}

var heldRecordsPool = sync.Pool{New: func() any { return new([]byte) }}

// recordSocket is the connection below TLS, which serializes the calls of Write.
type recordSocket struct {
	net.Conn
	// reader may be nil.
	reader *bufio.Reader
	// isHolding makes Write only append to held, which the next other call sends. held is nil while it is empty.
	isHolding atomic.Bool
	held      *[]byte
}

func (s *recordSocket) Read(buffer []byte) (int, error) {
	if s.reader != nil {
		return s.reader.Read(buffer)
	}
	return s.Conn.Read(buffer)
}

func (s *recordSocket) Write(record []byte) (int, error) {
	isHolding := s.isHolding.Load()
	if s.held == nil && !isHolding {
		return s.Conn.Write(record)
	} else if s.held == nil {
		s.held = heldRecordsPool.Get().(*[]byte)
	}
	if *s.held = append(*s.held, record...); isHolding {
		return len(record), nil
	}
	_, err := s.Conn.Write(*s.held)
	*s.held = (*s.held)[:0]
	heldRecordsPool.Put(s.held)
	if s.held = nil; err != nil {
		return 0, err
	}
	return len(record), nil
}
