package telemetry

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/network"
)

// receiveBufferBytes is the socket buffer to request. The kernel caps it at net.core.rmem_max.
const receiveBufferBytes = 8 << 20

// Socket reads UDP datagrams with the times at which the kernel received them.
type Socket struct {
	Connection *net.UDPConn
	// OpenTime is the arrival of a datagram without a timestamp.
	OpenTime time.Time
	// ClockOffset is added to every time, and Sleep waits. Tests replace both.
	ClockOffset time.Duration
	Sleep       func(time.Duration)

	raw    syscall.RawConn
	reader sync.WaitGroup
	handle func(payload []byte, sender netip.Addr, arrival time.Time)

	// Mutex protects the fields below and every Receiver. It is held from a datagram's read until it is recorded.
	Mutex   sync.Mutex
	payload [1 << 16]byte
	control [64]byte
}

func (s *Socket) listen(address string) error {
	s.OpenTime, s.Sleep = time.Now(), time.Sleep
	connection, err := network.ListenUDP(address)
	if err != nil {
		return err
	}
	s.Connection = connection.(*net.UDPConn)
	s.raw, _ = s.Connection.SyscallConn() // It fails only on a nil connection.
	var optionError error
	err = s.raw.Control(func(socket uintptr) {
		optionError = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TIMESTAMPING_NEW,
			unix.SOF_TIMESTAMPING_RX_SOFTWARE|unix.SOF_TIMESTAMPING_SOFTWARE)
	})
	if err = errors.Join(err, optionError, s.Connection.SetReadBuffer(receiveBufferBytes)); err != nil {
		s.Connection.Close()
	}
	return err
}

// Address returns the socket's local address.
func (s *Socket) Address() net.Addr { return s.Connection.LocalAddr() }

// Start records datagrams as they arrive, until the socket is closed. Without it, only Collect reads them.
func (s *Socket) Start() {
	s.reader.Go(func() {
		for isOpen := true; isOpen; {
			_, err := s.ReceiveNext()
			isOpen = err == nil
		}
	})
}

// ReceiveNext waits for one datagram, and records it.
func (s *Socket) ReceiveNext() (arrival time.Time, err error) {
	// Read waits for the socket whenever the function returns false.
	err = s.raw.Read(func(socket uintptr) bool {
		arrival = s.receive(socket)
		return !arrival.IsZero()
	})
	return arrival, err
}

// ReceiveUntil records the datagrams that arrived before limit, and does not wait.
func (s *Socket) ReceiveUntil(limit time.Time) error {
	return s.raw.Control(func(socket uintptr) {
		for arrival := s.receive(socket); !arrival.IsZero() && arrival.Before(limit); {
			arrival = s.receive(socket)
		}
	})
}

// receive records one datagram and returns its arrival time, which is zero if the socket is empty.
func (s *Socket) receive(socket uintptr) time.Time {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	length, controlLength, _, sender, err := unix.Recvmsg(int(socket), s.payload[:], s.control[:], 0)
	if err != nil {
		return time.Time{}
	}
	// The kernel enables timestamps asynchronously, so a datagram that arrives just after
	// listen has none. SO_TIMESTAMPNS would report the time of this read for it.
	arrival := s.OpenTime
	if controlLength > 0 {
		// The only control message starts with seconds and nanoseconds, 8 bytes each.
		timestamp := s.control[unix.CmsgLen(0):controlLength]
		arrival = time.Unix(int64(binary.NativeEndian.Uint64(timestamp)), int64(binary.NativeEndian.Uint64(timestamp[8:])))
	}
	arrival = arrival.Add(s.ClockOffset)
	s.handle(s.payload[:length], convertAddress(sender), arrival)
	return arrival
}

func convertAddress(address unix.Sockaddr) netip.Addr {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrFrom4(address.Addr)
	case *unix.SockaddrInet6:
		return netip.AddrFrom16(address.Addr).Unmap()
	default:
		return netip.Addr{}
	}
}

// readDropCount returns the number of datagrams that the kernel has dropped on the socket.
func (s *Socket) readDropCount() (uint32, error) {
	var values [unix.SK_MEMINFO_VARS]uint32
	var errno syscall.Errno
	err := s.raw.Control(func(socket uintptr) {
		size := uint32(unsafe.Sizeof(values))
		_, _, errno = unix.Syscall6(unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		return 0, errno
	}
	return values[unix.SK_MEMINFO_DROPS], err
}
