package pcap

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"github.com/rivermark/sketchmon/internal/edge/input/inputtest"
	"github.com/rivermark/sketchmon/internal/edge/packet"
)

var testFrame = inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 53, make([]byte, 58))

func readAll(capture []byte) (frames []Frame, err error) {
	_, err = ReadFrames(bytes.NewReader(capture), func(frame *Frame) error {
		frames = append(frames, Frame{frame.Time.UTC(), frame.LinkType, slices.Clone(frame.Data), frame.Length, frame.Interface})
		return nil
	})
	return frames, err
}

func compress(capture []byte) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write(capture)
	writer.Close()
	return buffer.Bytes()
}

// buildPcapng returns a file with one interface and one cut-off frame for each link
// type, and the offsets at which a block ends.
func buildPcapng(linkTypes ...layers.LinkType) (capture []byte, blockEnds []int) {
	var file bytes.Buffer
	writer, _ := pcapgo.NewNgWriterInterface(&file, pcapgo.NgInterface{LinkType: layers.LinkTypeIEEE802_11}, pcapgo.NgWriterOptions{})
	endBlock := func() {
		writer.Flush()
		blockEnds = append(blockEnds, file.Len())
	}
	endBlock()
	for _, linkType := range linkTypes {
		index, _ := writer.AddInterface(pcapgo.NgInterface{LinkType: linkType})
		endBlock()
		_ = writer.WritePacket(gopacket.CaptureInfo{Timestamp: time.Unix(1, 0), InterfaceIndex: index, CaptureLength: 97, Length: 1514}, testFrame[:97])
		endBlock()
	}
	const sectionHeaderBytes = 28
	return file.Bytes(), append(blockEnds, sectionHeaderBytes)
}

func TestReadsLinkTypeAndOriginalLengthOfEachFrame(t *testing.T) {
	capture, _ := buildPcapng(layers.LinkTypeEthernet, layers.LinkTypeLinuxSLL2)
	for _, content := range [][]byte{capture, compress(capture)} {
		frames, err := readAll(content)
		if err != nil || len(frames) != 2 || frames[0].LinkType != packet.LinkEthernet || frames[1].LinkType != packet.LinkLinuxSLL2 ||
			frames[1].Length != 1514 || !bytes.Equal(frames[1].Data, testFrame[:97]) {
			t.Errorf("frames are %+v, %v, expected Ethernet and SLL2 with 97 of 1514 bytes", frames, err)
		}
	}
}

// The frames cross many refills of the buffer, and the last is larger than it.
func TestReadsWhatGopacketWrites(t *testing.T) {
	var classic, pcapng bytes.Buffer
	classicWriter := pcapgo.NewWriter(&classic)
	pcapngWriter, err := pcapgo.NewNgWriterInterface(&pcapng, pcapgo.NgInterface{LinkType: layers.LinkTypeEthernet}, pcapgo.NgWriterOptions{})
	err = errors.Join(err, classicWriter.WriteFileHeader(96, layers.LinkTypeEthernet))
	var expected []Frame
	random := rand.NewChaCha8([32]byte{})
	for i := range 1000 {
		frame := Frame{time.UnixMicro(int64(random.Uint64() % 4e15)).UTC(), packet.LinkEthernet, make([]byte, i+i/999*3*readBytes), 1 << 19, ""}
		_, _ = random.Read(frame.Data)
		info := gopacket.CaptureInfo{Timestamp: frame.Time, CaptureLength: len(frame.Data), Length: int(frame.Length)}
		err = errors.Join(err, classicWriter.WritePacket(info, frame.Data), pcapngWriter.WritePacket(info, frame.Data))
		expected = append(expected, frame)
	}
	if err := errors.Join(err, pcapngWriter.Flush()); err != nil {
		t.Fatal(err)
	}
	for i, capture := range [][]byte{classic.Bytes(), pcapng.Bytes(), compress(classic.Bytes())} {
		if actual, err := readAll(capture); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("capture %d has %d frames, %v, expected the %d that were written", i, len(actual), err, len(expected))
		}
	}
}

func buildBlock(order binary.ByteOrder, blockType uint32, fields ...any) (block []byte) {
	var body []byte
	for _, field := range fields {
		body, _ = binary.Append(body, order, field)
	}
	for _, field := range []any{blockType, uint32(len(body) + 12), body, uint32(len(body) + 12)} {
		block, _ = binary.Append(block, order, field)
	}
	return block
}

// buildSection returns a section with two interfaces, and then blocks.
func buildSection(blocks ...[]byte) []byte {
	ethernet := buildBlock(binary.BigEndian, 1, []uint16{1, 0}, uint32(0))
	return slices.Concat(buildBlock(binary.BigEndian, 0x0a0d0d0a, uint32(0x1a2b3c4d), []uint16{1, 0}, int64(-1)), ethernet, ethernet, slices.Concat(blocks...))
}

