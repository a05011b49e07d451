package meter

import (
	"math"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// interfaceCounts divides a Recorder's totals among interfaces. The input keeps one set of totals, and each
// SelectInterface credits their growth to the interface that was selected, so a packet costs nothing further.
type interfaceCounts struct {
	// name and value are those of the selected interface, if isSelected is set.
	name       string
	value      uint32
	isSelected bool
	// hasUnnamed is set once traffic was recorded whose interface a sample's value does not identify.
	hasUnnamed bool
	// sampledBytes sums the lengths of the epoch's samples.
	sampledBytes uint64
	// credited is the part of the Recorder's totals that preceded the selection.
	credited interfaceCount
	// totals is indexed by value, and has entryCount entries with their lists. selected is the first with the selected value, or nil.
	totals     map[uint32]*interfaceCount
	entryCount int
	selected   *interfaceCount
}

type interfaceCount struct {
	name                                 string
	packetCount, byteCount, sampledBytes uint64
	// next is the entry of another name with the same value, or nil.
	next *interfaceCount
}

func (c *interfaceCounts) reset() {
	clear(c.totals)
	*c = interfaceCounts{totals: c.totals}
}

// SelectInterface states that the packets and samples that follow have crossed the interface with the given
// name, which is empty for the key none. A Recorder with traffic before the first call does not observe the field.
func (r *Recorder) SelectInterface(name string) {
	if c := &r.interfaces; !c.isSelected || c.name != name {
		r.SelectEncodedInterface(name, traffic.EncodeInterface(name))
	}
}

// SelectEncodedInterface is SelectInterface for an input that changes the interface so often that it keeps each name's value.
func (r *Recorder) SelectEncodedInterface(name string, value uint32) {
	r.creditInterface()
	c := &r.interfaces
	c.name, c.value, c.isSelected, c.selected = name, value, true, c.totals[value]
}

func (r *Recorder) creditInterface() {
	c := &r.interfaces
	packetCount, byteCount, sampledBytes := r.PacketCount-c.credited.packetCount, r.ByteCount-c.credited.byteCount, c.sampledBytes-c.credited.sampledBytes
	if packetCount|byteCount|sampledBytes == 0 {
		return
	}
	c.credited.packetCount, c.credited.byteCount, c.credited.sampledBytes = r.PacketCount, r.ByteCount, c.sampledBytes
	own := c.selected
	for ; own != nil && own.name != c.name; own = own.next {
		c.hasUnnamed = true
	}
	if !c.isSelected || own == nil && c.entryCount == traffic.MaxInterfaceCount {
		c.hasUnnamed = true
		return
	}
	if own == nil {
		if c.totals == nil {
			c.totals = map[uint32]*interfaceCount{}
		}
		own = &interfaceCount{name: c.name, next: c.selected}
		c.totals[c.value], c.selected, c.entryCount = own, own, c.entryCount+1
	}
	own.packetCount += packetCount
	own.byteCount += byteCount
	own.sampledBytes += sampledBytes
}

// listUnobserved returns Unobserved, with the interface unless every packet so far has one.
func (r *Recorder) listUnobserved(hasUnnamed bool) traffic.FieldSet {
	if hasUnnamed || r.interfaces.hasUnnamed {
		return r.Unobserved.With(traffic.Interface)
	}
	return r.Unobserved
}

// measureInterfaces returns the totals so far. Bytes are estimated if those of the whole epoch are.
func (r *Recorder) measureInterfaces() traffic.InterfaceTotals {
	r.creditInterface()
	totals := make([]traffic.InterfaceTotal, 0, len(r.interfaces.totals))
	for _, count := range r.interfaces.totals {
		for ; count != nil; count = count.next {
			byteCount := count.byteCount
			if r.IsByteCountEstimated {
				byteCount = uint64(math.Round(float64(count.sampledBytes) / r.settings.Probability))
			}
			totals = append(totals, traffic.InterfaceTotal{Name: count.name, PacketCount: count.packetCount, ByteCount: byteCount})
		}
	}
	return traffic.InterfaceTotals(nil).Add(totals...)
}
