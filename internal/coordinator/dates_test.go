package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

func (n *testNode) correctDate(name, parameter string, value time.Time) error {
	return n.client.CorrectDates(n.cluster.t.Context(), []string{name}, url.Values{parameter: {value.Format(time.RFC3339)}})
}

// Edge fra-2, on the second shard, is enrolled for eight epochs, and reports the third to the fifth.
func TestOperatorCorrectsDatesAroundTheSummaries(t *testing.T) {
	for name, retention := range map[string]time.Duration{"retained summaries": time.Hour, "expired summaries": time.Minute} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			c := startCluster(t, retention, 1, 1)
			node := c.nodes[0]
			other := node.enroll("ams-1")[0]
			edges := node.enroll("fra-1", "fra-2")
			c.waitForRoster(3)
			last := firstEpoch + 7
			tooEarlyEnd, tooLateStart := firstEpoch+4, firstEpoch+3
			if retention == time.Minute {
				last += 7
			}
			for epoch := firstEpoch; epoch <= last; epoch++ {
				c.endEpoch(epoch, 6*time.Second)
				other.connect(0).submit(other.seal(epoch, 1), accepted)
				edges[0].connect(1).submit(edges[0].seal(epoch, 1), accepted)
				if epoch >= firstEpoch+2 && epoch <= firstEpoch+4 {
					edges[1].connect(1).submit(edges[1].seal(epoch, 1000), accepted)
				}
			}
			testkit.WaitUntil(t, func() error {
				if cutoff := traffic.Epoch(c.nodes[1].readMetric("sketchmon_coordinator_cutoff_epoch")); retention == time.Minute && cutoff <= firstEpoch+5 {
					return fmt.Errorf("the cutoff is %d, expected one after the edge's summaries", cutoff)
				}
				return nil
			})
			testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
			for _, test := range []struct {
				parameter string
				value     time.Time
				expected  error
			}{
				{"as_of", tooEarlyEnd.Start(), errortype.ErrConflict},
				{"since", tooLateStart.Start(), errortype.ErrConflict},
				{"as_of", (last + 5).Start(), query.ErrBadRequest},
				{"since", time.Unix(1e9, 0), query.ErrBadRequest},
				{"as_of", (firstEpoch + 5).Start(), nil},
				{"as_of", (firstEpoch + 5).Start(), nil},
				{"since", (firstEpoch + 2).Start().Add(3 * time.Second), nil},
			} {
				if err := node.correctDate("fra-2", test.parameter, test.value); !errors.Is(err, test.expected) {
					t.Fatalf("%s %s gives %v, expected %v", test.parameter, test.value, err, test.expected)
				}
			}
			c.expectCount(last, 2)
			c.waitForCompleteRange(last, float64(3000+2*(last-firstEpoch+1)))

			testkit.RequireNoError(t, node.correctDate("fra-2", "since", (firstEpoch+1).Start()))
			answer := must(node.client.Query(t.Context(), query.Request{Start: firstEpoch.Start(), End: last.End(), Dimension: traffic.DstPort, Keys: []string{"443"}}))
			if missing := answer.Coverage.Missing; len(missing) != 1 || missing[0].EpochCount != 1 {
				t.Errorf("after an earlier start the range misses %v, expected one epoch of fra-2", missing)
			}
		})
	}
}

// A regional answer of the second shard asks no other shard.
func TestBackdatedChangeIsOnEveryShardWhenItsCallReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		edge := c.nodes[0].enroll("ams-1", "fra-1")[1]
		c.endEpoch(firstEpoch, 6*time.Second)
		edge.connect(1).submit(edge.seal(firstEpoch, 1), accepted)
		for index := range 3 {
			name := fmt.Sprint("fra-", 2+index)
			c.nodes[0].enroll(name)
			start := time.Now()
			testkit.RequireNoError(t, c.nodes[0].correctDate(name, "since", firstEpoch.Start()))
			hasTimedOut := time.Since(start) >= time.Second
			answer := must(c.nodes[1].client.Query(t.Context(), query.Request{Epoch: new(firstEpoch), Region: "fra", Dimension: traffic.DstPort}))
			if len(answer.Coverage.Missing) != index+1 && !hasTimedOut {
				t.Errorf("after %s was backdated the answer misses %v, expected %d edges", name, answer.Coverage.Missing, index+1)
			}
		}
	})
}

