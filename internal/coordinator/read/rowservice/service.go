// Package rowservice is the leader's part in sample rows: it plans their weights, turns the edges'
// blocks into segments, and deletes what has expired. docs/internals/sample-rows.md describes it.
package rowservice

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// Service is safe for concurrent use.
type Service struct {
	shard   int
	store   *store.Store
	logger  *slog.Logger
	clock   Clock
	replica Replica
	log     Log
	tasks   Tasks
	peers   Peers
	limits  Limits
	epochs  *epochs.Service
	metrics metrics
	queue   queue
	// invalidLog and hintLog limit the log records of invalid blocks, and of hints that were not stored.
	invalidLog, hintLog rate.Sometimes
	// hintMutex is held during each write of the hints.
	hintMutex wait.Mutex
	// plans is nil unless this coordinator leads.
	plans atomic.Pointer[epochPlans]
	// servedTables has the last table that an edge has fetched, by direction. An ID identifies its levels, so none is ever stale.
	servedTables [traffic.DirectionCount]atomic.Pointer[rowpb.Table]

	// mutex protects what the planner learns from the segments.
	mutex sync.Mutex
	cost  samplerow.Cost
	// rises has the lists of risen customers of the newest plans.
	rises []riseList
	// classPacketCounts has the packets of the class in an epoch of the newest minute, by direction.
	classPacketCounts [traffic.DirectionCount]minuteCount
}

// riseList is the result of samplerow.ListRises.
type riseList struct {
	id      uint32
	weights map[uint32]uint64
}

// minuteCount is a sum over the segments of one minute.
type minuteCount struct {
	minute traffic.Epoch
	count  float64
}

type metrics struct {
	receivedBytes, storedRows, invalidBlocks prometheus.Counter
	storedBytes                              prometheus.Gauge
	baseWeights                              *prometheus.GaugeVec
}

// NewService returns the service of one shard.
func NewService(dependencies Dependencies, shardEpochs *epochs.Service, registerer prometheus.Registerer) *Service {
	const prefix = "sketchmon_coordinator_sample_row_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &Service{
		shard:      dependencies.Shard,
		store:      dependencies.Store,
		logger:     dependencies.Logger,
		clock:      dependencies.Clock,
		replica:    dependencies.Replica,
		log:        dependencies.Log,
		tasks:      dependencies.Tasks,
		peers:      dependencies.Peers,
		limits:     dependencies.Limits,
		epochs:     shardEpochs,
		invalidLog: rate.Sometimes{Interval: time.Second},
		hintLog:    rate.Sometimes{Interval: time.Second},
		queue:      queue{signal: make(chan struct{}, 1)},
		metrics: metrics{
			receivedBytes: newCounter("bytes_total", "Payload bytes of the sample rows that edges have sent."),
			storedRows:    newCounter("count_total", "Sample rows that this coordinator has committed."),
			invalidBlocks: newCounter("invalid_blocks_total", "Blocks of sample rows that failed validation, and were dropped."),
			storedBytes:   factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "disk_bytes", Help: "Size of the stored sample rows, on the leader."}),
			baseWeights: factory.NewGaugeVec(prometheus.GaugeOpts{
				Name: prefix + "base_weight", Help: "Packets that a sample row of a large customer stands for, on the leader.",
			}, []string{"direction"}),
		},
	}
}

// Run does the leader's work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.runPlanner(ctx) })
	workers.Go(func() { s.runExpiry(ctx) })
	workers.Go(func() { s.runHandoff(ctx) })
	s.runWriter(ctx)
}

// GetPlans returns the newest plans for edge, or nil. The caller must not modify them.
func (s *Service) GetPlans(edge traffic.EdgeID) *rowpb.Plans {
	switch plans := s.plans.Load(); {
	case plans == nil:
		return nil
	case plans.reportedEdges.Contains(uint32(edge)):
		return plans.reported
	default:
		return plans.unreported
	}
}

// ReadTable returns a table that a plan has named. The caller must not modify it.
func (s *Service) ReadTable(request *rowpb.TableRequest) (*rowpb.Table, error) {
	if request.GetDirection() >= traffic.DirectionCount {
		return nil, status.Errorf(codes.InvalidArgument, "direction is %d, expected less than %d", request.GetDirection(), traffic.DirectionCount)
	}
	served := &s.servedTables[request.GetDirection()]
	if table := served.Load(); table != nil && table.GetId() == request.GetId() {
		return table, nil
	}
	table, err := rowstore.ReadTable(s.store.HistoryDB(), traffic.Direction(request.GetDirection()), request.GetId())
	if s.replica.ReportReadError(err); err == nil && table == nil {
		err = status.Errorf(codes.NotFound, "shard %d has no row table %x", s.shard, request.GetId())
	}
	if err == nil {
		served.Store(table)
	}
	return table, err
}

// isActive reports whether this coordinator may change the sample rows.
func (s *Service) isActive() bool {
	return s.replica.IsLeader() && !s.replica.IsCopy() && s.store.State().Catalog.FeatureVersion() >= catalog.FourthFeatureVersion
}

var errInactive = errors.New("this coordinator does not lead a shard that stores sample rows")

func (s *Service) proposeCommand(ctx context.Context, command *rowpb.Command) error {
	encoded, err := store.EncodeRows(command)
	if err != nil {
		return err
	}
	return s.log.ProposeCommand(ctx, encoded)
}
