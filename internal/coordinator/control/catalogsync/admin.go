package catalogsync

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Admin implements api.Admin. Each call goes to a member of the first shard, whose Commit
// method of the same subject changes the catalog.
type Admin struct {
	shard        int
	store        *store.Store
	clock        Clock
	replica      Replica
	log          Log
	peers        Peers
	features     Features
	syncer       *Syncer
	dependencies AdminDependencies
	// committer has the transport commitEverywhere.
	committer peerpb.CoordinatorClient
	// uploadMutex limits the customer maps that are being parsed to one.
	uploadMutex wait.Mutex
}

// AdminDependencies is what an Admin needs from the rest of the coordinator.
type AdminDependencies struct {
	// Authority is the PEM certificate that an enrolled edge trusts.
	Authority string
	// Query and ReadAlerts tell which customers are in use.
	Query      func(context.Context, query.Request) (*query.Answer, error)
	ReadAlerts func(context.Context) (alert.State, error)
}

// NewAdmin returns an Admin that changes the catalog through syncer.
func NewAdmin(syncer *Syncer, dependencies AdminDependencies) *Admin {
	return &Admin{
		shard: syncer.shard, store: syncer.store, clock: syncer.clock, replica: syncer.replica,
		log: syncer.log, peers: syncer.peers, features: syncer.features,
		syncer: syncer, dependencies: dependencies, committer: peer.NewClient(syncer.commitEverywhere),
	}
}

// CatalogVersion implements api.Admin.
func (a *Admin) CatalogVersion(ctx context.Context) (uint64, error) {
	reply, err := a.peers.CallShard(catalog.FirstShard).ReadCatalogVersion(ctx, &emptypb.Empty{})
	return reply.GetVersion(), err
}

// readBaseVersion returns the catalog's version at the start of an admin call, on its client if that has stated it.
func (a *Admin) readBaseVersion(ctx context.Context) (uint64, error) {
	version, err := a.CatalogVersion(ctx)
	return min(version, api.FindBaseVersion(ctx)), err
}

func newChange[Value any](ctx context.Context, a *Admin, value Value) (peercall.Change[Value], error) {
	version, err := a.readBaseVersion(ctx)
	return peercall.Change[Value]{BaseVersion: version, Value: value}, err
}

// AddEdges implements api.Admin. After it returns, no shard answers as complete without an edge that it has dated back.
func (a *Admin) AddEdges(ctx context.Context, edges []api.NewEdge) ([]api.Enrollment, error) {
	request, err := newChange(ctx, a, edges)
	if err != nil {
		return nil, err
	}
	epoch := a.syncer.readCurrentEpoch()
	enrollments, err := peercall.CommitEnrollment.Call(ctx, a.committer, request)
	for index, enrollment := range enrollments {
		// An edge with an ID is one that a recovery has lost, and until its confirmation every answer is marked.
		if enrollment.FirstEpoch <= epoch && edges[index].ID == 0 {
			a.syncer.waitForStaleRefreshes(ctx)
			break
		}
	}
	return enrollments, err
}

// CommitEnrollment serves peercall.CommitEnrollment.
func (a *Admin) CommitEnrollment(ctx context.Context, request peercall.Change[[]api.NewEdge]) ([]api.Enrollment, error) {
	edges := request.Value
	requested, layers := make([]catalog.Edge, len(edges)), make([]traffic.Layer, len(edges))
	for index, edge := range edges {
		layers[index] = edge.Layer
		requested[index] = catalog.Edge{
			Edge: traffic.Edge{
				ID:             edge.ID,
				Name:           edge.Name,
				Region:         edge.Region,
				PeakPacketRate: edge.PeakPacketRate,
				Directions:     edge.Directions,
			},
			Shard: catalog.AnyShard, TokenHash: edge.TokenHash,
		}
		if edge.Shard != nil {
			requested[index].Shard = *edge.Shard
		}
	}
	epoch, isUncertain, err := a.syncer.readEnrollmentEpoch(ctx)
	if err != nil {
		return nil, err
	}
	for index, edge := range edges {
		// The first epoch of a credential is from its host's clock, which may have been unset.
		if edge.ID != 0 && edge.FirstEpoch <= epoch && edge.FirstEpoch >= traffic.EpochAt(epoch.Start().Add(-catalog.MaxBackdating)) {
			requested[index].FirstEpoch = edge.FirstEpoch
		} else if isUncertain {
			requested[index].FirstEpoch = epoch + 1
		}
	}
	current, err := a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		placed, err := current.PlaceInLayers(requested, layers)
		if err != nil {
			return catalog.Change{}, err
		}
		added, err := current.PrepareEnrollment(placed, epoch)
		return current.ReplaceRefusals(added), err
	})
	if err != nil {
		return nil, err
	}
	enrollments := make([]api.Enrollment, len(edges))
	for index, edge := range edges {
		enrollments[index] = a.describeEnrollment(current, edge.Name)
	}
	return enrollments, nil
}

