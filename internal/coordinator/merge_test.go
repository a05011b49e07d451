package coordinator_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// callAPI returns the status and the body of an admin call that has baseVersion, unless that is empty.
func (n *testNode) callAPI(method, path, baseVersion string) (int, string) {
	t := n.cluster.t
	request := must(http.NewRequestWithContext(t.Context(), method, n.config.APIURL()+api.BasePath+path, nil))
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must(os.ReadFile(filepath.Join(n.cluster.directory, "admin.token"))))))
	request.Header.Set(api.BaseVersionHeader, baseVersion)
	response, err := http.DefaultClient.Do(request)
	testkit.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// mergeAndConfirm starts second, waits until it has the restored first shard's catalog, and confirms the roster.
func (c *testCluster) mergeAndConfirm(second *testNode) {
	c.t.Helper()
	const versionMetric = "sketchmon_coordinator_catalog_version"
	restoredVersion := c.nodes[0].readMetric(versionMetric)
	second.start()
	c.waitUntilReady()
	testkit.WaitUntil(c.t, func() error {
		if version := second.readMetric(versionMetric); version <= restoredVersion {
			return fmt.Errorf("the second shard has version %.0f of the catalog, expected a merge after %.0f", version, restoredVersion)
		}
		_, err := second.client.ConfirmRoster(c.t.Context(), true)
		return err
	})
}

// expectCompleteCount waits until every node has a complete answer of expected for the one key of request in epoch, also as a range.
func (c *testCluster) expectCompleteCount(request query.Request, epoch traffic.Epoch, expected float64) {
	c.t.Helper()
	ranged := request
	request.Epoch, ranged.Start, ranged.End = &epoch, epoch.Start(), epoch.End()
	for _, node := range c.listRunningNodes() {
		for _, request := range []query.Request{request, ranged} {
			testkit.WaitUntil(c.t, func() error {
				answer, err := node.client.Query(c.t.Context(), request)
				if err == nil && (answer.Partial || answer.Results[0].Estimate != expected) {
					err = fmt.Errorf("%s answers %+v with %+v, expected a complete count of %g", node.config.Name, request, answer, expected)
				}
				return err
			})
		}
	}
}

func newRegionRequest(region string) query.Request {
	return query.Request{Dimension: traffic.DstPort, Keys: []string{"443"}, Region: region}
}

// operator-2 and K5. The first shard repeats the lost changes while the second is down, and so contradicts their dates and shards.
func TestMergeRetainsTheAnswersOfAnIntactShard(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	ctx, first, second := t.Context(), c.nodes[0], c.nodes[1]
	edges := first.enroll("fra-1", "ams-1", "ams-2")[1:]
	c.waitForRoster(3)
	restore := first.takeBackup()
	update := []api.EdgeUpdate{{Name: "ams-2", Region: "lhr"}}
	must(first.client.UpdateEdges(ctx, update))
	directory := t.TempDir()
	must(first.client.Enroll(ctx, []api.NewEdge{{Name: "sin-1", Region: "sin", Shard: new(1)}}, directory))
	edges = append(edges, &testEdge{cluster: c, Credential: must(credential.Load(client.CredentialPath(directory, "sin-1")))})
	c.waitForRoster(4)
	c.endEpoch(firstEpoch, midEpoch)
	for index, edge := range edges {
		edge.connect(1).submit(edge.seal(firstEpoch, index+1), accepted)
	}
	expectAnswers := func() {
		t.Helper()
		for index, region := range []string{"ams", "lhr", "sin"} {
			c.expectCompleteCount(newRegionRequest(region), firstEpoch, float64(index+1))
		}
	}
	expectAnswers()
	second.stop()
	restore()
	c.endEpoch(firstEpoch+2, midEpoch)
	must(first.client.UpdateEdges(ctx, update))
	must(first.client.Enroll(ctx, []api.NewEdge{{Name: "sin-1", Region: "sin", Shard: new(0)}}, directory))
	c.mergeAndConfirm(second)
	expectAnswers()
}

// testoperator-2. The map that is set after the restore gives the lost map's ID to another customer.
func TestMergeRetainsTheDateAndTheNamesOfACustomerMap(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	ctx, first, second := t.Context(), c.nodes[0], c.nodes[1]
	edge := first.enroll("fra-1", "ams-1")[1]
	restore := first.takeBackup()
	lostMap := must(first.client.SetCustomers(ctx, []byte("0.0.0.0/0,A\n")))
	edge.customerMapDigest = must(strconv.ParseUint(lostMap.Digest, 16, 64))
	c.waitForRoster(2)
	c.endEpoch(lostMap.FirstEpoch, midEpoch)
	edge.connect(1).submit(edge.seal(lostMap.FirstEpoch, 10), accepted)
	request := query.Request{Dimension: traffic.Customer, Keys: []string{"A"}, Region: "ams"}
	c.expectCompleteCount(request, lostMap.FirstEpoch, 10)
	second.stop()
	restore()
	c.endEpoch(lostMap.FirstEpoch+2, midEpoch)
	must(first.client.ConfirmRoster(ctx, true)) // Before that, the map could repeat one that the second shard has missed.
	const laterMap = "prefix,customer\n10.0.0.0/8,0B\n11.0.0.0/8,A\n"
	must(first.client.SetCustomers(ctx, []byte(laterMap)))
	c.mergeAndConfirm(second)
	c.expectCompleteCount(request, lostMap.FirstEpoch, 10)
	if actual := string(must(second.client.ExportCustomers(ctx))); actual != laterMap {
		t.Errorf("the customer map is %q, expected %q", actual, laterMap)
	}
}

