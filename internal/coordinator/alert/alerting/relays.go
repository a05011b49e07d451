package alerting

import (
	"context"
	"reflect"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// minPollInterval batches the reports of many edges.
	minPollInterval = 20 * time.Millisecond
	pollRetryDelay  = 200 * time.Millisecond
	pollTimeout     = ingest.MaxPollWait + 2*member.RemoteTimeout
	// A poll without queries removes any that a coordinator still has, which cost work but change no alert.
	removalInterval, removalRetryDelay = 10 * time.Minute, 10 * time.Second
	// leaderTimeout outlasts an election, and a direct poll that hangs before a forwarded one succeeds.
	leaderTimeout = 2 * pollTimeout
	// statusInterval is how often a poll lists the unsupported edges, and shardMapInterval how often the coordinators are listed.
	statusInterval, shardMapInterval = 5 * time.Second, time.Second
)

// cluster implements alert.Cluster.
type cluster struct {
	*catalogsync.CustomerCache
	shard      int
	store      *store.Store
	replica    Replica
	membership Membership
}

func (c cluster) ReadCatalog() *catalog.Catalog { return c.store.State().Catalog }

func (c cluster) IdentifySender() alert.Sender {
	return alert.Sender{ClusterID: c.membership.ClusterID(), Shard: c.shard, Generation: c.replica.Generation()}
}

func (c cluster) LoadCustomers() (*customer.Map, error) {
	return c.LoadNames(c.ReadCatalog().NewestSchema())
}

// pollRelays exchanges standing queries for reports with every coordinator, while this coordinator leads.
func (s *Service) pollRelays(ctx context.Context) {
	manager := s.Manager
	for ctx.Err() == nil {
		leadership, leadershipChanged := s.replica.Leadership()
		isCompiled := manager.HasCompiledRules()
		queries := manager.StandingQueries()
		shards := listShards(s.store.State().Catalog)
		pollContext, cancel := context.WithCancel(ctx)
		var pollers sync.WaitGroup
		var shardMapDue <-chan time.Time
		if leadership.IsLeader && isCompiled {
			for _, shard := range shards {
				for _, relay := range shard.Members {
					poll := &peerpb.StandingPoll{Term: leadership.Term, Queries: queries}
					pollers.Go(func() { s.pollRelay(pollContext, shard, relay, poll) })
				}
			}
			shardMapDue = time.Tick(shardMapInterval)
		}
		for isCurrent := true; isCurrent; {
			isCurrent = false
			select {
			case <-ctx.Done():
			case <-leadershipChanged:
			case <-manager.QueriesChanged:
			case <-shardMapDue:
				isCurrent = reflect.DeepEqual(shards, listShards(s.store.State().Catalog))
			}
		}
		cancel()
		pollers.Wait()
	}
}

func listShards(current *catalog.Catalog) (shards []catalog.Shard) {
	for _, number := range current.ShardNumbers() {
		shards = append(shards, current.Shard(number))
	}
	return shards
}

// pollRelay repeats poll until ctx ends.
// While a relay of another shard is unreachable, the other members of that shard forward the poll.
func (s *Service) pollRelay(ctx context.Context, shard catalog.Shard, relay catalog.Member, poll *peerpb.StandingPoll) {
	defer s.Manager.SetRelayStatus(relay.Name, nil)
	ctx = member.RequireShard(ctx, shard.Number)
	client := peer.NewClient(s.peers.NewTransport(relay.PeerAddress))
	if relay.Name == s.name {
		client = s.peers.CallShard(s.shard)
	}
	var forwarderAddresses []string
	for _, other := range shard.Members {
		if other.Name != relay.Name && shard.Number != s.shard {
			forwarderAddresses = append(forwarderAddresses, other.PeerAddress)
		}
	}
	forwarders := peer.NewClient(s.peers.NewTransport(forwarderAddresses...))
	retryDelay := pollRetryDelay
	if poll.Queries == nil {
		retryDelay = removalRetryDelay
	}
	// confirmedAt is when relay last replied, or a forwarder last named another leader.
	isForwarded, confirmedAt := false, time.Now()
	for listedAt := (time.Time{}); ctx.Err() == nil; {
		start := time.Now()
		request := &peerpb.StandingPoll{Term: poll.Term, Queries: poll.Queries, Cursor: poll.Cursor, ListsUnsupported: start.Sub(listedAt) >= statusInterval}
		callContext, cancel := context.WithTimeout(ctx, pollTimeout)
		var batch *peerpb.StandingBatch
		var err error
		if isForwarded {
			batch, err = forwarders.ForwardStandingPoll(callContext, &peerpb.ForwardedStandingPoll{Member: relay.Name, Poll: request})
		} else {
			batch, err = client.PollStanding(callContext, request)
		}
		cancel()
		if err != nil {
			if isForwarded && hasOtherLeader(ctx, forwarders, relay.Name) {
				confirmedAt = time.Now()
			}
			canForward := len(forwarderAddresses) > 0
			s.Manager.SetRelayStatus(relay.Name, &alert.RelayStatus{Shard: shard.Number, Err: err, MayLead: canForward && time.Since(confirmedAt) > leaderTimeout})
			listedAt, isForwarded = time.Time{}, canForward && !isForwarded
			wait.Sleep(ctx, retryDelay)
			continue
		}
		isForwarded, confirmedAt = isForwarded && !s.reports.MayBeReachable(relay), time.Now()
		if poll.Queries == nil {
			wait.Sleep(ctx, removalInterval)
			continue
		}
		if request.ListsUnsupported {
			s.Manager.SetRelayStatus(relay.Name, &alert.RelayStatus{Shard: shard.Number, UnsupportedEdges: batch.GetUnsupportedEdgeIds()})
			listedAt = start
		}
		poll.Cursor = batch.GetCursor()
		s.Manager.AddReports(batch.GetReports(), s.clock.ReadClock())
		wait.Sleep(ctx, minPollInterval-time.Since(start))
	}
}

// hasOtherLeader reports whether the first of members to reply names a leader other than name.
func hasOtherLeader(ctx context.Context, members peerpb.CoordinatorClient, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, member.RemoteTimeout)
	defer cancel()
	report, err := members.ReportStatus(ctx, &emptypb.Empty{})
	return err == nil && report.GetLeader() != "" && report.GetLeader() != name
}

// ForwardStandingPoll implements peerpb.CoordinatorServer. It passes a poll to another member of this shard.
func (s *Service) ForwardStandingPoll(ctx context.Context, request *peerpb.ForwardedStandingPoll) (*peerpb.StandingBatch, error) {
	var addresses []string
	for _, relay := range s.membership.DescribeOwnShard().Members {
		if relay.Name == request.GetMember() {
			addresses = append(addresses, relay.PeerAddress)
		}
	}
	return peer.NewClient(s.peers.NewTransport(addresses...)).PollStanding(member.RequireShard(ctx, s.shard), request.GetPoll())
}
