// Package coordinator configures one coordinator process, and connects its parts: ingest stores
// summaries through replica and store, epochs merges them, planning chooses sampling rates,
// catalogsync distributes the configuration, and router answers queries.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/alert/alerting"
	"github.com/rivermark/sketchmon/internal/coordinator/control/backups"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/planning"
	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/coordinator/read/pulling"
	"github.com/rivermark/sketchmon/internal/coordinator/read/router"
	"github.com/rivermark/sketchmon/internal/coordinator/read/rowservice"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// Options holds the dependencies of Run. Each may be nil.
type Options struct {
	Logger *slog.Logger
	// Now reads this machine's wall clock.
	Now func() time.Time
	// RetentionInterval is the monotonic time between two steps of the retention cutoff. Zero
	// selects one epoch. A caller whose Now skips epochs shortens it to match.
	RetentionInterval time.Duration
	// Listen binds an address of the Config, and Dial connects to another coordinator. Nil selects TCP.
	Listen func(address string) (net.Listener, error)
	Dial   func(ctx context.Context, address string) (net.Conn, error)
	// FileSystem holds the data directory. Nil selects the operating system's.
	FileSystem vfs.FS
	// Memory is the budget of the reads. Nil selects a share of the machine's memory.
	Memory *querybudget.Memory
	// StopTimeout, unless 0, makes Run return ErrStopTimeout that long after the end of its context.
	// The coordinator then still holds its data directory, so the process should exit.
	StopTimeout time.Duration
}

// ProcessStopTimeout is the Options.StopTimeout of the commands. It is less than the 30 s that Kubernetes waits.
const ProcessStopTimeout = 25 * time.Second

// ErrStopTimeout indicates a stop that has outlasted Options.StopTimeout.
var ErrStopTimeout = errors.New("the coordinator has not closed its data directory in time; check its disk")

// applyDefaults returns o with a value for each dependency but FileSystem and Memory.
func (o Options) applyDefaults() Options {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.RetentionInterval = cmp.Or(o.RetentionInterval, traffic.EpochDuration)
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Listen == nil {
		o.Listen = network.ListenTCP
	}
	if o.Dial == nil {
		o.Dial = network.DialTCP
	}
	return o
}

// coordinator holds the parts of one process, from the opening of its replica until it is closed.
type coordinator struct {
	config   Config
	secrets  *secrets
	registry *prometheus.Registry

	member   *member.Member
	ingest   *ingest.Server
	alerts   *alert.Manager
	handlers handlers
	// guardReads is the result of newReadInterceptor.
	guardReads grpc.UnaryServerInterceptor
	// loops run in the background, each until its context ends.
	loops []func(context.Context)
}

// alertService gives an embedded field another name than that of planning.Service.
type alertService = *alerting.Service

// handlers implements api.Backend and, through peerServer, peerpb.CoordinatorServer, each method by one of its parts.
type handlers struct {
	*router.Router
	*epochs.Loads
	*planning.Service
	*catalogsync.Syncer
	*catalogsync.Admin
	alertService
	ingest.Forwarded
	rowservice.PeerHandler
	*ingest.Relay
}

// Run serves until ctx ends, and then returns nil. It returns an error if a listener
// or the disk fails. After corruption it rejoins the shard with an empty replica.
func Run(ctx context.Context, config Config, options Options) error {
	if options.StopTimeout == 0 {
		return runUntilStopped(ctx, config, options)
	}
	running := wait.StartCall(func() (struct{}, error) { return struct{}{}, runUntilStopped(ctx, config, options) })
	if _, err := running.Wait(ctx); ctx.Err() == nil {
		return err
	}
	_, err := running.WaitFor(options.StopTimeout)
	if errors.Is(err, wait.ErrTimeout) {
		return ErrStopTimeout
	}
	return err
}

