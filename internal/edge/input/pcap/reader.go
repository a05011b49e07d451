// Package pcap reads pcap and pcapng files, optionally gzip-compressed, and replays them into an edge.
// journal/capture-files.md explains why it does not use gopacket's readers.
package pcap

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/traffic"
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
	// Length is the frame's original length, without a frame check sequence that the file declares.
	Length uint32
	// Interface is the name that a pcapng file gives the frame's interface, after traffic.EscapeInterfaceName, or empty.
	Interface string
}

// stripCheckSequence removes the last byteCount bytes of the original frame. It leaves
// a frame unchanged that is no longer than that, or whose lengths Reader.Read refuses.
func (f *Frame) stripCheckSequence(byteCount uint32) {
	if f.Length > byteCount && int(f.Length) >= len(f.Data) {
		f.Length -= byteCount
		f.Data = f.Data[:min(len(f.Data), int(f.Length))]
	}
}

// Selector chooses the frames of one direction. The zero value takes every frame as ingress.
type Selector struct {
	Direction traffic.Direction
	// LocalPrefixes holds the addresses from which the edge sends. A frame from one of them is
	// egress, and any other ingress. If it is empty, every frame has Direction.
	LocalPrefixes []netip.Prefix
}

// matchFrame reports whether f has the selector's direction. That is unknown if its addresses are cut off.
func (s Selector) matchFrame(f *Frame) (isSelected, isKnown bool) {
	if len(s.LocalPrefixes) == 0 {
		return true, true
	}
	var header packet.Header
	header.Parse(f.LinkType, f.Data)
	isLocal := header.Destination.Family != 0 &&
		slices.ContainsFunc(s.LocalPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(header.FindSource(f.Data)) })
	return isLocal == (s.Direction == traffic.Egress), !header.LacksAddresses() || !header.IsCutOff(len(f.Data), int(f.Length))
}

// Record counts the frame in recorder as one packet, if selector chooses it. A frame of unknown direction is loss.
func (f *Frame) Record(recorder *meter.Recorder, selector Selector) {
	if isSelected, isKnown := selector.matchFrame(f); !isKnown {
		recorder.LostPackets++
		recorder.MaxPacketBytes = max(recorder.MaxPacketBytes, f.Length)
		return
	} else if !isSelected {
		return
	}
	recorder.PacketCount++
	recorder.ByteCount += uint64(f.Length)
	recorder.MaxPacketBytes = max(recorder.MaxPacketBytes, f.Length)
	if len(recorder.Select(1)) == 0 {
		return
	}
	var header packet.Header
	header.Parse(f.LinkType, f.Data)
	header.Orient(f.Data, recorder.Settings().Balancers, selector.Direction)
	if header.IsCutOff(len(f.Data), int(f.Length)) {
		recorder.AddCutOff(&header, 1)
	}
	recorder.AddHeader(&header, 1, uint64(f.Length))
}

// Reader reads the frames of a capture in file order.
type Reader struct {
	// readFrame reads the next frame of the file's format. It returns io.EOF only between records.
	readFrame  func(*Frame) error
	frameCount uint64
	// pcapng is nil for a classic file, which cannot state drops.
	pcapng *pcapngFile
}

// NewReader detects the format of input by its magic number.
func NewReader(input io.Reader) (*Reader, error) {
	s, err := openStream(input)
	if err != nil {
		return nil, err
	}
	magic := s.peek(4)
	if magic == nil {
		return nil, fmt.Errorf("file header: %w", s.explainShortage())
	}
	if string(magic) == sectionMagic {
		file := &pcapngFile{stream: s}
		return &Reader{readFrame: file.readFrame, pcapng: file}, nil
	}
	file, err := openClassicFile(s)
	if err != nil {
		return nil, err
	}
	return &Reader{readFrame: file.readFrame}, nil
}

// Read fills frame with the next frame. It returns io.EOF only at the end of a complete file.
func (r *Reader) Read(frame *Frame) error {
	r.frameCount++
	if err := r.readFrame(frame); err != nil {
		if errors.Is(err, io.EOF) {
			return io.EOF
		}
		return fmt.Errorf("frame %d: %w", r.frameCount, err)
	}
	// A length of 0 is what the zero-filled end of a file looks like after a crash.
	if minLength := max(len(frame.Data), 1); int(frame.Length) < minLength || frame.Length > maxFrameBytes {
		return fmt.Errorf("frame %d: %w: original length %d is outside [%d, %d]", r.frameCount, ErrCorrupt, frame.Length, minLength, maxFrameBytes)
	}
	return nil
}

// Drops is the number of packets that a file declares as dropped by its capture.
type Drops uint64

// AddTo adds the drops to the loss of totals. A dropped packet may be longer than every captured one.
func (d Drops) AddTo(totals *meter.Totals) {
	const jumboFrameBytes = 9216
	if d > 0 {
		totals.LostPackets += uint64(d)
		totals.MaxPacketBytes = max(totals.MaxPacketBytes, jumboFrameBytes)
	}
}

// ReadFrames calls visit for each frame of input, and stops at the first error.
func ReadFrames(input io.Reader, visit func(*Frame) error) (Drops, error) {
	reader, err := NewReader(input)
	if err != nil {
		return 0, err
	}
	var frame Frame
	for {
		if err := reader.Read(&frame); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return 0, err
		}
		if err := visit(&frame); err != nil {
			return 0, fmt.Errorf("frame %d: %w", reader.frameCount, err)
		}
	}
	if reader.pcapng == nil {
		return 0, nil
	}
	return Drops(reader.pcapng.dropCount), nil
}

func checkLinkType(linkType packet.LinkType) error {
	if linkType.IsSupported() {
		return nil
	}
	return fmt.Errorf("%w %d: expected Ethernet, raw IP, PPP, Cisco HDLC, loopback or Linux cooked frames", ErrUnsupportedLinkType, linkType)
}
