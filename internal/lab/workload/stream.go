package workload

import (
	"math/bits"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// stream is the packets that one edge draws from one population in one epoch. Packet i
// is at position phase + i*spacing of the population's distribution. The phase is random,
// so a flow's expected count is exact, and its actual count needs no pass over packets.
type stream struct {
	population     *population
	count          uint64
	phase, spacing uint64
	// lengthOffset is the index of packet 0 in the sequences of packet lengths.
	lengthOffset uint64
}

func newStream(population *population, count, hash uint64) stream {
	spacing := population.end / max(count, 1)
	return stream{population: population, count: count, phase: scaleHash(hash, spacing), spacing: spacing, lengthOffset: hash % lengthPeriod}
}

// countBefore returns the number of packets at positions below position.
func (s *stream) countBefore(position uint64) uint64 {
	return min((position+s.spacing-1-s.phase)/s.spacing, s.count)
}

func (s *stream) sumLengths(model *fieldModel, class packetClass, first, end uint64) uint64 {
	return model.sumLengths(class, s.lengthOffset+first, s.lengthOffset+end)
}

// edgeStreams is the flowIndex of a scenario: regional, global and event packets.
type edgeStreams struct {
	model   *fieldModel
	epoch   int
	streams [3]stream
}

// buildPackets works in two passes, so that the processor overlaps the packets' long dependency chains.
func (e *edgeStreams) buildPackets(indexes []uint64, samples []traffic.Sample) {
	var flows [BatchSize]struct {
		population *population
		rank, hash uint64
		class      packetClass
	}
	streamStarts := [...]uint64{0, e.streams[0].count, e.streams[0].count + e.streams[1].count}
	for batchIndex, index := range indexes {
		_, isBeforeSecond := bits.Sub64(index, streamStarts[1], 0)
		_, isBeforeThird := bits.Sub64(index, streamStarts[2], 0)
		streamIndex := 2 - isBeforeSecond - isBeforeThird
		s := &e.streams[streamIndex]
		index := index - streamStarts[streamIndex]
		t, flowInTier := s.population.locate(s.phase + index*s.spacing)
		flow := &flows[batchIndex]
		flow.population = s.population
		flow.class = t.class
		flow.rank, flow.hash = s.population.identify(t, flowInTier, e.epoch)
		samples[batchIndex].Count = 1
		samples[batchIndex].Bytes = s.sumLengths(e.model, t.class, index, index+1)
	}
	for batchIndex := range indexes {
		flow := &flows[batchIndex]
		flow.population.setFields(&samples[batchIndex], flow.rank, flow.hash, flow.class)
	}
}

func (e *edgeStreams) byteCount() (byteCount uint64) {
	for _, s := range e.streams {
		for tierIndex, first := 0, uint64(0); first < s.count; tierIndex++ {
			t := &s.population.tiers[tierIndex]
			end := s.countBefore(t.end)
			byteCount += s.sumLengths(e.model, t.class, first, end)
			first = end
		}
	}
	return byteCount
}

// visitTier passes each flow of t to visit with its count in streams, which share a
// population. sums is scratch space that holds only zeros; visitTier returns it for reuse.
func visitTier(model *fieldModel, streams []stream, t *tier, sums []Count, visit func(flow uint64, count Count)) []Count {
	var packetCount uint64
	for index := range streams {
		packetCount += streams[index].countBefore(t.end) - streams[index].countBefore(t.start)
	}
	// Summing over the streams first saves visits only if flows repeat.
	isDense := len(streams) > 1 && packetCount > t.flowCount
	if isDense && uint64(len(sums)) < t.flowCount {
		sums = make([]Count, t.flowCount)
	}
	for index := range streams {
		s := &streams[index]
		for first, tierEnd := s.countBefore(t.start), s.countBefore(t.end); first < tierEnd; {
			flow := (s.phase + first*s.spacing - t.start) / t.flowWidth
			end := first + 1
			if s.spacing < t.flowWidth {
				end = s.countBefore(t.start + (flow+1)*t.flowWidth)
			}
			count := Count{end - first, s.sumLengths(model, t.class, first, end)}
			if isDense {
				sums[flow] = sums[flow].add(count)
			} else {
				visit(flow, count)
			}
			first = end
		}
	}
	if isDense {
		for flow, count := range sums[:t.flowCount] {
			if count.Packets > 0 {
				visit(uint64(flow), count)
			}
		}
		clear(sums[:t.flowCount])
	}
	return sums
}
