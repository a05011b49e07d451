package ebpf

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The layout of bpf/batches.h, which documents the fields.
const (
	batchBytes         = 2048
	batchHeaderBytes   = 16
	sampleHeaderBytes  = 16
	positionOffsetMask = 0xffff
	lengthBits         = 21
	snapshotLengthBits = 9
)

// kernelBatch is the start of a cpuState.
type kernelBatch struct {
	// ReadPosition carries sampleReader.positions to the next process.
	ReadPosition uint64
	_            [2]uint64
	Counters     counters
	CPUIndex     uint64
	Position     atomic.Uint64
	Samples      [(batchBytes + 320) / 8]atomic.Uint64
}

// sample stands for fullCount segments of fullBytes each and, unless lastBytes is 0, for the
// last or only segment of a buffer.
type sample struct {
	epoch traffic.Epoch
	// offset is the time since the epoch's start. It is early by up to one tick of the kernel.
	offset                          time.Duration
	fullCount, fullBytes, lastBytes uint32
	// isFirstSkipped is set if the sampled segments do not include the buffer's first.
	isFirstSkipped bool
	frame          []byte
}

// sampleReader reads each sample once: from the ring, or earlier from its CPU's partly filled batch.
type sampleReader struct {
	ring    *ring
	batches []*kernelBatch
	// positions holds, for each CPU, the batch position up to which samples have been read.
	positions []uint64
	// copies is the buffer of copyPartialBatches.
	copies []byte
	frames frameBuilder
}

// newSampleReader takes the batch of each CPU, which must stay mapped until close.
func newSampleReader(samples *ebpf.Map, batches []*kernelBatch) (_ *sampleReader, err error) {
	r := &sampleReader{batches: batches}
	if r.ring, err = mapRing(samples); err != nil {
		return nil, err
	}
	for _, batch := range batches {
		r.positions = append(r.positions, batch.ReadPosition)
	}
	return r, nil
}

func (p *program) listBatches() (batches []*kernelBatch) {
	for i := range p.cpuStates {
		batches = append(batches, &p.cpuStates[i].kernelBatch)
	}
	return batches
}

// read calls visit for each unread sample that was taken before the call, unless the ring was
// full. Only the samples of one CPU are in order. A sample's frame is valid only during visit.
func (r *sampleReader) read(visit func(sample)) {
	// The copies come first, so that every earlier batch of their CPUs is in the ring by now.
	copies := r.copyPartialBatches()
	r.ring.read(func(record []byte) { r.readBatch(record, visit) })
	for len(copies) > 0 {
		copies = r.readBatch(copies, visit)
	}
}

// copyPartialBatches returns the batches with unread samples, each in the format of a ring record.
func (r *sampleReader) copyPartialBatches() []byte {
	r.copies = r.copies[:0]
	for index, batch := range r.batches {
		position := batch.Position.Load()
		if position == r.positions[index] {
			continue
		}
		extended := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(r.copies, uint64(index)), position)
		for word := range position & positionOffsetMask / 8 {
			extended = binary.LittleEndian.AppendUint64(extended, batch.Samples[word].Load())
		}
		// If the program has begun the next batch, the copy may be torn, and the ring has this one.
		if batch.Position.Load()&^positionOffsetMask == position&^positionOffsetMask {
			r.copies = extended
		}
	}
	return r.copies
}

// readBatch visits the unread samples of the batch at the start of data, and returns the rest of data.
func (r *sampleReader) readBatch(data []byte, visit func(sample)) []byte {
	const lengthMask = 1<<lengthBits - 1
	position := &r.positions[binary.LittleEndian.Uint64(data)]
	end := binary.LittleEndian.Uint64(data[8:])
	data = data[batchHeaderBytes:]
	for *position = max(*position, end&^positionOffsetMask); *position < end; {
		record := data[*position&positionOffsetMask:]
		segments := binary.LittleEndian.Uint64(record[8:])
		snapshotField := binary.LittleEndian.Uint16(record[6:])
		recordBytes := sampleHeaderBytes + uint64(snapshotField%(1<<snapshotLengthBits))
		frame := record[sampleHeaderBytes:recordBytes]
		if snapshotField>>snapshotLengthBits != 0 {
			frame = r.frames.expandSnapshot(frame, snapshotField)
		}
		visit(sample{
			epoch:          traffic.Epoch(binary.LittleEndian.Uint32(record)),
			offset:         time.Duration(binary.LittleEndian.Uint16(record[4:])) * time.Millisecond,
			fullCount:      uint32(segments >> (2 * lengthBits) & lengthMask),
			fullBytes:      uint32(segments >> lengthBits & lengthMask),
			lastBytes:      uint32(segments & lengthMask),
			isFirstSkipped: segments>>(3*lengthBits) != 0,
			frame:          frame,
		})
		*position += (recordBytes + 7) &^ 7
	}
	return data[end&positionOffsetMask:]
}

func (r *sampleReader) close() error {
	for index, position := range r.positions {
		r.batches[index].ReadPosition = position
	}
	return r.ring.close()
}
