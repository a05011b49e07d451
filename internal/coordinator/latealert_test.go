package coordinator_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	grpcpeer "google.golang.org/grpc/peer"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// K32: such a summary was not evaluated, and no rule said so.
func TestSummaryThatIsTooLateGivesTheRulesOfItsEdgeAnError(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	ctx, node := t.Context(), c.nodes[0]
	edges := append(node.enroll("fra-1"), node.enroll("ams-1", "ams-2")...)
	var rules []alert.Rule
	for _, scope := range [][3]string{{"Fleet"}, {"Ams", "ams"}, {"Edge", "", "ams-1"}, {"Fra", "fra"}, {"Other", "", "ams-2"}} {
		rule := httpsRule
		rule.Name, rule.Region, rule.Edge = scope[0], scope[1], scope[2]
		rules = append(rules, rule)
	}
	must(node.client.SetAlerts(ctx, alert.Config{Rules: rules}))
	waitForErrors := func(epoch traffic.Epoch, expected string) {
		t.Helper()
		testkit.WaitUntil(t, func() error {
			state, err := node.client.Alerts(ctx)
			if err != nil {
				return err
			}
			actual := ""
			for _, rule := range rules {
				evaluation := state.Evaluations[rule.Name]
				if evaluation.Epoch != epoch {
					return fmt.Errorf("rule %s has %+v, expected epoch %d", rule.Name, evaluation, epoch)
				} else if strings.Contains(evaluation.Error, "too late") {
					actual += rule.Name
				}
			}
			if actual != expected {
				return fmt.Errorf("the rules %q have the error, expected %q", actual, expected)
			}
			return nil
		})
	}
	// No step is long enough to count as an outage.
	advanceTo := func(epoch traffic.Epoch) {
		t.Helper()
		c.endEpoch(epoch, midEpoch)
		for index, edge := range edges {
			edge.connect(min(index, 1)).submitUntil(edge.seal(epoch, 1), accepted)
		}
		waitForErrors(epoch, "")
	}
	advanceTo(firstEpoch)
	advanceTo(firstEpoch + 100)
	advanceTo(firstEpoch + 200)
	edges[0].connect(0).submitUntil(edges[0].seal(firstEpoch+150, 1), accepted)
	edges[1].connect(1).submitUntil(edges[1].seal(firstEpoch+1, 1), accepted)
	waitForErrors(firstEpoch+200, "FleetAmsEdge")
	advanceTo(firstEpoch + 270)
}

// K32: history has the flood, in a minute that no rule read.
func TestFloodThatArrivesAfterTheRetentionFiresLate(t *testing.T) {
	c := startCluster(t, 30*time.Minute, 1, 1)
	ctx, node := t.Context(), c.nodes[0]
	edges := append(node.enroll("fra-1"), node.enroll("ams-1")...)
	fleet, ams, fra := httpsRule, httpsRule, httpsRule
	fleet.Name, fleet.Key, ams.Name, ams.Region, fra.Name, fra.Region = "Fleet", "", "Ams", "ams", "Fra", "fra"
	must(node.client.SetAlerts(ctx, alert.Config{Rules: []alert.Rule{fleet, ams, fra}}))
	waitForRules := func(isExpected func(name string, state alert.State) bool) {
		t.Helper()
		testkit.WaitUntil(t, func() error {
			state, err := node.client.Alerts(ctx)
			if err == nil && (!isExpected("Fleet", state) || !isExpected("Ams", state) || !isExpected("Fra", state)) {
				err = fmt.Errorf("the evaluations are %+v, and the alerts %+v", state.Evaluations, state.Alerts)
			}
			return err
		})
	}
	advanceTo := func(epoch traffic.Epoch) {
		t.Helper()
		c.endEpoch(epoch, midEpoch)
		for index, edge := range edges {
			edge.connect(index).submitUntil(edge.seal(epoch, 1), accepted)
		}
		waitForRules(func(name string, state alert.State) bool { return state.Evaluations[name].Epoch == epoch })
	}
	for offset := range traffic.Epoch(4) {
		advanceTo(firstEpoch + 100*offset)
	}
	flood := firstEpoch + 12
	start := flood.Start().Truncate(time.Minute)
	edges[1].connect(1).submitUntil(edges[1].seal(flood, 1200), accepted)
	testkit.WaitUntil(t, func() error {
		answer, err := node.client.Query(ctx, query.Request{Dimension: traffic.DstPort, Start: start, End: start.Add(time.Minute)})
		if err == nil && answer.Total != 1200 {
			err = fmt.Errorf("history has %g packets, expected 1200", answer.Total)
		}
		return err
	})
	advanceTo(firstEpoch + 304)
	waitForRules(func(name string, state alert.State) bool {
		return (name != "Fra") == slices.ContainsFunc(state.Alerts, func(fired alert.Alert) bool {
			return fired.Rule == name && fired.IsLate() && fired.Key == "443" && fired.Since.Equal(start) && fired.Estimate == 20
		})
	})
}

