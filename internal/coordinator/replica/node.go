package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// shutdownTimeout limits the transfer of leadership, and the last flush, at shutdown.
const shutdownTimeout = 2 * time.Second

var errStopped = fmt.Errorf("the replica has stopped: %w", ErrNoQuorum)

// Node is a running member. It connects the core to the clock, the disk and the
// network. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	directory *directory
	disk      *disk
	metrics   *metrics
	// The core's clock is zero at startTime, and timer fires at its next wake-up.
	startTime time.Time
	timer     *time.Timer

	// ctx ends when the node stops, with the reason as its cause.
	ctx     context.Context
	stop    func(error)
	workers sync.WaitGroup
	writes  *queue[*logWrite]
	applies *queue[*raftpb.Entry]

	// applierMutex serializes applying entries and installing snapshots.
	applierMutex sync.Mutex
	applier      applier
	// stagingMutex is held, and isStaging set, while a snapshot is received.
	stagingMutex sync.Mutex
	isStaging    atomic.Bool

	// mutex protects the fields below. No I/O is done under it.
	mutex             sync.Mutex
	core              *core
	links             map[linkKey]chan outgoing
	leadership        Leadership
	leadershipChanged chan struct{}
	// waitForIdleTime is the argument of SetTransferGate, or nil.
	waitForIdleTime func(context.Context) error
}

// Open opens the data directory and calls machine.Restore.
func Open(config Config, machine StateMachine) (*Node, error) {
	return openNode(cmp.Or(config.FileSystem, vfs.Default), config, machine, defaultLimits)
}

