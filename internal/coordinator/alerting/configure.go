package alerting

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Configurer takes changes of the rules to the first shard's leader, and from there to the catalog.
type Configurer struct {
	member  *member.Member
	manager *alert.Manager
	publish func(context.Context, catalog.AlertRules) error
}

// NewConfigurer returns the handler of self, and sets manager.SendToLeader.
func NewConfigurer(self *member.Member, manager *alert.Manager, publish func(context.Context, catalog.AlertRules) error) *Configurer {
	manager.SendToLeader = func(ctx context.Context, change alert.ConfigChange) error {
		// A leader of an earlier release would store such a rule as one of the whole fleet.
		if err := self.CheckClusterFeatures(catalog.FourthFeatureVersion); err != nil && slices.ContainsFunc(change.Config.Rules, alert.Rule.HasSubset) {
			return fmt.Errorf("a rule with match_labels, several regions or a filter on interface: %w", err)
		}
		request, err := peer.EncodeJSON(change, nil)
		if err == nil {
			_, err = self.CallMembers(catalog.FirstShard).ConfigureAlerts(ctx, request)
		}
		return err
	}
	return &Configurer{self, manager, publish}
}

// ConfigureAlerts implements peerpb.CoordinatorServer.
func (c *Configurer) ConfigureAlerts(ctx context.Context, request *peerpb.JSON) (*emptypb.Empty, error) {
	if c.member.Shard != catalog.FirstShard || !c.member.IsLeader() {
		return nil, fmt.Errorf("%w of the first shard", errortype.ErrNotLeader)
	}
	change, err := peer.DecodeJSON[alert.ConfigChange](request, c.member.CheckActive())
	if err == nil {
		err = c.manager.ApplyConfig(ctx, change)
	}
	if err == nil {
		_ = c.publishStored(ctx) // The rules apply already, and PublishRules repeats the attempt.
	}
	return &emptypb.Empty{}, err
}

// PublishRules makes the first shard's leader add to the catalog the rules that ConfigureAlerts has not, until ctx ends.
// Those are the rules of an earlier release, and of a call that the leader has missed.
func (c *Configurer) PublishRules(ctx context.Context) {
	if c.member.Shard != catalog.FirstShard {
		return
	}
	c.member.RepeatAsLeader(ctx, "publish the alert rules", traffic.EpochDuration, alertStepTimeout, func(ctx context.Context) error {
		if !c.member.IsLeader() || c.member.Node.IsCopy() {
			return nil
		}
		return c.publishStored(ctx)
	})
}

func (c *Configurer) publishStored(ctx context.Context) error {
	rules, err := c.manager.DescribeRules(ctx)
	if err != nil {
		return err
	}
	return c.publish(ctx, rules)
}
