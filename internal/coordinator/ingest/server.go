// Package ingest serves the edges of one shard. It authenticates them, validates their
// summaries and commits them to the log, and sends plans, credits and configuration.
package ingest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	maxMessageBytes = summary.MaxBytes + 1<<10
	// maxStreamsPerEdge exceeds 1 so that two processes with one credential are detected
	// by their summaries, instead of displacing each other.
	maxStreamsPerEdge = 4
)

// Log is the part of replica.Node that a Server uses.
type Log interface {
	// Propose does not retain command.
	Propose(ctx context.Context, command []byte) (any, error)
	ProposeEncoded(ctx context.Context, appendCommand func(buffer []byte) []byte) (any, error)
	Leadership() (replica.Leadership, <-chan struct{})
}

// Planner receives the leader's observations. Its methods must not call the Server.
type Planner interface {
	// ObserveSummary receives each valid live summary, and no backfill.
	ObserveSummary(*summary.Summary)
	// ObserveBackfill receives every other valid summary.
	ObserveBackfill(*summary.Summary)
	// ObservePeak receives the packets of one of an edge's past epochs, whose summary the shard may lack.
	ObservePeak(edge traffic.EdgeID, direction traffic.Direction, epoch traffic.Epoch, packetCount uint64)
	ObserveHint(edge traffic.EdgeID, direction traffic.Direction, packetRate float64, isDeclaredStart bool)
	// CurrentPlan returns the encoded plan of edge, or nil.
	CurrentPlan(edge traffic.EdgeID, direction traffic.Direction) []byte
}

// Config holds a Server's dependencies.
type Config struct {
	Shard   int
	TLS     *tls.Config
	Signer  pki.Signer
	Store   *store.Store
	Log     Log
	Planner Planner
	Roster  Roster
	Shards  Shards
	// Rows may be nil.
	Rows Rows
	// ValidateLive, if not nil, replaces summary.Decode for live summaries. It may retain encoded.
	ValidateLive func(encoded []byte) (*summary.Summary, error)
	// ListAddresses returns the ingest addresses of the shard's members. The catalog lacks a new
	// one while the first shard is down.
	ListAddresses func() []string
	// FindRetention returns how long the shard stores summaries.
	FindRetention func() time.Duration
	// FindDiskSpace, if not nil, describes the disks of the shard's members. It may block.
	FindDiskSpace func() store.DiskSpace
	// ReadClockForEdges answers the edges' probes.
	ReadClockForEdges func() (now time.Time, isCorroborated bool)
	// Now reads the shard's wall clock.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server implements the Ingest service. It is safe for concurrent use.
type Server struct {
	activeCount activeCount

	Relay    *Relay
	Backfill *backfill.Scheduler

	config         Config
	metrics        *metrics
	admission      admission
	sends          sendQueue
	customerMaps   customerMapCache
	unknownEdges   recentCallers[unknownEdge]
	ignoredJoins   recentCallers[ignoredJoin]
	refusalLog     rate.Sometimes
	relayedMethods map[string]relayedMethod
	relayCodec     *relaylink.Codec
	// forwardSlots has an element for each summary that is on its way to another shard.
	forwardSlots chan struct{}
	// forwarders counts the goroutines that forward summaries, which outlive their sessions.
	forwarders sync.WaitGroup

	// mutex protects the fields below. It is taken before any session's mutex.
	mutex         sync.RWMutex
	sessions      map[traffic.EdgeID][]*session
	leadership    *ingestpb.Leadership
	configuration *ingestpb.Configuration
	// foreignEdgeCount is the number of edges in sessions that report to another shard.
	foreignEdgeCount int
	siteRelays       siteRelays
}

// NewServer returns a server that does nothing until Serve.
func NewServer(config Config) *Server {
	config.Log = fencedLog{config.Log}
	s := &Server{config: config, sessions: map[traffic.EdgeID][]*session{}, leadership: &ingestpb.Leadership{}, Backfill: backfill.NewScheduler()}
	s.forwardSlots = make(chan struct{}, maxForwardedCount)
	s.Relay = newRelay(s)
	s.relayedMethods, s.relayCodec = s.listRelayedMethods(), newRelayCodec()
	s.refusalLog.Interval = time.Second
	s.metrics = newMetrics(config.Registerer, s)
	s.admission.config, s.admission.deferralLog.Interval = &s.config, deferralLogInterval
	s.admission.live = newCommitQueue(liveLimits, config.Log, s.metrics.newQueueMetrics("live"))
	s.admission.live.countAwaited = s.countAwaitedSummaries
	s.admission.backfill = newCommitQueue(backfillLimits, config.Log, s.metrics.newQueueMetrics("backfill"))
	return s
}

// Serve accepts edges on listener until ctx ends, and then closes it.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer s.forwarders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { s.admission.live.run(ctx) })
	workers.Go(func() { s.admission.backfill.run(ctx) })
	workers.Go(func() { s.Backfill.Run(ctx, s.isBackfillPaused, s.hasBackfillSpace) })
	workers.Go(func() { s.admission.watchDisks(ctx) })
	workers.Go(func() { s.followReplica(ctx) })
	workers.Go(func() { s.followRepetitions(ctx) })
	return edgerpc.Serve(ctx, countingListener{limitListener(listener), s.metrics}, s.config.TLS, map[string]edgerpc.Method{
		ingestpb.Ingest_Report_FullMethodName:           {MaxMessageBytes: maxMessageBytes, Open: s.openSession},
		ingestpb.Ingest_Relay_FullMethodName:            {MaxMessageBytes: relaylink.MaxBatchBytes, Open: s.openRelayStream},
		ingestpb.Ingest_FetchCustomerMap_FullMethodName: edgerpc.NewServerStreamingMethod(s.sendCustomerMap),
		ingestpb.Ingest_Join_FullMethodName:             edgerpc.NewUnaryMethod(refuseOnCopy(s.config.Log, s.Join)),
		ingestpb.Ingest_Leave_FullMethodName:            edgerpc.NewUnaryMethod(refuseOnCopy(s.config.Log, s.Leave)),
		ingestpb.Ingest_DeclareLabels_FullMethodName:    s.newAuthenticatedMethod(edgerpc.NewUnaryMethod(s.declareLabels), maxLabelsBytes),
		ingestpb.Ingest_AmendEpochs_FullMethodName:      s.newAuthenticatedMethod(edgerpc.NewUnaryMethod(s.amendEpochs), maxAmendmentBytes),
		ingestpb.Ingest_SyncExporters_FullMethodName:    s.newAuthenticatedMethod(edgerpc.NewUnaryMethod(s.syncExporters), maxExportersBytes),
		ingestpb.Ingest_SubmitRows_FullMethodName:       s.newAuthenticatedMethod(edgerpc.NewUnaryMethod(s.submitRows), maxRowsBytes),
		ingestpb.Ingest_FetchRowTable_FullMethodName:    edgerpc.NewUnaryMethod(s.fetchRowTable),
		ingestpb.Ingest_LookUpAddresses_FullMethodName:  edgerpc.NewUnaryMethod(refuseOnCopy(s.config.Log, s.lookUpAddresses)),
	})
}

