package ebpf

import (
	"fmt"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// linkCounters holds the counters of one device of the network namespace, at a reading of a bridge.
type linkCounters struct {
	Counted volume
	IsPort  bool
	// BeforeDecrease is the previous value of Counted if its last change was a decrease, as for a veth whose deletion is under way.
	BeforeDecrease volume
}

// accumulatePorts is accumulateCounters for a bridge. Its own counters omit what it forwards, as its program does,
// so it is compared with its ports. A device that has joined or left since the last reading counts for all
// of that time, and a new one from its initial counters. links is the last result of cache.list.
func (a *attachment) accumulatePorts(statistics *netDevFile, links []netlink.Link, cache *linkCache) (total volume, err error) {
	total = a.Audit.getInterfaceTotal()
	bridge := bridgeDirection{a.source.index, a.direction}
	departures := cache.takeDepartures(bridge)
	if a.direction == traffic.Ingress {
		a.boundDeletedPorts(statistics, links, departures)
	}
	previous, current := a.LinkCounters, make(map[int]linkCounters, len(links))
	if a.LinkCounters = nil; previous == nil {
		a.Audit.Start = nil // The handover of an earlier release has an interval, and no such counters.
	}
	for _, link := range links {
		attributes := link.Attrs()
		isPort := attributes.MasterIndex == a.source.index
		last, isKnown := previous[attributes.Index]
		_, hasLeft := departures[attributes.Index]
		isCounted := isPort || last.IsPort || hasLeft
		counted, isListed := statistics.findCounters(attributes.Name, a.direction)
		if !isListed && (isKnown && isCounted || previous == nil) {
			if counted, _, err = a.queryCounters(attributes.Index); err != nil && !isLinkNotFound(err) {
				return volume{}, err
			}
			isListed = err == nil
		}
		switch {
		case !isKnown && !isListed:
			continue // A device that is newer than statistics counts from its initial counters at the next reading.
		case !isKnown:
			last.Counted = cache.initialCounters[attributes.Index][a.direction].limit(counted)
		case !isListed:
			counted = last.Counted
		}
		hasDecreased := counted.Packets < last.Counted.Packets
		switch {
		case !isCounted || previous == nil:
		case hasDecreased && link.Type() != "veth":
			return volume{}, fmt.Errorf("port %q: %w", attributes.Name, errCounterReset)
		case hasDecreased || !isListed:
			cache.recordPendingDeletion(bridge, attributes.Index)
		default:
			total = total.add(counted.subtract(last.Counted))
		}
		next := linkCounters{Counted: counted, IsPort: isPort}
		if hasDecreased {
			next.BeforeDecrease = last.Counted
		} else if counted == last.Counted {
			next.BeforeDecrease = last.BeforeDecrease
		}
		current[attributes.Index] = next
	}
	for index, deleted := range departures {
		last, isKnown := current[index]
		if !isKnown {
			last, isKnown = previous[index]
		}
		if !isKnown {
			last.Counted = deleted.initial
		}
		if last.BeforeDecrease.Packets > 0 {
			last.Counted = last.BeforeDecrease
		}
		if previous != nil && deleted.final.Packets > last.Counted.Packets {
			total = total.add(deleted.final.subtract(last.Counted))
		}
	}
	a.LinkCounters = current
	return total, nil
}

// boundDeletedPorts adds to a.DeletedPortBound if a veth's last received packets are unknown. Those that the bridge has
// forwarded are among the packets that its ports have sent. The bound starts at the reading before the last, since
// the last may have seen the deletion under way.
func (a *attachment) boundDeletedPorts(statistics *netDevFile, links []netlink.Link, departures map[int]departure) {
	sent, isUnaccounted := map[int]volume{}, false
	for index, port := range departures {
		sent[index] = port.sent
		isUnaccounted = isUnaccounted || port.isUnaccounted
	}
	for _, link := range links {
		attributes := link.Attrs()
		if _, hasLeft := departures[attributes.Index]; hasLeft || attributes.MasterIndex == a.source.index {
			if counted, isListed := statistics.findCounters(attributes.Name, traffic.Egress); isListed {
				sent[attributes.Index] = counted
			}
		}
	}
	if isUnaccounted {
		baseline := a.PortsSent[0]
		if baseline == nil {
			baseline = a.PortsSent[1]
		}
		var growth volume
		for index, counted := range sent {
			growth = growth.add(counted.subtract(baseline[index].limit(counted)))
		}
		a.DeletedPortBound += max(growth.boundSegments(), 1)
	}
	a.PortsSent = [2]map[int]volume{a.PortsSent[1], sent}
}

// reportDeletedPorts adds a.DeletedPortBound to the loss of the open epochs up to now.
func (c *Capture) reportDeletedPorts(a *attachment) {
	if a.DeletedPortBound == 0 {
		return
	}
	c.portWarning.Do(func() {
		a.logger.Warn("the last packets of a deleted veth port are unknown, and are loss; to avoid that, capture the host's uplink instead of the bridge")
	})
	c.visitEpochs(time.Time{}, c.now().Add(-traffic.ClockTolerance), func(state *epochState) { state.UnseenCount += uint64(a.DeletedPortBound) })
	a.DeletedPortBound = 0
}
