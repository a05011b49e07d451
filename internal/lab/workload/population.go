package workload

import (
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	prefixCount       = 1_000_000
	regionPrefixCount = 50_000
	regionFlowCount   = 500_000
	globalFlowCount   = 1_000_000
	// flowLifetime is the epochs after which a flow is replaced by one with another customer and port.
	flowLifetime = 4

	defaultCustomerCount = 20_000
	// minCustomerCount is a customer for each packet class, and a regional one.
	minCustomerCount = packetClassCount + 1
	// maxCustomerCount fits the addresses of CustomerPrefixes.
	maxCustomerCount = 1_000_000
)

// packetClass selects a flow's packet lengths and biases its customer and port, so
// that keys differ in their mean packet length.
type packetClass uint8

const (
	classMixed packetClass = iota
	classBulk
	classSmall
	// classReflected is not one of the packetClassCount ordinary classes, and has no profile.
	classReflected
	packetClassCount = 3
)

// classProfiles holds each class's percentages of minimal and of full-size frames
// (the others are uniform in between), and its large ports, repeated by weight.
var classProfiles = [packetClassCount]struct {
	minimalPercent, fullPercent uint64
	ports                       [16]uint16
}{
	classMixed: {40, 35, [16]uint16{443, 443, 443, 443, 443, 443, 443, 443, 443, 443, 80, 80, 80, 80, 8080, 22}},
	classBulk:  {8, 85, [16]uint16{443, 443, 443, 443, 443, 443, 443, 443, 443, 443, 443, 80, 80, 80, 1935, 8443}},
	classSmall: {93, 2, [16]uint16{443, 443, 443, 443, 443, 443, 443, 443, 443, 80, 80, 53, 53, 53, 123, 3478}},
}

// lengthPeriod is the period of the sequence of packet lengths in each class.
const lengthPeriod = 1024

// fieldModel turns flows into field values.
type fieldModel struct {
	prefixKey         uint64
	globalCustomers   rankTable
	regionalCustomers rankTable
	// Every region serves the first sharedCustomerCount of customerCount customers. Each region also has
	// regionCustomerCount of the others, which several regions have in common only if there are too few.
	customerCount, sharedCustomerCount, regionCustomerCount uint32
	// lengthSums[class][i] is the sum of the first i packet lengths.
	lengthSums [classReflected + 1][lengthPeriod + 1]uint32
}

func newFieldModel(seed uint64, regionCount, customerCount int) *fieldModel {
	sharedCustomerCount := customerCount / (packetClassCount + 1) * packetClassCount
	regionCustomerCount := max((customerCount-sharedCustomerCount)/regionCount, 1)
	model := &fieldModel{
		prefixKey:           hashValues(seed, saltPrefix),
		globalCustomers:     newRankTable(sharedCustomerCount / packetClassCount),
		regionalCustomers:   newRankTable(regionCustomerCount),
		customerCount:       uint32(customerCount),
		sharedCustomerCount: uint32(sharedCustomerCount),
		regionCustomerCount: uint32(regionCustomerCount),
	}
	for class, profile := range classProfiles {
		for index := range lengthPeriod {
			hash := hashValues(seed, saltSize, class, index)
			length := 100 + hash%(traffic.FullFrameBytes-100)
			if percent := scaleHash(hash, 100); percent < profile.minimalPercent {
				length = 60 + hash%20
			} else if percent < profile.minimalPercent+profile.fullPercent {
				length = traffic.FullFrameBytes
			}
			model.lengthSums[class][index+1] = model.lengthSums[class][index] + uint32(length)
		}
	}
	for index := range model.lengthSums[classReflected] {
		model.lengthSums[classReflected][index] = uint32(index * ntpMonlistBytes)
	}
	return model
}

// sumLengths returns the sum of the packet lengths first to end-1 in the sequence of class.
func (m *fieldModel) sumLengths(class packetClass, first, end uint64) uint64 {
	sums := &m.lengthSums[class]
	periodCount := end/lengthPeriod - first/lengthPeriod
	return periodCount*uint64(sums[lengthPeriod]) + uint64(sums[end%lengthPeriod]) - uint64(sums[first%lengthPeriod])
}

// encodePrefix maps an ID below prefixCount to a prefix. IPv4 prefixes are scattered
// over the unicast range. The 15% that are IPv6 are scattered over 32,768 /32 allocations.
func (m *fieldModel) encodePrefix(id uint64) uint64 {
	const idBits, idMask = 20, 1<<20 - 1
	slot := (id + m.prefixKey) * 0x9e375 & idMask
	slot = (slot ^ slot>>(idBits/2)) * 0x85ebd & idMask
	slot ^= slot >> (idBits / 2)
	hash := mixBits(slot + m.prefixKey)
	const slotWidth = 13
	prefix := traffic.IPv4Base + 1<<16 + slot*slotWidth + scaleHash(hash, slotWidth)
	allocation := 0x2400<<16 | mixBits(slot>>5^m.prefixKey)>>38
	if ipv6Prefix := traffic.IPv6Base + (allocation<<16 | slot&31<<11 | hash>>53); hash&0xff < 256*15/100 {
		prefix = ipv6Prefix
	}
	return prefix
}

