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
	// maxRefusalCount limits the memory of the unsent refusals.
	maxRefusalCount = 1 << 16
)

// watchDisks keeps diskPressure up to date until ctx ends, so that no summary waits for a measurement. It sends the refusals after each.
func (a *admission) watchDisks(ctx context.Context) {
	defer a.sendRefusals()
	for isRunning := a.config.FindDiskPressure != nil; isRunning; isRunning = wait.Sleep(ctx, pressureInterval) {
		a.diskPressure.Store(int32(a.config.FindDiskPressure()))
		a.sendRefusals()
	}
}

// deferRefusal calls refuse after the next measurement. An edge sends a refused summary again within a second,
// which would take the processors that history needs to free the disk.
func (a *admission) deferRefusal(refuse func()) {
	a.refusalMutex.Lock()
	a.refusals = append(a.refusals, refuse)
	isFull := len(a.refusals) >= maxRefusalCount
	if a.refusalMutex.Unlock(); isFull {
		a.sendRefusals()
	}
}

func (a *admission) sendRefusals() {
	a.refusalMutex.Lock()
	refusals := a.refusals
	a.refusals = nil
	a.refusalMutex.Unlock()
	for _, refuse := range refusals {
		refuse()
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
