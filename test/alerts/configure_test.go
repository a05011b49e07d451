package alerts

import (
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestCoordinatorWithAnOutdatedCatalogLosesNoConfirmedRules(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{ShardCount: 2, MemberCount: 3})
		status, err := f.Admin().Status(t.Context())
		testkit.RequireNoError(t, err)
		follower := f.Shards[1][slices.IndexFunc(f.Shards[1], func(node *testcluster.Node) bool { return node.Config.Name != status.Shards[1].Leader })]
		// The follower can still call the other members, but receives no log entry.
		for _, other := range f.Shards[1] {
			other.SetRouteBlocked(follower, other != follower)
		}
		_, err = f.Admin().SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{newRule("First", "", "")}})
		testkit.RequireNoError(t, err)
		_, err = follower.Client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{newRule("Second", "", "")}})
		if name := f.readState().Rules[0].Name; (err == nil) != (name == "Second") {
			t.Errorf("the second call returned the error %v, and the rule is %s, expected Second or an error", err, name)
		}
	})
}
