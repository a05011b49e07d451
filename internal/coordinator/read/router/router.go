// Package router answers reads for the whole cluster, by calling the shards that hold their data.
package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/read/pulling"
	"github.com/rivermark/sketchmon/internal/coordinator/read/rowquery"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Router implements the reads of api.Backend that need other coordinators, and serves this
// shard's part of theirs. It is safe for concurrent use.
type Router struct {
	// Budget limits the queries whose context it is attached to.
	Budget *querybudget.Budget
	// Memory limits all reads.
	Memory *querybudget.Memory

	name       string
	shard      int
	store      *store.Store
	clock      Clock
	replica    Replica
	log        Log
	tasks      Tasks
	peers      Peers
	reports    Reports
	membership Membership
	features   Features
	activity   Activity
	limits     Limits
	epochs     *epochs.Service
	syncer     *catalogsync.Syncer
	customers  *catalogsync.CustomerCache
	ingest     *ingest.Server
	pulls      *pulling.Service
	rows       *rowquery.Reader
	// readBackupStatus and apiURL are as in Dependencies.
	readBackupStatus func() *backups.Status
	apiURL           string
	databases        geo.Databases
	// startedAt is from the member's local clock.
	startedAt time.Time

	// peerRanges and peerEpochs limit the queries of other coordinators.
	peerRanges, peerEpochs queryLimit

	reference referenceBuilds
	rankings  query.RankingCache
	selectors selectorCache
	// leaderReplies is used on a follower.
	leaderReplies replyCache
	// delays maps a shard's number to the result of findDelay.
	delays sync.Map
	// firstEnd is the cache of describeUnendedSpan.
	firstEnd atomic.Pointer[firstEnd]
}

// New returns a router, and registers the metrics of the coordinator's status.
func New(dependencies Dependencies) *Router {
	r := &Router{
		name:             dependencies.Name,
		shard:            dependencies.Shard,
		store:            dependencies.Store,
		clock:            dependencies.Clock,
		replica:          dependencies.Replica,
		log:              dependencies.Log,
		tasks:            dependencies.Tasks,
		peers:            dependencies.Peers,
		reports:          dependencies.Reports,
		membership:       dependencies.Membership,
		features:         dependencies.Features,
		activity:         dependencies.Activity,
		limits:           dependencies.Limits,
		epochs:           dependencies.Epochs,
		syncer:           dependencies.Syncer,
		customers:        dependencies.Customers,
		ingest:           dependencies.Ingest,
		pulls:            dependencies.Pulls,
		apiURL:           dependencies.APIURL,
		readBackupStatus: dependencies.ReadBackupStatus,
		databases:        dependencies.Databases,
		startedAt:        dependencies.Clock.ReadLocalClock(),
		peerRanges:       make(queryLimit, maxPeerRangeCount),
		peerEpochs:       newEpochLimit(),
	}
	r.Budget, r.Memory = r.newBudget(), dependencies.Memory
	if r.Memory == nil {
		r.Memory = querybudget.NewMemory(readMachineBytes() / int64(r.membership.CountMachineCoordinators()))
	}
	r.rows = rowquery.NewReader(dependencies.Shard, dependencies.Store.HistoryDB)
	r.registerMetrics(dependencies.Registerer)
	return r
}

// Explain implements api.Backend.
func (r *Router) Explain(ctx context.Context, direction traffic.Direction, name string) (allocator.EdgeExplanation, error) {
	current, err := r.syncer.ReadCatalog(ctx)
	if err != nil {
		return allocator.EdgeExplanation{}, err
	}
	edge := current.FindEdge(name)
	if edge == nil || edge.IsRemoved() {
		return allocator.EdgeExplanation{}, fmt.Errorf("%w: edge %q is not enrolled", query.ErrNotFound, name)
	}
	return peercall.ExplainEdge.Call(ctx, r.peers.CallLeader(edge.Shard), &peerpb.EdgeDirection{Id: uint32(edge.ID), Direction: uint32(direction)})
}