func openNode(fileSystem vfs.FS, config Config, machine StateMachine, limits limits) (*Node, error) {
	if config.Directory == "" || config.Self.Name == "" || config.Self.Address == "" {
		return nil, fmt.Errorf("directory %q, name %q and address %q must not be empty", config.Directory, config.Self.Name, config.Self.Address)
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	directory, err := lockDirectory(fileSystem, config.Directory, config.Logger)
	if err != nil {
		return nil, err
	}
	directory.maxOpenFileCount = config.MaxOpenFileCount
	directory.segmentBytes = limits.segmentBytes
	disk, stored, err := directory.openOrReset()
	if err != nil {
		return nil, errors.Join(err, directory.lock.Close())
	}
	n := &Node{
		config:            config,
		directory:         directory,
		disk:              disk,
		ctx:               disk.ctx,
		stop:              disk.fail,
		applier:           newApplier(disk, machine, stored.applied),
		core:              newCore(config, stored, rand.Uint64()|1, limits),
		writes:            newQueue[*logWrite](),
		applies:           newQueue[*raftpb.Entry](),
		links:             map[linkKey]chan outgoing{},
		leadershipChanged: make(chan struct{}),
	}
	if name := stored.identity.GetName(); name != "" && name != config.Self.Name {
		n.stop(fmt.Errorf("directory %s belongs to member %s, not %s", config.Directory, name, config.Self.Name))
	} else if err := machine.Restore(disk.state); err != nil {
		n.stop(fmt.Errorf("restore the state machine: %w", err))
	}
	if cause := context.Cause(n.ctx); cause != nil {
		if err := n.Close(); err != nil || !errors.Is(cause, ErrReopen) {
			return nil, errors.Join(cause, err)
		}
		return openNode(fileSystem, config, machine, limits)
	}
	n.metrics = newMetrics(config.Registerer, n)
	n.startTime = time.Now()
	n.timer = time.NewTimer(0)
	return n, nil
}

// Run takes part in the group until ctx ends, then transfers leadership and returns
// nil. It returns an error if the disk or the state machine fails.
func (n *Node) Run(ctx context.Context) error {
	n.startWorker(func() error { return n.writes.consume(n.ctx, n.writeLog) })
	n.startWorker(func() error { return n.applies.consume(n.ctx, n.applyEntries) })
	n.startWorker(n.runClock)
	n.startWorker(n.sampleStalls)
	select {
	case <-ctx.Done():
		n.resign()
	case <-n.ctx.Done():
	}
	n.stopWorkers()
	if err := context.Cause(n.ctx); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// startWorker runs work in a goroutine. Its error stops the node.
func (n *Node) startWorker(work func() error) {
	n.workers.Go(func() {
		if err := work(); err != nil {
			n.stop(err)
		}
	})
}

func (n *Node) stopWorkers() {
	n.stop(errStopped)
	// Once the mutex has been held, no step starts another worker.
	n.mutex.Lock()
	n.publishLeadership(Leadership{Term: n.leadership.Term})
	n.mutex.Unlock()
	n.workers.Wait()
}

// resign waits for the successor's election, which may need this member's vote.
func (n *Node) resign() {
	var isTransferring bool
	n.step(func(c *core) { isTransferring = c.transferLeadership() })
	timeout := time.After(shutdownTimeout)
	for isTransferring {
		leadership, changed := n.Leadership()
		if leadership.Leader != "" && leadership.Leader != n.config.Self.Name {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			return
		}
	}
}

// Close closes the databases. Call it after Run has returned, the server has
// stopped and all reads have ended.
func (n *Node) Close() error {
	n.stopWorkers()
	var err error
	switch cause := context.Cause(n.ctx); {
	case errors.Is(cause, ErrReopen):
		err = n.directory.markForDiscard(cause)
	case errors.Is(cause, errStopped):
		// The flush only shortens the next start, which replays what is not flushed.
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		_ = n.disk.flushState(ctx)
	}
	return errors.Join(err, n.disk.close(), n.directory.lock.Close())
}

// step passes one event to the core and starts the resulting I/O. It does nothing
// once the node has stopped.
func (n *Node) step(event func(*core)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	now := time.Since(n.startTime)
	previousWakeup := n.core.clock.wakeupTime
	n.core.advanceClock(now)
	event(n.core)
	output := n.core.takeOutput()
	if output.err != nil {
		n.stop(output.err)
		return
	}
	if wakeup := n.core.scheduleWakeup(); wakeup != previousWakeup {
		n.timer.Reset(wakeup - now)
	}
	n.publishLeadership(n.core.leadership.view)
	for _, message := range output.messages {
		n.send(message)
	}
	n.writes.push(output.writes...)
	n.applies.push(output.applies...)
	if output.compactIndex != 0 {
		n.startWorker(func() error { return n.compactLog(output.compactIndex) })
	}
}

func (n *Node) publishLeadership(leadership Leadership) {
	if leadership != n.leadership {
		close(n.leadershipChanged)
		n.leadership = leadership
		n.leadershipChanged = make(chan struct{})
	}
}

// Checkpoint starts to flush the state, and then drops the log entries that every member has.
// A call between bursts of commands keeps flushes out of the bursts, and the log small.
func (n *Node) Checkpoint() { n.step((*core).requestCheckpoint) }

// Propose replicates command from any member, and returns this member's result of
// Apply once a majority has synced it. Concurrent calls are pipelined in no fixed
// order. Propose does not retain command. A command that times out may still be applied.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return n.ProposeEncoded(ctx, func(buffer []byte) []byte { return append(buffer, command...) })
}

// ProposeEncoded is Propose for the command that appendCommand appends to an empty buffer. That saves a copy, and
// a buffer for each proposal in flight.
func (n *Node) ProposeEncoded(ctx context.Context, appendCommand func(buffer []byte) []byte) (any, error) {
	buffer := entryBuffers.Get().(*[]byte)
	command := appendCommand((*buffer)[:0])
	if len(command) > MaxCommandBytes {
		return nil, fmt.Errorf("command of %d bytes exceeds the limit of %d", len(command), MaxCommandBytes)
	}
	*buffer = appendEntryData(command, nil)
	return n.await(ctx, func(c *core, finish func(any, error)) {
		c.propose(*buffer, finish)
		entryBuffers.Put(buffer)
	})
}

var entryBuffers = sync.Pool{New: func() any { return new([]byte) }}

// ReadBarrier returns once this member has published every command that was
// acknowledged before the call. Concurrent calls share round trips.
func (n *Node) ReadBarrier(ctx context.Context) error { return n.ReadBarrierUpTo(ctx, math.MaxUint64) }

// ReadBarrierUpTo is ReadBarrier for a read that no command with a rank above maxRank can affect.
// It needs a quorum too, but may return before such commands have reached this member.
func (n *Node) ReadBarrierUpTo(ctx context.Context, maxRank uint64) error {
	start := time.Now()
	var round uint64
	_, err := n.await(ctx, func(c *core, finish func(any, error)) {
		round = c.reads.startedRound + 1
		c.read(maxRank, finish)
	})
	// The core's own timeout is late on a busy machine, because the core drops the ticks that it has missed.
	if errors.Is(err, context.DeadlineExceeded) && time.Since(start) >= QuorumTimeout {
		n.step(func(c *core) {
			if c.reads.confirmedRound < round {
				err = errQuorumTimeout
			}
		})
	}
	n.metrics.readSeconds.Observe(time.Since(start).Seconds())
	return err
}

func (n *Node) await(ctx context.Context, submit func(*core, func(any, error))) (any, error) {
	type response struct {
		result any
		err    error
	}
	responses := make(chan response, 1)
	n.step(func(c *core) { submit(c, func(result any, err error) { responses <- response{result, err} }) })
	select {
	case r := <-responses:
		return r.result, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.ctx.Done():
		return nil, errStopped
	}
}

// ReportReadError takes any error from a read of the database outside the state
// machine's methods. If it shows corruption, Run returns ErrReopen. Pebble emits
// no event when a read finds a corrupt block in a blob file.
func (n *Node) ReportReadError(err error) {
	if isCorruption(err) {
		n.stop(err)
	}
}

// IsLeader reports whether this member is the leader in the newest term that it has observed.
func (n *Node) IsLeader() bool {
	leadership, _ := n.Leadership()
	return leadership.IsLeader
}

// Leadership returns the current view and a channel that is closed when it changes.
func (n *Node) Leadership() (Leadership, <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.leadership, n.leadershipChanged
}

// Status returns the member's state without contacting the others.
func (n *Node) Status() Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.core.getStatus()
}
