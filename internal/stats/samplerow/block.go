package samplerow

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

const (
	// MaxEpochRowCount limits the rows of one edge in one epoch and direction.
	MaxEpochRowCount = 1 << 15
	// MaxBlockRowCount limits the rows of a block.
	MaxBlockRowCount = MinuteEpochCount * MaxEpochRowCount
	// maxTotal keeps the sum of each total over a shard's minute within 64 bits.
	maxTotal = 1 << 50
	maxEpoch = 1 << 32
)

// Degradation states why an edge-epoch makes an answer partial although it is counted.
type Degradation uint32

// The degradations, which are part of the stored format.
const (
	NotDegraded Degradation = iota
	CountedLoss
	ClockUnverified
	DelayExceeded
	TemplateUnconfirmed
	UnboundedLoss
)

// Reason returns the reason that an answer states, which is empty for NotDegraded.
func (d Degradation) Reason() traffic.Reason {
	return [...]traffic.Reason{
		CountedLoss: traffic.ReasonCountedLoss, ClockUnverified: traffic.ReasonClockUnverified, DelayExceeded: traffic.ReasonDelayExceeded,
		TemplateUnconfirmed: traffic.ReasonTemplateUnconfirmed, UnboundedLoss: traffic.ReasonUnboundedLoss,
	}[min(d, UnboundedLoss)]
}

// Section describes one edge-epoch in one direction.
type Section struct {
	// Edge is 0 in a block, whose edge is its sender.
	Edge traffic.EdgeID
	// Checksum is that of the summary that was sealed from the same samples.
	Checksum uint32
	Attributes
	Totals Totals
}

// Attributes are what decides whether a query counts a Section, and which table bounds it.
type Attributes struct {
	// EpochOffset counts from the minute.
	EpochOffset       int
	CustomerMapDigest uint64
	// ObservedFields are those that the edge's input and release supply.
	ObservedFields traffic.FieldSet
	TableID        uint64
	// RiseID is the result of ListRises for the plan whose risen customers have had its weights, or 0.
	RiseID      uint32
	Degradation Degradation
}

// The first columns of a frame of sections. Those of Totals follow.
const (
	SectionEdge = iota
	sectionChecksum
	SectionEpochOffset
	sectionCustomerMapDigest
	sectionObservedFields
	sectionTableID
	sectionDegradation
	sectionRiseID
	fixedSectionColumnCount
)

// SectionLayout describes a frame of sections.
var SectionLayout = func() (layout Layout) {
	for id := range uint64(fixedSectionColumnCount + totalCount) {
		layout = append(layout, id)
	}
	return layout
}()

// BuildSectionFrame returns a frame with an element for each of sections.
func BuildSectionFrame(sections []Section) Frame {
	frame := SectionLayout.NewFrame()
	for column := range frame {
		frame[column] = make([]uint64, len(sections))
	}
	for index := range sections {
		s := &sections[index]
		fixed := [...]uint64{uint64(s.Edge), uint64(s.Checksum), uint64(s.EpochOffset), s.CustomerMapDigest, uint64(s.ObservedFields), s.TableID, uint64(s.Degradation), uint64(s.RiseID)}
		for column, value := range fixed {
			frame[column][index] = value
		}
		for column, value := range s.Totals {
			frame[fixedSectionColumnCount+column][index] = value
		}
	}
	return frame
}

// ReadElement sets s to the element of frame at index.
func (s *Section) ReadElement(frame Frame, index int) error {
	if offset := frame[SectionEpochOffset][index]; offset >= MinuteEpochCount {
		return fmt.Errorf("a section has the epoch offset %d, expected less than %d", offset, MinuteEpochCount)
	}
	s.Edge, s.Checksum = traffic.EdgeID(frame[SectionEdge][index]), uint32(frame[sectionChecksum][index])
	s.Attributes = Attributes{
		EpochOffset:       int(frame[SectionEpochOffset][index]),
		CustomerMapDigest: frame[sectionCustomerMapDigest][index],
		ObservedFields:    traffic.FieldSet(frame[sectionObservedFields][index]),
		TableID:           frame[sectionTableID][index],
		RiseID:            uint32(frame[sectionRiseID][index]),
		Degradation:       Degradation(frame[sectionDegradation][index]),
	}
	for column := range s.Totals {
		s.Totals[column] = frame[fixedSectionColumnCount+column][index]
	}
	return nil
}

func decodeSections(data []byte) ([]Section, error) {
	frame, err := SectionLayout.Decode(data, MinuteEpochCount)
	if err != nil {
		return nil, fmt.Errorf("decode sections: %w", err)
	}
	sections := make([]Section, frame.Len())
	for index := range sections {
		if err := sections[index].ReadElement(frame, index); err != nil {
			return nil, err
		}
	}
	return sections, nil
}

// Block has the rows of one edge, in one direction and in some epochs of one minute.
type Block struct {
	Minute    traffic.Epoch
	Direction traffic.Direction
	// Sections have distinct epochs, and each row has the epoch of one.
	Sections []Section
	Rows     Frame
	// RaisedWeights is as in rowpb.Block.
	RaisedWeights map[uint32]uint64
}

// FindSection returns the section with the given epoch offset, or nil.
func (b *Block) FindSection(epochOffset int) *Section {
	if index := slices.IndexFunc(b.Sections, func(s Section) bool { return s.EpochOffset == epochOffset }); index >= 0 {
		return &b.Sections[index]
	}
	return nil
}

// Append adds other, which has the same minute and direction. It ignores other if b has one of its epochs.
func (b *Block) Append(other *Block) {
	if slices.ContainsFunc(other.Sections, func(s Section) bool { return b.FindSection(s.EpochOffset) != nil }) {
		return
	}
	b.Sections = append(b.Sections, other.Sections...)
	b.Rows.AppendFrame(other.Rows)
	b.RaisedWeights = MergeWeights(b.RaisedWeights, other.RaisedWeights)
}

