package customer

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/rivermark/sketchmon/internal/setup/csvtable"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The patterns match headers such as src_port, first_ip and port_to.
const (
	endpointPattern = `(ip|addr|address|prefix|cidr|network|subnet|port|ports)`
	limitPattern    = `(first|last|start|end|from|to|min|max)`
	everyRowApplies = "every row applies from the upload until the next one"
	rowHasOnePrefix = "a row has one prefix"
)

// unsupportedColumns would change what a row matches. The last six are judged by their cells too,
// because an inventory has such headers for other things, as in a switch port or a parent prefix.
var unsupportedColumns = []csvtable.UnsupportedColumn{
	{
		Header:    regexp.MustCompile(`^((src|source|client|remote|tcp|udp)` + endpointPattern + `|` + limitPattern + endpointPattern + `|` + endpointPattern + limitPattern + `|direction|except|excluded?)$`),
		IsNeutral: matchCell(`any|all|both|\*|no|false|0\.0\.0\.0/0|::/0`),
		Reason:    "a row matches only by its prefix, port and protocol, in both directions",
	},
	{Header: regexp.MustCompile(`^(is)?(enabled|active)$`), IsNeutral: matchCell(`y|yes|true|1|x|on|enabled|active`), Reason: everyRowApplies},
	{Header: regexp.MustCompile(`^(is)?(disabled|inactive|deleted)$`), IsNeutral: matchCell(`n|no|false|0|off`), Reason: everyRowApplies},
	{Header: regexp.MustCompile(`^((valid|effective)(from|to|until)|expires)$`), IsNeutral: matchCell(`never`), Reason: everyRowApplies},
	{
		Header: regexp.MustCompile(`\b(d|s|dest|dst|destination|listen|server|service|local|target|l4|tcpudp)?ports?(no|num|numbers?|ranges?|\d)?\b`),
		IsNeutral: func(row *csvtable.Row, cell string) bool {
			return cell == row.Text(portColumn) || !portListPattern.MatchString(cell)
		},
		Reason: "only the column port restricts a row's ports",
	},
	{
		Header: regexp.MustCompile(`\b(ip|l4)?(protos?|protocols?|transport)\b`),
		IsNeutral: func(row *csvtable.Row, cell string) bool {
			protocols, err := parseProtocols(cell)
			return err != nil || protocols[0] == traffic.None || strings.EqualFold(cell, row.Text(protocolColumn))
		},
		Reason: "only the column protocol restricts a row's protocols",
	},
	{
		Header: regexp.MustCompile(`mask|bits|length|len\b|size|cidr|prefix|subnet|network`),
		IsNeutral: func(row *csvtable.Row, cell string) bool {
			_, err := netip.ParseAddr(row.Text(prefixColumn))
			return err != nil || row.Text(maskColumn) != "" || !maskPattern.MatchString(cell)
		},
		Reason: "only the column prefix_length gives a bare address its length",
	},
	{
		Header:    regexp.MustCompile(`\bexcl\b|exclud|exclusion|except`),
		IsNeutral: func(_ *csvtable.Row, cell string) bool { return !addressPattern.MatchString(cell) },
		Reason:    "a row matches its whole prefix",
	},
	{
		Header: regexp.MustCompile(`prefix|cidr|subnet|network|range|^(ip)?v[46](addr|address|addresses)?$`),
		IsNeutral: func(row *csvtable.Row, cell string) bool {
			if other, err := parsePrefix(cell); err == nil {
				return overlapsEach(row, other) || maskPattern.MatchString(cell)
			}
			return overlapsEach(row, listPrefixes(cell)...)
		},
		Reason: rowHasOnePrefix,
	},
	{
		// A host's address under such a header can be that of a gateway.
		Header: regexp.MustCompile(`v[46]|block`),
		IsNeutral: func(row *csvtable.Row, cell string) bool {
			hasHostBits := func(prefix netip.Prefix) bool { return prefix != prefix.Masked() }
			return overlapsEach(row, slices.DeleteFunc(listPrefixes(cell), hasHostBits)...)
		},
		Reason: rowHasOnePrefix,
	},
}

// listPrefixes returns the prefixes of a cell that starts with a prefix or an address, as a list does. It omits bare addresses.
func listPrefixes(cell string) (prefixes []netip.Prefix) {
	isSeparator := func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(`,;|[]{}"'`, character)
	}
	for index, word := range strings.FieldsFunc(cell, isSeparator) {
		if prefix, err := netip.ParsePrefix(word); err == nil {
			prefixes = append(prefixes, prefix)
		} else if _, err := netip.ParseAddr(word); err != nil && index == 0 {
			break
		}
	}
	return prefixes
}

// overlapsEach reports whether the prefix of row overlaps each of others, as it does its parent and its gateway.
func overlapsEach(row *csvtable.Row, others ...netip.Prefix) bool {
	own, err := parsePrefix(readPrefixText(row))
	return err != nil || !slices.ContainsFunc(others, func(other netip.Prefix) bool { return !own.Overlaps(other) })
}

var (
	portListPattern = regexp.MustCompile(`(?i)^(((tcp|udp)[/: ]?)?\d{1,5}(\.0)?(/(tcp|udp))?([-–,;:| ]+|$))+$`)
	// addressPattern matches text that has an address, also one such as 10.1.9.*.
	addressPattern = regexp.MustCompile(`\d(\.(\d+|\*)){3}|::|(:[[:xdigit:]]+){7}`)
	// maskPattern matches a length, a netmask or a wildcard mask.
	maskPattern = regexp.MustCompile(`^(/?\d{1,3}(\.0)?|(255|0)(\.\d+){3})$`)
)

// matchCell returns a test of whether pattern matches a whole cell, in any letter case.
func matchCell(pattern string) func(*csvtable.Row, string) bool {
	compiled := regexp.MustCompile(`(?i)^(` + pattern + `)$`)
	return func(_ *csvtable.Row, cell string) bool { return compiled.MatchString(cell) }
}
