package collector

import (
	"net/netip"
	"sync/atomic"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Packet holds the fields of a packet that the caller has parsed. A missing address or
// port is counted under the key "none".
type Packet struct {
	// An IPv4-mapped IPv6 address, as a dual-stack socket reports, counts as IPv4.
	Source, Destination netip.Addr
	// Length includes the Ethernet header and excludes the frame check sequence.
	Length          uint32
	DestinationPort uint16
	HasPort         bool
	// Customer, unless empty, replaces the customer that the map gives to the destination. It is
	// a name exactly as `sketchmon customers export` prints it. Any other name counts as "none",
	// and makes the edge degraded in that epoch.
	Customer string

	// The fields below are read if Config.HasTransportFields is set. SourcePort needs HasPort.
	// An egress worker always reads it, since it is the service's port.
	SourcePort uint16
	// Protocol is the IP protocol number. If it is TCP, TCPFlags is the header's flag octet.
	// The customer map always reads it: where it decides the customer, 0 counts as none and raises upper bounds.
	Protocol, TCPFlags uint8
	// TTL is the time to live of IPv4, or the hop limit of IPv6. It is read if Config.HasTTL is set.
	TTL uint8
}

// Worker counts the packets of one goroutine, in the epoch of each call. Its methods
// wait for no lock, and allocate only to grow the tables of alert rules. A Worker is not safe for concurrent use.
//
// Each Worker needs a call at least every 10 s, for which an empty batch suffices. Without one, its loop may
// have hung, so answers list the edge as degraded. See AllowSilence.
type Worker struct {
	meter      *meter.LiveMeter
	worker     *meter.Worker
	unobserved traffic.FieldSet
	unknown    *unknownName
	// emptyCallEpoch is that of the last call that counted no packet. The meter shows the other calls.
	emptyCallEpoch atomic.Int64
	allowsSilence  atomic.Bool
	// hasNewCall is set by every call, and cleared by watchedMeter.PacketCount.
	hasNewCall atomic.Bool
}

// Interface names a link of the edge. It is immutable.
type Interface struct{ name string }

// NewInterface returns the interface that answers and labels call name. That has 1 to 64 bytes, and no space, +, # or comma.
func NewInterface(name string) (Interface, error) {
	return Interface{name}, traffic.CheckInterfaceName(name)
}

// SelectInterface states that the packets of the calls that follow cross link, which must be a result of NewInterface.
// It may be called before every batch. If a Worker observes packets before its first call, the edge is missing from
// the queries that read the interface.
func (w *Worker) SelectInterface(link Interface) { w.worker.Interface = link.name }

// ObserveFrames counts a batch of whole Ethernet frames, without frame check sequences.
// It reads the length of every frame and the headers of the sampled ones, and retains nothing.
func (w *Worker) ObserveFrames(frames [][]byte) {
	w.ObserveCustomerFrames("", frames)
}

// ObserveCustomerFrames is ObserveFrames for frames of one customer, such as those of one
// connection. customerName is as Packet.Customer.
func (w *Worker) ObserveCustomerFrames(customerName string, frames [][]byte) {
	if w.recordCall(); len(frames) == 0 {
		w.recordEmptyCall()
	} else if w.meter.RecordNamedFrames(w.worker, customerName, frames) {
		w.unknown.record(customerName)
	}
}

// ObservePackets counts a batch of packetCount packets. It calls describe with the
// ascending indexes of the sampled ones only. describe must not use the Worker. If it
// blocks for 250 ms past the end of the epoch, answers list the edge as missing.
func (w *Worker) ObservePackets(packetCount int, describe func(index int) Packet) {
	if w.recordCall(); packetCount <= 0 {
		w.recordEmptyCall()
		return // A refused Begin would make the epoch Missing.
	}
	recorder := w.meter.Begin(w.worker)
	if recorder == nil {
		return
	}
	defer w.worker.End()
	recorder.IsByteCountEstimated = true
	recorder.Unobserved = w.unobserved
	// A packet counts as lost until it is sampled, and a sample until it is added, in case describe panics.
	recorder.LostPackets += uint64(packetCount)
	for start := 0; start < packetCount; start += sampler.MaxPreallocatedBatch {
		length := min(packetCount-start, sampler.MaxPreallocatedBatch)
		indexes := recorder.Select(length)
		recorder.LostPackets -= uint64(length)
		recorder.PacketCount += uint64(length)
		recorder.LostSamples += uint64(len(indexes))
		for _, index := range indexes {
			w.addPacket(recorder, describe(start+int(index)))
			recorder.LostSamples--
		}
	}
}

func (w *Worker) addPacket(recorder *meter.Recorder, p Packet) {
	if w.meter.Direction == traffic.Egress {
		p.Source, p.Destination = p.Destination, p.Source
		p.SourcePort, p.DestinationPort = p.DestinationPort, p.SourcePort
	}
	header := packet.Header{
		SrcPrefix:   traffic.EncodePrefix(p.Source.Unmap()),
		Destination: traffic.AddressFrom(p.Destination.Unmap()),
	}
	if p.HasPort {
		header.DstPort = traffic.EncodePort(p.DestinationPort)
		header.SrcPort = traffic.EncodePort(p.SourcePort)
	}
	if p.Source.IsValid() || p.Destination.IsValid() {
		header.Protocol, header.TTL = traffic.EncodeOctet(p.Protocol), traffic.EncodeOctet(p.TTL)
	}
	if p.Protocol == traffic.ProtocolTCP {
		header.TCPFlags = traffic.EncodeOctet(p.TCPFlags)
	}
	if !recorder.AddNamedHeader(&header, p.Customer, uint64(p.Length)) {
		w.unknown.record(p.Customer)
	}
}

// ReportDrops counts packets that were dropped before they could be observed, such as
// those of a full receive ring. Answers then list the edge as degraded, and widen their
// upper bounds.
func (w *Worker) ReportDrops(packetCount uint64) {
	if w.recordEmptyCall(); packetCount == 0 {
		return
	}
	if recorder := w.meter.Begin(w.worker); recorder != nil {
		recorder.LostPackets += packetCount
		w.worker.End()
	}
}

// ReportStop states that the Worker's packet loop has ended although its packets may still arrive.
// Answers list the edge as missing from this epoch until ReportRestart. Call AllowSilence
// instead for a loop that has handled its last packet.
func (w *Worker) ReportStop() { w.meter.StopWorker(w.worker) }

// ReportRestart states that a loop observes the Worker's packets again after ReportStop. If other
// Workers get them, also call AllowSilence. The next epoch is complete.
func (w *Worker) ReportRestart() {
	w.recordEmptyCall()
	w.meter.RestartWorker(w.worker)
}

// AllowSilence declares, for good, that an epoch without a call had no packet for this Worker. Call it for a
// loop that blocks without a timeout, or that has handled its last packet. If such a loop hangs, it counts as 0.
func (w *Worker) AllowSilence() { w.allowsSilence.Store(true) }

func (w *Worker) recordCall() {
	if !w.hasNewCall.Load() {
		w.hasNewCall.Store(true)
	}
}

func (w *Worker) recordEmptyCall() {
	w.recordCall()
	// A load is cheaper than a store for a loop that polls.
	if epoch := int64(w.meter.CurrentEpoch()); w.emptyCallEpoch.Load() != epoch {
		w.emptyCallEpoch.Store(epoch)
	}
}
