package sflow

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// rosterWriteTimeout is the longest that an epoch waits for the file of a changed roster.
	rosterWriteTimeout = time.Second / 2
	// receiveBufferBytes is the socket buffer to request. The kernel caps it at net.core.rmem_max.
	receiveBufferBytes       = 8 << 20
	confirmationPollInterval = 25 * time.Millisecond
)

// Listener is the meter.Input of one direction of a UDP socket. A datagram belongs to the
// epoch in which the kernel received it, however long it then waits in the socket.
type Listener struct {
	*meter.Meter
	*sharedSocket
	// dropCount is the socket's cumulative drop count at the last Collect.
	dropCount uint32
	// lastCause is the cause of loss that was logged last, or empty after a complete epoch.
	lastCause string
	// sharedSocket.mutex protects receiver and worker.
	receiver *Receiver
	worker   *meter.Worker
}

// sharedSocket passes each datagram to the Listener of every direction.
type sharedSocket struct {
	listeners  []*Listener
	logger     *slog.Logger
	connection *net.UDPConn
	socket     syscall.RawConn
	reader     sync.WaitGroup
	openTime   time.Time
	// clockOffset is added to every time, and sleep waits. Tests replace both.
	clockOffset time.Duration
	sleep       func(time.Duration)

	// mutex protects the fields below. It is held from a datagram's read until it is recorded.
	mutex      sync.Mutex
	payload    [1 << 16]byte
	control    [64]byte
	logLimiter rate.Sometimes
}

// Open starts to receive datagrams, and returns the Listener of the first direction.
func Open(config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Listener, error) {
	l, err := newListener(config, logger, registerer)
	if err != nil {
		return nil, err
	}
	l.reader.Go(func() {
		for isOpen := true; isOpen; {
			// Read waits for the socket whenever the function returns false.
			isOpen = l.socket.Read(func(socket uintptr) bool { return !l.receive(socket).IsZero() }) == nil
		}
	})
	return l, nil
}

// newListener returns a Listener that reads its socket only in Collect.
func newListener(config Config, logger *slog.Logger, registerer prometheus.Registerer) (*Listener, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	shared := &sharedSocket{logger: logger, openTime: time.Now(), sleep: time.Sleep, logLimiter: rate.Sometimes{Interval: time.Minute}}
	for _, direction := range cmp.Or(config.Direction, ingress).List() {
		own := config
		ownRegisterer := registerer
		own.Direction = directions(0).With(direction)
		if config.Direction == traffic.BothDirections {
			ownRegisterer = prometheus.WrapRegistererWith(prometheus.Labels{"direction": direction.String()}, registerer)
		}
		l := &Listener{sharedSocket: shared, receiver: NewReceiver(own, ownRegisterer)}
		l.Meter = meter.New(l.receiver.config.MaxPacketBytes)
		l.worker = l.NewWorker()
		l.receiver.loadExporters()
		shared.listeners = append(shared.listeners, l)
	}
	l := shared.listeners[0]
	if err := l.listen(config.Listen); err != nil {
		return nil, fmt.Errorf("listen for sFlow: %w", err)
	}
	return l, nil
}

func (l *Listener) listen(address string) error {
	connection, err := network.ListenUDP(address)
	if err != nil {
		return err
	}
	l.connection = connection.(*net.UDPConn)
	l.socket, _ = l.connection.SyscallConn() // It fails only on a nil connection.
	var optionError error
	err = l.socket.Control(func(socket uintptr) {
		optionError = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_TIMESTAMPING_NEW,
			unix.SOF_TIMESTAMPING_RX_SOFTWARE|unix.SOF_TIMESTAMPING_SOFTWARE)
	})
	if err = errors.Join(err, optionError, l.connection.SetReadBuffer(receiveBufferBytes)); err != nil {
		l.connection.Close()
	}
	return err
}

// SelectDirection implements meter.Duplex.
func (l *Listener) SelectDirection(direction traffic.Direction) meter.Input {
	for _, own := range l.listeners {
		if own.receiver.direction.Contains(direction) {
			return own
		}
	}
	return nil
}

// Reconfigure applies the Exporters and Ignore of config, in every direction. After an error, nothing has changed.
func (l *Listener) Reconfigure(config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, own := range l.listeners {
		own.receiver.reconfigure(config)
	}
	return nil
}

