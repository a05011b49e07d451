package summary

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Volumes is an amount of traffic in each direction.
type Volumes [traffic.DirectionCount]struct{ PacketCount, ByteCount uint64 }

// Add returns the sum, which saturates at the highest total of a summary.
func (v Volumes) Add(other Volumes) Volumes {
	for direction, added := range other {
		own := &v[direction]
		own.PacketCount, own.ByteCount = min(own.PacketCount+added.PacketCount, maxTotal), min(own.ByteCount+added.ByteCount, maxTotal)
	}
	return v
}

// BoundVolumes returns the totals of s, which is the first direction of a summary, together with its lost packets.
func (s *Summary) BoundVolumes() (volumes Volumes) {
	for ; s != nil; s = s.next {
		volumes[s.Direction].PacketCount = min(s.PacketCount+s.LostPackets, maxTotal)
		volumes[s.Direction].ByteCount = uint64(min(float64(s.ByteCount)+s.BoundLostBytes(), maxTotal))
	}
	return volumes
}

// AddLoss returns a copy of s, which is the first direction of a summary, that states lost as counted loss.
func (s *Summary) AddLoss(lost Volumes) *Summary {
	return s.editCopy(func(copied *Summary) {
		if own := lost[copied.Direction]; own.PacketCount > 0 {
			copied.LostPackets = min(copied.LostPackets+own.PacketCount, maxTotal)
			// The bound on the lost bytes takes each packet to have the longest length.
			meanBytes := min((own.ByteCount+own.PacketCount-1)/own.PacketCount, math.MaxUint32)
			copied.MaxPacketBytes = max(copied.MaxPacketBytes, uint32(meanBytes))
		}
	})
}

// editCopy returns a copy of s and of its following directions, each of which it has passed to edit.
func (s *Summary) editCopy(edit func(*Summary)) (first *Summary) {
	for link := &first; s != nil; s = s.next {
		copied := &Summary{Header: s.Header, Tables: slices.Clone(s.Tables), EncodedSize: s.EncodedSize, Member: s.Member}
		for i := range copied.Tables {
			copied.Tables[i].Header = &copied.Header
		}
		edit(copied)
		*link, link = copied, &copied.next
	}
	return first
}
