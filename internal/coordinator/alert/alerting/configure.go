package alerting

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/control/catalogsync"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/errortype"
)

// ruleLog implements alert.RuleLog.
type ruleLog struct {
	peers    Peers
	features Features
	syncer   *catalogsync.Syncer
}

func (l ruleLog) SendChange(ctx context.Context, change alert.ConfigChange) error {
	client := l.peers.CallShard(catalog.FirstShard)
	if err := l.features.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil {
		// A leader of an earlier release would store such a rule without those keys.
		if slices.ContainsFunc(change.Config.Rules, alert.Rule.NeedsFourthFeatureVersion) {
			return fmt.Errorf("a rule with ttl, a layer, labels, interfaces, several regions, by, thresholds, except, prefixes, baseline_factor or announce: %w", err)
		}
		client = l.peers.CallMembers(catalog.FirstShard)
	}
	_, err := peercall.ConfigureAlerts.Call(ctx, client, change)
	return err
}

func (l ruleLog) CommitRules(ctx context.Context, prepare func(catalog.AlertRules) (catalog.AlertRules, error)) error {
	return l.syncer.CommitAlertRules(ctx, prepare)
}

// ConfigureAlerts serves peercall.ConfigureAlerts. Before feature version 4 the rules are in the state, which only the leader writes.
func (s *Service) ConfigureAlerts(ctx context.Context, change alert.ConfigChange) (*emptypb.Empty, error) {
	if s.shard != catalog.FirstShard || !s.replica.IsLeader() && s.features.CheckClusterFeatures(catalog.FourthFeatureVersion) != nil {
		return nil, fmt.Errorf("%w of the first shard", errortype.ErrNotLeader)
	}
	err := s.activity.CheckActive()
	if err == nil {
		err = s.Manager.ApplyConfig(ctx, change)
	}
	return &emptypb.Empty{}, err
}