func runUntilStopped(ctx context.Context, config Config, options Options) error {
	if err := config.Validate(); err != nil {
		return err
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	options = options.applyDefaults()
	options.Logger = options.Logger.With("coordinator", config.Name)
	for {
		c, err := openCoordinator(config, options)
		if err != nil {
			return err
		}
		err = errors.Join(c.serve(ctx, options.Listen), c.member.Node.Close())
		if !errors.Is(err, replica.ErrReopen) || ctx.Err() != nil {
			return err
		}
		options.Logger.Warn("reopening the replica", "error", err)
	}
}

func openCoordinator(config Config, options Options) (*coordinator, error) {
	secrets, err := config.loadSecrets()
	if err != nil {
		return nil, err
	}
	databases, err := config.Databases.Load(os.ReadFile)
	if err != nil {
		return nil, err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sketchmon_coordinator_certificate_expiry_timestamp_seconds", Help: "When the last certificate in certificate_file expires.",
	}, func() float64 { return float64(secrets.certificateExpiry.Unix()) }))
	self, err := openMember(config, options, secrets, registry)
	if err != nil {
		return nil, err
	}
	customers := catalogsync.NewCustomerCache(self.Store)
	syncer := catalogsync.NewSyncer(catalogsync.Dependencies{
		Name: self.Name, Shard: self.Shard, FirstShardPeers: self.FirstShardPeers, Seeds: config.Peers, Store: self.Store, Logger: self.Logger, Replica: self.Node,
		Clock: self, Log: self, Tasks: self, Peers: self, Reports: self, Membership: self, Features: self, Activity: self,
	}, customers)
	epochDependencies := epochs.Dependencies{
		Shard: self.Shard, Store: self.Store, Replica: self.Node,
		Clock: self, Log: self, Tasks: self, Peers: self, Limits: self,
	}
	shardEpochs := epochs.NewService(epochDependencies, config.CacheBytes, registry)
	self.Node.SetTransferGate(shardEpochs.WaitForIdleTime)
	loads := epochs.NewLoads(epochDependencies, shardEpochs.Cache)
	planner := planning.NewService(planning.Dependencies{
		Name: self.Name, Shard: self.Shard, Store: self.Store, Logger: self.Logger, Replica: self.Node,
		Clock: self, Log: self, Tasks: self, Peers: self,
	}, shardEpochs, customers, registry)
	rows := rowservice.NewService(rowservice.Dependencies{
		Shard: self.Shard, Store: self.Store, Logger: self.Logger, Replica: self.Node,
		Clock: self, Log: self, Tasks: self, Peers: self, Limits: self,
	}, shardEpochs, registry)
	edges := ingest.NewServer(ingest.Config{
		Shard:             config.Shard,
		TLS:               secrets.serverTLS,
		Signer:            secrets.signer,
		Store:             self.Store,
		Log:               self.Node,
		Planner:           planner,
		Rows:              rows,
		ValidateLive:      shardEpochs.Validator.ValidateLive,
		Roster:            syncer,
		Shards:            syncer,
		ReadClockForEdges: self.ReadClockForEdges,
		Now:               self.ReadClock,
		Logger:            self.Logger,
		Registerer:        registry,
		FindDiskSpace:     self.FindDiskSpace,
		ListAddresses:     self.ListIngestAddresses,
		FindRetention:     func() time.Duration { return self.FindRetention().Summaries },
	})
	recorder := epochs.NewRecorder(epochDependencies, shardEpochs.Cache, edges.Backfill.ListSpans)
	scheduler := backups.NewScheduler(config.Backups, backups.Dependencies{
		Shard: config.Shard, Member: newDialingConfig(config, options, secrets), WaitForIdleTime: shardEpochs.WaitForIdleTime,
		ListMembers: func() []replica.MemberStatus { return self.Node.Status().Members },
		ReadClock:   self.ReadClock, Logger: self.Logger, Registerer: registry,
	})
	pulls := pulling.NewService(pulling.Dependencies{
		Name: self.Name, Shard: self.Shard, Store: self.Store,
		Clock: self, Peers: self,
	}, shardEpochs, edges, registry)
	reads := router.New(router.Dependencies{
		Name: self.Name, Shard: self.Shard, Store: self.Store, Replica: self.Node,
		Clock: self, Log: self, Tasks: self, Peers: self, Reports: self, Membership: self, Features: self, Activity: self, Limits: self,

		ReadBackupStatus: scheduler.ReadStatus,
		Memory:           options.Memory,
		Pulls:            pulls,
		Epochs:           shardEpochs,
		Syncer:           syncer,
		Customers:        customers,
		Ingest:           edges,
		Databases:        databases,
		APIURL:           config.APIURL(),
		Registerer:       registry,
	})
	alerts := alerting.NewService(alerting.Dependencies{
		Name: self.Name, Shard: self.Shard, Store: self.Store, Replica: self.Node,
		Clock: self, Log: self, Tasks: self, Peers: self, Reports: self, Membership: self, Features: self, Activity: self,
		Router: reads, Epochs: shardEpochs, Syncer: syncer, Customers: customers, Relay: edges.Relay,
		Databases: databases, Dial: options.Dial, PageURL: config.APIURL(), Panics: panicguard.New("alerts", self.Logger, registry),
	})
	parts := handlers{
		Router:       reads,
		Loads:        loads,
		Service:      planner,
		Syncer:       syncer,
		alertService: alerts,
		Relay:        edges.Relay,
		PeerHandler:  rowservice.NewPeerHandler(rows),
		Forwarded:    ingest.NewForwarded(edges),
		Admin: catalogsync.NewAdmin(syncer, catalogsync.AdminDependencies{
			Authority: string(secrets.authority), Query: reads.Query, ReadAlerts: alerts.Manager.State,
		}),
	}
	guardReads := newReadInterceptor(panicguard.New("peer", self.Logger, registry))
	self.Local = peer.NewLocalTransport(peerServer{handlers: parts}, guardReads)
	return &coordinator{
		config:     config,
		secrets:    secrets,
		registry:   registry,
		member:     self,
		ingest:     edges,
		alerts:     alerts.Manager,
		handlers:   parts,
		guardReads: guardReads,
		loops: []func(context.Context){
			self.PollMembers,
			func(ctx context.Context) { self.PlaceLeader(ctx, edges) },
			func(ctx context.Context) { self.BalanceAfterFailover(ctx, edges) },
			syncer.MaintainCatalog,
			syncer.FollowFirstShard,
			reads.TrackDefaultEpoch,
			syncer.ForwardRosterChanges,
			epochs.NewMerger(epochDependencies, shardEpochs.Cache, registry).Run,
			recorder.Run,
			rows.Run,
			epochs.NewPhaseTimer(epochDependencies, registry),
			loads.PrecomputeLoads,
			planner.ExchangeLimits,
			planner.RecordBudgets,
			planner.RestoreEdgeLoads,
			planner.StoreCheckpoints,
			func(ctx context.Context) { planner.Run(ctx, edges.SendPlan) },
			func(ctx context.Context) { planner.PlanLists(ctx, edges.SendListUpdate) },
			func(ctx context.Context) {
				recorder.EnforceRetention(ctx, options.RetentionInterval, syncer.LimitCutoff)
			},
			func(ctx context.Context) { epochs.PrepareBoundaries(ctx, self, self, self.Node) },
			alerts.Run,
			scheduler.Run,
		},
	}, nil
}

