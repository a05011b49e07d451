// Package router answers reads for the whole cluster, by calling the shards that hold their data.
package router

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/coordinator/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/pulling"
	"github.com/rivermark/sketchmon/internal/coordinator/rowquery"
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

	member    *member.Member
	epochs    *epochs.Service
	syncer    *catalogsync.Syncer
	customers *catalogsync.CustomerCache
	ingest    *ingest.Server
	pulls     *pulling.Service
	rows      *rowquery.Reader
	// readBackupStatus and apiURL are as in Config.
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

// Config holds the dependencies of a Router.
type Config struct {
	Member           *member.Member
	Epochs           *epochs.Service
	Syncer           *catalogsync.Syncer
	Customers        *catalogsync.CustomerCache
	Ingest           *ingest.Server
	Databases        geo.Databases
	ReadBackupStatus func() *backups.Status
	// APIURL is the base URL of this coordinator's HTTP API.
	APIURL     string
	Registerer prometheus.Registerer
}

// New returns a router, and registers the metrics of the coordinator's status.
func New(config Config) *Router {
	r := &Router{
		member:           config.Member,
		epochs:           config.Epochs,
		syncer:           config.Syncer,
		customers:        config.Customers,
		ingest:           config.Ingest,
		apiURL:           config.APIURL,
		readBackupStatus: config.ReadBackupStatus,
		databases:        config.Databases,
		startedAt:        config.Member.ReadLocalClock(),
		peerRanges:       make(queryLimit, maxPeerRangeCount),
		peerEpochs:       newEpochLimit(),
	}
	r.Budget = r.newBudget()
	r.pulls = pulling.NewService(config.Member, config.Epochs, config.Ingest, config.Registerer)
	r.rows = rowquery.NewReader(config.Member.Shard, config.Member.Store.HistoryDB)
	r.registerMetrics(config.Registerer)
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
	return peer.DecodeJSON[allocator.EdgeExplanation](r.member.CallLeader(edge.Shard).ExplainEdge(ctx, &peerpb.EdgeDirection{Id: uint32(edge.ID), Direction: uint32(direction)}))
}
