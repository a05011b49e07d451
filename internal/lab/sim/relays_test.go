package sim

import (
	"math"
	"testing"

	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func newRelayConfig(t testing.TB, spec workload.Spec, epochCount int) Config {
	config := newConfig(t, spec, epochCount)
	config.MinRelayEdgeCount = 2
	return config
}

func TestRelaysSaveBytesAndKeepTheContract(t *testing.T) {
	t.Parallel()
	spec := workload.Spec{Scenario: workload.Steady, EdgeCount: 60, RegionCount: 3, Seed: 21, HasEgress: true}
	_, report := run(t, newRelayConfig(t, spec, 4))
	checkValidity(t, report)
	for _, share := range report.TargetByScope {
		if share.Share < 0.95 {
			t.Errorf("too few keys meet their target: %+v", share)
		}
	}
	first, last := report.Epochs[0].Relays, report.Epochs[3].Relays
	if last.BundledEdgeCount != spec.EdgeCount || 5*(last.TableBytes+last.RecordBytes) > 4*last.ReplacedBytes {
		t.Errorf("the relays' part is %+v, expected all edges in at most four fifths of the bytes", last)
	}
	// The planner learns of the sites from the first bundles.
	if 20*last.TableBytes > 19*first.TableBytes {
		t.Errorf("the tables take %d bytes with the sites' quanta, and %d before", last.TableBytes, first.TableBytes)
	}
}

func TestRelaysKeepWatchesAndTheBudgetOfAFlood(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	const lastCalmEpoch = workload.FloodAllEpoch - 1
	config := newRelayConfig(t, workload.Spec{Scenario: workload.FloodAllKeys, EdgeCount: 40, RegionCount: 2, Seed: 22}, workload.FloodAllEpoch+2)
	config.Contract.Watches = config.Contract.Watches[:1]
	config.SkipsCheck, config.RetainedBytes = true, math.MaxInt
	simulation, report := run(t, config)
	config.MinRelayEdgeCount = 0
	_, direct := run(t, config)
	if calm := report.Epochs[lastCalmEpoch].Relays; calm.BundledEdgeCount != 40 {
		t.Fatalf("the last calm epoch has %+v, expected all edges in bundles", calm)
	}
	for _, epoch := range report.Epochs[lastCalmEpoch:] {
		if expected := direct.Epochs[epoch.Epoch].SummaryBytes; 20*epoch.SummaryBytes > 21*expected {
			t.Errorf("epoch %d takes %d bytes, expected at most 1.05 times the %d without relays", epoch.Epoch, epoch.SummaryBytes, expected)
		}
		keys := listLargeKeys(t, simulation, lastCalmEpoch, traffic.SrcPrefix)
		keys = append(keys[:min(len(keys), query.MaxKeyCount-1)], config.Contract.Watches[0].Key)
		expectOnTarget(t, simulation, traffic.Epoch(epoch.Epoch), traffic.SrcPrefix, keys)
	}
}

func TestBundledEdgeIsPulledForWhatItsCutTableLacks(t *testing.T) {
	t.Parallel()
	config := newRelayConfig(t, workload.Spec{Scenario: workload.Steady, EdgeCount: 8, RegionCount: 2, Seed: 23}, 2)
	config.SkipsCheck = true
	simulation, _ := run(t, config)
	edge := config.Workload.Edges[0].Name
	for name, test := range map[string]struct {
		request query.Request
		isShort bool
	}{
		"the largest keys": {query.Request{Dimension: traffic.Customer, Limit: 3}, false},
		"one small key":    {query.Request{Dimension: traffic.DstPort, Keys: []string{"9"}}, false},
		"a long ranking":   {query.Request{Dimension: traffic.SrcPrefix, Limit: 500}, true},
		"shorter prefixes": {query.Request{Dimension: traffic.SrcPrefix, PrefixLength: 8, Limit: 3}, true},
		"a sum of keys":    {query.Request{Dimension: traffic.SrcPrefix, Keys: []string{"0.0.0.0/1"}}, true},
		"pairs":            {query.Request{Dimension: traffic.CustomerDstPort, Limit: 3}, true},
	} {
		request := test.request
		request.Edge = edge
		answer, err := simulation.Query(t.Context(), request)
		testkit.RequireNoError(t, err)
		request.IsPushedOnly = true
		cut, err := simulation.Query(t.Context(), request)
		testkit.RequireNoError(t, err)
		if answer.IsPulled != test.isShort || answer.Partial || cut.IsPulled || cut.MayOmitKeys != (test.isShort && len(request.Keys) == 0) {
			t.Errorf("%s: pulled is %t, and the cut table may omit keys: %t", name, answer.IsPulled, cut.MayOmitKeys)
		}
		uppers := map[string]float64{}
		for _, result := range cut.Results {
			uppers[result.Key] = result.Upper
		}
		for _, result := range answer.Results {
			if upper := max(uppers[result.Key], cut.MaxOmittedEstimate); upper < result.Lower {
				t.Errorf("%s: the cut table allows %g, and the answer has %+v", name, upper, result)
			}
		}
	}
}

// Its CPU profile gives the costs of a feed, of a site's seal and of a bundle's validation.
func BenchmarkSitesOf200Edges(b *testing.B) {
	config := newRelayConfig(b, workload.Spec{Scenario: workload.Steady, EdgeCount: 4000, Seed: 1}, 4)
	config.SkipsCheck = true
	for b.Loop() {
		run(b, config)
	}
}
