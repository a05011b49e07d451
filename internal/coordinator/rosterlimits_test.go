package coordinator_test

import (
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// Also, whoever has the token makes a complete epoch partial.
func TestLimitHostThatHasReachedNoCoordinatorIsInNoAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		token := node.createJoinToken("fra", 10)
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 10), accepted)
		if answer := must(node.queryPort(firstEpoch)); answer.Partial {
			t.Fatalf("the answer is %+v; if it names the host that has yet to join, the documented limit no longer holds", answer)
		}
		c.endEpoch(firstEpoch+2, midEpoch)
		node.join(token, "late", firstEpoch)
		c.expectCount(firstEpoch, 10, newGap("late", traffic.ReasonNoSummary))
	})
}

func TestLimitEnrollmentIsLateIfEveryClockIsAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		c.setSkews(time.Minute)
		node.enroll("fra-2")
		// The leader corrects a future date once its clock is right, so that happens only after the epoch.
		c.unixNano.Store((firstEpoch + 3).End().Add(midEpoch).UnixNano())
		c.setSkews(0)
		edge.connect(0).submit(edge.seal(firstEpoch+3, 10), accepted)
		if answer := must(node.queryPort(firstEpoch + 3)); answer.Partial {
			t.Fatalf("the answer is %+v; if it names fra-2, the documented limit no longer holds", answer)
		}
	})
}

func TestLimitRemovalIsEarlyIfEveryClockIsBehind(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1", "fra-2")[0]
		c.endEpoch(firstEpoch+6, midEpoch)
		c.setSkews(-time.Minute)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
		c.setSkews(0)
		edge.connect(0).submitUntil(edge.seal(firstEpoch+5, 10), accepted)
		if answer := must(node.queryPort(firstEpoch + 5)); answer.Partial {
			t.Fatalf("the answer is %+v; if it names fra-2, the documented limit no longer holds", answer)
		}
	})
}

// The credential that a join token yields can fetch the customer map.
func TestLimitJoinTokenHolderReadsTheCustomerMap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		enrolled := node.enroll("fra-1")[0]
		enrolled.setCustomerMap("192.0.2.0/24,A\n")
		holder := node.join(node.createJoinToken("fra", 10), "holder", firstEpoch)
		holder.waitForConfiguration(0, func(configuration *ingestpb.Configuration) bool {
			return configuration.Schemas[len(configuration.Schemas)-1].CustomerMapDigest == enrolled.customerMapDigest
		})
		if _, hasName := holder.fetchCustomerMap(node, enrolled.customerMapDigest).ID("A"); !hasName {
			t.Error("the fetched map lacks the name of customer A, so the documented limit no longer holds")
		}
	})
}
