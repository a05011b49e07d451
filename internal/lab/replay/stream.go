package replay

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/network"
)

const (
	maxMessageBytes = 4 << 20
	// silenceTimeout ends a stream that owes a reply, as in package uplink.
	silenceTimeout = 15 * time.Second
	// These are the initial values of RFC 9113, section 6.5.2.
	maxFrameBytes, initialWindowBytes = 16 << 10, 1<<16 - 1
	receiveWindowBytes                = 1 << 20
	reportStreamID                    = 1
	// messagePrefixBytes is gRPC's compression flag and length.
	messagePrefixBytes = 5
)

// stream is the client of one call of Report or Relay, on a connection of its own. It has no goroutine and no buffer besides
// that of TLS. grpc-go has about ten goroutines for such a call, which 300,000 connections cannot afford.
type stream struct {
	socket *tls.Conn

	// Only receive uses these fields. received has the start of the next message.
	framer        *http2.Framer
	received      []byte
	consumedBytes uint32

	// sendMutex keeps the frames of one message together.
	sendMutex sync.Mutex

	// mutex protects the fields below.
	mutex sync.Mutex
	// windowGrown is also signaled by close.
	windowGrown sync.Cond
	// windows has the bytes that may be sent, by stream ID, where 0 is the connection.
	windows                   [reportStreamID + 1]int64
	isClosed, isAwaitingReply bool
}

// openStream calls method. metadata has the names and values of the caller's credential.
func openStream(ctx context.Context, address string, tlsConfig *tls.Config, method string, metadata ...[2]string) (*stream, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	socket, err := network.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	s := &stream{socket: tls.Client(socket, tlsConfig), windows: [...]int64{initialWindowBytes, initialWindowBytes}}
	s.windowGrown.L, s.framer = &s.mutex, http2.NewFramer(nil, s.socket)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range append([][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", method}, {":authority", address}, {"content-type", "application/grpc"},
	}, metadata...) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}) // A bytes.Buffer never fails.
	}
	if err = s.socket.HandshakeContext(ctx); err == nil {
		s.awaitReply()
		err = s.writeFrames([]byte(http2.ClientPreface), func(framer *http2.Framer) error {
			return errors.Join(
				framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes}),
				framer.WriteWindowUpdate(0, receiveWindowBytes),
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: reportStreamID, BlockFragment: block.Bytes(), EndHeaders: true}),
			)
		})
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// writeFrames appends the frames of build to buffer, and writes that at once.
func (s *stream) writeFrames(buffer []byte, build func(*http2.Framer) error) error {
	frames := bytes.NewBuffer(buffer)
	err := build(http2.NewFramer(frames, nil))
	if err == nil {
		_, err = s.socket.Write(frames.Bytes())
	}
	return err
}

// close makes every call of send and receive fail.
func (s *stream) close() {
	_ = s.socket.NetConn().Close() // A second call fails.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.windowGrown.Broadcast()
}

// awaitReply makes receive fail unless a message arrives within silenceTimeout of the first call since the last one.
func (s *stream) awaitReply() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isAwaitingReply {
		s.isAwaitingReply = true
		_ = s.socket.SetReadDeadline(time.Now().Add(silenceTimeout)) // fails only if the next read does
	}
}

// send blocks while the coordinator does not read. A failure closes the stream, so that receive reports it.
func (s *stream) send(message proto.Message) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, messagePrefixBytes, messagePrefixBytes+proto.Size(message)), message)
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-messagePrefixBytes))
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	for err == nil && len(encoded) > 0 {
		size := s.reserveWindow(len(encoded))
		err = s.writeFrames(make([]byte, 0, size+size/1000+16), func(framer *http2.Framer) (err error) {
			for chunk := range slices.Chunk(encoded[:size], maxFrameBytes) {
				err = errors.Join(err, framer.WriteData(reportStreamID, false, chunk))
			}
			return err
		})
		encoded = encoded[size:]
	}
	if err != nil {
		s.close()
	}
}

// reserveWindow waits until it can return 1 to maxSize bytes. It returns maxSize once the stream is closed.
func (s *stream) reserveWindow(maxSize int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed {
		if size := min(s.windows[0], s.windows[reportStreamID], int64(maxSize)); size > 0 {
			s.windows[0] -= size
			s.windows[reportStreamID] -= size
			return int(size)
		}
		s.windowGrown.Wait()
	}
	return maxSize
}

func (s *stream) growWindow(streamID uint32, delta int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.windows[min(streamID, reportStreamID)] += delta
	s.windowGrown.Broadcast()
}

// receive decodes the next message into message. Its calls must not overlap.
func (s *stream) receive(message proto.Message) error {
	for len(s.received) < messagePrefixBytes || len(s.received)-messagePrefixBytes < int(binary.BigEndian.Uint32(s.received[1:])) {
		if len(s.received) > maxMessageBytes {
			return fmt.Errorf("a message has over %d bytes", maxMessageBytes)
		} else if err := s.readFrame(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	s.isAwaitingReply = false
	_ = s.socket.SetReadDeadline(time.Time{}) // fails only if the next read does
	s.mutex.Unlock()
	end := messagePrefixBytes + int(binary.BigEndian.Uint32(s.received[1:]))
	err := proto.Unmarshal(s.received[messagePrefixBytes:end], message)
	s.received = append([]byte(nil), s.received[end:]...)
	return err
}

func (s *stream) readFrame() error {
	frame, err := s.framer.ReadFrame()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.DataFrame:
		s.received = append(s.received, frame.Data()...)
		if s.consumedBytes += frame.Length; s.consumedBytes >= receiveWindowBytes/4 {
			size := s.consumedBytes
			s.consumedBytes = 0
			return s.writeFrames(nil, func(framer *http2.Framer) error {
				return errors.Join(framer.WriteWindowUpdate(0, size), framer.WriteWindowUpdate(reportStreamID, size))
			})
		}
	case *http2.WindowUpdateFrame:
		s.growWindow(frame.StreamID, int64(frame.Increment))
	case *http2.SettingsFrame: // A coordinator sends its settings once.
		if size, exists := frame.Value(http2.SettingInitialWindowSize); exists {
			s.growWindow(reportStreamID, int64(size)-initialWindowBytes)
		}
		if !frame.IsAck() {
			return s.writeFrames(nil, (*http2.Framer).WriteSettingsAck)
		}
	case *http2.HeadersFrame:
		if frame.StreamEnded() {
			fields, err := hpack.NewDecoder(0, nil).DecodeFull(frame.HeaderBlockFragment())
			return errors.Join(fmt.Errorf("the coordinator has ended the call with %v", fields), err)
		}
	case *http2.RSTStreamFrame, *http2.GoAwayFrame:
		return io.ErrUnexpectedEOF
	}
	return nil
}
