package coordinator_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/testkit/geotest"
	"github.com/rivermark/sketchmon/internal/traffic"
)

var testNetworks = []geotest.Record{
	{Network: "10.0.0.0/16", ASN: 64500, Country: "DE"},
	{Network: "10.1.0.0/16", ASN: 64501, Country: "DE"},
	{Network: "2001:db8::/32", ASN: 64500, Country: "FR"},
}

func (n *testNode) restartWithDatabase(path string) {
	n.stop()
	n.config.Databases = geo.Files{ASNFile: path, CountryFile: path}
	n.start()
}

// reportSources reports scale times 1, 2, 4, 8 and 16 packets from five sources, of which the first two send UDP.
func (e *pulledEdge) reportSources(epoch traffic.Epoch, scale int) {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: schema, Samples: e.memory}, 1)
	for index, source := range []string{"10.0.0.1", "10.1.0.1", "10.0.9.1", "2001:db8::1", "192.0.2.1"} {
		sample := traffic.Sample{SrcPrefix: traffic.EncodePrefix(netip.MustParseAddr(source)), Protocol: traffic.EncodeOctet(6), Bytes: 100, Count: 1}
		if index < 2 {
			sample.Protocol = traffic.EncodeOctet(17)
		}
		for range scale << index {
			recorder.Add(sample)
			recorder.PacketCount++
			recorder.ByteCount += sample.Bytes
		}
	}
	measurement := recorder.Measure()
	encoded := summary.Seal(summary.Options{Edge: e.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}, measurement, rand.New(rand.NewPCG(1, 2)))
	e.memory.Commit(measurement, pull.ComputeDigest(encoded))
	e.connect(e.shard).backfill(encoded, accepted)
}

// expectResults waits for a complete answer, and compares its keys and exact counts with expected.
func (n *testNode) expectResults(request query.Request, expected string) {
	t := n.cluster.t
	t.Helper()
	var answer *query.Answer
	testkit.WaitUntil(t, func() (err error) {
		if answer, err = n.client.Query(t.Context(), request); err == nil && answer.Partial {
			err = fmt.Errorf("the answer to %+v is partial: %+v", request, answer.Coverage)
		}
		return err
	})
	var actual []string
	for _, result := range answer.Results {
		if actual = append(actual, fmt.Sprintf("%s=%g", result.Key, result.Estimate)); result.Lower != result.Upper {
			t.Errorf("result %+v is not exact", result)
		}
	}
	if strings.Join(actual, " ") != expected || len(answer.Databases) == 0 || answer.Databases[0].Time.Unix() != geotest.BuildEpoch {
		t.Errorf("%s answers %+v with %v from %v, expected %s from the test database", n.config.Name, request, actual, answer.Databases, expected)
	}
}

func TestDerivedFieldsSpanShardsAndTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		path := geotest.WriteFile(t, testNetworks...)
		for _, node := range c.nodes {
			node.restartWithDatabase(path)
		}
		c.waitUntilReady()
		edges := newPulledEdges(c.nodes[0].enroll("fra-1", "ams-1"))
		edges[1].shard = 1
		const epochCount = 8
		c.endEpoch(firstEpoch+epochCount-1, midEpoch)
		for epoch := range traffic.Epoch(epochCount) {
			edges[0].reportSources(firstEpoch+epoch, 1)
			edges[1].reportSources(firstEpoch+epoch, 9)
		}
		for _, edge := range edges {
			edge.servePulls()
		}
		type filters = map[traffic.Dimension]string
		for _, node := range c.nodes {
			epoch := new(firstEpoch)
			start := firstEpoch.Start()
			end := (firstEpoch + epochCount).Start()
			node.expectResults(query.Request{Epoch: epoch, Dimension: traffic.SrcASN}, "none=160 64500=130 64501=20")
			node.expectResults(query.Request{Epoch: epoch, Dimension: traffic.SrcCountry, Keys: []string{"de", "US"}}, "DE=70 US=0")
			node.expectResults(query.Request{Start: start, End: end, Dimension: traffic.SrcASN, Limit: 2}, "none=1280 64500=1040")
			node.expectResults(query.Request{Start: start, End: end, Dimension: traffic.SrcASN, Keys: []string{"AS64500", "1"}}, "64500=1040 1=0")
			node.expectResults(query.Request{Start: start, End: end, Dimension: traffic.Customer, Keys: []string{"none"}, Filters: filters{traffic.SrcCountry: "FR"}}, "none=640")
			node.expectResults(query.Request{Start: start, End: end, Dimension: traffic.SrcPrefix, PrefixLength: 16, Filters: filters{traffic.SrcCountry: "DE"}}, "10.0.0.0/16=400 10.1.0.0/16=160")
			node.expectResults(query.Request{Epoch: epoch, Dimension: traffic.SrcASN, Filters: filters{traffic.Protocol: "udp"}}, "64501=20 64500=10")
			node.expectResults(query.Request{Start: start, End: end, Dimension: traffic.Protocol, Keys: []string{"tcp"}, Filters: filters{traffic.SrcASN: "64500"}}, "tcp=960")
			parameters := url.Values{
				"dimension": {"src_asn"}, "key": {"64500"}, "src_country": {"DE"}, "start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)},
			}
			if series := must(node.client.Series(t.Context(), parameters)); len(series.Points) != epochCount || series.Points[1].Estimate != 50 || len(series.Databases) == 0 {
				t.Errorf("series is %+v, expected %d points of 50 and a database", series, epochCount)
			}
			parameters.Set("protocol", "tcp")
			if _, err := node.client.Series(t.Context(), parameters); !errors.Is(err, query.ErrBadRequest) {
				t.Errorf("a pulled series returns %v, expected ErrBadRequest", err)
			}
		}

		rule := alert.Rule{Name: "country", Dimension: traffic.SrcCountry, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 7.5}}
		must(c.nodes[1].client.SetAlerts(t.Context(), alert.Config{Rules: []alert.Rule{rule}}))
		c.endEpoch(firstEpoch+epochCount, midEpoch)
		edges[0].reportSources(firstEpoch+epochCount, 1)
		edges[1].reportSources(firstEpoch+epochCount, 9)
		testkit.WaitUntil(t, func() error {
			var keys []string
			for _, firing := range must(c.nodes[1].client.Alerts(t.Context())).Alerts {
				keys = append(keys, firing.Key)
			}
			if slices.Sort(keys); !slices.Equal(keys, []string{"FR", "none"}) {
				return fmt.Errorf("the alerts have the keys %q, expected FR and none", keys)
			}
			return nil
		})
	})
}

