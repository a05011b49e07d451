package ebpf

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/packet"
)

// consumer moves samples from the ring to a meter whenever the program wakes it.
type consumer struct {
	linkType packet.LinkType
	logger   *slog.Logger
	// wakeups is the ring's descriptor in the Go runtime's poller. Blocking in the ring
	// reader's own epoll_wait instead keeps the runtime's monitor thread busy after each wake-up.
	wakeups *os.File
	stopped chan struct{}

	// mutex protects the fields below.
	mutex  sync.Mutex
	ring   *ringbuf.Reader
	buffer ringbuf.Record
	worker *meter.Worker
}

func startConsumer(samples *ebpf.Map, linkType packet.LinkType, worker *meter.Worker, logger *slog.Logger) (*consumer, error) {
	ring, err := ringbuf.NewReader(samples)
	if err != nil {
		return nil, fmt.Errorf("map eBPF ring: %w", err)
	}
	ring.SetDeadline(time.Unix(1, 0)) // Reads never block.
	descriptor, err := -1, unix.SetNonblock(samples.FD(), true)
	if err == nil {
		descriptor, err = unix.FcntlInt(uintptr(samples.FD()), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		ring.Close()
		return nil, fmt.Errorf("poll eBPF ring: %w", err)
	}
	c := &consumer{
		linkType: linkType, logger: logger, wakeups: os.NewFile(uintptr(descriptor), "eBPF ring"), stopped: make(chan struct{}),
		ring: ring, worker: worker,
	}
	poller, _ := c.wakeups.SyscallConn() // It fails only on a nil file.
	go func() {
		defer close(c.stopped)
		for isOpen := true; isOpen; {
			// Read waits for a wake-up whenever the function returns false.
			isOpen = poller.Read(func(uintptr) bool { return c.drain() }) == nil
		}
	}()
	return c, nil
}

// drain records the samples that are in the ring. Under overload it stops after one
// ring's worth, and returns true. Samples that are never read count as lost.
func (c *consumer) drain() (hasMore bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for readBytes := 0; readBytes < c.ring.BufferSize(); readBytes += len(c.buffer.RawSample) {
		if err := c.ring.ReadInto(&c.buffer); err != nil {
			if !errors.Is(err, os.ErrDeadlineExceeded) {
				c.logger.Error("cannot read the eBPF ring", "error", err)
			}
			return false
		}
		c.record(decodeSample(c.buffer.RawSample))
	}
	return true
}

// record adds each sampled segment separately, so that the count sketch draws its rows independently.
func (c *consumer) record(s sample) {
	recorder := c.worker.Begin(s.epoch)
	if recorder == nil {
		return
	}
	var header packet.Header
	header.Parse(c.linkType, s.frame)
	for range s.fullCount {
		recorder.AddHeader(&header, 1, uint64(s.fullBytes))
	}
	if s.lastBytes != 0 {
		recorder.AddHeader(&header, 1, uint64(s.lastBytes))
	}
	c.worker.End()
}

func (c *consumer) close() error {
	err := c.wakeups.Close()
	<-c.stopped
	return errors.Join(err, c.ring.Close())
}
