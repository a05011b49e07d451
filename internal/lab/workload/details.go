package workload

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The protocol values of a scenario.
var (
	protocolICMP = traffic.EncodeOctet(traffic.ProtocolICMP)
	protocolTCP  = traffic.EncodeOctet(traffic.ProtocolTCP)
	protocolUDP  = traffic.EncodeOctet(traffic.ProtocolUDP)
)

// flowFlags has the TCP flags of flows, repeated by weight: ack, psh|ack, syn and fin|ack.
var flowFlags = [16]uint8{0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x10, 0x18, 0x18, 0x18, 0x18, 0x02, 0x11}

const (
	firstEphemeralPort = 32768
	ephemeralPortCount = 28232
	// serviceAddressCount is the number of addresses of a customer, in each family.
	serviceAddressCount = 4
)

// drawDetails sets the fields that no pushable dimension has, to suit the other fields of sample.
// hash identifies the flow. A quarter of the flows to port 443 are QUIC.
func drawDetails(sample *traffic.Sample, hash uint64) {
	hash = mixBits(^hash)
	sample.DstAddr = buildServiceAddress(sample, hash>>8%serviceAddressCount)
	sample.SrcPort = traffic.EncodePort(uint16(firstEphemeralPort + scaleHash(hash, ephemeralPortCount)))
	sample.Protocol = protocolTCP
	// A network is 4 to 19 hops away, and a quarter of its hosts start at 128 instead of 64.
	sample.TTL = traffic.EncodeOctet(uint8(60 + (hash>>6&3/3)*64 - mixBits(sample.SrcPrefix)%16))
	sample.TCPFlags = traffic.EncodeOctet(flowFlags[hash>>2&15])
	switch port := sample.DstPort - 1; {
	case sample.DstPort == traffic.None:
		sample.Protocol = protocolICMP
		sample.SrcPort = traffic.None
		sample.TCPFlags = traffic.None
	case port == 53, port == ntpPort, port == 3478, port == 443 && hash&3 == 0:
		sample.Protocol = protocolUDP
		sample.TCPFlags = traffic.None
	}
}

// buildServiceAddress returns an address within the CustomerPrefixes of sample's customer, in the family of its source.
func buildServiceAddress(sample *traffic.Sample, index uint64) traffic.Address {
	id := uint64(sample.Customer)
	if sample.SrcPrefix >= traffic.IPv6Base {
		return traffic.Address{Words: [2]uint64{0xfd5c<<48 | id<<16, index + 1}, Family: traffic.IPv6}
	}
	return traffic.Address{Words: [2]uint64{(240<<24 | id<<8 | (index + 1)) << 32}, Family: traffic.IPv4}
}

// The attack of the reflection scenario: NTP servers answer forged requests of one address of a customer.
const (
	// ReflectedCustomer is the field value of the victim.
	ReflectedCustomer = 100
	// reflectionRate is the attack's packets per second, over the whole fleet.
	reflectionRate  = 5000
	reflectorCount  = 3000
	ntpPort         = 123
	ntpMonlistBytes = 482
)

func newReflectionPopulation(_ *fieldModel, key uint64) *population {
	return &population{
		distribution: newUniform(1, reflectorCount, classReflected), key: key,
		drawFields: func(rank, hash uint64, _ packetClass) (uint64, uint32, uint32) {
			return traffic.IPv4Base + mixBits(key+rank)>>40, ReflectedCustomer, traffic.EncodePort(uint16(hash))
		},
		drawDetails: func(sample *traffic.Sample, _ uint64) {
			sample.DstAddr = buildServiceAddress(sample, 0)
			sample.SrcPort = traffic.EncodePort(ntpPort)
			sample.Protocol = protocolUDP
			sample.TCPFlags = traffic.None
		},
	}
}

// computeReflectionRate spreads the attack evenly over all edges, from eventStart onward.
func computeReflectionRate(f *fleet, _ *fleetEdge, seconds float64) float64 {
	return reflectionRate / float64(len(f.edges)) * computeRampLevel(seconds, eventStart)
}

// CountTuples returns the true count of every tuple of dimension among the packets that filter
// selects, over the edges and in epoch. With packet_length, it builds every packet.
func (w *Workload) CountTuples(edgeIndexes []int, epoch int, dimension traffic.Dimension, filter traffic.Filter) map[traffic.Tuple]Count {
	counts := map[traffic.Tuple]Count{}
	visit := func(fields *traffic.Sample, count Count) {
		if filter.Matches(fields) {
			tuple := fields.Tuple(dimension)
			counts[tuple] = counts[tuple].add(count)
		}
	}
	isLength := func(field *traffic.Field) bool { return field.ID == traffic.PacketLength }
	if !slices.ContainsFunc(dimension.Fields(), isLength) && !slices.ContainsFunc(filter, func(c traffic.Condition) bool { return isLength(c.Field) }) {
		w.source.visitFlows(edgeIndexes, epoch, 0, 1, visit)
		return counts
	}
	for _, edgeIndex := range edgeIndexes {
		packets := w.Packets(edgeIndex, epoch)
		for index := range packets.Count() {
			sample := packets.At(index)
			visit(&sample, Count{1, sample.Bytes})
		}
	}
	return counts
}
