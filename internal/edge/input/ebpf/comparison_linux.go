package ebpf

import (
	"cmp"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// comparison holds the two ends of an audited interval.
type comparison struct {
	start, end      *checkpoint
	maxPacketBytes  int64
	direction       traffic.Direction
	rule            countingRule
	hasLateCounters bool
}

// removeMargins returns the comparison that would be right if no packet were in flight, and no counter late.
func (c comparison) removeMargins() comparison {
	c.start, c.end = &checkpoint{Current: c.start.Current, Settled: c.start.Current}, &checkpoint{Current: c.end.Current, Settled: c.end.Current}
	return c
}

// countInterface returns the least traffic that the interface counted in the interval and that passes the program's hook.
func (c comparison) countInterface() volume {
	counted := c.end.Current.Interface.subtract(c.start.Current.Interface)
	inactiveCount := c.end.Current.Stack.InactiveMemberPackets.sumSince(c.start.Current.Stack.InactiveMemberPackets)
	return counted.subtract(volume{inactiveCount, inactiveCount * c.maxPacketBytes})
}

// countConfirmed returns the least traffic that the interface counted in the interval, and that
// cannot have passed the program before start.Settled.
func (c comparison) countConfirmed() volume {
	confirmed := c.countInterface()
	confirmed.Bytes -= maxExtraBytes * confirmed.Packets
	return confirmed.subtract(c.start.Current.boundBacklog())
}

// countTolerance allows for the frames that a device or a bond's members exchange by themselves.
func (c comparison) countTolerance() int64 {
	start, end := &c.start.Current, &c.end.Current
	return tolerancePackets + int64(max(start.Stack.ControlFrameRate, end.Stack.ControlFrameRate)*end.Time.Sub(start.Time).Seconds())
}

// inferDriverCounting tells whether the interface counted the segments of TCP buffers, if the interval shows that.
// Most drivers do, and virtio does not. No interface of the kernel states it.
func (c comparison) inferDriverCounting() (countsSegments, isShown bool) {
	first, last := &c.start.Settled, &c.end.Current
	addedCount := last.Added.TCP - first.Added.TCP
	surplus := c.countConfirmed().Packets - (last.Segments.Packets - first.Segments.Packets - addedCount) - c.countTolerance()
	if surplus > addedCount/2 && addedCount > tolerancePackets {
		return true, true
	}
	// Late counters or a backlog can hide the surplus, but only that of the traffic within the margins.
	return false, c.countInterface().Packets <= last.Segments.Packets-first.Segments.Packets-addedCount &&
		c.end.Settled.Added.TCP-c.start.Current.Added.TCP > addedCount/2
}

// isProgramShort reports whether the interface certainly counted packets that the program did not.
// later has the program's counts at or after the end of the interval.
func (c comparison) isProgramShort(later reading) bool {
	seen := c.rule.countMost(&later).subtract(c.rule.countMost(&c.start.Settled))
	return c.countConfirmed().subtract(seen).countPackets(c.maxPacketBytes) > c.countTolerance()
}

// boundUnseen returns the most packets that the interface counted and the program did not.
func (c comparison) boundUnseen() int64 {
	start, end := &c.start.Current, &c.end.Current
	first, last := start, end
	if c.hasLateCounters {
		first, last = cmp.Or(c.start.Drained, start), &c.end.Settled // The two refreshes lie between those readings.
	}
	unseen := c.countInterface().add(end.boundBacklog()).subtract(c.rule.countLeast(last).subtract(c.rule.countLeast(first)))
	countsSegments := c.rule.CountsSegments || c.rule.SplitsTCP && c.rule.SplitsUDP
	// The interface's packets may be buffers if the program has seen one, or if they are too long for frames.
	if fewest := unseen.countPackets(c.maxPacketBytes); countsSegments || end.MaxSegmentCount <= 1 && fewest == unseen.Packets {
		return fewest
	}
	return unseen.boundSegments()
}

// boundHidden returns the most unseen packets that isProgramShort can have taken for segments, on the ingress of
// an interface that may count a buffer once or as its segments.
func (c comparison) boundHidden() int64 {
	if c.direction != traffic.Ingress || c.rule.CountsBuffers || c.rule.CountsSegments {
		return 0
	}
	start, end := &c.start.Current, &c.end.Current
	leastCount := c.rule.countLeast(end).subtract(c.rule.countLeast(start)).Packets
	mostCount := c.rule.countMost(end).subtract(c.rule.countMost(start)).Packets
	return max(min(c.countInterface().Packets, mostCount)-leastCount, 0)
}

// boundBurst returns the ambiguous packets that hold what an interface with current counters has counted and the program
// has not seen, although packets in flight, control frames or flooded copies may explain it.
func (c comparison) boundBurst() int64 {
	start, end := &c.start.Current, &c.end.Current
	countSeen := c.rule.countLeast
	if c.direction == traffic.Egress {
		countSeen = c.rule.countMost // The segments that one of several ports may count would widen every bound by most of the traffic.
	}
	unseen := c.countInterface().subtract(countSeen(end).subtract(countSeen(start)))
	if unseen.Packets <= tolerancePackets || c.direction == traffic.Egress && !end.Stack.CountsFloodedCopies {
		return 0
	}
	byteCount := min(unseen.Bytes, unseen.Packets*c.maxPacketBytes)
	return max(unseen.Packets, (byteCount+sketch.MaxAmbiguousPacketBytes-1)/sketch.MaxAmbiguousPacketBytes)
}

// isInterfaceShort reports whether the program certainly counted packets that the interface did not and will not.
func (c comparison) isInterfaceShort() bool {
	start, end := &c.start.Current, &c.end.Current
	offered := c.end.Settled.Buffers.subtract(start.LaterBuffers)
	if offered.Packets <= 0 || end.RemovedPortCount != start.RemovedPortCount {
		return false
	}
	offered.Bytes -= maxOmittedBytes * offered.Packets
	backlog := end.Stack.Backlog
	if splitCount := c.rule.countSplit(c.end.Settled.Added) - c.rule.countSplit(start.LaterAdded); splitCount > 0 {
		offered.Packets += splitCount
		backlog = end.boundBacklog()
	}
	initial := start.Interface
	if c.direction == traffic.Ingress {
		initial = c.start.Settled.Interface // The interface counts a received packet before the program does.
	}
	return offered.subtract(end.Interface.subtract(initial)).subtract(backlog).countPackets(c.maxPacketBytes) > tolerancePackets
}

// boundExcess returns the most traffic that the program counted and that was not on the wire, because it was
// dropped or counted twice. It is zero unless isInterfaceShort is set, or a drop counter shows such traffic.
func (c comparison) boundExcess(isInterfaceShort bool) (excess volume) {
	start, end := &c.start.Current, &c.end.Current
	counted := end.Segments.subtract(c.start.Settled.Segments)
	dropCount := end.Stack.LateDrops.sumSince(start.Stack.LateDrops)
	if isInterfaceShort {
		// What is still queued may be dropped too, so it is part of the excess.
		confirmed := c.countConfirmed()
		excess = counted.subtract(volume{confirmed.countPackets(c.maxPacketBytes), max(confirmed.Bytes, 0)})
	} else {
		dropCount += end.Stack.EarlyDrops.sumSince(start.Stack.EarlyDrops)
	}
	// A drop counter counts buffers, and has no bytes.
	counted = counted.add(start.boundBacklog())
	addedCount := counted.Packets - end.Buffers.subtract(c.start.Settled.Buffers).Packets
	droppedSegmentCount := min(dropCount*end.MaxSegmentCount, dropCount+addedCount)
	excess = excess.add(volume{droppedSegmentCount, droppedSegmentCount * c.maxPacketBytes})
	if excess = excess.limit(counted); excess.Packets <= tolerancePackets {
		return volume{}
	}
	return volume{excess.Packets, min(max(excess.Bytes, 0), excess.Packets*c.maxPacketBytes)}
}
