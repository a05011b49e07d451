package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// expectObjection checks that a confirmation fails with a conflict whose message has expected.
func (n *testNode) expectObjection(expected string) {
	t := n.cluster.t
	t.Helper()
	if _, err := n.client.ConfirmRoster(t.Context(), false); !errors.Is(err, errortype.ErrConflict) || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the confirmation returned %v, expected a conflict with %q", err, expected)
	}
}

// operator-5: a confirmation passed before the lost edge had dialed, and then hid that edge.
func TestConfirmationWaitsUntilEveryEdgeCanHaveDialed(t *testing.T) {
	c := startCluster(t, 0, 1)
	node := c.nodes[0]
	node.enroll("fra-1")
	restore := node.takeBackup()
	lost := node.enroll("fra-2")[0]
	restore()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := node.client.ConfirmRoster(ctx, false); err == nil {
		t.Fatal("the confirmation has not waited")
	}
	if _, err := lost.tryStream(node); err == nil {
		t.Fatal("the lost edge opened a stream")
	}
	node.expectObjection("edge_id 2")
	must(node.client.ConfirmRoster(t.Context(), true))
	if ids := must(node.client.Status(t.Context())).UnknownEdgeIDs; !slices.Contains(ids, lost.EdgeID) {
		t.Errorf("after the confirmation, the status has the unknown edges %v, expected %d", ids, lost.EdgeID)
	}
}

