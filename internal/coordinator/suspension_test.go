package coordinator_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func TestSuspendedHostIsNotExpectedUntilItsNextStart(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	node := c.nodes[0]
	edge := node.enroll("fra-1")[0]
	token, sparePath := node.createJoinToken("fra", 1), filepath.Join(t.TempDir(), "spare.yaml")
	spareLimits := api.JoinTokenLimits{Name: "spare", Region: "fra", MaxJoinCount: 1, ExpiresAt: firstEpoch.Start().Add(time.Hour)}
	must(node.client.CreateJoinToken(t.Context(), spareLimits, sparePath))
	restore := node.takeBackup()
	lost := node.join(token, "fra-2", firstEpoch)
	restore()
	c.activate()
	must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
	other := node.join(token, "fra-3", firstEpoch) // It uses the token's only count.
	expectRefusal := func() {
		t.Helper()
		if _, err := node.repeatJoin(token, lost); err == nil {
			t.Fatal("a token that is used up has repeated a join")
		}
	}
	suspendHost := func() {
		request := &ingestpb.JoinRequest{Name: lost.Edge, FirstEpoch: int64(firstEpoch), LostEdgeId: uint32(lost.EdgeID), IsSuspension: true}
		must(node.sendJoin(token, request))
	}
	submitEpoch := func(epoch traffic.Epoch) {
		c.endEpoch(epoch, midEpoch)
		for _, edge := range []*testEdge{edge, other} {
			edge.connect(0).submitUntil(edge.seal(epoch, 1), accepted)
		}
	}
	expectMissingHost := func(epoch traffic.Epoch) {
		t.Helper()
		request := newRegionRequest("")
		request.Epoch = &epoch
		testkit.WaitUntil(t, func() error {
			answer, err := node.client.Query(t.Context(), request)
			if err == nil && len(answer.Coverage.Missing) != 1 {
				err = fmt.Errorf("epoch %d has the coverage %+v, expected one missing host", epoch, answer.Coverage)
			}
			return err
		})
	}
	expectRefusal()
	submitEpoch(firstEpoch + 1)
	suspendHost()
	submitEpoch(firstEpoch + 4)
	c.expectCompleteCount(newRegionRequest(""), firstEpoch+4, 2)
	expectMissingHost(firstEpoch + 1)

	expectRefusal()
	submitEpoch(firstEpoch + 5)
	expectMissingHost(firstEpoch + 5)

	suspendHost()
	if id := must(node.repeatJoin(must(credential.LoadJoinToken(sparePath)), lost)).EdgeID; id != lost.EdgeID {
		t.Fatalf("the repeated join has ID %d, expected %d", id, lost.EdgeID)
	}
	lost.connect(0).submitUntil(lost.seal(firstEpoch+1, 1), accepted)
	c.expectCompleteCount(newRegionRequest(""), firstEpoch+1, 3)
}

// The cluster cannot tell that host from another holder of the token, so its spool awaits a usable token.
func TestKnownBugTokenThatHasSinceExpiredRefusesARepeatedJoin(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	node, path := c.nodes[0], filepath.Join(t.TempDir(), "token.yaml")
	limits := api.JoinTokenLimits{Name: "fra", Region: "fra", MaxJoinCount: 2, ExpiresAt: (firstEpoch + 3).Start()}
	must(node.client.CreateJoinToken(t.Context(), limits, path))
	token := must(credential.LoadJoinToken(path))
	restore := node.takeBackup()
	lost := node.join(token, "fra-1", firstEpoch)
	restore()
	c.activate()
	must(node.client.ConfirmRosterWithOptions(t.Context(), somethingLost))
	c.endEpoch(firstEpoch+3, midEpoch)
	if _, err := node.repeatJoin(token, lost); err == nil || !strings.Contains(err.Error(), "expired at") {
		t.Errorf("the repeated join gives %v; if it succeeds, the bug is gone", err)
	}
}
