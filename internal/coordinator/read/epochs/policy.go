package epochs

import (
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// describePolicy returns history.Progress.Policy.
func (r *Recorder) describePolicy(state *store.State) *history.Policy {
	if state.FeatureVersion < catalog.FourthFeatureVersion {
		return nil
	}
	newest, _ := state.Catalog.NewestContract()
	budget := r.limits.FindHistoryBudget()
	policy := &history.Policy{
		FindRegionTarget: func(region string) contract.Target {
			return newest.SelectTargets(state.Catalog.RegionLabels(region)).Region
		},
		TargetBytes: budget.TargetBytes, TableBytes: budget.TableBytes, BillingBytes: budget.BillingBytes,
		MeasureBytes: r.store.HistoryDB().EstimateDiskUsage,
	}
	if state.FeatureVersion >= catalog.FifthFeatureVersion {
		policy.HasOneRoster = func(epochs history.Range) bool {
			return max(state.Catalog.RosterEpoch(epochs.Last), state.Catalog.Schema(epochs.Last).FirstEpoch) <= epochs.First
		}
	}
	return policy
}