// MergeWeights returns weights, which may be nil, with the higher weight of each customer of both.
func MergeWeights(weights, added map[uint32]uint64) map[uint32]uint64 {
	if weights == nil && len(added) > 0 {
		weights = map[uint32]uint64{}
	}
	for customer, weight := range added {
		weights[customer] = max(weights[customer], weight)
	}
	return weights
}

// Encode returns the message of b.
func (b *Block) Encode() *rowpb.Block {
	return b.buildMessage(RowLayout.Encode(b.Rows.SelectElements(SortRows(b.Rows))))
}

// EncodeQuickly is Encode without the sort and the compression of the rows.
func (b *Block) EncodeQuickly() *rowpb.Block { return b.buildMessage(RowLayout.EncodeQuickly(b.Rows)) }

func (b *Block) buildMessage(rows []byte) *rowpb.Block {
	return &rowpb.Block{Minute: int64(b.Minute), Direction: uint32(b.Direction), RaisedWeights: b.RaisedWeights, Sections: SectionLayout.Encode(BuildSectionFrame(b.Sections)), Rows: rows}
}

// CheckBlockHeader returns the number of rows of message, if the fields that need no decoding are valid.
func CheckBlockHeader(message *rowpb.Block) (rowCount int, _ error) {
	switch minute := message.GetMinute(); {
	case minute < 0 || minute > maxEpoch || minute%MinuteEpochCount != 0:
		return 0, fmt.Errorf("the block's minute is epoch %d, expected a multiple of %d", minute, MinuteEpochCount)
	case message.GetDirection() >= traffic.DirectionCount:
		return 0, fmt.Errorf("the block has direction %d", message.GetDirection())
	case len(message.GetRaisedWeights()) > MinuteEpochCount*MaxRiseCount:
		return 0, fmt.Errorf("the block has %d raised weights, more than %d", len(message.GetRaisedWeights()), MinuteEpochCount*MaxRiseCount)
	}
	return CountElements(message.GetRows(), MaxBlockRowCount)
}

// DecodeBlock is the inverse of Block.Encode. It refuses a block that no edge draws.
func DecodeBlock(message *rowpb.Block) (*Block, error) { return new(BlockDecoder).DecodeBlock(message) }

// BlockDecoder decodes the rows of successive blocks into the same memory. Its zero value is ready for use.
type BlockDecoder struct{ rowValues []uint64 }

// DecodeBlock is the function DecodeBlock, except that the block's Rows are valid only until the next call.
func (d *BlockDecoder) DecodeBlock(message *rowpb.Block) (_ *Block, err error) {
	b := &Block{Minute: traffic.Epoch(message.GetMinute()), Direction: traffic.Direction(message.GetDirection()), RaisedWeights: message.GetRaisedWeights()}
	if _, err = CheckBlockHeader(message); err != nil {
		return nil, err
	}
	if b.Sections, err = decodeSections(message.GetSections()); err != nil {
		return nil, err
	}
	if b.Rows, err = RowLayout.decodeInto(&d.rowValues, message.GetRows(), MaxBlockRowCount); err != nil {
		return nil, fmt.Errorf("decode rows: %w", err)
	}
	return b, b.validate()
}

func (b *Block) validate() error {
	var sections [MinuteEpochCount]*Section
	for index := range b.Sections {
		s := &b.Sections[index]
		if sections[s.EpochOffset] != nil || s.Degradation > UnboundedLoss || slices.Max(s.Totals[:maxCustomerScale]) > maxTotal || s.Totals[maxBaseWeight] > MaxWeight {
			return fmt.Errorf("the section of epoch %d is repeated, or has a value out of range", b.Minute+traffic.Epoch(s.EpochOffset))
		}
		sections[s.EpochOffset] = s
	}
	for _, weight := range b.RaisedWeights {
		if weight > MaxWeight {
			return fmt.Errorf("a raised weight is %d, more than %d", weight, uint64(MaxWeight))
		}
	}
	rows := b.Rows
	for index, offset := range rows[RowEpochOffset] {
		if offset >= MinuteEpochCount || sections[offset] == nil {
			return fmt.Errorf("a row has the epoch offset %d, which no section has", offset)
		}
		weight, count := rows[RowWeight][index], rows[RowCount][index]
		maxWeight := max(sections[offset].Totals[maxBaseWeight], b.RaisedWeights[uint32(rows[RowCustomer][index])])
		if weight < 1 || weight > maxWeight || count < 1 || count > 1<<32 || rows[RowExtraBytes][index] > count || rows[RowIsProtected][index] > 1 {
			return fmt.Errorf("a row has weight %d, count %d and %d extra bytes, and its section a weight of at most %d", weight, count, rows[RowExtraBytes][index], maxWeight)
		}
		if rows[RowPacketLength][index] == traffic.None {
			return errors.New("a row has no packet_length")
		}
		for _, c := range StoredFields {
			if value := c.ReadValue(rows, index); !c.Field.IsValid(value) {
				return fmt.Errorf("a row has the %s value %v, which no packet has", c.Field.Name, value)
			}
		}
	}
	return nil
}

// CountClassPackets returns the packets of the class that rows stand for.
func CountClassPackets(rows Frame) (packetCount float64) {
	for index, protocol := range rows[rowProtocol] {
		if isInClass(protocol, rows[rowSrcPort][index]) {
			packetCount += float64(rows[RowCount][index]) * float64(rows[RowWeight][index])
		}
	}
	return packetCount
}
