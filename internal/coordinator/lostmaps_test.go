package coordinator_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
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

// repeatCustomerMap is setCustomerMap for a lost map that had applied from epoch.
func (e *testEdge) repeatCustomerMap(rows string, epoch traffic.Epoch) {
	options := api.CustomerMapOptions{Since: epoch.Start(), IsConfirmed: true}
	described := must(e.cluster.nodes[0].client.ChangeCustomers(e.cluster.t.Context(), []byte(rows), options))
	e.customerMapDigest = must(strconv.ParseUint(described.Digest, 16, 64))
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

// An edge of release 2b44958 returns to the backup's map, and its epochs were complete with that map's customers.
func TestRepeatedMapCoversTheEpochsUntilItsRepetition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
		c.activate()
		edge.waitForConfiguration(0, (*ingestpb.Configuration).GetIsUnconfirmed)
		edge.connect(0).submit(edge.seal(epoch, 1), retry)
		edge.repeatCustomerMap(lostMapRows, epoch)
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		edge.waitForConfiguration(0, func(configuration *ingestpb.Configuration) bool { return !configuration.GetIsUnconfirmed() })
		edge.connect(0).submitUntil(edge.seal(epoch, 1), accepted)
		edge.connect(0).submitUntil(reverted.seal(epoch+1, 1), accepted)
		c.expectCompleteCount(newCustomerRequest(""), epoch, 1)
		request := newCustomerRequest("")
		request.Epoch = new(epoch + 1)
		if answer := must(node.client.Query(t.Context(), request)); !answer.Partial {
			t.Errorf("the answer is %+v, expected a partial one for a summary under the backup's map", answer)
		}
	})
}

// No summary dates the repeated map, and the epochs before it were complete under the backup's.
func TestRepeatedMapWithoutASummaryMarksTheEpochsSinceTheBackup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
		c.activate()
		repeatedEpoch := edge.setCustomerMap(lostMapRows)
		must(node.client.ConfirmRosterWithOptions(t.Context(), somethingLost))
		c.endEpoch(repeatedEpoch, midEpoch)
		edge.connect(0).submitUntil(edge.seal(repeatedEpoch, 1), accepted)
		edge.connect(0).submitUntil(reverted.seal(lostEpoch, 1), accepted)
		laterEpoch := edge.setCustomerMap(backupMapRows)
		c.endEpoch(laterEpoch, midEpoch)
		edge.connect(0).submitUntil(edge.seal(laterEpoch, 1), accepted)

		for _, epoch := range []traffic.Epoch{backupEpoch, repeatedEpoch, laterEpoch} {
			c.expectCompleteCount(newCustomerRequest(""), epoch, 1)
		}
		request := newCustomerRequest("")
		request.Epoch = &lostEpoch
		if answer := must(node.client.Query(t.Context(), request)); !answer.Partial || !answer.Coverage.IsRosterUnconfirmed {
			t.Errorf("the answer is %+v, expected roster_unconfirmed for a count under the backup's map", answer)
		}
	})
}

// The second shard had copied the correction, and its refusal to take part in a move counted as a failure.
func TestCorrectionSucceedsWhileEveryShardIsRestored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("fra-1", "ams-1")
		c.waitForRoster(2)
		restoreFirst, restoreSecond := first.takeBackup(), second.takeBackup()
		c.endEpoch(firstEpoch+3, midEpoch)
		second.stop()
		restoreFirst()
		restoreSecond()
		c.activate()
		// The first shard may have yet to notice that the second is back.
		testkit.WaitUntil(t, func() error { return first.correctDate("ams-1", "as_of", (firstEpoch + 1).Start()) })
	})
}

func TestEachRepeatedMapCoversItsOwnEpochs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const lastMapRows = lostMapRows + "198.51.100.0/24,C\n"
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		c.endEpoch(edge.setCustomerMap(backupMapRows), midEpoch)
		restore := node.takeBackup()
		var epochs []traffic.Epoch
		var summaries [][]byte
		for _, rows := range []string{lostMapRows, lastMapRows} {
			epoch := edge.setCustomerMap(rows)
			c.endEpoch(epoch, midEpoch)
			epochs, summaries = append(epochs, epoch), append(summaries, edge.seal(epoch, 1))
		}
		restore()
		c.activate()
		edge.repeatCustomerMap(lostMapRows, epochs[0])
		edge.repeatCustomerMap(lastMapRows, epochs[0]+1) // A wrong date, which the next call corrects.
		edge.repeatCustomerMap(lastMapRows, epochs[1])
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		for index, epoch := range epochs {
			edge.connect(0).submitUntil(summaries[index], accepted)
			c.expectCompleteCount(newCustomerRequest(""), epoch, 1)
		}
	})
}
