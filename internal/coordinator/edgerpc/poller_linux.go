package edgerpc

import (
	"cmp"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller signals each registered socket whenever data arrives, or the peer closes it. It is safe for concurrent use.
type poller struct {
	workers *sync.WaitGroup

	mutex sync.Mutex
	// file is the epoll instance. The first socket opens it, and Go's own poller waits for it.
	file *os.File
	// sockets is indexed by descriptor. A descriptor that is reused only costs a needless signal.
	sockets  map[int32]*idleSocket
	isClosed bool
}

// register sets socket.descriptor if it can. unregister must follow the close of socket, also after an error.
func (p *poller) register(socket *idleSocket) (unregister func(), err error) {
	descriptor := findDescriptor(socket.Conn)
	if descriptor == nil {
		return func() {}, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.file == nil {
		if err := p.open(); err != nil {
			return func() {}, err
		}
	}
	// Fd would make the file blocking.
	instance, _ := p.file.SyscallConn() // It fails only for a nil file.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET}
	var socketErr, addErr error
	err = instance.Control(func(instanceNumber uintptr) {
		socketErr = descriptor.Control(func(number uintptr) {
			event.Fd = int32(number)
			addErr = unix.EpollCtl(int(instanceNumber), unix.EPOLL_CTL_ADD, int(number), &event)
		})
	})
	if err = cmp.Or(err, socketErr, addErr); err != nil {
		return func() {}, err
	}
	p.sockets[event.Fd], socket.descriptor = socket, descriptor
	// Closing a socket removes it from the instance.
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.sockets[event.Fd] == socket {
			delete(p.sockets, event.Fd)
		}
	}, nil
}

// open needs p.mutex to be held.
func (p *poller) open() error {
	if p.isClosed {
		return os.ErrClosed
	}
	number, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	if err := unix.SetNonblock(number, true); err != nil {
		_ = unix.Close(number)
		return err
	}
	p.file, p.sockets = os.NewFile(uintptr(number), "epoll"), map[int32]*idleSocket{}
	instance, _ := p.file.SyscallConn()                              // It fails only for a nil file.
	p.workers.Go(func() { _ = instance.Read(p.signalReadySockets) }) // It fails once the file is closed.
	return nil
}

// signalReadySockets returns false once no event is left, which makes the caller wait for the next.
func (p *poller) signalReadySockets(instanceNumber uintptr) bool {
	var events [128]unix.EpollEvent
	for {
		eventCount, err := unix.EpollWait(int(instanceNumber), events[:], 0)
		p.mutex.Lock()
		for _, event := range events[:max(eventCount, 0)] {
			if socket := p.sockets[event.Fd]; socket != nil {
				socket.signal()
			}
		}
		p.mutex.Unlock()
		if eventCount < len(events) && err != unix.EINTR {
			return false
		}
	}
}

func (p *poller) close() {
	p.mutex.Lock()
	file := p.file
	p.isClosed = true
	p.mutex.Unlock()
	// Close waits for signalReadySockets, which takes the mutex.
	if file != nil {
		_ = file.Close()
	}
}

// isReadable reports whether a read would return at once, with data or an error.
func isReadable(descriptor syscall.RawConn) bool {
	var errno syscall.Errno
	err := descriptor.Control(func(number uintptr) {
		var first [1]byte
		_, _, errno = unix.RawSyscall6(unix.SYS_RECVFROM, number, uintptr(unsafe.Pointer(&first)), 1, unix.MSG_PEEK|unix.MSG_DONTWAIT, 0, 0)
	})
	return err != nil || errno != unix.EAGAIN
}
