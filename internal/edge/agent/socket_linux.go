package agent

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/network"
)

// rawConn reads and writes by raw system calls, which leave the runtime's monitor thread asleep. They
// cannot block, because the runtime's poller does the waiting. See journal/edge-cpu-with-rows.md.
type rawConn struct {
	net.Conn
	poller syscall.RawConn
}

// dialRawConn implements uplink.DialFunc.
func dialRawConn(ctx context.Context, address string) (net.Conn, error) {
	connection, err := network.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	poller, _ := connection.(*net.TCPConn).SyscallConn() // It fails only for a nil connection.
	return &rawConn{connection, poller}, nil
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	size, err := transferBytes(c.poller.Read, "read", unix.SYS_READ, buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (c *rawConn) Write(data []byte) (totalSize int, err error) {
	for size := 0; totalSize < len(data) && err == nil; totalSize += size {
		size, err = transferBytes(c.poller.Write, "write", unix.SYS_WRITE, data[totalSize:])
	}
	return totalSize, err
}

// transferBytes repeats the system call with the given name and number until the socket is ready. data must not be empty.
func transferBytes(poll func(func(descriptor uintptr) bool) error, name string, number uintptr, data []byte) (int, error) {
	var size uintptr
	var errno unix.Errno
	if err := poll(func(descriptor uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			size, _, errno = unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		}
		return errno != unix.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, os.NewSyscallError(name, errno)
	}
	return int(size), nil
}
