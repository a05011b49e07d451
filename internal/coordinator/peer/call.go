// Package peer carries the calls of peerpb.Coordinator between coordinators, within a shard
// and across shards. It hedges them over a shard's members, and preserves their errors.
package peer

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// MaxMessageBytes limits a request or a reply. The largest is a customer map.
const MaxMessageBytes = 512 << 20

// Transport performs one call. method is a full gRPC method name, and reply is empty at the start.
type Transport func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error

// NewClient returns a client whose calls go through transport.
func NewClient(transport Transport) peerpb.CoordinatorClient {
	return peerpb.NewCoordinatorClient(transport)
}

// Invoke implements grpc.ClientConnInterface.
func (t Transport) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return t(ctx, method, request.(proto.Message), reply.(proto.Message), options...)
}

// NewStream implements grpc.ClientConnInterface. The service has no streaming method.
func (Transport) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

// NewLocalTransport calls the handlers of server directly. Messages are shared with the
// handler and not encoded, so neither side may modify them. interceptor may be nil.
func NewLocalTransport(server peerpb.CoordinatorServer, interceptor grpc.UnaryServerInterceptor) Transport {
	handlers := map[string]grpc.MethodHandler{}
	for _, method := range peerpb.Coordinator_ServiceDesc.Methods {
		handlers[method.MethodName] = method.Handler
	}
	return func(ctx context.Context, method string, request, reply proto.Message, _ ...grpc.CallOption) error {
		decode := func(empty any) error {
			shareFields(empty.(proto.Message), request)
			return nil
		}
		result, err := handlers[path.Base(method)](server, ctx, decode, interceptor)
		if err == nil {
			shareFields(reply, result.(proto.Message))
		}
		return err
	}
}

// shareFields makes a shallow copy. proto.Merge would duplicate a reply of many megabytes.
func shareFields(destination, source proto.Message) {
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		destination.ProtoReflect().Set(field, value)
		return true
	})
}

// HedgeOption replaces a method's hedge_delay_ms for one call.
type HedgeOption struct {
	grpc.EmptyCallOption
	Delay time.Duration
	// After LeaderAddress, no further one is added while that replies to any other call once in each Delay. The others
	// would pass the call on, and so triple a slow leader's load. A follower that replies can still be catching up.
	LeaderAddress string
}

// OrderOption makes one call ask Addresses, in that order.
type OrderOption struct {
	grpc.EmptyCallOption
	Addresses []string
	// LeaderAddress is for HedgeOption. It is empty if the leader is not known.
	LeaderAddress string
}

func (p *Pool) findOrder(method string, addresses []string, options []grpc.CallOption) []string {
	for _, option := range options {
		if order, isOrder := option.(OrderOption); isOrder {
			return order.Addresses
		}
	}
	return p.orderAddresses(method, addresses)
}

func findHedge(method string, options []grpc.CallOption) HedgeOption {
	for _, option := range options {
		if hedge, isHedge := option.(HedgeOption); isHedge {
			return hedge
		}
	}
	descriptor := peerpb.File_peerpb_peer_proto.Services().Get(0).Methods().ByName(protoreflect.Name(path.Base(method)))
	return HedgeOption{Delay: time.Duration(proto.GetExtension(descriptor.Options(), peerpb.E_HedgeDelayMs).(uint32)) * time.Millisecond}
}

// NewTransport returns a transport whose result is the first reply from any of addresses, or
// the first error that does not wrap errortype.ErrUnavailable. A call starts with the address that
// last replied to its method, and adds the next after each failure or hedge delay.
func (p *Pool) NewTransport(addresses ...string) Transport {
	type attempt struct {
		address string
		reply   proto.Message
		err     error
	}
	return func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		remaining := p.findOrder(method, addresses, options)
		finished := make(chan attempt, len(remaining))
		err := fmt.Errorf("%w: no coordinator's address is known", errortype.ErrPeerUnreachable)
		hedge := findHedge(method, options)
		var askedAddress string
		for pendingCount, isBusy := 0, false; pendingCount > 0 || len(remaining) > 0; {
			var hedgeTimer <-chan time.Time
			if len(remaining) > 0 {
				hedgeTimer = time.After(hedge.Delay)
			}
			if len(remaining) > 0 && !isBusy {
				askedAddress, remaining = remaining[0], remaining[1:]
				go func(address string, reply proto.Message) {
					finished <- attempt{address, reply, p.callAddress(ctx, address, method, request, reply)}
				}(askedAddress, reply.ProtoReflect().New().Interface())
				pendingCount++
			}
			isBusy = false
			select {
			case <-hedgeTimer:
				isBusy = askedAddress == hedge.LeaderAddress && p.hasRepliedWithin(askedAddress, hedge.Delay)
			case last := <-finished:
				if !errors.Is(last.err, errortype.ErrUnavailable) {
					p.recordReply(method, last.address)
					shareFields(reply, last.reply)
					return last.err
				}
				// The reason of a coordinator that answered says more than a failure to reach another.
				if errors.Is(err, errortype.ErrPeerUnreachable) || !errors.Is(last.err, errortype.ErrPeerUnreachable) {
					err = last.err
				}
				pendingCount--
			}
		}
		return err
	}
}

func (p *Pool) callAddress(ctx context.Context, address, method string, request, reply proto.Message) error {
	connection, err := p.connect(address)
	if err != nil {
		return err
	}
	return decodeError(connection.Invoke(ctx, method, request, reply), address)
}
