package network

import (
	"net"
	"syscall"
)

// ErrWouldBlock is temporary, so a tls.Conn retains the part of a record that it has read, and stays usable.
var ErrWouldBlock error = syscall.EAGAIN

// Suspendable is a connection whose reader needs no goroutine while there is no data. Only that reader calls these methods.
type Suspendable interface {
	// SetNonblocking makes Read fail with ErrWouldBlock instead of waiting.
	SetNonblocking(isNonblocking bool)
	// Suspend follows ErrWouldBlock. If it returns true, resume is called once, when data arrives or either side closes
	// the connection, but not at a deadline. Otherwise the caller must read again. resume must not block.
	Suspend(resume func()) bool
}

// FindSuspendable returns nil unless connection is, or wraps, a Suspendable.
func FindSuspendable(connection net.Conn) Suspendable {
	for {
		switch typed := connection.(type) {
		case Suspendable:
			return typed
		case interface{ NetConn() net.Conn }:
			connection = typed.NetConn()
		default:
			return nil
		}
	}
}
