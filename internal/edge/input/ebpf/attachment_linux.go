package ebpf

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/vishvananda/netlink"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// The program wakes the consumer only once 1 / wakeupFillDivisor of the ring is in use. A quiet
	// edge therefore counts a whole epoch's samples at the boundary, with its tables in the cache.
	wakeupFillDivisor = 8
	// wakeupsPerRing is the mean number of times, in one ring's worth of samples, that the program
	// checks that. The probability that the ring fills without a wake-up is below 1e-18.
	wakeupsPerRing = 64
)

// attachment counts one direction of one interface, with a program and maps of its own.
type attachment struct {
	name      string
	direction traffic.Direction
	logger    *slog.Logger
	device    device
	program   *program
	consumer  *consumer
	// link is nil while the interface is absent.
	link          link.Link
	reattachAt    time.Time
	reattachDelay time.Duration
	source        counterSource
	// lastEpochPackets is the packets of the last collected epoch.
	lastEpochPackets uint64
	// xdpIndexes holds the devices on which an XDP program gets the interface's packets.
	xdpIndexes []uint32
	// hasOwnDropProgram is set once this process has installed the program of DropEntries.
	hasOwnDropProgram bool
	// migration is nil except between Open and Resume, after a handover that needs one.
	migration *migration
	attachmentState
}

// attachmentState is the part of an attachment that is handed to the next process.
type attachmentState struct {
	// Baselines holds the kernel's counters when each epoch was opened or, after that, collected.
	Baselines [openEpochCount]counters
	// VerifiedAt is the last time at which the link was known to be in effect.
	VerifiedAt time.Time
	Audit      audit
	// InterfaceCounters holds the interface's last counters under its name. A bridge has LinkCounters instead, by index.
	InterfaceCounters map[string]volume
	LinkCounters      map[int]linkCounters
	DropEntries       dropEntries
	DriverDrops       driverDrops
	// ReportedOversized is the part of programCounters.Oversized that is in the loss of an epoch.
	ReportedOversized volume
	// HasEarlierConsumer is the last result of hasEarlierConsumer.
	HasEarlierConsumer bool
	// PortsSent has what each port of a bridge had sent at the last two readings on ingress, the older first.
	PortsSent [2]map[int]volume
	// DeletedPortBound is the most packets that deleted ports have received unseen since the last boundary.
	DeletedPortBound int64
	// MigratedCounters are the final counts of a release's maps that the program does not use.
	MigratedCounters programCounters
}

// load creates the program and its idle consumer. existingMaps is as in loadProgram.
func (a *attachment) load(config Config, existingMaps map[string]*ebpf.Map, worker *meter.Worker) (err error) {
	if a.source, err = findCounterSource(a.device.index); err != nil {
		return err
	}
	if a.program, err = loadProgram(cmp.Or(config.RingBytes, defaultRingBytes), existingMaps); err != nil {
		return err
	}
	worker.Interface = traffic.EscapeInterfaceName(a.name)
	if a.consumer, err = newConsumer(a.program, a.device.linkType, a.direction, worker); err != nil {
		return err
	}
	return a.updateTagBytes(a.device.index)
}

func (a *attachment) updateTagBytes(interfaceIndex uint32) error {
	tagBytes, err := measureHiddenTags(int(interfaceIndex), netlink.LinkByIndex)
	a.consumer.tagBytes.Store(tagBytes)
	return err
}

// initialize stores the settings of new maps, and attaches the program.
func (a *attachment) initialize(now func() time.Time) error {
	if a.device.linkType == packet.LinkEthernet {
		a.program.settings.HasEthernetHeader = 1
	}
	a.program.settings.WakeupMask = uint64(a.program.Samples.MaxEntries()/wakeupsPerRing - 1)
	a.program.settings.WakeupBytes = uint64(a.program.Samples.MaxEntries() / wakeupFillDivisor)
	a.program.setLoadLimit(meter.LoadLimit{})
	a.program.settings.TAIOffset = readTAIOffset(now)
	err := a.attach(a.device.index)
	a.VerifiedAt = now()
	return err
}

func (a *attachment) selectAttachType() ebpf.AttachType {
	if a.direction == traffic.Egress {
		return ebpf.AttachTCXEgress
	}
	return ebpf.AttachTCXIngress
}

// attach runs the program before the interface's other TCX programs, which might drop or
// redirect packets. Unless the link is pinned, the kernel removes it when the process ends.
func (a *attachment) attach(interfaceIndex uint32) (err error) {
	a.link, err = link.AttachTCX(link.TCXOptions{
		Interface: int(interfaceIndex),
		Program:   a.program.Sampler,
		Attach:    a.selectAttachType(),
		Anchor:    link.Head(),
	})
	if err != nil {
		return classifyError(fmt.Sprintf("attach eBPF program to %q", a.name), err)
	}
	return nil
}

// isAttached reports whether the link is still in effect on the interface with the given index.
func (a *attachment) isAttached(interfaceIndex uint32) bool {
	info, err := a.link.Info()
	return err == nil && info.TCX().Ifindex == interfaceIndex
}

// isPreceded reports whether another TCX program is known to run before this one.
func (a *attachment) isPreceded() bool {
	info, infoError := a.link.Info()
	chain, err := link.QueryPrograms(link.QueryOptions{Target: int(a.device.index), Attach: a.selectAttachType()})
	return infoError == nil && err == nil && len(chain.Programs) > 0 && chain.Programs[0].ID != info.Program
}

// hasEarlierConsumer reports whether a bridge, an XDP program or another TCX program can take packets before this one.
func (a *attachment) hasEarlierConsumer() bool {
	return a.source.kind == "bridge" || slices.ContainsFunc(a.xdpIndexes, mayRunXDP) || a.isPreceded()
}

// close releases whatever has been opened. It may be called again.
func (a *attachment) close() (err error) {
	err = a.closeMigration()
	if a.link != nil {
		err = errors.Join(err, a.link.Close())
	}
	if a.consumer != nil {
		err = errors.Join(err, a.consumer.close())
	}
	if a.program != nil {
		err = errors.Join(err, a.program.close())
	}
	a.link = nil
	a.consumer = nil
	a.program = nil
	return err
}