func (a *Admin) describeEnrollment(current *catalog.Catalog, name string) api.Enrollment {
	edge := current.FindEdge(name)
	return api.Enrollment{
		Edge: edge.Edge, FirstEpoch: edge.FirstEpoch,
		Coordinators: current.Shard(edge.Shard).IngestAddresses(), Authority: a.dependencies.Authority,
	}
}

// maxUpdateDelay limits how long an update waits for moves. Each further move of a region within one epoch starts an epoch later.
const maxUpdateDelay = api.AdminTimeout / 2

func convertUpdates(updates []api.EdgeUpdate) []catalog.Update {
	requested := make([]catalog.Update, len(updates))
	for index, update := range updates {
		requested[index] = catalog.Update(update)
	}
	return requested
}

// UpdateEdges implements api.Admin. It waits until the update can apply from the next epoch.
func (a *Admin) UpdateEdges(ctx context.Context, updates []api.EdgeUpdate) ([]api.Enrollment, error) {
	request, err := newChange(ctx, a, updates)
	if err != nil {
		return nil, err
	}
	current := a.store.State().Catalog
	updated, _ := current.PrepareUpdate(convertUpdates(updates)) // CommitUpdate reports any error.
	if delay := (current.FindUpdateEpoch(updated) - 1).Start().Sub(a.clock.ReadClock()); delay > 0 && delay < maxUpdateDelay {
		wait.Sleep(ctx, delay+traffic.ClockTolerance)
	}
	return peercall.CommitUpdate.Call(ctx, a.committer, request)
}

// CommitUpdate serves peercall.CommitUpdate.
func (a *Admin) CommitUpdate(ctx context.Context, request peercall.Change[[]api.EdgeUpdate]) ([]api.Enrollment, error) {
	updates := request.Value
	current, err := a.syncer.commitFenced(ctx, request.BaseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		updated, err := current.PrepareUpdate(convertUpdates(updates))
		if epoch := current.FindUpdateEpoch(updated); epoch > a.syncer.readCurrentEpoch()+1 {
			err = fmt.Errorf("%w: a move of the edge's region starts after the next epoch; repeat the call after %s", catalog.ErrConflict, (epoch - 1).Start().Format(time.RFC3339))
		}
		return catalog.Change{UpdatedEdges: updated}, err
	})
	if err != nil {
		return nil, err
	}
	enrollments := make([]api.Enrollment, len(updates))
	for index, update := range updates {
		enrollments[index] = a.describeEnrollment(current, update.Name)
	}
	return enrollments, nil
}

// SetContract implements api.Admin.
func (a *Admin) SetContract(ctx context.Context, proposed contract.Contract, options api.ContractOptions) (api.ContractChange, error) {
	if key, err := proposed.FindFourthVersionKey(), a.features.CheckClusterFeatures(catalog.FourthFeatureVersion); key != "" && err != nil {
		return api.ContractChange{}, fmt.Errorf("%s: %w", key, err)
	}
	current, err := a.syncer.ReadCatalog(ctx)
	if err == nil {
		_, err = current.FindLayer(query.FindLayer(ctx))
	}
	if err != nil {
		return api.ContractChange{}, convertCatalogError(err)
	}
	change, err := peercall.CompareContract.Call(ctx, a.peers.CallLeader(current.FindPlanningShard(query.FindLayer(ctx))), proposed)
	if err != nil || options.IsDryRun {
		return change, err
	}
	request, err := newChange(ctx, a, proposed)
	if err != nil {
		return change, err
	}
	request.BaseDigest = options.BaseDigest
	first, err := peercall.CommitContract.Call(ctx, a.committer, request)
	change.FirstEpoch = traffic.Epoch(first.GetEpoch())
	return change, err
}

// contractLeadTime covers a plan on the first shard, the exchange of limits and a plan on another shard, which
// take up to allocator.PlanInterval each, and the time before a boundary at which an edge fixes its rate.
const contractLeadTime = time.Second

// CommitContract serves peercall.CommitContract.
func (a *Admin) CommitContract(ctx context.Context, request peercall.Change[contract.Contract]) (*peerpb.Epoch, error) {
	proposed := request.Value
	current, err := a.syncer.commitChange(ctx, request.BaseVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		newest, _ := current.NewestContract()
		if reflect.DeepEqual(newest, proposed) {
			return catalog.Change{}, nil
		}
		body, err := api.EncodeJSON(newest)
		if err == nil && request.BaseDigest != "" && request.BaseDigest != api.ComputeDigest(body) {
			err = fmt.Errorf("%w: another call changed the contract after this one had read it; check the result, and repeat the call if necessary", catalog.ErrConflict)
		}
		return catalog.Change{Contract: &proposed, FirstEpoch: traffic.EpochAt(a.clock.ReadClock().Add(contractLeadTime)) + 1}, err
	})
	if err != nil {
		return nil, err
	}
	_, firstEpoch := current.NewestContract()
	return &peerpb.Epoch{Epoch: int64(firstEpoch)}, nil
}
