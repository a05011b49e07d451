package coordinator_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// Each map gives ID 1, under which a testEdge counts, to customer A.
	backupMapRows = "0.0.0.0/0,A\n"
	lostMapRows   = "0.0.0.0/0,A\n192.0.2.0/24,B\n"
)

func newCustomerRequest(region string) query.Request {
	return query.Request{Dimension: traffic.Customer, Keys: []string{"A"}, Region: region}
}

// setCustomerMap makes edge count under the map of rows, and returns its first epoch.
func (e *testEdge) setCustomerMap(rows string) traffic.Epoch {
	described := must(e.cluster.nodes[0].client.SetCustomers(e.cluster.t.Context(), []byte(rows)))
	e.customerMapDigest = must(strconv.ParseUint(described.Digest, 16, 64))
	return described.FirstEpoch
}

// waitForConfiguration waits until the leader of shard sends a configuration that satisfies isExpected.
func (e *testEdge) waitForConfiguration(shard int, isExpected func(*ingestpb.Configuration) bool) {
	e.cluster.t.Helper()
	testkit.WaitUntil(e.cluster.t, func() error {
		stream := e.connect(shard)
		defer func() { _ = stream.CloseSend() }()
		if configuration := stream.firstMessage.GetConfiguration(); !isExpected(configuration) {
			return fmt.Errorf("shard %d sends the configuration %v", shard, configuration)
		}
		return nil
	})
}

// testtools-3. An edge of release 2b44958 returns to the backup's map, and its epochs were complete with that map's customers.
func TestRepeatedMapCoversTheEpochsUntilItsRepetition(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	node := c.nodes[0]
	edge := node.enroll("fra-1")[0]
	edge.setCustomerMap(backupMapRows)
	reverted := *edge
	c.endEpoch(firstEpoch+1, midEpoch)
	restore := node.takeBackup()
	epoch := edge.setCustomerMap(lostMapRows)
	c.endEpoch(epoch+1, midEpoch)
	restore()
	edge.waitForConfiguration(0, (*ingestpb.Configuration).GetIsUnconfirmed)
	edge.connect(0).submit(edge.seal(epoch, 1), retry)
	edge.setCustomerMap(lostMapRows)
	must(node.client.ConfirmRoster(t.Context(), true))
	edge.waitForConfiguration(0, func(configuration *ingestpb.Configuration) bool { return !configuration.GetIsUnconfirmed() })
	edge.connect(0).submitUntil(edge.seal(epoch, 1), accepted)
	edge.connect(0).submitUntil(reverted.seal(epoch+1, 1), accepted)
	c.expectCompleteCount(newCustomerRequest(""), epoch, 1)
	request := newCustomerRequest("")
	request.Epoch = new(epoch + 1)
	if answer := must(node.client.Query(t.Context(), request)); !answer.Partial {
		t.Errorf("the answer is %+v, expected a partial one for a summary under the backup's map", answer)
	}
}

// testtools-6: only the first shard's own edges dated a repeated map, and only after a restore of every shard.
func TestRepeatedMapIsDatedByTheSummariesOfAnyShard(t *testing.T) {
	for name, isSecondRestored := range map[string]bool{"every shard restored": true, "intact shard without the map": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, time.Hour, 1, 1)
			first, second := c.nodes[0], c.nodes[1]
			edge := first.enroll("fra-1", "ams-1")[1]
			c.waitForRoster(2)
			restoreFirst, restoreSecond := first.takeBackup(), second.takeBackup()
			second.stop()
			epoch := edge.setCustomerMap(lostMapRows)
			c.endEpoch(epoch+2, midEpoch)
			restoreFirst()
			if isSecondRestored {
				restoreSecond()
				edge.connect(1).submit(edge.seal(epoch, 1), retry)
			} else {
				second.start()
				c.waitUntilReady()
				c.expectUnconfirmed(epoch)
				edge.waitForConfiguration(1, (*ingestpb.Configuration).GetIsUnconfirmed)
				edge.connect(1).submitUntil(edge.seal(epoch, 1), accepted)
			}
			edge.setCustomerMap(lostMapRows)
			edge.waitForConfiguration(1, func(configuration *ingestpb.Configuration) bool {
				return configuration.Schemas[0].CustomerMapDigest == edge.customerMapDigest
			})
			must(first.client.ConfirmRoster(t.Context(), true))
			if isSecondRestored {
				edge.connect(1).submitUntil(edge.seal(epoch, 1), accepted)
			}
			c.expectCompleteCount(newCustomerRequest("ams"), epoch, 1)
		})
	}
}

