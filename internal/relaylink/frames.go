package relaylink

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// MaxFrameBytes limits a frame on either hop. An edge with a larger feed sends its summary.
	MaxFrameBytes = 16 << 20
	// BatchBytes ends a RelayBatch, whose last frame can exceed it.
	BatchBytes = 256 << 10
	// MaxBatchBytes limits a RelayBatch.
	MaxBatchBytes = MaxFrameBytes + 2*BatchBytes
)

// FrameReader reads the frames of a connection between an edge and a relay.
type FrameReader struct{ source *bufio.Reader }

// NewFrameReader returns a reader with a small buffer, since TLS has one too.
func NewFrameReader(source io.Reader) FrameReader {
	return FrameReader{bufio.NewReaderSize(source, 128)}
}

// ReadFrame calls findMaxBytes once a frame starts to arrive, and refuses a longer one before it allocates memory for it.
func (r FrameReader) ReadFrame(findMaxBytes func() int) (*ingestpb.RelayFrame, error) {
	if _, err := r.source.Peek(1); err != nil {
		return nil, err
	}
	frame := &ingestpb.RelayFrame{}
	return frame, protodelim.UnmarshalOptions{MaxSize: int64(findMaxBytes())}.UnmarshalFrom(r.source, frame)
}

// WriteFrames writes frames with one call of destination.Write.
func WriteFrames(destination io.Writer, frames ...*ingestpb.RelayFrame) (err error) {
	var encoded []byte
	for _, frame := range frames {
		encoded = binary.AppendUvarint(encoded, uint64(proto.Size(frame)))
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded, frame); err != nil {
			return err
		}
	}
	_, err = destination.Write(encoded)
	return err
}

// MessageJoiner joins the parts of the one incomplete message of a relay's stream.
type MessageJoiner struct {
	channelID uint64
	prefix    []byte
}

// AddPart refuses a part of a second message, and a message of over MaxFrameBytes.
func (j *MessageJoiner) AddPart(channelID uint64, part []byte) error {
	if len(j.prefix) > 0 && channelID != j.channelID {
		return fmt.Errorf("channel %d starts a message while that of channel %d is incomplete", channelID, j.channelID)
	}
	if len(j.prefix)+len(part) > MaxFrameBytes {
		return fmt.Errorf("the parts of a message of channel %d exceed %d bytes", channelID, MaxFrameBytes)
	}
	j.channelID, j.prefix = channelID, append(j.prefix, part...)
	return nil
}

// CompleteMessage returns the message of channelID that ends with suffix.
func (j *MessageJoiner) CompleteMessage(channelID uint64, suffix []byte) []byte {
	if len(j.prefix) == 0 || channelID != j.channelID {
		return suffix
	}
	prefix := j.prefix
	j.prefix = nil
	return append(prefix, suffix...)
}

// NewMessageFrame returns the frame of a sealed message.
func NewMessageFrame(channelID uint64, sealed []byte) *ingestpb.RelayFrame {
	return &ingestpb.RelayFrame{ChannelId: channelID, Content: &ingestpb.RelayFrame_Message{Message: sealed}}
}

// NewCloseFrame returns the frame that ends a channel for cause.
func NewCloseFrame(channelID uint64, cause error) *ingestpb.RelayFrame {
	return &ingestpb.RelayFrame{ChannelId: channelID, Content: &ingestpb.RelayFrame_CloseReason{CloseReason: cause.Error()}}
}

// NewPingFrame returns a ping.
func NewPingFrame() *ingestpb.RelayFrame {
	return &ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Ping{Ping: true}}
}

// NewPongFrame returns the reply to a ping.
func NewPongFrame() *ingestpb.RelayFrame {
	return &ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_Pong{Pong: true}}
}
