package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Recording passes one edge's packets of one epoch through the production sampler and sketch.
type Recording struct {
	packets  *Packets
	recorder *meter.Recorder
	// customerIDs translates the workload's customers to those of the epoch's customer map.
	customerIDs []uint32
	// position is the index of the first packet that the sampler has not been offered.
	position uint64
	// elapsed is the highest argument of Advance.
	elapsed time.Duration
	batch   Batch
	seed    uint64
}

// StartRecording resets recorder for the packets of the workload's epoch, which settings.Epoch may number differently.
func (w *Workload) StartRecording(recorder *meter.Recorder, settings meter.Settings, edgeIndex, epoch int) *Recording {
	packets := w.Packets(edgeIndex, epoch)
	seed := hashValues(w.seed, saltRecorder, edgeIndex, int(settings.Epoch))
	recorder.Reset(settings, seed)
	recorder.PacketCount = packets.Count()
	recorder.ByteCount = packets.ByteCount()
	recorder.MaxPacketBytes = w.MaxPacketBytes
	return &Recording{packets: packets, recorder: recorder, seed: mixBits(seed), customerIDs: w.translateCustomers(settings.Customers)}
}

// Advance offers the sampler the packets that arrive within elapsed of the epoch's start. It counts
// at most sampleLimit further samples, reports the others as lost, and returns the number counted.
func (r *Recording) Advance(elapsed time.Duration, sampleLimit uint64) (countedCount uint64) {
	const batchSamples = 1024
	probability := r.recorder.Settings().Probability
	batchPackets := uint64(min(batchSamples/probability, 1<<30))
	end := r.packets.CountBefore(elapsed)
	start, startTime := r.position, r.recorder.Settings().Epoch.Start().Add(r.elapsed).UnixNano()
	nanosecondsPerPacket := float64(elapsed-r.elapsed) / float64(end-start)
	r.elapsed = max(r.elapsed, elapsed)
	for r.position < end && countedCount < sampleLimit {
		packetCount := min(end-r.position, batchPackets)
		indexes := r.recorder.Select(int(packetCount))
		counted := indexes[:min(uint64(len(indexes)), sampleLimit-countedCount)]
		for offsets := range slices.Chunk(counted, BatchSize) {
			samples := r.packets.Build(&r.batch, r.position, offsets)
			for index := range samples {
				samples[index].Customer = r.customerIDs[samples[index].Customer]
			}
			for index := range samples {
				r.recorder.ArrivalTime = startTime + int64(float64(int64(r.position-start)+int64(offsets[index]))*nanosecondsPerPacket)
				r.recorder.Add(samples[index])
			}
		}
		countedCount += uint64(len(counted))
		r.recorder.LostSamples += uint64(len(indexes) - len(counted))
		r.position += packetCount
	}
	if r.position < end {
		lost := distuv.Binomial{N: float64(end - r.position), P: probability, Src: rand.NewPCG(r.seed, r.position)}
		r.recorder.LostSamples += uint64(lost.Rand())
		r.position = end
	}
	return countedCount
}

// translateCustomers returns the ID in customers of each of the workload's customers. One that
// the map lacks is none, as for a real packet. The edges of a process share the newest result.
func (w *Workload) translateCustomers(customers *customer.Map) []uint32 {
	w.translation.Lock()
	defer w.translation.Unlock()
	if w.translation.ids == nil || w.translation.digest != customers.Digest() {
		w.translation.digest = customers.Digest()
		w.translation.ids = make([]uint32, len(w.Customers)+1)
		for id := 1; id <= len(w.Customers); id++ {
			w.translation.ids[id] = customers.Lookup(traffic.AddressFrom(CustomerPrefixes(uint32(id))[0].Addr()), traffic.None, traffic.None)
		}
	}
	return w.translation.ids
}

