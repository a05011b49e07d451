package ebpf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// topology is the devices of the network namespace at one time, by index, as one direction passes them.
type topology struct {
	direction traffic.Direction
	links     map[int]netlink.Link
	// lowerIndexes holds the members and the parent of each device.
	lowerIndexes map[int][]int
	// rootQueues holds the statistics of each device's root qdisc, which include those of its
	// children. readQueues fills it.
	rootQueues map[int]netlink.GnetStatsQueue
	// hasSplittingQueue is set for a device with a qdisc that can split offloaded buffers. readQueues fills it.
	hasSplittingQueue map[int]bool
	// redirectTargets holds the IFB devices that the egress filters of a device redirect to, each of
	// which returns the packet to that device. listStack fills it.
	redirectTargets map[int][]int
	// Without hasIFB no filter has such a target, so none is read.
	hasIFB bool
}

// retryDump repeats a netlink dump while changes interrupt it, and accepts the last result regardless.
func retryDump[T any](dump func() (T, error)) (result T, err error) {
	const maxAttemptCount = 3
	for range maxAttemptCount {
		if result, err = dump(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			return result, err
		}
	}
	return result, nil
}

func readTopology(cache *linkCache, direction traffic.Direction) (*topology, error) {
	links, err := cache.list()
	if err != nil {
		return nil, err
	}
	t := &topology{
		direction: direction, links: map[int]netlink.Link{}, lowerIndexes: map[int][]int{},
		rootQueues: map[int]netlink.GnetStatsQueue{}, hasSplittingQueue: map[int]bool{}, redirectTargets: map[int][]int{},
	}
	for _, link := range links {
		attributes := link.Attrs()
		t.links[attributes.Index] = link
		t.hasIFB = t.hasIFB || link.Type() == "ifb"
		t.lowerIndexes[attributes.MasterIndex] = append(t.lowerIndexes[attributes.MasterIndex], attributes.Index)
		// The parent of a veth or netkit device is its peer, which carries other packets in each direction.
		if attributes.ParentIndex != 0 && attributes.NetNsID < 0 && link.Type() != "veth" && link.Type() != "netkit" {
			t.lowerIndexes[attributes.Index] = append(t.lowerIndexes[attributes.Index], attributes.ParentIndex)
		}
	}
	return t, nil
}

// readQueues fills rootQueues and hasSplittingQueue, on egress, for the stacks of the given interfaces.
func (t *topology) readQueues(socket *querySocket, interfaceIndexes []int) error {
	if t.direction == traffic.Ingress {
		return nil
	}
	var indexes []int
	for _, index := range interfaceIndexes {
		for _, device := range t.listStack(index) {
			indexes = append(indexes, device.Attrs().Index)
		}
	}
	request := new(nl.TcMsg)
	if len(indexes) == 1 {
		request.Ifindex = int32(indexes[0]) // A kernel that ignores this lists every device.
	}
	_, err := retryDump(func() (any, error) {
		return nil, socket.dumpMessages(unix.RTM_GETQDISC, request, func(message []byte) {
			if len(message) >= nl.SizeofTcMsg && slices.Contains(indexes, int(nl.DeserializeTcMsg(message).Ifindex)) {
				t.addQueue(nl.DeserializeTcMsg(message), message[nl.SizeofTcMsg:])
			}
		})
	})
	if err != nil {
		return fmt.Errorf("list qdiscs: %w", err)
	}
	return nil
}

func (t *topology) addQueue(header *nl.TcMsg, attributes []byte) {
	kind := unix.ByteSliceToString(findAttribute(attributes, nl.TCA_KIND))
	if slices.Contains([]string{"cake", "dualpi2", "netem", "taprio", "tbf"}, kind) {
		t.hasSplittingQueue[int(header.Ifindex)] = true
	}
	// This is the start of struct gnet_stats_queue.
	if queue := findAttribute(attributes, nl.TCA_STATS2, nl.TCA_STATS_QUEUE); header.Parent == netlink.HANDLE_ROOT && len(queue) >= 12 {
		t.rootQueues[int(header.Ifindex)] = netlink.GnetStatsQueue{
			Qlen: binary.NativeEndian.Uint32(queue), Backlog: binary.NativeEndian.Uint32(queue[4:]), Drops: binary.NativeEndian.Uint32(queue[8:]),
		}
	}
}

// stackedDevice is a device that carries the packets of a captured interface.
type stackedDevice struct {
	netlink.Link
	// upper is the device through which it does, or nil for the interface itself.
	upper *stackedDevice
}

// listStack returns the interface with the given index, then each device that carries its packets
// after its upper one. It is empty if the interface is absent.
func (t *topology) listStack(index int) (stack []*stackedDevice) {
	isListed := map[int]bool{}
	var add func(index int, upper *stackedDevice)
	add = func(index int, upper *stackedDevice) {
		if t.links[index] == nil || isListed[index] {
			return
		}
		isListed[index] = true
		device := &stackedDevice{t.links[index], upper}
		stack = append(stack, device)
		for _, lower := range slices.Concat(t.findRedirectTargets(device.Link), t.lowerIndexes[index], findUnderlays(device.Link)) {
			add(lower, device)
		}
	}
	add(index, nil)
	return stack
}

// findRedirectTargets omits the filters that it cannot read. The audit reports their packets as an excess.
func (t *topology) findRedirectTargets(link netlink.Link) []int {
	targets, isKnown := t.redirectTargets[link.Attrs().Index]
	if isKnown || t.direction == traffic.Ingress || !t.hasIFB {
		return targets
	}
	// HANDLE_NONE selects the root qdisc.
	for _, parent := range []uint32{netlink.HANDLE_MIN_EGRESS, netlink.HANDLE_NONE} {
		filters, _ := retryDump(func() ([]netlink.Filter, error) { return netlink.FilterList(link, parent) })
		for _, filter := range filters {
			for _, action := range listActions(filter) {
				redirect, isMirred := action.(*netlink.MirredAction)
				if !isMirred || redirect.MirredAction != netlink.TCA_EGRESS_REDIR || slices.Contains(targets, redirect.Ifindex) {
					continue
				}
				if target := t.links[redirect.Ifindex]; target != nil && target.Type() == "ifb" {
					targets = append(targets, redirect.Ifindex)
				}
			}
		}
	}
	t.redirectTargets[link.Attrs().Index] = targets
	return targets
}

func listActions(filter netlink.Filter) []netlink.Action {
	switch filter := filter.(type) {
	case *netlink.U32:
		return filter.Actions
	case *netlink.MatchAll:
		return filter.Actions
	case *netlink.Flower:
		return filter.Actions
	case *netlink.FwFilter:
		return filter.Actions
	}
	return nil
}