func TestEarlierStartFailsUntilEveryShardHasIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch+2, midEpoch)
		first.enroll("fra-2")
		expectMissing := func(expected int) {
			t.Helper()
			answer := must(first.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch + 1), Region: "fra", Dimension: traffic.DstPort}))
			if missing := answer.Coverage.Missing; len(missing) != expected {
				t.Errorf("the answer misses %v, expected %d edges", missing, expected)
			}
		}
		second.stop()
		for range 2 {
			if err := first.correctDate("fra-2", "since", (firstEpoch + 1).Start()); !errors.Is(err, errortype.ErrShardUnconfirmed) || !strings.Contains(err.Error(), "shard 1 has not confirmed") {
				t.Fatalf("the correction gives %v, expected an error that names shard 1", err)
			}
		}
		second.start()
		c.waitUntilReady()
		expectMissing(1)
		testkit.WaitUntil(t, func() error { return first.correctDate("fra-2", "since", (firstEpoch + 1).Start()) })
		expectMissing(2)
	})
}

// The other shard no longer asks the first once the announcement has expired, and so would miss the correction in a partition.
func TestEarlierStartIsRefusedAfterItsAnnouncementHasExpired(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first := c.nodes[0]
		first.enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch+2, midEpoch)
		first.enroll("fra-2")
		first.interceptCalls(peerpb.Coordinator_ConfirmCatalog_FullMethodName, func(context.Context) { c.unixNano.Add(int64(3 * traffic.EpochDuration)) })
		testkit.WaitUntil(t, func() error {
			err := first.correctDate("fra-2", "since", (firstEpoch + 1).Start())
			if err == nil {
				t.Fatal("the correction has succeeded, expected an expired announcement")
			} else if !strings.Contains(err.Error(), "has expired") {
				return fmt.Errorf("the correction gives %w, expected an expired announcement", err)
			}
			return nil
		})
		answer := must(first.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch + 1), Region: "fra", Dimension: traffic.DstPort}))
		if answer.Coverage.ExpectedCount != 1 {
			t.Errorf("the coverage is %+v, expected only fra-1", answer.Coverage)
		}
	})
}

// The second shard cannot tell whether it was cut off between an announcement and its correction.
func TestShardWithoutTheFirstMarksAnnouncedEpochsUntilTheAnnouncementExpires(t *testing.T) {
	for name, hasExpired := range map[string]bool{"pending": false, "expired": true} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			c := startCluster(t, time.Hour, 1, 1)
			first, second := c.nodes[0], c.nodes[1]
			first.enroll("fra-1", "ams-1")
			c.endEpoch(firstEpoch+2, 6*time.Second)
			first.enroll("fra-2")
			testkit.WaitUntil(t, func() error { return first.correctDate("fra-2", "since", (firstEpoch + 1).Start()) })
			refreshedEpoch := firstEpoch + 2
			if hasExpired {
				refreshedEpoch += 3
				c.endEpoch(refreshedEpoch, 6*time.Second)
				time.Sleep(traffic.EpochDuration) // The first shard ends the announcement.
			}
			second.expectUnconfirmed(refreshedEpoch, false)
			first.stop()
			second.expectUnconfirmed(firstEpoch, false)
			second.expectUnconfirmed(firstEpoch+1, !hasExpired)
		})
	}
}

