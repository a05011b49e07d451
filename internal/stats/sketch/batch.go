package sketch

import (
	"math"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// BatchCapacity is the number of samples whose cache misses overlap.
const BatchCapacity = 256

// Column holds one field of a Batch. A uint8 index needs no bounds check.
type Column [BatchCapacity]uint64

// Batch holds Length samples by column, so that the dimensions share the columns.
// It has the fields of traffic.Sample that pushable dimensions use. No Count may be 0.
type Batch struct {
	Length                                     int
	SrcPrefix, Customer, DstPort, Count, Bytes Column
}

// Append adds a sample to a Batch that is not full.
func (b *Batch) Append(srcPrefix uint64, customer, dstPort, count uint32, bytes uint64) (isFull bool) {
	i := uint8(b.Length)
	b.SrcPrefix[i] = srcPrefix
	b.Customer[i] = uint64(customer)
	b.DstPort[i] = uint64(dstPort)
	b.Count[i] = uint64(count)
	b.Bytes[i] = bytes
	b.Length++
	return b.Length == BatchCapacity
}

// zeroColumn is the Group of every single-field dimension.
var zeroColumn Column

// selectUpdates returns the batch as updates to a pushable dimension. They alias b.
func (b *Batch) selectUpdates(dimension traffic.Dimension) updates {
	columns := [...]*Column{&zeroColumn, traffic.SrcPrefix: &b.SrcPrefix, traffic.Customer: &b.Customer, traffic.DstPort: &b.DstPort}
	group, value := dimension.KeyFields()
	return updates{groups: columns[group], values: columns[value], counts: &b.Count, bytes: &b.Bytes, length: b.Length}
}

// Statistics describes the samples that were added to a Set.
type Statistics struct {
	// SampledCount is the number of samples, and SampledBytes the sum of their Bytes.
	SampledCount, SampledBytes uint64
	// MinSampledBytes and MaxSampledBytes bound Bytes / Count of every sample. They are
	// 0 if there was no sample.
	MinSampledBytes, MaxSampledBytes uint32
}

// Merge adds the statistics of other samples to s.
func (s *Statistics) Merge(other Statistics) {
	if s.SampledCount == 0 || other.SampledCount != 0 && other.MinSampledBytes < s.MinSampledBytes {
		s.MinSampledBytes = other.MinSampledBytes
	}
	s.MaxSampledBytes = max(s.MaxSampledBytes, other.MaxSampledBytes)
	s.SampledCount += other.SampledCount
	s.SampledBytes += other.SampledBytes
}

func (s *Statistics) addBatch(b *Batch) {
	sum := uint64(0)
	lowest := uint64(s.MinSampledBytes)
	highest := uint64(s.MaxSampledBytes)
	if s.SampledCount == 0 {
		lowest = math.MaxUint32
	}
	for i, bytes := range b.Bytes[:b.Length] {
		sum += bytes
		if count := b.Count[i]; count != 1 || bytes < lowest || bytes > highest {
			lowest, highest = min(lowest, bytes/count), max(highest, (bytes+count-1)/count)
		}
	}
	s.SampledCount += uint64(b.Length)
	s.SampledBytes += sum
	s.MinSampledBytes = uint32(min(lowest, highest))
	s.MaxSampledBytes = uint32(min(highest, math.MaxUint32))
}
