package layers

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// runDefaultLayer starts a cluster that has one edge, and a shard of the layer routers without any.
func runDefaultLayer(t *testing.T, options testcluster.Options, test func(*testing.T, *fleet)) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{testcluster.Start(t, options), t, map[string]*testcluster.Host{}}
		f.AddLayerShard(catalog.Layer{Name: routers})
		f.startHost("server", api.NewEdge{Region: "fra"}, 1000)
		test(t, f)
	})
}

func TestTimeBeforeALayersFirstEdgeIsNoPartOfItsRates(t *testing.T) {
	runDefaultLayer(t, testcluster.Options{}, func(t *testing.T, f *fleet) {
		start := time.Now()
		time.Sleep(10 * time.Minute)
		for _, dimension := range []traffic.Dimension{traffic.DstPort, traffic.SrcPort} {
			_, err := f.Admin().Query(t.Context(), query.Request{Layer: routers, Dimension: dimension, Start: time.Now().Add(-time.Minute), End: time.Now()})
			f.expectError(err, "no edge was enrolled")
		}
		f.startHost("router", api.NewEdge{Region: "fra-core", Layer: routers}, 30_000)
		origin := traffic.EpochAt(time.Now()).End()
		time.Sleep(6 * time.Minute)
		for source, request := range map[query.SourceKind]query.Request{
			query.SourceHistory: {Dimension: traffic.DstPort},
			query.SourcePull:    {Dimension: traffic.SrcPort, ShouldPull: true},
			query.SourceRows:    {Dimension: traffic.SrcPort, ShouldReadRows: true},
		} {
			request.Layer, request.Start, request.End = routers, start, origin.Add(time.Minute)
			answer, err := f.Admin().Query(t.Context(), request)
			testkit.RequireNoError(t, err)
			if answer.Source != source || answer.Partial || !answer.Start.Equal(origin) || answer.Total != 6*30_000 {
				t.Errorf("the answer from %s is %+v, expected a complete one of 6 epochs from %s", source, answer, origin)
			}
		}
		median, err := f.Admin().ComputePercentiles(t.Context(), url.Values{"layer": {"routers"}, "start": {"1h"}, "percentile": {"50"}})
		testkit.RequireNoError(t, err)
		if median.StepCount != 1 || median.Results[0].Estimate != 30*30_000 {
			t.Errorf("the median is %+v, expected one step of %d packets", median, 30*30_000)
		}
	})
}

func TestEvictionInOneLayerLeavesTheHistoryOfAnother(t *testing.T) {
	if testing.Short() {
		t.Skip("runs for over an hour of virtual time")
	}
	options := testcluster.Options{Retention: time.Minute, EditConfig: func(config *coordinator.Config) {
		if config.Shard == catalog.FirstShard {
			config.HistoryBytes = member.MinHistoryBytes
		}
	}}
	runDefaultLayer(t, options, func(t *testing.T, f *fleet) {
		f.startHost("router", api.NewEdge{Region: "fra-core", Layer: routers}, 30_000)
		for region := range strings.FieldsSeq("a b c d e f g h i j k l") {
			host := f.NewHost(region)
			testkit.RequireNoError(t, host.Enroll(api.NewEdge{Region: region}))
			host.Start()
		}
		start := time.Now().Truncate(time.Hour).Add(20 * time.Minute)
		time.Sleep(68 * time.Minute)
		// A restart flushes the tables, so that the shard can measure them.
		f.StopShard(catalog.FirstShard)
		f.StartShard(catalog.FirstShard)
		time.Sleep(3 * time.Minute)
		for _, node := range f.ListNodes() {
			request := query.Request{Dimension: traffic.DstPort, Start: start, End: start.Add(time.Minute), IsPushedOnly: true}
			evicted, err := node.Client.Query(t.Context(), request)
			testkit.RequireNoError(t, err)
			if evicted.End.Equal(request.End) {
				t.Fatalf("%s answers %+v for the default layer, expected an evicted minute", node.Config.Name, evicted)
			}
			request.Layer = routers
			for _, request.ShouldReadRows = range []bool{false, true} {
				request.IsPushedOnly = !request.ShouldReadRows
				answer, err := node.Client.Query(t.Context(), request)
				if err != nil || answer.Partial || answer.Total != 6*30_000 {
					t.Errorf("%s answers %+v with the error %v, expected one minute of the layer routers", node.Config.Name, answer, err)
				}
			}
		}
	})
}

func TestMetricsAndSearchTellLayersApart(t *testing.T) {
	runDefaultLayer(t, testcluster.Options{}, func(t *testing.T, f *fleet) {
		f.startHost("router", api.NewEdge{Region: "fra-core", Layer: routers, Directions: traffic.BothDirections}, 30_000)
		time.Sleep(3 * traffic.EpochDuration)
		node := f.Shards[catalog.FirstShard][0]
		for target, expected := range map[string]bool{"/metrics": false, "/metrics?layer=routers": true} {
			if actual := strings.Contains(node.FetchText(target), "sketchmon_egress_answer_partial"); actual != expected {
				t.Errorf("%s has metrics of egress: %t, expected %t", target, actual, expected)
			}
		}
		for text, expected := range map[string]bool{"server": false, "router": true, "core": true} {
			if reply := node.FetchText(api.BasePath + "/search?q=" + text); strings.Contains(reply, `"layer":"routers"`) != expected {
				t.Errorf("the search for %q finds %s, expected the layer routers: %t", text, reply, expected)
			}
		}
	})
}

// A shard is unregistered for a moment after its start, and throughout an upgrade. Here a max_delay that contradicts shard 2 prolongs that.
func TestShardThatRegistersLateTakesNoLimitsOfTheDefaultLayer(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := &fleet{testcluster.Start(t, testcluster.Options{}), t, map[string]*testcluster.Host{}}
		f.startHost("server", api.NewEdge{Region: "fra"}, 1000)
		f.StopShard(catalog.FirstShard)
		f.AddLayerShard(catalog.Layer{Name: routers})
		f.StopShard(1)
		f.StartShard(catalog.FirstShard)
		f.AddLayerShard(catalog.Layer{Name: routers})
		for _, maxDelay := range []time.Duration{flowDelay, 0} {
			time.Sleep(20 * time.Second)
			f.StopShard(1)
			f.Shards[1][0].Config.Layer.MaxDelay = maxDelay
			f.StartShard(1)
			time.Sleep(40 * time.Second)
		}
		f.startHost("router", api.NewEdge{Region: "fra-core", Layer: routers, Shard: new(1)}, 30_000)
		time.Sleep(time.Minute)
		status, err := f.Admin().StatusParameters(t.Context(), url.Values{"layer": {"routers"}})
		testkit.RequireNoError(t, err)
		if load := status.Allocation.Load.Expected; load < 2500 || load > 3500 {
			t.Errorf("the layer is planned for %g packets/s, expected 3000", load)
		}
	})
}
