package signature

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file completes the terms that the search has chosen: it names them, and narrows them where that loses nothing.

const (
	// commonShare of a term's rise must have the values to which it is narrowed.
	commonShare = 0.99
	// majorityShare of a term's rise decides whether it resembles a service.
	majorityShare = 0.5
	// minFullSegmentBytes is below the IP length of a full TCP segment on any common path.
	minFullSegmentBytes = 1200
	// maxEmptySegmentBytes is the IP length of an ACK with timestamps over IPv6.
	maxEmptySegmentBytes = 72
	// maxShortReplyBytes is above the IP length of a DNS reply with a few records, which every resolver gets.
	maxShortReplyBytes = 300
	// maxPrefixCount limits the prefixes of Input.Destinations in one term.
	maxPrefixCount = 64
	// minCarpetAddressCount is the fewest sampled destinations of a carpet bombing.
	minCarpetAddressCount = 64
)

// reflectors names the UDP services that are commonly abused for amplification, by port.
var reflectors = map[uint64]string{
	17: "QOTD", 19: "CHARGEN", 53: "DNS", 69: "TFTP", 111: "portmap", 123: "NTP", 137: "NetBIOS", 161: "SNMP", 389: "CLDAP", 520: "RIP",
	1194: "OpenVPN", 1434: "MSSQL", 1900: "SSDP", 3283: "ARMS", 3478: "STUN", 3702: "WS-Discovery", 5353: "mDNS", 5683: "CoAP", 11211: "memcached",
}

// maxPlainReplyBytes has the longest IP packet of the ordinary replies of reflectors whose clients can get many, by port.
var maxPlainReplyBytes = map[uint64]uint16{53: 560, 123: 120}

// describeTerm adds the conditions that nearly all of the term's rise meets. They spare normal traffic
// of which the baseline has no sample. It then sets the vector, unless the term may be normal traffic.
// classGain is the rise of the packets of its protocol that no earlier term has.
func (c *comparison) describeTerm(t *term, base *conjunction, classGain float64) {
	// A protocol and a destination port only identify a service, whose own clients may have caused the rise.
	isSeparated := slices.ContainsFunc(searchedFields, func(field traffic.Dimension) bool {
		return field != traffic.DstPort && !slices.Equal(t.conjunction[field], base[field])
	})
	narrowField := func(field traffic.Dimension, maxCount int) {
		if values := c.findCommonValues(t.points, field, maxCount); values != nil {
			t.conjunction[field] = values
		}
	}
	protocol := t.getProtocol()
	narrowField(traffic.TCPFlags, maxRangeCount)
	if hasFlowspecPorts(protocol) {
		if narrowField(c.findSenderPort(), maxValueCount); t.conjunction[c.findSenderPort()] == nil {
			narrowField(traffic.DstPort, 1)
		}
	}
	// On egress or after receive offload, a length can keep nftables from matching.
	if protocol == traffic.ProtocolTCP && c.Direction == traffic.Ingress && (!t.hasFewSources() || !t.mayBeMerged()) || t.conjunction[traffic.PacketLength] != nil {
		narrowField(traffic.PacketLength, 1)
	}
	t.absentPorts = c.findAbsentPorts(t, traffic.DstPort)
	t.vector = c.nameKnownVector(t, protocol)
	// A tunnel or a transfer can have the source port of a reflector, or fragments, but it has few peers.
	t.isAbnormal = t.vector != "" && (protocol != traffic.ProtocolUDP ||
		t.computeGainShare(point.isPlainReply) < majorityShare && c.findValuesWithShare(t.points, traffic.SrcPrefix, maxValueCount, majorityShare) == nil)
	// New connections that replace others rise by themselves, but their protocol does not.
	if t.vector == "" && classGain >= sumGains(t.points)/2 {
		t.vector = c.nameOtherFlood(t, protocol, isSeparated)
		t.mayBeService = !isSeparated || t.absentPorts != nil
	} else if protocol == traffic.ProtocolUDP && t.hasPlainReplies() {
		t.mayBeService = c.findAbsentPorts(t, traffic.SrcPort) != nil
	}
	t.looksGenerated = t.mayBeService && (c.findCommonValues(t.points, traffic.PacketLength, 1) != nil ||
		traffic.HasPorts(uint8(protocol)) && c.isRandom(t, traffic.SrcPort) && c.isRandom(t, traffic.DstPort))
	if t.vector != "" && !c.unobserved.Contains(traffic.DstAddr) && len(sumGainsByValue(t.points, traffic.DstAddr)) >= minCarpetAddressCount &&
		c.findCommonValues(t.points, traffic.DstAddr, minCarpetAddressCount/2) == nil {
		t.vector += ", carpet bombing"
	}
}