// followReplica tells the edges of each change of leadership or catalog, until ctx ends.
func (s *Server) followReplica(ctx context.Context) {
	announced := catalog.New()
	routeTimer := time.NewTimer(0)
	defer routeTimer.Stop()
	for {
		leadership, leadershipChanged := s.config.Log.Leadership()
		state := s.config.Store.State()
		// Only this goroutine writes s.configuration, so it may read it without the mutex.
		if addresses := s.config.ListAddresses(); state.Catalog != announced || !slices.Equal(addresses, s.configuration.GetCoordinatorAddresses()) ||
			state.IsRosterUnconfirmed() != s.configuration.GetIsUnconfirmed() {
			s.announceCatalog(state, addresses, announced.Version())
			s.announceRelays(state.Catalog, announced.Version())
			// A move empties the list of edits. The effects of other changes can wait for routeTimer.
			if _, isListed := state.Catalog.ListEditedEdges(announced.Version()); !isListed {
				s.updateRoutes()
			}
			announced = state.Catalog
			s.checkConnectionLimit(announced)
		}
		s.announceLeadership(leadership)
		select {
		case <-ctx.Done():
			return
		case <-leadershipChanged:
		case <-state.Superseded:
		case <-routeTimer.C:
			routeTimer.Reset(s.updateRoutes())
		}
	}
}

