package member

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// ReadOwnLeader returns a client of leader, a result of FindOwnLeader. A call has no timeout of its own, since
// a busy leader finishes its work sooner than this member could repeat it. It ends once leader no longer
// leads or no longer answers polls.
func (m *Member) ReadOwnLeader(leader catalog.Member) peerpb.CoordinatorClient {
	return peer.NewClient(func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer time.AfterFunc(suspicionDelay, func() {
			defer cancel()
			for ctx.Err() == nil {
				leadership, changed := m.Node.Leadership()
				if leadership.Leader != leader.Name || !m.MayBeReachable(leader) {
					return
				}
				m.suspectShard(m.Shard)
				select {
				case <-changed:
				case <-time.After(suspicionDelay):
				case <-ctx.Done():
				}
			}
		}).Stop()
		return m.NewTransport(leader.PeerAddress)(RequireShard(ctx, m.Shard), method, request, reply, options...)
	})
}