// testlate-6: the sum of the epoch's revisions loses on the first shard what it gains on the second.
func TestFloodThatArrivesBetweenTwoShardsCutoffsGivesTheRuleAnError(t *testing.T) {
	c := startCluster(t, time.Minute, 1, 1)
	ctx, node := t.Context(), c.nodes[0]
	edges := append(node.enroll("fra-1"), node.enroll("ams-1")...)
	c.nodes[1].stop()
	c.nodes[1].retentionInterval = time.Hour
	c.nodes[1].start()
	c.waitUntilReady()
	must(node.client.SetAlerts(ctx, alert.Config{Rules: []alert.Rule{httpsRule}}))
	advanceTo := func(epoch traffic.Epoch) {
		t.Helper()
		c.endEpoch(epoch, midEpoch)
		edges[0].connect(0).submitUntil(edges[0].seal(epoch, 1), accepted)
		c.waitForAlertState(func(state alert.State) bool {
			return state.Evaluations[httpsRule.Name].Epoch == epoch && state.Revisions[epoch] > 0
		})
	}
	const flood = firstEpoch + 12
	advanceTo(firstEpoch)
	// A cutoff moves only as far as newer epochs are stored.
	for epoch := flood; epoch <= flood+7; epoch++ {
		advanceTo(epoch)
	}
	c.waitForCutoff(flood + 2)
	edges[1].connect(1).submitUntil(edges[1].seal(flood, 1200), accepted)
	c.waitForAlertState(func(state alert.State) bool { return state.Evaluations[httpsRule.Name].SkippedEpoch == flood })
}

// testfollow-2: the second shard accepts the flood on time, and the backup does not show when the outage began.
func TestFloodOnAnotherShardFiresLateIfARestoreEndsTheOutage(t *testing.T) {
	if !checkOutageFloodFires(t, outageOptions{}) {
		t.Error("the late alert does not begin with the flood in the outage")
	}
}

// A copy evaluates no rule, so the confirmation can precede the first evaluation after the restore.
func TestOnlyTheOutageFiresLateIfTheConfirmationFollowsTheActivationAtOnce(t *testing.T) {
	if !checkOutageFloodFires(t, outageOptions{confirmsAtOnce: true}) {
		t.Error("the late alert does not begin with the flood in the outage")
	}
}

// testfollow-2. Whether this open bug shows depends on timing, so a run without it is logged, as for the scripts of the group open.
// Either way, exactly one late alert must fire.
func TestKnownBugRestoreSkipsTheOutageBeforeAnotherShardsNewTerm(t *testing.T) {
	if checkOutageFloodFires(t, outageOptions{restartsSecondShard: true}) {
		t.Log("the flood has fired, so the bug did not show: if that is fixed, make this a regression test, and remove its known issue")
	}
}

type outageOptions struct{ restartsSecondShard, confirmsAtOnce bool }