// The corrected epochs belong to the shard that the edge's region has left.
func TestCorrectionNeedsTheEarlierShardOfAMovedRegion(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		node := c.nodes[0]
		node.enroll("ams-1", "fra-1")
		c.endEpoch(firstEpoch, midEpoch)
		node.moveRegion("fra", 0, firstEpoch+2)
		c.endEpoch(firstEpoch+3, midEpoch)
		c.nodes[1].stop()
		if err := node.correctDate("fra-1", "since", (firstEpoch - 1).Start()); err == nil {
			t.Error("the correction succeeds without shard 1, expected an error")
		}
		c.nodes[1].start()
		c.waitUntilReady()
		testkit.WaitUntil(t, func() error { return node.correctDate("fra-1", "since", (firstEpoch - 1).Start()) })
	})
}

// sealMissing returns the summary of an epoch within which the edge has started.
func (e *testEdge) sealMissing(epoch traffic.Epoch) []byte {
	measurement := meter.Measurement{Epoch: epoch}
	measurement.Missing = traffic.ReasonStartedMidEpoch
	return summary.Seal(summary.Options{Edge: e.EdgeID}, measurement, rand.New(rand.NewPCG(1, 1)))
}

func TestSummaryBeforeTheFirstEpochWaitsForACorrection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		stream, encoded := edge.connect(0), edge.seal(firstEpoch-1, 7)
		stream.backfill(encoded, ingestpb.Acknowledgement_OUTCOME_RETRY)
		stream.backfill(edge.seal(firstEpoch-400, 7), expired)
		testkit.RequireNoError(t, c.nodes[0].correctDate("fra-1", "since", (firstEpoch-1).Start()))
		stream.backfill(encoded, accepted)
		c.expectCount(firstEpoch-1, 7)
	})
}

// The second shard copies the changes after four epochs, in which the old fra-2 has still reported.
// fra-1 has not, and so ends at its removal.
func TestRemovalsThatAShardCopiesLate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edges := first.enroll("ams-1", "fra-1", "fra-2")
		c.waitForRoster(3)
		c.endEpoch(firstEpoch-1, midEpoch)
		second.stop()
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1", "fra-2"}))
		replacement := first.enroll("fra-2")[0]
		c.endEpoch(firstEpoch+4, midEpoch)
		edges[0].connect(0).backfill(edges[0].seal(firstEpoch+3, 1), accepted)
		first.stop()
		second.start()
		edges[2].connect(1).backfill(edges[2].seal(firstEpoch+3, 10), accepted)
		first.start()
		c.waitUntilReady()
		c.waitForRoster(2)

		noSummary := traffic.ReasonNoSummary
		c.expectCount(firstEpoch+3, 11, newGap("fra-2", noSummary))
		replacement.connect(1).backfill(replacement.seal(firstEpoch+3, 100), accepted)
		c.expectCount(firstEpoch+3, 111)
	})
}

// A coordinator asks only the shards that have an edge of the scope in its own catalog.
func TestEveryShardCountsTheSummariesThatHaveDelayedARemoval(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, epoch := acceptSummaryAfterRemoval(t)
		c.nodes[0].start()
		c.waitUntilReady()
		c.waitForRoster(1)
		c.waitForTotals(epoch, 11, 10)
	})
}

func TestRemovedEdgeIsMissingUntilItsShardReturns(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, epoch := acceptSummaryAfterRemoval(t)
		c.nodes[1].stop()
		c.nodes[0].start()
		var answer *query.Answer
		testkit.WaitUntil(t, func() (err error) {
			answer, err = c.nodes[0].queryPort(epoch)
			return err
		})
		if missing := answer.Coverage.Missing; !answer.Partial || answer.Total != 1 || len(missing) != 1 || missing[0].Edge != "fra-1" {
			t.Errorf("the answer has the total %g and the gaps %+v, expected 1 and fra-1", answer.Total, missing)
		}
	})
}

