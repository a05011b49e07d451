package pcap

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"github.com/rivermark/sketchmon/internal/input/inputtest"
	"github.com/rivermark/sketchmon/internal/packet"
)

var testFrame = inputtest.BuildUDPFrame("192.0.2.1", "198.51.100.1", 53, make([]byte, 58))

func readAll(capture []byte) (frames []Frame, err error) {
	err = ReadFrames(bytes.NewReader(capture), func(frame *Frame) error {
		frames = append(frames, *frame)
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
		"zero-filled tail":       {append(slices.Clone(classic), make([]byte, 4096)...), ErrCorrupt},
	} {
		if _, err := readAll(test.capture); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestReadErrorIsNotCorruption(t *testing.T) {
	input := io.MultiReader(bytes.NewReader(inputtest.BuildCapture(0, testFrame)), iotest.ErrReader(os.ErrPermission))
	if err := ReadFrames(input, func(*Frame) error { return nil }); !errors.Is(err, os.ErrPermission) || errors.Is(err, ErrCorrupt) {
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
