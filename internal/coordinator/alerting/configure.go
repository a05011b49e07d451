package alerting

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// Configurer takes changes of the rules to the first shard's leader.
type Configurer struct {
	member  *member.Member
	manager *alert.Manager
}

// NewConfigurer returns the handler of self, and sets manager.SendToLeader.
func NewConfigurer(self *member.Member, manager *alert.Manager) *Configurer {
	manager.SendToLeader = func(ctx context.Context, change alert.ConfigChange) error {
		request, err := peer.EncodeJSON(change, nil)
		if err == nil {
			_, err = self.CallMembers(catalog.FirstShard).ConfigureAlerts(ctx, request)
		}
		return err
	}
	return &Configurer{self, manager}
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
	return &emptypb.Empty{}, err
}
