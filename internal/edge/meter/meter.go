package meter

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// openEpochCount is the number of consecutive epochs that can be scheduled and
	// not yet collected. Scheduling epoch N discards epoch N - openEpochCount.
	openEpochCount      = 4
	defaultStallTimeout = 250 * time.Millisecond
	stallPollInterval   = 100 * time.Microsecond
)

// Meter is an Input fed by any number of Workers. Its methods are safe for concurrent use.
type Meter struct {
	maxPacketBytes uint32
	// stallTimeout is the longest that Collect waits for workers to call End.
	stallTimeout time.Duration
	// isPreallocated moves the clearing and the growth of the tables off the packet path.
	isPreallocated bool

	// mutex protects the fields below. Workers never acquire it.
	mutex   sync.Mutex
	workers []*Worker
	// schedules holds the open epochs, by computeSlotIndex.
	schedules [openEpochCount]*schedule
	// closedPacketCount is the number of packets in epochs that are no longer open.
	closedPacketCount uint64
	spareRecorders    []*Recorder
}

// New returns a Meter for an input whose packets are at most maxPacketBytes long.
func New(maxPacketBytes uint32) *Meter {
	return &Meter{maxPacketBytes: maxPacketBytes, stallTimeout: defaultStallTimeout}
}

// NewWorker adds a worker, which can record at once in every open epoch.
func (m *Meter) NewWorker() *Worker {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	worker := new(Worker)
	for _, schedule := range m.schedules {
		if schedule != nil {
			m.grantLease(worker, schedule)
		}
	}
	m.workers = append(m.workers, worker)
	return worker
}

// Schedule implements Input.
func (m *Meter) Schedule(settings Settings) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index := computeSlotIndex(settings.Epoch)
	if previous := m.schedules[index]; previous != nil {
		if previous.epoch == settings.Epoch {
			previous.latest.Store(&settings)
			return
		}
		m.closeEpoch(previous.epoch)
	}
	m.schedules[index] = &schedule{epoch: settings.Epoch}
	m.schedules[index].latest.Store(&settings)
	for _, worker := range m.workers {
		m.grantLease(worker, m.schedules[index])
	}
}

func (m *Meter) grantLease(worker *Worker, schedule *schedule) {
	var recorder *Recorder
	if last := len(m.spareRecorders) - 1; last >= 0 {
		recorder = m.spareRecorders[last]
		m.spareRecorders = m.spareRecorders[:last]
	} else {
		recorder = new(Recorder)
	}
	// This Reset clears the tables, so that the worker's Reset with the final settings is short. Any other
	// worker clears them itself, which also brings them into the cache.
	if m.isPreallocated {
		recorder.Reset(*schedule.latest.Load(), 0)
		recorder.set.Preallocate()
	}
	var seed [8]byte
	_, _ = rand.Read(seed[:]) // Read never returns an error.
	granted := &lease{schedule: schedule, recorder: recorder, seed: binary.LittleEndian.Uint64(seed[:])}
	worker.slots[computeSlotIndex(schedule.epoch)].lease.Store(granted)
}

// Collect implements Input. The epoch is Missing with ReasonPaused if it has no
// settings, if a worker began it before it had any, or if a worker stays between
// Begin and End for stallTimeout past the epoch's start or end. An input with queued
// packets records them first.
func (m *Meter) Collect(epoch traffic.Epoch) Measurement {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := Measurement{Epoch: epoch, Totals: Totals{ExporterRate: 1, MaxPacketBytes: m.maxPacketBytes}}
	schedule := m.schedules[computeSlotIndex(epoch)]
	if schedule == nil || schedule.epoch != epoch {
		result.Missing = traffic.ReasonPaused
		return result
	}
	settings := schedule.freeze()
	result.Probability = settings.Probability
	result.Schema = settings.Schema
	recorders, isComplete := m.closeEpoch(epoch)
	parts := make([][]sketch.Table, len(recorders))
	for i, recorder := range recorders {
		part := recorder.Measure()
		result.AddTotals(part)
		parts[i] = part.Tables
	}
	if slices.ContainsFunc(m.workers, func(worker *Worker) bool { return worker.wasStopped(epoch) }) {
		result.Missing = traffic.ReasonDeadInput
	}
	if !isComplete && result.Missing == "" {
		result.Missing = traffic.ReasonPaused
	}
	if result.Missing == "" {
		result.Tables = sketch.MergeTables(settings.Schema, settings.Probability, parts)
	}
	return result
}

// closeEpoch revokes the leases of an open epoch. It returns the recorders that the
// workers used, which are valid until the next grantLease, and whether they hold every
// packet that the workers offered.
func (m *Meter) closeEpoch(epoch traffic.Epoch) (recorders []*Recorder, isComplete bool) {
	index := computeSlotIndex(epoch)
	deadline := time.Now().Add(m.stallTimeout)
	m.schedules[index] = nil
	isComplete = true
	for _, worker := range m.workers {
		slot := &worker.slots[index]
		// A refusal that follows the revocation is reported to the worker only.
		if slot.refusedEpoch.Load() == int64(epoch)+1 {
			isComplete = false
		}
		if stalled := worker.stalledLease; stalled != nil {
			isComplete = false
			if stalled.revoke(time.Time{}) {
				// The recorder's next Reset frees its blocks of sample memory.
				m.spareRecorders = append(m.spareRecorders, stalled.recorder)
				worker.stalledLease = nil
			}
		}
		lease := slot.lease.Swap(nil)
		if lease.revoke(deadline) {
			m.spareRecorders = append(m.spareRecorders, lease.recorder)
			if lease.isStarted {
				recorders = append(recorders, lease.recorder)
			}
		} else {
			worker.stalledLease = lease
			isComplete = false
		}
		m.closedPacketCount += lease.packetCount()
	}
	return recorders, isComplete
}

// PacketCount implements Input. It sums Totals.PacketCount as of each worker's last End.
func (m *Meter) PacketCount() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	packetCount := m.closedPacketCount
	for _, worker := range m.workers {
		for i := range worker.slots {
			if lease := worker.slots[i].lease.Load(); lease != nil {
				packetCount += lease.packetCount()
			}
		}
	}
	return packetCount
}

// Close implements Input. A Meter holds no resource but memory.
func (m *Meter) Close() error { return nil }

func computeSlotIndex(epoch traffic.Epoch) uint64 { return uint64(epoch) % openEpochCount }
