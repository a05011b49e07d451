package ingest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// rosterTimeout limits a join or a leave. The edge repeats either.
const rosterTimeout = 4 * time.Second

// maxReceiptBytes keeps a request with a receipt within the limit of a unary method. It holds every label that JSON need not escape.
const maxReceiptBytes = 15 << 10

// Roster changes the roster for edges that join and leave. Each method is idempotent.
type Roster interface {
	// StoreJoin returns once this shard has stored the join, or its catalog has it. The roster changes later.
	StoreJoin(context.Context, catalog.Join) error
	// JoinEdge enrolls a host through the first shard.
	JoinEdge(context.Context, catalog.Join) (peercall.JoinReply, error)
	// StoreDeparture returns once this shard has stored the departure. On any shard but the first, the roster changes later.
	StoreDeparture(context.Context, catalog.Departure) error
	// DeclareLabels replaces the labels that the named edge's configuration has in the catalog.
	DeclareLabels(ctx context.Context, edgeName string, labels traffic.Labels) error
	// AmendEpochs returns once this shard has stored spans as amendments of an edge.
	AmendEpochs(ctx context.Context, id traffic.EdgeID, spans traffic.EpochSpans) error
	// NoteShardCount receives the number of shards that an authenticated edge states.
	NoteShardCount(count int32)
	// ReadClockRange returns the earliest and the latest clock of the shard's members.
	ReadClockRange() (earliest, latest time.Time)
}

// Join serves the method of that name.
func (s *Server) Join(ctx context.Context, request *ingestpb.JoinRequest) (*ingestpb.JoinResponse, error) {
	current := s.config.Store.State().Catalog
	now := s.config.Now()
	earliestClock, _ := s.config.Roster.ReadClockRange()
	join := catalog.Join{
		JoinTokenHash: pki.HashToken(request.GetJoinToken()),
		Name:          fmt.Sprintf("%.*s", catalog.MaxNameBytes+1, request.GetName()), // A longer name stays invalid.
		TokenHash:     request.GetTokenHash(),
		LostEdgeID:    traffic.EdgeID(request.GetLostEdgeId()),
	}
	if len(request.GetHostId()) == sha256.Size {
		if join.HostID = request.GetHostId(); len(join.TokenHash) == 0 {
			join.TokenHash = join.HostID
		}
	}
	if len(join.TokenHash) != sha256.Size {
		return nil, status.Errorf(codes.InvalidArgument, "token_hash has %d bytes, expected %d", len(join.TokenHash), sha256.Size)
	}
	// A receipt that does not verify, as after a replacement of the authority, leaves the decision to the token.
	if receipt := new(catalog.JoinReceipt); join.LostEdgeID != 0 && s.config.Signer.VerifyStatement(request.GetReceipt(), receipt) == nil {
		join = current.AttachReceipt(join, *receipt)
	}
	token, tokenErr := current.ResolveJoinToken(join)
	join.FirstEpoch = token.DateJoin(catalog.JoinStart{
		Epoch:      traffic.Epoch(request.GetFirstEpoch()),
		Age:        time.Duration(min(request.GetAgeMilliseconds(), catalog.MaxJoinTokenLifetime.Milliseconds())) * time.Millisecond,
		IsAgeExact: request.GetIsAgeExact(),
	}, now, earliestClock)
	if request.GetHasEnded() {
		join.EndEpoch = s.readEndEpoch()
		if epochCount := traffic.Epoch(request.GetEpochCount()); epochCount > 0 {
			if join.FirstEpoch != traffic.Epoch(request.GetFirstEpoch()) {
				epochCount += 2 // DateJoin has dated the start early, and the host's epochs are not aligned with the cluster's.
			}
			join.EndEpoch = min(join.EndEpoch, join.FirstEpoch+epochCount)
			join.Loads = convertLoads(request.GetLoads())
			if _, isPending := current.FindPendingRemoval(traffic.EdgeID(request.GetRemovedEdgeId())); isPending {
				return nil, status.Error(codes.Unavailable, "the first shard has yet to date the end of the removed edge")
			}
			if tokenErr == nil && s.trimMissingEpochs(&join, traffic.EdgeID(request.GetRemovedEdgeId())) {
				return &ingestpb.JoinResponse{HasEnded: true}, nil
			}
		}
	}
	_, refusal := current.PrepareJoin(join, now)
	if refusal != nil {
		s.metrics.refusedCredentials.Inc()
	}
	if refusal != nil && (tokenErr != nil || token.IsLeaked()) {
		s.ignoredJoins.record(ignoredJoin{join.Name, string(join.TokenHash)}, refusal.Error())
		return nil, status.Error(codes.PermissionDenied, refusal.Error())
	}
	if refusal == nil {
		pinCaller(ctx)
	}
	// The host is known from here on, even if it stops before the reply.
	storeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), rosterTimeout)
	defer cancel()
	storeErr := s.config.Roster.StoreJoin(storeContext, join)
	switch {
	case storeErr != nil:
		return nil, status.Error(codes.Unavailable, storeErr.Error())
	case request.GetHasEnded():
		return &ingestpb.JoinResponse{HasEnded: true}, nil
	case errors.Is(refusal, catalog.ErrEdgeRemoved):
		return nil, status.Error(codes.PermissionDenied, s.describeRemoval(current.FindEdge(join.Name)))
	case refusal != nil && !current.LacksJoin(join): // A repeated refusal costs the first shard nothing.
		return nil, status.Error(codes.PermissionDenied, refusal.Error())
	}
	ctx, cancel = context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	reply, err := s.config.Roster.JoinEdge(ctx, join)
	if errors.Is(err, query.ErrUnavailable) || err != nil && ctx.Err() != nil {
		return nil, status.Error(codes.Unavailable, errors.Join(refusal, err).Error())
	} else if err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	response := &ingestpb.JoinResponse{EdgeId: uint32(reply.ID), Region: reply.Region, CoordinatorAddresses: reply.Coordinators}
	if reply.Receipt != nil {
		if response.Receipt, err = s.config.Signer.SignStatement(reply.Receipt); len(response.Receipt) > maxReceiptBytes {
			response.Receipt = nil
		}
	}
	return response, err
}

