package coordinator_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// The tests of this file return a lost or late change after the retention of its epochs.

// waitForCutoff returns once n has only history of epoch.
func (n *testNode) waitForCutoff(epoch traffic.Epoch) {
	testkit.WaitUntil(n.cluster.t, func() error {
		if cutoff := n.readMetric("sketchmon_coordinator_cutoff_epoch"); cutoff <= float64(epoch) {
			return fmt.Errorf("the cutoff is %.0f, expected one after epoch %d", cutoff, epoch)
		}
		return nil
	})
}

// expectRetained fails if the cutoff of n passes epoch within ten steps of the retention. A slow machine can only make it miss that.
func (n *testNode) expectRetained(epoch traffic.Epoch) {
	n.cluster.t.Helper()
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if cutoff := n.readMetric("sketchmon_coordinator_cutoff_epoch"); cutoff > float64(epoch) {
			n.cluster.t.Fatalf("the cutoff is %.0f, expected that epoch %d is retained", cutoff, epoch)
		}
	}
}

// passRetention makes the node with nodeIndex accept, from e, more epochs after epoch than a retention of 30 s has.
func (e *testEdge) passRetention(nodeIndex int, epoch traffic.Epoch) {
	const epochCount = 4
	e.cluster.endEpoch(epoch+epochCount, midEpoch)
	stream := e.connect(nodeIndex)
	for offset := range traffic.Epoch(epochCount) {
		stream.backfill(e.seal(epoch+1+offset, 1), accepted)
	}
}

// expectMinuteCount waits until the count of the one key of request in the minute of firstEpoch is expected, and lacks only epochs without a summary.
func (c *testCluster) expectMinuteCount(request query.Request, expected float64) {
	c.t.Helper()
	request.Start, request.End = firstEpoch.Start(), firstEpoch.Start().Add(time.Minute)
	testkit.WaitUntil(c.t, func() error {
		answer, err := c.nodes[0].client.Query(c.t.Context(), request)
		if err == nil && (answer.Results[0].Estimate != expected ||
			slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason != traffic.ReasonNoSummary })) {
			err = fmt.Errorf("the answer is %+v, expected a count of %g", answer, expected)
		}
		return err
	})
}

// K1 and testrecovery-6.
func TestSummaryFollowsAMoveAfterTheRetention(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1, 1)
	c.acknowledgeMovedEpoch().passRetention(0, firstEpoch)
	c.nodes[0].expectRetained(firstEpoch)
	c.mergeAndConfirm(c.nodes[1])
	c.endEpoch(firstEpoch+5, midEpoch)
	for _, region := range []string{"", "fra"} {
		c.expectMinuteCount(newRegionRequest(region), 5)
	}
}

// expectExpiredSummaries lets the first epochs of edge, which has moved to the stopped second shard, expire on the first before that shard returns.
func (c *testCluster) expectExpiredSummaries(edge *testEdge) {
	edge.passRetention(0, firstEpoch)
	c.endEpoch(firstEpoch+5, midEpoch)
	c.nodes[0].waitForCutoff(firstEpoch)
	c.mergeAndConfirm(c.nodes[1])
	answer := c.nodes[1].countRange(traffic.DstPort, "443", firstEpoch)
	if !answer.Partial || answer.Total >= 5 {
		c.t.Fatalf("the answer is %+v; if it has the 5 packets of the minute, the bug is gone: make this a regression test", answer)
	}
}

// K1, more than a day after the restore.
func TestKnownBugExpiredSummaryCannotFollowAMove(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1, 1)
	c.nodes[0].restoreAge = 25 * time.Hour
	c.expectExpiredSummaries(c.acknowledgeMovedEpoch())
}