func buildPacketAfterDrops(dropCount uint64) []byte {
	return buildBlock(binary.BigEndian, 6, []uint32{0, 0, 0, 100, 100}, testFrame, []uint16{4, 8}, dropCount)
}

func TestReadsDeclaredDrops(t *testing.T) {
	buildStatistics := func(index uint32, interfaceDrops, systemDrops uint64) []byte {
		return buildBlock(binary.BigEndian, 5, []uint32{index, 0, 0}, []uint16{4, 8}, uint64(999), []uint16{5, 8}, interfaceDrops, []uint16{7, 8}, systemDrops)
	}
	for name, test := range map[string]struct {
		capture  []byte
		expected Drops
	}{
		"packets":               {buildSection(buildPacketAfterDrops(3), buildPacketAfterDrops(4)), 7},
		"obsolete packet":       {buildSection(buildBlock(binary.BigEndian, 2, []uint16{0, 9}, []uint32{0, 0, 100, 100}, testFrame)), 9},
		"cumulative statistics": {buildSection(buildStatistics(0, 1, 2), buildStatistics(0, 10, 20), buildStatistics(1, 100, 0)), 130},
		"both":                  {buildSection(buildPacketAfterDrops(3), buildStatistics(0, 5, 0)), 5},
		"two sections":          {slices.Repeat(buildSection(buildStatistics(0, 5, 0)), 2), 10},
		"unknown":               {buildSection(buildPacketAfterDrops(math.MaxUint64), buildStatistics(0, math.MaxUint64, 0)), 0},
	} {
		if actual, err := ReadFrames(bytes.NewReader(test.capture), func(*Frame) error { return nil }); actual != test.expected || err != nil {
			t.Errorf("%s: the drops are %d, %v, expected %d", name, actual, err, test.expected)
		}
	}
	for _, block := range [][]byte{buildStatistics(2, 0, 0), buildStatistics(0, 1<<63, 1<<63), buildPacketAfterDrops(1 << 41)} {
		if _, err := readAll(buildSection(block)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("the block %x gives %v, expected a corrupt capture", block, err)
		}
	}
}

// gopacket writes none of these: two byte orders, time and check sequence options, and the simple and obsolete packet blocks.
func TestReadsEveryPcapngBlockType(t *testing.T) {
	var capture []byte
	for _, order := range []binary.ByteOrder{binary.BigEndian, binary.LittleEndian} {
		addBlock := func(blockType uint32, fields ...any) {
			capture = append(capture, buildBlock(order, blockType, fields...)...)
		}
		addBlock(0x0a0d0d0a, uint32(0x1a2b3c4d), []uint16{1, 0}, int64(-1))
		addBlock(1, []uint16{1, 0}, uint32(3))
		addBlock(1, []uint16{101, 0}, uint32(0), []uint16{9, 1}, []byte{0x80 + 10, 0, 0, 0}, []uint16{14, 8}, int64(-100), uint32(0))
		addBlock(0xbad, uint32(7))
		addBlock(3, uint32(60), []byte("abc\x00"))
		addBlock(2, []uint16{1, 9}, []uint32{1, 512, 2, 70}, []byte("de\x00\x00"))
		addBlock(6, []uint32{0, 0, 1_500_000, 1, 80}, []byte("f\x00\x00\x00"), []uint16{1, 4}, []byte("note"))
		for _, statedLength := range []byte{4, 32} { // The check sequence's length is in bytes, or in bits.
			addBlock(1, []uint16{1, 0}, uint32(0), []uint16{13, 1}, []byte{statedLength, 0, 0, 0})
		}
		addBlock(6, []uint32{2, 0, 0, 7, 7}, []byte("ghi....\x00"))
		addBlock(6, []uint32{3, 0, 0, 1, 90}, []byte("j\x00\x00\x00"))
		addBlock(6, []uint32{3, 0, 0, 1, 90}, []byte("k\x00\x00\x00"), []uint16{2, 4}, uint32(2<<5|1))
	}
	expected := slices.Repeat([]Frame{
		{time.Time{}, packet.LinkEthernet, []byte("abc"), 60, ""},
		{time.Unix(1<<22-100, 5e8).UTC(), packet.LinkRawIP, []byte("de"), 70, ""},
		{time.Unix(1, 5e8).UTC(), packet.LinkEthernet, []byte("f"), 80, ""},
		{time.Unix(0, 0).UTC(), packet.LinkEthernet, []byte("ghi"), 3, ""},
		{time.Unix(0, 0).UTC(), packet.LinkEthernet, []byte("j"), 86, ""},
		{time.Unix(0, 0).UTC(), packet.LinkEthernet, []byte("k"), 88, ""},
	}, 2)
	if actual, err := readAll(capture); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("frames are %v, %v, expected %v", actual, err, expected)
	}
}

