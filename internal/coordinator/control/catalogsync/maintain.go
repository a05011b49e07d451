package catalogsync

import (
	"context"
	"errors"
	"sync"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
)

// With errCatalogUnconfirmed, MaintainCatalog tries again without a change.
var errCatalogUnconfirmed = errors.New("the first shard has not confirmed this shard's copy of the catalog")

// MaintainCatalog keeps the decoded customer map current. On the leader it also keeps
// the shard's copy of the catalog, and the shard's entry in it, current.
func (s *Syncer) MaintainCatalog(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.runSlowSyncs(ctx) })
	tasks.Go(func() { s.resolveFences(ctx) })
	tasks.Go(func() { s.retryBackupAudits(ctx) })
	tasks.Go(func() {
		s.tasks.RepeatOnChange(ctx, "forward audit entries", syncInterval, syncTimeout, s.forwardAuditEntries)
	})
	tasks.Go(func() {
		s.tasks.RepeatOnChange(ctx, "forward amendments", syncInterval, syncTimeout, s.forwardAmendments)
	})
	s.tasks.RepeatOnChange(ctx, "maintain the catalog", syncInterval, syncTimeout, func(ctx context.Context) error {
		_, err := s.customers.LoadNewest()
		if s.replica.IsCopy() {
			return errors.Join(err, s.activity.PersistRetirement(ctx))
		}
		// Queries then need no call.
		if _, isCurrent := s.RefreshCatalog(ctx, s.store.State(), s.readDatedEpoch()); !isCurrent {
			err = errors.Join(err, errCatalogUnconfirmed)
		}
		if !s.replica.IsLeader() {
			return err
		}
		if source := s.chooseCatalogSource(); source != s.shard && s.shard != catalog.FirstShard {
			err = errors.Join(err, s.syncCatalog(ctx, s.peers.CallShard(source)))
		}
		err = errors.Join(err, s.raiseFeatureVersions(ctx))
		if s.shard == catalog.FirstShard {
			err = errors.Join(err, s.correctDates(ctx), s.resumeMoves(ctx), s.endAnnouncement(ctx))
		}
		own := s.membership.DescribeOwnShard()
		if current := s.store.State().Catalog; !current.IsRegistered(own) {
			// A first shard of an earlier release would register the shard without its layer.
			registerErr := current.CheckLayer(own)
			if registerErr == nil {
				_, registerErr = peercall.RegisterShard.Call(ctx, s.peers.CallShard(catalog.FirstShard), own)
			}
			err = errors.Join(err, registerErr)
		}
		return err
	}, commitMargin)
}

// chooseCatalogSource returns the shard that has reported the newest catalog, or else this
// one. The first shard's last change so reaches every shard if it reached any.
func (s *Syncer) chooseCatalogSource() int {
	current := s.store.State().Catalog
	source := s.shard
	newestVersion := current.Version()
	for _, number := range current.ShardNumbers() {
		for _, member := range current.Shard(number).Members {
			if report, isRecent := s.reports.FindRecentReport(member.Name); isRecent && report.GetCatalogVersion() > newestVersion {
				source = number
				newestVersion = report.CatalogVersion
			}
		}
	}
	return source
}
