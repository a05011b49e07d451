// Package samplerow draws, encodes and bounds sample rows: a stratified sample of whole packets'
// fields, from which any query of the past is answered. docs/internals/sample-rows.md describes them.
package samplerow

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// MinuteEpochCount is the number of epochs in a minute. A minute is named by its first epoch.
const MinuteEpochCount = 6

// FindMinute returns the minute that contains epoch.
func FindMinute(epoch traffic.Epoch) traffic.Epoch { return epoch - epoch%MinuteEpochCount }

// The first columns of a frame of rows. Those of the fields follow. A row stands for RowCount * RowWeight packets.
const (
	// RowEdge is 0 in a block, whose edge is its sender.
	RowEdge = iota
	// RowEpochOffset counts from the minute.
	RowEpochOffset
	RowWeight
	// RowCount is 1, unless a sample of several packets, such as an offloaded buffer, exceeds the weight.
	RowCount
	// RowExtraBytes is what the RowCount packets have beyond RowCount times their packet_length.
	RowExtraBytes
	// RowIsProtected is 1 for the class and for a risen customer. Tier 1 has all such rows.
	RowIsProtected
	fixedRowColumnCount
)

// FieldColumns are the indexes of one field's columns. High and IsIPv6 are 0 in a field without IPv6 values.
type FieldColumns struct {
	Field             *traffic.Field
	Low, High, IsIPv6 int
}

// ReadValue returns the field's value in the row at index.
func (c *FieldColumns) ReadValue(rows Frame, index int) traffic.Value {
	if c.High == 0 {
		return traffic.Value{Low: rows[c.Low][index]}
	}
	return traffic.Value{Low: rows[c.Low][index], High: rows[c.High][index], IsIPv6: rows[c.IsIPv6][index] != 0}
}

// ListIndexes returns the columns that ReadValue reads.
func (c *FieldColumns) ListIndexes() []int {
	if c.High == 0 {
		return []int{c.Low}
	}
	return []int{c.Low, c.High, c.IsIPv6}
}

// These describe a frame of rows. StoredFields has every field that a traffic.Sample holds.
var (
	RowLayout    = rowLayout
	StoredFields = storedFields
)

var rowLayout, storedFields = func() (layout Layout, stored []FieldColumns) {
	const firstFieldID, idsPerField = 16, 3
	for id := range uint64(fixedRowColumnCount) {
		layout = append(layout, id)
	}
	for _, field := range traffic.Fields() {
		if field.ID.IsDerived() {
			continue
		}
		id := firstFieldID + idsPerField*uint64(field.ID)
		columns := FieldColumns{Field: field, Low: len(layout)}
		layout = append(layout, id)
		if field.HasIPv6Values() {
			columns.High, columns.IsIPv6 = len(layout), len(layout)+1
			layout = append(layout, id+1, id+2)
		}
		stored = append(stored, columns)
	}
	return layout, stored
}()

// FindColumns returns the columns of the field with the given ID, or nil if rows do not store it.
func FindColumns(id traffic.Dimension) *FieldColumns {
	if index := slices.IndexFunc(StoredFields, func(c FieldColumns) bool { return c.Field.ID == id }); index >= 0 {
		return &StoredFields[index]
	}
	return nil
}

// The columns of the fields that strata, order and bytes depend on.
var (
	RowCustomer     = FindColumns(traffic.Customer).Low
	RowPacketLength = FindColumns(traffic.PacketLength).Low
	rowDstAddr      = FindColumns(traffic.DstAddr)
	rowProtocol     = FindColumns(traffic.Protocol).Low
	rowSrcPort      = FindColumns(traffic.SrcPort).Low
)

// ComputeRowBytes returns the bytes of the RowCount packets of the row at index.
func ComputeRowBytes(rows Frame, index int) uint64 {
	return rows[RowCount][index]*(rows[RowPacketLength][index]-1) + rows[RowExtraBytes][index]
}

// appendRow appends a row with the fields of sample, and fixed in the columns before those.
func appendRow(rows Frame, sample *traffic.Sample, fixed [fixedRowColumnCount]uint64) {
	for column, value := range fixed {
		rows[column] = append(rows[column], value)
	}
	for _, c := range StoredFields {
		value := c.Field.Read(sample)
		rows[c.Low] = append(rows[c.Low], value.Low)
		if c.High != 0 {
			rows[c.High], rows[c.IsIPv6] = append(rows[c.High], value.High), append(rows[c.IsIPv6], encodeBool(value.IsIPv6))
		}
	}
}

func encodeBool(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// SortRows returns the indexes of rows by customer, and then by destination, which compresses best.
func SortRows(rows Frame) []int32 {
	type sortKey struct {
		high, low uint64
		customer  uint32
		index     int32
	}
	keys := make([]sortKey, rows.Len())
	for index := range keys {
		keys[index] = sortKey{rows[rowDstAddr.High][index], rows[rowDstAddr.Low][index], uint32(rows[RowCustomer][index]), int32(index)}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.customer != b.customer {
			return cmp.Compare(a.customer, b.customer)
		}
		return cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low), cmp.Compare(a.index, b.index))
	})
	indexes := make([]int32, len(keys))
	for position, key := range keys {
		indexes[position] = key.index
	}
	return indexes
}