// Address returns the socket's local address.
func (l *Listener) Address() net.Addr { return l.connection.LocalAddr() }

// receive records one datagram and returns its arrival time, which is zero if the socket is empty.
func (l *Listener) receive(socket uintptr) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	length, controlLength, _, sender, err := unix.Recvmsg(int(socket), l.payload[:], l.control[:], 0)
	if err != nil {
		return time.Time{}
	}
	// The kernel enables timestamps asynchronously, so a datagram that arrives just after
	// Open has none. SO_TIMESTAMPNS would report the time of this read for it.
	arrival := l.openTime
	if controlLength > 0 {
		// The only control message starts with seconds and nanoseconds, 8 bytes each.
		timestamp := l.control[unix.CmsgLen(0):controlLength]
		arrival = time.Unix(int64(binary.NativeEndian.Uint64(timestamp)), int64(binary.NativeEndian.Uint64(timestamp[8:])))
	}
	arrival = arrival.Add(l.clockOffset)
	for _, own := range l.listeners {
		if recorder := own.worker.Begin(traffic.EpochAt(arrival)); recorder != nil {
			recorder.ArrivalTime = arrival.UnixNano()
			err = cmp.Or(own.receiver.Record(recorder, l.payload[:length], convertAddress(sender), arrival), err)
			own.worker.End()
		}
	}
	if err != nil {
		l.logLimiter.Do(func() { l.logger.Warn("cannot count sFlow traffic", "error", err) })
	}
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

// Collect implements meter.Input. While an exporter may have stopped before the end of
// the epoch, it waits for that exporter's next datagram, for at most confirmationTimeout.
func (l *Listener) Collect(epoch traffic.Epoch) meter.Measurement {
	previousDropCount := l.dropCount
	deadline := epoch.End().Add(confirmationTimeout)
	var now time.Time
	var dropError error
	err := l.socket.Control(func(socket uintptr) {
		l.dropCount, dropError = readDropCount(socket)
		// now advances by the sleeps alone, so that a clock step cannot prolong the wait.
		now = epoch.End().Add(min(max(time.Since(epoch.End())+l.clockOffset, 0), confirmationTimeout))
		for l.receiveUntil(socket, now); now.Before(deadline) && l.awaitsConfirmation(epoch, now); l.receiveUntil(socket, now) {
			l.sleep(confirmationPollInterval)
			now = now.Add(confirmationPollInterval)
		}
	})
	measurement := l.Meter.Collect(epoch)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.receiver.recordOverflow(epoch, l.dropCount-previousDropCount)
	if err = errors.Join(err, dropError); err != nil {
		markMissing(&measurement, traffic.ReasonDeadInput)
	}
	l.logCause(errors.Join(err, l.receiver.Finish(&measurement, now), l.receiver.saveExportersWithin(rosterWriteTimeout)))
	return measurement
}

// receiveUntil records the datagrams that arrived before limit.
func (l *Listener) receiveUntil(socket uintptr, limit time.Time) {
	for arrival := l.receive(socket); !arrival.IsZero() && arrival.Before(limit); {
		arrival = l.receive(socket)
	}
}

func (l *Listener) awaitsConfirmation(epoch traffic.Epoch, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.receiver.awaitsConfirmation(epoch, now)
}

// logCause logs the error of an epoch, unless the previous epoch had the same one.
func (l *Listener) logCause(err error) {
	if err == nil {
		l.lastCause = ""
	} else if cause := err.Error(); cause != l.lastCause {
		l.lastCause = cause
		l.logger.Warn("the sFlow input is incomplete", "direction", l.receiver.direction, "cause", cause)
	}
}

// readDropCount returns the number of datagrams that the kernel has dropped on socket.
func readDropCount(socket uintptr) (uint32, error) {
	var values [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(values))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0, errno
	}
	return values[unix.SK_MEMINFO_DROPS], nil
}

// Close implements meter.Input, for every direction.
func (l *Listener) Close() error {
	err := l.connection.Close()
	l.reader.Wait()
	for _, own := range l.listeners {
		err = errors.Join(err, own.receiver.saveExporters())
	}
	return err
}
