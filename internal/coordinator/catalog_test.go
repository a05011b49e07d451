package coordinator_test

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/query"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// setSkews sets the error of each node's clock, and waits until the first node has read them.
func (c *testCluster) setSkews(skews ...time.Duration) {
	for index, skew := range skews {
		c.nodes[index].skew.Store(int64(skew))
	}
	expected := skews[0] - slices.Sorted(slices.Values(skews))[len(skews)/2]
	testkit.WaitUntil(c.t, func() error {
		if actual := c.nodes[0].readMetric("sketchmon_coordinator_clock_offset_seconds"); math.Abs(actual-expected.Seconds()) > 1 {
			return fmt.Errorf("the clock offset is %g s, expected %s", actual, expected)
		}
		return nil
	})
}

func TestRemovalWithWrongClocksIsNeitherRefusedNorBackdated(t *testing.T) {
	// With two skews, the third member is down during the removal.
	for _, skews := range [][]time.Duration{
		{0, time.Hour, time.Hour}, {0, -time.Hour, -time.Hour}, {time.Hour, 0, 0}, {-time.Hour, time.Hour, 0},
		{-time.Hour, -time.Hour, 0}, {-time.Hour, 0}, {0, time.Hour},
	} {
		runSubtestInVirtualTime(t, fmt.Sprint(skews), func(t *testing.T) {
			c := startCluster(t, 0, 3)
			node := c.nodes[0]
			removed := node.enroll("fra-1", "fra-2")[1]
			c.endEpoch(firstEpoch+1, midEpoch)
			expectedVersion := node.readMetric("sketchmon_coordinator_catalog_version") + 1
			c.setSkews(append(skews, 0)[:3]...)
			if len(skews) == 2 {
				c.nodes[2].stop()
				c.findLeader(0)
				c.waitUntilReady()
			}
			testkit.RequireNoError(t, node.client.RemoveEdges(t.Context(), []string{"fra-2"}))
			if _, err := removed.tryStream(node); err == nil {
				t.Error("the removed edge opened a stream")
			}
			c.setSkews(0, 0, 0)
			if slices.Max(skews) > 0 {
				expectedVersion++ // the correction of the date
			}
			testkit.WaitUntil(t, func() error {
				if actual := node.readMetric("sketchmon_coordinator_catalog_version"); actual < expectedVersion {
					return fmt.Errorf("the catalog has version %g, expected %g", actual, expectedVersion)
				}
				return nil
			})
			c.endEpoch(firstEpoch+3, midEpoch)
			c.expectCount(firstEpoch+2, 0, newGap("fra-1", traffic.ReasonNoSummary), newGap("fra-2", traffic.ReasonNoSummary))
			c.expectCount(firstEpoch+3, 0, newGap("fra-1", traffic.ReasonNoSummary))
		})
	}
}

func TestReenrollmentLeavesNoCompleteEpochWithoutTheEdge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		other := c.nodes[0].enroll("fra-1", "fra-2")[0]
		c.endEpoch(firstEpoch, midEpoch)
		testkit.RequireNoError(t, c.nodes[0].client.RemoveEdges(t.Context(), []string{"fra-2"}))
		c.endEpoch(firstEpoch+2, midEpoch)
		other.connect(0).submit(other.seal(firstEpoch+2, 4), accepted)
		c.expectCount(firstEpoch+2, 4)
		// History then records the epoch without the edge.
		c.endEpoch(firstEpoch+9, midEpoch)
		testkit.WaitUntil(t, func() error {
			if answer := c.nodes[0].countRange(traffic.DstPort, "443", firstEpoch+9); answer.Total != 4 {
				return fmt.Errorf("the range has the total %g, expected 4", answer.Total)
			}
			return nil
		})
		c.nodes[0].enroll("fra-2")
		c.expectCount(firstEpoch+2, 4, newGap("fra-2", traffic.ReasonNoSummary))
		request := query.Request{Dimension: traffic.DstPort, Start: (firstEpoch + 2).Start(), End: (firstEpoch + 2).End()}
		if missing := must(c.nodes[0].client.Query(t.Context(), request)).Coverage.Missing; len(missing) != 1 || missing[0].EpochCount != 1 {
			t.Errorf("the range names %+v, expected fra-2 for one epoch", missing)
		}
	})
}