func TestCoordinatorWithAnotherDatabaseRefuses(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 1)
		path := geotest.WriteFile(t, testNetworks...)
		otherPath := geotest.WriteFile(t, testNetworks[:1]...)
		for _, node := range c.nodes[:3] {
			node.restartWithDatabase(path)
			c.waitUntilReady()
		}
		edges := newPulledEdges(c.nodes[0].enroll("fra-1", "ams-1"))
		edges[1].shard = 1
		c.endEpoch(firstEpoch, midEpoch)
		for _, edge := range edges {
			edge.reportSources(firstEpoch, 1)
		}
		leader := c.findLeader(0)
		follower := c.nodes[0]
		if follower == leader {
			follower = c.nodes[1]
		}
		follower.restartWithDatabase(otherPath)
		c.waitUntilReady()

		expectMismatch := func(node *testNode, request query.Request) {
			testkit.WaitUntil(t, func() error {
				answer, err := node.client.Query(t.Context(), request)
				if errors.Is(err, query.ErrDatabaseMismatch) {
					return nil
				}
				if err == nil && !answer.Partial {
					t.Fatalf("%s answers %+v, expected ErrDatabaseMismatch", node.config.Name, answer.Results)
				}
				return fmt.Errorf("%s returns %w, expected ErrDatabaseMismatch", node.config.Name, err)
			})
		}
		request := query.Request{Epoch: new(firstEpoch), Dimension: traffic.SrcASN, Keys: []string{"64500"}}
		expectMismatch(leader, request) // The second shard has no database.
		request.Region = "fra"
		expectMismatch(follower, request)
		leader.expectResults(request, "64500=13")
		c.expectCount(firstEpoch, 0)

		follower.stop()
		testkit.RequireNoError(t, os.WriteFile(otherPath, []byte("text"), 0o600))
		if err := coordinator.Run(t.Context(), follower.config, coordinator.Options{}); err == nil || !strings.Contains(err.Error(), otherPath) {
			t.Errorf("Run with a corrupt database returns %v, expected an error that names the file", err)
		}
	})
}

func TestDerivedFieldIsAnsweredWithoutTheFirstShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		c.nodes[1].restartWithDatabase(geotest.WriteFile(t, testNetworks...))
		c.waitUntilReady()
		edges := newPulledEdges(c.nodes[0].enroll("fra-1", "ams-1"))
		edges[1].shard = 1
		c.endEpoch(firstEpoch, midEpoch)
		edges[1].reportSources(firstEpoch, 1)
		c.nodes[0].stop()
		answer, err := c.nodes[1].client.Query(t.Context(), query.Request{Epoch: new(firstEpoch), Dimension: traffic.SrcASN, Keys: []string{"64500"}})
		if err != nil || !answer.Partial || answer.Results[0].Estimate != 13 {
			t.Errorf("the answer is %+v with error %v, expected a partial one of 13 packets", answer, err)
		}
	})
}