// testtools-3: no summary dates the repeated map, and the epochs before it were complete under the backup's.
func TestRepeatedMapWithoutASummaryMarksTheEpochsSinceTheBackup(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	node := c.nodes[0]
	edge := node.enroll("fra-1")[0]
	backupEpoch := edge.setCustomerMap(backupMapRows)
	reverted := *edge
	c.endEpoch(backupEpoch, midEpoch)
	edge.connect(0).submitUntil(edge.seal(backupEpoch, 1), accepted)
	restore := node.takeBackup()
	lostEpoch := edge.setCustomerMap(lostMapRows)
	c.endEpoch(lostEpoch, midEpoch)
	restore()
	repeatedEpoch := edge.setCustomerMap(lostMapRows)
	must(node.client.ConfirmRoster(t.Context(), true))
	c.endEpoch(repeatedEpoch, midEpoch)
	edge.connect(0).submitUntil(edge.seal(repeatedEpoch, 1), accepted)
	edge.connect(0).submitUntil(reverted.seal(lostEpoch, 1), accepted)
	laterEpoch := edge.setCustomerMap(backupMapRows)
	c.endEpoch(laterEpoch, midEpoch)
	edge.connect(0).submitUntil(edge.seal(laterEpoch, 1), accepted)

	c.expectCount(lostEpoch, 1)
	for _, epoch := range []traffic.Epoch{backupEpoch, repeatedEpoch, laterEpoch} {
		c.expectCompleteCount(newCustomerRequest(""), epoch, 1)
	}
	request := newCustomerRequest("")
	request.Epoch = &lostEpoch
	if answer := must(node.client.Query(t.Context(), request)); !answer.Partial || !answer.Coverage.IsRosterUnconfirmed {
		t.Errorf("the answer is %+v, expected roster_unconfirmed for a count under the backup's map", answer)
	}
}

// The second shard had copied the correction, and its refusal to take part in a move counted as a failure.
func TestCorrectionSucceedsWhileEveryShardIsRestored(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	first.enroll("fra-1", "ams-1")
	c.waitForRoster(2)
	restoreFirst, restoreSecond := first.takeBackup(), second.takeBackup()
	c.endEpoch(firstEpoch+3, midEpoch)
	second.stop()
	restoreFirst()
	restoreSecond()
	// The first shard may have yet to notice that the second is back.
	testkit.WaitUntil(t, func() error { return first.correctDate("ams-1", "as_of", (firstEpoch + 1).Start()) })
}

// testmerge-2 and testagain-1: the second merge took the renumbered map only from the second backup onward, so it named earlier counts wrongly.
func TestSecondMergeRenumbersTheEpochsOfItsBackup(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	edge := first.enroll("fra-1")[0]
	restore := first.takeBackup()
	edge.setCustomerMap("10.0.0.0/8,B\n")
	must(second.client.ExportCustomers(t.Context())) // copies the catalog
	for round := range 3 {
		second.stop()
		restore()
		must(first.client.ConfirmRoster(t.Context(), true))
		switch round {
		case 0:
			c.endEpoch(firstEpoch+1, midEpoch)
			edge.setCustomerMap("11.0.0.0/8,A\n")
			c.endEpoch(firstEpoch+5, midEpoch)
			edge.connect(0).submitUntil(edge.seal(firstEpoch+5, 3), accepted)
		case 1:
			// The third backup has a later map and summary, so that its epochs do not reach back to the first map.
			epoch := edge.setCustomerMap("11.0.0.0/8,A\n12.0.0.0/8,A\n")
			c.endEpoch(epoch+1, midEpoch)
			edge.connect(0).submitUntil(edge.seal(epoch+1, 1), accepted)
		}
		restore = first.takeBackup()
		c.mergeAndConfirm(second)
		c.expectCompleteCount(newCustomerRequest("fra"), firstEpoch+5, 3)
	}
}