// acceptSummaryAfterRemoval returns a cluster whose first shard is stopped, and has 1 packet in epoch.
// The second shard has 10, from an edge whose earlier removal it has not copied.
func acceptSummaryAfterRemoval(t *testing.T) (c *testCluster, epoch traffic.Epoch) {
	c = startCluster(t, time.Hour, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	edges := first.enroll("ams-1", "fra-1")
	c.waitForRoster(2)
	c.endEpoch(firstEpoch-1, midEpoch)
	second.stop()
	testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1"}))
	epoch = firstEpoch + 3
	c.endEpoch(epoch+1, midEpoch)
	edges[0].connect(0).backfill(edges[0].seal(epoch, 1), accepted)
	first.stop()
	second.start()
	edges[1].connect(1).backfill(edges[1].seal(epoch, 10), accepted)
	return c, epoch
}

// The second shard stores the leave, and then a later summary, before it reaches the first.
func TestEveryShardCountsTheSummaryThatHasDelayedALeave(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edges := first.enroll("ams-1", "fra-1")
		c.waitForRoster(2)
		epoch := firstEpoch + 1
		c.endEpoch(epoch+1, midEpoch)
		edges[0].connect(0).backfill(edges[0].seal(epoch, 1), accepted)
		edges[1].connect(1).backfill(edges[1].seal(firstEpoch, 5), accepted)
		first.stop()
		testkit.RequireNoError(t, edges[1].tryLeave(second, firstEpoch))
		edges[1].connect(1).backfill(edges[1].seal(epoch, 10), accepted)
		first.start()
		c.waitUntilReady()
		c.waitForRoster(1)
		c.waitForTotals(epoch, 11, 10)
	})
}

// waitForTotals waits until every node has complete totals of the fleet and of the region fra, for epoch and for its range.
func (c *testCluster) waitForTotals(epoch traffic.Epoch, fleetTotal, regionTotal float64) {
	t := c.t
	for expected, request := range map[float64]query.Request{fleetTotal: {}, regionTotal: {Region: "fra"}} {
		request.Dimension, request.Keys = traffic.DstPort, []string{"443"}
		inRange := request
		request.Epoch, inRange.Start, inRange.End = &epoch, epoch.Start(), epoch.End()
		for _, node := range c.nodes {
			for _, request := range []query.Request{request, inRange} {
				testkit.WaitUntil(t, func() error {
					answer, err := node.client.Query(t.Context(), request)
					if err == nil && (answer.Partial || answer.Total != expected) {
						err = fmt.Errorf("%s has the total %g and partial %t, expected a complete %g", node.config.Name, answer.Total, answer.Partial, expected)
					}
					return err
				})
			}
		}
	}
}

// The third member has the only right clock, or had a wrong one when it stopped.
func TestTwoWrongClocksDateNoEnrollmentLateAndNoRemovalEarly(t *testing.T) {
	for name, skews := range map[string][]time.Duration{"enrollment": {time.Hour, 0, time.Hour}, "removal": {-time.Hour, -time.Hour, 0}} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			c := startCluster(t, 0, 3)
			node := c.nodes[0]
			edge := node.enroll("fra-1", "fra-2")[0]
			c.endEpoch(firstEpoch, midEpoch)
			edge.connect(0).submit(edge.seal(firstEpoch, 1), accepted)
			c.endEpoch(firstEpoch+2, midEpoch)
			c.setSkews(skews...)
			c.nodes[2].stop()
			c.findLeader(0)
			c.waitUntilReady()
			expected := []query.Gap{newGap("fra-1", traffic.ReasonNoSummary), newGap("fra-2", traffic.ReasonNoSummary)}
			checkedEpoch := firstEpoch + 3
			if name == "removal" {
				testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
			} else {
				node.enroll("fra-3")
				expected, checkedEpoch = append(expected, newGap("fra-3", traffic.ReasonNoSummary)), firstEpoch+4
			}
			c.unixNano.Store((firstEpoch + 5).End().UnixNano())
			c.setSkews(0, 0, 0)
			c.expectCount(checkedEpoch, 0, expected...)
		})
	}
}

