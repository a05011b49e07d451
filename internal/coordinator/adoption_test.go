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
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must(os.ReadFile(filepath.Join(n.cluster.directory, "admin.token"))))))
	request.Header.Set(api.BaseVersionHeader, baseVersion)
	response, err := sendRequest(request)
	testkit.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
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

// The operator repeats changes that the activation has adopted, which must not date them anew.
func TestAdoptionRetainsTheAnswersOfAnIntactShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, time.Hour, 1, 1)
		ctx, first := t.Context(), c.nodes[0]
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
		restore()
		c.activate()
		c.endEpoch(firstEpoch+2, midEpoch)
		must(first.client.UpdateEdges(ctx, update))
		must(first.client.Enroll(ctx, []api.NewEdge{{Name: "sin-1", Region: "sin", Shard: new(0)}}, directory))
		must(first.client.ConfirmRosterWithOptions(ctx, nothingLost))
		expectAnswers()
	})
}

// Without the adopted map, the later one would give its ID to another customer.
func TestAdoptionRetainsTheDateAndTheNamesOfACustomerMap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
		restore()
		c.activate()
		c.endEpoch(lostMap.FirstEpoch+2, midEpoch)
		must(first.client.ConfirmRosterWithOptions(ctx, nothingLost))
		const laterMap = "prefix,customer\n10.0.0.0/8,0B\n11.0.0.0/8,A\n"
		must(first.client.SetCustomers(ctx, []byte(laterMap)))
		c.expectCompleteCount(request, lostMap.FirstEpoch, 10)
		if actual := string(must(second.client.ExportCustomers(ctx))); actual != laterMap {
			t.Errorf("the customer map is %q, expected %q", actual, laterMap)
		}
	})
}

// A delayed request confirmed a later recovery.
func TestConfirmationAppliesToOneRecovery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		node.enroll("fra-1")
		restores := []func(){node.takeBackup(), node.takeBackup()}
		var baseVersions []string
		for _, restore := range restores {
			restore()
			c.activate()
			_, version := node.callAPI(http.MethodGet, "/catalog-version", "")
			baseVersions = append(baseVersions, strings.TrimSpace(version))
		}
		for index, expected := range []int{http.StatusConflict, http.StatusOK} {
			if status, body := node.callAPI(http.MethodPost, "/edges/confirm?ignore_unknown=true", baseVersions[index]); status != expected {
				t.Errorf("the confirmation of restore %d has status %d, expected %d: %s", index, status, expected, body)
			}
		}
	})
}

// Each query copied the whole map in one message, and under its own deadline.
func TestConcurrentReadsCopyACustomerMapOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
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
					if time.Since(start) >= api.ReadTimeout && strings.Contains(fmt.Sprint(err), "the copy of a customer map is in progress") {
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
	})
}
