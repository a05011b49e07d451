package ebpf

import "encoding/binary"

// frameBuilder turns the compact snapshots of bpf/batches.h back into frames, so that one parser reads every sample.
// The bytes that the parser ignores are 0.
type frameBuilder struct {
	ipv4 [48]byte
	ipv6 [72]byte
}

// expandSnapshot returns the start of an Ethernet frame, which is valid until the next call. snapshotField is snapshot_bytes.
func (b *frameBuilder) expandSnapshot(snapshot []byte, snapshotField uint16) []byte {
	const ipv4SnapshotBytes = 16
	fields := binary.LittleEndian.Uint64(snapshot[len(snapshot)-8:])
	ports, ipLength, ttl, flags := uint32(fields), uint16(fields>>32), byte(fields>>48), byte(fields>>56)
	protocol, accurateECN := byte(snapshotField&0x7fff>>snapshotLengthBits), byte(snapshotField>>15)
	if len(snapshot) == ipv4SnapshotBytes {
		frame := &b.ipv4
		binary.BigEndian.PutUint32(frame[12:], 0x0800_4500) // the EtherType, the version and the header's length
		binary.LittleEndian.PutUint16(frame[16:], ipLength)
		*(*[8]byte)(frame[26:]) = [8]byte(snapshot)
		binary.LittleEndian.PutUint32(frame[34:], ports)
		frame[22], frame[23], frame[46], frame[47] = ttl, protocol, accurateECN, flags
		return frame[:]
	}
	frame := &b.ipv6
	binary.BigEndian.PutUint32(frame[12:], 0x86dd_6000)
	binary.LittleEndian.PutUint16(frame[18:], ipLength)
	*(*[32]byte)(frame[22:]) = [32]byte(snapshot)
	binary.LittleEndian.PutUint32(frame[54:], ports)
	frame[20], frame[21], frame[66], frame[67] = protocol, ttl, accurateECN, flags
	return frame[:]
}
