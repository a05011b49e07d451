package ebpf

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// counterSource states which of the kernel's interface counters a program is compared with.
type counterSource struct {
	index int
	// name is the interface's primary name.
	name string
	// kind is "loopback", or else the link type of rtnetlink, which is "device" for hardware.
	kind string
}

func newCounterSource(link netlink.Link) counterSource {
	source := counterSource{index: link.Attrs().Index, name: link.Attrs().Name, kind: link.Type()}
	if link.Attrs().Flags&net.FlagLoopback != 0 {
		source.kind = "loopback"
	}
	return source
}

func findCounterSource(interfaceIndex uint32) (counterSource, error) {
	link, err := netlink.LinkByIndex(int(interfaceIndex))
	if err != nil {
		return counterSource{}, fmt.Errorf("%w: query interface %d: %w", ErrInterface, interfaceIndex, err)
	}
	return newCounterSource(link), nil
}

// isSoftware reports whether the kernel is known to update the counters for each buffer.
func (s counterSource) isSoftware() bool {
	return slices.Contains([]string{"loopback", "veth", "netkit", "tuntap", "vlan", "macvlan", "vxlan"}, s.kind)
}

// selectDelay returns the longest that the counters can be out of date.
func (s counterSource) selectDelay() time.Duration {
	if s.isSoftware() {
		return 0
	}
	return hardwareCounterDelay
}

// readProgram returns a reading without the interface's part.
func (c *Capture) readProgram(a *attachment) reading {
	sums := a.readCounters()
	return reading{
		Time: c.now(), Segments: sums.Segments, Buffers: sums.Buffers, MaxSegmentCount: sums.MaxSegmentCount,
		Added: sums.Added, Dropped: sums.Dropped, Oversized: sums.Oversized,
	}
}

// recordBoundaryReadings adds the readings at which finishAudit ends an interval. If the edge has missed its
// reading just before the boundary, it makes up for that: the margins grow with the age of the settled reading.
func (c *Capture) recordBoundaryReadings() {
	c.recordReadings(true)
	if slices.ContainsFunc(c.attachments, func(a *attachment) bool { return a.Audit.lacksRecentReading(a.source.selectDelay()) }) {
		time.Sleep(queueDelay)
		c.recordReadings(true)
	}
}

// recordReadings adds a reading to the audit of each attachment. isBoundary is set if finishAudit follows.
func (c *Capture) recordReadings(isBoundary bool) {
	// The queues are read first, so a packet that leaves one meanwhile is not taken for a drop.
	var stacks []*stackReading
	var stackError error
	if isBoundary || slices.ContainsFunc(c.attachments, func(a *attachment) bool { return a.Audit.Start == nil }) {
		stacks, stackError = c.inspectStacks()
	}
	readings := make([]reading, len(c.attachments))
	for i, a := range c.attachments {
		readings[i] = c.readProgram(a)
	}
	for i, stack := range stacks {
		readings[i].Stack = stack
	}
	readError := cmp.Or(stackError, c.netDev.read(c.listCounterNames()...))
	for i, a := range c.attachments {
		// WireGuard's counters include handshakes and keepalives. checkLink marks the epochs of a detached program.
		if a.source.kind == "wireguard" || a.link == nil {
			a.Audit = audit{}
			continue
		}
		if readError != nil && !isBoundary {
			continue // The counters are cumulative, so the next reading includes this one.
		}
		err := readError
		if err == nil {
			err = c.readInterface(a, &readings[i])
		}
		if err != nil {
			c.counterWarning.Do(func() {
				a.logger.Warn("cannot compare the interface's counters; the open epochs are missing", "error", err)
			})
			c.markMissing(time.Time{}, traffic.ReasonDeadInput)
			a.Audit = audit{}
			continue
		}
		later := a.readCounters()
		readings[i].LaterBuffers, readings[i].LaterAdded = later.Buffers, later.Added
		a.Audit.record(readings[i], a.source.selectDelay())
	}
}

// listCounterNames returns the devices whose counters readInterface needs, or nil if that may be any.
func (c *Capture) listCounterNames() (names []string) {
	for _, a := range c.attachments {
		if a.source.kind == "bridge" {
			return nil
		}
		names = append(names, a.source.name)
	}
	return names
}

