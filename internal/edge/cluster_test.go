package edge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRunningEdgeFollowsItsTokenToAnotherCluster(t *testing.T) {
	runHost(t, func(t *testing.T, h *joiningHost) {
		installToken := func(secret, clusterID string) {
			token := credential.JoinToken{Token: secret, Coordinators: h.config.Credential.Coordinators, Authority: h.config.Credential.Authority, ClusterID: clusterID}
			testkit.RequireNoError(t, token.Save(h.join.TokenFile))
		}
		installToken("first", "a")
		h.start()
		h.sleepUntil(14)
		installToken("renewed", "a")
		h.sleepUntil(54)
		h.expectRoster(1)
		installToken("other", "b")
		h.sleepUntil(94)
		if err := h.stop(false); err == nil || !strings.Contains(err.Error(), "another cluster") {
			t.Errorf("the run ends with %v, expected the change of cluster", err)
		}
		h.start()
		h.sleepUntil(104)
		testkit.RequireNoError(t, h.stop(false))
		h.expectRoster(2)
		if join := h.roster.lastJoin; join.GetJoinToken() != "other" || time.Duration(join.GetAgeMilliseconds())*time.Millisecond < 80*time.Second {
			t.Errorf("the last join is %v, expected the other token and the age of the first run", join)
		}
	})
}
