package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/setup/csvtable"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Limits of a trace. maxTracePackets keeps every sum of bytes below 2^63.
const (
	maxTraceRows         = 20_000_000
	maxTraceEdges        = 100_000
	maxTraceCustomers    = 1_000_000
	maxTracePackets      = 1e14
	maxTracePacketBytes  = math.MaxUint16
	maxTraceMilliseconds = math.MaxUint32
)

const (
	columnStart = iota
	columnDuration
	columnEdge
	columnRegion
	columnSource
	columnCustomer
	columnPort
	columnPackets
	columnPacketBytes
	columnProtocol
	columnSourcePort
	columnDestination
	columnTCPFlags
	columnDirection
)

var traceFormat = csvtable.Format{IgnoresUnknownColumns: true, Columns: []csvtable.Column{
	{Name: "start_ms"}, {Name: "duration_ms"}, {Name: "edge"}, {Name: "region"}, {Name: "src_addr"},
	{Name: "customer"}, {Name: "dst_port"}, {Name: "packets"}, {Name: "packet_bytes"},
	{Name: "protocol", Optional: true}, {Name: "src_port", Optional: true}, {Name: "dst_addr", Optional: true}, {Name: "tcp_flags", Optional: true},
	{Name: "direction", Optional: true},
}}

// traceBuilder collects the rows of a trace.
type traceBuilder struct {
	edges map[string]*edgeRows
	// customers numbers names in order of first appearance, and equates the spellings that a cluster does.
	customers *customer.Builder
	// destinations has one copy of each dst_addr.
	destinations   map[netip.Addr]*traffic.Address
	rowCount       int
	packetCount    uint64
	lastTime       int64
	maxPacketBytes uint32
	hasEgress      bool
}

type edgeRows struct {
	traffic.Edge
	rows [traffic.DirectionCount][]traceRow
}

func newTraceBuilder() *traceBuilder {
	return &traceBuilder{
		edges: map[string]*edgeRows{}, customers: customer.NewBuilder(nil),
		destinations: map[netip.Addr]*traffic.Address{}, maxPacketBytes: traffic.FullFrameBytes,
	}
}

func loadTrace(spec Spec) (*Workload, error) {
	builder := newTraceBuilder()
	if err := traceFormat.ReadFile(spec.TracePath, builder.addRow); err != nil {
		return nil, err
	}
	if builder.rowCount == 0 {
		return nil, fmt.Errorf("trace %s has no rows", spec.TracePath)
	}
	builder.hasEgress = builder.hasEgress && spec.HasEgress
	return builder.build(spec.Seed), nil
}

func (b *traceBuilder) addRow(cells *csvtable.Row) error {
	if b.rowCount++; b.rowCount > maxTraceRows {
		return fmt.Errorf("the trace has more than %d rows", maxTraceRows)
	}
	row, err := parseTraceRow(cells)
	if err != nil {
		return err
	}
	if row.dstAddr, err = b.findDestination(cells.Text(columnDestination)); err != nil {
		return err
	}
	direction, err := traffic.ParseDirection(cells.Text(columnDirection))
	if err != nil {
		return err
	}
	b.hasEgress = b.hasEgress || direction == traffic.Egress
	edge, err := b.findEdge(cells.Text(columnEdge), cells.Text(columnRegion))
	if err != nil {
		return err
	}
	if row.customer, err = b.findCustomer(cells.Text(columnCustomer)); err != nil || row.packetCount == 0 {
		return err
	}
	if b.packetCount += row.packetCount; b.packetCount > maxTracePackets {
		return fmt.Errorf("the trace has more than %g packets", float64(maxTracePackets))
	}
	b.lastTime = max(b.lastTime, row.computeLastTime())
	b.maxPacketBytes = max(b.maxPacketBytes, row.packetBytes)
	edge.rows[direction] = append(edge.rows[direction], row)
	return nil
}

// isAbsent reports whether a cell states that the flow has no such field.
func isAbsent(cell string) bool { return cell == "" || cell == customer.NoneName }

