package router

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/coordinator/read/epochs"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// readinessRetryDelay follows a failed call.
const readinessRetryDelay = 40 * time.Millisecond

// remoteRevisionInterval is how soon an open event stream notices a late summary on another shard.
const remoteRevisionInterval = time.Second

// ChooseDefaultEpoch returns the newest epoch that is ready on every shard, or past its deadline.
func (r *Router) ChooseDefaultEpoch() traffic.Epoch { return r.epochs.ChooseDefaultEpoch() }

// WaitForDefaultEpoch returns the default epoch once it is not known, or ctx has ended.
func (r *Router) WaitForDefaultEpoch(ctx context.Context, known traffic.Epoch) traffic.Epoch {
	for {
		watch := r.tasks.NewWatch().IgnoreStore()
		if epoch := r.ChooseDefaultEpoch(); epoch != known || ctx.Err() != nil {
			return epoch
		}
		watch.Wait(ctx, epochs.ReportingDeadline)
	}
}

// WatchAnswers returns a function that waits until the default epoch or its coverage may have changed since this call.
func (r *Router) WatchAnswers() func(context.Context) {
	watch := r.tasks.NewWatch()
	return func(ctx context.Context) {
		if len(r.store.State().Catalog.ShardNumbers()) > 1 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, remoteRevisionInterval)
			defer cancel()
		}
		watch.Wait(ctx, epochs.ReportingDeadline)
	}
}

// TrackDefaultEpoch has every shard's leader notify this coordinator when the last epoch is ready, until ctx ends.
func (r *Router) TrackDefaultEpoch(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	var awaited traffic.Epoch
	cancel := func() {}
	for ctx.Err() == nil {
		watch := r.tasks.NewWatch().IgnoreStore()
		// The epoch stays the same until the next boundary, unless the clock steps.
		if epoch := traffic.EpochAt(r.clock.ReadClock()) - 1; epoch != awaited || r.ChooseDefaultEpoch() == epoch {
			cancel()
			if awaited = 0; r.ChooseDefaultEpoch() != epoch {
				var epochContext context.Context
				epochContext, cancel = context.WithCancel(ctx)
				awaited = epoch
				group.Go(func() { r.waitForShards(epochContext, epoch) })
			}
		}
		watch.Wait(ctx, 0, epochs.ReportingDeadline)
	}
	cancel()
}

// waitForShards makes epoch the default one when it is ready on every shard, unless ctx ends first.
func (r *Router) waitForShards(ctx context.Context, epoch traffic.Epoch) {
	var calls sync.WaitGroup
	for _, number := range r.store.State().Catalog.ShardNumbers() {
		calls.Go(func() {
			for ctx.Err() == nil && r.waitForShard(ctx, number, epoch) != nil {
				select {
				case <-ctx.Done():
				case <-time.After(readinessRetryDelay):
				}
			}
		})
	}
	if calls.Wait(); ctx.Err() == nil {
		r.epochs.MarkFleetReady(epoch)
	}
}

// waitForShard asks every member, so that whichever leads by then replies.
func (r *Router) waitForShard(ctx context.Context, number int, epoch traffic.Epoch) error {
	_, err := r.peers.CallMembers(number).WaitForEpoch(ctx, &peerpb.Epoch{Epoch: int64(epoch)})
	return err
}

// WaitForEpoch implements peerpb.CoordinatorServer.
func (r *Router) WaitForEpoch(ctx context.Context, request *peerpb.Epoch) (*emptypb.Empty, error) {
	return &emptypb.Empty{}, r.epochs.WaitUntilReady(ctx, traffic.Epoch(request.Epoch))
}
