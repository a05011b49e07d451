package coordinator_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestWatchOfAddressIsStoredAsItsPrefix(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node := startCluster(t, 0, 1).nodes[0]
		proposed := contract.Default()
		proposed.Watches = []contract.Watch{{Dimension: traffic.SrcPrefix, Key: "::ffff:192.0.2.77", RelativeError: 0.1}}
		must(node.client.SetContract(t.Context(), proposed, false))
		if actual := must(node.client.Contract(t.Context())).Watches[0].Key; actual != "192.0.2.0/24" {
			t.Errorf("the watch has key %q, expected 192.0.2.0/24", actual)
		}
	})
}

func TestFleetViewHasTheBudgetsOfEachEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		// Each contract is set during the epoch before the one that it applies to.
		for index, budget := range []float64{2e6, 5e6} {
			proposed := contract.Default()
			proposed.Budgets.MinFleetSampleRate = budget
			proposed.Budgets.EdgeSampleRate = budget / 10
			must(node.client.SetContract(t.Context(), proposed, false))
			c.endEpoch(firstEpoch+traffic.Epoch(index)-1, midEpoch)
		}
		c.endEpoch(firstEpoch+1, midEpoch)
		for epoch, expected := range map[traffic.Epoch]string{firstEpoch: "2e+06 200000 [2e+06]", firstEpoch + 1: "5e+06 500000 [2e+06 5e+06]"} {
			view := must(node.client.Fleet(t.Context(), url.Values{"epoch": {fmt.Sprint(epoch)}}))
			var timeline []float64
			for _, budget := range view.SampleRateBudgets {
				timeline = append(timeline, *budget)
			}
			if actual := fmt.Sprint(view.SampleRateBudget, view.EdgeSampleRateBudget, timeline); actual != expected {
				t.Errorf("the budgets of epoch %d are %s, expected %s", epoch, actual, expected)
			}
		}
	})
}

func TestBudgetThatFollowsTheLoadIsStored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		c.nodes[0].enroll("fra-1")
		readView := func(epoch traffic.Epoch) api.FleetView {
			return must(c.nodes[1].client.Fleet(t.Context(), url.Values{"epoch": {fmt.Sprint(epoch)}}))
		}
		// Only a leader that polls within the last second of an epoch stores the next one's budget.
		// It stores it once, and the plan can still be changing, so each attempt has its own epoch.
		epoch := firstEpoch
		testkit.WaitUntil(t, func() error {
			epoch += 4
			c.endEpoch(epoch-2, traffic.EpochDuration-time.Second/2)
			time.Sleep(time.Second / 2)
			expected := must(c.nodes[0].client.Status(t.Context())).Allocation.SumDirections().SampleRateBudget
			c.endEpoch(epoch+1, midEpoch)
			if actual := readView(epoch); actual.IsBudgetFromPlan || actual.SampleRateBudget != expected {
				return fmt.Errorf("the budget is %g with IsBudgetFromPlan %t, expected a stored %g", actual.SampleRateBudget, actual.IsBudgetFromPlan, expected)
			}
			return nil
		})
		c.nodes[0].stop()
		c.nodes[0].start()
		c.waitUntilReady()
		// The other shard refuses the view until it has reconnected to the restarted one.
		testkit.WaitUntil(t, func() error {
			_, err := c.nodes[1].client.Fleet(t.Context(), url.Values{"epoch": {fmt.Sprint(epoch)}})
			return err
		})
		if readView(epoch).IsBudgetFromPlan || !readView(epoch+1).IsBudgetFromPlan {
			t.Errorf("after a restart, the views are %+v and %+v, expected only the first to have a stored budget", readView(epoch), readView(epoch+1))
		}
	})
}

func TestContractInTheLastSecondAppliesOneEpochLater(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		waitForBudget := func(expected float64) {
			testkit.WaitUntil(t, func() error {
				if plan := must(node.client.Status(t.Context())).Allocation; plan == nil || plan.SampleRateBudget != expected {
					return fmt.Errorf("the plan is %+v, expected a budget of %g", plan, expected)
				}
				return nil
			})
		}
		proposed := contract.Default()
		proposed.Budgets.MinFleetSampleRate = 2e6
		must(node.client.SetContract(t.Context(), proposed, false))
		c.endEpoch(firstEpoch, traffic.EpochDuration-time.Second/2)
		waitForBudget(2e6)
		proposed.Budgets.MinFleetSampleRate = 5e6
		if actual := must(node.client.SetContract(t.Context(), proposed, false)).FirstEpoch; actual != firstEpoch+3 {
			t.Errorf("the contract applies from epoch %d, expected %d", actual, firstEpoch+3)
		}
		time.Sleep(3 * allocator.PlanInterval)
		waitForBudget(2e6)
		c.endEpoch(firstEpoch+1, midEpoch)
		waitForBudget(5e6)
	})
}

func TestStatusNamesTheMissesOfTheLastEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		proposed := contract.Default()
		proposed.Budgets.MinFleetSampleRate, proposed.Budgets.FleetSampleRatePerEdge = 10, 0
		must(node.client.SetContract(t.Context(), proposed, false))
		c.endEpoch(firstEpoch, time.Second)
		edge.connect(0).submit(edge.seal(firstEpoch, 1000), accepted)
		testkit.WaitUntil(t, func() error {
			plan := must(node.client.Status(t.Context())).Allocation
			if plan == nil || !slices.ContainsFunc(plan.Shortfalls, func(s allocator.Shortfall) bool { return strings.Contains(s.Reason, "budget was unmet in epoch") }) {
				return fmt.Errorf("the plan is %+v, expected it to name the exceeded budget", plan)
			}
			return nil
		})
	})
}

func TestDryRunFindsAWatchedKeyOnEveryShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edges := c.nodes[0].enroll("ams-1", "fra-1")
		c.waitForRoster(2)
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 100), accepted)
		edges[1].connect(1).submit(edges[1].seal(firstEpoch, 900), accepted)
		proposed := contract.Default()
		proposed.Watches = []contract.Watch{{Dimension: traffic.DstPort, Key: "443", RelativeError: 0.05}}
		waitForWatch := func(packetRate float64, unknownShards ...string) {
			testkit.WaitUntil(t, func() error {
				actual := must(c.nodes[0].client.SetContract(t.Context(), proposed, true)).Proposed.Watches[0]
				if actual.PacketRate != packetRate || !slices.Equal(actual.UnknownShards, unknownShards) {
					return fmt.Errorf("the watch is %+v, expected %g packets/s and the unknown shards %v", actual, packetRate, unknownShards)
				}
				return nil
			})
		}
		waitForWatch(100)
		c.nodes[1].stop()
		waitForWatch(10, "1")
	})
}
