package alerting

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// ListRevisions returns, for each epoch from first to last that has a summary, its revisions on the reachable shards.
func (s *Store) ListRevisions(ctx context.Context, first, last traffic.Epoch) map[traffic.Epoch]alert.ShardRevisions {
	listed := map[traffic.Epoch]alert.ShardRevisions{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, number := range s.member.Store.State().Catalog.ShardNumbers() {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, revisionsTimeout)
			defer cancel()
			request := &peerpb.EpochRange{First: int64(first), Last: int64(last)}
			// On a slow link, revisionsTimeout leaves no time to ask a former leader first.
			reply, err := s.member.ReadShard(number).ReadRevisions(ctx, request, s.member.OrderLeaderFirst(number))
			revisions, _ := peer.DecodeJSON[map[traffic.Epoch]uint64](reply, err)
			mutex.Lock()
			defer mutex.Unlock()
			for epoch, revision := range revisions {
				if listed[epoch] == nil {
					listed[epoch] = alert.ShardRevisions{}
				}
				listed[epoch][number] = revision
			}
		})
	}
	calls.Wait()
	return listed
}

// ReadRevisions implements peerpb.CoordinatorServer. A follower forwards it: one that lags would hide
// the late summaries, and a barrier on a slow link could take longer than revisionsTimeout.
func (s *Store) ReadRevisions(ctx context.Context, request *peerpb.EpochRange) (*peerpb.JSON, error) {
	if !s.member.IsLeader() {
		return callOwnLeader(s.member).ReadRevisions(ctx, request)
	}
	state := s.member.Store.State()
	revisions := map[traffic.Epoch]uint64{}
	for entry := range state.Feed.From(max(traffic.Epoch(request.First), state.Cutoff)).All() {
		if int64(entry.Epoch) <= request.Last {
			revisions[entry.Epoch] = entry.Revision()
		}
	}
	return peer.EncodeJSON(revisions, nil)
}

// callOwnLeader returns the client with which a follower forwards a call, since its caller may have no link to the leader.
// Each further hop reaches a later term, so a call cannot loop.
func callOwnLeader(self *member.Member) peerpb.CoordinatorClient {
	return peer.NewClient(func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		leader, isFound := self.FindOwnLeader()
		if !isFound {
			return fmt.Errorf("%w of shard %d", errortype.ErrNotLeader, self.Shard)
		}
		return self.NewTransport(leader.PeerAddress)(member.RequireShard(ctx, self.Shard), method, request, reply, options...)
	})
}
