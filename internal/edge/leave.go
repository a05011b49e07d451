package edge

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/join"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// leaveTimeout limits the delivery of the spool and of the leave, after the last epoch has ended.
const leaveTimeout = 45 * time.Second

// maxLeaveDuration also allows for the calls that end after leaveTimeout. Only a disk that hangs takes longer.
const maxLeaveDuration = 2 * leaveTimeout

// A refill delays a leave by at most refillTimeout, and by at most activationTimeout while no leader has stated whether one is due.
const refillTimeout, activationTimeout = 30 * time.Second, 3 * time.Second

// repeatedJoinTimeout limits the repetition of a lost join before that.
const repeatedJoinTimeout = 5 * time.Second

func (e *edge) shouldLeave() bool {
	return e.Join != nil && e.Join.ShouldLeave != nil && e.Join.ShouldLeave()
}

// beginLeave reports whether the edge, whose context has ended, counts on until e.lastEpoch is sealed.
func (e *edge) beginLeave() bool {
	// A start that has failed on this edge's lock must not date a later join.
	e.deleteStart()
	if e.failure.Load() != nil || !e.shouldLeave() {
		return false
	}
	e.lastEpoch = new(traffic.EpochAt(e.Now()))
	e.Logger.Info("leaving after the current epoch", "last_epoch", *e.lastEpoch)
	return true
}

// finishLeave delivers the spool and then the leave. After an error the edge stays missing.
func (e *edge) finishLeave(ctx context.Context, lastEpoch traffic.Epoch) error {
	client := e.newJoinClient()
	if err := client.MoveStaged(); err != nil {
		return wrapLeaveError(err)
	}
	if _, err := client.LoadCredential(); errors.Is(err, fs.ErrNotExist) {
		return e.leaveUnjoined(ctx) // The edge was removed, and its host has yet to join again.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	for start := time.Now(); (len(e.spool.PendingEpochs()) > 0 || e.spool.IsDetached() || e.awaitsRefill(time.Since(start))) && ctx.Err() == nil; {
		if err := e.failure.Load(); err != nil {
			return wrapLeaveError(*err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(pollInterval):
		case removed := <-e.removals:
			// The cluster accepts neither the spool nor the leave of an edge whose join a recovery has lost.
			if lost, isLost := e.findLostCredential(removed.stated); isLost && removed.edge == lost.EdgeID {
				e.regainEnrollment(ctx, lost)
			}
		}
	}
	if e.spool.IsDetached() {
		return wrapLeaveError(errors.New("the disk has not responded since the start"))
	}
	if pendingCount := len(e.spool.PendingEpochs()); pendingCount > 0 {
		return wrapLeaveError(fmt.Errorf("%d summaries are undelivered after %s", pendingCount, leaveTimeout))
	}
	if _, refillCount := e.spool.CountRetained(); refillCount > 0 {
		e.Logger.Warn("leaving before the restored shard has taken every summary again; their epochs may stay missing", "summary_count", refillCount)
	}
	e.deliverRows(ctx, rowDeliveryTimeout)
	// A clock that is behind would end the coverage before the traffic.
	if e.uplink.HasClockOffset() {
		lastEpoch = join.UnknownEpoch
	}
	if err := client.Retire(lastEpoch); err != nil {
		return wrapLeaveError(err)
	}
	return wrapLeaveError(client.SendLeaves(ctx, e.schemas.listAddresses()))
}

// awaitsRefill reports whether a leave that has waited for elapsed should wait further for a refill.
func (e *edge) awaitsRefill(elapsed time.Duration) bool {
	retainedCount, refillCount := e.spool.CountRetained()
	return refillCount > 0 && elapsed < refillTimeout || retainedCount > 0 && !e.uplink.HasSelectedRefill() && elapsed < activationTimeout
}

// leaveUnjoined is finishLeave for a host without a credential.
func (c *Config) leaveUnjoined(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	client := c.newJoinClient()
	hasRequest := client.MayHaveIdentity()
	if err := client.RetireRequest(); err != nil {
		return wrapLeaveError(err)
	}
	// Without a request, the recorded start is the only record of the host's traffic, and must date its next join.
	if hasRequest {
		_ = client.DeleteStart() // After an error, that join is dated early.
	}
	return wrapLeaveError(client.SendLeaves(ctx, nil))
}

func wrapLeaveError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the leave did not arrive, and the edge stays missing: %w", err)
}

// Leave states that the traffic of a host whose edge is stopped has ended now. It delivers the spool
// first, and returns within a minute. The epochs since the edge's last summary stay missing. config.Join must be set.
func Leave(ctx context.Context, config Config) error {
	config.applyDefaults()
	lock, err := lockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	e := &edge{Config: config, cancelRun: func() {}}
	if err := e.newJoinClient().MoveStaged(); err != nil {
		return wrapLeaveError(err)
	}
	if e.Credential, err = e.newJoinClient().LoadCredential(); errors.Is(err, fs.ErrNotExist) {
		return e.leaveUnjoined(ctx)
	} else if err != nil {
		return err
	}
	_ = e.newJoinClient().DeleteStart() // As in beginLeave. The edge is missing in the epochs of the failed starts.
	if stated, isRemoved := e.newJoinClient().FindRemoval(context.WithoutCancel(ctx)); isRemoved && stated.IsLoss(e.Credential.FirstEpoch, e.Now()) {
		joinContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), repeatedJoinTimeout)
		defer cancel()
		if e.Credential, err = e.repeatJoin(joinContext, e.Credential); err != nil {
			return wrapLeaveError(err)
		}
	}
	ignorePull := func(*querypb.PullRequest, func(*querypb.PullReply)) {}
	e.loadSchemas()
	if e.spool, err = e.openSpool(); err != nil {
		return err
	}
	var cleanup cleanupStack
	defer func() { _ = cleanup.run(cleanupTimeout) }() // After a timeout, a later run repeats what the files lack.
	cleanup.push(func() { _ = e.spool.Close() })
	e.startRecounts(&cleanup)
	if err := e.startDelivery(ignorePull); err != nil {
		return err
	}
	cleanup.push(e.stopDelivery)
	// A recount needs the customer map of the leader's configuration.
	schemaContext, stopSchemas := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSchemas()
	var schemaWorker sync.WaitGroup
	cleanup.push(schemaWorker.Wait)
	schemaWorker.Go(func() { e.schemas.run(schemaContext, e.uplink, e.Credential.Coordinators) })
	return e.finishLeave(ctx, join.UnknownEpoch)
}