// checkOutageFloodFires reports whether the only late alert after a restore begins with a flood of the outage.
// If restartsSecondShard is set, a spooled flood follows that one, so that some alert fires.
func checkOutageFloodFires(t *testing.T, options outageOptions) (hasFired bool) {
	c := startCluster(t, 30*time.Minute, 1, 1)
	ctx, node := t.Context(), c.nodes[0]
	node.enroll("fra-1")
	edge := node.enroll("ams-1")[0]
	rule := httpsRule
	rule.Region = "ams"
	must(node.client.SetAlerts(ctx, alert.Config{Rules: []alert.Rule{rule}}))
	submitSummary := func(epoch traffic.Epoch, packetCount int) {
		c.endEpoch(epoch, midEpoch)
		edge.connect(1).submitUntil(edge.seal(epoch, packetCount), accepted)
	}
	advanceTo := func(epoch traffic.Epoch) {
		t.Helper()
		submitSummary(epoch, 1)
		c.waitForAlertState(func(state alert.State) bool { return state.Evaluations[rule.Name].Epoch == epoch })
	}
	advanceTo(firstEpoch)
	restore := node.takeBackup()
	advanceTo(firstEpoch + 100)
	advanceTo(firstEpoch + 200)
	// This flood precedes the outage, so the restore must not fire it. Its error proves that the second shard has been polled.
	const earlierFlood, flood, lastEpoch = firstEpoch + 12, firstEpoch + 216, firstEpoch + 500
	edge.connect(1).submitUntil(edge.seal(earlierFlood, 1200), accepted)
	c.waitForAlertState(func(state alert.State) bool { return state.Evaluations[rule.Name].SkippedEpoch == earlierFlood })
	node.stop()
	submitSummary(flood, 1200)
	submitSummary(lastEpoch, 1)
	if options.restartsSecondShard {
		c.nodes[1].stop()
		c.nodes[1].start()
	}
	restore()
	c.activate()
	if options.confirmsAtOnce {
		must(node.client.ConfirmRosterWithOptions(ctx, nothingLost))
	}
	lastFlood := flood
	if options.restartsSecondShard {
		lastFlood += 12
		edge.connect(1).submitUntil(edge.seal(lastFlood, 1200), accepted)
	} else {
		// Only the second shard's report includes a further minute.
		c.waitForAlertState(func(state alert.State) bool { return state.Evaluations[rule.Name].SkippedEpoch > lastEpoch-175 })
	}
	start := lastFlood.Start().Truncate(time.Minute)
	testkit.WaitUntil(t, func() error {
		answer, err := node.client.Query(ctx, query.Request{Dimension: traffic.DstPort, Region: "ams", Start: start, End: start.Add(time.Minute)})
		if err == nil && answer.Total != 1200 {
			err = fmt.Errorf("history has %g packets, expected 1200", answer.Total)
		}
		return err
	})
	advanceTo(lastEpoch + 4)
	c.waitForAlertState(func(state alert.State) bool {
		hasAlert := len(state.Alerts) == 1 && state.Alerts[0].IsMinuteMean
		hasFired = hasAlert && state.Alerts[0].Since.Equal(flood.Start().Truncate(time.Minute))
		return hasAlert
	})
	return hasFired
}

// testbook-1: a follower that lagged answered at once, and so hid its shard's late summaries.
func TestOnlyTheLeaderListsRevisions(t *testing.T) {
	c := startCluster(t, 0, 3)
	pool := c.nodes[0].dialPeers()
	for _, node := range c.nodes[1:] {
		node.stop()
	}
	testkit.WaitUntil(t, func() error {
		_, err := peer.NewClient(pool.NewTransport(c.nodes[0].config.Peer.Listen)).ReadRevisions(t.Context(), &peerpb.EpochRange{})
		if err == nil || !strings.Contains(err.Error(), errortype.ErrNotLeader.Error()) {
			return fmt.Errorf("a member without a leader returned the error %w, expected %w", err, errortype.ErrNotLeader)
		}
		return nil
	})
}

func TestFollowerForwardsRevisionsToItsLeader(t *testing.T) {
	c := startCluster(t, 0, 3)
	follower := c.nodes[(slices.Index(c.nodes, c.findLeader(0))+1)%len(c.nodes)]
	request := &peerpb.EpochRange{}
	var isForwarded atomic.Bool
	follower.interceptCallsTo(func(target *testNode) bool { return target != follower }, peerpb.Coordinator_ReadRevisions_FullMethodName, func(context.Context) { isForwarded.Store(true) })
	client := peer.NewClient(c.nodes[0].dialPeers().NewTransport(follower.config.Peer.Listen))
	testkit.WaitUntil(t, func() error {
		// An election during the restart can have made it the leader.
		if c.findLeader(0) == follower {
			follower.stop()
			follower.start()
		}
		_, err := client.ReadRevisions(t.Context(), request)
		if err == nil && !isForwarded.Load() {
			err = errors.New("the follower listed its own revisions, expected a call to its leader")
		}
		return err
	})
}

// waitForRevision ends epoch, in which only edge of the second shard reports, and waits until the rules have listed its summary.
func (c *testCluster) waitForRevision(edge *testEdge, epoch traffic.Epoch) {
	c.t.Helper()
	c.endEpoch(epoch, midEpoch)
	edge.connect(1).submitUntil(edge.seal(epoch, 1), accepted)
	c.waitForAlertState(func(state alert.State) bool { return state.Revisions[epoch] > 0 })
}

func (c *testCluster) waitForAlertState(isExpected func(alert.State) bool) {
	c.t.Helper()
	testkit.WaitUntil(c.t, func() error {
		state, err := c.nodes[0].client.Alerts(c.t.Context())
		if err == nil && !isExpected(state) {
			err = fmt.Errorf("the evaluations are %+v, the revisions %v and the alerts %+v", state.Evaluations, state.Revisions, state.Alerts)
		}
		return err
	})
}

