package ebpf

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// warningInterval is the least time between two equal warnings.
	warningInterval = 10 * time.Minute
)

// Capture is the meter.Input of one direction of one or more interfaces. The kernel
// switches epochs by its own clock, using rates that Schedule stored in advance.
type Capture struct {
	*environment
	direction   traffic.Direction
	meter       *meter.Meter
	samples     *samples.Memory
	attachments []*attachment
	// epochs is indexed like kernelSettings.Schedules.
	epochs      [openEpochCount]epochState
	packetCount uint64
	dropMap     dropMap
	// resumedEpoch is set from Open until Resume, and suspendedEpoch from Suspend. Each is
	// the first epoch of a handover.
	resumedEpoch, suspendedEpoch *traffic.Epoch

	// loadLimit is the last argument of WatchLoad, or nil.
	loadLimit atomic.Pointer[meter.LoadLimit]

	// isIPsecUnsupported is set once the kernel has refused to list IPsec policies.
	isIPsecUnsupported bool

	counterWarning, differenceWarning, overlapWarning, driverWarning, portWarning rate.Sometimes
}

// epochState is handed to the next process.
type epochState struct {
	Epoch traffic.Epoch
	// IsOpen is set from Schedule until Collect.
	IsOpen      bool
	Probability float64
	Missing     traffic.Reason
	// UnseenCount is the packets that the interfaces counted and the programs did not.
	UnseenCount uint64
	// HiddenCount bounds the unseen packets that packets in flight, or the segments of offloaded buffers, may hide. It is no loss.
	HiddenCount uint64
	// Excess bounds the traffic that the programs counted and that was not on the wire.
	Excess volume
	// EarlierPart holds the samples that earlier processes recorded, or is nil.
	EarlierPart *meter.Measurement
	// EarlierSamples has those samples for pulls and sample rows, or is nil. A build that lacks it still resumes the epoch.
	EarlierSamples *samples.Part `handover:"-"`
}

// open attaches a program to each interface, or takes over those in c.pins.
func (c *Capture) open() error {
	c.counterWarning.Interval = warningInterval
	c.differenceWarning.Interval = warningInterval
	c.overlapWarning.Interval = warningInterval
	c.portWarning.Interval = warningInterval
	c.driverWarning.Interval = warningInterval
	c.dropMap.warning.Interval = warningInterval
	if err := c.findInterfaces(); err != nil {
		return err
	}
	if err := c.takeDropMaps(); err != nil {
		return err
	}
	if !c.takeHandover() {
		if err := c.attachPrograms(); err != nil {
			return err
		}
	}
	for _, a := range c.attachments {
		c.checkDriverDrops(a, 0)
	}
	if err := c.checkDropMap(); err != nil {
		return err
	}
	return c.migrateCounters()
}

func (c *Capture) findInterfaces() error {
	for _, name := range c.config.listInterfaces() {
		found, err := readDevice(c.socket, name)
		if err != nil {
			return err
		}
		c.attachments = append(c.attachments, &attachment{
			name:      name,
			direction: c.direction,
			logger:    c.logger.With("interface", name),
			device:    found,
		})
	}
	devices, err := readTopology(&c.linkCache, c.direction)
	if err != nil {
		return err
	}
	for _, a := range c.attachments {
		a.xdpIndexes = devices.listXDPIndexes(int(a.device.index))
	}
	return devices.checkOverlap(c.listIndexes(), c.config.HasDistinctInterfaces)
}

// listIndexes returns the interface index of each attachment.
func (c *Capture) listIndexes() (indexes []int) {
	for _, a := range c.attachments {
		indexes = append(indexes, int(a.device.index))
	}
	return indexes
}

func (c *Capture) attachPrograms() error {
	c.meter = meter.New(0)
	for _, a := range c.attachments {
		if err := a.load(c.config, nil, c.meter.NewWorker()); err != nil {
			return err
		}
	}
	// The programs need its settings from their first packet.
	if _, err := c.inspectStacks(); err != nil {
		return err
	}
	for _, a := range c.attachments {
		if err := a.initialize(c.now); err != nil {
			return err
		}
		a.consumer.start(c.notifyLoad)
	}
	return nil
}