// findAbsentPorts returns the few values of field that t has, or nil if they are many or the baseline has a service on them.
func (c *comparison) findAbsentPorts(t *term, field traffic.Dimension) []traffic.ValueRange {
	service := conjunction{traffic.Protocol: t.conjunction[traffic.Protocol]}
	if service[field] = c.findCommonValues(t.points, field, maxValueCount); service[field] == nil || c.countEarlierSamples(&service) >= penaltySampleCount {
		return nil
	}
	return service[field]
}

// isRandom reports whether no maxValueCount values of field have the majority of the rise of t.
func (c *comparison) isRandom(t *term, field traffic.Dimension) bool {
	return !c.unobserved.Contains(field) && c.findValuesWithShare(t.points, field, maxValueCount, majorityShare) == nil
}

// hasPlainReplies reports whether most packets of t are unamplified replies, and some are short, unlike those that a reflection fills to the limit.
func (t *term) hasPlainReplies() bool {
	return t.computeGainShare(point.isPlainReply) >= majorityShare &&
		t.computeGainShare(func(p point) bool { return p.isPlainReply() && p.IPLength <= maxShortReplyBytes }) > 1-commonShare
}

// isPlainReply reports whether p is a reflector's reply that is too short to be amplified.
func (p point) isPlainReply() bool {
	return p.IPLength != 0 && p.IPLength <= maxPlainReplyBytes[p.Value(traffic.SrcPort).Low-1]
}

// computeGainShare returns the share of the rise of t that the selected points have.
func (t *term) computeGainShare(isSelected func(point) bool) float64 {
	return computeShare(sumGains(slices.DeleteFunc(slices.Clone(t.points), func(p point) bool { return !isSelected(p) })), sumGains(t.points))
}

// findSenderPort returns the field that has the source port of the packets. The fields of egress are those of the request.
func (c *comparison) findSenderPort() traffic.Dimension {
	if c.Direction == traffic.Egress {
		return traffic.DstPort
	}
	return traffic.SrcPort
}

func formatProtocol(t *term) string {
	name := strings.ToUpper(traffic.Protocol.Fields()[0].Format(t.conjunction[traffic.Protocol][0], nil))
	if name[0] <= '9' {
		return "IP protocol " + name
	}
	return name
}

// nameKnownVector returns "" unless a large rise of such packets is abnormal in itself.
func (c *comparison) nameKnownVector(t *term, protocol uint64) string {
	hasOnlyFlags := func(mask, expected uint64) bool {
		flags := t.conjunction[traffic.TCPFlags]
		return protocol == traffic.ProtocolTCP && flags != nil && !slices.ContainsFunc(flags, func(r traffic.ValueRange) bool { return (r.First.Low-1)&mask != expected })
	}
	var services []string
	for _, ports := range t.conjunction[c.findSenderPort()] {
		if name, isKnown := reflectors[ports.First.Low-1]; isKnown && ports.First == ports.Last {
			services = append(services, name)
		}
	}
	switch {
	case protocol == traffic.ProtocolICMP || protocol == traffic.ProtocolICMPv6:
		return "ICMP flood"
	case traffic.HasPorts(uint8(protocol)) && slices.Equal(t.conjunction[traffic.DstPort], listValue(traffic.None)):
		return formatProtocol(t) + " fragment flood"
	case protocol == traffic.ProtocolUDP && services != nil && c.Direction == traffic.Ingress:
		slices.Sort(services)
		return strings.Join(services, " and ") + " reflection"
	case hasOnlyFlags(traffic.FlagSYN|traffic.FlagACK, traffic.FlagSYN):
		return "SYN flood"
	case hasOnlyFlags(traffic.FlagSYN|traffic.FlagACK, traffic.FlagSYN|traffic.FlagACK):
		return "SYN-ACK flood"
	case hasOnlyFlags(traffic.FlagRST, traffic.FlagRST):
		return "RST flood"
	case hasOnlyFlags(traffic.FlagACK, 0):
		return "TCP flood with invalid flags"
	}
	return ""
}

// nameOtherFlood returns "" unless the term differs from the earlier traffic. isSeparated states that a field besides the service's does.
func (c *comparison) nameOtherFlood(t *term, protocol uint64, isSeparated bool) string {
	var cost float64
	for _, p := range t.points {
		cost += p.cost
	}
	switch {
	case cost >= maxCollateralShare:
		return ""
	case t.hasFewSources():
		return formatProtocol(t) + " flood from few sources"
	case protocol == traffic.ProtocolTCP && (t.hasOnlyLengthRanges() || t.isBulkTransfer()) && !c.hasUnusedPorts(t):
		return ""
	case isSeparated && slices.Equal(t.conjunction[traffic.TCPFlags], listValue(traffic.FlagACK+1)):
		return "ACK flood"
	case isSeparated || protocol != traffic.ProtocolTCP && c.countEarlierSamples(&t.conjunction) < penaltySampleCount:
		return formatProtocol(t) + " flood"
	}
	return ""
}

