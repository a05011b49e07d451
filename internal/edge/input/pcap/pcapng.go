package pcap

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// sectionMagic is blockSection in either byte order.
	sectionMagic   = "\x0a\x0d\x0d\x0a"
	byteOrderMagic = 0x1a2b3c4d

	blockSection        = 0x0a0d0d0a
	blockInterface      = 1
	blockObsoletePacket = 2
	blockSimplePacket   = 3
	blockStatistics     = 5
	blockEnhancedPacket = 6

	optionName           = 2
	optionTimeResolution = 9
	optionCheckSequence  = 13
	optionTimeOffset     = 14
	// These belong to a packet, and the options above to an interface.
	optionFlags     = 2
	optionDropCount = 4
	// These belong to a statistics block.
	optionInterfaceDrops = 5
	optionSystemDrops    = 7

	// maxDropCount keeps the sums of drops, and their bytes, within a summary's range.
	maxDropCount = 1 << 40

	// framingBytes is a block's type and its two length fields.
	framingBytes  = 12
	maxBlockBytes = 256 << 20
)

// pcapngFile reads the pcapng format. It skips the blocks that describe no packet, interface or drops.
type pcapngFile struct {
	*stream
	// interfaces are those of the current section.
	interfaces []captureInterface
	// dropCount is the packets that the file has so far declared as dropped by its capture.
	dropCount uint64
}

type captureInterface struct {
	name               string
	linkType           packet.LinkType
	snapshotBytes      uint32
	ticksPerSecond     uint64
	offsetSeconds      int64
	checkSequenceBytes uint32
	// These are the same drops, as the packets and as the statistics blocks state them. A writer may omit either.
	packetDropCount, statisticsDropCount uint64
}

func (f *pcapngFile) readFrame(frame *Frame) error {
	for {
		blockType, body, err := f.readBlock()
		if err != nil {
			return err
		}
		switch blockType {
		case blockEnhancedPacket, blockObsoletePacket, blockSimplePacket:
			return f.decodePacket(blockType, body, frame)
		case blockSection:
			err = f.beginSection(body)
		case blockInterface:
			err = f.addInterface(body)
		case blockStatistics:
			err = f.readStatistics(body)
		}
		if err != nil {
			return err
		}
	}
}

// readBlock returns a body that holds at least the fixed fields of its type, and whole words.
func (f *pcapngFile) readBlock() (blockType uint32, body []byte, err error) {
	header := f.peek(framingBytes)
	if header == nil {
		return 0, nil, f.explainEnd()
	}
	minBytes := uint32(framingBytes)
	switch blockType = f.decodeUint32(header); blockType {
	case blockEnhancedPacket, blockObsoletePacket:
		minBytes += 20
	case blockSimplePacket:
		minBytes += 4
	case blockInterface:
		minBytes += 8
	case blockStatistics:
		minBytes += 12
	case blockSection:
		minBytes += 16
		f.isBigEndian = header[8] == byteOrderMagic>>24
	}
	length := f.decodeUint32(header[4:])
	if length < minBytes || length > maxBlockBytes || length%4 != 0 {
		return 0, nil, fmt.Errorf("%w: block length %d is not a multiple of 4 in [%d, %d]", ErrCorrupt, length, minBytes, maxBlockBytes)
	}
	block := f.take(int(length))
	if block == nil {
		return 0, nil, f.explainShortage()
	}
	if repeated := f.decodeUint32(block[length-4:]); repeated != length {
		return 0, nil, fmt.Errorf("%w: a block starts with length %d and ends with %d", ErrCorrupt, length, repeated)
	}
	return blockType, block[8 : length-4], nil
}

func (f *pcapngFile) beginSection(body []byte) error {
	if magic, version := f.decodeUint32(body), f.decodeUint16(body[4:]); magic != byteOrderMagic || version != 1 {
		return fmt.Errorf("%w: pcapng section has byte-order magic %x and version %d, expected %x and 1", ErrUnsupportedFormat, magic, version, byteOrderMagic)
	}
	f.interfaces = f.interfaces[:0]
	return nil
}

func (f *pcapngFile) addInterface(body []byte) error {
	added := captureInterface{linkType: packet.LinkType(f.decodeUint16(body)), snapshotBytes: f.decodeUint32(body[4:]), ticksPerSecond: 1e6}
	err := f.readOptions(body[8:], func(code uint16, value []byte) error {
		switch length := len(value); {
		case code == optionName:
			added.name = traffic.EscapeInterfaceName(strings.TrimRight(string(value), "\x00"))
		case code == optionCheckSequence && length == 1:
			// The specification gives this length in bits, and its example in bytes. Writers use both.
			if added.checkSequenceBytes = uint32(value[0]); value[0] >= 8 {
				added.checkSequenceBytes /= 8
			}
		case code == optionTimeResolution && length == 1:
			// The highest bit selects a negative power of 2 instead of 10.
			ticksPerSecond := math.Pow([]float64{10, 2}[value[0]>>7], float64(value[0]&0x7f))
			if ticksPerSecond >= math.MaxUint64 {
				return fmt.Errorf("%w: time resolution %#x exceeds 64 bits", ErrCorrupt, value[0])
			}
			added.ticksPerSecond = uint64(ticksPerSecond)
		case code == optionTimeOffset && length == 8:
			added.offsetSeconds = int64(f.decodeUint64(value))
		}
		return nil
	})
	f.interfaces = append(f.interfaces, added)
	return err
}

