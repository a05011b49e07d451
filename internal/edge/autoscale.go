package edge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// readyTimeout is the longest that an edge delays its host's traffic.
	readyTimeout = 5 * time.Second
	// configurationTimeout leaves time to start counting before readyTimeout.
	configurationTimeout = readyTimeout - 500*time.Millisecond
	pollInterval         = 10 * time.Millisecond
)

// JoinConfig makes an edge enroll itself, and keep its credential in its data directory.
type JoinConfig struct {
	// TokenFile may be absent while the edge has a credential.
	TokenFile string
	// Name is optional; see join.Client.Begin.
	Name string
	// HasNoEarlierTraffic declares that, at the edge's first start, the host carries no traffic before Config.OnReady.
	HasNoEarlierTraffic bool
	// ShouldLeave, unless nil, is called when Run's context has ended. True declares that the host's traffic has ended too.
	ShouldLeave func() bool
}

// lifecycle is the state of an edge's start and end. Only Run's goroutine modifies it.
type lifecycle struct {
	startTime time.Time
	// reportReady calls Config.OnReady once. readyTimer calls it at readyTimeout.
	reportReady func()
	readyTimer  *time.Timer
	// firstStart is that of this process, or of the first of the failed starts that precede it.
	firstStart join.Start
	// isStartDeclared is set while no traffic has preceded this process.
	isStartDeclared bool
	// lastEpoch is set once the edge leaves: the epoch in which its host's traffic ended.
	lastEpoch *traffic.Epoch
	// removals passes removals from the uplink to the goroutine of startRejoining.
	removals chan removal
}

func startLifecycle(onReady func()) lifecycle {
	reportReady := func() {}
	if onReady != nil {
		reportReady = sync.OnceFunc(onReady)
	}
	return lifecycle{startTime: time.Now(), reportReady: reportReady, readyTimer: time.AfterFunc(readyTimeout, reportReady), removals: make(chan removal, 1)}
}

func (c *Config) newJoinClient() join.Client {
	client := join.Client{Directory: c.DataDirectory, RuntimeDirectory: c.RuntimeDirectory, ReadUptime: c.ReadUptime, Dial: c.Dial, Logger: c.Logger}
	client.ReadConfiguration = func() *ingestpb.Configuration { return readStoredConfiguration(c.DataDirectory) }
	if c.Join != nil {
		client.TokenFile = c.Join.TokenFile
	}
	return client
}

// joinCluster sets e.Credential. Meanwhile, and until ctx ends, background sends the leaves
// that an earlier process could not, of which one may free the edge's name.
func (e *edge) joinCluster(ctx context.Context, background *sync.WaitGroup) error {
	if err := e.archivePreviousCluster(ctx); err != nil {
		return err
	}
	client := e.newJoinClient()
	background.Go(func() { sendLeaves(ctx, client) })
	err := client.MoveStaged()
	if err == nil {
		err = e.beginJoin(client)
	}
	if err != nil {
		e.reportFailedStart(ctx, err)
		return err
	}
	if client.HasFailedStart() {
		e.recordFailedEpochs(e.firstStart)
	}
	e.deleteStart()
	e.Credential, err = client.Join(ctx)
	return err
}

// beginJoin is join.Client.Begin, and dates the run by its result.
func (e *edge) beginJoin(client join.Client) error {
	firstEpoch, isFirstAttempt, err := client.Begin(e.Join.Name, e.startEpoch)
	if err == nil && isFirstAttempt {
		e.startEpoch = firstEpoch
		e.isStartDeclared = e.Join.HasNoEarlierTraffic
	}
	e.firstStart = client.FindFirstStart(e.startEpoch)
	return err
}

// recordFailedEpochs stores the epochs since firstStart, in case the host's edge was removed. A failure only logs an error.
func (c *Config) recordFailedEpochs(firstStart join.Start) {
	if err := c.newJoinClient().RecordFailedEpochs(firstStart, c.Now()); err != nil {
		c.Logger.Error("store the epochs of the failed starts", "error", err)
	}
}

// sendLeaves sends the retired files of client until ctx ends. The next start sends those that remain.
func sendLeaves(ctx context.Context, client join.Client) {
	if err := client.SendLeaves(ctx, nil); err != nil && ctx.Err() == nil {
		client.Logger.Error("an earlier edge of this host stays missing", "error", err)
	}
}

// abandonJoin returns the result of a Run whose join has failed with cause.
func (e *edge) abandonJoin(ctx context.Context, background *sync.WaitGroup, cause error) error {
	if ctx.Err() == nil || !e.shouldLeave() {
		return fmt.Errorf("the edge has not joined, and has counted no traffic: %w", cause)
	}
	// It uses the files that leaveUnjoined writes.
	if wait.RunWithin(leaveTimeout, func() error { background.Wait(); return nil }) != nil {
		return wrapLeaveError(errors.New("the disk does not respond"))
	}
	return e.leaveUnjoined(ctx)
}