// The cluster's clock is unrelated to that of the machine.
func TestAgeCountsBackFromTheShardClockOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		node.enroll("fra-1", "fra-2")
		correct := func(parameter, age string) error {
			return node.client.CorrectDates(t.Context(), []string{"fra-2"}, url.Values{parameter: {age}})
		}
		c.endEpoch(firstEpoch+3, 9*time.Second)
		testkit.RequireNoError(t, correct("since", "30s"))
		c.endEpoch(firstEpoch+5, 9*time.Second)
		if err := correct("since", "30s"); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("the same age gives %v two epochs later, expected a conflict", err)
		}
		testkit.RequireNoError(t, correct("as_of", "20s"))
		both := []query.Gap{newGap("fra-1", traffic.ReasonNoSummary), newGap("fra-2", traffic.ReasonNoSummary)}
		for offset, missingCount := range []int{1, 2, 2, 2, 2, 1} {
			c.expectCount(firstEpoch+traffic.Epoch(offset), 0, both[:missingCount]...)
		}
	})
}

// expectUnconfirmed queries region ams, and repeats that only if expected is false, since a slow refresh also leaves the roster unconfirmed.
func (n *testNode) expectUnconfirmed(epoch traffic.Epoch, expected bool) {
	t := n.cluster.t
	t.Helper()
	testkit.WaitUntil(t, func() error {
		answer, err := n.client.Query(t.Context(), query.Request{Epoch: &epoch, Dimension: traffic.DstPort, Region: "ams"})
		if err == nil && answer.Coverage.IsRosterUnconfirmed != expected {
			if err = fmt.Errorf("epoch %d has the coverage %+v, expected an unconfirmed roster: %t", epoch, answer.Coverage, expected); expected {
				t.Fatal(err)
			}
		}
		return err
	})
}

func TestShardWithoutTheFirstMarksTheEpochsAfterARecentRemoval(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("fra-1", "ams-1", "ams-2")
		c.endEpoch(firstEpoch-1, midEpoch)
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-2"}))
		c.endEpoch(firstEpoch+2, 6*time.Second)
		second.expectUnconfirmed(firstEpoch+1, false)
		first.stop()
		c.endEpoch(firstEpoch+4, 6*time.Second)
		second.expectUnconfirmed(firstEpoch, false)
		second.expectUnconfirmed(firstEpoch+1, true)
	})
}

func TestBackdatedEnrollmentOutlastsTheRefreshOfAnUnreachableShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("fra-1", "ams-1", "ams-2")
		c.endEpoch(firstEpoch-1, midEpoch)
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-2"}))
		c.endEpoch(firstEpoch+2, 6*time.Second)
		second.expectUnconfirmed(firstEpoch+1, false)
		second.stop()
		start := time.Now()
		first.enroll("ams-2")
		if duration := time.Since(start); duration < traffic.EpochDuration {
			t.Errorf("the enrollment returned after %s, while the other shard could still rely on its refresh", duration)
		}
	})
}

func TestRefreshUnderAClockThatWasAheadConfirmsNoEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("fra-1", "ams-1")
		c.endEpoch(firstEpoch, midEpoch)
		second.skew.Store(int64(time.Hour))
		second.expectUnconfirmed(firstEpoch+100, false)
		first.stop()
		second.skew.Store(0)
		c.endEpoch(firstEpoch+3, midEpoch)
		second.expectUnconfirmed(firstEpoch+3, true)
	})
}

func TestOperatorCorrectsTheEarlierEdgeOfAName(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		other := node.enroll("fra-1", "fra-2")[0]
		c.endEpoch(firstEpoch, midEpoch)
		other.connect(0).submit(other.seal(firstEpoch, 1), accepted)
		testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
		replacement := node.enroll("fra-2")[0]
		c.endEpoch(firstEpoch+2, midEpoch)
		replacement.connect(0).submit(replacement.seal(firstEpoch+2, 10), accepted)
		if err := node.correctDate("fra-2", "as_of", firstEpoch.Start()); !errors.Is(err, errortype.ErrConflict) || !strings.Contains(err.Error(), `"fra-2#2"`) {
			t.Errorf("the name alone gives %v, expected a conflict that names the earlier edge", err)
		}
		for name, expected := range map[string]error{"fra-2#1": query.ErrNotFound, "fra-2#": query.ErrNotFound, "fra-2#2": nil} {
			if err := node.correctDate(name, "as_of", firstEpoch.Start()); !errors.Is(err, expected) {
				t.Errorf("%s gives %v, expected %v", name, err, expected)
			}
		}
		c.expectCount(firstEpoch, 1)
		c.expectCount(firstEpoch+2, 10, newGap("fra-1", traffic.ReasonNoSummary))
	})
}

