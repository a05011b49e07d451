package edgerpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/network"
)

const (
	handshakeTimeout = 15 * time.Second
	// idleTimeout closes a connection that delivers no message. An edge sends a clock probe at least every 95 s.
	idleTimeout = 150 * time.Second
	// maxStreamCount limits the concurrent calls of a connection.
	maxStreamCount = 4
	maxHeaderBytes = 8 << 10
	// receiveWindowBytes reserves no memory: data is read only as fast as it is handled, so TCP holds the client back.
	receiveWindowBytes = 4 << 20
	// These are the initial values of RFC 9113, section 6.5.2.
	maxFrameBytes, initialWindowBytes, initialHeaderTableBytes = 16 << 10, 1<<16 - 1, 4096
)

// connection is the server's side of one HTTP/2 connection. Any violation of the protocol closes it.
type connection struct {
	socket *tls.Conn
	// suspendable is nil if the socket is not. Its reads then always block.
	suspendable network.Suspendable
	// resume starts the connection's goroutine.
	resume func()
	// idleTimer closes a suspended connection at its deadline.
	idleTimer *time.Timer
	methods   map[string]Method
	workers   *sync.WaitGroup

	// Only the connection's goroutine uses these fields.
	reader       frameReader
	deadline     time.Time
	framer       *http2.Framer
	lastStreamID uint32
	// consumedBytes is the data read since the last update of the receive window.
	consumedBytes int

	// writeLock has an element during a write. Unlike a mutex, it lets virtual time advance in tests.
	writeLock chan struct{}

	// mutex protects the fields below, and sendWindowDelta of each stream.
	mutex sync.Mutex
	// sendUnblocked is signaled when a send window grows or a call ends.
	sendUnblocked sync.Cond
	streams       []*Stream
	// sendWindow is the connection's, and streamSendWindow the initial one of each stream.
	sendWindow, streamSendWindow int64
}

func newConnection(socket net.Conn, tlsConfig *tls.Config, methods map[string]Method, workers *sync.WaitGroup) *connection {
	c := &connection{
		socket: tls.Server(socket, tlsConfig), suspendable: network.FindSuspendable(socket), methods: methods, workers: workers,
		writeLock: make(chan struct{}, 1), sendWindow: initialWindowBytes, streamSendWindow: initialWindowBytes,
	}
	c.reader.socket = c.socket
	c.framer = http2.NewFramer(nil, &c.reader)
	c.sendUnblocked.L = &c.mutex
	c.framer.SetMaxReadFrameSize(maxFrameBytes)
	c.framer.MaxHeaderListSize = maxHeaderBytes
	c.framer.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	return c
}

// start serves the connection in the background, until it fails or ctx ends.
func (c *connection) start(ctx context.Context) {
	c.idleTimer = time.AfterFunc(idleTimeout, c.close)
	stop := context.AfterFunc(ctx, c.close)
	release := func() {
		defer c.workers.Done()
		stop()
		c.idleTimer.Stop()
		c.close()
	}
	serve := func() {
		growStack(0)
		if c.idleTimer.Stop(); c.readFrames() != nil {
			release()
		}
	}
	c.resume = func() { go serve() }
	c.workers.Add(1)
	go func() {
		if c.exchangePrefaces() != nil {
			release()
		} else {
			// A new goroutine releases the stack that the handshake has grown.
			c.resume()
		}
	}()
}

// close never blocks, and so sends no TLS alert.
func (c *connection) close() {
	_ = c.socket.NetConn().Close()
	c.mutex.Lock()
	streams := slices.Clone(c.streams)
	c.mutex.Unlock()
	for _, stream := range streams {
		stream.End(errReset)
	}
}

func (c *connection) exchangePrefaces() error {
	_ = c.socket.SetDeadline(time.Now().Add(handshakeTimeout)) // fails only if the next read does
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.socket, preface); err != nil || string(preface) != http2.ClientPreface {
		return errors.Join(errors.New("the client sent no HTTP/2 preface"), err)
	}
	var settings []byte
	for _, setting := range []http2.Setting{
		{ID: http2.SettingHeaderTableSize, Val: 0},
		{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes},
	} {
		settings = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(settings, uint16(setting.ID)), setting.Val)
	}
	c.extendDeadline()
	frames := appendFrame(nil, http2.FrameSettings, 0, 0, settings)
	return c.write(appendIntegerFrame(frames, http2.FrameWindowUpdate, 0, receiveWindowBytes-initialWindowBytes))
}

func (c *connection) extendDeadline() {
	c.deadline = time.Now().Add(idleTimeout)
	_ = c.socket.SetDeadline(c.deadline) // fails only if the next read does
}

// write blocks while the client does not read, so replies to its frames never accumulate.
func (c *connection) write(frames []byte) error {
	return c.writeLocked(func() []byte { return frames })
}

// writeLocked calls buildFrames with writeLock held, and writes the result. A failure closes the connection.
func (c *connection) writeLocked(buildFrames func() []byte) error {
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	_, err := c.socket.Write(buildFrames())
	if err != nil {
		c.close()
	}
	return err
}

