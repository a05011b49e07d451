// Package layers tests, on the virtual-time cluster, that no answer, plan or alert combines two layers.
package layers

import (
	"context"
	"errors"
	"net/netip"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const routers traffic.Layer = "routers"

// epochPackets has the packets of each layer in an epoch. The layer routers has two hosts, on two shards.
var epochPackets = map[traffic.Layer]float64{traffic.DefaultLayer: 1000, routers: 2 * 30_000}

type fleet struct {
	*testcluster.Cluster
	t     *testing.T
	hosts map[string]*testcluster.Host
}

func runFleet(t *testing.T, test func(*fleet)) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{testcluster.Start(t, testcluster.Options{}), t, map[string]*testcluster.Host{}}
		f.AddLayerShard(catalog.Layer{Name: routers})
		f.AddLayerShard(catalog.Layer{Name: routers})
		f.startHost("server", api.NewEdge{Region: "fra"}, 1000)
		f.startHost("router-1", api.NewEdge{Region: "fra-core", Layer: routers}, 30_000)
		f.startHost("router-2", api.NewEdge{Region: "ams-core", Layer: routers}, 30_000)
		time.Sleep(3 * traffic.EpochDuration)
		test(f)
	})
}

func (f *fleet) startHost(name string, edge api.NewEdge, packetCount uint64) {
	host := f.NewHost(name)
	host.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow {
		return []testcluster.Flow{{
			Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("192.0.2.1"), SrcPort: 123, DstPort: 443, Packets: packetCount, Bytes: 100 * packetCount,
		}}
	}
	testkit.RequireNoError(f.t, host.Enroll(edge))
	host.Start()
	f.hosts[name] = host
}

func (f *fleet) expectError(err error, expected string) {
	f.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("the error is %v, expected %q", err, expected)
	}
}

// expectCounts checks a ranking of each source, through each coordinator.
func (f *fleet) expectCounts(layer traffic.Layer) {
	f.t.Helper()
	end := time.Now().Truncate(time.Minute).Add(-time.Minute)
	for _, node := range f.ListNodes() {
		reader := node.NewClient(f.Admin().Config().Token)
		for source, request := range map[query.SourceKind]query.Request{
			query.SourceSummaries: {Dimension: traffic.DstPort},
			query.SourcePull:      {Dimension: traffic.SrcPort},
			query.SourceHistory:   {Dimension: traffic.DstPort, Start: end.Add(-time.Minute), End: end},
			query.SourceRows:      {Dimension: traffic.SrcPort, Start: end.Add(-time.Minute), End: end, ShouldReadRows: true},
		} {
			request.Layer = layer
			answer, err := reader.Query(f.t.Context(), request)
			testkit.RequireNoError(f.t, err)
			expected := epochPackets[layer] * float64(answer.End.Sub(answer.Start)/traffic.EpochDuration)
			if answer.Source != source || answer.Layer != layer || answer.Partial || answer.Total != expected || len(answer.Results) != 1 ||
				answer.Results[0].Lower > 1.2*expected || answer.Results[0].Upper < expected/1.2 {
				f.t.Errorf("the answer from %s is %+v, expected a complete one of %g packets in layer %s", source, answer, expected, layer)
			}
		}
	}
}

func TestEachSourceAnswersForOneLayer(t *testing.T) {
	runFleet(t, func(f *fleet) {
		time.Sleep(4 * time.Minute)
		f.expectCounts(traffic.DefaultLayer)
		f.expectCounts(routers)
	})
}

func TestFailuresOfOneLayerLeaveTheOtherComplete(t *testing.T) {
	runFleet(t, func(f *fleet) {
		f.StopShard(2)
		time.Sleep(3 * traffic.EpochDuration)
		for layer, isPartial := range map[traffic.Layer]bool{traffic.DefaultLayer: false, routers: true} {
			answer, err := f.Admin().Query(f.t.Context(), query.Request{Layer: layer, Dimension: traffic.DstPort})
			if err != nil || answer.Partial != isPartial {
				f.t.Errorf("layer %s has the answer %+v and the error %v, expected partial: %t", layer, answer, err, isPartial)
			}
		}
	})
}