// K4: the second backup has a change that the first restore made the second shard discard.
func TestShardMergesFromTheNewestCommonVersion(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	first.enroll("fra-1", "ams-1")
	restoreOlder := first.takeBackup()
	first.enroll("ams-2")
	c.waitForRoster(3)
	for index, restore := range []func(){restoreOlder, first.takeBackup()} {
		second.stop()
		restore()
		c.endEpoch(firstEpoch+traffic.Epoch(2*index), midEpoch)
		first.enroll(fmt.Sprint("ams-", 3+index))
		c.mergeAndConfirm(second)
		c.waitForRoster(4 + index)
	}
}

// acknowledgeMovedEpoch makes the restored first shard accept one packet in firstEpoch, from a region that has moved to the stopped second.
func (c *testCluster) acknowledgeMovedEpoch() *testEdge {
	first, second := c.nodes[0], c.nodes[1]
	edge := first.enroll("fra-1")[0]
	c.waitForRoster(1)
	restore := first.takeBackup()
	first.moveRegion("fra", 1, firstEpoch)
	second.stop()
	restore()
	must(first.client.ConfirmRoster(c.t.Context(), true))
	c.endEpoch(firstEpoch, midEpoch)
	edge.connect(0).submitUntil(edge.seal(firstEpoch, 1), accepted)
	return edge
}

// K1: the summary was lost when the move returned.
func TestSummaryFollowsAMoveThatReturnsLater(t *testing.T) {
	c := startCluster(t, time.Hour, 1, 1)
	c.acknowledgeMovedEpoch()
	c.mergeAndConfirm(c.nodes[1])
	c.expectCompleteCount(newRegionRequest(""), firstEpoch, 1)
}

// operator-11, record-10: a delayed request confirmed a later recovery.
func TestConfirmationAppliesToOneRecovery(t *testing.T) {
	c := startCluster(t, 0, 1)
	node := c.nodes[0]
	node.enroll("fra-1")
	restores := []func(){node.takeBackup(), node.takeBackup()}
	var baseVersions []string
	for _, restore := range restores {
		restore()
		_, version := node.callAPI(http.MethodGet, "/catalog-version", "")
		baseVersions = append(baseVersions, strings.TrimSpace(version))
	}
	for index, expected := range []int{http.StatusConflict, http.StatusOK} {
		if status, body := node.callAPI(http.MethodPost, "/edges/confirm?ignore_unknown=true", baseVersions[index]); status != expected {
			t.Errorf("the confirmation of restore %d has status %d, expected %d: %s", index, status, expected, body)
		}
	}
}

// fleet-19, guards-11: each query copied the whole map in one message, and under its own deadline.
func TestConcurrentReadsCopyACustomerMapOnce(t *testing.T) {
	const rowCount, readerCount = 30_000, 20
	c := startCluster(t, 0, 1, 1)
	first, second := c.nodes[0], c.nodes[1]
	first.enroll("fra-1", "ams-1")
	c.waitForRoster(2)
	readAppliedIndex := func(node *testNode) uint64 {
		return must(node.client.Status(t.Context())).Shards[node.config.Shard].Coordinators[0].AppliedIndex
	}
	var csv strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&csv, "10.0.%d.%d,%0200d\n", index>>8, index&255, index)
	}
	firstIndex, secondIndex := readAppliedIndex(first), readAppliedIndex(second)
	var readers errgroup.Group
	var isCopied atomic.Bool
	for range readerCount {
		readers.Go(func() (err error) {
			for err == nil && !isCopied.Load() {
				// A list waits for the copy only until its timeout, and is then refused.
				start := time.Now()
				_, err = second.client.Roster(t.Context())
				if time.Since(start) >= api.ReadTimeout && strings.Contains(fmt.Sprint(err), "the copy of a customer map or a recovery is in progress") {
					err = nil
				}
			}
			return err
		})
	}
	must(first.client.SetCustomers(t.Context(), []byte(csv.String())))
	testkit.WaitUntil(t, func() error {
		if must(second.client.Status(t.Context())).Customers.PrefixCount != rowCount {
			return errors.New("the second shard lacks the map")
		}
		return nil
	})
	isCopied.Store(true)
	testkit.RequireNoError(t, readers.Wait())
	must(second.client.Roster(t.Context()))
	// Other commands, such as those of the cutoff, are few.
	if actual, stored := readAppliedIndex(second)-secondIndex, readAppliedIndex(first)-firstIndex; actual > 2*stored {
		t.Errorf("the copy has taken %d log entries, and the upload %d", actual, stored)
	}
}
