package signature

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Format is a language of filter rules.
type Format string

// The formats.
const (
	// Nftables is the input of nft -f.
	Nftables Format = "nftables"
	// Flowspec is BGP flow specifications (RFC 8955 and 8956), as a section of an ExaBGP neighbor.
	Flowspec Format = "flowspec"
)

// FormatRules returns the summary as a comment and, if the verdict is Attack, rules that drop the packets of the
// terms. Those of Unproved are commented out. name identifies them, and has only letters, digits and underscores.
func (s *Signature) FormatRules(format Format, name string, direction traffic.Direction) string {
	var text strings.Builder
	fmt.Fprintf(&text, "# %s\n", s.Summary)
	switch s.Verdict {
	case Attack:
		s.writeRules(&text, format, name, direction)
	case Unproved:
		var rules strings.Builder
		s.writeRules(&rules, format, name, direction)
		text.WriteString("# If the destination offers no such service, print the rule with sketchmon alerts show --unproved.\n")
		writeComment(&text, rules.String())
	}
	return text.String()
}

func writeComment(text *strings.Builder, lines string) {
	for line := range strings.Lines(lines) {
		text.WriteString("# " + line)
	}
}

func (s *Signature) listRules(direction traffic.Direction) (rules []rule) {
	for _, term := range s.Terms {
		rules = append(rules, term.listRules(direction)...)
	}
	return rules
}

func (s *Signature) writeRules(text *strings.Builder, format Format, name string, direction traffic.Direction) {
	switch rules := s.listRules(direction); {
	case format != Nftables:
		if slices.ContainsFunc(rules, rule.needsOtherPorts) {
			text.WriteString("# A flow specification matches only the ports of TCP and UDP, so a route with SCTP ports may drop nothing. Use the nftables form.\n")
		}
		writeFlowspec(text, rules, name)
	case direction == traffic.Egress && slices.ContainsFunc(rules, rule.dependsOnSplitting):
		var table strings.Builder
		writeNftables(&table, rules, name, direction)
		text.WriteString("# No nftables rule is known to match: it tests lengths or fragments, and nftables sees an outgoing packet before the kernel\n" +
			"# segments or fragments it. Use the Flowspec form, or the table below if this host sends these packets one by one.\n")
		writeComment(text, table.String())
	default:
		if slices.ContainsFunc(rules, rule.dependsOnMerging) {
			text.WriteString("# This table tests lengths, so it misses the consecutive TCP segments or UDP datagrams that receive offload has merged.\n" +
				"# If its counters stay low, use the Flowspec form, or run ethtool -K INTERFACE gro off lro off.\n")
		}
		writeNftables(text, rules, name, direction)
	}
}

// rule is the part of a Term in one address family, by the packets' real sources and destinations.
// It holds only numbers, so no text of a user can reach a filter.
type rule struct {
	isIPv6, isLaterFragment                       bool
	protocol                                      uint64
	sources, destinations                         []netip.Prefix
	sourcePorts, destinationPorts, flags, lengths [][2]uint64
}

// dependsOnSplitting reports whether r can match a packet, and not the buffer that it was split from.
func (r rule) dependsOnSplitting() bool {
	mayHavePayload := r.flags == nil || slices.ContainsFunc(r.flags, func(set [2]uint64) bool { return set[0]&(traffic.FlagSYN|traffic.FlagRST) == 0 })
	return r.isLaterFragment || r.lengths != nil && mayHavePayload
}

// dependsOnMerging reports whether r can match TCP segments or UDP datagrams, and not the buffer that receive offload makes of them.
func (r rule) dependsOnMerging() bool {
	if r.protocol == traffic.ProtocolUDP {
		return r.lengths != nil && !r.isLaterFragment
	}
	return r.protocol == traffic.ProtocolTCP && r.dependsOnSplitting() && slices.ContainsFunc(r.lengths, func(lengths [2]uint64) bool { return lengths[1] > maxEmptySegmentBytes })
}

// needsOtherPorts reports whether r tests the ports of a protocol besides TCP and UDP.
func (r rule) needsOtherPorts() bool {
	return !hasFlowspecPorts(r.protocol) && len(r.sourcePorts)+len(r.destinationPorts) > 0
}

func hasFlowspecPorts(protocol uint64) bool {
	return protocol == traffic.ProtocolTCP || protocol == traffic.ProtocolUDP
}

func (r rule) formatProtocol() string {
	if r.protocol == traffic.ProtocolTCP || r.protocol == traffic.ProtocolUDP || r.protocol == traffic.ProtocolICMP {
		return traffic.Protocol.Fields()[0].Format(listValue(r.protocol + 1)[0], nil)
	}
	return fmt.Sprint(r.protocol)
}

// listNumbers returns the ranges of a numeric field, without none.
func (t Term) listNumbers(field traffic.Dimension) (ranges [][2]uint64) {
	for _, key := range t.Match[field] {
		if values, err := field.Fields()[0].Parse(key, nil); err == nil && values.First.Low != traffic.None {
			ranges = append(ranges, [2]uint64{values.First.Low - 1, values.Last.Low - 1})
		}
	}
	return ranges
}

// listPrefixes returns the prefixes of an address field in one family, and whether a packet of that family can match.
func (t Term) listPrefixes(field traffic.Dimension, isIPv6 bool) (prefixes []netip.Prefix, isPossible bool) {
	for _, key := range t.Match[field] {
		prefix, _ := netip.ParsePrefix(key)
		if address, err := netip.ParseAddr(key); err == nil {
			prefix = netip.PrefixFrom(address, address.BitLen())
		}
		if prefix.IsValid() && prefix.Addr().Is6() == isIPv6 {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes, len(prefixes) > 0 || len(t.Match[field]) == 0
}

func (t Term) listRules(direction traffic.Direction) (rules []rule) {
	for _, protocols := range t.listNumbers(traffic.Protocol) {
		for _, isIPv6 := range [...]bool{false, true} {
			r := rule{
				isIPv6: isIPv6, protocol: protocols[0], flags: t.listNumbers(traffic.TCPFlags), lengths: t.IPLengths,
				sourcePorts: t.listNumbers(traffic.SrcPort), destinationPorts: t.listNumbers(traffic.DstPort),
				isLaterFragment: traffic.HasPorts(uint8(protocols[0])) && slices.Contains(slices.Concat(t.Match[traffic.DstPort], t.Match[traffic.SrcPort]), traffic.NoneName),
			}
			var hasSource, hasDestination bool
			r.sources, hasSource = t.listPrefixes(traffic.SrcPrefix, isIPv6)
			r.destinations, hasDestination = t.listPrefixes(traffic.DstAddr, isIPv6)
			if direction == traffic.Egress {
				r.sources, r.destinations, r.sourcePorts, r.destinationPorts = r.destinations, r.sources, r.destinationPorts, r.sourcePorts
			}
			if hasSource && hasDestination {
				rules = append(rules, r)
			}
		}
	}
	return rules
}

// formatRanges applies singleFormat to each range of one number, and rangeFormat to the others.
func formatRanges(ranges [][2]uint64, singleFormat, rangeFormat string) (texts []string) {
	for _, r := range ranges {
		if r[0] == r[1] {
			texts = append(texts, fmt.Sprintf(singleFormat, r[0]))
		} else {
			texts = append(texts, fmt.Sprintf(rangeFormat, r[0], r[1]))
		}
	}
	return texts
}

func formatPrefixes(prefixes []netip.Prefix) (texts []string) {
	for _, prefix := range prefixes {
		texts = append(texts, prefix.String())
	}
	return texts
}