// testoperator-3: the other shard has recovered a removal and a new edge of that name, and the removal is repeated.
func TestConfirmationObjectsToTheRemovalOfARecoveredEdge(t *testing.T) {
	c := startCluster(t, 0, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	first.enroll("fra-1")
	c.endEpoch(firstEpoch, midEpoch)
	restore := first.takeBackup()
	testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1"}))
	replacement := first.enroll("fra-1")[0]
	c.endEpoch(firstEpoch+1, midEpoch)
	restore()
	testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1"}))
	if _, err := replacement.tryStream(first); err == nil {
		t.Fatal("the removed edge opened a stream")
	}
	first.expectObjection(fmt.Sprint("edge_id ", replacement.EdgeID))

	// K1: only the shard that is down may know of a move.
	second.stop()
	testkit.WaitUntil(t, func() error {
		if _, err := first.client.ConfirmRoster(t.Context(), false); !strings.Contains(fmt.Sprint(err), "shard 1 is unreachable") {
			return fmt.Errorf("the confirmation returned %w, expected an unreachable shard", err)
		}
		return nil
	})
}

// restoreBeforeAddedShard returns a cluster whose first shard has lost the addition of a second, which is down.
func restoreBeforeAddedShard(t *testing.T) *testCluster {
	c := startCluster(t, 0, 1)
	c.nodes[0].enroll("fra-1")
	restore := c.nodes[0].takeBackup()
	c.startNodes(must(provision.AddShard(c.directory, describeShard(t, 1, 3))))
	for _, node := range c.nodes[1:] {
		node.stop()
	}
	restore()
	return c
}

// testtools-4: the last node's client has the file that provision.AddShard wrote.
func TestConfirmationObjectsToAnAddedShardThatIsDown(t *testing.T) {
	c := restoreBeforeAddedShard(t)
	c.endEpoch(firstEpoch+3, midEpoch)
	config := c.nodes[len(c.nodes)-1].client.Config()
	config.URLs = c.nodes[0].client.Config().URLs
	c.nodes[0].client.Close()
	c.nodes[0].client = must(client.New(config))
	c.nodes[0].expectObjection("shard_count 2")
	must(c.nodes[0].client.ConfirmRoster(t.Context(), true))
}

// testtools-4, with a client file from before the shard was added.
func TestKnownBugOutdatedClientFileMissesAnAddedShardThatIsDown(t *testing.T) {
	c := restoreBeforeAddedShard(t)
	c.endEpoch(firstEpoch+3, midEpoch)
	if _, err := c.nodes[0].client.ConfirmRoster(t.Context(), false); err != nil {
		t.Errorf("the confirmation returned %v; if it names the shard, the bug is gone", err)
	}
}

// testtools-4
func TestConfirmationObjectsToAnAddedShardWithoutALeader(t *testing.T) {
	c := restoreBeforeAddedShard(t)
	first := c.nodes[0]
	c.nodes[1].start()
	testkit.WaitUntil(t, func() error {
		// The routine polls follow the clock.
		c.unixNano.Add(int64(time.Second))
		if status := must(first.client.Status(t.Context())); status.Shards[0].IsStarting || !slices.Equal(status.UnknownShards, []int{1}) {
			return fmt.Errorf("the status is %+v, expected a started first shard and the unknown shard 1", status)
		}
		return nil
	})
	first.expectObjection("shard 1 is not in the backup")
}

func TestStatusShowsAShardThatCannotCopyTheCatalog(t *testing.T) {
	c := startCluster(t, 0, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	second.stop()
	second.config.AddressOverrides = map[string]string{first.config.Peer.Address(): describeShard(t, 2, 1)[0].Peer.Address()}
	second.start()
	testkit.WaitUntil(t, func() error {
		c.unixNano.Add(int64(time.Second))
		if shards := must(first.client.Status(t.Context())).Shards; shards[1].CatalogError == "" || shards[0].CatalogError != "" {
			return fmt.Errorf("the shards are %+v, expected a catalog_error on the second", shards)
		}
		return nil
	})
}

// K45 and testoperator-9. The restore loses a removal, a revocation and a token.
func TestSoleShardTakesNoSummaryAndNoJoinBeforeTheConfirmation(t *testing.T) {
	c := startCluster(t, 0, 1)
	node := c.nodes[0]
	edges := node.enroll("fra-1", "fra-2")
	revoked := node.createJoinToken("fra", 5)
	restore := node.takeBackup()
	lost := node.createJoinToken("ams", 5)
	restore()
	c.endEpoch(firstEpoch, midEpoch)
	// An earlier release took itself for the only shard after 3 s.
	for stream, start := edges[1].connect(0), time.Now(); time.Since(start) < 4*time.Second; time.Sleep(500 * time.Millisecond) {
		stream.submit(edges[1].seal(firstEpoch, 100), retry)
	}
	for name, token := range map[string]credential.JoinToken{"fra-3": revoked, "ams-1": lost} {
		if _, err := node.tryJoin(token, name, firstEpoch+1); err == nil {
			t.Errorf("%s has joined", name)
		}
	}
	node.expectObjection(`"ams-1"`)
	testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
	must(node.client.RevokeJoinToken(t.Context(), "fra", true))
	must(node.client.ConfirmRoster(t.Context(), true))
	edges[0].connect(0).submitUntil(edges[0].seal(firstEpoch, 1), accepted)
	c.expectCount(firstEpoch, 1, newGap("fra-2", traffic.ReasonNoSummary))
	c.waitForRoster(1)
}

// record-11: the repeated enrollment of a host that had joined late began after the backup, and its earlier epochs were complete.
func TestLostJoinIsEnrolledFromItsFirstAttempt(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	node := c.nodes[0]
	edge := node.enroll("fra-1")[0]
	token := node.createJoinToken("fra", 1)
	c.endEpoch(firstEpoch, midEpoch)
	edge.connect(0).submit(edge.seal(firstEpoch, 1), accepted)
	restore := node.takeBackup()
	joined := node.join(token, "fra-2", firstEpoch)
	restore()
	directory := t.TempDir()
	joined.FirstEpoch = firstEpoch
	testkit.RequireNoError(t, joined.Save(client.CredentialPath(directory, "fra-2")))
	must(node.client.Enroll(t.Context(), []api.NewEdge{{Name: "fra-2", Region: "fra"}}, directory))
	must(node.client.ConfirmRoster(t.Context(), true))
	c.expectCount(firstEpoch, 1, newGap("fra-2", traffic.ReasonNoSummary))
}

// testoperator-7: the edges have spooled an epoch under an update and a customer map that the restore loses.
func TestRepeatedChangesCoverTheSpooledEpochs(t *testing.T) {
	c := startCluster(t, time.Hour, 1)
	ctx, node := t.Context(), c.nodes[0]
	edges := node.enroll("fra-1", "fra-2", "ams-1", "lhr-1")
	restore := node.takeBackup()
	applyChanges := func() api.CustomerMap {
		must(node.client.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "fra-2", Region: "ams"}}))
		return must(node.client.SetCustomers(ctx, []byte("0.0.0.0/0,A\n")))
	}
	lostMap := applyChanges()
	epoch := lostMap.FirstEpoch
	c.endEpoch(epoch+1, midEpoch)
	restore()
	for _, edge := range edges {
		edge.customerMapDigest = must(strconv.ParseUint(lostMap.Digest, 16, 64))
		edge.connect(0).submit(edge.seal(epoch, 1), retry)
	}
	repeatedMap := applyChanges()
	must(node.client.ConfirmRoster(ctx, true))
	for _, edge := range edges {
		edge.connect(0).submitUntil(edge.seal(epoch, 1), accepted)
	}
	c.expectCompleteCount(query.Request{Dimension: traffic.Customer, Keys: []string{"A"}}, epoch, 4)
	c.expectCompleteCount(newRegionRequest("lhr"), epoch, 1)
	c.endEpoch(repeatedMap.FirstEpoch, midEpoch)
	for _, region := range []string{"fra", "ams"} {
		for queried, expected := range map[traffic.Epoch]bool{epoch: true, repeatedMap.FirstEpoch: false} {
			request := newRegionRequest(region)
			request.Epoch = &queried
			if actual := must(node.client.Query(ctx, request)).Coverage.IsRosterUnconfirmed; actual != expected {
				t.Errorf("region %s has roster_unconfirmed %t in epoch %d, expected %t", region, actual, queried, expected)
			}
		}
	}
}

