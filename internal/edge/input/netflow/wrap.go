package netflow

import "math"

// maxStandardFrameBytes is the length of a full Ethernet frame with two VLAN tags, and linkHeaderBytes that of its headers.
const maxStandardFrameBytes, linkHeaderBytes = 1522, 22

// noteMeanLength records that the exporter sees jumbo frames or offloaded buffers, if h shows that.
func (m *messageReader) noteMeanLength(h *half) {
	if h.byteCount > maxStandardFrameBytes*h.packetCount && !m.exporter.hasLongPackets {
		m.exporter.hasLongPackets, m.isStateChanged = true, true
	}
}

// boundWrappedBytes returns the most bytes that a counter of 32 bits may have lost by wrapping around, for h whose packets can hold 2^32 bytes.
func (m *messageReader) boundWrappedBytes(h *half) uint64 {
	const ipHeaderBytes = 20
	r, maxLength := &m.record, uint64(m.config.MaxPacketBytes)
	switch {
	case h.byteCount > math.MaxUint32:
		return 0
	case h.byteCount < ipHeaderBytes*h.packetCount: // The wrap is evident, whatever the length of the field.
		return h.packetCount * maxLength
	case r.spans[h.selectByteSlot()].length != 4:
		return 0
	case r.readUint(slotMaxLength) != 0 && !h.isReverse:
		maxLength = min(maxLength, r.readUint(slotMaxLength)+linkHeaderBytes)
	case !m.exporter.hasLongPackets:
		maxLength = min(maxLength, maxStandardFrameBytes)
	}
	return (max(h.packetCount*maxLength, h.byteCount) - h.byteCount) &^ math.MaxUint32
}

func (h *half) selectByteSlot() slot {
	switch {
	case h.isReverse:
		return slotReverseBytes
	case h.isSecondary:
		return slotPostBytes
	case h.hasLinkBytes:
		return slotLinkBytes
	}
	return slotIPBytes
}
