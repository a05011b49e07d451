package alert_test

import (
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestDirectionErrorNamesAnEdgeThatMayCountIt(t *testing.T) {
	rule := portRule
	rule.Direction = traffic.Egress
	c := newCluster(t, alert.Config{Rules: []alert.Rule{rule}})
	c.leader = c.newManager(failedPullQuerier{c})
	data := newEdgeEpoch(missing, missing, missing)
	c.direction, data.missingReason = traffic.Egress, traffic.ReasonDirectionNotCounted
	c.stepEach(data)
	if actual := c.loadState().Evaluations[rule.Name].Error; !strings.Contains(actual, "is missing, as 2 is") {
		t.Errorf("the rule's error is %q, expected it to name the missing edge 2", actual)
	}
}
