package customer

import (
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"io"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/rivermark/sketchmon/internal/setup/csvtable"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	prefixColumn = iota
	nameColumn
	portColumn
	protocolColumn
	maskColumn
)

// noPrefix is the prefix cell of a row that only lists its customer.
const noPrefix = "none"

var csvFormat = csvtable.Format{
	Columns: []csvtable.Column{
		prefixColumn:   {Name: "prefix", Aliases: []string{"dst_prefix", "destination_prefix", "ip_prefix", "cidr", "network", "subnet"}},
		nameColumn:     {Name: "customer", Aliases: []string{"customer_name", "customer_id", "tenant", "name"}},
		portColumn:     {Name: "port", Aliases: []string{"ports", "port_range", "dst_port", "dst_ports", "destination_port", "destination_ports", "port_number", "service_port"}, Optional: true},
		protocolColumn: {Name: "protocol", Aliases: []string{"protocols", "proto", "ip_protocol", "l4_protocol", "transport", "transport_protocol"}, Optional: true},
		maskColumn:     {Name: "prefix_length", Aliases: []string{"prefix_len", "length", "mask", "netmask", "subnet_mask", "mask_length", "mask_len", "mask_bits"}, Optional: true},
	},
	IsFirstCell: func(cell string) bool {
		_, err := parsePrefix(cell)
		return err == nil || strings.EqualFold(cell, noPrefix)
	},
}

// ReadCSV builds a Map from a table with the columns prefix, customer and optionally port and protocol, whose
// header is optional. Any other column must be in ignoredColumns. The Map retains the IDs of previous, which may be nil.
func ReadCSV(input io.Reader, previous *Map, ignoredColumns ...string) (*Map, error) {
	builder := NewBuilder(previous)
	if err := csvFormat.IgnoreColumns(ignoredColumns).Read(input, builder.addRow); err != nil {
		return nil, err
	}
	return builder.buildWithinLimit(previous)
}

// ReadCSVFile is ReadCSV for the file at path.
func ReadCSVFile(path string, previous *Map, ignoredColumns ...string) (*Map, error) {
	builder := NewBuilder(previous)
	if err := csvFormat.IgnoreColumns(ignoredColumns).ReadFile(path, builder.addRow); err != nil {
		return nil, err
	}
	return builder.buildWithinLimit(previous)
}

func (b *Builder) addRow(row *csvtable.Row) error {
	name, err := row.Name(nameColumn)
	if err != nil {
		return err
	}
	ports, err := parsePorts(row.Text(portColumn))
	if err != nil {
		return err
	}
	protocols, err := parseProtocols(row.Text(protocolColumn))
	if err != nil {
		return err
	}
	if strings.EqualFold(row.Text(prefixColumn), noPrefix) {
		const advice = "needs a prefix; write 0.0.0.0/0 and ::/0 for every address"
		switch {
		case ports.isSet:
			return fmt.Errorf("port %s %s", ports, advice)
		case protocols[0] != traffic.None:
			return fmt.Errorf("protocol %s %s", row.Text(protocolColumn), advice)
		}
		return b.listCustomer(name)
	}
	text := readPrefixText(row)
	prefix, err := parsePrefix(text)
	if err != nil {
		return fmt.Errorf("prefix %q is not an IP address or a CIDR prefix such as 192.0.2.0/24", text)
	}
	if row.Text(maskColumn) != "" && !strings.HasSuffix(text, "/"+readPrefixLength(row)) {
		return fmt.Errorf("prefix %q contradicts its prefix length %q", text, row.Text(maskColumn))
	}
	for _, protocol := range protocols {
		if ports.isSet && protocol != traffic.None && !traffic.HasPorts(uint8(protocol-1)) {
			return fmt.Errorf("protocol %s has no ports, so port %s would match nothing", formatProtocol(protocol), ports)
		}
		if err := b.addPrefixRow(prefix, ports, protocol, name); err != nil {
			return err
		}
	}
	return nil
}

// readPrefixText returns row's prefix, with the length from its own column if it has none.
func readPrefixText(row *csvtable.Row) string {
	text := row.Text(prefixColumn)
	if row.Text(maskColumn) != "" && !strings.Contains(text, "/") {
		text += "/" + readPrefixLength(row)
	}
	return text
}

// readPrefixLength returns the prefix length that row states as "24", "/24" or "255.255.255.0". It passes invalid text on.
func readPrefixLength(row *csvtable.Row) string {
	if length, err := row.Uint(maskColumn, 128); err == nil {
		return strconv.FormatUint(length, 10)
	}
	text := row.Text(maskColumn)
	mask, err := netip.ParseAddr(text)
	if err != nil || !mask.Is4() {
		return strings.TrimPrefix(text, "/")
	}
	word := binary.BigEndian.Uint32(mask.AsSlice())
	if length := bits.OnesCount32(word); word<<length == 0 {
		return strconv.Itoa(length)
	}
	return text
}

// parsePrefix accepts a CIDR prefix or a single address.
func parsePrefix(text string) (netip.Prefix, error) {
	if strings.Contains(text, "/") {
		return netip.ParsePrefix(text)
	}
	address, err := netip.ParseAddr(text)
	return netip.PrefixFrom(address, address.BitLen()), err
}

// WriteCSV writes the table from which ReadCSV builds the same rows. It omits the last columns if no row needs them.
// A table that is not ASCII starts with a byte order mark, without which Excel decodes it in the system's code page.
func (m *Map) WriteCSV(output io.Writer) error {
	rows := m.listRows()
	lastColumn := nameColumn
	if slices.ContainsFunc(rows, row.hasProtocol) {
		lastColumn = protocolColumn
	} else if slices.ContainsFunc(rows, row.isRestricted) {
		lastColumn = portColumn
	}
	if slices.ContainsFunc(rows, m.hasNonASCIIName) {
		if _, err := io.WriteString(output, "\ufeff"); err != nil {
			return err
		}
	}
	writer := csv.NewWriter(output)
	_ = writer.Write([]string{"prefix", "customer", "port", "protocol"}[:lastColumn+1]) // writer.Error reports any failure.
	for _, row := range rows {
		prefix := noPrefix
		if row.hasPrefix() {
			prefix = row.toPrefix().String()
		}
		name, _ := m.Name(row.id)
		_ = writer.Write([]string{prefix, csvtable.EscapeFormula(name), row.ports.String(), formatProtocol(row.protocol)}[:lastColumn+1])
	}
	writer.Flush()
	return writer.Error()
}

func (m *Map) hasNonASCIIName(r row) bool {
	name, _ := m.Name(r.id)
	return utf8.RuneCountInString(name) < len(name)
}