// announceCatalog ends the sessions whose credential the catalog of state revokes, on every member. Only a
// leader sends the new configuration, and the others only new addresses.
func (s *Server) announceCatalog(state *store.State, addresses []string, announcedVersion uint64) {
	current := state.Catalog
	configuration := &ingestpb.Configuration{
		CoordinatorAddresses: addresses,
		LookupAddresses:      s.listLookupAddresses(current),
		ShardCount:           uint32(len(current.ShardNumbers())),
		IsUnconfirmed:        state.IsRosterUnconfirmed(),
		Activations:          listActivations(current),
		// An edge of release 94e35a2e states an excess or an ambiguity only with these.
		AcceptsExcess:    true,
		AcceptsAmbiguity: true,

		AcceptsUnverifiedClock: current.FeatureVersion() >= catalog.FourthFeatureVersion,
		AcceptsUnboundedLoss:   current.FeatureVersion() >= catalog.FifthFeatureVersion,
	}
	// A shard without recent summaries may never have got the maps of earlier schemas, which the first shard deletes.
	for _, schema := range current.SchemasFrom(max(state.HighestEpoch, traffic.EpochAt(s.config.Now())-1)) {
		encoded := &ingestpb.Schema{
			FirstEpoch: int64(schema.FirstEpoch), Sketch: string(schema.Sketch),
			CustomerMapDigest: s.selectMapDigest(schema.Customers), HashSecret: schema.HashSecret,
		}
		for _, dimension := range schema.Dimensions {
			encoded.Dimensions = append(encoded.Dimensions, uint32(dimension))
		}
		configuration.Schemas = append(configuration.Schemas, encoded)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shouldSend := !slices.Equal(addresses, s.configuration.GetCoordinatorAddresses()) || s.leadership.GetIsLeader() && !proto.Equal(configuration, s.configuration)
	s.configuration = configuration
	ids, isKnown := current.ListEditedEdges(announcedVersion)
	if shouldSend || !isKnown {
		ids = slices.Collect(maps.Keys(s.sessions))
	}
	for _, id := range ids {
		for _, session := range s.sessions[id] {
			if err := s.checkRevocation(current, session.authenticated); err != nil {
				session.end(err)
			} else if shouldSend {
				session.sendInTurn(func(message *ingestpb.CoordinatorMessage) { s.setConfiguration(message, session) })
			}
		}
	}
}

// SendPlan sends an encoded plan to the open streams of edge.
func (s *Server) SendPlan(edge traffic.EdgeID, direction traffic.Direction, plan []byte) {
	s.sendToEdge(edge, func(message *ingestpb.CoordinatorMessage) {
		if direction == traffic.Egress {
			message.EgressPlan = plan
		} else {
			message.Plan = plan
		}
	})
}

// SendListUpdate sends an encoded key list update to the open streams of edge.
func (s *Server) SendListUpdate(edge traffic.EdgeID, direction traffic.Direction, update []byte) {
	s.sendToEdge(edge, func(message *ingestpb.CoordinatorMessage) {
		if direction == traffic.Egress {
			message.EgressKeyListUpdate = update
		} else {
			message.KeyListUpdate = update
		}
	})
}

func (s *Server) sendToEdge(edge traffic.EdgeID, setFields func(*ingestpb.CoordinatorMessage)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, session := range s.sessions[edge] {
		session.sendInTurn(setFields)
	}
}

// ConnectedEdgeCount returns the number of this shard's edges that have an open stream.
func (s *Server) ConnectedEdgeCount() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.sessions) - s.foreignEdgeCount
}

// BacklogCount returns the number of summaries that connected edges have asked to backfill.
func (s *Server) BacklogCount() int { return s.Backfill.CountBacklog() }

func (s *Server) addSession(added *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, sessions := s.config.Store.State().Catalog, s.sessions[added.edge]
	added.route = s.findRoute(current, added.edge, s.config.Now())
	if len(sessions) > 0 {
		s.replaceRoute(sessions, added.route)
	} else {
		s.foreignEdgeCount += added.route.countForeignEdges()
	}
	if len(sessions) == maxStreamsPerEdge {
		sessions[0].end(status.Errorf(codes.ResourceExhausted, "edge %d has opened %d newer streams", added.edge, maxStreamsPerEdge))
		sessions = slices.Delete(sessions, 0, 1)
	}
	s.sessions[added.edge] = append(sessions, added)
	// Nothing sends yet, so the edge gets these together with the leadership.
	if setQueries := s.Relay.selectQueries(added); setQueries != nil {
		added.updateUnsent(setQueries)
	}
	if setRelays := s.selectRelays(current, added); setRelays != nil {
		added.updateUnsent(setRelays)
	}
	s.sendInitialState(added, nil)
}

func (s *Server) removeSession(removed *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sessions := s.sessions[removed.edge]; len(sessions) == 1 && sessions[0] == removed {
		delete(s.sessions, removed.edge)
		s.foreignEdgeCount -= removed.route.countForeignEdges()
	} else if len(sessions) > 0 {
		s.sessions[removed.edge] = slices.DeleteFunc(sessions, func(other *session) bool { return other == removed })
	}
	s.Backfill.CancelRequest(&removed.credit)
}