func TestOrdinaryEnrollmentCountsNoRefusal(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch-1, midEpoch)
		stream := edge.connect(0)
		for expected, epoch := range []traffic.Epoch{firstEpoch - 1, firstEpoch - 2} {
			stream.submit(edge.sealMissing(epoch), expired)
			if actual := c.nodes[0].readMetric(`sketchmon_ingest_summaries_total{outcome="expired"}`); actual != float64(expected) {
				t.Errorf("%g summaries are counted as expired after epoch %d, expected %d", actual, epoch, expected)
			}
		}
	})
}

// countRange counts a key from firstEpoch to lastEpoch.
func (n *testNode) countRange(dimension traffic.Dimension, key string, lastEpoch traffic.Epoch) (answer *query.Answer) {
	testkit.WaitUntil(n.cluster.t, func() (err error) {
		answer, err = n.client.Query(n.cluster.t.Context(), query.Request{Dimension: dimension, Keys: []string{key}, Start: firstEpoch.Start(), End: lastEpoch.End()})
		return err
	})
	return answer
}

func TestShardThatCopiesChangesLateGivesNoShortAnswer(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edges := first.enroll("fra-1", "ams-1", "ams-2")
		must(second.client.Roster(t.Context())) // copies the catalog
		c.endEpoch(firstEpoch, midEpoch)
		// The shards run in turn, so each makes progress that the other does not see.
		second.stop()
		added := first.enroll("ams-3")[0]
		testkit.RequireNoError(t, first.client.RemoveEdges(t.Context(), []string{"ams-2"}))
		must(first.client.ChangeCustomers(t.Context(), []byte("10.0.0.0/8,A\n"), api.CustomerMapOptions{IsConfirmed: true}))
		c.endEpoch(firstEpoch+4, midEpoch)
		for shard, shardEdges := range [][]*testEdge{edges[:1], edges[1:]} {
			if shard == 1 {
				first.stop()
				second.start()
			}
			for _, edge := range shardEdges {
				stream := edge.connect(shard)
				for epoch := firstEpoch; epoch <= firstEpoch+4; epoch++ {
					stream.backfill(edge.seal(epoch, 1), accepted)
				}
			}
		}
		first.start()
		c.waitUntilReady()

		c.expectCount(firstEpoch+1, 3)
		c.expectCount(firstEpoch+3, 3, newGap("ams-3", traffic.ReasonNoSummary))
		added.connect(1).backfill(added.seal(firstEpoch+3, 10), accepted)
		c.expectCount(firstEpoch+3, 13)
		for _, node := range c.nodes {
			// The other edges are missing too, until history has recorded their backfill.
			testkit.WaitUntil(t, func() error {
				missing := node.countRange(traffic.DstPort, "443", firstEpoch+4).Coverage.Missing
				if !slices.ContainsFunc(missing, func(gap query.Gap) bool { return gap.Edge == "ams-3" }) {
					t.Fatalf("%s names %v in the range, expected ams-3", node.config.Name, missing)
				} else if len(missing) > 1 {
					return fmt.Errorf("%s names %v in the range, expected only ams-3", node.config.Name, missing)
				}
				return nil
			})
			answer := must(node.client.Query(t.Context(), query.Request{Epoch: new(firstEpoch + 4), Dimension: traffic.Customer, Keys: []string{"A"}, Region: "ams"}))
			if !answer.Partial || answer.Coverage.Missing[0].Reason != traffic.ReasonConfigurationMismatch {
				t.Errorf("%s has the coverage %+v for the new map, expected a configuration mismatch", node.config.Name, answer.Coverage)
			}
			if answer := node.countRange(traffic.Customer, "A", firstEpoch+4); !slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Edge == "ams-1" }) {
				t.Errorf("%s has the coverage %+v for the new map in the range, expected ams-1 to be missing", node.config.Name, answer.Coverage)
			}
		}
	})
}

