package peercall

import (
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Release 94e35a2e reads and writes the JSON of these types, so a change to one may only add optional fields.
// peer.proto states what each method does, and who serves it.

type client = peerpb.CoordinatorClient

var activationCodec = Codec[ActivationCommit, *peerpb.ActivationCommit]{Encode: encodeActivationCommit, Decode: decodeActivationCommit}

// UnenrolledHosts is the codec of the field of that name in peerpb.Report.
var UnenrolledHosts = asJSON[[]api.UnenrolledHost]()

// The catalog and its activation.
var (
	ReadChanges        = newMethod(client.ReadChanges, asMessage[*peerpb.CatalogVersion](), asJSON[[]catalog.Change]())
	RegisterShard      = newMethod(client.RegisterShard, asJSON[catalog.Shard](), asMessage[*emptypb.Empty]())
	CommitActivation   = newMethod(client.CommitActivation, activationCodec, asMessage[*peerpb.ActivationReply]())
	CommitConfirmation = newMethod(client.CommitConfirmation, asChange[api.ConfirmationOptions](), asMessage[*emptypb.Empty]())
)

// The roster.
var (
	CommitEnrollment          = newMethod(client.CommitEnrollment, asChange[[]api.NewEdge](), asJSON[[]api.Enrollment]())
	CommitUpdate              = newMethod(client.CommitUpdate, asChange[[]api.EdgeUpdate](), asJSON[[]api.Enrollment]())
	CommitRemoval             = newMethod(client.CommitRemoval, asChange[[]string](), asMessage[*emptypb.Empty]())
	CommitDates               = newMethod(client.CommitDates, asChange[api.DateCorrection](), asMessage[*emptypb.Empty]())
	CommitMove                = newMethod(client.CommitMove, asChange[api.RegionMove](), asJSON[[]api.Region]())
	CommitJoin                = newMethod(client.CommitJoin, asJSON[catalog.Join](), asJSON[JoinReply]())
	CommitDepartures          = newMethod(client.CommitDepartures, asJSON[[]catalog.Departure](), asMessage[*emptypb.Empty]())
	CommitDelayedEnds         = newMethod(client.CommitDelayedEnds, asJSON[catalog.DelayedEnds](), asMessage[*emptypb.Empty]())
	CommitJoinToken           = newMethod(client.CommitJoinToken, asJSON[catalog.JoinToken](), asJSON[api.CreatedJoinToken]())
	CommitJoinTokenRevocation = newMethod(client.CommitJoinTokenRevocation, asJSON[string](), asJSON[api.JoinToken]())
	CommitJoinTokenLeak       = newMethod(client.CommitJoinTokenLeak, asJSON[string](), asJSON[api.JoinToken]())
)

// The contract, the customer map and the planner.
var (
	CommitContract         = newMethod(client.CommitContract, asChange[contract.Contract](), asMessage[*peerpb.Epoch]())
	CommitCustomers        = newMethod(client.CommitCustomers, asMessage[*peerpb.CustomersRequest](), asJSON[api.CustomerMapChange]())
	CompareContract        = newMethod(client.CompareContract, asJSON[contract.Contract](), asJSON[api.ContractChange]())
	ReadProposedStatistics = newMethod(client.ReadProposedStatistics, asJSON[contract.Contract](), asMessage[*peerpb.ShardStatistics]())
	ExplainFleet           = newMethod(client.ExplainFleet, asMessage[*peerpb.ExplanationRequest](), asJSON[allocator.FleetExplanation]())
	ExplainEdge            = newMethod(client.ExplainEdge, asMessage[*peerpb.EdgeDirection](), asJSON[allocator.EdgeExplanation]())
)

// Alerts.
var (
	ConfigureAlerts = newMethod(client.ConfigureAlerts, asJSON[alert.ConfigChange](), asMessage[*emptypb.Empty]())
	ListFirings     = newMethod(client.ListFirings, asJSON[alert.FiringQuery](), asJSON[[]Firing]())
	ReadRevisions   = newMethod(client.ReadRevisions, asMessage[*peerpb.EpochRange](), asJSON[map[traffic.Epoch]uint64]())
)

// Reads of a shard's own data.
var (
	ListDatabases      = newMethod(client.ListDatabases, asMessage[*emptypb.Empty](), asJSON[[]geo.Build]())
	ListSeenInterfaces = newMethod(client.ListSeenInterfaces, asJSON[InterfaceSearch](), asJSON[[]int]())
	ReadSummaryEpochs  = newMethod(client.ReadSummaryEpochs, asJSON[[]traffic.EdgeID](), asJSON[SummaryEpochs]())
	ReadLastLoads      = newMethod(client.ReadLastLoads, asJSON[[]traffic.EdgeID](), asJSON[map[traffic.EdgeID]EdgeLoad]())
	ReadRegionLoads    = newMethod(client.ReadRegionLoads, asMessage[*peerpb.EpochRange](), asJSON[[]api.RegionLoad]())
	ReadEdgeLoads      = newMethod(client.ReadEdgeLoads, asMessage[*peerpb.RegionEpoch](), asJSON[[]api.EdgeLoad]())
)
