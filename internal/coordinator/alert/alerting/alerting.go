// Package alerting runs package alert in a cluster: it replicates the alerts' state, and
// evaluates the rules on one coordinator.
package alerting

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/read/router"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// alertsBlobName is the blob of the first shard that holds the state.
	alertsBlobName   = "alerts"
	alertStepTimeout = 15 * time.Second
	// deliveryTimeout allows the most alerts, about 10 MB, a link of 100 kB/s. Each request has a shorter timeout.
	deliveryTimeout = 2 * time.Minute
)

var errCopy = errors.New("this coordinator is a restored copy of its shard, and sends no alerts")

// Service is one coordinator's part in alerting. It has the handlers of the peers' calls about alerts.
type Service struct {
	Manager *alert.Manager
	*MinuteLister
	firingHistory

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
	router     *router.Router
	epochs     *epochs.Service
	relay      *ingest.Relay
	dial       alert.DialFunc
	feed       *shardFeeds
	// contactTime is when ReadRevisions was last called, on the monotonic clock.
	contactTime atomic.Pointer[time.Time]
}

// NewService returns a service that does nothing until Run.
func NewService(dependencies Dependencies) *Service {
	s := &Service{
		MinuteLister:  NewMinuteLister(dependencies),
		firingHistory: firingHistory{store: dependencies.Store, clock: dependencies.Clock, log: dependencies.Log, peers: dependencies.Peers},

		name:       dependencies.Name,
		shard:      dependencies.Shard,
		store:      dependencies.Store,
		clock:      dependencies.Clock,
		replica:    dependencies.Replica,
		log:        dependencies.Log,
		tasks:      dependencies.Tasks,
		peers:      dependencies.Peers,
		reports:    dependencies.Reports,
		membership: dependencies.Membership,
		features:   dependencies.Features,
		activity:   dependencies.Activity,
		router:     dependencies.Router,
		epochs:     dependencies.Epochs,
		relay:      dependencies.Relay,
		dial:       dependencies.Dial,
		feed: &shardFeeds{
			store: dependencies.Store, replica: dependencies.Replica, peers: dependencies.Peers, reports: dependencies.Reports,
			listings: map[int]alert.ShardMinutes{},
		},
	}
	s.contactTime.Store(new(time.Time))
	s.Manager = alert.NewManager(alert.Dependencies{
		Querier: guardedQuerier{dependencies.Router, dependencies.Panics},
		Store:   blobStore{peers: s.peers, shard: catalog.FirstShard, name: alertsBlobName},
		Feed:    s.feed,
		Cluster: cluster{CustomerCache: dependencies.Customers, shard: s.shard, store: s.store, replica: s.replica, membership: s.membership},
		RuleLog: ruleLog{peers: s.peers, features: s.features, syncer: dependencies.Syncer},
		History: s.firingHistory,
		Collector: &evidence.Collector{
			Draw: dependencies.Router.Draw, LoadCustomers: dependencies.Customers.LoadNewest, Databases: dependencies.Databases,
			Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		},
		Dial:      dependencies.Dial,
		ReadClock: s.clock.ReadClock,
		PageURL:   dependencies.PageURL,
		Panics:    dependencies.Panics,
	})
	return s
}

// Run runs the background tasks until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	manager := s.Manager
	group.Go(func() { s.persistQueries(ctx) })
	if s.shard != catalog.FirstShard {
		s.runFallback(ctx)
		return
	}
	s.startSignaledTasks(ctx, &group, manager)
	group.Go(func() {
		s.tasks.RepeatOnSignal(ctx, "collect alert evidence", manager.EvidenceDue, alertStepTimeout, s.restrictToLeader(func(ctx context.Context) error {
			return manager.Panics.Run(func() error { return manager.CollectEvidence(ctx, s.clock.ReadClock()) })
		}))
	})
	group.Go(func() { s.pollRelays(ctx) })
	group.Go(func() {
		s.tasks.RepeatAsLeader(ctx, "contact the other shards about alerts", contactInterval, contactTimeout, s.restrictToLeader(s.contactShards))
	})
	group.Go(func() {
		s.tasks.RepeatAsLeader(ctx, "list the minutes of history", minutePollInterval, alertStepTimeout, s.feed.pollMinutes)
	})
	group.Go(func() {
		s.tasks.RepeatAsLeader(ctx, "add the alert rules to the catalog", traffic.EpochDuration, alertStepTimeout, s.restrictToLeader(manager.MigrateRules))
	})
	s.evaluateRules(ctx)
}

func (s *Service) restrictToLeader(task func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if !s.replica.IsLeader() {
			return nil
		}
		return task(ctx)
	}
}

// startSignaledTasks starts the tasks that run beside the steps of manager, so that neither delays the other.
func (s *Service) startSignaledTasks(ctx context.Context, group *sync.WaitGroup, manager *alert.Manager) {
	start := func(name string, signal <-chan struct{}, timeout time.Duration, task func(context.Context) error) {
		group.Go(func() { s.tasks.RepeatOnSignal(ctx, name, signal, timeout, task) })
	}
	start("pull for alert rules", manager.PullsDue, alertStepTimeout, manager.RunPull)
	start("fire alerts inside the epoch", manager.RisesDue, alertStepTimeout, func(ctx context.Context) error {
		startTime := time.Now()
		err := manager.FireRises(ctx, s.clock.ReadClock())
		// Each call decodes all alerts, so with thousands of them the rises are batched.
		wait.Sleep(ctx, min(time.Since(startTime), alert.StepInterval))
		return err
	})
	start("record firings", manager.RecordDue, alertStepTimeout, s.restrictToLeader(manager.RecordFirings))
	// Each Alertmanager has its own loop, so that one which does not reply delays no other.
	for index, signal := range manager.DeliveryDue {
		start("deliver alerts", signal, deliveryTimeout, func(ctx context.Context) error { return manager.DeliverTo(ctx, index, s.clock.ReadClock()) })
	}
}

// evaluateRules takes a step, while this coordinator leads, as soon as the default epoch changes and otherwise after alert.StepInterval.
func (s *Service) evaluateRules(ctx context.Context) {
	var stepEpoch traffic.Epoch
	s.tasks.RepeatAsLeader(ctx, "evaluate alerts", 0, alertStepTimeout, func(ctx context.Context) error {
		waitContext, cancel := context.WithTimeout(ctx, alert.StepInterval)
		defer cancel()
		if stepEpoch = s.router.WaitForDefaultEpoch(waitContext, stepEpoch); !s.replica.IsLeader() {
			s.Manager.ResetQueries()
			stepEpoch = 0 // The next term begins with a step.
			return nil
		}
		if s.replica.IsCopy() {
			return errCopy
		}
		return s.Manager.Step(ctx, s.clock.ReadClock())
	})
}
