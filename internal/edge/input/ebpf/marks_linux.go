package ebpf

import (
	"time"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// INTERVAL_NS and INTERVAL_LEAD_NS of bpf/epochs.h.
const (
	markInterval = 500 * time.Millisecond
	markLead     = 100 * time.Millisecond
)

// ListPastCounts implements meter.LoadWatcher. The program's marks reach back at least 15 s.
func (in *Input) ListPastCounts(direction traffic.Direction, maxAge time.Duration) []meter.PastCount {
	c := in.SelectDirection(direction).(*Capture)
	shifted := time.Duration(c.now().UnixNano()) + markLead
	newestAge := shifted % markInterval
	if newestAge > maxAge {
		return nil
	}
	counts := make([]meter.PastCount, min(1+(maxAge-newestAge)/markInterval, markCount-1))
	for index := range counts {
		counts[index].Age = newestAge + time.Duration(len(counts)-1-index)*markInterval
	}
	for _, a := range c.attachments {
		for i := range a.program.cpuStates {
			a.program.cpuStates[i].addPastCounts(counts, uint32(shifted/markInterval))
		}
		for index := range counts {
			counts[index].PacketCount += uint64(a.MigratedCounters.Segments.Packets)
		}
	}
	return counts
}

// addPastCounts adds the CPU's packets before each of the intervals up to newest to counts, which starts with the oldest.
func (s *cpuState) addPastCounts(counts []meter.PastCount, newest uint32) {
	var packetCount uint64
	for _, part := range s.readTotals().Counters {
		packetCount += part.Packets
	}
	for index, interval := len(counts)-1, newest; index >= 0; index, interval = index-1, interval-1 {
		// A mark can be newer than the totals. One from before a clock step can only misplace packets in time.
		if mark := s.Marks[interval%markCount].Load(); uint32(mark>>32) == interval {
			packetCount -= min(uint64(max(int32(uint32(packetCount)-uint32(mark)), 0)), packetCount)
		}
		counts[index].PacketCount += packetCount
	}
}