// K1, after a confirmation without a shard that the backup lacks.
func TestKnownBugSummaryExpiresBeforeAnAddedShardReturns(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1)
	first := c.nodes[0]
	edge := first.enroll("fra-1")[0]
	restore := first.takeBackup()
	c.startNodes(must(provision.AddShard(c.directory, describeShard(t, 1, 1))))
	c.waitForRoster(1)
	first.moveRegion("fra", 1, firstEpoch)
	c.nodes[1].stop()
	restore()
	must(first.client.ConfirmRoster(t.Context(), true))
	c.endEpoch(firstEpoch, midEpoch)
	edge.connect(0).submitUntil(edge.seal(firstEpoch, 1), accepted)
	c.expectExpiredSummaries(edge)
}

// testoperator-7: an intact shard that lacks the map accepts the summaries under it, and so could pass the retention before the map is repeated.
func TestSummariesUnderALostMapWaitForItsRepetition(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	edge := first.enroll("fra-1", "ams-1")[1]
	c.waitForRoster(2)
	restore := first.takeBackup()
	second.stop()
	epoch := edge.setCustomerMap(lostMapRows)
	restore()
	second.start()
	c.waitUntilReady()
	c.endEpoch(epoch, midEpoch)
	edge.waitForConfiguration(1, (*ingestpb.Configuration).GetIsUnconfirmed)
	edge.connect(1).submitUntil(edge.seal(epoch, 1), accepted)
	edge.passRetention(1, epoch)
	second.expectRetained(epoch)
	edge.setCustomerMap(lostMapRows)
	edge.waitForConfiguration(1, func(configuration *ingestpb.Configuration) bool {
		return configuration.Schemas[0].CustomerMapDigest == edge.customerMapDigest
	})
	must(first.client.ConfirmRoster(t.Context(), true))
	c.endEpoch(epoch+5, midEpoch)
	second.waitForCutoff(epoch)
	c.expectMinuteCount(newCustomerRequest("ams"), 5)
}

// testoperator-7.
func TestRepeatedMapCoversEpochsAfterTheRetention(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1)
	node := c.nodes[0]
	edge := node.enroll("fra-1")[0]
	restore := node.takeBackup()
	csv := []byte("0.0.0.0/0,A\n")
	lostMap := must(node.client.SetCustomers(t.Context(), csv))
	epoch := lostMap.FirstEpoch
	edge.customerMapDigest = must(strconv.ParseUint(lostMap.Digest, 16, 64))
	restore()
	c.endEpoch(epoch+5, midEpoch)
	edge.connect(0).submit(edge.seal(epoch+5, 1), retry)
	must(node.client.SetCustomers(t.Context(), csv))
	must(node.client.ConfirmRoster(t.Context(), true))
	edge.connect(0).submitUntil(edge.seal(epoch+5, 1), accepted)
	edge.passRetention(0, epoch+5)
	node.waitForCutoff(epoch)
	edge.connect(0).backfill(edge.seal(epoch, 1), accepted)
	c.expectMinuteCount(query.Request{Dimension: traffic.Customer, Keys: []string{"A"}}, 2)
}

// testrecovery-5. Each map gives ID 1, under which a testEdge counts, to its first customer.
func TestMergeRetainsTheCountsOfRenumberedCustomers(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	edges := first.enroll("fra-1", "ams-1")
	countUnderMap := func(shard int, csv string, packetCount int) traffic.Epoch {
		change := must(first.client.SetCustomers(t.Context(), []byte(csv)))
		edge := edges[shard]
		edge.customerMapDigest = must(strconv.ParseUint(change.Digest, 16, 64))
		c.endEpoch(change.FirstEpoch, midEpoch)
		edge.connect(shard).submitUntil(edge.seal(change.FirstEpoch, packetCount), accepted)
		return change.FirstEpoch
	}
	c.waitForRoster(2)
	restore := first.takeBackup()
	countUnderMap(1, "10.0.0.0/8,A\n", 1)
	second.stop()
	restore()
	must(first.client.ConfirmRoster(t.Context(), true))
	countUnderMap(0, "11.0.0.0/8,B\n", 10)
	laterEpoch := countUnderMap(0, "11.0.0.0/8,B\n12.0.0.0/8,A\n", 100)
	edges[0].passRetention(0, laterEpoch)
	first.expectRetained(laterEpoch)
	c.mergeAndConfirm(second)
	c.endEpoch(laterEpoch+5, midEpoch) // The first shard polls the second once in each epoch.
	first.waitForCutoff(laterEpoch)
	c.expectMinuteCount(query.Request{Dimension: traffic.Customer, Keys: []string{"A"}}, 1)
	c.expectMinuteCount(query.Request{Dimension: traffic.Customer, Keys: []string{"B"}}, 111)
	c.expectMinuteCount(query.Request{Dimension: traffic.CustomerDstPort, Keys: []string{"B+443"}, Region: "fra"}, 111)
}