// convertLoads ignores the elements beyond the number of directions.
func convertLoads(stated []*ingestpb.EpochLoad) (loads []traffic.EpochLoad) {
	for _, message := range stated[:min(len(stated), traffic.DirectionCount)] {
		load := traffic.EpochLoad{PacketCount: message.GetPacketCount(), ByteCount: message.GetByteCount()}
		if message.GetIsEgress() {
			load.Direction = traffic.Egress
		}
		loads = append(loads, load)
	}
	return loads
}

// trimMissingEpochs removes from both ends of join the epochs in which the removed edge id is missing, and reports
// whether none remains. A second record there would count the host twice.
func (s *Server) trimMissingEpochs(join *catalog.Join, id traffic.EdgeID) (isEmpty bool) {
	state := s.config.Store.State()
	// A state that has the removal also has the summaries that the shard accepted before it.
	if edge := state.Catalog.Edge(id); edge == nil || !edge.IsRemoved() {
		return false
	}
	isMissing := func(epoch traffic.Epoch) bool {
		return epoch >= state.Cutoff && state.Catalog.IsExpected(s.config.Shard, id, epoch) && !state.Epoch(epoch).Stored.Contains(uint32(id))
	}
	for join.FirstEpoch < join.EndEpoch && isMissing(join.EndEpoch-1) {
		join.EndEpoch--
	}
	for join.FirstEpoch < join.EndEpoch && isMissing(join.FirstEpoch) {
		join.FirstEpoch++
	}
	return join.FirstEpoch == join.EndEpoch
}

// readEndEpoch returns the first epoch without traffic of a host that states its end now. An early end would make answers short.
func (s *Server) readEndEpoch() traffic.Epoch {
	_, latestClock := s.config.Roster.ReadClockRange()
	return traffic.EpochAt(latestClock.Add(traffic.ClockTolerance)) + 1
}

// Leave serves the method of that name.
func (s *Server) Leave(ctx context.Context, request *ingestpb.LeaveRequest) (*ingestpb.LeaveResponse, error) {
	edge, err := s.authenticateEdge(ctx)
	if err != nil {
		return nil, err
	}
	// The summary proves that the epoch has ended, and that the edge counted until then.
	lastEpoch := traffic.Epoch(request.GetLastEpoch())
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	if lastEpoch == 0 {
		lastEpoch = s.readEndEpoch() - 1
	} else if err := s.config.Shards.CheckReported(ctx, edge.ID, lastEpoch); err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "last_epoch %d: %v", lastEpoch, err)
	}
	if err := s.config.Roster.StoreDeparture(ctx, catalog.Departure{Edge: edge.ID, EndEpoch: lastEpoch + 1}); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &ingestpb.LeaveResponse{}, nil
}