// newDialingConfig returns a configuration of the replica that connects through options.Dial.
func newDialingConfig(config Config, options Options, secrets *secrets) replica.Config {
	replicaConfig := config.newReplicaConfig(secrets)
	replicaConfig.DialOptions = append(replicaConfig.DialOptions, grpc.WithContextDialer(options.Dial))
	return replicaConfig
}

// openMember opens the replica. The caller sets the result's Local.
func openMember(config Config, options Options, secrets *secrets, registerer prometheus.Registerer) (*member.Member, error) {
	replicaConfig := newDialingConfig(config, options, secrets)
	replicaConfig.Logger = options.Logger
	replicaConfig.Registerer = registerer
	replicaConfig.FileSystem = options.FileSystem
	self := &member.Member{
		Name:                config.Name,
		Shard:               config.Shard,
		IngestAddress:       config.Ingest.Address(),
		FirstShardPeers:     config.FirstShardPeers,
		ConfiguredRetention: config.describeRetention(),
		Store:               store.New(config.Shard),
		Monitor:             member.NewMonitor(options.Now),
		Logger:              options.Logger,
		Peers:               peer.NewPool(replicaConfig.DialOptions, config.AddressOverrides),
	}
	fileSystem := cmp.Or(options.FileSystem, vfs.Default)
	self.Disk.HistoryBytes = config.HistoryBytes
	self.Disk.ReadUsage = func() (vfs.DiskUsage, error) { return fileSystem.GetDiskUsage(config.DataDirectory) }
	replicaConfig.IsInactive = func() bool { return self.IsRetired() || self.Store.State().IsInactive() }
	node, err := replica.Open(replicaConfig, self.Store)
	if err != nil {
		return nil, fmt.Errorf("open data_directory %s: %w", config.DataDirectory, err)
	}
	self.Node, self.Store.ReportReadError = node, node.ReportReadError
	return self, nil
}
