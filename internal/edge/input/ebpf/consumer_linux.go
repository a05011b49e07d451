package ebpf

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// consumer moves samples from the kernel to a meter whenever the program wakes it.
type consumer struct {
	linkType  packet.LinkType
	direction traffic.Direction
	loadLimit *kernelLoadLimit
	// tagBytes is the interface's result of measureHiddenTags, which the program's lengths and counters lack.
	tagBytes atomic.Uint64
	// wakeups is the ring's descriptor in the Go runtime's poller. A goroutine that blocked
	// in epoll_wait instead would keep the runtime's monitor thread busy after each wake-up.
	wakeups *os.File
	running sync.WaitGroup

	// mutex protects reader and worker.
	mutex  sync.Mutex
	reader *sampleReader
	worker *meter.Worker
}

func newConsumer(p *program, linkType packet.LinkType, direction traffic.Direction, worker *meter.Worker) (*consumer, error) {
	if err := unix.SetNonblock(p.Samples.FD(), true); err != nil {
		return nil, fmt.Errorf("poll eBPF ring: %w", err)
	}
	descriptor, err := unix.FcntlInt(uintptr(p.Samples.FD()), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("poll eBPF ring: %w", err)
	}
	c := &consumer{linkType: linkType, direction: direction, loadLimit: &p.settings.LoadLimit, worker: worker}
	c.wakeups = os.NewFile(uintptr(descriptor), "eBPF ring")
	if c.reader, err = newSampleReader(p.Samples, p.listBatches()); err != nil {
		c.wakeups.Close()
		return nil, err
	}
	return c, nil
}

// start drains the samples in the background until close. It calls notifyLoad after each wake-up for the load limit.
func (c *consumer) start(notifyLoad func()) {
	poller, _ := c.wakeups.SyscallConn() // It fails only on a nil file.
	notifiedCount := c.loadLimit.WakeupCount.Load()
	c.running.Go(func() {
		// Read waits for a wake-up each time the function returns false, until the file is closed.
		_ = poller.Read(func(uintptr) bool {
			wakeupCount := c.loadLimit.WakeupCount.Load()
			if c.drain(); wakeupCount != notifiedCount {
				notifiedCount = wakeupCount
				notifyLoad()
			}
			return false
		})
	})
}

// drain records the samples that the program took before its start.
func (c *consumer) drain() { c.drainReader(c.reader) }

func (c *consumer) drainReader(reader *sampleReader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var recorder *meter.Recorder
	tagBytes := c.tagBytes.Load()
	reader.read(func(s sample) {
		if recorder != nil && recorder.Settings().Epoch != s.epoch {
			c.worker.End()
			recorder = nil
		}
		if recorder == nil {
			if recorder = c.worker.Begin(s.epoch); recorder == nil {
				return
			}
		}
		recorder.ArrivalTime = int64(s.epoch)*int64(traffic.EpochDuration) + int64(s.offset)
		var header packet.Header
		header.Parse(c.linkType, s.frame)
		header.Orient(s.frame, recorder.Settings().Balancers, c.direction)
		// fullBytes is that of an earlier buffer if this one has no further segments.
		if header.IsCutOff(len(s.frame), int(cmp.Or(s.lastBytes, s.fullBytes))) {
			recorder.AddCutOff(&header, uint64(s.fullCount+min(s.lastBytes, 1)))
		}
		// Each segment is a sample of its own, so that the count sketch draws its rows independently.
		for index := range s.fullCount {
			header.SelectSegment(s.frame, index == 0 && !s.isFirstSkipped, false)
			recorder.AddHeader(&header, 1, uint64(s.fullBytes)+tagBytes)
		}
		if s.lastBytes != 0 {
			header.SelectSegment(s.frame, s.fullCount == 0 && !s.isFirstSkipped, true)
			recorder.AddHeader(&header, 1, uint64(s.lastBytes)+tagBytes)
		}
	})
	if recorder != nil {
		c.worker.End()
	}
}

// close leaves unread samples in the kernel.
func (c *consumer) close() error {
	err := c.wakeups.Close()
	c.running.Wait()
	return errors.Join(err, c.reader.close())
}
