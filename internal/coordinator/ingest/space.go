package ingest

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// pressureInterval separates two measurements of the disks, and deferralLogInterval two warnings.
	pressureInterval    = 5 * time.Second
	deferralLogInterval = time.Minute
)

// watchDisks keeps diskPressure up to date until ctx ends, so that no summary waits for a measurement.
func (a *admission) watchDisks(ctx context.Context) {
	for isRunning := a.config.FindDiskPressure != nil; isRunning; isRunning = wait.Sleep(ctx, pressureInterval) {
		a.diskPressure.Store(int32(a.config.FindDiskPressure()))
	}
}

// checkSpace returns an error if the summaries of epoch must stay in their edges' spools for now.
func (a *admission) checkSpace(epoch traffic.Epoch) error {
	pressure := store.DiskPressure(a.diskPressure.Load())
	if pressure == store.DiskAmple {
		return nil
	}
	err := a.config.Store.State().CheckSpace(pressure, epoch, int(a.config.FindRetention()/traffic.EpochDuration))
	if err != nil {
		a.deferralLog.Do(func() {
			a.config.Logger.Warn("deferring summaries, which their edges spool for a day", "epoch", epoch, "cause", err)
		})
	}
	return err
}
