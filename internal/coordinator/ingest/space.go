package ingest

import (
	"context"
	"sync/atomic"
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

// diskPressure is a measurement of nearly full disks.
type diskPressure struct {
	store.DiskSpace
	offered *offeredSummaries
}

// offeredSummaries counts the summaries that edges have sent since the disks became nearly full.
type offeredSummaries struct{ summaryCount, byteCount atomic.Uint64 }

// watchDisks keeps a.pressure up to date until ctx ends, so that no summary waits for a measurement. It sends the refusals after each.
func (a *admission) watchDisks(ctx context.Context) {
	defer a.sendRefusals()
	offered := &offeredSummaries{}
	for isRunning := a.config.FindDiskSpace != nil; isRunning; isRunning = wait.Sleep(ctx, pressureInterval) {
		if space := a.config.FindDiskSpace(); space.Pressure != store.DiskAmple {
			a.pressure.Store(&diskPressure{space, offered})
		} else if a.pressure.Swap(nil) != nil {
			offered = &offeredSummaries{}
		}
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
// The caller has received summaryCount of them, with byteCount bytes in all.
func (a *admission) checkSpace(epoch traffic.Epoch, summaryCount, byteCount int) error {
	pressure := a.pressure.Load()
	if pressure == nil {
		return nil
	}
	meanBytes := pressure.offered.byteCount.Add(uint64(byteCount)) / max(pressure.offered.summaryCount.Add(uint64(summaryCount)), 1)
	err := a.config.Store.State().CheckSpace(pressure.DiskSpace, epoch, int(a.config.FindRetention()/traffic.EpochDuration), meanBytes)
	if err != nil {
		a.deferredAt.Store(new(time.Now()))
		a.deferralLog.Do(func() {
			a.config.Logger.Warn("deferring summaries, which their edges spool for a day", "epoch", epoch, "cause", err)
		})
	}
	return err
}

// IsDeferring reports whether the server has deferred a summary within the last deferralLogInterval.
func (s *Server) IsDeferring() bool {
	deferredAt := s.admission.deferredAt.Load()
	return deferredAt != nil && time.Since(*deferredAt) < deferralLogInterval
}
