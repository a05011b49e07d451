package peer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/rivermark/sketchmon/internal/errortype"
)

const (
	// maxRoundTrip is the longest round trip that a connection survives.
	maxRoundTrip = 3 * time.Second
	// handshakeTimeout allows TCP, TLS and HTTP/2 a round trip each.
	handshakeTimeout = 3 * maxRoundTrip
)

// Pool holds a connection to each coordinator that was called. It is safe for concurrent use.
type Pool struct {
	dialOptions      []grpc.DialOption
	addressOverrides map[string]string

	mutex sync.Mutex
	// connections is nil after Close.
	connections map[string]*grpc.ClientConn
	// replyOrders holds the value of replyCount at each route's last reply.
	replyOrders map[route]uint64
	replyCount  uint64
	// replyTimes has the last reply of each address to any method.
	replyTimes map[string]time.Time
}

type route struct{ method, address string }

// NewPool returns a pool that dials with dialOptions, which must include the transport credentials.
// addressOverrides maps an advertised address to the one that is dialed instead.
func NewPool(dialOptions []grpc.DialOption, addressOverrides map[string]string) *Pool {
	return &Pool{
		dialOptions: append([]grpc.DialOption{
			// A proxy in the environment is meant for outgoing notifications.
			grpc.WithNoProxy(),
			grpc.WithChainUnaryInterceptor(SendActor),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
				MinConnectTimeout: handshakeTimeout,
			}),
			// Without pings, TCP's retransmission backoff would outlast a healed partition by minutes.
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: maxRoundTrip}),
		}, dialOptions...),
		addressOverrides: addressOverrides,
		connections:      map[string]*grpc.ClientConn{},
		replyOrders:      map[route]uint64{},
		replyTimes:       map[string]time.Time{},
	}
}

// Close ends every call in progress.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		_ = connection.Close() // fails only if it is already closed
	}
	p.connections = nil
}

func (p *Pool) connect(address string) (*grpc.ClientConn, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, fmt.Errorf("%w: this coordinator is stopping", errortype.ErrUnavailable)
	}
	if connection, exists := p.connections[address]; exists {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///"+cmp.Or(p.addressOverrides[address], address), p.dialOptions...)
	if err == nil {
		p.connections[address] = connection
	}
	return connection, err
}

// orderAddresses puts the most recent to reply first. Ties are random, which spreads callers over replicas.
func (p *Pool) orderAddresses(method string, addresses []string) []string {
	ordered := slices.Clone(addresses)
	rand.Shuffle(len(ordered), func(i, j int) { ordered[i], ordered[j] = ordered[j], ordered[i] })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slices.SortStableFunc(ordered, func(a, b string) int {
		return cmp.Compare(p.replyOrders[route{method, b}], p.replyOrders[route{method, a}])
	})
	return ordered
}

func (p *Pool) recordReply(method, address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replyCount++
	p.replyOrders[route{method, address}] = p.replyCount
	p.replyTimes[address] = time.Now()
}

func (p *Pool) hasRepliedWithin(address string, duration time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.replyTimes[address]) < duration
}
