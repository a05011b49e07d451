package ingest

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// MaxPollWait is how long PollStanding waits for a report.
	MaxPollWait = 2 * time.Second
	// termLease lets a first shard whose terms have restarted, as after a restore, replace the queries.
	termLease                             = 2 * MaxPollWait
	maxRetainedReportBytes, maxBatchBytes = 8 << 20, 8 << 20
)

// Relay gives the standing queries to this coordinator's edges, and retains their reports for the
// first shard's leader. The queries last until a poll replaces them. It is safe for concurrent use.
type Relay struct {
	server *Server

	// pollMutex protects the fields below. It is acquired before Server.mutex.
	pollMutex sync.Mutex
	term      uint64
	polledAt  time.Time
	catalog   *catalog.Catalog
	// queries is written with both pollMutex and Server.mutex.
	queries *querypb.StandingQueries
	// hasPendingUpdate is set while an edge has the queries of two regions, so that each poll selects them again. It needs no mutex.
	hasPendingUpdate atomic.Bool

	// logMutex protects the fields below.
	logMutex sync.Mutex
	log      standing.Log
	// appended, unless nil, is closed by the next report.
	appended chan struct{}
}

// querySelection identifies the queries that a session has been sent.
type querySelection struct {
	version uint32
	// mask has a bit for each query, by its rule's index.
	mask uint64
}

func newRelay(server *Server) *Relay {
	// A random cursor makes that of an earlier process select every report.
	return &Relay{server: server, log: standing.Log{MaxBytes: maxRetainedReportBytes, Cursor: rand.Uint64() >> 1}}
}

// PollStanding implements peerpb.CoordinatorServer.
func (r *Relay) PollStanding(ctx context.Context, poll *peerpb.StandingPoll) (*peerpb.StandingBatch, error) {
	r.applyPoll(poll)
	batch, appended := r.readReports(poll.GetCursor())
	if poll.GetListsUnsupported() {
		batch.UnsupportedEdgeIds = r.listUnsupported()
	} else if len(batch.Reports) == 0 && len(poll.GetQueries().GetQueries()) > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(MaxPollWait):
		case <-appended:
			batch, _ = r.readReports(batch.Cursor)
		}
	}
	return batch, nil
}

func (r *Relay) readReports(cursor uint64) (batch *peerpb.StandingBatch, appended <-chan struct{}) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	if r.appended == nil {
		r.appended = make(chan struct{})
	}
	batch = new(peerpb.StandingBatch)
	batch.Reports, batch.Cursor = r.log.Read(cursor, maxBatchBytes, time.Now())
	return batch, r.appended
}

func (r *Relay) appendReports(sender *session, reports []*querypb.StandingReport) {
	now := time.Now()
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	for _, report := range reports {
		report.EdgeId = uint32(sender.edge)
		r.log.Append(report, now)
	}
	if r.appended != nil {
		close(r.appended)
		r.appended = nil
	}
}

func (r *Relay) applyPoll(poll *peerpb.StandingPoll) {
	r.pollMutex.Lock()
	defer r.pollMutex.Unlock()
	if poll.GetTerm() < r.term && time.Since(r.polledAt) < termLease {
		return
	}
	r.term, r.polledAt = poll.GetTerm(), time.Now()
	r.setQueries(poll.GetQueries())
}

// RestoreQueries applies stored, unless this process has been polled. It returns the queries that apply.
func (r *Relay) RestoreQueries(stored *querypb.StandingQueries) *querypb.StandingQueries {
	r.pollMutex.Lock()
	defer r.pollMutex.Unlock()
	if r.polledAt.IsZero() {
		r.setQueries(stored)
	}
	return r.queries
}

// setQueries sends queries to the edges for which they, or the edge's region, have changed. pollMutex must be held.
func (r *Relay) setQueries(queries *querypb.StandingQueries) {
	current := r.server.config.Store.State().Catalog
	if queries.GetVersion() == r.queries.GetVersion() && current == r.catalog && !r.hasPendingUpdate.Load() {
		return
	}
	r.server.mutex.Lock()
	defer r.server.mutex.Unlock()
	r.queries, r.catalog = queries, current
	r.hasPendingUpdate.Store(false)
	for _, sessions := range r.server.sessions {
		for _, session := range sessions {
			if setQueries := r.selectQueries(session); setQueries != nil {
				session.sendInTurn(setQueries)
			}
		}
	}
}

// selectQueries returns a function that adds the queries of the session's edge to a message,
// or nil if the session has them. Server.mutex must be held.
func (r *Relay) selectQueries(receiver *session) func(*ingestpb.CoordinatorMessage) {
	if !receiver.countsStandingQueries || r.queries == nil && receiver.sentQueries.mask == 0 {
		return nil
	}
	current := r.server.config.Store.State().Catalog
	edge := current.Edge(receiver.edge)
	// A new region applies from a later epoch. Until then the edge also counts for the region in which it still is.
	present := edge
	if epoch := traffic.EpochAt(r.server.config.Now()); edge != nil && edge.FirstEpoch > epoch {
		if records := current.ListRecordsUntil(receiver.edge, epoch); len(records) > 0 && records[0].Region != edge.Region {
			present = records[0]
			r.hasPendingUpdate.Store(true)
		}
	}
	var selection querySelection
	var selected []*querypb.StandingQuery
	for _, query := range r.queries.GetQueries() {
		isInLayer := edge != nil && current.Shard(edge.Shard).Layer.Name == traffic.Layer(query.GetLayer())
		if isInLayer && (standing.IsInScope(edge.Edge, query.GetRegion(), query.GetEdge()) || standing.IsInScope(present.Edge, query.GetRegion(), query.GetEdge())) {
			selection = querySelection{r.queries.GetVersion(), selection.mask | 1<<query.GetRuleIndex()}
			selected = append(selected, query)
		}
	}
	if selection == receiver.sentQueries {
		return nil
	}
	receiver.sentQueries = selection
	return func(message *ingestpb.CoordinatorMessage) {
		message.StandingQueries = &querypb.StandingQueries{Version: selection.version, Queries: selected}
	}
}

func (r *Relay) listUnsupported() (ids []uint32) {
	r.server.mutex.RLock()
	defer r.server.mutex.RUnlock()
	for edge, sessions := range r.server.sessions {
		if !sessions[len(sessions)-1].countsStandingQueries {
			ids = append(ids, uint32(edge))
		}
	}
	return ids
}
