package ebpf

import (
	"github.com/rivermark/sketchmon/internal/traffic"
)

// addedCounts holds the packets that the splitting of offloaded buffers has added, for untagged TCP
// outside a tunnel and for UDP. Other buffers are in neither.
type addedCounts struct{ TCP, UDP int64 }

// countingRule states what is known of how an interface counts an offloaded buffer that its program
// sees. With the zero value, a buffer may count as 1, as its segments, or as any number between.
type countingRule struct {
	// CountsBuffers is set on ingress if nothing merges packets between the counters and the program.
	CountsBuffers bool
	// CountsSegments is set on ingress if only GRO makes buffers, after the counters. It narrows the
	// loss and never causes an excess, because a driver can deliver buffers without stating so.
	CountsSegments bool
	// SplitsTCP and SplitsUDP are set on egress if those buffers of addedCounts count as their segments.
	SplitsTCP, SplitsUDP bool
	// HasWholeTSO is set on egress if a driver gets every TCP buffer whole, so that it alone decides.
	HasWholeTSO bool
}

// intersect returns what holds under both rules.
func (r countingRule) intersect(other countingRule) countingRule {
	return countingRule{
		CountsBuffers: r.CountsBuffers && other.CountsBuffers, CountsSegments: r.CountsSegments && other.CountsSegments,
		SplitsTCP: r.SplitsTCP && other.SplitsTCP, SplitsUDP: r.SplitsUDP && other.SplitsUDP, HasWholeTSO: r.HasWholeTSO && other.HasWholeTSO,
	}
}

// countSplit returns the part of added that the interface certainly counts.
func (r countingRule) countSplit(added addedCounts) (count int64) {
	if r.SplitsTCP {
		count += added.TCP
	}
	if r.SplitsUDP {
		count += added.UDP
	}
	return count
}

// countMost returns the most that the interface can count of the traffic that the program has seen.
func (r countingRule) countMost(current *reading) volume {
	if r.CountsBuffers {
		return current.Buffers.add(current.Dropped).add(current.Oversized)
	}
	return current.Segments.add(current.Oversized)
}

// countLeast returns the least that it counts of that traffic, if it counts XDP's drops.
func (r countingRule) countLeast(current *reading) volume {
	if r.CountsSegments {
		return current.Segments.add(current.Oversized)
	}
	return current.Buffers.add(current.Dropped).add(current.Oversized).add(volume{Packets: r.countSplit(current.Added)})
}

// findCountingRule derives the rule of a device that keeps its own counters from its offload features.
func (c *Capture) findCountingRule(device counterSource) countingRule {
	features := c.linkCache.findFeatures(c.socket, device)
	isHardware := device.kind == "device"
	switch {
	case features == nil:
		return countingRule{}
	case c.direction == traffic.Egress:
		hasIPv4, hasIPv6 := features["tx-tcp-segmentation"], features["tx-tcp6-segmentation"]
		return countingRule{SplitsTCP: !hasIPv4 && !hasIPv6, SplitsUDP: !features["tx-udp-segmentation"], HasWholeTSO: isHardware && hasIPv4 && hasIPv6}
	case device.kind == "vlan", device.kind == "macvlan", device.kind == "loopback":
		return countingRule{CountsBuffers: true} // GRO never runs on these.
	case isHardware:
		return countingRule{CountsSegments: !features["rx-lro"] && !features["rx-gro-hw"]}
	default:
		return countingRule{CountsBuffers: device.isSoftware() && !features["rx-gro"]}
	}
}

// findStackRule returns what holds for all of the devices whose counters make up those of an interface.
func (c *Capture) findStackRule(devices *topology, interfaceIndex int) (rule countingRule) {
	isFirst, hasSplittingQueue := true, false
	for _, device := range devices.listStack(interfaceIndex) {
		if !device.isBeforeCounters() {
			continue
		}
		hasSplittingQueue = hasSplittingQueue || devices.hasSplittingQueue[device.Attrs().Index]
		if kind := device.Type(); kind == "bond" || kind == "bridge" || kind == "ifb" {
			continue
		}
		own := c.findCountingRule(newCounterSource(device.Link))
		if isFirst {
			rule, isFirst = own, false
		}
		rule = rule.intersect(own)
	}
	rule.HasWholeTSO = rule.HasWholeTSO && !hasSplittingQueue
	return rule
}
