//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"unsafe"

	"github.com/rivermark/sketchmon/internal/customer"
)

// The shape of a hot edge's traffic in the steady scenario.
const (
	prefixCount       = 1_000_000
	regionPrefixCount = 50_000
	regionShare       = 0.8
	customerCount     = 20_000
	// Every ipv6Period-th source prefix is IPv6.
	ipv6Period = 5
)

const (
	// frameCount distinct headers at headerStride make a buffer of 512 MiB. Frames
	// overlap, since only their headers and lengths are read.
	frameCount      = 1 << 22
	headerStride    = 128
	bufferBytes     = frameCount*headerStride + 4096
	descriptorBytes = frameCount * 24
)

// drawZipf draws a rank below count with probability about proportional to 1 / (rank + 1).
func drawZipf(random *rand.Rand, count int) uint32 {
	return uint32(0.5*math.Pow(2*float64(count)+1, random.Float64()) - 0.5)
}

// encodeDestination returns the first octets of a customer's /24 or /48.
func encodeDestination(customerIndex uint32, isIPv6 bool) (octets [16]byte) {
	scattered := customerIndex * 0x9e3779b1 << 8
	if isIPv6 {
		binary.BigEndian.PutUint64(octets[:], 0x2600<<48|uint64(scattered)<<8)
	} else {
		binary.BigEndian.PutUint32(octets[:], scattered)
	}
	return octets
}

func buildCustomers() (*customer.Map, error) {
	builder := customer.NewBuilder(nil)
	for index := range uint32(customerCount) {
		ipv4, ipv6 := encodeDestination(index, false), encodeDestination(index, true)
		for _, prefix := range []netip.Prefix{
			netip.PrefixFrom(netip.AddrFrom4([4]byte(ipv4[:4])), 24), netip.PrefixFrom(netip.AddrFrom16(ipv6), 48),
		} {
			if err := builder.AddPrefix(prefix, fmt.Sprint("customer-", index)); err != nil {
				return nil, err
			}
		}
	}
	return builder.Build(), nil
}

func drawSteadySource(random *rand.Rand) uint32 {
	if random.Float64() < regionShare {
		return prefixCount + drawZipf(random, regionPrefixCount)
	}
	return drawZipf(random, prefixCount)
}

// buildFrames returns frameCount UDP frames, whose source prefixes drawSource numbers.
// pageAdvice is the madvise constant that selects the buffer's page size.
func buildFrames(pageAdvice int, drawSource func(*rand.Rand) uint32) ([][]byte, error) {
	buffer, err := syscall.Mmap(-1, 0, bufferBytes+descriptorBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("map the frame buffer: %w", err)
	}
	if err := syscall.Madvise(buffer, pageAdvice); err != nil {
		return nil, fmt.Errorf("select the frame buffer's page size: %w", err)
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	// Descriptors on the heap would delay garbage collection, and so inflate the edge's memory.
	frames := unsafe.Slice((*[]byte)(unsafe.Pointer(&buffer[bufferBytes])), frameCount)
	for i := range frames {
		frame := buffer[i*headerStride:][:[]int{66, 66, 590, maxFrameBytes}[random.IntN(4)]]
		source, port := drawSource(random), []uint16{443, 443, 443, 443, 80, 80, 53, uint16(drawZipf(random, 65536))}[random.IntN(8)]
		isIPv6 := source%ipv6Period == 0
		destination, ip := encodeDestination(drawZipf(random, customerCount), isIPv6), frame[14:]
		if isIPv6 {
			binary.BigEndian.PutUint16(frame[12:], 0x86dd)
			ip[0], ip[6], ip[8] = 0x60, 17, 0x20
			binary.BigEndian.PutUint32(ip[10:], source)
			copy(ip[24:], destination[:])
			binary.BigEndian.PutUint16(ip[42:], port)
		} else {
			binary.BigEndian.PutUint16(frame[12:], 0x0800)
			ip[0], ip[9] = 0x45, 17
			binary.BigEndian.PutUint32(ip[12:], source<<8)
			copy(ip[16:], destination[:4])
			binary.BigEndian.PutUint16(ip[22:], port)
		}
		frames[i] = frame
	}
	return frames, nil
}
