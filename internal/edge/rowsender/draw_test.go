package rowsender

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

func TestPlanOfADirectionOutlastsPlansWithoutIt(t *testing.T) {
	const egressWeight, lastPlanEpoch = 7, 20
	sender := New(Config{})
	sender.AddPlans(&rowpb.Plans{Epoch: 1, Directions: []*rowpb.Plan{{BaseWeight: 1}, {BaseWeight: egressWeight}}})
	for epoch := int64(2); epoch <= lastPlanEpoch; epoch++ {
		sender.AddPlans(&rowpb.Plans{Epoch: epoch, Directions: []*rowpb.Plan{{BaseWeight: 1}, {}}})
	}
	if weight := sender.selectPlan(lastPlanEpoch, traffic.Egress).GetBaseWeight(); weight != egressWeight || len(sender.plans) != maxPlanCount+1 {
		t.Errorf("the weight for egress is %d with %d plans, expected %d with %d", weight, len(sender.plans), egressWeight, maxPlanCount+1)
	}
}
