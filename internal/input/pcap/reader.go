// Package pcap reads pcap and pcapng files, optionally gzip-compressed, and replays them into an edge.
package pcap

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/klauspost/compress/gzip"

	"github.com/rivermark/sketchmon/internal/meter"
	"github.com/rivermark/sketchmon/internal/packet"
)

// The errors of a Reader, except those of its input, wrap one of these.
var (
	ErrUnsupportedFormat   = errors.New("unsupported file format")
	ErrUnsupportedLinkType = errors.New("unsupported link type")
	ErrTruncated           = errors.New("truncated capture")
	ErrCorrupt             = errors.New("corrupt capture")
)

// maxFrameBytes limits a frame's original length. The largest offloaded buffer in Linux is half of it.
const maxFrameBytes = 1 << 20

// Frame is one record of a capture.
type Frame struct {
	// Time is zero if the record has no timestamp.
	Time     time.Time
	LinkType packet.LinkType
	// Data is the captured part of the frame. It is valid until the next frame is read.
	Data []byte
	// Length is the frame's original length.
	Length uint32
}

// Record counts the frame in recorder as one packet.
func (f *Frame) Record(recorder *meter.Recorder) {
	recorder.PacketCount++
	recorder.ByteCount += uint64(f.Length)
	recorder.MaxPacketBytes = max(recorder.MaxPacketBytes, f.Length)
	if len(recorder.Select(1)) == 0 {
		return
	}
	var header packet.Header
	header.Parse(f.LinkType, f.Data)
	recorder.AddHeader(&header, 1, uint64(f.Length))
}

// Reader reads the frames of a capture in file order.
type Reader struct {
	source gopacket.ZeroCopyPacketDataSource
	// linkType is that of a pcap file. Each frame of a pcapng file has its own.
	linkType   layers.LinkType
	frameCount uint64
	// file is the input, and decompressed is its content if it is compressed.
	file, decompressed errorRecorder
}

// errorRecorder retains any error of input other than io.EOF. pcapgo reports a gzip
// stream that breaks off between two pcapng blocks as a complete file.
type errorRecorder struct {
	input io.Reader
	err   error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	readCount, err := r.input.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return readCount, err
}

// NewReader detects the format of input by its magic number.
func NewReader(input io.Reader) (*Reader, error) {
	const bufferBytes = 256 << 10
	r := &Reader{file: errorRecorder{input: input}}
	buffered := bufio.NewReaderSize(&r.file, bufferBytes)
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, r.classifyError(err, "gzip header")
		}
		r.decompressed.input = decompressed
		buffered = bufio.NewReaderSize(&r.decompressed, bufferBytes)
	}
	magic, err := buffered.Peek(4)
	if err != nil {
		return nil, r.classifyError(err, "file header")
	}
	switch string(magic) {
	case "\x0a\x0d\x0d\x0a":
		source, err := pcapgo.NewNgReader(buffered, pcapgo.NgReaderOptions{WantMixedLinkType: true})
		if err != nil {
			return nil, r.classifyError(err, "file header")
		}
		r.source = source
		return r, nil
	case "\xd4\xc3\xb2\xa1", "\xa1\xb2\xc3\xd4", "\x4d\x3c\xb2\xa1", "\xa1\xb2\x3c\x4d":
		source, err := pcapgo.NewReader(buffered)
		if err != nil {
			return nil, r.classifyError(err, "file header")
		}
		// Some writers store frames longer than the snapshot length that they state.
		source.SetSnaplen(maxFrameBytes)
		r.source, r.linkType = source, source.LinkType()
		return r, checkLinkType(r.linkType)
	default:
		return nil, fmt.Errorf("%w: magic number %x is not that of pcap or pcapng", ErrUnsupportedFormat, magic)
	}
}

// Read fills frame with the next frame. It returns io.EOF only at the end of a complete file.
func (r *Reader) Read(frame *Frame) error {
	data, info, err := r.source.ZeroCopyReadPacketData()
	// pcapgo also returns io.EOF if the file ends between a frame's header and its data.
	if errors.Is(err, io.EOF) && info.CaptureLength == 0 && r.decompressed.err == nil {
		return io.EOF
	}
	r.frameCount++
	// A length of 0 is what the zero-filled end of a file looks like after a crash.
	if minLength := max(len(data), 1); err == nil && (info.Length < minLength || info.Length > maxFrameBytes) {
		err = fmt.Errorf("original length %d is outside [%d, %d]", info.Length, minLength, maxFrameBytes)
	}
	if err != nil {
		return r.classifyError(err, fmt.Sprintf("frame %d", r.frameCount))
	}
	linkType := r.linkType
	if len(info.AncillaryData) > 0 {
		linkType = info.AncillaryData[0].(layers.LinkType)
	}
	*frame = Frame{Time: info.Timestamp, LinkType: packet.LinkType(linkType), Data: data, Length: uint32(info.Length)}
	return checkLinkType(linkType)
}

// ReadFrames calls visit for each frame of input, and stops at the first error.
func ReadFrames(input io.Reader, visit func(*Frame) error) error {
	reader, err := NewReader(input)
	if err != nil {
		return err
	}
	var frame Frame
	for {
		if err := reader.Read(&frame); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(&frame); err != nil {
			return fmt.Errorf("frame %d: %w", reader.frameCount, err)
		}
	}
}

func checkLinkType(linkType layers.LinkType) error {
	if packet.LinkType(linkType).IsSupported() {
		return nil
	}
	return fmt.Errorf("%w %d: expected Ethernet, raw IP, loopback or Linux cooked frames", ErrUnsupportedLinkType, uint16(linkType))
}

func (r *Reader) classifyError(err error, location string) error {
	if r.file.err != nil {
		return r.file.err
	}
	err = cmp.Or(r.decompressed.err, err)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s is incomplete", ErrTruncated, location)
	}
	return fmt.Errorf("%w: %s: %w", ErrCorrupt, location, err)
}
