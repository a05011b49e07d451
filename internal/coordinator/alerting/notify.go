package alerting

import (
	"context"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
)

// deliveryTimeout allows the most alerts, about 10 MB, a link of 100 kB/s. Each request has a shorter timeout.
const deliveryTimeout = 2 * time.Minute

// runNotifier delivers the alerts that manager has stored, and collects their evidence, until ctx ends.
func runNotifier(ctx context.Context, self *member.Member, manager *alert.Manager) {
	var group sync.WaitGroup
	defer group.Wait()
	repeatAsLeader := func(name string, signal <-chan struct{}, task func(context.Context) error) {
		group.Go(func() {
			self.RepeatOnSignal(ctx, name, signal, alertStepTimeout, func(ctx context.Context) error {
				if !self.IsLeader() {
					return nil
				}
				return task(ctx)
			})
		})
	}
	repeatAsLeader("record firings", manager.RecordDue, manager.RecordFirings)
	repeatAsLeader("collect alert evidence", manager.EvidenceDue, func(ctx context.Context) error { return manager.CollectEvidence(ctx, self.ReadClock()) })
	// Each Alertmanager has its own loop, so that one which does not reply delays no other.
	for index, signal := range manager.DeliveryDue {
		group.Go(func() {
			self.RepeatOnSignal(ctx, "deliver alerts", signal, deliveryTimeout, func(ctx context.Context) error {
				return manager.DeliverTo(ctx, index, self.ReadClock())
			})
		})
	}
}
