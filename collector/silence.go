package collector

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// recentEpochCount is the number of a worker's last active epochs that give its load while it is silent.
const recentEpochCount = 6

// watchedMeter is the input of one direction. A loop that hangs makes the same calls as an idle one, so
// it adds a loss for each Worker without a call in an epoch. The other workers' counts stay.
type watchedMeter struct {
	*meter.LiveMeter
	now    func() time.Time
	logger *slog.Logger
	// isEnded reports whether the program has declared its last traffic, after which every loop may end.
	isEnded func() bool
	warning rate.Sometimes
	// hasCollected is set after the first epoch, which may be too short for a call.
	hasCollected bool

	// mutex protects workers.
	mutex   sync.Mutex
	workers []*watchedWorker
}

// watchedWorker is the part of a Worker that only the methods of meter.Input use.
type watchedWorker struct {
	*Worker
	// recentCounts[activeCount%recentEpochCount] is the oldest of the packet counts of its last active epochs.
	recentCounts [recentEpochCount]uint64
	activeCount  int
	// wasSilent is set if the previous epoch had no call, and was not the first. The loop may then have hung for
	// the start of this one too.
	wasSilent bool
	// activeTime is that of the last poll that has found a call. hungTime is that of the last one that came over an epoch after it.
	activeTime, hungTime time.Time
}

func (c *Collector) newMeter(maxPacketBytes uint32, now func() time.Time) *watchedMeter {
	return &watchedMeter{
		LiveMeter: meter.NewLive(maxPacketBytes, now), now: now, logger: cmp.Or(c.config.Logger, slog.Default()),
		isEnded: c.isLeaving.Load, warning: rate.Sometimes{Interval: time.Minute},
	}
}

func (m *watchedMeter) addWorker(worker *Worker) {
	worker.recordEmptyCall()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.workers = append(m.workers, &watchedWorker{Worker: worker})
}

// PacketCount implements meter.Input. The edge calls it about twice a second, which times the workers without a clock reading in their calls.
func (m *watchedMeter) PacketCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.now()
	for _, w := range m.workers {
		if w.hasNewCall.Swap(false) {
			w.activeTime = now
		} else if now.Sub(w.activeTime) > traffic.EpochDuration {
			w.hungTime = now
		}
	}
	return m.LiveMeter.PacketCount()
}

// Collect implements meter.Input.
func (m *watchedMeter) Collect(epoch traffic.Epoch) meter.Measurement {
	lostCount, silentIndexes := m.boundSilentWorkers(epoch)
	measurement := m.LiveMeter.Collect(epoch)
	if lostCount > 0 && m.hasCollected && !m.isEnded() && measurement.Missing == "" {
		measurement.LostPackets += lostCount
		m.warning.Do(func() {
			m.logger.Warn("workers made no call for an epoch or longer, so the edge is degraded; "+
				"pass an empty batch while a loop is idle, or call Worker.AllowSilence if it blocks", "direction", m.Direction, "worker_indexes", silentIndexes)
		})
	}
	m.hasCollected = true
	return measurement
}

// boundSilentWorkers returns the packets that the workers are assumed to have missed whose calls were over an epoch
// apart during epoch. Each has its own recent peak or the count of the busiest worker, whichever is more, and at least 1.
func (m *watchedMeter) boundSilentWorkers(epoch traffic.Epoch) (lostCount uint64, silentIndexes []int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	busiestCount := uint64(1)
	for index, w := range m.workers {
		packetCount, isRecording := w.worker.ReadProgress(epoch)
		busiestCount = max(busiestCount, packetCount)
		// An empty call of the next epoch may have replaced one of this.
		lead := traffic.Epoch(w.emptyCallEpoch.Load()) - epoch
		hasCall := packetCount > 0 || isRecording || lead == 0 || lead == 1
		if hasCall {
			w.recentCounts[w.activeCount%recentEpochCount] = packetCount
			w.activeCount++
		}
		if (!hasCall || w.wasSilent || traffic.EpochAt(w.hungTime) == epoch) && !w.allowsSilence.Load() {
			silentIndexes = append(silentIndexes, index)
		}
		w.wasSilent = !hasCall && m.hasCollected
	}
	for _, index := range silentIndexes {
		lostCount += max(busiestCount, slices.Max(m.workers[index].recentCounts[:]))
	}
	return lostCount, silentIndexes
}
