package workload

import "github.com/rivermark/sketchmon/internal/traffic"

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
	return stream{population, count, scaleHash(hash, spacing), spacing, hash % lengthPeriod}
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

func (e *edgeStreams) packet(index uint64) traffic.Sample {
	s := &e.streams[0]
	for next := 1; index >= s.count; next++ {
		index -= s.count
		s = &e.streams[next]
	}
	t, flow := s.population.locate(s.phase + index*s.spacing)
	sample := s.population.fields(t, flow, e.epoch)
	sample.Count, sample.Bytes = 1, s.sumLengths(e.model, t.class, index, index+1)
	return sample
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
			flow, end := (s.phase+first*s.spacing-t.start)/t.flowWidth, first+1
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