// readInterface sets Interface and RemovedPortCount of current, from the last content of netDev.
func (c *Capture) readInterface(a *attachment, current *reading) (err error) {
	if a.source.kind != "bridge" {
		current.Interface, err = a.accumulateCounters(&c.netDev)
		return err
	}
	links, err := c.linkCache.list()
	if c.linkCache.hasOverflowed {
		c.linkCache.hasOverflowed = false
		a.logger.Warn("too many interfaces have changed at once; the last packets of the bridge's deleted ports are unknown")
		c.markMissing(time.Time{}, traffic.ReasonDeadInput)
	}
	if err != nil {
		return err
	}
	current.Interface, err = a.accumulatePorts(&c.netDev, links, &c.linkCache)
	current.RemovedPortCount = c.linkCache.countRemovedPorts(a.source.index)
	return err
}

// inspectStacks returns the stackReading of each attachment. It also tells the programs which packets
// pass them twice, and marks the open epochs if one interface has come to carry another's packets.
func (c *Capture) inspectStacks() ([]*stackReading, error) {
	if c.direction == traffic.Ingress {
		c.detectIPsec()
		if first := c.attachments[0]; len(c.attachments) == 1 && first.source.kind != "bond" && first.source.kind != "bridge" {
			return []*stackReading{{Counting: c.findCountingRule(first.source)}}, nil // No other device affects its counters.
		}
	}
	devices, err := readTopology(&c.linkCache, c.direction)
	if err != nil {
		return nil, err
	}
	if err := devices.readQueues(&c.linkQueries, c.listIndexes()); err != nil {
		return nil, err
	}
	if err := devices.checkOverlap(c.listIndexes(), c.config.HasDistinctInterfaces); err != nil {
		c.overlapWarning.Do(func() {
			c.logger.Error("epochs are missing while two of the interfaces may count the same packets", "error", err)
		})
		// They may stay stacked for a part of the epoch that is open now.
		c.markMissing(time.Time{}, traffic.ReasonDeadInput)
	}
	stacks := make([]*stackReading, len(c.attachments))
	for i, a := range c.attachments {
		if stacks[i], err = devices.readStack(a.source.index); err != nil {
			return nil, err
		}
		stacks[i].Counting = c.findStackRule(devices, a.source.index)
		var redirectIndexes [maxRedirectCount]uint32
		targets := devices.redirectTargets[a.source.index]
		for position, index := range targets[:min(len(targets), maxRedirectCount)] {
			redirectIndexes[position] = uint32(index)
		}
		a.program.settings.RedirectIndexes = redirectIndexes
		a.xdpIndexes = devices.listXDPIndexes(a.source.index)
	}
	return stacks, nil
}

// detectIPsec makes the programs look for decrypted packets once the host has an IPsec policy.
// Until then they save that work, and the audit reports the copies.
func (c *Capture) detectIPsec() {
	if c.isIPsecUnsupported || c.attachments[0].program.settings.HasIPsec != 0 {
		return
	}
	firstPolicy, err := c.policyQueries.query(nl.XFRM_MSG_GETPOLICY, unix.NLM_F_DUMP, nl.NewIfInfomsg(unix.AF_UNSPEC))
	c.isIPsecUnsupported = errors.Is(err, unix.EPROTONOSUPPORT)
	if firstPolicy != nil {
		for _, a := range c.attachments {
			a.program.settings.HasIPsec = 1
		}
	}
}

// errCounterReset means that the packets between the last reading and a driver's reset of its counters are unknown.
var errCounterReset = errors.New("the packet counter has decreased")

// accumulateCounters returns the interface's traffic since the start of the audit.
func (a *attachment) accumulateCounters(statistics *netDevFile) (total volume, err error) {
	previous, isKnown := a.InterfaceCounters[a.source.name]
	current, isListed := statistics.findCounters(a.source.name, a.direction)
	if !isListed {
		var source counterSource
		if current, source, err = a.queryCounters(a.source.index); err != nil {
			return volume{}, err
		}
		a.source = source
	}
	a.InterfaceCounters = map[string]volume{a.source.name: current}
	if total = a.Audit.getInterfaceTotal(); !isKnown || len(a.Audit.History) == 0 {
		return total, nil
	}
	if current.Packets < previous.Packets {
		return volume{}, errCounterReset
	}
	return total.add(current.subtract(previous)), nil
}