// hasOnlyLengthRanges reports whether the packets of t have many lengths, and mixed flags that are mostly ACK or PSH and ACK, as connections that carry data do.
func (t *term) hasOnlyLengthRanges() bool {
	isData := func(p point) bool { return p.isDataSegment() || p.Unobserved.Contains(traffic.TCPFlags) }
	return t.computeGainShare(isData) >= majorityShare && t.conjunction[traffic.TCPFlags] == nil && t.conjunction[traffic.SrcPort] == nil &&
		slices.ContainsFunc(t.conjunction[traffic.PacketLength], func(r traffic.ValueRange) bool { return r.First != r.Last })
}

// isBulkTransfer reports whether most packets of t are full data segments, of which some have PSH and some do not.
func (t *term) isBulkTransfer() bool {
	computeFullShare := func(pushFlag uint64) float64 {
		return t.computeGainShare(func(p point) bool {
			return p.isDataSegment() && p.IPLength >= minFullSegmentBytes && (p.Value(traffic.TCPFlags).Low-1)&traffic.FlagPSH == pushFlag
		})
	}
	pushed, unpushed := computeFullShare(traffic.FlagPSH), computeFullShare(0)
	return pushed+unpushed >= majorityShare && min(pushed, unpushed) > 1-commonShare
}

// mayBeMerged reports whether most packets of t are UDP datagrams, or TCP segments with a payload, which receive offload joins before nftables sees them.
func (t *term) mayBeMerged() bool {
	if t.getProtocol() == traffic.ProtocolUDP {
		return t.computeGainShare(func(p point) bool { return p.Value(traffic.DstPort).Low != 0 }) >= majorityShare // A later fragment has no port.
	}
	return t.getProtocol() == traffic.ProtocolTCP &&
		t.computeGainShare(func(p point) bool { return p.isDataSegment() && p.IPLength > maxEmptySegmentBytes }) >= majorityShare
}

// isDataSegment reports whether p has ACK, and none of the flags SYN, FIN, RST and URG.
func (p point) isDataSegment() bool {
	return (p.Value(traffic.TCPFlags).Low-1)&(traffic.FlagFIN|traffic.FlagSYN|traffic.FlagRST|traffic.FlagACK|traffic.FlagURG) == traffic.FlagACK
}

// mayBeClientTCP reports whether t may match a part of the packets of TCP clients. Those have valid flags, and nearly all of their SYNs have several options.
func (t *term) mayBeClientTCP() bool {
	flags, lengths := t.conjunction[traffic.TCPFlags], t.conjunction[traffic.PacketLength]
	mayHaveOptions := lengths == nil || slices.ContainsFunc(lengths, func(r traffic.ValueRange) bool { return r.Last.Low-1 > traffic.MinIPBytes })
	return t.getProtocol() == traffic.ProtocolTCP && (flags == nil || slices.ContainsFunc(flags, func(r traffic.ValueRange) bool {
		value := r.First.Low - 1
		return r.First != r.Last || value&(traffic.FlagACK|traffic.FlagRST) != 0 || value&traffic.FlagSYN != 0 && mayHaveOptions
	}))
}

func (c *comparison) countEarlierSamples(conditions *conjunction) (count int) {
	for _, points := range [...][]point{c.searchPoints, c.testPoints} {
		for _, p := range points {
			if p.isEarlier && conditions.matches(p, 0) {
				count++
			}
		}
	}
	return count
}

func sumGainsByValue(points []point, field traffic.Dimension) map[traffic.Value]float64 {
	gains := map[traffic.Value]float64{}
	for _, p := range points {
		gains[p.Value(field)] += p.gain
	}
	return gains
}

// findCommonValues returns the fewest values of field that have commonShare of the rise of points.
// It returns nil if that takes over maxCount values, or so many that they are no pattern.
func (c *comparison) findCommonValues(points []point, field traffic.Dimension, maxCount int) []traffic.ValueRange {
	return c.findValuesWithShare(points, field, maxCount, commonShare)
}

