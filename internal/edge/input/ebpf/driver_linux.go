package ebpf

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

var (
	// countingDrivers count a packet as received although their XDP program consumes it, so the audit reports it.
	countingDrivers = []string{"bnxt_en", "i40e", "ice", "igb", "igc", "ixgbe", "ixgbevf", "veth", "virtio_net"}
	// consumedStatistic matches the names of the other drivers' counters of such packets. Some are
	// sums of others, which only widens the bound.
	consumedStatistic = regexp.MustCompile(`(?i)xdp.*(drop|abort|redirect|tx)`)
	dropStatistic     = regexp.MustCompile(`(?i)xdp[_ ]?drop`)
)

// driverDrops is the state of an interface's XDP program, if that can consume packets that the interface's counters lack.
type driverDrops struct {
	IsAttached bool
	// Counts holds the sum of each device's consumedStatistic. It is nil if some device has none.
	Counts    deviceCounts
	CheckedAt time.Time
}

// checkDriverDrops accounts for such packets since its last call, unless the XDP program reports its
// drops through a dropMap. Their count is loss of the open epochs, and without a count those are missing.
// It leaves out an epoch that began less than tolerance ago.
func (c *Capture) checkDriverDrops(a *attachment, tolerance time.Duration) {
	if c.direction != traffic.Ingress || c.hasDropMapPath() || a.link == nil || a.source.isSoftware() && a.source.kind != "tuntap" {
		return
	}
	previous := a.DriverDrops
	current, err := c.readDriverDrops(a.xdpIndexes)
	if err != nil {
		c.driverWarning.Do(func() {
			a.logger.Error("epochs are missing while an XDP program can drop packets uncounted; set xdp_drop_map, see docs/inputs.md#xdp", "error", err)
		})
	}
	current.CheckedAt = c.now()
	a.DriverDrops = current
	if previous.CheckedAt.IsZero() || !previous.IsAttached && !current.IsAttached {
		return
	}
	c.visitEpochs(previous.CheckedAt, current.CheckedAt.Add(-tolerance), func(state *epochState) {
		if previous.Counts == nil || current.Counts == nil {
			state.Missing = traffic.ReasonDeadInput
		} else {
			state.UnseenCount += uint64(current.Counts.sumSince(previous.Counts))
		}
	})
}

// hasDriverProgram reports whether the device has an XDP program that is not generic. A generic one runs after the driver has counted the packet.
func (c *Capture) hasDriverProgram(index uint32) bool {
	mode, _ := c.linkQueries.readLinkAttribute(int(index), unix.IFLA_XDP, unix.IFLA_XDP_ATTACHED) // checkLink reports an absent interface.
	return len(mode) == 1 && mode[0] != nl.XDP_ATTACHED_NONE && mode[0] != nl.XDP_ATTACHED_SKB
}

// sumConsumedPackets sums a driver's consumedStatistic. The sum bounds nothing unless one of them counts drops.
func sumConsumedPackets(statistics map[string]int64) (packetCount int64, hasDropCount bool) {
	for name, count := range statistics {
		if consumedStatistic.MatchString(name) && !strings.Contains(name, "bytes") {
			packetCount += count
			hasDropCount = hasDropCount || dropStatistic.MatchString(name)
		}
	}
	return packetCount, hasDropCount
}

// readDriverDrops takes an attachment's xdpIndexes. Its error explains why the result has a program and no counts.
func (c *Capture) readDriverDrops(indexes []uint32) (driverDrops, error) {
	if !slices.ContainsFunc(indexes, c.hasDriverProgram) {
		return driverDrops{}, nil
	}
	names := map[int]string{}
	for _, index := range indexes {
		device, err := netlink.LinkByIndex(int(index))
		if err != nil {
			continue // checkLink reports an absent interface.
		}
		if device.Type() != "bond" {
			names[int(index)] = device.Attrs().Name
		}
	}
	counts := deviceCounts{}
	for index, name := range names {
		information, err := unix.IoctlGetEthtoolDrvinfo(c.socket, name)
		if err != nil {
			return driverDrops{IsAttached: true}, fmt.Errorf("query the driver of %q: %w", name, err)
		}
		driver := unix.ByteSliceToString(information.Driver[:])
		if slices.Contains(countingDrivers, driver) {
			continue
		}
		statistics, _ := readDriverStatistics(c.socket, name) // It fails for a driver without statistics.
		var hasDropCount bool
		if counts[index], hasDropCount = sumConsumedPackets(statistics); !hasDropCount {
			return driverDrops{IsAttached: true}, fmt.Errorf("the driver %s of %q is not known to count what XDP drops, and has no statistic of it", driver, name)
		}
	}
	if len(counts) == 0 {
		return driverDrops{}, nil
	}
	return driverDrops{IsAttached: true, Counts: counts}, nil
}
