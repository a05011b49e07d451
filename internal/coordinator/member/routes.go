package member

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// A follower passes a read on to its leader while it runs the barrier, which saves the leader's
	// round trip to a quorum. That pays if the leader is followerPenalty times as far as the follower.
	followerPenalty = 4
	// roundTripMargin hides the differences between the round trips within one site.
	roundTripMargin = time.Millisecond
)

// OrderByDelay returns the option with which a read of the live epochs of the shard with the given number
// starts with its leader, or with a much nearer follower. A member that is not the leader passes such a read on.
func (m *Member) OrderByDelay(number int) peer.OrderOption {
	return m.orderMembers(number, func(record peerRecord, isLeader bool) time.Duration {
		if isLeader {
			return record.roundTrip + roundTripMargin
		}
		return followerPenalty * (record.roundTrip + roundTripMargin)
	})
}

// OrderLeaderFirst returns the option with which a call to the shard with the given number starts with its leader.
func (m *Member) OrderLeaderFirst(number int) peer.OrderOption {
	return m.orderMembers(number, func(_ peerRecord, isLeader bool) time.Duration {
		if isLeader {
			return 0
		}
		return 1
	})
}

// ReadLeader is ReadShard for a method that any member serves, and the leader with the least work.
func (m *Member) ReadLeader(number int) peerpb.CoordinatorClient {
	if number == m.Shard && (m.IsLeader() || m.Node.IsCopy()) {
		return peer.NewClient(m.Local)
	}
	order := m.OrderLeaderFirst(number)
	return peer.NewClient(func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		return m.newReadTransport(number, RemoteTimeout)(ctx, method, request, reply, append(options, order)...)
	})
}

// orderMembers sorts a shard's members by computeCost. Those whose last poll has failed come last.
func (m *Member) orderMembers(number int, computeCost func(record peerRecord, isLeader bool) time.Duration) (order peer.OrderOption) {
	shard := m.Store.State().Catalog.Shard(number)
	leader := m.findReportedLeader(shard)
	if number == m.Shard {
		leadership, _ := m.Node.Leadership()
		leader = leadership.Leader
	}
	costs := map[string]time.Duration{}
	for _, member := range shard.Members {
		if member.Name == leader {
			order.LeaderAddress = member.PeerAddress
		}
		if record := m.findRecord(member.Name); !record.isFailing() {
			costs[member.PeerAddress] = computeCost(record, member.Name == leader) - math.MaxInt64
		}
	}
	order.Addresses = m.ListPeerAddresses(number)
	slices.SortStableFunc(order.Addresses, func(a, b string) int { return cmp.Compare(costs[a], costs[b]) })
	return order
}

// FindOwnLeader returns the leader of this shard, if that is known and another coordinator.
func (m *Member) FindOwnLeader() (_ catalog.Member, isFound bool) {
	leadership, _ := m.Node.Leadership()
	for _, member := range m.Store.State().Catalog.Shard(m.Shard).Members {
		if member.Name == leadership.Leader && member.Name != m.Name {
			return member, true
		}
	}
	return catalog.Member{}, false
}