// testrecovery-1: one member of the second shard ran, and could hand over none of the lost changes.
func TestConfirmationObjectsToAShardWithoutQuorum(t *testing.T) {
	c := startCluster(t, 0, 1, 3)
	first := c.nodes[0]
	restore := first.takeBackup()
	first.enroll("fra-1")
	for _, node := range c.nodes {
		node.stop()
	}
	restore()
	c.nodes[1].start()
	testkit.WaitUntil(t, func() error {
		c.unixNano.Add(int64(time.Second))
		if shard := must(first.client.Status(t.Context())).Shards[1]; shard.IsStarting {
			return fmt.Errorf("shard 1 is %+v, expected a member that has run for 30 s", shard)
		}
		// The shard is unreachable until a poll has succeeded, and whenever one times out.
		_, err := first.client.ConfirmRoster(t.Context(), false)
		if !errors.Is(err, errortype.ErrConflict) {
			t.Fatalf("the confirmation returned %v, expected a conflict", err)
		} else if !strings.Contains(err.Error(), "shard 1 has no leader") {
			return err
		}
		return nil
	})
}

// testrecovery-2: the map was dated from the first shard's backup, over an epoch that the second shard's later backup has.
func TestRepeatedMapRetainsTheEpochsOfALaterBackup(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	ctx, first, second := t.Context(), c.nodes[0], c.nodes[1]
	edges := first.enroll("fra-1", "ams-1")
	setMap := func(rows string) traffic.Epoch {
		described := must(first.client.SetCustomers(ctx, []byte(rows)))
		for _, edge := range edges {
			edge.customerMapDigest = must(strconv.ParseUint(described.Digest, 16, 64))
		}
		return described.FirstEpoch
	}
	storedEpoch := setMap("0.0.0.0/0,A\n")
	restoreFirst := first.takeBackup()
	c.endEpoch(storedEpoch, midEpoch)
	edges[1].connect(1).submit(edges[1].seal(storedEpoch, 1), accepted)
	restoreSecond := second.takeBackup()
	const lostRows = "0.0.0.0/0,A\n192.0.2.0/24,B\n"
	spooledEpoch := setMap(lostRows)
	c.endEpoch(spooledEpoch+1, midEpoch)
	second.stop()
	restoreFirst()
	restoreSecond()
	edges[0].connect(0).submit(edges[0].seal(spooledEpoch, 1), retry)
	setMap(lostRows)
	must(first.client.ConfirmRoster(ctx, true))
	edges[0].connect(0).submitUntil(edges[0].seal(spooledEpoch, 1), accepted)
	request := query.Request{Dimension: traffic.Customer, Keys: []string{"A"}, Region: "fra"}
	c.expectCompleteCount(request, spooledEpoch, 1)
	request.Region = "ams"
	c.expectCompleteCount(request, storedEpoch, 1)
}

