package network

import (
	"cmp"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// batchInterval separates two polls while packets keep arriving. The first packet after a pause does not wait.
const batchInterval = 8 * time.Millisecond

// NewBatchedListener returns a listener for many connections with small messages. Its TCP connections are Suspendable, and
// are polled together every batchInterval. Go's own poller would wake a thread for each packet, which costs more than
// the message does. Other connections are returned unchanged. See journal/wakeups.md.
func NewBatchedListener(listener net.Listener) net.Listener {
	return &batchedListener{Listener: listener}
}

type batchedListener struct {
	net.Listener

	// mutex protects poller, and its connections. It is never held together with that of a connection.
	mutex sync.Mutex
	// poller is nil while no connection is open, so the listener's Close has nothing to release.
	poller *poller
}

// poller is two epoll instances. Go's poller waits for outer, which has only inner, and is armed only while inner is idle.
type poller struct {
	outer, inner *os.File
	// innerDescriptor is valid until the last connection is removed.
	innerDescriptor int
	// connections is indexed by descriptor. An event for a descriptor that has been reused costs only a needless read.
	connections map[int32]*batchedConn
}

func (l *batchedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	socket, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return accepted, err
	}
	// Closing the original descriptor removes the socket from Go's poller.
	defer socket.Close()
	c := &batchedConn{listener: l, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr(), isReadable: true}
	c.changed.L = &c.mutex
	raw, _ := socket.SyscallConn() // It fails only for a nil connection.
	controlErr := raw.Control(func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(controlErr, err); err != nil {
		return nil, os.NewSyscallError("duplicate an accepted socket", err)
	}
	if err := l.addConnection(c); err != nil {
		_ = c.Close()
		return nil, os.NewSyscallError("poll an accepted socket", err)
	}
	return c, nil
}

// addConnection must be followed by removeConnection, also after an error.
func (l *batchedListener) addConnection(c *batchedConn) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.poller == nil {
		if l.poller, err = openPoller(); err != nil {
			return err
		}
		go l.runPoller(l.poller)
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(c.descriptor)}
	l.poller.connections[event.Fd] = c
	return unix.EpollCtl(l.poller.innerDescriptor, unix.EPOLL_CTL_ADD, c.descriptor, &event)
}

// removeConnection precedes the close of descriptor.
func (l *batchedListener) removeConnection(descriptor int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p := l.poller; p != nil {
		// A child process can hold the socket between its fork and its exec, and closing would then not remove it.
		_ = unix.EpollCtl(p.innerDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
		if delete(p.connections, int32(descriptor)); len(p.connections) == 0 {
			_, _ = p.outer.Close(), p.inner.Close()
			l.poller = nil
		}
	}
}

func openPoller() (*poller, error) {
	inner, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	outer, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		_ = unix.Close(inner)
		return nil, err
	}
	// os.NewFile adds only a nonblocking descriptor to Go's poller.
	if err := cmp.Or(unix.SetNonblock(outer, true), unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, inner, &unix.EpollEvent{Events: unix.EPOLLONESHOT})); err != nil {
		_, _ = unix.Close(inner), unix.Close(outer)
		return nil, err
	}
	return &poller{
		outer: os.NewFile(uintptr(outer), "epoll"), inner: os.NewFile(uintptr(inner), "epoll"),
		innerDescriptor: inner, connections: map[int32]*batchedConn{},
	}, nil
}

// runPoller returns once p is closed.
func (l *batchedListener) runPoller(p *poller) {
	inner, _ := p.inner.SyscallConn() // It fails only for a nil file.
	events, connections := make([]unix.EpollEvent, 256), make([]*batchedConn, 256)
	for {
		var eventCount int
		var err error
		if inner.Control(func(descriptor uintptr) { eventCount, err = unix.EpollWait(int(descriptor), events, 0) }) != nil {
			return
		} else if err != nil { // Only EINTR is possible.
			continue
		}
		l.mutex.Lock()
		for i, event := range events[:eventCount] {
			connections[i] = p.connections[event.Fd]
		}
		l.mutex.Unlock()
		for i, c := range connections[:eventCount] {
			if c != nil {
				c.handleEvents(events[i].Events)
			}
		}
		switch clear(connections[:eventCount]); {
		case eventCount == 0:
			p.waitForEvent()
		case eventCount < len(events):
			time.Sleep(batchInterval)
		}
	}
}

// waitForEvent returns once p.inner may have an event, or p is closed.
func (p *poller) waitForEvent() {
	outer, _ := p.outer.SyscallConn() // It fails only for a nil file.
	isArmed := false
	_ = outer.Read(func(descriptor uintptr) (isDone bool) {
		if !isArmed {
			// p.outer is closed first, and that waits for this call, so p.innerDescriptor is valid.
			isArmed = true
			return unix.EpollCtl(int(descriptor), unix.EPOLL_CTL_MOD, p.innerDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil
		}
		// Taking the event disarms p.outer.
		var events [1]unix.EpollEvent
		_, _ = unix.EpollWait(int(descriptor), events[:], 0)
		return true
	})
}
