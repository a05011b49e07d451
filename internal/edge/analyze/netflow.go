package analyze

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/netip"

	"github.com/rivermark/sketchmon/internal/edge/input/netflow"
	"github.com/rivermark/sketchmon/internal/edge/input/pcap"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// recordedLayer names lengths as NetFlow records state them: those of IP packets in flows, and of frames in sampled frames.
const recordedLayer traffic.ByteLayer = "netflow_stated_length"

// maxSuspectCount limits the streams whose first malformed datagram is kept.
const maxSuspectCount = 1024

// measureNetFlow ignores frames that are not NetFlow or IPFIX, and fails on a record that it refuses or that lacks one of fields.
func (o Options) measureNetFlow(input io.Reader, direction traffic.Direction, fields traffic.FieldSet, c *counter) (_ meter.Measurement, facts netflow.CaptureFacts, _ error) {
	if o.Probability != 1 {
		return meter.Measurement{}, facts, errors.New("NetFlow records are never sampled, so the probability must be 1")
	}
	receiver, err := netflow.NewCaptureReceiver(o.NetFlow, direction, o.IsDirectionStated || o.NetFlow.SampledDirection != 0)
	if err != nil {
		return meter.Measurement{}, facts, err
	}
	c.recorder.MaxPacketBytes = netflow.DefaultMaxPacketBytes
	// Another protocol can start with the same two bytes. A malformed datagram is therefore loss only
	// in a stream, from one address to one port, that also has a well-formed one.
	isExport, suspects := map[netip.AddrPort]bool{}, map[netip.AddrPort][]byte{}
	_, err = pcap.ReadFrames(input, func(frame *pcap.Frame) error {
		var header packet.Header
		header.Parse(frame.LinkType, frame.Data)
		payload := header.FindUDPPayload(frame.Data)
		if len(payload) == 0 {
			return nil
		}
		stream := netip.AddrPortFrom(header.FindSource(frame.Data), uint16(header.DstPort))
		if netflow.IsCutOff(payload, header.FindUDPPayloadLength(frame.Data)) {
			receiver.RecordCutOff(&c.recorder, stream.Addr())
		}
		if !netflow.IsDatagram(payload) {
			return nil
		}
		if !isExport[stream] {
			if !netflow.IsWellFormed(payload) {
				if suspects[stream] == nil && len(suspects) < maxSuspectCount {
					suspects[stream] = bytes.Clone(payload)
				}
				return nil
			}
			if isExport[stream] = true; suspects[stream] != nil {
				_ = receiver.Record(&c.recorder, suspects[stream], stream.Addr(), frame.Time)
			}
		}
		_ = receiver.Record(&c.recorder, payload, stream.Addr(), frame.Time) // FinishCapture reports it.
		return nil
	})
	if err == nil && len(isExport) == 0 {
		err = errors.New("the capture has no whole NetFlow 5, NetFlow 9 or IPFIX datagram; check its snapshot length, and that the datagrams are not fragmented")
	}
	if err != nil {
		return meter.Measurement{}, facts, err
	}
	measurement, facts, err := receiver.FinishCapture(&c.recorder)
	for _, field := range traffic.Fields() {
		if err == nil && (fields & c.recorder.Unobserved).Contains(field.ID) {
			err = fmt.Errorf("the capture's records do not state the %s of each packet", field.Name)
		}
	}
	return c.completeMeasurement(measurement, direction), facts, err
}

// applyCaptureFacts marks answer with what its bounds cannot express.
func (o Options) applyCaptureFacts(answer *query.Answer, facts netflow.CaptureFacts) {
	if answer.ByteLayer != "" {
		answer.ByteLayer = recordedLayer
	}
	if facts.Causes != nil {
		o.warn(facts.Causes.Error())
	}
	if facts.Reason != "" {
		answer.Partial, answer.Coverage.IsLoadUnknown = true, true
		answer.Coverage.Degraded = []query.Gap{{Edge: answer.Edge, Reason: facts.Reason}}
		o.warn("the bounds cover only the records that were decoded")
	}
	if facts.SecondaryPackets > 0 {
		o.warn(fmt.Sprintf("%d packets, before scaling, are only in reverse or post counters; --direction egress counts those that were sent", facts.SecondaryPackets))
	}
	if facts.Directions == traffic.BothDirections {
		o.allowForRepeats(answer)
	}
}
