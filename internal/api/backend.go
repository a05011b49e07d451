package api

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Backend answers reads for the whole cluster. It must be safe for concurrent use.
//
// An error of Backend or Admin selects the HTTP status by the sentinel that it wraps:
// query.ErrBadRequest 400, query.ErrNotFound 404, errortype.ErrConflict 409, errors.ErrUnsupported 501,
// query.ErrUnavailable or context.DeadlineExceeded 503. Any other error is 500.
type Backend interface {
	// Query answers count and top. The caller does not modify the answer.
	Query(ctx context.Context, request query.Request) (*query.Answer, error)
	// ChooseDefaultEpoch returns the epoch of a query that names no time. It needs no edge and no shard.
	ChooseDefaultEpoch() traffic.Epoch
	// FindOrigin returns the time before which the layer of ctx is known to have had no edge, for a read from start on.
	FindOrigin(ctx context.Context, start time.Time) (time.Time, error)
	// Series returns the counts of keys, or the total, over time.
	Series(ctx context.Context, request SeriesRequest) (Series, error)
	// Status reports what this node knows. It must return promptly without a quorum.
	Status(ctx context.Context, options StatusOptions) (Status, error)
	// RegionLoads returns one row per region and epoch, in any order, for the epochs
	// from first to last that are retained. It is called for up to MaxLoadEpochCount epochs.
	RegionLoads(ctx context.Context, direction traffic.Direction, first, last traffic.Epoch) ([]RegionLoad, error)
	// EdgeLoads returns one row per edge of region that was enrolled in epoch, in any order.
	EdgeLoads(ctx context.Context, direction traffic.Direction, epoch traffic.Epoch, region string) ([]EdgeLoad, error)
	// Explain returns the current plan of the named edge.
	Explain(ctx context.Context, direction traffic.Direction, edge string) (allocator.EdgeExplanation, error)
	// Contract returns the newest accepted contract.
	Contract(ctx context.Context) (contract.Contract, error)
	// FindContract returns the contract that was in force in epoch.
	FindContract(ctx context.Context, epoch traffic.Epoch) (contract.Contract, error)
	// ListCustomers returns the name of every customer that any customer map has had. The caller does not modify it.
	ListCustomers(ctx context.Context) ([]string, error)
	// ListBudgets returns the budgets that were in force in each epoch from first to last.
	// A budget that followed the load is returned as a fixed one if its value is known.
	ListBudgets(ctx context.Context, first, last traffic.Epoch) ([]contract.Budgets, error)
	// Roster returns the edges that are enrolled and not removed, by ascending ID.
	Roster(ctx context.Context) ([]traffic.Edge, error)
}

// Admin changes a cluster. Any coordinator accepts any call. A client repeats a call
// whose outcome it does not know, so every call must be idempotent.
type Admin interface {
	// AddEdges enrolls at most MaxEdgeBatchSize validated edges with distinct names, and
	// returns them in the same order. An edge that is already enrolled with the same region
	// and token hash is returned unchanged; with another region or hash it is errortype.ErrConflict.
	AddEdges(ctx context.Context, edges []NewEdge) ([]Enrollment, error)
	// RemoveEdges revokes the credentials of the named edges. A name that was never
	// enrolled is query.ErrNotFound; one that is already removed is not an error.
	RemoveEdges(ctx context.Context, names []string) error
	// UpdateEdges changes at most MaxEdgeBatchSize enrolled edges with distinct names, and returns
	// them in the same order. A region of another shard is errortype.ErrConflict.
	UpdateEdges(ctx context.Context, updates []EdgeUpdate) ([]Enrollment, error)
	// CorrectDates changes the first or the last epoch of edges, which may be removed. A time that
	// excludes one of an edge's summaries is errortype.ErrConflict.
	CorrectDates(ctx context.Context, correction DateCorrection) error
	// MoveRegions gives regions to a shard from the next possible epoch, and returns them. If a shard does not
	// confirm the move, it is aborted with errortype.ErrConflict. A region that is still on the shard stays there.
	MoveRegions(ctx context.Context, move RegionMove) ([]Region, error)
	// ListRegions returns, by name, the regions that have an edge or are moving.
	ListRegions(ctx context.Context) ([]Region, error)
	// SetLabels merges at most MaxEdgeBatchSize validated sets into the labels of their targets, and returns those in the
	// same order. A region or an edge that the cluster has never had is query.ErrNotFound.
	SetLabels(ctx context.Context, sets []LabelSet) ([]LabelSet, error)
	// ListLabels returns each region, edge and interface that has a label of its own.
	ListLabels(ctx context.Context) ([]LabelSet, error)
	// CatalogVersion returns the version that a later call can name with WithBaseVersion.
	CatalogVersion(ctx context.Context) (uint64, error)
	// AwaitCatalog returns once this coordinator has every change that was confirmed before the call.
	AwaitCatalog(ctx context.Context) error
	// CreateJoinToken validates a token by the cluster's clock, and stores it.
	// A name or a hash that another token has is errortype.ErrConflict.
	CreateJoinToken(ctx context.Context, token NewJoinToken) (CreatedJoinToken, error)
	// ListJoinTokens returns the join tokens by name.
	ListJoinTokens(ctx context.Context) ([]JoinToken, error)
	// RevokeJoinToken makes the named token enroll no further edge. isLeaked also erases its refused hosts, and
	// ignores later ones. An unknown name is query.ErrNotFound.
	RevokeJoinToken(ctx context.Context, name string, isLeaked bool) (JoinToken, error)
	// AddRelays adds validated relays with distinct names, and returns them in the same order. One that
	// exists with the same fields is returned unchanged; with others it is errortype.ErrConflict.
	AddRelays(ctx context.Context, relays []NewRelay) ([]AddedRelay, error)
	// RemoveRelays revokes the credentials of the named relays. A name that no relay has had is query.ErrNotFound.
	RemoveRelays(ctx context.Context, names []string) error
	// ActivateShards makes every restored, forced or empty shard replace its earlier data, unless isDryRun.
	// An activation that could fork the catalog is errortype.ErrConflict.
	ActivateShards(ctx context.Context, request ActivationRequest, isDryRun bool) (Activation, error)
	// ConfirmRoster states that the roster is current after a recovery. Otherwise it does nothing.
	ConfirmRoster(ctx context.Context, options ConfirmationOptions) error
	// SetContract returns the cost of a validated contract, and adopts it unless in a dry run.
	SetContract(ctx context.Context, proposed contract.Contract, options ContractOptions) (ContractChange, error)
	// SetCustomers replaces the customer map with the one in csv, which may be gzip-compressed.
	// A map that drops a customer in use, or many prefixes, is errortype.ErrConflict unless it is confirmed.
	SetCustomers(ctx context.Context, csv []byte, options CustomerMapOptions) (CustomerMapChange, error)
	// ExportCustomers returns the newest accepted customer map as the CSV that SetCustomers takes.
	ExportCustomers(ctx context.Context) ([]byte, error)
}

// StatusOptions leaves out the parts of a Status that need calls to other coordinators.
type StatusOptions struct {
	// OmitShards omits Shards, Leader, Relays, UnenrolledHosts, UnknownEdgeIDs and UnknownShards.
	OmitShards, OmitAllocation bool
	// Without ListsAllRegions, Allocation is a result of its method Summarize.
	ListsAllRegions bool
}
