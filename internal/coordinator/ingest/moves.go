package ingest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// This file serves the edges of regions that have moved. See journal/region-moves.md.

const (
	// switchDelay is how long after a move's first epoch has begun its edges report to the new shard.
	// The old shard's last live summaries, and the new one's first, then need no forwarding.
	switchDelay = 3 * time.Second
	// maxForwardedCount limits the summaries that wait for another shard.
	maxForwardedCount = 4 * backfill.CreditWindow
)

// Shards is what a Server needs from the other shards.
type Shards interface {
	// CheckAcceptsSummaries fails while the shard is a copy, or waits for the confirmation of a recovery.
	CheckAcceptsSummaries() error
	// MayLackChanges reports whether this leader has yet to copy the changes of the catalog that are dated up to epoch.
	MayLackChanges(epoch traffic.Epoch) bool
	// ForwardSummary returns what the leader of the shard owner has done with request. It sets request.Sender.
	ForwardSummary(ctx context.Context, owner int, request *peerpb.ForwardedSummary) (*peerpb.SummaryOutcome, error)
	// CheckReported fails unless the owner of epoch has a summary of the edge, or had one before its retention ended.
	CheckReported(ctx context.Context, id traffic.EdgeID, epoch traffic.Epoch) error
	// ReadShardBlob returns the data of a blob of the shard with the given number, which is empty if it has none.
	ReadShardBlob(ctx context.Context, number int, name string) ([]byte, error)
	// ReachCatalogVersion returns a state whose catalog is at least as new as the sender's.
	ReachCatalogVersion(context.Context, *peerpb.Sender) (*store.State, error)
}

// route is how a session's edge reaches the shards. The zero value is that of an edge of this shard alone.
type route struct {
	// isOwnedByOtherShard is set if the edge should report to another shard.
	isOwnedByOtherShard bool
	// addresses are those of every other shard that owns an epoch of the edge that is yet to come or can be pulled.
	addresses []string
}

func (r route) countForeignEdges() int {
	if r.isOwnedByOtherShard {
		return 1
	}
	return 0
}

// describeLeadership gives an edge of another shard term 0. It then prefers the leader of its own shard, and uses this one while it has no other.
func (r route) describeLeadership(own *ingestpb.Leadership) *ingestpb.Leadership {
	if !r.isOwnedByOtherShard {
		return own
	}
	return &ingestpb.Leadership{IsLeader: own.GetIsLeader(), Shard: own.GetShard(), ShardTerm: own.GetShardTerm()}
}

// describeConfiguration lists this shard even for an edge of another, whose own shard removes it. Two shards whose
// catalogs disagree would otherwise make the edge close and open its connections without end.
func (r route) describeConfiguration(own *ingestpb.Configuration) *ingestpb.Configuration {
	if r.addresses == nil || own == nil {
		return own
	}
	configuration := proto.CloneOf(own)
	configuration.CoordinatorAddresses = slices.Concat(r.addresses, own.CoordinatorAddresses)
	return configuration
}

func (s *Server) findRoute(current *catalog.Catalog, edge traffic.EdgeID, now time.Time) (found route) {
	epoch := traffic.EpochAt(now.Add(-switchDelay))
	owners := current.ListOwners(edge, traffic.EpochAt(epoch.Start().Add(-traffic.PullWindow)))
	if len(owners) == 1 && owners[0] == s.config.Shard {
		return found
	}
	for _, number := range owners {
		if number != s.config.Shard {
			found.addresses = append(found.addresses, current.Shard(number).IngestAddresses()...)
		}
	}
	found.isOwnedByOtherShard = current.FindServingShard(edge, epoch) != s.config.Shard
	return found
}

// updateRoutes tells each edge whose route has changed, and returns the time until the clock can change one again.
func (s *Server) updateRoutes() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, now := s.config.Store.State().Catalog, s.config.Now()
	if current.FindMoveNumber(catalog.AnyShard) > 0 {
		for edge, sessions := range s.sessions {
			s.replaceRoute(sessions, s.findRoute(current, edge, now))
		}
	}
	return traffic.EpochAt(now.Add(-switchDelay)).End().Add(switchDelay).Sub(now)
}

// replaceRoute gives next to the sessions of one edge. s.mutex must be held.
func (s *Server) replaceRoute(sessions []*session, next route) {
	previous := sessions[0].route
	if previous.isOwnedByOtherShard == next.isOwnedByOtherShard && slices.Equal(previous.addresses, next.addresses) {
		return
	}
	s.foreignEdgeCount += next.countForeignEdges() - previous.countForeignEdges()
	for _, session := range sessions {
		session.route = next
		s.Backfill.CancelRequest(&session.credit)
		s.sendInitialState(session, nil)
	}
}

// routeSummary submits candidate here, or to owner, the shard that owns its epoch.
func (s *Server) routeSummary(owner int, candidate store.Summary, isLive bool, acknowledge acknowledgeFunc) {
	if owner == s.config.Shard || owner == catalog.AnyShard {
		s.admission.submitSummary(candidate, isLive, acknowledge)
		return
	}
	select {
	case s.forwardSlots <- struct{}{}:
	default:
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, fmt.Sprintf("%d summaries wait for other shards", maxForwardedCount))
		return
	}
	s.forwarders.Go(func() {
		request := &peerpb.ForwardedSummary{Summary: candidate.Data, IsLive: isLive}
		reply, err := s.config.Shards.ForwardSummary(context.Background(), owner, request)
		<-s.forwardSlots
		if err != nil {
			acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, err.Error())
		} else {
			acknowledge(ingestpb.Acknowledgement_Outcome(reply.Outcome), reply.Detail)
		}
	})
}

// Forwarded receives the summaries that other shards forward to a Server.
type Forwarded struct{ server *Server }

// NewForwarded returns the peer handler of server.
func NewForwarded(server *Server) Forwarded { return Forwarded{server} }

// SubmitSummary implements peerpb.CoordinatorServer. It never forwards again: if the catalogs differ, the edge retries.
func (f Forwarded) SubmitSummary(ctx context.Context, request *peerpb.ForwardedSummary) (*peerpb.SummaryOutcome, error) {
	s := f.server
	if leadership, _ := s.config.Log.Leadership(); !leadership.IsLeader {
		return nil, fmt.Errorf("%w of shard %d", errortype.ErrNotLeader, s.config.Shard)
	}
	header, err := summary.ParseHeader(request.Summary)
	if err == nil {
		_, err = s.config.Shards.ReachCatalogVersion(ctx, request.Sender)
	}
	if err != nil {
		return nil, err
	}
	if header.Epoch >= traffic.EpochAt(s.config.Now().Add(traffic.ClockTolerance)) {
		return nil, fmt.Errorf("epoch %d has not ended on the clock of shard %d", header.Epoch, s.config.Shard)
	}
	outcomes := make(chan *peerpb.SummaryOutcome, 1)
	candidate := store.Summary{Epoch: header.Epoch, Edge: header.Edge, Data: request.Summary}
	s.admission.submitSummary(candidate, request.IsLive, func(outcome ingestpb.Acknowledgement_Outcome, detail string) {
		outcomes <- &peerpb.SummaryOutcome{Outcome: int32(outcome), Detail: detail}
	})
	select {
	case outcome := <-outcomes:
		return outcome, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
