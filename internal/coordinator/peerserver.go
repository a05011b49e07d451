package coordinator

import (
	"context"
	"regexp"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// readMethodPattern matches the methods of peerpb.Coordinator that only read.
var readMethodPattern = regexp.MustCompile(`/(Query|Select|Export|Draw|ForwardPulls|Read|List|Explain|Compare)\w*$`)

// newReadInterceptor returns the interceptor that turns the panic of a peer's read into its error.
// Any other call may have left a change half made, so its panic ends the process.
func newReadInterceptor(panics *panicguard.Guard) grpc.UnaryServerInterceptor {
	isRead := map[string]bool{}
	for _, method := range peerpb.Coordinator_ServiceDesc.Methods {
		name := "/" + peerpb.Coordinator_ServiceDesc.ServiceName + "/" + method.MethodName
		isRead[name] = readMethodPattern.MatchString(name)
	}
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
		if isRead[info.FullMethod] {
			defer panics.Recover(&err)
		}
		return handler(ctx, request)
	}
}

// peerServer implements peerpb.CoordinatorServer. It adapts the handlers whose types peercall declares, and inherits the others.
type peerServer struct {
	// With this in place of UnimplementedCoordinatorServer, a method without a handler does not compile.
	peerpb.UnsafeCoordinatorServer
	handlers
}

func (s peerServer) ReadChanges(ctx context.Context, message *peerpb.CatalogVersion) (*peerpb.JSON, error) {
	return peercall.ReadChanges.Serve(ctx, message, s.handlers.ReadChanges)
}

func (s peerServer) RegisterShard(ctx context.Context, message *peerpb.JSON) (*emptypb.Empty, error) {
	return peercall.RegisterShard.Serve(ctx, message, s.handlers.RegisterShard)
}

func (s peerServer) CommitActivation(ctx context.Context, message *peerpb.ActivationCommit) (*peerpb.ActivationReply, error) {
	return peercall.CommitActivation.Serve(ctx, message, s.handlers.CommitActivation)
}

func (s peerServer) CommitConfirmation(ctx context.Context, message *peerpb.ChangeRequest) (*emptypb.Empty, error) {
	return peercall.CommitConfirmation.Serve(ctx, message, s.handlers.CommitConfirmation)
}

func (s peerServer) CommitEnrollment(ctx context.Context, message *peerpb.ChangeRequest) (*peerpb.JSON, error) {
	return peercall.CommitEnrollment.Serve(ctx, message, s.handlers.CommitEnrollment)
}

func (s peerServer) CommitUpdate(ctx context.Context, message *peerpb.ChangeRequest) (*peerpb.JSON, error) {
	return peercall.CommitUpdate.Serve(ctx, message, s.handlers.CommitUpdate)
}

func (s peerServer) CommitRemoval(ctx context.Context, message *peerpb.ChangeRequest) (*emptypb.Empty, error) {
	return peercall.CommitRemoval.Serve(ctx, message, s.handlers.CommitRemoval)
}

func (s peerServer) CommitDates(ctx context.Context, message *peerpb.ChangeRequest) (*emptypb.Empty, error) {
	return peercall.CommitDates.Serve(ctx, message, s.handlers.CommitDates)
}

func (s peerServer) CommitMove(ctx context.Context, message *peerpb.ChangeRequest) (*peerpb.JSON, error) {
	return peercall.CommitMove.Serve(ctx, message, s.handlers.CommitMove)
}

func (s peerServer) CommitJoin(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.CommitJoin.Serve(ctx, message, s.handlers.CommitJoin)
}

func (s peerServer) CommitDepartures(ctx context.Context, message *peerpb.JSON) (*emptypb.Empty, error) {
	return peercall.CommitDepartures.Serve(ctx, message, s.handlers.CommitDepartures)
}