// drawCustomer returns a customer that every region serves. Customers that are adjacent
// in rank prefer different classes. Under 1% of flows have no customer.
func (m *fieldModel) drawCustomer(hash uint64, class packetClass) uint32 {
	classShifts := [8]uint32{6: 1, 7: 2}
	customer := m.globalCustomers.draw(hash)*packetClassCount + (uint32(class)+classShifts[hash>>7&7])%packetClassCount + 1
	if hash&127 == 0 {
		customer = traffic.None
	}
	return customer
}

// drawService returns the customer and port of a flow in region. A quarter of the flows go to the region's own customers.
func (m *fieldModel) drawService(hash uint64, class packetClass, region int) (customer, dstPort uint32) {
	portHash := mixBits(hash)
	customer = m.drawCustomer(hash, class)
	if regionalCustomer := m.sharedCustomerCount + uint32(region)*m.regionCustomerCount%(m.customerCount-m.sharedCustomerCount) + 1 + m.regionalCustomers.draw(hash); portHash>>7&3 == 0 {
		customer = regionalCustomer
	}
	return customer, drawPort(portHash, class)
}

// drawPort returns a large port for 87% of flows, none for under 1%, and else a port of the
// long tail, whose ranks are uniform within each power of two.
func drawPort(hash uint64, class packetClass) uint32 {
	port := traffic.EncodePort(classProfiles[class].ports[hash>>60])
	tailRank := (uint16(hash>>16) | 1<<15) >> (hash >> 32 & 15)
	if tailPort := traffic.EncodePort(tailRank*40503 + 27015); hash&127 <= 16 {
		port = tailPort
	}
	if hash&127 == 0 {
		port = traffic.None
	}
	return port
}

// population is a set of flows from which edges draw packets.
type population struct {
	*distribution
	key uint64
	// drawFields receives a flow's rank, and uniform bits that last for flowLifetime epochs.
	drawFields func(rank, hash uint64, class packetClass) (srcPrefix uint64, customer, dstPort uint32)
	// drawDetails sets the other fields, and receives the same bits.
	drawDetails func(sample *traffic.Sample, hash uint64)
}

// setFields sets every field of sample but its count and length.
func (p *population) setFields(sample *traffic.Sample, rank, hash uint64, class packetClass) {
	sample.SrcPrefix, sample.Customer, sample.DstPort = p.drawFields(rank, hash, class)
	p.drawDetails(sample, hash)
}

// identify returns the arguments of drawFields for a flow of tier t.
func (p *population) identify(t *tier, flow uint64, epoch int) (rank, hash uint64) {
	generation := (uint64(epoch) + flow) / flowLifetime
	return t.firstRank + flow/t.flowsPerRank, mixBits(p.key + t.start + flow*t.flowWidth + generation*0x9e3779b97f4a7c15)
}

// newGlobalPopulation returns the flows from all prefixes.
func (m *fieldModel) newGlobalPopulation(key uint64) *population {
	return &population{newZipf(prefixCount, globalFlowCount), key, func(rank, hash uint64, class packetClass) (uint64, uint32, uint32) {
		return m.encodePrefix(rank), m.drawCustomer(hash, class), drawPort(mixBits(hash), class)
	}, drawDetails}
}

// newRegionPopulation returns the flows from a region's prefixes.
// The first 20 regions partition the prefixes, and further ones overlap.
func (m *fieldModel) newRegionPopulation(key uint64, flows *distribution, region int) *population {
	const disjointRegionCount, idStride = prefixCount / regionPrefixCount, 618_037
	firstID := uint64(region*regionPrefixCount + region/disjointRegionCount*1999 + regionPrefixCount/2)
	return &population{flows, key, func(rank, hash uint64, class packetClass) (uint64, uint32, uint32) {
		customer, dstPort := m.drawService(hash, class, region)
		return m.encodePrefix((firstID + rank) * idStride % prefixCount), customer, dstPort
	}, drawDetails}
}

// newFloodPopulation returns small packets to one customer, each from a random source to a random port.
func newFloodPopulation(model *fieldModel, key uint64) *population {
	return &population{newUniform(256, 1<<40, classSmall), key, func(_, hash uint64, _ packetClass) (uint64, uint32, uint32) {
		prefix := traffic.IPv4Base + hash>>40
		if hash&1 == 0 {
			prefix = traffic.IPv6Base + (1<<45 | hash>>19)
		}
		return prefix, min(floodedCustomer, model.customerCount), traffic.EncodePort(uint16(hash >> 1))
	}, drawDetails}
}

// newCustomerPopulation returns a few hundred flows to one customer.
func (m *fieldModel) newCustomerPopulation(key uint64, customer uint32) *population {
	return &population{newUniform(1, 500, classMixed), key, func(_, hash uint64, class packetClass) (uint64, uint32, uint32) {
		return m.encodePrefix(hash % prefixCount), customer, drawPort(mixBits(hash), class)
	}, drawDetails}
}