// queryCounters asks rtnetlink for a device that /proc/net/dev lacks, as it does after a rename.
func (a *attachment) queryCounters(index int) (volume, counterSource, error) {
	link, err := netlink.LinkByIndex(index)
	if err != nil {
		return volume{}, counterSource{}, fmt.Errorf("read the statistics of interface %d: %w", index, err)
	}
	counters := cmp.Or(link.Attrs().Statistics, new(netlink.LinkStatistics))
	return directedVolumes{
		traffic.Ingress: {int64(counters.RxPackets), int64(counters.RxBytes)},
		traffic.Egress:  {int64(counters.TxPackets), int64(counters.TxBytes)},
	}[a.direction], newCounterSource(link), nil
}

// isLinkNotFound reports whether err is the result of a query for a deleted device.
func isLinkNotFound(err error) bool {
	return errors.As(err, new(netlink.LinkNotFoundError)) || errors.Is(err, unix.ENODEV)
}

// reportOversized adds the offloaded buffers that XDP has dropped since the last call to the loss of the open epochs up to now.
func (c *Capture) reportOversized(a *attachment) {
	total := a.readCounters().Oversized
	dropped := total.subtract(a.ReportedOversized)
	a.ReportedOversized = total
	c.visitEpochs(time.Time{}, c.now().Add(-traffic.ClockTolerance), func(state *epochState) { state.UnseenCount += uint64(dropped.boundSegments()) })
}

// finishAudit ends the audited interval of an attachment at its last reading, and marks
// the open epochs of that interval with any difference. All readings were taken by readAt.
func (c *Capture) finishAudit(a *attachment, readAt time.Time) {
	compared, isEnded := a.Audit.endInterval(a.source.selectDelay(), int64(a.device.maxPacketBytes), a.direction)
	if !isEnded {
		return
	}
	start, end := compared.start, compared.end
	unseenCount, excess := a.Audit.findDifferences(compared, func() reading {
		waitStart := time.Now()
		c.sleep(readAt.Add(queueDelay).Sub(waitStart)) // Received packets may still be on their way to the program.
		later := c.readProgram(a)
		if time.Since(waitStart) > maxSettledAge {
			return end.Current // The traffic during a stall would hide the difference.
		}
		return later
	})
	hiddenCount := compared.boundHidden()
	// Late counters differ by seconds of traffic in a healthy epoch.
	if !a.Audit.HasLateCounters {
		hiddenCount = max(hiddenCount, compared.boundBurst())
	}
	if unseenCount == 0 && hiddenCount > 0 {
		// The program may have been attached for the earlier part of the interval only.
		hadConsumer := a.HasEarlierConsumer
		if a.HasEarlierConsumer = a.hasEarlierConsumer(); hadConsumer || a.HasEarlierConsumer || end.Current.Stack.CountsFloodedCopies {
			c.visitEpochs(start.Current.Time, end.Current.Time.Add(-traffic.ClockTolerance), func(state *epochState) { state.HiddenCount += uint64(hiddenCount) })
		}
	}
	if unseenCount == 0 && excess.Packets == 0 {
		return
	}
	excess.Bytes += excess.Packets * int64(a.consumer.tagBytes.Load())
	c.differenceWarning.Do(func() {
		a.logger.Warn("the interface's counters differ from the eBPF program's; see docs/inputs.md#interface-counters",
			"kind", a.source.kind, "direction", a.direction, "unseen_packets", unseenCount, "excess_packets", excess.Packets)
	})
	// The interval ends just after a boundary, unless the process was stalled or restarted.
	c.visitEpochs(start.Current.Time, end.Current.Time.Add(-traffic.ClockTolerance), func(state *epochState) {
		state.UnseenCount += uint64(unseenCount)
		state.Excess = state.Excess.add(excess)
	})
	if unseenCount > 0 && a.isPreceded() {
		a.logger.Warn("another TCX program runs first; attaching before it")
		a.VerifiedAt = c.now()
		a.detach(a.VerifiedAt)
		c.checkLink(a)
	}
}