func TestUpdateAppliesFromTheNextEpochAfterSeveralMoves(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		c.endEpoch(firstEpoch-1, midEpoch)
		for index := range 6 {
			node.moveRegion("fra", 1-index%2, firstEpoch+1+traffic.Epoch(index))
		}
		update := []api.EdgeUpdate{{Name: "fra-1", Directions: traffic.IngressOnly}}
		if _, err := node.client.UpdateEdges(t.Context(), update); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("an update six epochs before the last move gives %v, expected a conflict", err)
		}
		c.endEpoch(firstEpoch+4, midEpoch)
		if actual := must(node.client.UpdateEdges(t.Context(), update))[0].FirstEpoch; actual != firstEpoch+6 {
			t.Errorf("the update applies from epoch %d, expected %d", actual, firstEpoch+6)
		}
	})
}

// History never records the epochs that precede the cluster by over a day.
func TestStartBeforeHistoryCanBeCorrected(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Minute, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		for epoch := firstEpoch; epoch <= firstEpoch+9; epoch++ {
			c.endEpoch(epoch, midEpoch)
			edge.connect(0).submit(edge.seal(epoch, 1), accepted)
		}
		testkit.WaitUntil(t, func() error {
			if cutoff := traffic.Epoch(node.readMetric("sketchmon_coordinator_cutoff_epoch")); cutoff <= firstEpoch {
				return fmt.Errorf("the cutoff is %d, expected one after the first epoch", cutoff)
			}
			return nil
		})
		testkit.RequireNoError(t, node.correctDate("fra-1", "since", firstEpoch.Start().Add(-48*time.Hour)))
		if err := node.correctDate("fra-1", "since", (firstEpoch + 1).Start()); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("a time after the first summary gives %v, expected a conflict", err)
		}
		testkit.RequireNoError(t, node.correctDate("fra-1", "since", firstEpoch.Start()))
	})
}

func TestRepeatedEndDoesNotEraseTheNextEdgeOfTheName(t *testing.T) {
	for name, endEpoch := range map[string]traffic.Epoch{"ended": firstEpoch + 1, "erased": firstEpoch - 5} {
		runSubtestInVirtualTime(t, name, func(t *testing.T) {
			c := startCluster(t, time.Hour, 1)
			node := c.nodes[0]
			node.enroll("fra-1", "fra-2")
			c.endEpoch(firstEpoch+1, midEpoch)
			testkit.RequireNoError(t, node.correctDate("fra-2", "as_of", endEpoch.Start()))
			node.enroll("fra-2")
			if err := node.correctDate("fra-2", "as_of", endEpoch.Start()); !errors.Is(err, errortype.ErrConflict) || !strings.Contains(err.Error(), `"fra-2#3"`) {
				t.Fatalf("the repeated call gives %v, expected a conflict that names the newest edge", err)
			}
			c.endEpoch(firstEpoch+3, midEpoch)
			c.expectCount(firstEpoch+3, 0, newGap("fra-1", traffic.ReasonNoSummary), newGap("fra-2", traffic.ReasonNoSummary))
			for _, name := range []string{"fra-2#3", "fra-2"} {
				testkit.RequireNoError(t, node.correctDate(name, "as_of", endEpoch.Start()))
			}
			c.expectCount(firstEpoch+3, 0, newGap("fra-1", traffic.ReasonNoSummary))
		})
	}
}
