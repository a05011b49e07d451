// Package edge runs one edge: it schedules each epoch's sampling rate, seals the
// epoch into a summary, spools it, and hands it to the uplink.
package edge

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/packet"
	"github.com/rivermark/sketchmon/internal/edge/rowsender"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// DefaultSpoolBytes holds a day of summaries of up to 31 kB. In a long outage, spool.Spool.ComputeByteLimit limits larger ones.
const DefaultSpoolBytes = 256 << 20

// Config holds an edge's identity and dependencies. Only the first two fields are required.
type Config struct {
	Credential credential.Credential
	// DataDirectory holds the spool and the last configuration. Run creates and locks it.
	DataDirectory string
	// RuntimeDirectory is optional; see join.Client.
	RuntimeDirectory string
	// SpoolBytes limits the unacknowledged summaries, together with those that are retained for a refill.
	// 0 selects DefaultSpoolBytes, which the latter may exceed: see spool.Spool.UseSpareDisk.
	SpoolBytes int64
	// Samples limits the memory from which pulls are answered.
	Samples samples.Config
	// Labels are declared to the catalog, where an operator's labels of the same names override them.
	Labels traffic.Labels
	// Balancers is passed to the input in each epoch's settings.
	Balancers *packet.Balancers
	// EgressInput, unless nil, counts the egress, with oriented keys. The input of Run may then be nil.
	EgressInput meter.Input
	// Handover, unless nil, is the inputs' means to carry their open epochs over a restart.
	Handover meter.Resumable
	// LoadWatcher, unless nil, lets the epoch loop sleep while the load is as forecast. It requires Sleep and Wake.
	LoadWatcher meter.LoadWatcher
	// Exporters, unless nil, are those that the inputs expect.
	Exporters ExporterRoster
	// Amender, unless nil, has the epochs that the inputs have amended.
	Amender AmendingInput
	// Join, unless nil, replaces Credential.
	Join *JoinConfig
	// OnReady, unless nil, is called once: when the inputs count, or after 5 s if the edge has yet to join.
	OnReady func()
	// OnRecount, unless nil, gets each epoch that is sealed again, and the map under which that is. It must not block.
	OnRecount func(traffic.Epoch, *customer.Map)
	// Customers and Metrics may be shared by the edges of one process and cluster.
	Customers *CustomerCache
	Metrics   *Metrics
	Logger    *slog.Logger
	// Now reads the wall clock, which may step. Durations come from the monotonic clock.
	Now func() time.Time
	// ReadUptime reads a monotonic clock that outlasts a run. It defaults to the host's if Now is nil, and otherwise to the process's.
	ReadUptime func() join.Uptime
	// ReadSlew returns the sum of the gradual corrections of both clocks. It defaults to the host's if Now is nil, and otherwise to none.
	ReadSlew func() time.Duration
	Dial     uplink.DialFunc
	// Sleep times the epoch loop, and returns false once ctx has ended. It may return early. With a
	// LoadWatcher it must do so when the wall clock is set, and after a call of Wake from any goroutine.
	Sleep func(ctx context.Context, duration time.Duration) bool
	Wake  func()
}

