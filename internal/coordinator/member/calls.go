package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// RemoteTimeout is how long a call waits for another shard before the answer becomes partial.
const RemoteTimeout = 2 * time.Second

// suspicionDelay is how long a read of another shard can take before its members are polled.
const suspicionDelay = 250 * time.Millisecond

// ListPeerAddresses returns the peer addresses of the shard with the given number.
func (m *Member) ListPeerAddresses(number int) []string {
	var addresses []string
	for _, member := range m.Store.State().Catalog.Shard(number).Members {
		addresses = append(addresses, member.PeerAddress)
	}
	if number == catalog.FirstShard {
		addresses = append(addresses, m.FirstShardPeers...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// CallShard returns a client of any member of the shard with the given number. It calls this
// coordinator's handlers directly if it is such a member.
func (m *Member) CallShard(number int) peerpb.CoordinatorClient {
	return peer.NewClient(m.ChooseTransport(number))
}

// ChooseTransport returns the transport of CallShard.
func (m *Member) ChooseTransport(number int) peer.Transport {
	if number == m.Shard {
		return m.Local
	}
	return m.newShardTransport(number)
}

// CallLeader is CallShard for a method that only a leader serves.
func (m *Member) CallLeader(number int) peerpb.CoordinatorClient {
	if number == m.Shard && m.IsLeader() {
		return peer.NewClient(m.Local)
	}
	return peer.NewClient(m.newShardTransport(number))
}

// CallMembers is CallLeader for a call that outlasts this coordinator's leadership. It includes this
// coordinator, through its address unless it is the only member or a restored copy.
func (m *Member) CallMembers(number int) peerpb.CoordinatorClient {
	if number == m.Shard && (len(m.ListPeerAddresses(number)) <= 1 || m.Node.IsCopy()) {
		return peer.NewClient(m.Local)
	}
	return peer.NewClient(m.newShardTransport(number))
}

type exclusionKey struct{}

// ExcludeOtherShards returns a context in which each call to another shard fails at once, as if that were unreachable.
func ExcludeOtherShards(ctx context.Context) context.Context {
	return context.WithValue(ctx, exclusionKey{}, true)
}

// ReadShard is CallShard for a read that can do without the shard. It waits at most
// RemoteTimeout for another shard, and not at all if none of its members answers polls.
func (m *Member) ReadShard(number int) peerpb.CoordinatorClient {
	return m.ReadShardWithin(number, RemoteTimeout)
}

// ReadShardWithin is ReadShard with another timeout. A call also ends once none of the members answers polls,
// and after RemoteTimeout once the shard has no quorum.
func (m *Member) ReadShardWithin(number int, timeout time.Duration) peerpb.CoordinatorClient {
	if number == m.Shard {
		return peer.NewClient(m.Local)
	}
	return peer.NewClient(m.newReadTransport(number, timeout))
}

func (m *Member) newReadTransport(number int, timeout time.Duration) peer.Transport {
	return func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		mayBeReachable := func() bool {
			return slices.ContainsFunc(m.Store.State().Catalog.Shard(number).Members, m.MayBeReachable)
		}
		if !mayBeReachable() {
			if m.Node.IsCopy() {
				return errortype.Errorf(errortype.ErrCallerIsCopy, "%s is a restored copy of shard %d, which does not call shard %d before an activation", m.Name, m.Shard, number)
			}
			return errortype.Errorf(errortype.ErrPeerUnreachable, "no coordinator of shard %d is reachable from %s", number, m.Name)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		start := time.Now()
		mayReply := func() bool {
			return mayBeReachable() && (time.Since(start) < RemoteTimeout || m.mayHaveQuorum(m.Store.State().Catalog.Shard(number)))
		}
		defer time.AfterFunc(suspicionDelay, func() {
			for ; ctx.Err() == nil && mayReply(); wait.Sleep(ctx, suspicionDelay) {
				m.suspectShard(number)
			}
			cancel()
		}).Stop()
		return m.newShardTransport(number)(ctx, method, request, reply, options...)
	}
}

// NewTransport returns a transport to any of addresses. It connects to none while this coordinator is
// a restored copy, which would otherwise register its own addresses and draw the live shard's edges.
func (m *Member) NewTransport(addresses ...string) peer.Transport {
	return func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		if m.Node.IsCopy() {
			return errortype.Errorf(errortype.ErrPeerUnreachable, "coordinator %s is a copy of shard %d, and calls no other coordinator", m.Name, m.Shard)
		}
		ctx = metadata.AppendToOutgoingContext(ctx, clusterMetadataKey, m.ClusterID(), callerShardMetadataKey, strconv.Itoa(m.Shard))
		if generation := m.Node.Generation(); generation > 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, callerGenerationMetadataKey, strconv.FormatUint(generation, 10))
		}
		return m.retireIfSuperseded(m.Peers.NewTransport(addresses...)(ctx, method, request, reply, options...))
	}
}

func (m *Member) newShardTransport(number int) peer.Transport {
	return func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		if number != m.Shard && ctx.Value(exclusionKey{}) != nil {
			return errortype.Errorf(errortype.ErrPeerUnreachable, "shard %d is excluded from this read", number)
		}
		if err := m.checkShardServed(number); err != nil {
			return err
		}
		err := m.NewTransport(m.ListPeerAddresses(number)...)(m.requireActiveShard(ctx, number), method, request, reply, options...)
		if errors.Is(err, errortype.ErrPeerUnreachable) {
			m.suspectShard(number)
		}
		if errors.Is(err, errortype.ErrUnavailable) {
			return fmt.Errorf("shard %d is unavailable: %w", number, err)
		}
		return err
	}
}
