//go:build !linux

package edgerpc

import (
	"sync"
	"syscall"
)

// poller registers no socket, so each connection retains its goroutine.
type poller struct{ workers *sync.WaitGroup }

func (*poller) register(*idleSocket) (unregister func(), err error) { return func() {}, nil }

func (*poller) close() {}

func isReadable(syscall.RawConn) bool { return true }
