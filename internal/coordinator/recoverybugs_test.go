package coordinator_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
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

func TestRepeatedMapCoversEpochsAfterTheRetention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 30*time.Second, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		restore := node.takeBackup()
		csv := []byte("0.0.0.0/0,A\n")
		lostMap := must(node.client.SetCustomers(t.Context(), csv))
		epoch := lostMap.FirstEpoch
		edge.customerMapDigest = must(strconv.ParseUint(lostMap.Digest, 16, 64))
		restore()
		c.activate()
		c.endEpoch(epoch+5, midEpoch)
		edge.connect(0).submit(edge.seal(epoch+5, 1), retry)
		node.expectRetained(epoch)
		edge.repeatCustomerMap(string(csv), epoch)
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		edge.connect(0).submitUntil(edge.seal(epoch+5, 1), accepted)
		edge.passRetention(0, epoch+5)
		node.waitForCutoff(epoch)
		edge.connect(0).backfill(edge.seal(epoch, 1), accepted)
		c.expectMinuteCount(query.Request{Dimension: traffic.Customer, Keys: []string{"A"}}, 2)
	})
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

// The operator confirms a map while its shard is down, so the edge counts under the former one.
func TestEpochsUnderTheFormerMapAreMissingByCustomer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		c.countWithoutChange(func(first *testNode) {
			must(first.client.ChangeCustomers(t.Context(), []byte(backupMapRows), api.CustomerMapOptions{IsConfirmed: true}))
		})
		c.nodes[0].start()
		c.waitUntilReady()
		c.expectLateGap(newCustomerRequest("ams"))
	})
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
			err = fmt.Errorf("the answer is %+v, expected a gap", answer)
		}
		return err
	})
	if answer.Total >= 5 {
		c.t.Errorf("the answer is %+v, expected fewer than 5 packets beside its gap", answer)
	}
}
