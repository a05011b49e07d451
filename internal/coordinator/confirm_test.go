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
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// expectObjection checks that a confirmation fails with a conflict whose message has expected.
func (n *testNode) expectObjection(expected string) {
	t := n.cluster.t
	t.Helper()
	if _, err := n.client.ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{}); !errors.Is(err, errortype.ErrConflict) || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the confirmation returned %v, expected a conflict with %q", err, expected)
	}
}

// A confirmation passed before the lost edge had dialed, and then hid that edge.
func TestConfirmationWaitsUntilEveryEdgeCanHaveDialed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		restore := node.takeBackup()
		lost := node.enroll("fra-2")[0]
		restore()
		c.activate()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := node.client.ConfirmRosterWithOptions(ctx, api.ConfirmationOptions{}); err == nil {
			t.Fatal("the confirmation has not waited")
		}
		if _, err := lost.tryStream(node); err == nil {
			t.Fatal("the lost edge opened a stream")
		}
		node.expectObjection("edge_id 2")
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		if ids := must(node.client.Status(t.Context())).UnknownEdgeIDs; !slices.Contains(ids, lost.EdgeID) {
			t.Errorf("after the confirmation, the status has the unknown edges %v, expected %d", ids, lost.EdgeID)
		}
	})
}

// The other shard has recovered a removal and a new edge of that name, and the removal is repeated.
func TestConfirmationObjectsToTheRemovalOfARecoveredEdge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		first.enroll("fra-1")
		c.endEpoch(firstEpoch, midEpoch)
		restore := first.takeBackup()
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1"}))
		replacement := first.enroll("fra-1")[0]
		c.endEpoch(firstEpoch+1, midEpoch)
		restore()
		c.activate()
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"fra-1"}))
		if _, err := replacement.tryStream(first); err == nil {
			t.Fatal("the removed edge opened a stream")
		}
		first.expectObjection(fmt.Sprint("edge_id ", replacement.EdgeID))

		second.stop()
		testkit.WaitUntil(t, func() error {
			if _, err := first.client.ConfirmRosterWithOptions(t.Context(), api.ConfirmationOptions{}); !strings.Contains(fmt.Sprint(err), "shard 1 is unreachable") {
				return fmt.Errorf("the confirmation returned %w, expected an unreachable shard", err)
			}
			return nil
		})
		if _, err := first.client.ConfirmRosterWithOptions(t.Context(), nothingLost); !errors.Is(err, errortype.ErrShardUnconfirmed) {
			t.Errorf("a confirmation that ignores unknown callers returned %v, expected ErrShardUnconfirmed", err)
		}
	})
}

func TestStatusShowsAShardThatCannotCopyTheCatalog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
	})
}

// The restore loses a removal, a revocation and a token.
func TestSoleShardTakesNoSummaryAndNoJoinBeforeTheConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := node.enroll("fra-1", "fra-2")
		revoked := node.createJoinToken("fra", 5)
		restore := node.takeBackup()
		lost := node.createJoinToken("ams", 5)
		restore()
		c.activate()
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
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		edges[0].connect(0).submitUntil(edges[0].seal(firstEpoch, 1), accepted)
		c.expectCount(firstEpoch, 1, newGap("fra-2", traffic.ReasonNoSummary))
		c.waitForRoster(1)
	})
}

// The repeated enrollment of a host that had joined late began after the backup, and its earlier epochs were complete.
func TestLostJoinIsEnrolledFromItsFirstAttempt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		node := c.nodes[0]
		edge := node.enroll("fra-1")[0]
		token := node.createJoinToken("fra", 1)
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 1), accepted)
		restore := node.takeBackup()
		joined := node.join(token, "fra-2", firstEpoch)
		restore()
		c.activate()
		directory := t.TempDir()
		joined.FirstEpoch = firstEpoch
		testkit.RequireNoError(t, joined.Save(client.CredentialPath(directory, "fra-2")))
		must(node.client.Enroll(t.Context(), []api.NewEdge{{Name: "fra-2", Region: "fra"}}, directory))
		must(node.client.ConfirmRosterWithOptions(t.Context(), nothingLost))
		c.expectCount(firstEpoch, 1, newGap("fra-2", traffic.ReasonNoSummary))
	})
}

// The edges have spooled an epoch under an update and a customer map that the restore loses.
func TestRepeatedChangesCoverTheSpooledEpochs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1)
		ctx, node := t.Context(), c.nodes[0]
		edges := node.enroll("fra-1", "fra-2", "ams-1", "lhr-1")
		restore := node.takeBackup()
		update := []api.EdgeUpdate{{Name: "fra-2", Region: "ams"}}
		must(node.client.UpdateEdges(ctx, update))
		epoch := edges[0].setCustomerMap(backupMapRows)
		c.endEpoch(epoch+1, midEpoch)
		restore()
		c.activate()
		for _, edge := range edges {
			edge.customerMapDigest = edges[0].customerMapDigest
			edge.connect(0).submit(edge.seal(epoch, 1), retry)
		}
		must(node.client.UpdateEdges(ctx, update))
		edges[0].repeatCustomerMap(backupMapRows, epoch)
		must(node.client.ConfirmRosterWithOptions(ctx, somethingLost))
		for _, edge := range edges {
			edge.connect(0).submitUntil(edge.seal(epoch, 1), accepted)
		}
		request := newCustomerRequest("")
		request.Epoch = &epoch
		if answer := must(node.client.Query(ctx, request)); answer.Results[0].Estimate != 4 || len(answer.Coverage.Missing) > 0 {
			t.Errorf("the answer is %+v, expected the 4 packets of the spools", answer)
		}
		c.endEpoch(epoch+3, midEpoch)
		c.expectLostHosts(epoch, map[string]bool{"": true, "fra": true, "ams": true, "lhr": true})
		c.expectLostHosts(epoch+3, map[string]bool{"": false, "fra": false, "ams": false, "lhr": false})
	})
}

// The map was dated from the first shard's backup, over an epoch that the second shard's later backup has.
func TestRepeatedMapRetainsTheEpochsOfALaterBackup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
		c.activate()
		edges[0].connect(0).submit(edges[0].seal(spooledEpoch, 1), retry)
		edges[0].repeatCustomerMap(lostRows, spooledEpoch)
		must(first.client.ConfirmRosterWithOptions(ctx, nothingLost))
		edges[0].connect(0).submitUntil(edges[0].seal(spooledEpoch, 1), accepted)
		request := query.Request{Dimension: traffic.Customer, Keys: []string{"A"}, Region: "fra"}
		c.expectCompleteCount(request, spooledEpoch, 1)
		request.Region = "ams"
		c.expectCompleteCount(request, storedEpoch, 1)
	})
}
