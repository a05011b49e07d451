package ingest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var errCredentialRefused = status.Error(codes.Unauthenticated, "the edge's credential is wrong or revoked")

// checkRevocation returns an error if current no longer accepts the credential that authenticated was admitted with.
func (s *Server) checkRevocation(current *catalog.Catalog, authenticated *catalog.Edge) error {
	switch edge := current.Edge(authenticated.ID); {
	case edge == nil:
	case !bytes.Equal(edge.TokenHash, authenticated.TokenHash):
		return errCredentialRefused
	case current.IsRevoked(edge):
		return removalError{edge.Name, s.describeRemoval(edge)}
	}
	return nil
}

// removalError refuses the authentic credential of a removed edge. A host with a join token then joins again.
type removalError struct{ name, message string }

func (e removalError) Error() string { return e.message }

func (e removalError) GRPCStatus() *status.Status {
	return status.New(codes.Unauthenticated, e.message)
}

func (s *Server) describeRemoval(edge *catalog.Edge) string {
	state, endEpoch := s.config.Store.State(), edge.EndEpoch
	if !edge.IsRemoved() {
		// A pending removal gets this end, unless a newer state has it already.
		_, endEpoch = state.Catalog.FindEnrollment(edge.ID)
		if fence, isPending := state.Catalog.FindPendingRemoval(edge.ID); isPending {
			_, last, _ := state.FindSummaryEpochs(edge.ID)
			endEpoch = max(fence.FirstEpoch, last+1)
		}
	}
	return credential.FormatRemoval(s.config.Now().Sub(endEpoch.Start()))
}

// authenticateEdge returns the edge whose credential is in the metadata of ctx, or whose channel has brought the call. It may be another shard's.
func (s *Server) authenticateEdge(ctx context.Context) (*catalog.Edge, error) {
	if edge, isRelayed := ctx.Value(relayedEdgeKey{}).(*catalog.Edge); isRelayed {
		current := s.config.Store.State().Catalog
		return cmp.Or(current.Edge(edge.ID), edge), s.checkRevocation(current, edge)
	}
	ids := metadata.ValueFromIncomingContext(ctx, credential.EdgeIDMetadataKey)
	tokens := metadata.ValueFromIncomingContext(ctx, credential.TokenMetadataKey)
	if len(ids) != 1 || len(tokens) != 1 {
		s.metrics.refusedCredentials.Inc()
		return nil, status.Errorf(codes.Unauthenticated, "the call needs the metadata %s and %s", credential.EdgeIDMetadataKey, credential.TokenMetadataKey)
	}
	id, err := strconv.ParseUint(ids[0], 10, 32)
	state := s.config.Store.State()
	edge := state.Catalog.Edge(traffic.EdgeID(id))
	isPruned := edge == nil && state.Recovery == nil && state.Catalog.IsPruned(traffic.EdgeID(id))
	if tokenHash := pki.HashToken(tokens[0]); err == nil && id != 0 && !isPruned && state.Catalog.IsUnknownCaller(traffic.EdgeID(id), tokenHash) {
		s.unknownEdges.record(unknownEdge{traffic.EdgeID(id), string(tokenHash)}, "")
	}
	switch {
	case err == nil && id != 0 && isPruned:
		s.metrics.refusedCredentials.Inc()
		return nil, removalError{fmt.Sprint("edge ", id), credential.FormatRemoval(catalog.MaxBackdating)}
	case err == nil && id != 0 && edge == nil && !state.IsRosterUnconfirmed() && s.mayBeLost(state.Catalog, traffic.EdgeID(id)):
		// A recovery may have lost the enrollment. On this status, a host with a join token repeats its join.
		return nil, status.Error(codes.Unavailable, credential.FormatAbsence(catalog.MaxBackdating))
	case err == nil && id != 0 && edge == nil:
		// The enrollment may not have reached this replica yet, or an unconfirmed recovery has lost it.
		return nil, status.Errorf(codes.Unavailable, "edge %d is not in this coordinator's roster", id)
	case edge == nil || !pki.VerifyToken(tokens[0], edge.TokenHash):
		s.metrics.refusedCredentials.Inc()
		return nil, errCredentialRefused
	case state.Catalog.IsRevoked(edge):
		s.metrics.refusedCredentials.Inc()
		return nil, s.checkRevocation(state.Catalog, edge)
	}
	pinCaller(ctx)
	for _, text := range metadata.ValueFromIncomingContext(ctx, credential.ShardCountMetadataKey) {
		if count, err := strconv.ParseInt(text, 10, 32); err == nil {
			s.config.Roster.NoteShardCount(int32(count))
		}
	}
	return edge, nil
}

// pinCaller keeps further connections from displacing that of a call which has proved a secret.
func pinCaller(ctx context.Context) { connlimit.Pin(edgerpc.FindSocket(ctx)) }

// mayBeLost reports whether a recovery may have lost the enrollment of id, which current lacks. An id above the reserved ones
// is either lost together with earlier recoveries, or not yet copied. Only the leader states that loss, so that a follower
// that lags makes no new host repeat its join. A needless repetition changes nothing.
func (s *Server) mayBeLost(current *catalog.Catalog, id traffic.EdgeID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return current.MayBeLost(id) || current.RecoveryVersion() != 0 && s.leadership.GetIsLeader()
}

func (s *Server) checkConnectionLimit(current *catalog.Catalog) {
	if edgeCount, limit := current.CountEdges()[s.config.Shard], connlimit.ReadFileBudget().CountEdges(); edgeCount > limit {
		s.config.Logger.Error("the limit on open files is too low for every edge to connect; raise it with LimitNOFILE or ulimit -n, or add a shard",
			"edge_count", edgeCount, "connection_limit", limit)
	}
}
