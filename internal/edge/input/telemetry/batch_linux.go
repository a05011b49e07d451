package telemetry

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchLength is the most datagrams of one system call.
const batchLength = 32

// datagramBatch has the buffers of recvmmsg(2). It must not be copied after a read.
type datagramBatch struct {
	// headers are struct mmsghdr.
	headers [batchLength]struct {
		unix.Msghdr
		length uint32
	}
	vectors [batchLength]unix.Iovec
	// senders also hold the shorter addresses of IPv4.
	senders  [batchLength]unix.RawSockaddrInet6
	controls [batchLength][64]byte
	// The excess over the largest datagram spreads the payloads over the sets of the cache. Unused pages take no memory.
	payloads [batchLength][1<<16 + 1536]byte
}

// read returns the number of datagrams that it has taken from a socket. It does not wait.
func (b *datagramBatch) read(descriptor int) int {
	for index := range b.headers {
		header, vector := &b.headers[index], &b.vectors[index]
		if header.Iov == nil {
			header.Name, header.Iov, header.Control = (*byte)(unsafe.Pointer(&b.senders[index])), vector, &b.controls[index][0]
			header.SetIovlen(1)
			vector.Base = &b.payloads[index][0]
			vector.SetLen(len(b.payloads[index]))
		}
		header.Namelen = unix.SizeofSockaddrInet6
		header.SetControllen(len(b.controls[index]))
	}
	// Unlike Syscall6, this does not wake the runtime's monitor thread.
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&b.headers)), batchLength, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// getDatagram returns a result of the last read. arrival is zero if the datagram has no timestamp.
func (b *datagramBatch) getDatagram(index int) (payload []byte, sender netip.Addr, arrival time.Time) {
	if address := &b.senders[index]; address.Family == unix.AF_INET {
		sender = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(address)).Addr)
	} else {
		sender = netip.AddrFrom16(address.Addr).Unmap()
	}
	if b.headers[index].Controllen > 0 {
		// The only control message starts with seconds and nanoseconds, 8 bytes each.
		timestamp := b.controls[index][unix.CmsgLen(0):]
		arrival = time.Unix(int64(binary.NativeEndian.Uint64(timestamp)), int64(binary.NativeEndian.Uint64(timestamp[8:])))
	}
	return b.payloads[index][:b.headers[index].length], sender, arrival
}
