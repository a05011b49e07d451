package testcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/wait"
)

// Network connects endpoints in memory. Only a route in delays has a delay.
type Network struct {
	mutex       sync.Mutex
	listeners   map[string]*listener
	connections map[*connection]bool
	// blocked has a channel for each blocked route, which is closed when it heals.
	blocked map[route]chan struct{}
	// delays applies to each direction.
	delays map[route]time.Duration
	// byteRates limits each direction of each connection on a route, in bytes per second.
	byteRates map[route]int
	// isolated lists the sources and addresses that have no connections.
	isolated []string
}

// route leads from a named endpoint to an address.
type route struct{ source, address string }

func (r route) touches(endpoints []string) bool {
	return slices.Contains(endpoints, r.source) || slices.Contains(endpoints, r.address)
}

// NewNetwork returns a network without listeners, for a test within Run that starts coordinators without a Cluster.
func NewNetwork() *Network {
	return &Network{
		listeners: map[string]*listener{}, connections: map[*connection]bool{},
		blocked: map[route]chan struct{}{}, delays: map[route]time.Duration{}, byteRates: map[route]int{},
	}
}

// Listen binds address, which replaces any earlier listener of it.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listeners[address] = &listener{accepted: make(chan net.Conn)}
	n.listeners[address].ctx, n.listeners[address].cancel = context.WithCancel(context.Background())
	return n.listeners[address], nil
}

// Dial connects to address as the operator, whom no fault blocks.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.newDialer(clientEndpoint)(ctx, address)
}

// DialHTTP is Dial with the signature of http.Transport.DialContext.
func (n *Network) DialHTTP(ctx context.Context, _, address string) (net.Conn, error) {
	return n.Dial(ctx, address)
}

// CloseConnections closes every connection, which ends the network's goroutines.
func (n *Network) CloseConnections() { n.closeConnections(func(route) bool { return true }) }

func (n *Network) newDialer(source string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		r := route{source, address}
		if !n.waitForRoute(r, ctx.Done()) {
			return nil, ctx.Err()
		}
		n.mutex.Lock()
		target := n.listeners[address]
		isRefused := target == nil || r.touches(n.isolated)
		n.mutex.Unlock()
		if isRefused {
			return nil, fmt.Errorf("dial %s: connection refused", address)
		}
		client, server := n.connect(r)
		select {
		case target.accepted <- server:
			return client, nil
		case <-target.ctx.Done():
			return nil, errors.Join(fmt.Errorf("dial %s: connection refused", address), client.Close())
		}
	}
}

// connect returns the ends of a connection. They are pipes, since the deadlines of gRPC's bufconn can fire after a reset.
func (n *Network) connect(r route) (client, server net.Conn) {
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	ctx, cancel := context.WithCancel(context.Background())
	c := &connection{route: r}
	c.close = func() {
		cancel()
		_, _ = clientRelay.Close(), serverRelay.Close() // never fail
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.connections, c)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[c] = true
	go n.relay(ctx, c, clientRelay, serverRelay)
	go n.relay(ctx, c, serverRelay, clientRelay)
	return client, server
}

// relay buffers one direction of c, and holds its bytes and its end while the route is blocked.
func (n *Network) relay(ctx context.Context, c *connection, source, destination net.Conn) {
	type delayedChunk struct {
		data  []byte
		dueAt time.Time
		// transferTime follows dueAt and the previous chunk.
		transferTime time.Duration
	}
	chunks := make(chan delayedChunk, 256)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 8<<10)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			n.mutex.Lock()
			chunk := delayedChunk{data: slices.Clone(buffer[:size]), dueAt: time.Now().Add(n.delays[c.route])}
			if byteRate := n.byteRates[c.route]; byteRate > 0 {
				chunk.transferTime = time.Duration(size) * time.Second / time.Duration(byteRate)
			}
			n.mutex.Unlock()
			chunks <- chunk
		}
	}()
	for chunk := range chunks {
		if delay := max(time.Until(chunk.dueAt), 0) + chunk.transferTime; delay > 0 {
			wait.Sleep(ctx, delay)
		}
		if n.waitForRoute(c.route, ctx.Done()) {
			_, _ = destination.Write(chunk.data) // The other direction's relay notices a closed end.
		}
	}
	n.waitForRoute(c.route, ctx.Done())
	c.close()
}

// waitForRoute reports whether the route is open, or opens before done is closed.
func (n *Network) waitForRoute(r route, done <-chan struct{}) bool {
	n.mutex.Lock()
	healed := n.blocked[r]
	n.mutex.Unlock()
	if healed == nil {
		return true
	}
	select {
	case <-healed:
		return true
	case <-done:
		return false
	}
}

// setBlocked blocks or heals a route. The bytes that wait on a blocked route arrive when it heals.
func (n *Network) setBlocked(r route, isBlocked bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if healed := n.blocked[r]; isBlocked && healed == nil {
		n.blocked[r] = make(chan struct{})
	} else if !isBlocked && healed != nil {
		close(healed)
		delete(n.blocked, r)
	}
}

// SetRoundTrip delays the connections of the coordinator to target.
func (n *Node) SetRoundTrip(target *Node, roundTrip time.Duration) {
	network := n.cluster.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.delays[route{n.endpoint, target.Config.Peer.Address()}] = roundTrip / 2
}

// SetByteRate limits each connection of the coordinator to target to bytesPerSecond.
func (n *Node) SetByteRate(target *Node, bytesPerSecond int) {
	network := n.cluster.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.byteRates[route{n.endpoint, target.Config.Peer.Address()}] = bytesPerSecond
}

// setIsolated closes and refuses the connections of the given sources and addresses, until the next call.
func (n *Network) setIsolated(endpoints ...string) {
	n.mutex.Lock()
	n.isolated = endpoints
	n.mutex.Unlock()
	n.closeConnections(func(r route) bool { return r.touches(endpoints) })
}

// closeConnections closes the connections on the selected routes.
func (n *Network) closeConnections(isSelected func(route) bool) {
	n.mutex.Lock()
	var selected []*connection
	for c := range n.connections {
		if isSelected(c.route) {
			selected = append(selected, c)
		}
	}
	n.mutex.Unlock()
	for _, c := range selected {
		c.close()
	}
}

type connection struct {
	route route
	close func()
}

// listener implements net.Listener. ctx ends when it is closed.
type listener struct {
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.accepted:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }
