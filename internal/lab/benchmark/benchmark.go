// Package benchmark measures the cost, freshness and validity of answers on a demo cluster.
package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/lab/cluster"
	"github.com/rivermark/sketchmon/internal/lab/loadgen"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Options describes a run.
type Options struct {
	Cluster cluster.Options
	// Check's Client and FirstEpoch are set by Run. Its StartEpoch is the number of warm-up epochs.
	Check loadgen.CheckConfig
	// Alerts is in force from the cluster's start.
	Alerts alert.Config
	// RealEdgeEpochCount, unless 0, is the epochs for which eBPF edge processes are measured after the check.
	RealEdgeEpochCount int
	// RealEdgeExecutable runs those edges. The default is the running binary.
	RealEdgeExecutable string
}

// RealEdgeCost is the cores that the fleet takes if each edge is a process with an eBPF program. A workload
// with egress is measured in both directions, and with offloaded buffers.
type RealEdgeCost struct {
	QuietProcessCores float64 `json:"quiet_process_cores"`
	BusyProcessCores  float64 `json:"busy_process_cores"`
	// KernelCores is the time that the programs add to an empty one.
	KernelCores float64 `json:"kernel_cores"`
}

// Report is the result of a run.
type Report struct {
	*loadgen.CheckReport
	// The CPU seconds of the whole fleet, and of the costliest measured edge, in the epoch with the most sampled packets. They are 0 in a replay.
	FleetCPUSeconds   float64 `json:"fleet_cpu_seconds"`
	MaxEdgeCPUSeconds float64 `json:"max_edge_cpu_seconds"`
	// Relays is nil without relays.
	Relays *loadgen.RelayCost `json:"relays,omitempty"`
	// RealEdges is nil without Options.RealEdgeEpochCount.
	RealEdges *RealEdgeCost `json:"real_edges,omitempty"`
}

// Run starts a cluster, observes it, stops it, and then measures edge CPU on the idle machine.
// If an answer broke a promise, it returns the report together with that error.
func Run(ctx context.Context, options Options) (*Report, error) {
	options.Cluster.Retention = cluster.DefaultRetention + time.Duration(options.Check.EpochCount)*traffic.EpochDuration
	if options.RealEdgeEpochCount < 0 {
		return nil, fmt.Errorf("the real edges' epoch count is %d, expected at least 0", options.RealEdgeEpochCount)
	} else if options.RealEdgeEpochCount > 0 {
		if err := checkRealEdgeSupport(); err != nil {
			return nil, fmt.Errorf("real edges require root on Linux: %w", err)
		}
	}
	if options.Cluster.Replay != nil && options.RealEdgeEpochCount > 0 {
		return nil, errors.New("real edges cannot be measured in a replay")
	}
	options.Cluster.UnreachableEdgeCount = options.Check.UnreachableEdgeCount
	running, err := cluster.Start(ctx, options.Cluster)
	if err != nil {
		return nil, err
	}
	if _, err := running.Client.SetAlerts(ctx, options.Alerts); err != nil {
		return nil, errors.Join(err, running.Stop())
	}
	options.Check.FirstEpoch, options.Check.SealSeconds = running.FirstEpoch, running.SealSeconds
	options.Check.Client.Token = running.Client.Config().Token
	for _, coordinator := range running.Coordinators {
		options.Check.Client.URLs = append(options.Check.Client.URLs, coordinator.APIURL)
	}
	relayCost := make(chan *loadgen.RelayCost, 1)
	go func() { relayCost <- measureRelays(ctx, running, options.Check) }()
	checked, checkErr := loadgen.Check(ctx, running.Workload, options.Check)
	if checked == nil {
		return nil, errors.Join(checkErr, running.Stop())
	}
	report := &Report{CheckReport: checked, Relays: <-relayCost}
	if options.Cluster.Replay != nil {
		return report, errors.Join(checkErr, running.Stop())
	}
	cpu, loads, err := prepareEdgeMeter(ctx, running, checked)
	if err == nil && options.RealEdgeEpochCount > 0 {
		report.RealEdges, err = measureRealEdges(ctx, running, options, cpu.epoch, loads)
	}
	if err := errors.Join(err, running.Stop()); err != nil {
		return nil, errors.Join(checkErr, err)
	}
	report.FleetCPUSeconds, report.MaxEdgeCPUSeconds = cpu.measureFleet(loads)
	return report, checkErr
}

