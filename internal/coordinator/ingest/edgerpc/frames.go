package edgerpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
)

// This file encodes frames into the caller's buffer, because an http2.Framer retains its own.

// maxStatusMessageBytes keeps the trailers within one frame, even if every byte is percent-encoded.
const maxStatusMessageBytes = 2 << 10

var (
	responseHeaders = encodeHeaders(":status", "200", "content-type", "application/grpc")
	successTrailers = encodeHeaders("grpc-status", "0")
)

// encodeHeaders encodes alternating names and values without the dynamic table, so the result suits any connection.
func encodeHeaders(pairs ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := 0; index < len(pairs); index += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: pairs[index], Value: pairs[index+1], Sensitive: true}) // A bytes.Buffer never fails.
	}
	return block.Bytes()
}

func appendFrame(frames []byte, frameType http2.FrameType, flags http2.Flags, streamID uint32, payload []byte) []byte {
	frames = binary.BigEndian.AppendUint32(frames, uint32(len(payload))<<8|uint32(frameType))
	frames = binary.BigEndian.AppendUint32(append(frames, byte(flags)), streamID)
	return append(frames, payload...)
}

// appendIntegerFrame appends a WINDOW_UPDATE or RST_STREAM frame.
func appendIntegerFrame(frames []byte, frameType http2.FrameType, streamID, value uint32) []byte {
	return appendFrame(frames, frameType, 0, streamID, binary.BigEndian.AppendUint32(nil, value))
}

// appendWindowUpdate adds size to consumedBytes, and returns those to the client once they reach a quarter of the window.
func appendWindowUpdate(frames []byte, streamID uint32, consumedBytes *int, size uint32) []byte {
	if *consumedBytes += int(size); *consumedBytes >= receiveWindowBytes/4 {
		frames = appendIntegerFrame(frames, http2.FrameWindowUpdate, streamID, uint32(*consumedBytes))
		*consumedBytes = 0
	}
	return frames
}

// appendTrailers ends both directions of a stream with the status of cause, which is OK for io.EOF.
func appendTrailers(frames []byte, streamID uint32, cause error) []byte {
	trailers := successTrailers
	if cause != io.EOF { //nolint:errorlint // An error that wraps io.EOF is a failure.
		result, isStatus := status.FromError(cause)
		if !isStatus {
			result = status.FromContextError(cause)
		}
		message := result.Message()[:min(len(result.Message()), maxStatusMessageBytes)]
		trailers = encodeHeaders("grpc-status", strconv.Itoa(int(result.Code())), "grpc-message", url.PathEscape(message))
	}
	frames = appendFrame(frames, http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, streamID, trailers)
	return appendIntegerFrame(frames, http2.FrameRSTStream, streamID, uint32(http2.ErrCodeNo))
}