// testscans-1
func TestLateSummariesAreNoticedWhileTwoLeadersCannotReachEachOther(t *testing.T) {
	if testing.Short() {
		t.Skip("history takes most of a minute for 200 epochs under the race detector")
	}
	c := startCluster(t, time.Hour, 1, 3)
	first := c.nodes[0]
	edge := first.enroll("fra-1", "ams-1")[1]
	must(first.client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule}}))
	c.waitForRevision(edge, firstEpoch)
	first.stop()
	first.config.AddressOverrides = map[string]string{c.findLeader(1).config.Peer.Address(): testkit.ReserveAddress(t)}
	first.start()
	c.findLeader(0)
	c.waitForRevision(edge, firstEpoch+100)
	c.waitForRevision(edge, firstEpoch+200)
	edge.connect(1).submitUntil(edge.seal(firstEpoch+1, 1), accepted)
	c.waitForAlertState(func(state alert.State) bool { return state.Evaluations[httpsRule.Name].SkippedEpoch != 0 })
}

// The former leader has replied last, and the hedge to the new one would outlast the call's timeout.
func TestRevisionsOfADistantShardAreListedAfterItsLeaderChanges(t *testing.T) {
	c := startCluster(t, 0, 1, 3)
	first := c.nodes[0]
	edge := first.enroll("fra-1", "ams-1")[1]
	must(first.client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule}}))
	// Only leaderProxy replies until the leader stops. Then it hangs, and so does each hedge of a call to it.
	var leaderProxy atomic.Value
	var isStopped atomic.Bool
	var pendingCount atomic.Int32
	first.interceptCalls(peerpb.Coordinator_ReadRevisions_FullMethodName, func(ctx context.Context) {
		caller, _ := grpcpeer.FromContext(ctx)
		isLeaderProxy := leaderProxy.Load() == caller.LocalAddr.String()
		if isLeaderProxy && isStopped.Load() {
			pendingCount.Add(1)
			defer pendingCount.Add(-1)
			<-ctx.Done()
		} else if !isLeaderProxy && (!isStopped.Load() || pendingCount.Load() > 0) {
			<-ctx.Done()
		}
	})
	leader := c.findLeader(1)
	leaderProxy.Store(first.config.AddressOverrides[leader.config.Peer.Address()])
	c.waitForRevision(edge, firstEpoch)
	leader.stop()
	isStopped.Store(true)
	c.waitForRevision(edge, firstEpoch+1)
}

// The writer of history pauses in the last second of each epoch, where the clock stays until the scan has ended.
func TestLateFloodFiresIfHistoryRecordsItAfterTheScan(t *testing.T) {
	if testing.Short() {
		t.Skip("history takes most of a minute for 300 epochs under the race detector")
	}
	const flood, pausedOffset = firstEpoch + 12, traffic.EpochDuration - 500*time.Millisecond
	c := startCluster(t, time.Minute, 1)
	node := c.nodes[0]
	edge := node.enroll("fra-1")[0]
	must(node.client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule}}))
	for _, offset := range []traffic.Epoch{0, 100, 200, 293, 294, 295, 296, 297, 298, 299, 300} {
		c.endEpoch(firstEpoch+offset, midEpoch)
		edge.connect(0).submitUntil(edge.seal(firstEpoch+offset, 1), accepted)
		if offset%100 == 0 {
			c.waitForAlertState(func(state alert.State) bool { return state.Evaluations[httpsRule.Name].Epoch == firstEpoch+offset })
		}
	}
	node.waitForCutoff(flood + 6)
	start := flood.Start().Truncate(time.Minute)
	waitForTotal := func(expected float64) {
		t.Helper()
		testkit.WaitUntil(t, func() error {
			answer, err := node.client.Query(t.Context(), query.Request{Dimension: traffic.DstPort, Start: start, End: start.Add(time.Minute)})
			if err == nil && (answer.Total != expected || slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason == traffic.ReasonNotRecorded })) {
				err = fmt.Errorf("history has %g packets and the coverage %+v, expected a record of %g", answer.Total, answer.Coverage, expected)
			}
			return err
		})
	}
	waitForTotal(0)
	node.stop()
	c.endEpoch(firstEpoch+300, pausedOffset)
	node.start()
	edge.connect(0).submitUntil(edge.seal(flood, 1200), accepted)
	c.endEpoch(firstEpoch+304, pausedOffset)
	client := peer.NewClient(node.dialPeers().NewTransport(node.config.Peer.Listen))
	testkit.WaitUntil(t, func() error {
		blob, err := client.ReadBlob(t.Context(), &peerpb.BlobName{Name: "alerts"})
		var state alert.State
		err = errors.Join(err, json.Unmarshal(blob.GetData(), &state))
		// A scan whose query has failed is due later instead.
		if scan := state.Evaluations[httpsRule.Name].Scan; err == nil && scan.NextEpoch <= flood && !scan.DueAt.After((firstEpoch + 305).End()) {
			err = fmt.Errorf("the evaluations are %+v, expected a scan past epoch %d", state.Evaluations, flood)
		}
		return err
	})
	// Each call stands for the poll that would follow within 2 s.
	readArrivalTime := func() time.Time {
		return must(peer.DecodeJSON[[]alert.LateArrival](client.ReadLateArrivals(t.Context(), must(peer.EncodeJSON([]struct{}{{}}, nil)))))[0].Time
	}
	arrivalTime := readArrivalTime()
	c.waitForAlertState(func(state alert.State) bool { return len(state.Alerts) == 0 })
	c.endEpoch(firstEpoch+305, midEpoch)
	waitForTotal(1200)
	testkit.WaitUntil(t, func() error {
		if !readArrivalTime().After(arrivalTime) {
			return errors.New("the arrival keeps its time after history has recorded the flood")
		}
		return nil
	})
	c.endEpoch(firstEpoch+309, midEpoch)
	c.waitForAlertState(func(state alert.State) bool { return len(state.Alerts) == 1 && state.Alerts[0].IsMinuteMean })
}

