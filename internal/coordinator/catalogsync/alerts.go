package catalogsync

import (
	"context"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// PublishAlertRules adds rules to the catalog, on a member of the first shard. It then waits at most refreshTimeout for the other shards' copies.
func (s *Syncer) PublishAlertRules(ctx context.Context, rules catalog.AlertRules) error {
	prepare := func(current *catalog.Catalog) (catalog.Change, error) { return current.PrepareAlertRules(rules), nil }
	if s.member.Store.State().Catalog.PrepareAlertRules(rules).IsEmpty() {
		return nil
	}
	current, err := s.commitChange(ctx, anyVersion, prepare)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = s.waitForCopies(ctx, current.Version(), current.ShardNumbers()) // After a failure, FollowFirstShard delivers the change.
	}
	return err
}
