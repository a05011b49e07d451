package ebpf

import "github.com/vishvananda/netlink"

// linkCounters holds the counters of one device of the network namespace, at a reading of a bridge.
type linkCounters struct {
	Counted volume
	IsPort  bool
	// HasFallen is set if the last change of Counted was a decrease, as for a veth whose deletion is under way.
	HasFallen bool
}

// accumulatePorts is accumulateCounters for a bridge. Its own counters omit what it forwards, as its program does,
// so it is compared with its ports. A device that has joined or left since the last reading counts for all
// of that time, and a new one from its initial counters. links is the last result of cache.list.
// It fails if statistics lacks a port.
func (a *attachment) accumulatePorts(statistics *netDevFile, links []netlink.Link, cache *linkCache) (total volume, _ bool) {
	total = a.Audit.getInterfaceTotal()
	departures := cache.takeDepartures(bridgeDirection{a.source.index, a.direction})
	previous, current := a.LinkCounters, make(map[int]linkCounters, len(links))
	if a.LinkCounters = nil; previous == nil {
		a.Audit.Start = nil // The handover of an earlier release has an interval, and no such counters.
	}
	for _, link := range links {
		attributes := link.Attrs()
		counted, isListed := statistics.findCounters(attributes.Name, a.direction)
		isPort := attributes.MasterIndex == a.source.index
		last, isKnown := previous[attributes.Index]
		if !isKnown {
			last.Counted = cache.initialCounters[attributes.Index][a.direction].limit(counted)
		}
		if isPort && !isListed {
			return volume{}, false
		}
		_, hasLeft := departures[attributes.Index]
		if delete(departures, attributes.Index); previous != nil && isListed && (isPort || last.IsPort || hasLeft) {
			total = total.add(a.Audit.measureGrowth(last.Counted, counted))
		}
		if isListed {
			current[attributes.Index] = linkCounters{counted, isPort, counted.Packets < last.Counted.Packets || last.HasFallen && counted == last.Counted}
		}
	}
	for index, deleted := range departures {
		last, isKnown := previous[index]
		if !isKnown {
			last.Counted = deleted.initial
		}
		if previous != nil && !last.HasFallen && deleted.final.Packets > last.Counted.Packets {
			total = total.add(deleted.final.subtract(last.Counted))
		}
	}
	a.LinkCounters = current
	return total, true
}
