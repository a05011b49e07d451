package meter

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// stoppedMarker is Worker.stopEnd from StopWorker until RestartWorker.
const stoppedMarker = -1

// Worker is one goroutine's handle on a Meter. Its methods never block, and only a detector allocates.
// It is not safe for concurrent use.
type Worker struct {
	slots [openEpochCount]struct {
		lease atomic.Pointer[lease]
		// refusedEpoch is 1 more than the last epoch for which Begin returned nil.
		refusedEpoch atomic.Int64
	}
	// Interface, unless empty, is the name that Begin passes to Recorder.SelectInterface.
	Interface string
	held      *lease
	// stalledLease is a lease that the worker still held when the last epoch was closed,
	// or nil. Meter.mutex protects it.
	stalledLease *lease
	// stopEnd is 1 more than the epoch in which a stopped worker was last restarted, or stoppedMarker.
	stopEnd atomic.Int64
	_       cpu.CacheLinePad
}

// Begin returns the worker's Recorder for epoch, which is valid until End. It returns
// nil, and End must not be called, if the epoch has been collected or has no settings
// yet; the latter makes the epoch Missing. The worker must not block before End.
func (w *Worker) Begin(epoch traffic.Epoch) *Recorder {
	slot := &w.slots[computeSlotIndex(epoch)]
	lease := slot.lease.Load()
	if lease == nil || lease.schedule.epoch != epoch || lease.state.Add(leaseHeld)&leaseRevoked != 0 {
		slot.refusedEpoch.Store(int64(epoch) + 1)
		return nil
	}
	if !lease.isStarted {
		lease.recorder.Reset(*lease.schedule.freeze(), lease.seed)
		lease.isStarted = true
	}
	if w.Interface != "" {
		lease.recorder.SelectInterface(w.Interface)
	}
	w.held = lease
	return lease.recorder
}

// End releases the Recorder that Begin returned.
func (w *Worker) End() {
	w.held.state.Store(w.held.recorder.PacketCount << leaseFlagBits)
}

// wasStopped reports whether the worker may have been stopped in an epoch that is being collected.
// The limit on its age keeps a restart before a clock step from marking the repeated epochs.
func (w *Worker) wasStopped(epoch traffic.Epoch) bool {
	end := w.stopEnd.Load()
	return end == stoppedMarker || int64(epoch) < end && end-int64(epoch) <= openEpochCount
}

// schedule holds an open epoch's settings, which can change until their first use.
type schedule struct {
	epoch          traffic.Epoch
	latest, frozen atomic.Pointer[Settings]
}

// freeze returns the same settings to every caller.
func (s *schedule) freeze() *Settings {
	s.frozen.CompareAndSwap(nil, s.latest.Load())
	return s.frozen.Load()
}

// The flags of lease.state. The bits above them are the recorder's PacketCount.
const (
	leaseHeld = 1 << iota
	leaseRevoked
	leaseFlagBits = iota
)

// lease passes ownership of a Recorder between a Worker and its Meter.
type lease struct {
	schedule *schedule
	seed     uint64
	state    atomic.Uint64
	// recorder and isStarted belong to the holder of the lease.
	recorder  *Recorder
	isStarted bool
	_         cpu.CacheLinePad
}

// revoke takes the recorder from the worker for good. It returns false if the worker
// holds the recorder until deadline.
func (l *lease) revoke(deadline time.Time) bool {
	for {
		state := l.state.Load()
		switch {
		case state&leaseHeld == 0:
			if l.state.CompareAndSwap(state, state|leaseRevoked) {
				return true
			}
		case time.Now().After(deadline):
			return false
		default:
			time.Sleep(stallPollInterval)
		}
	}
}

func (l *lease) packetCount() uint64 { return l.state.Load() >> leaseFlagBits }
