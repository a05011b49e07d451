package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// A client has openTimeout and frames of maxOpenFrameBytes until a coordinator has accepted it as an edge.
	openTimeout       = silenceTimeout
	maxOpenFrameBytes = 1 << 10
	// idleTimeout is as at a coordinator. An edge sends a clock probe at least every 95 s.
	idleTimeout = 150 * time.Second
	// An edge that leaves maxUnreadBytes unread, or one write for writeTimeout, is disconnected.
	maxUnreadBytes = 8 << 20
	writeTimeout   = 15 * time.Second
)

// edgeConnection carries the channel between one edge and one coordinator.
type edgeConnection struct {
	relay  *relay
	socket net.Conn
	tls    *tls.Conn
	// These are set before the channel opens, except channelID, which only the connection's goroutine sets.
	edge      traffic.EdgeID
	stream    *coordinatorStream
	channelID uint64
	// isAccepted is set by the coordinator's first message, which it sends only to the holder of the edge's token.
	isAccepted atomic.Bool
	// isFetching is set while a part of the customer map is being prepared.
	isFetching atomic.Bool
	// fedEpoch is that of the last feed, or 0. The mutex of the stream's bundler protects it.
	fedEpoch traffic.Epoch

	// mutex protects the fields below.
	mutex       sync.Mutex
	unsent      []*ingestpb.RelayFrame
	unsentBytes int
	// isSending is set while a goroutine runs sendUnsent. isClosed is set from the frame that ends the channel, or a failed write.
	isSending, isClosed bool
}

// serveEdge returns when the connection has ended.
func (r *relay) serveEdge(socket net.Conn) {
	c := &edgeConnection{relay: r, socket: socket}
	c.tls = tls.Server(network.CountingConn{Conn: socket, ReceivedBytes: r.metrics.receivedBytes}, r.edgeTLS)
	stop := context.AfterFunc(r.ctx, func() { _ = socket.Close() })
	defer stop()
	_ = socket.SetDeadline(time.Now().Add(openTimeout)) // fails only if the next read does
	reader := relaylink.NewFrameReader(c.tls)
	first, err := reader.ReadFrame(c.findFrameLimit)
	if err != nil {
		_ = socket.Close()
		return
	}
	if err = c.openChannel(first.GetOpen()); err == nil {
		err = c.forwardFrames(reader)
		c.stream.bundler.removeEdge(c)
		c.stream.closeChannel(c.channelID)
	}
	c.send(relaylink.NewCloseFrame(0, err))
}

func (c *edgeConnection) openChannel(request *ingestpb.ChannelOpen) (err error) {
	if request == nil {
		return errors.New("the first frame does not open a channel")
	}
	c.edge = traffic.EdgeID(request.GetEdgeId())
	if c.stream, err = c.relay.findStream(request.GetAddress()); err == nil {
		c.channelID, err = c.stream.openChannel(c, request)
	}
	return err
}

func (c *edgeConnection) findFrameLimit() int {
	if c.isAccepted.Load() {
		return relaylink.MaxFrameBytes
	}
	return maxOpenFrameBytes
}

// forwardFrames returns the error that ends the connection.
func (c *edgeConnection) forwardFrames(reader relaylink.FrameReader) error {
	// The edge sends one message, and then only pings until the coordinator has accepted it.
	for hasSent := false; ; {
		frame, err := reader.ReadFrame(c.findFrameLimit)
		switch {
		case err != nil:
		case frame.GetPing():
			c.relay.pingCoordinators()
			if err = c.relay.checkResponsive(c.stream); err == nil {
				c.send(relaylink.NewPongFrame())
			}
		case c.isAccepted.Load():
			_ = c.socket.SetReadDeadline(time.Now().Add(idleTimeout)) // fails only if the next read does
			err = c.handleFrame(frame)
		case hasSent:
			err = errors.New("the coordinator has not accepted the channel")
		default:
			hasSent, err = true, c.stream.forwardMessage(c.channelID, frame.GetMessage(), false)
		}
		if err != nil {
			return err
		}
	}
}

func (c *edgeConnection) handleFrame(frame *ingestpb.RelayFrame) error {
	switch content := frame.GetContent().(type) {
	case *ingestpb.RelayFrame_Message:
		return c.stream.forwardMessage(c.channelID, content.Message, frame.GetIsDeferrable())
	case *ingestpb.RelayFrame_Feed:
		c.relay.pingCoordinators()
		c.stream.bundler.addFeed(c, content.Feed)
	case *ingestpb.RelayFrame_MapRequest:
		if c.isFetching.Swap(true) {
			return errors.New("the edge has requested two parts of a customer map at once")
		}
		c.relay.workers.Go(func() {
			part := c.relay.customerMaps.readPart(c.stream, content.MapRequest)
			c.isFetching.Store(false)
			c.send(&ingestpb.RelayFrame{Content: &ingestpb.RelayFrame_MapReply{MapReply: part}})
		})
	default:
		return fmt.Errorf("an edge may not send a frame of type %T", content)
	}
	return nil
}

// deliver passes on a frame of the coordinator.
func (c *edgeConnection) deliver(frame *ingestpb.RelayFrame) {
	if frame.GetMessage() != nil && !c.isAccepted.Load() {
		c.mutex.Lock()
		if !c.isClosed {
			connlimit.Pin(c.socket)
			_ = c.socket.SetReadDeadline(time.Now().Add(idleTimeout)) // fails only if the next read does
			c.isAccepted.Store(true)
			c.relay.metrics.channels.Inc()
		}
		c.mutex.Unlock()
	}
	frame.ChannelId = 0
	c.send(frame)
}

// send never blocks. A frame that ends the channel is the last, and the connection is then closed.
func (c *edgeConnection) send(frame *ingestpb.RelayFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	if c.unsentBytes > maxUnreadBytes {
		c.markClosed()
		_ = c.socket.Close()
		return
	}
	if _, isLast := frame.GetContent().(*ingestpb.RelayFrame_CloseReason); isLast {
		c.markClosed()
	}
	c.unsent, c.unsentBytes = append(c.unsent, frame), c.unsentBytes+proto.Size(frame)
	if !c.isSending {
		c.isSending = true
		go c.sendUnsent() // It ends with the socket.
	}
}

func (c *edgeConnection) isOpen() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isClosed
}

// markClosed needs c.mutex to be held.
func (c *edgeConnection) markClosed() {
	if !c.isClosed && c.isAccepted.Load() {
		c.relay.metrics.channels.Dec()
	}
	c.isClosed = true
}

func (c *edgeConnection) sendUnsent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.unsent) > 0 {
		frames := c.unsent
		c.unsent, c.unsentBytes = nil, 0
		c.mutex.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // fails only if the write does
		err := relaylink.WriteFrames(c.tls, frames...)
		c.mutex.Lock()
		if err != nil {
			c.markClosed()
			c.unsent = nil
		}
	}
	if c.isSending = false; c.isClosed {
		_ = c.socket.Close()
	}
}
