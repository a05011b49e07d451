package coordinator_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// The edge announces what those of release b365764 do: it answers pulls, and counts no standing query.
func TestWindowRuleNamesAReleasedEdgeAndPullsItsEpochs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		node := c.nodes[0]
		released := newPulledEdges(node.enroll("ams-1", "fra-1"))[1]
		released.shard, released.lacksDraws = 1, true
		released.onMessage = func(message *ingestpb.CoordinatorMessage) {
			if queries := message.GetStandingQueries(); queries != nil {
				t.Errorf("the edge gets the queries %v, expected none", queries)
			}
		}
		c.endEpoch(firstEpoch, midEpoch)
		released.report(firstEpoch, 1000)
		released.servePulls()
		var config alert.Config
		for _, region := range []string{"ams", "fra"} {
			config.Rules = append(config.Rules, alert.Rule{
				Name: region, Region: region, Dimension: traffic.SrcPort, Window: alert.Duration(time.Second), Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 10},
			})
		}
		must(node.client.SetAlerts(t.Context(), config))
		configuredAt := time.Now()
		testkit.WaitUntil(t, func() error {
			// A pull starts once the tables are overdue on the cluster's clock.
			c.unixNano.Store(firstEpoch.End().Add(midEpoch + time.Since(configuredAt)).UnixNano())
			state := must(node.client.Alerts(t.Context()))
			if len(state.Alerts) != 1 || state.Alerts[0].Key != "123" || state.Alerts[0].Lower != 100 {
				return fmt.Errorf("the state is %+v, expected an alert for port 123 at 100 packets/s", state)
			}
			if ams := state.Evaluations["ams"]; ams.Epoch == 0 || ams.Error != "" || !strings.Contains(state.Evaluations["fra"].Error, "fra-1, whose release") {
				return fmt.Errorf("the evaluations are %+v, expected only an error that names fra-1", state.Evaluations)
			}
			return nil
		})
	})
}

var burstConfig = alert.Config{Rules: []alert.Rule{{
	Name: "burst", Dimension: traffic.DstPort, Key: "443", Window: alert.Duration(time.Second), Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 10},
}}}

// openStandingStream returns a stream to node as from an edge that counts standing queries, and its first message.
func (e *testEdge) openStandingStream(node *testNode) (ingestpb.Ingest_ReportClient, *ingestpb.CoordinatorMessage, error) {
	ctx, ingest := e.dial(node)
	stream, err := ingest.Report(metadata.AppendToOutgoingContext(ctx, credential.PullsMetadataKey, credential.StandingPullsValue))
	if err != nil {
		return nil, nil, err
	}
	message, err := stream.Recv()
	return stream, message, err
}

func TestWindowRuleFiresWhileTwoLeadersCannotReachEachOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 3)
		first := c.nodes[0]
		edge := first.enroll("fra-1", "ams-1")[1]
		edge.connect(1)
		c.endEpoch(firstEpoch, midEpoch)
		first.stop()
		first.config.AddressOverrides = map[string]string{c.findLeader(1).config.Peer.Address(): testNetwork.reserveAddress(t)}
		first.start()
		testkit.WaitUntil(t, func() error {
			_, err := first.client.SetAlerts(t.Context(), burstConfig)
			return err
		})
		testkit.WaitUntil(t, func() error {
			if state, err := first.client.Alerts(t.Context()); err != nil || len(state.Alerts) > 0 {
				return err
			}
			stream, message, err := edge.openStandingStream(c.findLeader(1))
			if err != nil || message.GetStandingQueries() == nil {
				return errors.Join(err, errors.New("the leader of shard 1 sends no queries"))
			}
			count := &querypb.StandingCount{Count: 1e6, Dispersion: 1, Slot: int64(standing.SlotAt(c.unixNano.Load() - int64(time.Second)))}
			report := &querypb.StandingReport{Version: message.GetStandingQueries().GetVersion(), RiseId: 1, Counts: []*querypb.StandingCount{count}}
			return errors.Join(errors.New("no alert fires"), stream.Send(&ingestpb.EdgeMessage{StandingReports: []*querypb.StandingReport{report}}))
		})
	})
}

func TestWindowRuleHasAnErrorWhileOnlyAFollowerOfItsShardReplies(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 3)
		first := c.nodes[0]
		first.enroll("fra-1", "ams-1")[1].connect(1)
		c.endEpoch(firstEpoch, midEpoch)
		must(first.client.SetAlerts(t.Context(), burstConfig))
		c.nodes[1].stop()
		c.nodes[2].stop()
		testkit.WaitUntil(t, func() error {
			state, err := first.client.Alerts(t.Context())
			if actual := state.Evaluations["burst"].Error; err == nil && !strings.Contains(actual, "shard 1 has no reachable leader") {
				return fmt.Errorf("the rule's error is %q, expected one about the leader of shard 1", actual)
			}
			return err
		})
	})
}

func TestQueriesOutlastARestartWithoutTheFirstShardUntilTheirRemoval(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		first, second := c.nodes[0], c.nodes[1]
		edge := first.enroll("fra-1", "ams-1")[1]
		edge.connect(1)
		waitForQueryCount := func(expected int) {
			t.Helper()
			testkit.WaitUntil(t, func() error {
				_, message, err := edge.openStandingStream(second)
				if actual := len(message.GetStandingQueries().GetQueries()); err == nil && actual != expected {
					return fmt.Errorf("the edge gets %d queries, expected %d", actual, expected)
				}
				return err
			})
		}
		must(first.client.SetAlerts(t.Context(), burstConfig))
		secondClient := peer.NewClient(first.dialPeers().NewTransport(second.config.Peer.Address()))
		testkit.WaitUntil(t, func() error {
			blob, err := secondClient.ReadBlob(t.Context(), &peerpb.BlobName{Name: "standing-queries"})
			if err == nil && len(blob.GetData()) == 0 {
				return fmt.Errorf("shard 1 has the blob %v, expected the queries", blob)
			}
			return err
		})
		second.stop()
		must(first.client.SetAlerts(t.Context(), alert.Config{}))
		first.stop()
		second.start()
		waitForQueryCount(1)
		first.start()
		waitForQueryCount(0)
	})
}