// parseTraceRow parses every cell that is not a name.
func parseTraceRow(cells *csvtable.Row) (row traceRow, err error) {
	start, err := cells.Uint(columnStart, maxTraceMilliseconds)
	if err != nil {
		return row, fmt.Errorf("%w (times count from the start of the trace, not from 1970)", err)
	}
	duration, durationErr := cells.Uint(columnDuration, maxTraceMilliseconds-start)
	packetCount, packetsErr := cells.Uint(columnPackets, maxTracePackets)
	packetBytes, bytesErr := cells.Uint(columnPacketBytes, maxTracePacketBytes)
	if err := cmp.Or(durationErr, packetsErr, bytesErr); err != nil {
		return row, err
	}
	if packetCount > 0 && packetBytes == 0 {
		return row, fmt.Errorf("packet_bytes is 0 in a flow of %d packets", packetCount)
	}
	row = traceRow{start: uint32(start), duration: uint32(duration), packetCount: packetCount, packetBytes: uint32(packetBytes)}
	if text := cells.Text(columnSource); !isAbsent(text) {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return row, fmt.Errorf("src_addr %q is not an IPv4 or IPv6 address", text)
		}
		// A dual-stack server logs an IPv4 client as ::ffff:a.b.c.d.
		row.srcPrefix = traffic.EncodePrefix(address.Unmap())
	}
	var errs [4]error
	row.dstPort, errs[0] = parsePort(cells, columnPort)
	row.srcPort, errs[1] = parsePort(cells, columnSourcePort)
	row.protocol, errs[2] = parseOctet(traffic.Protocol, cmp.Or(cells.Text(columnProtocol), "tcp"))
	row.tcpFlags, errs[3] = parseOctet(traffic.TCPFlags, cmp.Or(cells.Text(columnTCPFlags), traffic.NoneName))
	return row, cmp.Or(errs[:]...)
}

func parsePort(cells *csvtable.Row, column int) (uint32, error) {
	if isAbsent(cells.Text(column)) {
		return traffic.None, nil
	}
	port, err := cells.Uint(column, math.MaxUint16)
	return traffic.EncodePort(uint16(port)), err
}

// parseOctet returns the value of the protocol or tcp_flags field.
func parseOctet(field traffic.Dimension, text string) (uint16, error) {
	values, err := field.Fields()[0].Parse(text, nil)
	if err == nil && values.First != values.Last {
		err = fmt.Errorf("%s %q is a range, expected one value", field, text)
	}
	return uint16(values.First.Low), err
}

func (b *traceBuilder) findDestination(text string) (*traffic.Address, error) {
	var address netip.Addr
	if !isAbsent(text) {
		var err error
		if address, err = netip.ParseAddr(text); err != nil {
			return nil, fmt.Errorf("dst_addr %q is not an IPv4 or IPv6 address", text)
		}
	}
	if b.destinations[address] == nil {
		b.destinations[address] = new(traffic.AddressFrom(address.Unmap()))
	}
	return b.destinations[address], nil
}

func (b *traceBuilder) findEdge(name, region string) (*edgeRows, error) {
	edge := b.edges[name]
	switch {
	case name == "" || region == "":
		return nil, fmt.Errorf("edge %q and region %q must not be empty", name, region)
	case edge == nil && len(b.edges) == maxTraceEdges:
		return nil, fmt.Errorf("the trace has more than %d edges", maxTraceEdges)
	case edge == nil:
		edge = &edgeRows{Edge: traffic.Edge{Name: strings.Clone(name), Region: strings.Clone(region)}}
		b.edges[edge.Name] = edge
	case edge.Region != region:
		return nil, fmt.Errorf("edge %q is in region %q, but an earlier row has it in %q", name, region, edge.Region)
	}
	return edge, nil
}

func (b *traceBuilder) findCustomer(name string) (uint32, error) {
	if isAbsent(name) {
		return traffic.None, nil
	}
	id, err := b.customers.AddName(name)
	if id > maxTraceCustomers {
		return 0, fmt.Errorf("the trace has more than %d customers", maxTraceCustomers)
	}
	return id, err
}

// build numbers edges by region and name, and customers by name, so that the order of rows has no effect.
func (b *traceBuilder) build(seed uint64) *Workload {
	traces := [traffic.DirectionCount]trace{make(trace, len(b.edges)), make(trace, len(b.edges))}
	workload := &Workload{
		EpochCount:     int(b.lastTime/epochMilliseconds) + 1,
		MaxPacketBytes: b.maxPacketBytes,
		seed:           seed,
		source:         traces[traffic.Ingress],
	}
	customers := b.customers.Build()
	for index := range customers.NameCount() {
		name, _ := customers.Name(uint32(index + 1))
		workload.Customers = append(workload.Customers, name)
	}
	slices.Sort(workload.Customers)
	sortedIDs := make([]uint32, len(workload.Customers)+1)
	for index, name := range workload.Customers {
		id, _ := customers.ID(name)
		sortedIDs[id] = uint32(index + 1)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	compareEdges := func(a, b *edgeRows) int { return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Name, b.Name)) }
	for index, edge := range slices.SortedFunc(maps.Values(b.edges), compareEdges) {
		edge.ID = traffic.EdgeID(index + 1)
		workload.Edges = append(workload.Edges, edge.Edge)
		group.Go(func() error {
			for direction, rows := range edge.rows {
				for rowIndex := range rows {
					rows[rowIndex].customer = sortedIDs[rows[rowIndex].customer]
				}
				traces[direction][index] = newTraceEdge(rows)
			}
			return nil
		})
	}
	_ = group.Wait() // no function fails
	if b.hasEgress {
		workload.addEgress(traces[traffic.Egress])
	}
	return workload
}