// Input is a meter.Input that receives one edge's packets in real time. It has no goroutine:
// each call to PacketCount counts the packets so far, and Collect counts any that remain.
type Input struct {
	// FloodInterval, if positive, adds the packets of Workload.NewFlood, which no true count includes.
	FloodInterval time.Duration

	workload   *Workload
	edgeIndex  int
	firstEpoch traffic.Epoch
	now        func() time.Time

	scheduled map[traffic.Epoch]meter.Settings
	recorder  meter.Recorder
	// recording is nil between Collect and the first use of the next epoch.
	recording *Recording

	// arrivals is the packets of arrivalEpoch, the epoch of the last call to PacketCount.
	arrivals     *Packets
	arrivalEpoch traffic.Epoch
	// earlierCount is the packets before arrivalEpoch, less those before the Input was opened.
	earlierCount uint64
}

// NewInput returns the Input of an edge, on whose clock firstEpoch is the workload's epoch 0.
func (w *Workload) NewInput(edgeIndex int, firstEpoch traffic.Epoch, now func() time.Time) *Input {
	input := &Input{
		workload:   w,
		edgeIndex:  edgeIndex,
		firstEpoch: firstEpoch,
		now:        now,
		scheduled:  map[traffic.Epoch]meter.Settings{},
	}
	input.recorder.MaxEntryCount = w.chooseMaxEntryCount(edgeIndex)
	input.earlierCount -= input.PacketCount()
	return input
}

// Schedule implements meter.Input. It ignores an epoch that has started.
func (in *Input) Schedule(settings meter.Settings) {
	if in.now().Before(settings.Epoch.Start()) {
		in.scheduled[settings.Epoch] = settings
	}
}

// PacketCount implements meter.Input.
func (in *Input) PacketCount() uint64 {
	now := in.now()
	epoch := traffic.EpochAt(now)
	if in.arrivals == nil || epoch != in.arrivalEpoch {
		if in.arrivals != nil {
			in.earlierCount += in.arrivals.Count()
		}
		in.arrivals = in.workload.Packets(in.edgeIndex, int(epoch-in.firstEpoch))
		in.arrivalEpoch = epoch
	}
	elapsed := now.Sub(epoch.Start())
	if in.recording == nil {
		in.startRecording(epoch)
	}
	if in.recording != nil && in.recorder.Settings().Epoch == epoch {
		// A real edge has no backlog of packets at the boundary. Counting a tenth ahead of the
		// clock gives the same, although the calls are periodic.
		lead := elapsed / 10
		if in.recorder.Settings().Detector.BurstPackets() > 0 {
			lead = 0 // The calls are frequent, and an alert must not precede its packets.
		}
		in.advance(min(elapsed+lead, traffic.EpochDuration))
	}
	return in.earlierCount + in.arrivals.CountBefore(elapsed)
}

func (in *Input) advance(elapsed time.Duration) {
	from := in.recording.elapsed
	in.recording.Advance(elapsed, math.MaxUint64)
	if in.FloodInterval > 0 && from < elapsed {
		offset := in.recorder.Settings().Epoch.Start().Sub(in.firstEpoch.Start())
		in.earlierCount += in.recordFloods(offset+from, offset+elapsed)
	}
}

func (in *Input) startRecording(epoch traffic.Epoch) {
	in.recording = nil
	if settings, isScheduled := in.scheduled[epoch]; isScheduled {
		in.recording = in.workload.StartRecording(&in.recorder, settings, in.edgeIndex, int(epoch-in.firstEpoch))
	}
}

// Collect implements meter.Input.
func (in *Input) Collect(epoch traffic.Epoch) meter.Measurement {
	if in.recording == nil || in.recorder.Settings().Epoch != epoch {
		in.startRecording(epoch)
	}
	delete(in.scheduled, epoch)
	if in.recording == nil {
		return meter.Measurement{Epoch: epoch, Totals: meter.Totals{Missing: traffic.ReasonPaused, ExporterRate: 1}}
	}
	in.advance(traffic.EpochDuration)
	in.recording = nil
	return in.recorder.Measure()
}

// Close implements meter.Input.
func (in *Input) Close() error { return nil }
