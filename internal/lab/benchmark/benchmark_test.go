package benchmark

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/lab/replay"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// This also tests package loadgen end to end: enrollment, hosted edges, and the observer.
func TestRunMeasuresRealCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for two epochs")
	}
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "sketchmon")
	testkit.RequireNoError(t, testkit.BuildExecutable(executable))
	const edgeCount = 8
	report, err := Run(t.Context(), Options{
		Cluster: cluster.Options{Executable: executable, Workload: workload.Spec{Scenario: workload.Steady, EdgeCount: edgeCount, Seed: 1}},
		Check:   loadgen.CheckConfig{EpochCount: 1, IntervalEpochCount: 1, ClientCount: 2, ClientInterval: time.Second},
	})
	if err != nil {
		t.Fatal(err)
	}
	epoch := report.Epochs[0].LiveStatistics
	truePackets := report.Epochs[0].TruePackets
	if !epoch.IsFresh || epoch.CoveredCount != edgeCount || epoch.Packets != truePackets || epoch.SampledPackets == 0 || epoch.SampledPackets >= epoch.Packets {
		t.Errorf("statistics %+v, expected a fresh, complete epoch with the true total and some packets sampled", epoch)
	}
	if epoch.SummaryBytes == 0 || epoch.WireBytes <= float64(epoch.SummaryBytes) || epoch.CoordinatorMemoryBytes == 0 || report.FleetCPUSeconds <= 0 {
		t.Errorf("statistics %+v and %g s of edge CPU, expected positive costs, and more wire bytes than summary bytes", epoch, report.FleetCPUSeconds)
	}
	if report.IntervalCount < 5000 || report.IntervalCoverage < 0.95 {
		t.Errorf("%.4f of %d intervals held, expected at least 0.95 of 5000", report.IntervalCoverage, report.IntervalCount)
	}
	if actual := report.Latency["count"].Count + report.Latency["top"].Count; actual != 20 {
		t.Errorf("the clients sent %d queries, expected 20", actual)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || !strings.HasSuffix(text.String(), fmt.Sprintf("\nsampled_packets_mean %d\n", epoch.SampledPackets)) {
		t.Errorf("error %v and output %q, expected the sampled packets last", err, text.String())
	}
}

func TestRunChecksReplayedTotals(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for two epochs")
	}
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "sketchmon")
	testkit.RequireNoError(t, testkit.BuildExecutable(executable))
	for name, hasRelays := range map[string]bool{"direct": false, "relays": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkReplay(t, executable, hasRelays)
		})
	}
}

func checkReplay(t *testing.T, executable string, hasRelays bool) {
	const edgeCount = 8
	spec, expectedBundledCount := workload.Spec{Scenario: workload.Clients, EdgeCount: edgeCount, Seed: 1, HasEgress: true}, 0.0
	if hasRelays {
		spec.RegionCount, expectedBundledCount = 1, edgeCount-1
	}
	report, err := Run(t.Context(), Options{
		Cluster: cluster.Options{
			Executable: executable, Workload: spec, HasRelays: hasRelays,
			Replay: &replay.Options{Cycle: workload.Cycle{FirstEpoch: 1, EpochCount: 2}},
		},
		Check: loadgen.CheckConfig{EpochCount: 1, IntervalEpochCount: 1, UnreachableEdgeCount: 1},
	})
	testkit.RequireNoError(t, err)
	epoch := report.Epochs[0]
	if final := epoch.Final; !epoch.IsFresh || final.CoveredCount != edgeCount-1 || !final.Partial || final.Total == 0 || final.Total != float64(final.TrueTotal) {
		t.Errorf("statistics %+v and answer %+v, expected a fresh answer with the true total of all edges but one", epoch.LiveStatistics, final)
	}
	if epoch.BundledCount != expectedBundledCount {
		t.Errorf("bundles had %g edges, expected %g", epoch.BundledCount, expectedBundledCount)
	}
	for name, expected := range map[string]int{loadgen.SealPhase: edgeCount, "send": edgeCount - 1, "validate": edgeCount - 1, "commit": edgeCount - 1, "merge": edgeCount - 1} {
		if actual := report.Phases[name]; actual.Count != expected || actual.P50Seconds <= 0 {
			t.Errorf("the phase %s has %+v, expected %d times", name, actual, expected)
		}
	}
}