func TestEdgeChangesInPlaceWithNoGap(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		ctx := t.Context()
		node := c.nodes[1]
		edges := node.enroll("fra-1", "sin-1")
		edge := edges[0]
		directory := t.TempDir()
		c.endEpoch(firstEpoch, midEpoch)
		stream := edge.connect(0)
		if _, err := node.client.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "fra-1", Region: "sin"}}); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("a move to another shard returned %v, expected ErrConflict", err)
		}
		must(node.client.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "fra-1", Region: "ams", PeakPacketRate: 9e6}}))
		stream.submit(edge.seal(firstEpoch, 1), accepted)

		testkit.RequireNoError(t, edge.Save(client.CredentialPath(directory, "fra-1")))
		must(node.client.RotateCredentials(ctx, []string{"fra-1"}, directory))
		var err error
		for err == nil {
			_, err = stream.Recv()
		}
		if _, reconnectErr := edge.tryStream(c.nodes[0]); status.Code(err) != codes.Unauthenticated || status.Code(reconnectErr) != codes.Unauthenticated {
			t.Errorf("the old token got %v and then %v, expected Unauthenticated", err, reconnectErr)
		}
		edge.Credential = must(credential.Load(client.CredentialPath(directory, "fra-1")))
		c.endEpoch(firstEpoch+2, midEpoch)
		edge.connect(0).backfill(edge.seal(firstEpoch+1, 10), accepted)
		edge.connect(0).submit(edge.seal(firstEpoch+2, 100), accepted)
		for region, expected := range map[string]float64{"fra": 11, "ams": 100} {
			testkit.WaitUntil(t, func() error {
				request := query.Request{Dimension: traffic.DstPort, Region: region, Start: firstEpoch.Start(), End: (firstEpoch + 2).End()}
				if answer := must(node.client.Query(ctx, request)); answer.Total != expected || answer.Partial {
					return fmt.Errorf("region %s has the total %g and the coverage %+v, expected a complete %g", region, answer.Total, answer.Coverage, expected)
				}
				return nil
			})
		}
		if actual := must(node.client.Roster(ctx))[0]; actual.Region != "ams" || actual.PeakPacketRate != 9e6 {
			t.Errorf("the edge is %+v, expected region ams and a peak of 9e6", actual)
		}
	})
}

func TestConcurrentContractEditIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		ctx := t.Context()
		c.nodes[0].enroll("fra-1")
		_, err := c.nodes[0].client.EditContract(ctx, func(proposed *contract.Contract) error {
			proposed.Fleet.RelativeError = 0.08
			must(c.nodes[1].client.EditContract(ctx, func(other *contract.Contract) error {
				other.Region.RelativeError = 0.3
				return nil
			}, false))
			return nil
		}, false)
		if actual := must(c.nodes[0].client.Contract(ctx)); !errors.Is(err, errortype.ErrConflict) || actual.Region.RelativeError != 0.3 {
			t.Errorf("the later call returned %v and left %+v, expected ErrConflict and the earlier call's value", err, actual.Region)
		}
	})
}