// countWithoutChange stops the first shard after applyChange, and makes the second, which lacks that change, accept five epochs of ams-1.
func (c *testCluster) countWithoutChange(applyChange func(first *testNode)) {
	first, second := c.nodes[0], c.nodes[1]
	edge := first.enroll("fra-1", "ams-1")[1]
	c.waitForRoster(2)
	second.stop()
	applyChange(first)
	first.stop()
	second.start()
	c.waitUntilReady()
	// Before the deadline, so that history's first record has the summary. A second one would wait until history has reached the clock.
	c.endEpoch(firstEpoch, 0)
	edge.connect(1).submitUntil(edge.seal(firstEpoch, 1), accepted)
	edge.passRetention(1, firstEpoch)
}

func changeRegion(first *testNode) {
	must(first.client.UpdateEdges(first.cluster.t.Context(), []api.EdgeUpdate{{Name: "ams-1", Region: "lhr"}}))
}

// K28. The second shard counts under the former region while it cannot reach the first.
func TestLateChangeOfRegionAppliesAfterTheRetention(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	c.countWithoutChange(changeRegion)
	second.expectRetained(firstEpoch)
	first.start()
	c.waitUntilReady()
	c.endEpoch(firstEpoch+5, midEpoch)
	second.waitForCutoff(firstEpoch)
	c.expectMinuteCount(newRegionRequest("lhr"), 5)
}

// K28, more than a day after the change.
func TestKnownBugChangeOfRegionCannotApplyAfterADay(t *testing.T) {
	c := startCluster(t, 30*time.Second, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	c.countWithoutChange(changeRegion)
	c.endEpoch(traffic.EpochAt((firstEpoch + 1).Start().Add(24*time.Hour)), midEpoch)
	second.waitForCutoff(firstEpoch)
	first.start()
	c.waitUntilReady()
	c.expectLateGap(newRegionRequest("lhr"))
}

// K28: the edge has counted under the former map.
func TestKnownBugLateCustomerMapCannotApply(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	c.countWithoutChange(func(first *testNode) { must(first.client.SetCustomers(t.Context(), []byte(backupMapRows))) })
	c.nodes[0].start()
	c.waitUntilReady()
	c.expectLateGap(newCustomerRequest("ams"))
}

// expectLateGap fails if request counts all five epochs of countWithoutChange, once the second shard has the change.
func (c *testCluster) expectLateGap(request query.Request) {
	c.t.Helper()
	request.Start, request.End = firstEpoch.Start(), (firstEpoch + 5).Start()
	var answer *query.Answer
	testkit.WaitUntil(c.t, func() (err error) {
		if answer, err = c.nodes[0].client.Query(c.t.Context(), request); err == nil && !slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool {
			return gap.Reason == traffic.ReasonConfigurationMismatch || gap.Reason == traffic.ReasonNotRecorded
		}) {
			err = fmt.Errorf("the answer is %+v; if it has the 5 packets, the bug is gone: make this a regression test", answer)
		}
		return err
	})
	if answer.Total >= 5 {
		c.t.Errorf("the answer is %+v, expected fewer than 5 packets beside its gap", answer)
	}
}