// findValuesWithShare is findCommonValues for any share.
func (c *comparison) findValuesWithShare(points []point, field traffic.Dimension, maxCount int, share float64) (values []traffic.ValueRange) {
	if c.unobserved.Contains(field) {
		return nil
	}
	gains := sumGainsByValue(points, field)
	delete(gains, traffic.Value{})
	ranked := slices.SortedFunc(maps.Keys(gains), func(a, b traffic.Value) int { return cmp.Or(cmp.Compare(gains[b], gains[a]), a.Compare(b)) })
	remaining := share * sumGains(points)
	for _, value := range ranked[:min(len(ranked), maxCount, len(points)/penaltySampleCount)] {
		values = append(values, traffic.ValueRange{First: value, Last: value})
		if remaining -= gains[value]; remaining <= 0 {
			return values
		}
	}
	return nil
}

// findDestination returns the index in Destinations of the prefix that has sample, or -1.
func (c *comparison) findDestination(sample *draw.Sample) int {
	address := sample.Value(traffic.DstAddr)
	index, _ := slices.BinarySearchFunc(c.Destinations, address, func(r traffic.ValueRange, v traffic.Value) int { return r.Last.Compare(v) })
	if index == len(c.Destinations) || !c.Destinations[index].Contains(address) {
		return -1
	}
	return index
}

// confineTerms gives the terms their destinations: the few addresses of the rise if mayListAddresses
// is set, or else its prefixes of Destinations. It reports false if those are too many to list.
func (c *comparison) confineTerms(terms []*term, mayListAddresses bool) bool {
	var points []point
	for _, t := range terms {
		points = append(points, t.points...)
	}
	var destinations []traffic.ValueRange
	if mayListAddresses {
		destinations = c.findCommonValues(points, traffic.DstAddr, maxValueCount)
	}
	switch {
	case destinations != nil:
	case c.Destinations == nil:
		return true
	case c.unobserved.Contains(traffic.DstAddr):
		destinations = c.Destinations
	default:
		isHit := map[traffic.ValueRange]bool{}
		for _, p := range points {
			isHit[c.Destinations[c.findDestination(p.Sample)]] = true
		}
		destinations = slices.Collect(maps.Keys(isHit))
	}
	if len(destinations) > maxPrefixCount {
		return false
	}
	for _, t := range terms {
		t.conjunction[traffic.DstAddr] = destinations
	}
	return true
}

func (c *comparison) exportTerm(t *term) Term {
	exported := Term{Vector: t.vector, Match: map[traffic.Dimension][]string{}}
	for _, field := range matchFields {
		for _, values := range slices.SortedFunc(slices.Values(t.conjunction[field]), func(a, b traffic.ValueRange) int { return a.First.Compare(b.First) }) {
			if field == traffic.PacketLength {
				exported.IPLengths = append(exported.IPLengths, convertLengths(values))
				values = c.findFrameLengths(t.conjunction, values)
			}
			exported.Match[field] = append(exported.Match[field], field.Fields()[0].Format(values, nil))
		}
	}
	return exported
}

// convertLengths returns the first and the last IP length that a range of a conjunction stands for.
func convertLengths(values traffic.ValueRange) [2]uint64 {
	if values.First.Low-1 <= traffic.MinIPBytes {
		return [2]uint64{0, values.Last.Low - 1}
	}
	return [2]uint64{values.First.Low - 1, values.Last.Low - 1}
}

// findFrameLengths returns the range of packet_length of the current packets that meet conditions with ipLengths.
func (c *comparison) findFrameLengths(conditions conjunction, ipLengths traffic.ValueRange) traffic.ValueRange {
	conditions[traffic.PacketLength] = []traffic.ValueRange{ipLengths}
	readFrameLength := func(p point, field traffic.Dimension) traffic.Value { return p.Sample.Value(field) }
	if ranges := c.findLengthRange(func(p point) bool { return conditions.matches(p, 0) }, readFrameLength); ranges != nil {
		return ranges[0]
	}
	return traffic.NewValueRange(ipLengths.First.Low+traffic.EthernetHeaderBytes, ipLengths.Last.Low+traffic.EthernetHeaderBytes)
}

// findLengthRange returns the one range that has the lengths of the selected current points, or nil if there are none.
func (c *comparison) findLengthRange(isSelected func(point) bool, readValue func(point, traffic.Dimension) traffic.Value) []traffic.ValueRange {
	var lengths []uint64
	for _, p := range slices.Concat(c.searchPoints, c.testPoints) {
		if !p.isEarlier && isSelected(p) {
			lengths = append(lengths, readValue(p, traffic.PacketLength).Low)
		}
	}
	if lengths == nil {
		return nil
	}
	return []traffic.ValueRange{traffic.NewValueRange(slices.Min(lengths), slices.Max(lengths))}
}