// Collect implements meter.Input.
func (c *Capture) Collect(epoch traffic.Epoch) meter.Measurement {
	time.Sleep(min(meter.SettleDelay, epoch.End().Add(meter.SettleDelay).Sub(c.now())))
	c.checkHealth()
	c.recordBoundaryReadings()
	readAt := time.Now()
	_ = c.checkDropMap() // A bond may have other members now. The next checkHealth logs an error.
	for _, a := range c.attachments {
		c.checkDriverDrops(a, traffic.ClockTolerance)
		c.reportOversized(a)
		c.reportDeletedPorts(a)
		c.finishAudit(a, readAt)
		a.consumer.drain()
	}
	index := computeEpochIndex(epoch)
	state := &c.epochs[index]
	if !state.IsOpen || state.Epoch != epoch {
		return c.meter.Collect(epoch)
	}
	measurement := c.collectSamples(state)
	// The counters are read last, so they include every sample that the meter holds.
	var sampledCount uint64
	for _, a := range c.attachments {
		sums, tagBytes := a.readCounters(), a.consumer.tagBytes.Load()
		for i, sum := range sums.Epochs[:openEpochCount] {
			baseline := &a.Baselines[i]
			switch {
			case i == int(index):
				a.lastEpochPackets = sum.Packets - baseline.Packets
				byteCount := sum.Bytes - baseline.Bytes + tagBytes*a.lastEpochPackets
				measurement.PacketCount += a.lastEpochPackets
				measurement.ByteCount += byteCount
				measurement.Interfaces = measurement.Interfaces.Add(traffic.InterfaceTotal{Name: a.consumer.worker.Interface, PacketCount: a.lastEpochPackets, ByteCount: byteCount})
				sampledCount += sum.Samples - baseline.Samples
			case !c.epochs[i].IsOpen:
				// A collected epoch keeps its schedule, and gains packets if the clock steps back
				// across the boundary, or if a CPU stalls inside the program.
				measurement.LostPackets += sum.Packets - baseline.Packets
			default:
				continue
			}
			*baseline = sum
		}
		measurement.MaxPacketBytes = max(measurement.MaxPacketBytes, a.device.maxPacketBytes+uint32(tagBytes))
	}
	measurement.LostPackets += state.UnseenCount + state.HiddenCount
	measurement.AmbiguousPackets += state.HiddenCount
	measurement.ExcessPackets, measurement.ExcessBytes = uint64(state.Excess.Packets), uint64(state.Excess.Bytes)
	measurement.LostSamples += sampledCount - min(sampledCount, measurement.SampledCount)
	if state.Missing != "" {
		measurement.Missing = state.Missing
		measurement.Tables = nil
	}
	*state = epochState{}
	return measurement
}

// collectSamples closes an open epoch in the meter. The result lacks the kernel's totals.
func (c *Capture) collectSamples(state *epochState) meter.Measurement {
	measurement := c.meter.Collect(state.Epoch)
	if state.EarlierPart != nil {
		measurement.AddEarlierPart(*state.EarlierPart)
		c.samples.ImportPart(state.Epoch, state.EarlierSamples, rand.Uint64())
	}
	return measurement
}

// PacketCount implements meter.Input. After a handover it includes the earlier processes' packets.
// It also records the queued samples, if the last LoadLimit asks for that.
func (c *Capture) PacketCount() uint64 {
	var packetCount uint64
	var isReadingDue bool
	limit := c.loadLimit.Load()
	for _, a := range c.attachments {
		if limit != nil && limit.NeedsSamples {
			a.consumer.drain()
		}
		packetCount += uint64(a.readCounters().Segments.Packets)
		isReadingDue = isReadingDue || a.Audit.isReadingDue(c.now())
	}
	if isReadingDue {
		c.recordReadings(false)
	}
	// While a single program counts packets, the check in Collect is soon enough.
	if packetCount == c.packetCount || len(c.attachments) > 1 || c.config.XDPDropMap != "" {
		c.checkHealth()
	}
	c.packetCount = max(c.packetCount, packetCount)
	return c.packetCount
}

// Close implements meter.Input. It detaches the programs, unless it hands them over after Suspend.
func (c *Capture) Close() (err error) {
	if c.suspendedEpoch != nil {
		err = c.storeHandover()
	}
	for _, a := range c.attachments {
		if c.suspendedEpoch == nil {
			err = errors.Join(err, c.dropMap.removeProgram(a))
		}
		err = errors.Join(err, a.close())
	}
	return errors.Join(err, c.dropMap.close())
}
