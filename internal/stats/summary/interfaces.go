package summary

import (
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// InterfaceList is the encoding of a direction's traffic.InterfaceTotals, or empty if the summary has none.
// It is a string so that a Header stays comparable, and few readers decode it.
type InterfaceList string

// ComputeMinByteLimit returns the least Options.ByteLimit at which a summary of measurement has the totals of its interfaces.
func ComputeMinByteLimit(measurement *sketch.Measurement) int {
	return len(encodeInterfaces(measurement)) + minTableBytes
}

// encodeInterfaces returns the list of the totals of measurement, or an empty one unless they are complete. The first
// number is 0 for a sole interface, whose totals are those of the header. Each name repeats a prefix of the previous one.
func encodeInterfaces(measurement *sketch.Measurement) InterfaceList {
	totals := measurement.Interfaces
	if len(totals) == 0 || !totals.IsComplete(measurement.PacketCount) {
		return ""
	}
	if len(totals) == 1 {
		return InterfaceList(append([]byte{0}, totals[0].Name...))
	}
	data := appendUvarints(nil, uint64(len(totals)))
	var previous string
	for _, total := range totals {
		sharedBytes := 0
		for sharedBytes < min(len(previous), len(total.Name)) && previous[sharedBytes] == total.Name[sharedBytes] {
			sharedBytes++
		}
		data = appendSection(appendUvarints(data, uint64(sharedBytes)), []byte(total.Name[sharedBytes:]))
		data, previous = appendUvarints(data, total.PacketCount, total.ByteCount), total.Name
	}
	return InterfaceList(data)
}

// ListInterfaces returns the totals of each interface, and whether the edge has observed the field.
// They are estimates if the totals of h are. An epoch without a packet has no interface.
func (h *Header) ListInterfaces() (totals traffic.InterfaceTotals, isObserved bool) {
	if h.Interfaces == "" {
		return nil, h.PacketCount == 0
	}
	r := reader{data: []byte(h.Interfaces)}
	totals = h.readInterfaces(&r)
	return totals, r.err == nil
}

func (h *Header) readInterfaces(r *reader) traffic.InterfaceTotals {
	count := r.readUvarint("interface count", 0, traffic.MaxInterfaceCount)
	if count == 0 {
		return traffic.InterfaceTotals{{Name: string(r.readBytes("interface name", len(r.data))), PacketCount: h.PacketCount, ByteCount: h.ByteCount}}
	}
	totals := make(traffic.InterfaceTotals, 0, min(int(count), len(r.data)))
	var previous string
	for ; count > 0 && r.err == nil; count-- {
		name := previous[:r.readUvarint("shared length of an interface name", 0, uint64(len(previous)))] +
			string(r.readSection("interface name", uint64(traffic.MaxInterfaceNameBytes+len(traffic.CollisionSuffix))))
		if len(totals) > 0 && name <= previous {
			r.fail("interface %q follows %q", name, previous)
		}
		packetCount := r.readUvarint("packet count of an interface", 1, h.PacketCount)
		totals = append(totals, traffic.InterfaceTotal{Name: name, PacketCount: packetCount, ByteCount: r.readUvarint("byte count of an interface", 0, maxTotal)})
		previous = name
	}
	return totals
}

// validateInterfaces returns an error unless Interfaces is empty, or divides the totals of h.
func (h *Header) validateInterfaces() error {
	if h.Interfaces == "" {
		return nil
	}
	r := reader{data: []byte(h.Interfaces)}
	totals := h.readInterfaces(&r)
	var byteCount float64
	for _, total := range totals {
		byteCount += float64(total.ByteCount)
	}
	// Estimated bytes are rounded for each interface and worker.
	if r.err == nil && (len(r.data) > 0 || !totals.IsComplete(h.PacketCount) || byteCount > 2*float64(h.ByteCount)+traffic.MaxInterfaceCount) {
		r.fail("the %d interfaces have an invalid name, or do not divide the totals of %d packets and %d bytes", len(totals), h.PacketCount, h.ByteCount)
	}
	return r.err
}