func (c *connection) readFrame() error {
	header, err := c.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	// The framer would retain a buffer as large as the largest frame.
	if header.Type == http2.FrameData && !header.Flags.Has(http2.FlagDataPadded) {
		return c.readData(header, c.socket, int(header.Length))
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	if err != nil {
		return err
	}
	return c.handleFrame(frame)
}

func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		return c.readData(frame.FrameHeader, bytes.NewReader(frame.Data()), len(frame.Data()))
	case *http2.MetaHeadersFrame:
		return c.openStream(frame)
	case *http2.RSTStreamFrame:
		if stream := c.findStream(frame.StreamID); stream != nil {
			stream.End(errReset)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.unblockSends(func() { c.sendWindow += int64(frame.Increment) })
		} else if stream := c.findStream(frame.StreamID); stream != nil {
			c.unblockSends(func() { stream.sendWindowDelta += int64(frame.Increment) })
		}
	case *http2.SettingsFrame:
		if size, exists := frame.Value(http2.SettingInitialWindowSize); exists {
			c.unblockSends(func() { c.streamSendWindow = int64(size) })
		}
		if !frame.IsAck() {
			return c.write(appendFrame(nil, http2.FrameSettings, http2.FlagSettingsAck, 0, nil))
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.write(appendFrame(nil, http2.FramePing, http2.FlagPingAck, 0, frame.Data[:]))
		}
	}
	return nil
}

// unblockSends calls update with c.mutex held, and then has each blocked Send check its condition again.
func (c *connection) unblockSends(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	c.sendUnblocked.Broadcast()
}

// findStream returns nil if no such stream is open.
func (c *connection) findStream(id uint32) *Stream {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.streams, func(stream *Stream) bool { return stream.id == id }); index >= 0 {
		return c.streams[index]
	}
	return nil
}

func (c *connection) openStream(frame *http2.MetaHeadersFrame) error {
	if frame.StreamID%2 == 0 || frame.StreamID <= c.lastStreamID || frame.Truncated {
		return fmt.Errorf("stream %d has an invalid ID, or over %d bytes of headers", frame.StreamID, maxHeaderBytes)
	}
	c.lastStreamID = frame.StreamID
	name := frame.PseudoValue("path")
	method, exists := c.methods[name]
	stream := &Stream{connection: c, id: frame.StreamID, maxMessageBytes: method.MaxMessageBytes}
	stream.ctx, stream.cancel = context.WithCancelCause(context.Background())
	if !c.addStream(stream) {
		return c.write(appendIntegerFrame(nil, http2.FrameRSTStream, stream.id, uint32(http2.ErrCodeRefusedStream)))
	}
	incoming := metadata.MD{}
	for _, field := range frame.RegularFields() {
		incoming.Append(field.Name, field.Value)
	}
	var err error
	if !exists {
		err = status.Errorf(codes.Unimplemented, "method %q is unknown", name)
	} else if stream.receiver, err = method.Open(metadata.NewIncomingContext(context.WithValue(stream.ctx, socketKey{}, c.socket), incoming), stream); err == nil && frame.StreamEnded() {
		err = stream.receiver.ReceiveEnd()
	}
	if err != nil {
		stream.End(err)
	}
	c.workers.Add(1)
	context.AfterFunc(stream.ctx, func() {
		defer c.workers.Done()
		stream.finish()
	})
	return nil
}

// socketKey is the context key of a call's net.Conn.
type socketKey struct{}

// FindSocket returns the connection of the call that ctx belongs to, or nil.
func FindSocket(ctx context.Context) net.Conn {
	socket, _ := ctx.Value(socketKey{}).(net.Conn)
	return socket
}

// addStream returns false if the connection already has maxStreamCount streams.
func (c *connection) addStream(stream *Stream) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.streams) == maxStreamCount {
		return false
	}
	c.streams = append(c.streams, stream)
	return true
}

func (c *connection) removeStream(removed *Stream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.streams = slices.DeleteFunc(c.streams, func(stream *Stream) bool { return stream == removed })
}

// readData consumes the size bytes of a DATA frame from source.
func (c *connection) readData(header http2.FrameHeader, source io.Reader, size int) error {
	updates := appendWindowUpdate(nil, 0, &c.consumedBytes, header.Length)
	if stream := c.findStream(header.StreamID); stream != nil {
		updates = appendWindowUpdate(updates, stream.id, &stream.consumedBytes, header.Length)
		for size > 0 && stream.ctx.Err() == nil {
			readCount, err := stream.readMessagePart(source, size)
			if err != nil {
				return err
			}
			size -= readCount
		}
		if header.Flags.Has(http2.FlagDataEndStream) && stream.ctx.Err() == nil {
			stream.receiveEnd()
		}
	}
	if size > 0 {
		if _, err := io.CopyN(io.Discard, source, int64(size)); err != nil {
			return err
		}
	}
	if len(updates) == 0 {
		return nil
	}
	return c.write(updates)
}