// measureRelays returns the cost of the relays in the epochs of check, or nil if there are none.
func measureRelays(ctx context.Context, running *cluster.Cluster, check loadgen.CheckConfig) *loadgen.RelayCost {
	var urls []string
	for _, process := range running.RelayProcesses {
		urls = append(urls, process.MetricsURL)
	}
	if urls == nil {
		return nil
	}
	return loadgen.MeasureRelays(ctx, urls, running.FirstEpoch+traffic.Epoch(check.StartEpoch), check.EpochCount)
}

// prepareEdgeMeter reads the edges' rates in the epoch with the most sampled packets.
func prepareEdgeMeter(ctx context.Context, running *cluster.Cluster, report *loadgen.CheckReport) (cpu *edgeMeter, loads []edgeLoad, err error) {
	busiest := report.Epochs[0]
	for _, statistics := range report.Epochs {
		if statistics.SampledPackets > busiest.SampledPackets {
			busiest = statistics
		}
	}
	epoch := running.FirstEpoch + traffic.Epoch(busiest.Epoch)
	if loads, err = fetchEdgeLoads(ctx, running, epoch, traffic.Ingress); err != nil {
		return nil, nil, err
	}
	customers, err := running.Workload.BuildCustomerMap()
	schema := sketch.Schema{Kind: report.Sketch, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: customers.Digest()}
	return &edgeMeter{
		workload:  running.Workload,
		epoch:     busiest.Epoch,
		byteLimit: contract.Default().Budgets.SummaryBytes,
		settings:  meter.Settings{Epoch: epoch, Schema: schema, Customers: customers},
	}, loads, err
}

// fetchEdgeLoads returns the edges that are fully covered in epoch.
func fetchEdgeLoads(ctx context.Context, running *cluster.Cluster, epoch traffic.Epoch, direction traffic.Direction) (loads []edgeLoad, err error) {
	edgeIndexes := running.Workload.IndexEdgeNames()
	parameters := url.Values{"epoch": {fmt.Sprint(epoch)}, "epochs": {"1"}, "direction": {direction.String()}}
	fleet, err := running.Client.Fleet(ctx, parameters)
	if err != nil {
		return nil, err
	}
	for _, region := range fleet.Regions {
		if region.CoveredCount == 0 {
			continue
		}
		parameters.Set("region", region.Region)
		view, err := running.Client.Fleet(ctx, parameters)
		if err != nil {
			return nil, err
		}
		for _, edge := range view.Edges {
			if edge.Reason == "" {
				loads = append(loads, edgeLoad{edgeIndexes[edge.Edge], edge})
			}
		}
	}
	return loads, nil
}

