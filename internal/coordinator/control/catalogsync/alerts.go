package catalogsync

import (
	"context"

	"github.com/rivermark/sketchmon/internal/catalog"
)

// CommitAlertRules replaces the rules with the result of prepare, on a member of the first shard. It then waits at most refreshTimeout for the other shards' copies.
func (s *Syncer) CommitAlertRules(ctx context.Context, prepare func(newest catalog.AlertRules) (catalog.AlertRules, error)) error {
	current, err := s.commitChange(ctx, anyVersion, func(current *catalog.Catalog) (catalog.Change, error) {
		rules, err := prepare(current.AlertRules())
		return current.PrepareAlertRules(rules), err
	})
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = s.waitForSyncs(ctx, current.Version(), current.ShardNumbers()) // After a failure, FollowFirstShard delivers the change.
	}
	return err
}