// reportFailedStart makes the cluster expect a joining host whose start has failed with cause before it had an identity.
func (c *Config) reportFailedStart(ctx context.Context, cause error) {
	if c.Join == nil || c.DataDirectory == "" {
		return
	}
	client := c.newJoinClient()
	start := client.RecordFailedStart(traffic.EpochAt(c.Now()))
	// The edge that holds the lock may count this host's traffic.
	if errors.Is(cause, errDirectoryInUse) || client.MayHaveIdentity() {
		return
	}
	c.Logger.Warn("the edge cannot store a credential, so its host is missing from answers", "reply", client.SendWithoutCredential(ctx, c.Join.Name, start))
}

// Announce makes the cluster expect a host whose edge cannot start, since the host carries traffic
// all the same. It makes one attempt. config.Join must be set.
func Announce(ctx context.Context, config Config) error {
	config.applyDefaults()
	client := config.newJoinClient()
	lock, err := lockDirectory(config.DataDirectory)
	if err == nil {
		defer lock.Close()
		if err := config.archivePreviousCluster(ctx); err != nil {
			return err
		}
		if err = client.MoveStaged(); err == nil {
			_, _, err = client.Begin(config.Join.Name, traffic.EpochAt(config.Now()))
		}
	}
	if err != nil {
		config.reportFailedStart(ctx, err)
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	cancel() // Each request is still sent once. The service manager repeats the start.
	firstStart := client.FindFirstStart(traffic.EpochAt(config.Now()))
	config.recordFailedEpochs(firstStart)
	if stated, isRemoved := client.FindRemoval(context.WithoutCancel(ctx)); isRemoved {
		if lost, isLost := config.findLostCredential(stated); isLost {
			_, err = config.repeatJoin(ctx, lost)
			return err
		}
		endTime := time.Now().Add(-stated.Age)
		stored, err := spool.Open(config.DataDirectory, config.SpoolBytes)
		if err == nil {
			defer stored.Close() // No summary is added.
		} else {
			stored = nil
		}
		if err := config.renewRequest(ctx, config.planRejoin(firstStart, endTime, stored)); err != nil {
			return err
		}
		defer sendLeaves(ctx, client)
	}
	_, err = client.Join(ctx)
	return err
}

// AwaitStartRecord follows a failed start of a joining host whose RuntimeDirectory may end with the process, as in a container.
// It is join.Client.AwaitRecord, and also returns when ctx ends while the disk hangs.
func AwaitStartRecord(ctx context.Context, config Config) {
	config.applyDefaults()
	_, _ = wait.StartCall(func() (struct{}, error) {
		client := config.newJoinClient()
		client.AwaitRecord(ctx, config.Join.Name, client.FindFirstStart(traffic.EpochAt(config.Now())))
		return struct{}{}, nil
	}).Wait(ctx)
}

// waitForConfiguration lets a declared start count its first epoch with the cluster's schema and at a planned rate.
func (e *edge) waitForConfiguration(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, e.startTime.Add(configurationTimeout))
	defer cancel()
	for e.isStartDeclared && !e.schemas.isCurrent() && ctx.Err() == nil {
		wait.Sleep(ctx, pollInterval)
	}
	// The built-in plan allows for any load, and its weight would widen the bounds of the whole fleet. So the edge asks for the
	// plan of a declared start. It repeats that hint, which a change of leader can lose.
	hints := rate.Sometimes{Interval: controller.ObserveInterval}
	for e.isStartDeclared && ctx.Err() == nil {
		directions := e.listUnplannedDirections()
		if directions == nil {
			return
		}
		hints.Do(func() {
			for _, direction := range directions {
				e.uplink.SendStartHint(direction)
			}
		})
		wait.Sleep(ctx, pollInterval)
	}
}

// declareStart makes the epochs from the edge's start up to current whole, if the inputs count
// before the host was told that the edge is ready.
func (e *edge) declareStart(current *openEpoch) {
	if !e.isStartDeclared || current.epoch != e.startEpoch && current.epoch != e.startEpoch+1 {
		return
	}
	for epoch := e.startEpoch; epoch <= current.epoch+1; epoch++ {
		for _, input := range e.inputs {
			settings := e.selectSettings(epoch, input.direction)
			settings.HasNoEarlierTraffic = true
			input.Schedule(settings)
		}
	}
	if e.readyTimer.Stop() {
		current.missing = ""
	} else {
		e.Logger.Warn("the first epochs are missing: the edge joined after it had to report ready", "timeout", readyTimeout)
	}
	if e.startEpoch < current.epoch {
		e.closeEpoch(openEpoch{epoch: e.startEpoch, missing: current.missing}, current.epoch, "")
	}
}