// A merge gives the map in force a digest without a stored map if a later one is pending, and edges then counted under none.
func TestEdgesKeepTheMapThatAMergeRenumbersBeforeAPendingOne(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	edge := first.enroll("fra-1")[0]
	restore := first.takeBackup()
	edge.setCustomerMap("10.0.0.0/8,B\n")
	must(second.client.ExportCustomers(t.Context())) // copies the catalog
	second.stop()
	restore()
	must(first.client.ConfirmRoster(t.Context(), true))
	c.endEpoch(firstEpoch+1, midEpoch)
	c.endEpoch(edge.setCustomerMap("11.0.0.0/8,A\n"), midEpoch)
	inForceDigest := edge.customerMapDigest
	edge.setCustomerMap("11.0.0.0/8,A\n12.0.0.0/8,C\n")
	c.mergeAndConfirm(second)
	edge.waitForConfiguration(0, func(configuration *ingestpb.Configuration) bool {
		schemas := configuration.Schemas
		return len(schemas) == 2 && schemas[1].CustomerMapDigest != edge.customerMapDigest && schemas[0].CustomerMapDigest == inForceDigest
	})
}

// This test shows an open bug, testtools-3: the restored catalog gives the edge a map that is no longer the fleet's.
func TestKnownBugCountsBeforeTheLastRepeatedMapStayPartial(t *testing.T) {
	const lastMapRows = lostMapRows + "198.51.100.0/24,C\n"
	for name, isFirstMapRepeated := range map[string]bool{"edge without a configuration": false, "between two repeated maps": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, time.Hour, 1)
			node := c.nodes[0]
			edge := node.enroll("fra-1")[0]
			c.endEpoch(edge.setCustomerMap(backupMapRows), midEpoch)
			restore := node.takeBackup()
			c.endEpoch(edge.setCustomerMap(lostMapRows), midEpoch)
			epoch := edge.setCustomerMap(lastMapRows)
			c.endEpoch(epoch, midEpoch)
			restore()
			edge.waitForConfiguration(0, (*ingestpb.Configuration).GetIsUnconfirmed)
			edge.connect(0).submit(edge.seal(epoch, 1), retry) // This summary dates the last map's repetition.
			if isFirstMapRepeated {
				edge.setCustomerMap(lostMapRows)
				edge.waitForConfiguration(0, func(configuration *ingestpb.Configuration) bool {
					return configuration.Schemas[len(configuration.Schemas)-1].CustomerMapDigest == edge.customerMapDigest
				})
			}
			epoch += 4
			c.endEpoch(epoch, midEpoch)
			stream := edge.connect(0)
			schemas := stream.firstMessage.GetConfiguration().GetSchemas()
			edge.customerMapDigest = schemas[len(schemas)-1].CustomerMapDigest
			encoded := edge.seal(epoch, 1)
			stream.submit(encoded, retry)
			edge.setCustomerMap(lastMapRows)
			must(node.client.ConfirmRoster(t.Context(), true))
			edge.connect(0).submitUntil(encoded, accepted)
			c.expectCount(epoch, 1)
			request := newCustomerRequest("")
			request.Epoch = &epoch
			answer := must(node.client.Query(t.Context(), request))
			if missing := answer.Coverage.Missing; len(missing) != 1 || missing[0].Reason != traffic.ReasonConfigurationMismatch {
				t.Errorf("the answer is %+v; if it is complete under the last map, the bug is gone: make this a regression test", answer)
			}
		})
	}
}