func (f *pcapngFile) decodeUint64(value []byte) uint64 {
	low, high := f.decodeUint32(value), f.decodeUint32(value[4:])
	if f.isBigEndian {
		low, high = high, low
	}
	return uint64(high)<<32 | uint64(low)
}

func (f *pcapngFile) findInterface(index uint32) (*captureInterface, error) {
	if int(index) >= len(f.interfaces) {
		return nil, fmt.Errorf("%w: interface %d is not among the section's %d", ErrCorrupt, index, len(f.interfaces))
	}
	return &f.interfaces[index], nil
}

// decodeDropCount returns 0 for the largest value, with which writers state that they have no count.
func (f *pcapngFile) decodeDropCount(value []byte) uint64 {
	if len(value) != 8 || f.decodeUint64(value) == math.MaxUint64 {
		return 0
	}
	return min(f.decodeUint64(value), maxDropCount+1)
}

// addDrops takes the drops before one packet of source, and its cumulative drops from a statistics block.
func (f *pcapngFile) addDrops(source *captureInterface, packetDropCount, statisticsDropCount uint64) error {
	previous := max(source.packetDropCount, source.statisticsDropCount)
	source.packetDropCount += packetDropCount
	source.statisticsDropCount = max(source.statisticsDropCount, statisticsDropCount)
	if f.dropCount += max(source.packetDropCount, source.statisticsDropCount) - previous; f.dropCount > maxDropCount {
		return fmt.Errorf("%w: the file declares more than %d dropped packets", ErrCorrupt, uint64(maxDropCount))
	}
	return nil
}

func (f *pcapngFile) readStatistics(body []byte) error {
	source, err := f.findInterface(f.decodeUint32(body))
	if err != nil {
		return err
	}
	var dropCount uint64
	err = f.readOptions(body[12:], func(code uint16, value []byte) error {
		if code == optionInterfaceDrops || code == optionSystemDrops {
			dropCount = min(dropCount+f.decodeDropCount(value), maxDropCount+1)
		}
		return nil
	})
	return cmp.Or(err, f.addDrops(source, 0, dropCount))
}

// readOptions calls visit for each of a block's options, which are whole words.
func (f *pcapngFile) readOptions(options []byte, visit func(code uint16, value []byte) error) error {
	for len(options) > 0 && f.decodeUint16(options) != 0 {
		code := f.decodeUint16(options)
		length := int(f.decodeUint16(options[2:]))
		if length > len(options)-4 {
			return fmt.Errorf("%w: option %d has length %d, which exceeds its block", ErrCorrupt, code, length)
		}
		if err := visit(code, options[4:4+length]); err != nil {
			return err
		}
		options = options[4+(length+3)&^3:]
	}
	return nil
}

func (f *pcapngFile) decodePacket(blockType uint32, body []byte, frame *Frame) error {
	var index uint32
	var dropCount uint64
	switch blockType {
	case blockEnhancedPacket:
		index = f.decodeUint32(body)
	case blockObsoletePacket:
		index = uint32(f.decodeUint16(body))
		if stated := f.decodeUint16(body[2:]); stated != math.MaxUint16 {
			dropCount = uint64(stated)
		}
	}
	source, err := f.findInterface(index)
	if err != nil {
		return err
	}
	var capturedBytes uint32
	if blockType == blockSimplePacket {
		frame.Time = time.Time{}
		frame.Length = f.decodeUint32(body)
		body = body[4:]
		if capturedBytes = frame.Length; source.snapshotBytes != 0 {
			capturedBytes = min(capturedBytes, source.snapshotBytes)
		}
	} else {
		frame.Time = source.convertTicks(uint64(f.decodeUint32(body[4:]))<<32 | uint64(f.decodeUint32(body[8:])))
		capturedBytes = f.decodeUint32(body[12:])
		frame.Length = f.decodeUint32(body[16:])
		body = body[20:]
	}
	if int(capturedBytes) > len(body) {
		return fmt.Errorf("%w: captured length %d exceeds the %d bytes of its block", ErrCorrupt, capturedBytes, len(body))
	}
	checkSequenceBytes := source.checkSequenceBytes
	if blockType != blockSimplePacket {
		err := f.readOptions(body[(capturedBytes+3)&^3:], func(code uint16, value []byte) error {
			if code == optionFlags && len(value) == 4 {
				// Bits 5 to 8 are the length of this packet's check sequence, or 0 if it is not stated.
				checkSequenceBytes = cmp.Or(f.decodeUint32(value)>>5&0x0f, checkSequenceBytes)
			} else if code == optionDropCount && blockType == blockEnhancedPacket {
				dropCount = f.decodeDropCount(value)
			}
			return nil
		})
		if err == nil && dropCount != 0 {
			err = f.addDrops(source, dropCount, 0)
		}
		if err != nil {
			return err
		}
	}
	frame.LinkType, frame.Interface = source.linkType, source.name
	frame.Data = body[:capturedBytes]
	frame.stripCheckSequence(checkSequenceBytes)
	return checkLinkType(frame.LinkType)
}

func (i *captureInterface) convertTicks(ticks uint64) time.Time {
	high, low := bits.Mul64(ticks%i.ticksPerSecond, uint64(time.Second))
	nanoseconds, _ := bits.Div64(high, low, i.ticksPerSecond)
	return time.Unix(int64(ticks/i.ticksPerSecond)+i.offsetSeconds, int64(nanoseconds))
}
