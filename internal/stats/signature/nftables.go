package signature

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// An IPv6 authentication header has a multiple of 8 bytes, and a check value of up to 64.
	minAuthenticationBytes, maxAuthenticationBytes = 16, 80
	// These select its first two fields. With their names, ah nexthdr and ah hdrlength, nft 1.0.6 aborts.
	nextHeaderSelector, headerLengthSelector = "@th,0,8", "@th,8,8"
)

// writeNftables hooks ingress before the reassembly of fragments, which has priority -400, and egress after
// source NAT, which has priority 100. Both then see the addresses and ports of the wire.
func writeNftables(text *strings.Builder, rules []rule, name string, direction traffic.Direction) {
	hook := "prerouting priority -450"
	if direction == traffic.Egress {
		hook = "postrouting priority 450"
	}
	fmt.Fprintf(text, "table inet %s {\n\tchain mitigation {\n\t\ttype filter hook %s; policy accept;\n", name, hook)
	text.WriteString("\t\t# This chain sees the frames that a bridge forwards only with the module br_netfilter.\n")
	for _, r := range rules {
		protocolSelector, transport := "meta l4proto", "th"
		switch {
		case r.isLaterFragment && r.isIPv6:
			protocolSelector = "frag frag-off != 0 frag nexthdr"
		case r.isLaterFragment:
			protocolSelector = "ip frag-off & 0x1fff != 0 ip protocol"
		}
		if hasFlowspecPorts(r.protocol) {
			transport = r.formatProtocol()
		}
		r.writeDrop(text, protocolSelector+" "+r.formatProtocol()+" "+r.formatTransport(transport+" sport", transport+" dport", "tcp flags =="))
	}
	writeAuthenticatedChain(text, slices.DeleteFunc(slices.Clone(rules), func(r rule) bool { return !r.isIPv6 || r.isLaterFragment }))
	text.WriteString("\t}\n}\n")
}

// writeAuthenticatedChain continues the open chain with one that repeats rules behind an IPv6 authentication header.
// An edge skips that header, but nftables takes it for the transport header, so each of its lengths needs its own offsets.
func writeAuthenticatedChain(text *strings.Builder, rules []rule) {
	if len(rules) == 0 {
		return
	}
	text.WriteString("\t\tmeta nfproto ipv6 meta l4proto ah jump authenticated\n\t}\n\tchain authenticated {\n" +
		"\t\t# The same rules behind an IPv6 authentication header, for each of its lengths.\n" +
		"\t\t# They miss packets with another extension header after it.\n")
	for _, r := range rules {
		protocol := fmt.Sprintf("%s %d ", nextHeaderSelector, r.protocol)
		if len(r.sourcePorts)+len(r.destinationPorts)+len(r.flags) == 0 {
			r.writeDrop(text, protocol)
			continue
		}
		var lengthFields []string
		for headerBytes := minAuthenticationBytes; headerBytes <= maxAuthenticationBytes; headerBytes += 8 {
			formatField := func(offset, bitCount int) string { return fmt.Sprintf("@th,%d,%d", 8*(headerBytes+offset), bitCount) }
			lengthField := fmt.Sprint(headerBytes/4 - 2)
			r.writeDrop(text, protocol+headerLengthSelector+" "+lengthField+" "+r.formatTransport(formatField(0, 16), formatField(2, 16), formatField(13, 8)))
			lengthFields = append(lengthFields, lengthField)
		}
		// No receiver accepts another length, so its ports do not matter.
		r.writeDrop(text, protocol+formatMatch(headerLengthSelector+" !=", lengthFields))
	}
}

// writeDrop writes r as a line of a chain. transportMatches test its protocol, ports and flags, and end with a space.
func (r rule) writeDrop(text *strings.Builder, transportMatches string) {
	header, family := "ip", "ipv4"
	if r.isIPv6 {
		header, family = "ip6", "ipv6"
	}
	addresses := formatMatch(header+" saddr", formatPrefixes(r.sources)) + formatMatch(header+" daddr", formatPrefixes(r.destinations))
	if addresses == "" {
		addresses = "meta nfproto " + family + " "
	}
	fmt.Fprintf(text, "\t\t%s%s%scounter drop\n", addresses, transportMatches, formatMatch("meta length", formatRanges(r.lengths, "%d", "%d-%d")))
}

func (r rule) formatTransport(sourceSelector, destinationSelector, flagsSelector string) string {
	return formatMatch(sourceSelector, formatRanges(r.sourcePorts, "%d", "%d-%d")) +
		formatMatch(destinationSelector, formatRanges(r.destinationPorts, "%d", "%d-%d")) +
		formatMatch(flagsSelector, formatRanges(r.flags, "%#02x", "%#02x-%#02x"))
}

// formatMatch returns the test that selector has one of values, and a space. It returns "" without values.
func formatMatch(selector string, values []string) string {
	switch len(values) {
	case 0:
		return ""
	case 1:
		return selector + " " + values[0] + " "
	}
	return selector + " { " + strings.Join(values, ", ") + " } "
}
