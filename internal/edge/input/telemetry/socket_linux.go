package telemetry

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/network"
)

const (
	// receiveBufferBytes is the socket buffer to request. The kernel caps it at net.core.rmem_max, and then doubles it.
	receiveBufferBytes = 8 << 20
	// batchInterval separates two reads while datagrams keep arriving, since a wake-up costs more than counting a
	// datagram does. It needs minBatchBufferBytes, which hold that interval at 400,000 datagrams a second. See journal/netflow.md.
	batchInterval       = 4 * time.Millisecond
	minBatchBufferBytes = 4 << 20
)

// Socket reads UDP datagrams with the times at which the kernel received them.
type Socket struct {
	// OpenTime is the arrival of a datagram without a timestamp.
	OpenTime time.Time
	// ClockOffset is added to every time, and Sleep waits. Tests replace both.
	ClockOffset time.Duration
	Sleep       func(time.Duration)

	address net.Addr
	// poller is an epoll instance that has only the socket, and is armed only while the reader waits.
	// Go's poller waits for it in place of the socket, for which it would wake a thread at each datagram.
	poller *os.File
	reader sync.WaitGroup
	handle func(payload []byte, sender netip.Addr, arrival time.Time)

	// Mutex protects the fields below and every Receiver. It is held from a datagram's read until it is recorded.
	Mutex sync.Mutex
	// descriptor is the socket, or -1 once that is closed.
	descriptor  int
	bufferBytes int
	batch       datagramBatch
}

func (s *Socket) listen(address string) (err error) {
	s.OpenTime, s.Sleep = time.Now(), time.Sleep
	connection, err := network.ListenUDP(address)
	if err != nil {
		return err
	}
	// Closing the original descriptor removes the socket from Go's poller.
	defer connection.Close()
	s.address = connection.LocalAddr()
	raw, _ := connection.(*net.UDPConn).SyscallConn() // It fails only on a nil connection.
	controlErr := raw.Control(func(original uintptr) { s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(controlErr, err); err != nil {
		return err
	}
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return errors.Join(err, unix.Close(s.descriptor))
	}
	// os.NewFile adds only a nonblocking descriptor to Go's poller.
	err = cmp.Or(unix.SetNonblock(poller, true), unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}), s.SetReadBuffer(receiveBufferBytes),
		unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPING_NEW, unix.SOF_TIMESTAMPING_RX_SOFTWARE|unix.SOF_TIMESTAMPING_SOFTWARE))
	if s.poller = os.NewFile(uintptr(poller), "epoll"); err != nil {
		return errors.Join(err, s.close())
	}
	return nil
}

// SetReadBuffer requests a socket buffer of byteCount. It must precede Start.
func (s *Socket) SetReadBuffer(byteCount int) (err error) {
	if err = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, byteCount); err == nil {
		s.bufferBytes, err = unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	}
	return err
}

// close waits for the reader.
func (s *Socket) close() error {
	err := s.poller.Close() // It waits for a running waitForDatagram, which uses the descriptor.
	s.Mutex.Lock()
	if s.descriptor >= 0 {
		err, s.descriptor = errors.Join(err, unix.Close(s.descriptor)), -1
	}
	s.Mutex.Unlock()
	s.reader.Wait()
	return err
}

// Address returns the socket's local address.
func (s *Socket) Address() net.Addr { return s.address }

// Start records datagrams as they arrive, until the socket is closed. Without it, only Collect reads them.
func (s *Socket) Start() {
	s.reader.Go(func() {
		for {
			if _, err := s.ReceiveNext(); err != nil {
				return
			}
			if s.bufferBytes >= minBatchBufferBytes {
				time.Sleep(batchInterval)
			}
		}
	})
}

// ReceiveNext waits for a datagram, records all that the socket has, and returns the arrival of the last.
func (s *Socket) ReceiveNext() (lastArrival time.Time, _ error) {
	for {
		arrival, mayHaveMore := s.receive()
		switch lastArrival = cmp.Or(arrival, lastArrival); {
		case mayHaveMore:
		case !lastArrival.IsZero():
			return lastArrival, nil
		default:
			if err := s.waitForDatagram(); err != nil {
				return lastArrival, err
			}
		}
	}
}

// waitForDatagram returns once the socket may have a datagram, or is closed.
func (s *Socket) waitForDatagram() (err error) {
	raw, _ := s.poller.SyscallConn() // It fails only for a nil file.
	isArmed := false
	readErr := raw.Read(func(poller uintptr) (isDone bool) {
		if isArmed { // Taking the event disarms the poller.
			var events [1]unix.EpollEvent
			_, _ = unix.EpollWait(int(poller), events[:], 0)
			return true
		}
		isArmed, err = true, unix.EpollCtl(int(poller), unix.EPOLL_CTL_MOD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		return err != nil
	})
	return cmp.Or(readErr, err)
}

// ReceiveUntil records the datagrams that arrived before limit, and does not wait.
func (s *Socket) ReceiveUntil(limit time.Time) {
	for arrival, _ := s.receive(); !arrival.IsZero() && arrival.Before(limit); {
		arrival, _ = s.receive()
	}
}

// receive records up to batchLength datagrams, and returns the arrival of the last, which is zero
// if the socket is empty. mayHaveMore is set if the batch was full.
func (s *Socket) receive() (lastArrival time.Time, mayHaveMore bool) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	count := s.batch.read(s.descriptor)
	for index := range count {
		payload, sender, arrival := s.batch.getDatagram(index)
		// The kernel enables timestamps asynchronously, so a datagram that arrives just after
		// listen has none. SO_TIMESTAMPNS would report the time of this read for it.
		lastArrival = cmp.Or(arrival, s.OpenTime).Add(s.ClockOffset)
		s.handle(payload, sender, lastArrival)
	}
	return lastArrival, count == batchLength
}

// readDropCount returns the number of datagrams that the kernel has dropped on the socket.
func (s *Socket) readDropCount() (uint32, error) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	var values [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(values))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0, errno
	}
	return values[unix.SK_MEMINFO_DROPS], nil
}
