package catalogsync

import (
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A change that a recovery has lost, or that a shard copies late, can give a past epoch another owner, region or customer map.
// A summary can follow that change, and a table of history cannot, so retention waits for as long as such a change may arrive.

const (
	// maxRetentionDelay is how long edges spool.
	maxRetentionDelay = 24 * time.Hour
	// defaultMaxDelayedBytes limits the summaries that are past the retention. Their tables in history are about as large.
	defaultMaxDelayedBytes = 4 << 30
)

// LimitCutoff returns target, or an earlier epoch while a late change may need the summaries that a cutoff of target would delete.
func (s *Syncer) LimitCutoff(state *store.State, target traffic.Epoch) (limit traffic.Epoch, _ error) {
	defer func() { s.isRetentionDelayed.Store(limit < target) }()
	// A refresh speaks for the catalog that it has left, which may be newer than that of state.
	isRefreshed := s.member.Shard == catalog.FirstShard ||
		traffic.Epoch(s.refreshedEpoch.Load()) >= target-1 && s.member.Store.State().Catalog.AmendmentVersion() == state.Catalog.AmendmentVersion()
	if target <= state.Cutoff || isRefreshed && !s.mayRegainChanges(state) && s.isForwarded(state) {
		return target, nil
	}
	if byteCount, err := s.member.Store.EstimateSummaryBytes(state.Cutoff, target); err != nil || byteCount > s.maxDelayedBytes {
		return target, err
	}
	if oldest := traffic.EpochAt(s.member.ReadClock().Add(-maxRetentionDelay)); oldest > state.Catalog.FindFirstEpoch(s.member.Shard) {
		return min(target, oldest), nil
	}
	return state.Cutoff, nil
}

// IsRetentionDelayed reports whether the last LimitCutoff has lowered its target, which it does only within maxDelayedBytes.
func (s *Syncer) IsRetentionDelayed() bool { return s.isRetentionDelayed.Load() }

// mayRegainChanges reports whether an operator may yet repeat a lost change, or another shard hand over one that state lacks.
func (s *Syncer) mayRegainChanges(state *store.State) bool {
	if state.IsRosterUnconfirmed() {
		return true
	}
	// A recovery's version is its time on the system clock. Without this limit, any later outage of a shard could delay retention, since a restart erases the reports.
	current := state.Catalog
	if time.Since(time.UnixMicro(int64(current.RecoveryVersion()))) > maxRetentionDelay || current.RecoveryVersion() == 0 {
		return false
	}
	return slices.ContainsFunc(current.ShardNumbers(), func(number int) bool {
		return number != s.member.Shard && !slices.ContainsFunc(current.Shard(number).Members, func(member catalog.Member) bool {
			// A shard copies the recovery together with the merge of its own changes.
			report, _ := s.member.FindRecentReport(member.Name)
			return current.RecoveryVersion() <= report.GetCatalogVersion() && report.GetCatalogVersion() <= current.Version()
		})
	})
}