func TestEachLayerIsPlannedByItself(t *testing.T) {
	runFleet(t, func(f *fleet) {
		time.Sleep(time.Minute)
		for layer, edgeCount := range map[traffic.Layer]int{traffic.DefaultLayer: 1, routers: 2} {
			status, err := f.Admin().StatusParameters(f.t.Context(), url.Values{"layer": {layer.String()}})
			testkit.RequireNoError(f.t, err)
			plan, expectedRate := status.Allocation, epochPackets[layer]/traffic.EpochDuration.Seconds()
			if len(status.Layers) != 2 || status.Latest.ExpectedCount != edgeCount || plan.ReportingEdgeCount != edgeCount || plan.Load.Expected > 1.2*expectedRate {
				f.t.Errorf("layer %s has the layers %v, the epoch %+v and the plan %+v, expected %d edges with %g packets/s", layer, status.Layers, status.Latest, plan, edgeCount, expectedRate)
			}
		}
	})
}

// The rules on src_port have standing queries, and those on dst_port read pushed tables.
func TestRuleCountsOnlyItsLayer(t *testing.T) {
	runFleet(t, func(f *fleet) {
		var config alert.Config
		for _, layer := range []traffic.Layer{traffic.DefaultLayer, routers} {
			for _, dimension := range []traffic.Dimension{traffic.DstPort, traffic.SrcPort} {
				config.Rules = append(config.Rules, alert.Rule{
					Name: layer.String() + "_" + dimension.String(), Layer: layer, Dimension: dimension, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 1000},
				})
			}
		}
		_, err := f.Admin().SetAlerts(f.t.Context(), config)
		testkit.RequireNoError(f.t, err)
		time.Sleep(time.Minute)
		state, err := f.Admin().Alerts(f.t.Context())
		testkit.RequireNoError(f.t, err)
		if len(state.Alerts) != 2 {
			f.t.Fatalf("the alerts are %+v, expected those of the two rules of layer routers", state.Alerts)
		}
		for _, fired := range state.Alerts {
			if fired.Layer != routers || fired.Labels["layer"] != string(routers) || fired.Partial {
				f.t.Errorf("%+v has fired, expected a complete alert of layer routers", fired)
			}
		}
		config.Rules[0].Region = "fra-core"
		_, err = f.Admin().SetAlerts(f.t.Context(), config)
		f.expectError(err, `region "fra-core" is in layer routers`)
	})
}

func TestScopeOrChangeAcrossLayersIsRefused(t *testing.T) {
	runFleet(t, func(f *fleet) {
		ctx, admin := f.t.Context(), f.Admin()
		count := func(ctx context.Context, request query.Request) error {
			request.Dimension = traffic.DstPort
			_, err := admin.Query(ctx, request)
			if !errors.Is(err, query.ErrBadRequest) {
				f.t.Errorf("the error is %v, expected a bad request", err)
			}
			return err
		}
		f.expectError(count(ctx, query.Request{Regions: []string{"fra", "fra-core"}}), "state `--layer routers`")
		f.expectError(count(ctx, query.Request{Edge: "router-1"}), "state `--layer routers`")
		f.expectError(count(ctx, query.Request{Layer: routers, Region: "fra"}), "state `--layer default`")
		f.expectError(count(ctx, query.Request{Layer: "switches"}), `there is no layer "switches"`)

		f.expectError(f.NewHost("new").Enroll(api.NewEdge{Region: "fra-core"}), `region "fra-core" is in layer routers`)
		f.expectError(f.NewHost("new").Enroll(api.NewEdge{Region: "sin", Shard: new(1)}), `shard "1" is in layer routers`)
		f.expectError(f.CreateJoinToken("token", "fra-core", time.Hour), `region "fra-core" is in layer routers`)
		_, err := admin.UpdateEdges(ctx, []api.EdgeUpdate{{Name: "server", Region: "fra-core"}})
		f.expectError(err, "can change its layer")
		_, err = admin.MoveRegions(ctx, []string{"fra"}, 1)
		f.expectError(err, "can change its layer")
		_, err = admin.MoveRegions(ctx, []string{"fra-core", "ams-core"}, 2)
		testkit.RequireNoError(f.t, err)
	})
}