func (s peerServer) CommitDelayedEnds(ctx context.Context, message *peerpb.JSON) (*emptypb.Empty, error) {
	return peercall.CommitDelayedEnds.Serve(ctx, message, s.handlers.CommitDelayedEnds)
}

func (s peerServer) CommitJoinToken(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.CommitJoinToken.Serve(ctx, message, s.handlers.CommitJoinToken)
}

func (s peerServer) CommitJoinTokenRevocation(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.CommitJoinTokenRevocation.Serve(ctx, message, s.handlers.CommitJoinTokenRevocation)
}

func (s peerServer) CommitJoinTokenLeak(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.CommitJoinTokenLeak.Serve(ctx, message, s.handlers.CommitJoinTokenLeak)
}

func (s peerServer) CommitContract(ctx context.Context, message *peerpb.ChangeRequest) (*peerpb.Epoch, error) {
	return peercall.CommitContract.Serve(ctx, message, s.handlers.CommitContract)
}

func (s peerServer) CommitCustomers(ctx context.Context, message *peerpb.CustomersRequest) (*peerpb.JSON, error) {
	return peercall.CommitCustomers.Serve(ctx, message, s.handlers.CommitCustomers)
}

func (s peerServer) CompareContract(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.CompareContract.Serve(ctx, message, s.handlers.CompareContract)
}

func (s peerServer) ReadProposedStatistics(ctx context.Context, message *peerpb.JSON) (*peerpb.ShardStatistics, error) {
	return peercall.ReadProposedStatistics.Serve(ctx, message, s.handlers.ReadProposedStatistics)
}

func (s peerServer) ExplainFleet(ctx context.Context, message *peerpb.ExplanationRequest) (*peerpb.JSON, error) {
	return peercall.ExplainFleet.Serve(ctx, message, s.handlers.ExplainFleet)
}

func (s peerServer) ExplainEdge(ctx context.Context, message *peerpb.EdgeDirection) (*peerpb.JSON, error) {
	return peercall.ExplainEdge.Serve(ctx, message, s.handlers.ExplainEdge)
}

func (s peerServer) ConfigureAlerts(ctx context.Context, message *peerpb.JSON) (*emptypb.Empty, error) {
	return peercall.ConfigureAlerts.Serve(ctx, message, s.handlers.ConfigureAlerts)
}

func (s peerServer) ListFirings(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.ListFirings.Serve(ctx, message, s.handlers.ListFirings)
}

func (s peerServer) ReadRevisions(ctx context.Context, message *peerpb.EpochRange) (*peerpb.JSON, error) {
	return peercall.ReadRevisions.Serve(ctx, message, s.handlers.ReadRevisions)
}

func (s peerServer) ListDatabases(ctx context.Context, message *emptypb.Empty) (*peerpb.JSON, error) {
	return peercall.ListDatabases.Serve(ctx, message, s.handlers.ListDatabases)
}

func (s peerServer) ListSeenInterfaces(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.ListSeenInterfaces.Serve(ctx, message, s.handlers.ListSeenInterfaces)
}

func (s peerServer) ReadSummaryEpochs(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.ReadSummaryEpochs.Serve(ctx, message, s.handlers.ReadSummaryEpochs)
}

func (s peerServer) ReadLastLoads(ctx context.Context, message *peerpb.JSON) (*peerpb.JSON, error) {
	return peercall.ReadLastLoads.Serve(ctx, message, s.handlers.ReadLastLoads)
}

func (s peerServer) ReadRegionLoads(ctx context.Context, message *peerpb.EpochRange) (*peerpb.JSON, error) {
	return peercall.ReadRegionLoads.Serve(ctx, message, s.handlers.ReadRegionLoads)
}

func (s peerServer) ReadEdgeLoads(ctx context.Context, message *peerpb.RegionEpoch) (*peerpb.JSON, error) {
	return peercall.ReadEdgeLoads.Serve(ctx, message, s.handlers.ReadEdgeLoads)
}
