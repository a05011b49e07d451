package ebpf

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/ringbuf"

	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/packet"
)

// drainTimeout limits the wait for an empty ring, which never occurs under overload.
// Samples that are still unread then count as lost.
const drainTimeout = 250 * time.Millisecond

// consumer moves samples from the ring to a meter on its own goroutine.
type consumer struct {
	ring     *ringbuf.Reader
	linkType packet.LinkType
	worker   *meter.Worker
	// drained receives a value when the ring is empty after a flush.
	drained chan struct{}
	stopped chan struct{}
}

func startConsumer(samples *ebpf.Map, linkType packet.LinkType, worker *meter.Worker, logger *slog.Logger) (*consumer, error) {
	ring, err := ringbuf.NewReader(samples)
	if err != nil {
		return nil, fmt.Errorf("map eBPF ring: %w", err)
	}
	c := &consumer{ring: ring, linkType: linkType, worker: worker, drained: make(chan struct{}, 1), stopped: make(chan struct{})}
	go func() {
		defer close(c.stopped)
		if err := c.run(); !errors.Is(err, ringbuf.ErrClosed) {
			logger.Error("cannot read the eBPF ring; further samples count as lost", "error", err)
		}
	}()
	return c, nil
}

func (c *consumer) run() error {
	var record ringbuf.Record
	for {
		switch err := c.ring.ReadInto(&record); {
		case err == nil:
			c.record(decodeSample(record.RawSample))
		case errors.Is(err, ringbuf.ErrFlushed):
			select {
			case c.drained <- struct{}{}:
			default:
			}
		default:
			return err
		}
	}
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

// drain waits until the samples that are in the ring have been recorded.
func (c *consumer) drain() {
	select {
	case <-c.drained: // The reply to an earlier call that timed out.
	default:
	}
	if c.ring.Flush() != nil {
		return
	}
	select {
	case <-c.drained:
	case <-time.After(drainTimeout):
	}
}

func (c *consumer) close() error {
	err := c.ring.Close()
	<-c.stopped
	return err
}
