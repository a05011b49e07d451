package signature

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file tells the ports of a flood from those of transfers. Clients take theirs from a few pools, which
// are not equally dense. A generator draws from one range, across the limits of those pools.

const (
	// firstReservedClientPort is the lowest that a client of NFS or a similar service binds, to prove its privilege.
	// The NAT of Linux keeps a port below this limit, or below firstClientPort, if it was.
	firstReservedClientPort = 512
	// A pool is in use from minPoolPortCount distinct ports.
	minPoolPortCount = 3
	// criticalDistance is the Kolmogorov-Smirnov statistic, times the root of the count, that under 0.1% of uniform samples exceed.
	criticalDistance = 2
	// With under minUniformPortCount ports, that test accepts nearly any distribution.
	minUniformPortCount = 64
	// minPrivilegedShare of a rise between random ports must go to privileged ones, unless those are uniform.
	minPrivilegedShare = 0.1
)

// hasUnusedPorts reports whether t has random ports that no transfers explain. Clients do not begin to call many
// low ports, and their own are uniform across the pools only if those of their earlier packets are too.
func (c *comparison) hasUnusedPorts(t *term) bool {
	return slices.ContainsFunc([]traffic.Dimension{traffic.SrcPort, traffic.DstPort}, func(field traffic.Dimension) bool {
		ports := c.listPorts(field, func(p point) bool { return !p.isEarlier && t.matches(p, 0) })
		lowCount, privilegedCount := countPortsBelow(ports, firstReservedClientPort), countPortsBelow(ports, firstClientPort)
		isPrivileged := func(p point) bool { return p.Value(field).Low <= firstClientPort }
		earlierPorts := c.listPorts(field, func(p point) bool { return p.isEarlier && t.matches(p, traffic.PacketLength) && !t.matches(p, 0) })
		switch {
		case privilegedCount <= maxValueCount || !c.isRandom(t, field):
			return false
		case field != c.findSenderPort() && c.isRandom(t, c.findSenderPort()) && lowCount > maxValueCount &&
			countPortsBelow(earlierPorts, firstReservedClientPort) <= maxValueCount && t.computeGainShare(isPrivileged) >= minPrivilegedShare:
			return true
		}
		return min(lowCount, privilegedCount-lowCount) >= minPoolPortCount && isUniform(ports) && hasDensePrivilegedPorts(ports) &&
			(countPortsBelow(earlierPorts, firstClientPort) < minPoolPortCount || !isUniform(earlierPorts))
	})
}

// listPorts returns the distinct ports in field of the selected points, in ascending order.
// It reads the testPoints too, since only one port in 64 of the whole range is privileged.
func (c *comparison) listPorts(field traffic.Dimension, isSelected func(point) bool) (ports []uint64) {
	for _, p := range slices.Concat(c.searchPoints, c.testPoints) {
		if value := p.Value(field).Low; value != traffic.None && isSelected(p) {
			ports = append(ports, value-1)
		}
	}
	slices.Sort(ports)
	return slices.Compact(ports)
}

func countPortsBelow(ports []uint64, limit uint64) int {
	count, _ := slices.BinarySearch(ports, limit)
	return count
}

// isUniform reports whether ports, from listPorts, fit a uniform distribution on one range.
// It omits the highest tenth, which may be of the few clients that a flood's term matches too.
func isUniform(ports []uint64) bool {
	if len(ports) < minUniformPortCount {
		return false
	}
	ports = ports[:len(ports)*9/10]
	count, width := float64(len(ports)), float64(ports[len(ports)-1]-ports[0])
	for index, port := range ports {
		if math.Abs(float64(port-ports[0])/width-float64(index)/count) > criticalDistance/math.Sqrt(count) {
			return false
		}
	}
	return true
}

// hasDensePrivilegedPorts reports whether the privileged ports have at least half of the density of all ports.
func hasDensePrivilegedPorts(ports []uint64) bool {
	first, last := ports[0], ports[len(ports)-1]
	expectedCount := float64(len(ports)) * float64(min(last, firstClientPort)-first) / float64(last-first)
	return float64(countPortsBelow(ports, firstClientPort)) >= expectedCount/2
}