// testbook-3: the arrival is older than lateAlertDuration at the first poll, and the outage is too short to start a scan.
func TestSummaryThatIsTooLateInAnOutageGivesTheRuleAnError(t *testing.T) {
	c := submitLateSummaryInOutage(t)
	c.nodes[0].start()
	c.waitForSkippedEpoch(firstEpoch+272, firstEpoch+1)
}

// testbook-3: the leader that has accepted the summary stops before any poll.
func TestNewLeaderReportsASummaryThatWasTooLate(t *testing.T) {
	c := submitLateSummaryInOutage(t)
	c.nodes[1].stop()
	c.nodes[1].start()
	c.nodes[0].start()
	// The stored range includes 30 further epochs.
	c.waitForSkippedEpoch(firstEpoch+272, firstEpoch+31)

	// The blob is emptied after the polls, so a further leader does not repeat the error.
	c.endEpoch(firstEpoch+272+7, midEpoch)
	second := peer.NewClient(c.nodes[0].dialPeers().NewTransport(c.nodes[1].config.Peer.Listen))
	testkit.WaitUntil(t, func() error {
		blob, err := second.ReadBlob(t.Context(), &peerpb.BlobName{Name: "late-arrivals"})
		if err == nil && !strings.Contains(string(blob.Data), `"last_epoch":0`) {
			err = fmt.Errorf("the blob is %s, expected no epochs", blob.Data)
		}
		return err
	})
}

// waitForSkippedEpoch waits until httpsRule has evaluated epoch and has skippedEpoch, and the rule of the first shard's region has none.
func (c *testCluster) waitForSkippedEpoch(epoch, skippedEpoch traffic.Epoch) {
	c.t.Helper()
	c.waitForAlertState(func(state alert.State) bool {
		actual, other := state.Evaluations[httpsRule.Name], state.Evaluations["Fra"]
		return actual.Epoch == epoch && actual.SkippedEpoch == skippedEpoch && other.Epoch == epoch && other.SkippedEpoch == 0
	})
}

// submitLateSummaryInOutage returns a cluster whose second shard has accepted firstEpoch+1 too late, 12 minutes ago, after the first had stopped.
func submitLateSummaryInOutage(t *testing.T) *testCluster {
	c := startCluster(t, time.Hour, 1, 1)
	node := c.nodes[0]
	node.enroll("fra-1")
	edge := node.enroll("ams-1")[0]
	fra := httpsRule
	fra.Name, fra.Region = "Fra", "fra"
	must(node.client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{httpsRule, fra}}))
	for epoch := firstEpoch; epoch <= firstEpoch+200; epoch += 100 {
		c.endEpoch(epoch, midEpoch)
		edge.connect(1).submitUntil(edge.seal(epoch, 1), accepted)
		c.waitForSkippedEpoch(epoch, 0)
	}
	node.stop()
	edge.connect(1).submitUntil(edge.seal(firstEpoch+1, 1), accepted)
	c.endEpoch(firstEpoch+272, midEpoch)
	return c
}