// WriteText writes one statistic per line, with the headline last. Scripts compare these lines across versions.
func (r *Report) WriteText(output io.Writer) error {
	var text string
	addLine := func(name string, value float64) {
		text += fmt.Sprintf("%s %s\n", name, strconv.FormatFloat(math.Round(value*1e4)/1e4, 'f', -1, 64))
	}
	addMeanAndMax := func(name string, read func(loadgen.EpochStatistics) float64) {
		var sum, largest float64
		for _, statistics := range r.Epochs {
			sum, largest = sum+read(statistics), max(largest, read(statistics))
		}
		addLine(name+"_max", largest)
		addLine(name+"_mean", sum/float64(len(r.Epochs)))
	}
	epochSeconds := traffic.EpochDuration.Seconds()
	addLine("edge_count", float64(r.EdgeCount))
	addLine("epoch_count", float64(len(r.Epochs)))
	addMeanAndMax("missing_edges", func(e loadgen.EpochStatistics) float64 { return float64(r.EdgeCount - e.CoveredCount) })
	addMeanAndMax("packets", func(e loadgen.EpochStatistics) float64 { return float64(e.Packets) })
	addLine("interval_coverage", r.IntervalCoverage)
	addLine("interval_coverage_lowest_group", r.Lowest.Share)
	addLine("target_met_share", r.TargetMetShare)
	addLine("freshness_seconds_p50", r.Freshness.P50Seconds)
	addLine("freshness_seconds_p99", r.Freshness.P99Seconds)
	addQuantiles := func(name string, quantiles loadgen.Quantiles) {
		if quantiles.Count > 0 {
			addLine(name+"_seconds_p50", quantiles.P50Seconds)
			addLine(name+"_seconds_p90", quantiles.P90Seconds)
			addLine(name+"_seconds_p99", quantiles.P99Seconds)
			addLine(name+"_seconds_last", quantiles.LastSeconds)
		}
	}
	for _, name := range loadgen.PhaseNames {
		addQuantiles("phase_"+name, r.Phases[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.Operations)) {
		addQuantiles(name, r.Operations[name])
	}
	addShares := func(name string, machines map[string]*loadgen.MachineTime) {
		var shares [4]float64
		for _, m := range machines {
			for index, seconds := range [...]float64{m.Computing, m.Network, m.Disk, m.Waiting} {
				shares[index] += seconds / (m.Cores * m.WindowSeconds * float64(len(machines)))
			}
		}
		for index, category := range [...]string{"computing", "network", "disk", "waiting"} {
			if len(machines) > 0 {
				addLine(name+"_"+category+"_share", shares[index])
			}
		}
	}
	addShares("burst", r.BurstTime)
	addShares("epoch", r.EpochTime)
	addLine("history_bytes_30_days", float64(r.HistoryBytes))
	addLine("history_coarsening_factor", float64(r.HistoryCoarsening))
	addLine("election_count", float64(r.ElectionCount))
	for _, kind := range slices.Sorted(maps.Keys(r.Latency)) {
		addLine(kind+"_failure_count", float64(r.Latency[kind].FailureCount))
		addLine(kind+"_latency_seconds_p50", r.Latency[kind].P50Seconds)
		addLine(kind+"_latency_seconds_p99", r.Latency[kind].P99Seconds)
	}
	addMeanAndMax("coordinator_cores", func(e loadgen.EpochStatistics) float64 { return e.CoordinatorCPUSeconds / epochSeconds })
	addMeanAndMax("coordinator_memory_bytes", func(e loadgen.EpochStatistics) float64 { return e.CoordinatorMemoryBytes })
	if r.FleetCPUSeconds > 0 {
		addLine("busiest_edge_cores", r.MaxEdgeCPUSeconds/epochSeconds)
		addLine("fleet_edge_cores", r.FleetCPUSeconds/epochSeconds)
	}
	if cost := r.Relays; cost != nil {
		addLine("relay_cores", cost.Cores)
		addLine("relay_memory_bytes", cost.MemoryBytes)
		addLine("relay_site_bytes_mean", cost.SiteBytes)
		addLine("relay_bundles_mean", cost.BundleCount)
		addLine("relay_bundled_edges_mean", cost.BundledCount)
		addLine("relay_returned_edges_mean", cost.ReturnedCount)
	}
	if cost := r.RealEdges; cost != nil {
		addLine("fleet_quiet_process_cores", cost.QuietProcessCores)
		addLine("fleet_busy_process_cores", cost.BusyProcessCores)
		addLine("fleet_kernel_cores", cost.KernelCores)
		addLine("fleet_real_edge_cores", cost.QuietProcessCores+cost.BusyProcessCores+cost.KernelCores)
	}
	addMeanAndMax("bundled_edges", func(e loadgen.EpochStatistics) float64 { return e.BundledCount })
	addMeanAndMax("downlink_bytes", func(e loadgen.EpochStatistics) float64 { return e.DownlinkBytes })
	addMeanAndMax("summary_bytes", func(e loadgen.EpochStatistics) float64 { return float64(e.SummaryBytes) })
	addMeanAndMax("wire_bytes", func(e loadgen.EpochStatistics) float64 { return e.WireBytes })
	addMeanAndMax("sample_row_bytes", func(e loadgen.EpochStatistics) float64 { return e.SampleRowBytes })
	addMeanAndMax("sampled_packets", func(e loadgen.EpochStatistics) float64 { return float64(e.SampledPackets) })
	_, err := fmt.Fprintf(output, "sketch %s\n%s", r.Sketch, text)
	return err
}
