package edgerpc

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// prefixBytes precede each message: a compression flag, and the length in big-endian order.
	prefixBytes = 5
	// maxReservedBytes limits the memory that a prefix reserves before the message's data arrives.
	maxReservedBytes = 1 << 20
)

// errReset ends a call whose client no longer expects a status.
var errReset = status.Error(codes.Canceled, "the client has reset the stream, or the connection has closed")

// Stream is the server's side of one call.
type Stream struct {
	connection *connection
	id         uint32
	// The cause of ctx is the call's status, with io.EOF for OK.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// receiver is nil if the call was refused.
	receiver        Receiver
	maxMessageBytes int

	// Only the connection's goroutine uses these fields. They hold the parts of the next message that have arrived.
	prefix        [prefixBytes]byte
	prefixLength  int
	message       []byte
	consumedBytes int

	// sendWindowDelta is the client's increments minus the data sent. connection.mutex protects it.
	sendWindowDelta int64
	// hasSentHeaders is protected by connection.writeLock.
	hasSentHeaders bool
	// lastData is the end of a unary call's response, which finish writes with the trailers. It has taken its send window.
	lastData []byte
}

// Context ends with the call.
func (s *Stream) Context() context.Context { return s.ctx }

// End ends the call with the status of err, unless it has ended before. It never blocks, and is safe for concurrent use.
func (s *Stream) End(err error) {
	s.connection.unblockSends(func() { s.cancel(cmp.Or(err, io.EOF)) })
}

// sendBuffers holds an encoded message, and the frames of one write.
type sendBuffers struct{ message, frames []byte }

var sendBufferPool = sync.Pool{New: func() any { return new(sendBuffers) }}

// Send returns once the socket has accepted message. It must not be called concurrently.
func (s *Stream) Send(message proto.Message) error { return s.sendMessage(message, false) }

// sendLast is Send, except that the last frame shares one write with the trailers. Receiver.Close must wait for its caller.
func (s *Stream) sendLast(message proto.Message) error { return s.sendMessage(message, true) }

func (s *Stream) sendMessage(message proto.Message, isLast bool) (err error) {
	buffers := sendBufferPool.Get().(*sendBuffers)
	defer sendBufferPool.Put(buffers)
	buffers.message = append(buffers.message[:0], make([]byte, prefixBytes)...)
	if buffers.message, err = (proto.MarshalOptions{}).MarshalAppend(buffers.message, message); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(buffers.message[1:], uint32(len(buffers.message)-prefixBytes))
	for unsent := buffers.message; len(unsent) > 0 && err == nil; err = cmp.Or(err, s.ctx.Err()) {
		size := s.reserveSendWindow(min(len(unsent), maxFrameBytes))
		if isLast && size == len(unsent) {
			s.lastData = slices.Clone(unsent)
			return nil
		}
		err = s.connection.writeLocked(func() []byte {
			if s.ctx.Err() != nil { // The trailers may have been written.
				s.connection.unblockSends(func() { s.connection.sendWindow += int64(size) })
				return nil
			}
			buffers.frames = appendFrame(s.appendHeadersOnce(buffers.frames[:0]), http2.FrameData, 0, s.id, unsent[:size])
			return buffers.frames
		})
		unsent = unsent[size:]
	}
	return err
}

// reserveSendWindow waits until it can take 1 to maxSize bytes from both windows. It returns 0 if the call ends first.
func (s *Stream) reserveSendWindow(maxSize int) int {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; s.ctx.Err() == nil; c.sendUnblocked.Wait() {
		if size := min(int64(maxSize), c.sendWindow, c.streamSendWindow+s.sendWindowDelta); size > 0 {
			c.sendWindow -= size
			s.sendWindowDelta -= size
			return int(size)
		}
	}
	return 0
}

func (s *Stream) appendHeadersOnce(frames []byte) []byte {
	if s.hasSentHeaders {
		return frames
	}
	s.hasSentHeaders = true
	return appendFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders, s.id, responseHeaders)
}

// finish sends the status of a call that has ended.
func (s *Stream) finish() {
	if s.receiver != nil {
		s.receiver.Close()
	}
	buffers := sendBufferPool.Get().(*sendBuffers)
	defer sendBufferPool.Put(buffers)
	_ = s.connection.writeLocked(func() []byte { // A failure closes the connection.
		// Any earlier, a client that does not read could accumulate goroutines. Any later, its next call could be refused.
		s.connection.removeStream(s)
		cause := context.Cause(s.ctx)
		if errors.Is(cause, errReset) {
			s.connection.unblockSends(func() { s.connection.sendWindow += int64(len(s.lastData)) })
			return nil
		}
		frames := s.appendHeadersOnce(buffers.frames[:0])
		if s.lastData != nil {
			frames = appendFrame(frames, http2.FrameData, 0, s.id, s.lastData)
		}
		buffers.frames = appendTrailers(frames, s.id, cause)
		return buffers.frames
	})
}

// readMessagePart reads 1 to maxSize bytes of one prefix or message, and delivers the message if it is then complete.
func (s *Stream) readMessagePart(source io.Reader, maxSize int) (int, error) {
	var part []byte
	if s.prefixLength < prefixBytes {
		part = s.prefix[s.prefixLength:min(s.prefixLength+maxSize, prefixBytes)]
		s.prefixLength += len(part)
	} else {
		start := len(s.message)
		missingBytes := int(s.decodeMessageLength()) - start
		size := min(missingBytes, maxSize)
		if start+size > cap(s.message) {
			s.message = slices.Grow(s.message, min(missingBytes, maxReservedBytes))
		}
		s.message = s.message[:start+size]
		part = s.message[start:]
	}
	if _, err := io.ReadFull(source, part); err != nil {
		return 0, err
	}
	if s.prefixLength == prefixBytes {
		if err := s.deliverMessage(); err != nil {
			s.End(err)
		}
	}
	return len(part), nil
}

func (s *Stream) decodeMessageLength() int64 { return int64(binary.BigEndian.Uint32(s.prefix[1:])) }

// deliverMessage validates the prefix, and passes the message to the receiver if it is complete.
func (s *Stream) deliverMessage() error {
	switch length := s.decodeMessageLength(); {
	case s.prefix[0] != 0:
		return status.Error(codes.Unimplemented, "compressed messages are not supported")
	case length > int64(s.maxMessageBytes):
		return status.Errorf(codes.ResourceExhausted, "a message of %d bytes exceeds the limit of %d", length, s.maxMessageBytes)
	case length > int64(len(s.message)):
		return nil
	}
	message := s.message
	s.message, s.prefixLength = nil, 0
	s.connection.extendDeadline()
	return s.receiver.Receive(message)
}

func (s *Stream) receiveEnd() {
	if s.prefixLength > 0 {
		s.End(status.Error(codes.Internal, "the stream ended within a message"))
	} else if err := s.receiver.ReceiveEnd(); err != nil {
		s.End(err)
	}
}
