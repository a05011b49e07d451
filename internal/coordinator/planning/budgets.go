package planning

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// budgetsBlobName is the blob of a layer's first shard that holds the result of ReadBudgets, as JSON.
	budgetsBlobName = "budgets"
	// budgetLeadTime is how long before an epoch the current plan is taken to be that epoch's.
	budgetLeadTime = time.Second
	// budgetRetention is one hour, in epochs. It limits the blob to about 10 kB.
	budgetRetention = 360
)

// ReadBudgets returns the fleet budgets that followed the load, in samples per second. It lacks
// the epochs before which the shard that planningShard calls had no leader.
func ReadBudgets(ctx context.Context, planningShard peerpb.CoordinatorClient) (budgets map[traffic.Epoch]float64, blobVersion uint64, err error) {
	budgets = map[traffic.Epoch]float64{}
	blob, err := planningShard.ReadBlob(ctx, &peerpb.BlobName{Name: budgetsBlobName})
	if len(blob.GetData()) > 0 {
		err = json.Unmarshal(blob.Data, &budgets)
	}
	return budgets, blob.GetVersion(), err
}

// findBudget returns the fleet's budget of samples per second in epoch, or 0 if this coordinator lacks it. p.plannerMutex must be held.
func (p *Service) findBudget(epoch traffic.Epoch) float64 {
	if budgets := p.catalog.Contract(epoch).Budgets; !budgets.FollowsLoad() {
		edgeCount := 0
		for _, number := range p.catalog.ListLayerShards(p.catalog.Shard(p.shard).Layer.Name) {
			for range p.catalog.ScanRecords(number, epoch, epoch) {
				edgeCount++
			}
		}
		return budgets.FleetSampleRate(edgeCount)
	}
	var recorded map[traffic.Epoch]float64
	if blob, err := p.store.ReadBlob(budgetsBlobName); err != nil || json.Unmarshal(blob.Data, &recorded) != nil {
		return 0
	}
	return recorded[epoch]
}

// RecordBudgets makes the leader of a layer's first shard store each epoch's budget that follows the load, until ctx ends.
func (p *Service) RecordBudgets(ctx context.Context) {
	var recordedEpoch traffic.Epoch
	p.tasks.RepeatOnChange(ctx, "record the budget", budgetLeadTime/4, traffic.EpochDuration, func(ctx context.Context) error {
		now := p.clock.ReadClock()
		epoch := traffic.EpochAt(now) + 1
		isDue := epoch != recordedEpoch && epoch.Start().Sub(now) <= budgetLeadTime
		current := p.store.State().Catalog
		if !isDue || p.shard != p.findPlanningShard(current) || !p.replica.IsLeader() || !current.Contract(epoch).Budgets.FollowsLoad() {
			return nil
		}
		err := p.storeBudget(ctx, epoch)
		if err == nil {
			recordedEpoch = epoch
		}
		return err
	}, -budgetLeadTime)
}

func (p *Service) storeBudget(ctx context.Context, epoch traffic.Epoch) error {
	budgets, version, err := ReadBudgets(ctx, p.peers.CallShard(p.shard))
	if err != nil {
		return err
	}
	maps.DeleteFunc(budgets, func(stored traffic.Epoch, _ float64) bool { return stored <= epoch-budgetRetention || stored > epoch })
	err = p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		budgets[epoch] = planner.Explain(now).SumDirections().SampleRateBudget
		return nil
	})
	if err != nil {
		return err
	}
	data, err := json.Marshal(budgets)
	if err == nil {
		_, err = p.peers.CallShard(p.shard).WriteBlob(ctx, &peerpb.Blob{Name: budgetsBlobName, Version: version + 1, Data: data})
	}
	return err
}