func (c *Config) applyDefaults() {
	c.SpoolBytes = cmp.Or(c.SpoolBytes, DefaultSpoolBytes)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.Customers == nil {
		c.Customers = NewCustomerCache(c.DataDirectory)
	}
	if c.Metrics == nil {
		c.Metrics = NewMetrics(nil)
	}
	if c.ReadUptime == nil && c.Now == nil {
		c.ReadUptime = join.ReadHostUptime
	} else if c.ReadUptime == nil {
		c.ReadUptime = join.ReadProcessUptime
	}
	if c.ReadSlew == nil && c.Now == nil {
		c.ReadSlew = join.ReadHostSlew
	} else if c.ReadSlew == nil {
		c.ReadSlew = func() time.Duration { return 0 }
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.Sleep == nil {
		c.Sleep = wait.Sleep
	}
	if c.Wake == nil {
		c.Wake = func() {}
	}
	if c.Dial == nil {
		c.Dial = network.DialTCP
	}
}

// FiniteInput is an input that ends, such as a replayed capture.
type FiniteInput interface {
	meter.Input
	// Epochs returns the epochs of the first and last packet. It is valid after the first Schedule.
	Epochs() (first, last traffic.Epoch)
}

type edge struct {
	Config
	lifecycle
	// inputs has one element for each counted direction, in ascending order.
	inputs []directionInput
	// finiteInput is the input of Run if that ends, or nil.
	finiteInput FiniteInput
	spool       *spool.Spool
	uplink      *uplink.Uplink
	schemas     *schemaStore
	samples     sampleStore
	rows        *rowsender.Sender
	recounts    recountStore
	interfaces  interfaceRegistry
	// reporters follows inputs, and detectors has their detectors by direction.
	reporters []*standingReporter
	detectors [traffic.DirectionCount]*detector.Detector
	// mapDigests has the customer map of each recent epoch, by the epoch's remainder.
	mapDigests [mapDigestCount]atomic.Uint64
	// lastRoundings has the arguments of the newest summary, by direction.
	lastRoundings [traffic.DirectionCount]controller.Rounding
	// random draws the rounding of summaries. instanceID tells this run's summaries from another's.
	random     *mathrand.Rand
	instanceID uint64
	// edgeID is that of Credential, until the host joins again after a removal.
	edgeID atomic.Uint32
	// mayHaveLostAmendments makes sendAmendments repeat them at once.
	mayHaveLostAmendments atomic.Bool
	// activationChanges is signaled when a configuration shows a further recovery.
	activationChanges chan struct{}
	// repeatedEpochs has those that amendRepeatedEpochs has yet to take.
	repeatedEpochs chan traffic.EpochSpans

	// controllerMutex protects the inputs' controllers, which the uplink's goroutines give plans to.
	controllerMutex sync.Mutex
	// planChanges is signaled when a controller's state may have changed.
	planChanges chan struct{}

	// startEpoch is the epoch in which Run began. A new edge is not yet enrolled in it.
	startEpoch  traffic.Epoch
	startUptime time.Duration
	clockState
	owner ownerCheck
	// cancelRun ends the context of Run. failure is the first argument of abortRun, or nil.
	cancelRun context.CancelFunc
	failure   atomic.Pointer[error]
	// awaitsExporters is set while summaries are held for the shard's copy of Exporters.
	awaitsExporters atomic.Bool
	// restoration is nil unless this run has taken that copy.
	restoration atomic.Pointer[restoration]
	// lossMutex protects losses: the cause of each epoch of a FiniteInput that no answer will count.
	lossMutex sync.Mutex
	losses    map[traffic.Epoch]string
}

// Run counts input and reports it until ctx ends, and then returns nil, unless the edge has yet to join. Unacknowledged
// summaries stay in the spool for the next run. With a FiniteInput it returns once every
// summary has been answered, with an error if an epoch of the input is missing or was
// refused. An edge that leaves returns within a minute of ctx's end. The caller closes input.
// If the disk hangs, the directory stays locked after the return, until the edge's writes have ended.
func Run(ctx context.Context, config Config, input meter.Input) error {
	usesSpareDisk := config.SpoolBytes == 0
	config.applyDefaults()
	var cleanup cleanupStack
	defer func() {
		if cleanup.run(cleanupTimeout) != nil {
			config.Logger.Error("the disk does not respond; stopping without the summaries that are only in memory", "directory", config.DataDirectory)
		}
	}()
	locking := startLock(config.DataDirectory)
	cleanup.push(func() {
		if lock, err := locking.Wait(context.Background()); err == nil {
			_ = lock.Close() // The file has no content.
		}
	})
	if err := config.waitForLock(ctx, locking); err != nil {
		_ = wait.RunWithin(leaveTimeout, func() error { config.reportFailedStart(ctx, err); return nil })
		return err
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // Read never fails.
	e := &edge{
		Config:            config,
		lifecycle:         startLifecycle(config.OnReady),
		inputs:            newDirectionInputs(input, config.EgressInput),
		startEpoch:        traffic.EpochAt(config.Now()),
		startUptime:       config.ReadUptime().Elapsed,
		clockState:        clockState{clockWrites: make(chan *verifiedClock, 1)},
		planChanges:       make(chan struct{}, 1),
		activationChanges: make(chan struct{}, 1),
		losses:            map[traffic.Epoch]string{},
		random:            mathrand.New(mathrand.NewChaCha8(seed)),
	}
	defer e.readyTimer.Stop()
	e.openDetectors()
	ctx, e.cancelRun = context.WithCancel(ctx)
	defer e.cancelRun()
	var background sync.WaitGroup
	cleanup.push(background.Wait)
	var joinErr error
	switch {
	case e.Join == nil:
		e.deleteStart()
	case e.mayStageJoin():
		joinErr = e.startFirstJoin(ctx, locking, &background)
	default:
		joinErr = e.joinCluster(ctx, &background)
	}
	if joinErr != nil {
		return e.abandonJoin(ctx, &background, joinErr)
	}
	e.Logger = e.Logger.With("edge", e.Credential.Edge)
	e.edgeID.Store(uint32(e.Credential.EdgeID))
	e.finiteInput, _ = e.inputs[0].Input.(FiniteInput)
	e.instanceID = e.random.Uint64()
	e.restorePlans()
	e.awaitExporters()
	if err := e.openSampleStore(); err != nil {
		return err
	}
	e.loadSchemas()
	if err := e.startSpool(locking, &cleanup); err != nil {
		return err
	}
	if usesSpareDisk {
		e.spool.UseSpareDisk()
	}
	e.startRecounts(&cleanup)
	if err := e.startDelivery(e.samples.responder.Submit); err != nil {
		return err
	}
	cleanup.push(e.stopDelivery)

	// These outlast ctx while the edge leaves.
	workerContext, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWorkers()
	var workers sync.WaitGroup
	cleanup.push(workers.Wait)
	workers.Go(func() { e.schemas.run(workerContext, e.uplink, e.Credential.Coordinators) })
	workers.Go(func() { e.storePlans(workerContext) })
	if e.Exporters != nil {
		workers.Go(func() { e.syncExporters(workerContext) })
	}
	if e.Amender != nil {
		workers.Go(func() { e.sendAmendments(workerContext) })
	}
	e.repeatedEpochs = make(chan traffic.EpochSpans, 1)
	workers.Go(func() { e.amendRepeatedEpochs(workerContext) })
	workers.Go(func() { e.declareLabels(workerContext) })
	workers.Go(e.storeClocks)
	defer close(e.clockWrites)
	workers.Go(func() { e.samples.responder.Run(workerContext) })
	stopRejoining := e.startRejoining(ctx)
	cleanup.push(stopRejoining)
	e.waitForConfiguration(ctx)
	e.runEpochs(ctx)
	if err := e.failure.Load(); err != nil {
		return *err
	}
	if e.Amender != nil {
		e.sendLastAmendments(workerContext)
	}
	switch {
	case e.lastEpoch != nil:
		leaving := wait.StartCall(func() (struct{}, error) {
			// Both use the files that finishLeave writes.
			background.Wait()
			stopRejoining()
			return struct{}{}, e.finishLeave(ctx, *e.lastEpoch)
		})
		cleanup.push(func() { _, _ = leaving.Wait(context.Background()) })
		if _, err := leaving.WaitFor(maxLeaveDuration); errors.Is(err, wait.ErrTimeout) {
			return wrapLeaveError(errors.New("the disk does not respond"))
		} else if err != nil {
			return err
		}
	case e.finiteInput == nil:
		cleanup.push(func() { e.deliverRows(context.WithoutCancel(ctx), stopDeliveryTimeout) })
	}
	if e.finiteInput != nil {
		return e.finishInput(ctx)
	}
	return nil
}

// abortRun makes Run return err, without a leave. Any goroutine may call it.
func (e *edge) abortRun(err error) {
	e.failure.CompareAndSwap(nil, &err)
	e.cancelRun()
}

func (e *edge) loadSchemas() {
	e.schemas = loadSchemaStore(e.DataDirectory, e.Customers, e.Logger)
	e.owner.storedSecret = findHashSecret(e.schemas.getConfiguration())
}

// startDelivery starts the uplink that delivers the spool.
func (e *edge) startDelivery(onPull func(*querypb.PullRequest, func(*querypb.PullReply))) (err error) {
	e.rows = e.newRowSender()
	e.uplink, err = uplink.Start(uplink.Config{
		Credential:        e.Credential,
		Spool:             ownedSpool{e.spool, &e.owner},
		OnPlan:            e.applyPlan,
		OnListUpdate:      e.applyListUpdate,
		OnConfiguration:   e.applyConfiguration,
		OnStandingQueries: e.configureDetectors,
		OnRowPlans:        e.rows.AddPlans,
		OnRefusal:         e.recordLoss,
		OnRemoval:         e.noteRemoval,
		OnPull:            onPull,
		ListPeakLoads:     e.listPeakLoads,
		ReadShardCount:    func() uint32 { return e.schemas.getConfiguration().GetShardCount() },
		ReleaseSummaries:  e.releaseSummaries,
		Now:               e.Now,
		Dial:              e.Dial,
		Logger:            e.Logger,
		Metrics:           e.Metrics.uplink,
	})
	if err != nil {
		return err
	}
	e.rows.Start(e.uplink)
	return nil
}

func (e *edge) stopDelivery() {
	e.rows.Stop()
	e.uplink.Close()
}

func (e *edge) applyPlan(direction traffic.Direction, encoded []byte) {
	defer e.Wake() // The plan changes the load limit.
	defer wait.SendSignal(e.planChanges)
	e.controllerMutex.Lock()
	defer e.controllerMutex.Unlock()
	if own := e.findController(direction); own != nil {
		if err := own.ApplyPlan(encoded); err != nil {
			e.Logger.Error("plan ignored", "direction", direction, "error", err)
		}
	}
}

func (e *edge) applyListUpdate(direction traffic.Direction, encoded []byte) {
	e.controllerMutex.Lock()
	defer e.controllerMutex.Unlock()
	if own := e.findController(direction); own != nil {
		if err := own.ApplyListUpdate(encoded); err != nil {
			e.Logger.Error("key list ignored", "direction", direction, "error", err)
		}
	}
}

// recordLoss states that no answer will count epoch.
func (e *edge) recordLoss(epoch traffic.Epoch, cause string) {
	if epoch != e.startEpoch {
		e.Logger.Warn("epoch is missing", "epoch", epoch, "cause", cause)
	}
	if e.finiteInput != nil {
		e.lossMutex.Lock()
		defer e.lossMutex.Unlock()
		e.losses[epoch] = cause
	}
}

func (e *edge) finishInput(ctx context.Context) error {
	for len(e.spool.PendingEpochs()) > 0 && ctx.Err() == nil {
		wait.Sleep(ctx, 50*time.Millisecond)
	}
	if ctx.Err() != nil {
		return errors.New("stopped before the whole input was delivered")
	}
	e.deliverRows(ctx, rowDeliveryTimeout)
	first, last := e.finiteInput.Epochs()
	e.lossMutex.Lock()
	defer e.lossMutex.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(e.losses)) {
		if first <= epoch && epoch <= last {
			return fmt.Errorf("epoch %d of the input was not counted: %s", epoch, e.losses[epoch])
		}
	}
	e.Logger.Info("the input was delivered", "first_epoch", first, "last_epoch", last)
	return nil
}
