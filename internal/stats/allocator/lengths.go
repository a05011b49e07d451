package allocator

import (
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// packetLengths is what a byte target needs to know about the packets of a scope. Only
// a contract with a byte target has any. A nil value stands for assumedLengths.
type packetLengths struct {
	// Packets and Bytes are sums over the edges' newest summaries, and LowestPackets and LowestBytes over their lowest of the last hour.
	Packets, Bytes, LowestPackets, LowestBytes float64
	// Smallest and Largest bound the sampled lengths, and Limit those that the inputs can observe.
	Smallest, Largest, Limit float64
}

// assumedLengths applies until a summary has shown the lengths: every second packet is a full frame, and the others are empty.
var assumedLengths = packetLengths{
	Packets: 2, Bytes: traffic.FullFrameBytes, LowestPackets: 2, LowestBytes: traffic.FullFrameBytes, Smallest: 0,
	Largest: traffic.FullFrameBytes, Limit: traffic.FullFrameBytes,
}

func (l *packetLengths) resolve() *packetLengths {
	if l == nil {
		return &assumedLengths
	}
	return l
}

// addLengths adds count times part to sum, which it may allocate, and returns it. It ignores a nil part.
func addLengths(sum, part *packetLengths, count float64) *packetLengths {
	if part == nil {
		return sum
	}
	if sum == nil {
		sum = &packetLengths{Smallest: part.Smallest}
	}
	*sum = packetLengths{
		Packets: sum.Packets + count*part.Packets, Bytes: sum.Bytes + count*part.Bytes,
		LowestPackets: sum.LowestPackets + count*part.LowestPackets, LowestBytes: sum.LowestBytes + count*part.LowestBytes,
		Smallest: min(sum.Smallest, part.Smallest), Largest: max(sum.Largest, part.Largest), Limit: max(sum.Limit, part.Limit),
	}
	return sum
}

// computeMean returns the mean length at load packets. A surge has lengths of its own, so the bytes between the lowest and the
// newest load are interpolated: a flood of short packets lowers the newest mean tenfold, and leaves the baseline's bytes as they were.
func (l *packetLengths) computeMean(load float64) float64 {
	switch {
	case load >= l.Packets:
		return l.Bytes / l.Packets
	case load <= l.LowestPackets:
		return l.LowestBytes / l.LowestPackets
	default:
		return (l.LowestBytes + (l.Bytes-l.LowestBytes)*(load-l.LowestPackets)/(l.Packets-l.LowestPackets)) / load
	}
}

// computeMeanSquare bounds the mean square of lengths whose mean is mean, as a summary's variance does.
func (l *packetLengths) computeMeanSquare(mean float64) float64 {
	return max(mean*(l.Largest+l.Smallest)-l.Largest*l.Smallest, mean*mean)
}

// findBucket returns a value that is equal for edges on which a byte target needs similar rates.
func (l *packetLengths) findBucket() uint16 {
	if l == nil {
		return 0
	}
	return findBucket(l.Largest*l.LowestPackets/l.LowestBytes, 1)
}

// lengthHistory follows the packet lengths of one edge.
type lengthHistory struct {
	newest                     packetLengths
	lowestPackets, lowestBytes forecast.Minimum
	largest                    forecast.Peak
}

// observe ignores a summary without traffic, which shows no length.
func (h *lengthHistory) observe(observation *Observation) {
	packets, bytes := float64(observation.PacketCount), float64(observation.ByteCount)
	if packets == 0 || bytes == 0 {
		return
	}
	h.lowestPackets.Observe(observation.Epoch, packets)
	h.lowestBytes.Observe(observation.Epoch, bytes)
	h.largest.Observe(observation.Epoch, max(float64(observation.MaxSampledBytes), bytes/packets))
	h.newest = packetLengths{
		Packets: packets, Bytes: bytes, LowestPackets: min(h.lowestPackets.Load(), packets), LowestBytes: min(h.lowestBytes.Load(), bytes),
		Smallest: float64(observation.MinSampledBytes), Largest: h.largest.Load(), Limit: max(float64(observation.MaxPacketBytes), h.largest.Load()),
	}
}

// describe returns a copy of the newest lengths, or nil if there are none. load is the edge's newest. A hint has no bytes,
// so the packets by which that has risen above the newest summary count as the shortest ones, as those of a flood are.
func (h *lengthHistory) describe(load float64) *packetLengths {
	if h.newest.Packets == 0 {
		return nil
	}
	lengths := h.newest
	if load > lengths.Packets && forecast.HasChanged(load, lengths.Packets) {
		lengths.Packets, lengths.Bytes = load, lengths.Bytes+(load-lengths.Packets)*lengths.Smallest
	}
	return &lengths
}

// sumLengths sets the fleet's packet lengths. s must have the regions of all shards.
func (s *solution) sumLengths() {
	for i := range s.regions {
		s.limits.Lengths = addLengths(s.limits.Lengths, s.regions[i].lengths, 1)
	}
}