// testrecovery-4: a merge dropped the lost rotation of an edge that had changed since the restore.
func TestMergeRepeatsTheRotationOfAChangedEdge(t *testing.T) {
	c := startCluster(t, 0, 1, 1)
	ctx, first, second := t.Context(), c.nodes[0], c.nodes[1]
	edges := first.enroll("fra-1", "fra-2")
	restore := first.takeBackup()
	rotateToken := func(name, token string) {
		must(first.client.UpdateEdges(ctx, []api.EdgeUpdate{{Name: name, TokenHash: pki.HashToken(token)}}))
	}
	rotateToken("fra-1", "lost-1")
	rotateToken("fra-2", "lost-2")
	first.enroll("fra-3")
	must(second.client.Roster(ctx)) // copies the catalog
	second.stop()
	restore()
	must(first.client.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "fra-1", PeakPacketRate: 2000}}))
	rotateToken("fra-2", "later-2")
	second.start()
	c.waitForRoster(3)
	if _, err := edges[0].tryStream(first); err == nil {
		t.Error("fra-1 opened a stream with its revoked token")
	}
	for index, token := range []string{"lost-1", "later-2"} {
		edges[index].Token = token
		if _, err := edges[index].tryStream(first); err != nil {
			t.Errorf("the token %s is refused: %v", token, err)
		}
	}
	if actual := must(first.client.Roster(ctx))[0].PeakPacketRate; actual != 2000 {
		t.Errorf("fra-1 has the peak packet rate %g, expected 2000", actual)
	}
}

// A merge dropped the lost peak rate of an edge that had changed in any way since the restore.
func TestMergeRepeatsThePeakRateOfAChangedEdge(t *testing.T) {
	c := startCluster(t, 0, 1, 1)
	ctx, first, second := t.Context(), c.nodes[0], c.nodes[1]
	first.enroll("fra-1", "fra-2", "fra-3")
	updateEdges := func(updates ...api.EdgeUpdate) { must(first.client.UpdateEdges(ctx, updates)) }
	updateEdges(api.EdgeUpdate{Name: "fra-3", PeakPacketRate: 100})
	updateEdges(api.EdgeUpdate{Name: "fra-3", PeakPacketRate: 200})
	restore := first.takeBackup()
	updateEdges(api.EdgeUpdate{Name: "fra-1", PeakPacketRate: 1000}, api.EdgeUpdate{Name: "fra-2", PeakPacketRate: 1000}, api.EdgeUpdate{Name: "fra-3", PeakPacketRate: 1000})
	must(second.client.Roster(ctx)) // copies the catalog
	second.stop()
	restore()
	updateEdges(api.EdgeUpdate{Name: "fra-1", TokenHash: pki.HashToken("later")}, api.EdgeUpdate{Name: "fra-2", PeakPacketRate: 2000}, api.EdgeUpdate{Name: "fra-3", PeakPacketRate: 100})
	c.mergeAndConfirm(second)
	roster := must(first.client.Roster(ctx))
	for index, expected := range []float64{1000, 2000, 100} {
		if actual := roster[index].PeakPacketRate; actual != expected {
			t.Errorf("%s has the peak packet rate %g, expected %g", roster[index].Name, actual, expected)
		}
	}
}