func TestDroppedCustomerNeedsConfirmationAndIsMarked(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		ctx := t.Context()
		node := c.nodes[0]
		const original = "prefix,customer\n10.0.0.0/8,Acme\n11.0.0.0/8,Idle\n12.0.0.0/8,Alerted\n"
		must(node.client.SetCustomers(ctx, []byte(original)))
		rule := alert.Rule{Name: "flood", Dimension: traffic.Customer, Key: "Alerted", Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 10}}
		must(node.client.SetAlerts(ctx, alert.Config{Rules: []alert.Rule{rule}}))
		edge := node.enroll("fra-1")[0]
		submitEpoch := func(epoch traffic.Epoch) {
			c.endEpoch(epoch, midEpoch)
			stream := edge.connect(0)
			schemas := stream.firstMessage.GetConfiguration().GetSchemas()
			edge.customerMapDigest = schemas[len(schemas)-1].GetCustomerMapDigest()
			stream.submit(edge.seal(epoch, 5), accepted)
		}
		submitEpoch(firstEpoch)

		for name, expected := range map[string]string{"Acme": "recent traffic", "Alerted": "alert rule", "Idle": ""} {
			csv := []byte(strings.Replace(original, name, strings.ToUpper(name), 1))
			change := must(node.client.ChangeCustomers(ctx, csv, api.CustomerMapOptions{IsDryRun: true}))
			if !slices.Equal(change.DroppedCustomers, []string{name}) || !strings.Contains(change.ConfirmationReason, expected) || (change.ConfirmationReason == "") != (expected == "") {
				t.Errorf("the dry run without %s returned %+v, expected the reason %q", name, change, expected)
			}
		}
		respelled := []byte(strings.Replace(original, "Acme", "ACME", 1))
		if _, err := node.client.SetCustomers(ctx, respelled); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("the upload without Acme returned %v, expected ErrConflict", err)
		}
		if actual := string(must(node.client.ExportCustomers(ctx))); actual != original {
			t.Errorf("the export is %q, expected %q", actual, original)
		}

		lastEpoch := must(node.client.ChangeCustomers(ctx, respelled, api.CustomerMapOptions{IsConfirmed: true})).FirstEpoch
		submitEpoch(lastEpoch)
		for _, test := range []struct {
			epoch                traffic.Epoch
			key                  string
			isUnknown, isPartial bool
		}{{firstEpoch, "Acme", false, false}, {firstEpoch, "ACME", true, false}, {lastEpoch, "Acme", true, true}, {lastEpoch, "ACME", false, false}} {
			answer := must(node.client.Query(ctx, query.Request{Epoch: &test.epoch, Dimension: traffic.Customer, Keys: []string{test.key}}))
			if answer.Results[0].IsUnknown != test.isUnknown || answer.Partial != test.isPartial {
				t.Errorf("the answer is %+v, expected %+v", answer, test)
			}
		}
		filtered := must(node.client.Query(ctx, query.Request{Dimension: traffic.DstPort, Filters: map[traffic.Dimension]string{traffic.Customer: "Acme"}}))
		for _, answer := range []*query.Answer{filtered, node.countRange(traffic.Customer, "Acme", lastEpoch)} {
			if !answer.Partial || !slices.Equal(answer.Coverage.UnmappedCustomers, []string{"Acme"}) {
				t.Errorf("the coverage is %+v, expected Acme to be unmapped", answer.Coverage)
			}
		}
	})
}

func TestTruncatedCustomerMapNeedsConfirmation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node := startCluster(t, 0, 1).nodes[0]
		var csv []byte
		for index := range 100 {
			csv = fmt.Appendf(csv, "10.0.%d.0/24,Acme\n", 100+index)
		}
		must(node.client.SetCustomers(t.Context(), csv))
		if _, err := node.client.SetCustomers(t.Context(), csv[:len(csv)/2]); !errors.Is(err, errortype.ErrConflict) {
			t.Errorf("the upload of half the map returned %v, expected ErrConflict", err)
		}
		must(node.client.SetCustomers(t.Context(), csv[:len(csv)/10*9]))
	})
}

func TestShardWithoutTheFirstMarksTheEpochsThatItCannotKnow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		known := first.enroll("fra-1", "ams-1")[1]
		expectRegion := func(epoch traffic.Epoch, isUnconfirmed bool, missingCount int) {
			t.Helper()
			answer := must(second.client.Query(t.Context(), query.Request{Epoch: &epoch, Dimension: traffic.DstPort, Region: "ams"}))
			view := must(second.client.Fleet(t.Context(), url.Values{"region": {"ams"}, "epoch": {fmt.Sprint(int64(epoch))}, "epochs": {"1"}}))
			if isPartial := isUnconfirmed || missingCount > 0; answer.Total != 1 || answer.Partial != isPartial || view.Timeline[0].IsPartial() != isPartial ||
				answer.Coverage.IsRosterUnconfirmed != isUnconfirmed || len(answer.Coverage.Missing) != missingCount {
				t.Errorf("epoch %d has the answer %+v and the load %+v, expected unconfirmed %t and %d missing edges", epoch, answer, view.Timeline[0], isUnconfirmed, missingCount)
			}
		}
		c.endEpoch(firstEpoch, midEpoch)
		known.connect(1).submit(known.seal(firstEpoch, 1), accepted)
		expectRegion(firstEpoch, false, 0)
		first.stop()
		expectRegion(firstEpoch, false, 0)

		// The shards run in turn, and the new edge never connects.
		second.stop()
		first.start()
		c.waitUntilReady()
		first.enroll("ams-2")
		first.stop()
		second.start()
		c.waitUntilReady()
		c.endEpoch(firstEpoch+2, midEpoch)
		known.connect(1).submit(known.seal(firstEpoch+2, 1), accepted)
		expectRegion(firstEpoch+2, true, 0)
		first.start()
		c.waitUntilReady()
		expectRegion(firstEpoch+2, false, 1)
	})
}
