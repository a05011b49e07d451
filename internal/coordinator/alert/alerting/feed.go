package alerting

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const minutePollInterval = 2 * time.Second

// shardFeeds implements alert.Feed.
type shardFeeds struct {
	store   *store.Store
	replica Replica
	peers   Peers
	reports Reports

	mutex    sync.Mutex
	listings map[int]alert.ShardMinutes
	// isUsed is set if ListMinutes has been called since the last poll.
	isUsed bool
}

func (s *shardFeeds) ListMinutes() map[int]alert.ShardMinutes {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isUsed = true
	return maps.Clone(s.listings)
}

// pollMinutes replaces the listings while the rules read them. It drops that of a shard which does not reply.
func (s *shardFeeds) pollMinutes(ctx context.Context) error {
	s.mutex.Lock()
	isUsed := s.isUsed
	if s.isUsed = false; !s.replica.IsLeader() {
		clear(s.listings)
	}
	s.mutex.Unlock()
	if !isUsed {
		return nil
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, number := range s.store.State().Catalog.ShardNumbers() {
		calls.Go(func() {
			reply, err := s.peers.ReadLeader(number).ReadMinuteRevisions(ctx, &emptypb.Empty{})
			listing := alert.ShardMinutes{Cutoff: traffic.Epoch(reply.GetCutoff()), Minutes: map[traffic.Epoch]alert.MinuteRevision{}}
			for _, minute := range reply.GetMinutes() {
				listing.Minutes[traffic.Epoch(minute.FirstEpoch)] = alert.MinuteRevision{Revision: minute.Revision, LateCount: minute.LateCount, LateEdges: minute.LateEdges}
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if delete(s.listings, number); err == nil {
				s.listings[number] = listing
			}
		})
	}
	return nil
}

func (s *shardFeeds) ListRevisions(ctx context.Context, first, last traffic.Epoch) map[traffic.Epoch]alert.ShardRevisions {
	listed := map[traffic.Epoch]alert.ShardRevisions{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, number := range s.store.State().Catalog.ShardNumbers() {
		calls.Go(func() {
			// The timeout limits how long an evaluation waits for a shard that has just stopped.
			ctx, cancel := context.WithTimeout(ctx, s.reports.FindPollTimeout(s.store.State().Catalog.Shard(number)))
			defer cancel()
			request := &peerpb.EpochRange{First: int64(first), Last: int64(last)}
			// On a slow link, it leaves no time to ask a former leader first.
			revisions, _ := peercall.ReadRevisions.Call(ctx, s.peers.ReadShard(number), request, s.peers.OrderLeaderFirst(number))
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

// ReadRevisions serves peercall.ReadRevisions. A follower forwards it: one that lags would hide
// the late summaries, and a barrier on a slow link could take longer than the timeout of ListRevisions.
func (s *Service) ReadRevisions(ctx context.Context, request *peerpb.EpochRange) (map[traffic.Epoch]uint64, error) {
	if !s.replica.IsLeader() {
		return peercall.ReadRevisions.Call(ctx, callOwnLeader(s.peers, s.shard), request)
	}
	s.contactTime.Store(new(time.Now()))
	state := s.store.State()
	revisions := map[traffic.Epoch]uint64{}
	for entry := range state.Feed.From(max(traffic.Epoch(request.First), state.Cutoff)).All() {
		if int64(entry.Epoch) <= request.Last {
			revisions[entry.Epoch] = entry.Revision()
		}
	}
	return revisions, nil
}

// callOwnLeader returns the client with which a follower forwards a call, since its caller may have no link to the leader.
// Each further hop reaches a later term, so a call cannot loop.
func callOwnLeader(peers Peers, shard int) peerpb.CoordinatorClient {
	return peer.NewClient(func(ctx context.Context, method string, request, reply proto.Message, options ...grpc.CallOption) error {
		leader, isFound := peers.FindOwnLeader()
		if !isFound {
			return fmt.Errorf("%w of shard %d", errortype.ErrNotLeader, shard)
		}
		return peers.NewTransport(leader.PeerAddress)(member.RequireShard(ctx, shard), method, request, reply, options...)
	})
}
