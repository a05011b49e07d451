package meter

import "github.com/rivermark/sketchmon/internal/traffic"

// CurrentEpoch returns the epoch in which Begin would now count.
func (m *LiveMeter) CurrentEpoch() traffic.Epoch {
	if epoch := m.cachedEpoch.Load(); epoch != noEpoch {
		return traffic.Epoch(epoch)
	}
	return m.selectEpoch(m.now())
}

// ReadProgress returns the packets that the worker has counted in an open epoch, as of its last End, and
// whether it is between Begin and End in that epoch. Any goroutine may call it.
func (w *Worker) ReadProgress(epoch traffic.Epoch) (packetCount uint64, isRecording bool) {
	lease := w.slots[computeSlotIndex(epoch)].lease.Load()
	if lease == nil || lease.schedule.epoch != epoch {
		return 0, false
	}
	state := lease.state.Load()
	return state >> leaseFlagBits, state&leaseHeld != 0
}