func TestStripsDeclaredCheckSequence(t *testing.T) {
	capture := inputtest.BuildCapture(0, make([]byte, 118))
	// The last byte of the little-endian link type holds a length in 16-bit words, and the flag that makes it valid.
	for flags, expected := range map[byte]int{0x24: 114, 0x14: 116, 0x20: 118, 0x04: 118} {
		capture[23] = flags
		if frames, err := readAll(capture); err != nil || int(frames[0].Length) != expected || len(frames[0].Data) != expected {
			t.Errorf("flags %#x: frames are %v, %v, expected %d bytes", flags, frames, err, expected)
		}
	}
}

// A file that ends between two records is a valid shorter file, unless it is compressed.
func TestEveryTruncationIsAnError(t *testing.T) {
	classic := inputtest.BuildCapture(0, testFrame, testFrame)
	pcapng, blockEnds := buildPcapng(layers.LinkTypeEthernet, layers.LinkTypeRaw)
	for name, test := range map[string]struct {
		capture    []byte
		recordEnds []int
	}{
		"pcap": {classic, []int{24, 24 + 16 + 100}}, "pcapng": {pcapng, blockEnds},
		"pcap.gz": {compress(classic), nil}, "pcapng.gz": {compress(pcapng), nil},
	} {
		for length := range len(test.capture) {
			if _, err := readAll(test.capture[:length]); errors.Is(err, ErrTruncated) == slices.Contains(test.recordEnds, length) {
				t.Errorf("%s cut to %d of %d bytes: error is %v", name, length, len(test.capture), err)
			}
		}
	}
}

func TestInvalidFilesHaveNamedErrors(t *testing.T) {
	patch := func(capture []byte, offset int, value ...byte) []byte {
		return slices.Concat(capture[:offset], value, capture[offset+len(value):])
	}
	classic := inputtest.BuildCapture(0, testFrame)
	wireless, _ := buildPcapng(layers.LinkTypeEthernet, layers.LinkTypeIEEE802_11)
	pcapng, blockEnds := buildPcapng(layers.LinkTypeEthernet, layers.LinkTypeEthernet)
	firstFrame := blockEnds[1]
	for name, test := range map[string]struct {
		capture  []byte
		expected error
	}{
		"text":                   {[]byte("prefix,customer\n"), ErrUnsupportedFormat},
		"pcap link type":         {patch(classic[:24], 20, 105), ErrUnsupportedLinkType},
		"pcapng link type":       {wireless, ErrUnsupportedLinkType},
		"captured length":        {patch(classic, 32, 0xff, 0xff, 0xff, 0x7f), ErrCorrupt},
		"original length":        {patch(classic, 36, 0xff, 0xff, 0xff, 0x7f), ErrCorrupt},
		"gzip checksum":          {patch(compress(classic), len(compress(classic))-8, 1, 2, 3, 4), ErrCorrupt},
		"pcapng interface":       {patch(pcapng, firstFrame+8, 9), ErrCorrupt},
		"pcapng original length": {patch(pcapng, firstFrame+24, 1, 0), ErrCorrupt},
		"pcap version":           {patch(classic, 4, 3), ErrUnsupportedFormat},
		"pcapng version":         {patch(pcapng, 12, 2), ErrUnsupportedFormat},
		"pcapng captured length": {patch(pcapng, firstFrame+20, 200), ErrCorrupt},
		"pcapng closing length":  {patch(pcapng, len(pcapng)-4, 4), ErrCorrupt},
		"zero-filled pcapng":     {append(slices.Clone(pcapng), make([]byte, 4096)...), ErrCorrupt},
		"gzip data":              {patch(compress(classic), 10, 0xff), ErrCorrupt},
		"zero-filled tail":       {append(slices.Clone(classic), make([]byte, 4096)...), ErrCorrupt},
	} {
		if _, err := readAll(test.capture); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestReadErrorIsNotCorruption(t *testing.T) {
	input := io.MultiReader(bytes.NewReader(inputtest.BuildCapture(0, testFrame)), iotest.ErrReader(os.ErrPermission))
	if _, err := ReadFrames(input, func(*Frame) error { return nil }); !errors.Is(err, os.ErrPermission) || errors.Is(err, ErrCorrupt) {
		t.Errorf("error is %v, expected only that of the input", err)
	}
}

func FuzzReadFrames(f *testing.F) {
	pcapng, _ := buildPcapng(layers.LinkTypeEthernet, layers.LinkTypeRaw)
	f.Add(pcapng)
	f.Add(compress(pcapng))
	f.Add(inputtest.BuildCapture(time.Second, testFrame, testFrame))
	f.Fuzz(func(t *testing.T, capture []byte) {
		frames, err := readAll(capture)
		isCause := func(cause error) bool { return errors.Is(err, cause) }
		if !slices.ContainsFunc([]error{nil, ErrUnsupportedFormat, ErrUnsupportedLinkType, ErrTruncated, ErrCorrupt}, isCause) {
			t.Fatalf("error %v is not a named one", err)
		}
		for _, frame := range frames {
			if len(frame.Data) > int(frame.Length) || !frame.LinkType.IsSupported() {
				t.Fatalf("frame %+v is invalid", frame)
			}
		}
	})
}
