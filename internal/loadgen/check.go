package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/query"
	"github.com/rivermark/sketchmon/internal/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/validity"
	"github.com/rivermark/sketchmon/internal/workload"
)

const (
	// freshShare of the reachable edges must be covered for an answer to be fresh.
	freshShare   = 0.999
	pollInterval = 10 * time.Millisecond
	// freshnessTimeout is reported as the freshness of an epoch that took longer.
	freshnessTimeout = 2 * traffic.EpochDuration
	// maxValidityEpochCount limits the last epochs whose answers are compared with the truth.
	maxValidityEpochCount = 30
)

// CheckConfig describes what Check observes.
type CheckConfig struct {
	// Client must list every coordinator, so that their metrics sum to the fleet's wire bytes.
	Client client.Config
	// FirstEpoch is the wall-clock epoch that is the workload's epoch 0.
	FirstEpoch traffic.Epoch
	// Check observes EpochCount epochs, from the workload's epoch StartEpoch or from the first that is less than half over.
	StartEpoch, EpochCount int
	// UnreachableEdgeCount edges are known to be cut off, and do not count against freshness.
	UnreachableEdgeCount int
	// Each of ClientCount API clients sends a query every ClientInterval, or back to back if that is 0.
	ClientCount    int
	ClientInterval time.Duration
	Seed           uint64
}

// CheckReport is the result of Check. docs/loadgen.md describes its fields.
type CheckReport struct {
	Sketch    traffic.SketchKind `json:"sketch"`
	EdgeCount int                `json:"edge_count"`
	Epochs    []EpochFigures     `json:"epochs"`
	Freshness Percentiles        `json:"freshness"`
	// Latency is by kind of query.
	Latency map[string]Percentiles `json:"latency,omitempty"`
	validity.Report
}

// EpochFigures is the cost and freshness of one epoch.
type EpochFigures struct {
	// Epoch is the workload's number for it.
	Epoch int `json:"epoch"`
	// IsFresh is false if FreshnessSeconds is only the timeout.
	IsFresh          bool    `json:"fresh"`
	FreshnessSeconds float64 `json:"freshness_seconds"`
	CoveredCount     int     `json:"covered_count"`
	// TruePackets is of all edges. Packets, SampledPackets and SummaryBytes are of the covered ones.
	TruePackets    uint64 `json:"true_packets"`
	Packets        uint64 `json:"packets"`
	SampledPackets uint64 `json:"sampled_packets"`
	SummaryBytes   uint64 `json:"summary_bytes"`
	// The figures below are from the middle of the epoch to the middle of the next, and omit
	// UnscrapedCount coordinators. Bytes are TCP payload. CPU and memory are those of the busiest coordinator.
	WireBytes              float64 `json:"wire_bytes"`
	DownlinkBytes          float64 `json:"downlink_bytes"`
	CoordinatorCPUSeconds  float64 `json:"coordinator_cpu_seconds"`
	CoordinatorMemoryBytes float64 `json:"coordinator_memory_bytes"`
	UnscrapedCount         int     `json:"unscraped_count,omitempty"`
}

type observer struct {
	CheckConfig
	workload *workload.Workload
	client   *client.Client
}

// Check observes a cluster that is running w. It compares answers with the truth only
// after the last epoch, so that those queries disturb no other figure. If some epochs cannot
// be compared, it returns the report of the others together with the error.
func Check(ctx context.Context, w *workload.Workload, config CheckConfig) (*CheckReport, error) {
	if config.EpochCount < 1 || config.ClientCount < 0 || config.ClientInterval < 0 {
		return nil, fmt.Errorf("%d epochs and %d clients every %s: expected at least 1 epoch and no negative value", config.EpochCount, config.ClientCount, config.ClientInterval)
	}
	apiClient, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	defer apiClient.Close()
	o := &observer{config, w, apiClient}
	status, err := apiClient.Status(ctx)
	if err != nil {
		return nil, err
	}
	o.StartEpoch = max(o.StartEpoch, int(traffic.EpochAt(time.Now().Add(traffic.EpochDuration/2))-o.FirstEpoch))
	report := &CheckReport{Sketch: status.Sketch, EdgeCount: len(w.Edges), Epochs: make([]EpochFigures, o.EpochCount)}
	if err := o.observeEpochs(ctx, report); err != nil {
		return nil, err
	}
	schema := sketch.Schema{Kind: status.Sketch, Dimensions: status.Dimensions}
	report.Report, err = o.checkValidity(ctx, slices.DeleteFunc(slices.Clone(status.Dimensions), func(d traffic.Dimension) bool { return !schema.IsCounted(d) }))
	return report, err
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

func (o *observer) observeEpochs(ctx context.Context, report *CheckReport) error {
	metrics, err := newScraper(o.Client)
	if err != nil {
		return err
	}
	start := (o.FirstEpoch + traffic.Epoch(o.StartEpoch)).Start()
	middle := func(index int) time.Time { return start.Add(time.Duration(2*index+1) * traffic.EpochDuration / 2) }
	snapshots := make([][]metricValues, o.EpochCount+1)
	group, ctx := errgroup.WithContext(ctx)
	for index := range snapshots {
		group.Go(func() error {
			err := sleepUntil(ctx, middle(index))
			snapshots[index] = metrics.scrapeAll(ctx)
			return err
		})
	}
	for index := range report.Epochs {
		report.Epochs[index].Epoch = o.StartEpoch + index
		group.Go(func() error { return o.observeEpoch(ctx, &report.Epochs[index]) })
	}
	group.Go(func() (err error) {
		report.Latency, err = o.runClients(ctx, middle(0), middle(o.EpochCount))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	var freshness latencies
	for index := range report.Epochs {
		figures := &report.Epochs[index]
		figures.addMetrics(snapshots[index], snapshots[index+1])
		freshness.add(figures.FreshnessSeconds, figures.IsFresh)
	}
	report.Freshness = freshness.summarize()
	return nil
}

func (o *observer) observeEpoch(ctx context.Context, figures *EpochFigures) error {
	epoch := o.FirstEpoch + traffic.Epoch(figures.Epoch)
	if err := sleepUntil(ctx, epoch.End()); err != nil {
		return err
	}
	figures.IsFresh = o.waitForFreshAnswer(ctx, epoch)
	figures.FreshnessSeconds = min(time.Since(epoch.End()), freshnessTimeout).Seconds()
	// The rest waits until the coordinators are idle.
	if err := sleepUntil(ctx, epoch.End().Add(traffic.EpochDuration/2)); err != nil {
		return err
	}
	for index := range o.workload.Edges {
		figures.TruePackets += o.workload.Packets(index, figures.Epoch).Count()
	}
	// An epoch that the cluster refuses, as in a loss of quorum, is reported with no covered edge.
	if view, err := o.client.Fleet(ctx, url.Values{"epoch": {fmt.Sprint(epoch)}, "epochs": {"1"}}); err == nil && len(view.Timeline) == 1 {
		total := view.Timeline[0]
		figures.CoveredCount, figures.Packets = total.CoveredCount, total.Packets
		figures.SampledPackets, figures.SummaryBytes = total.SampledPackets, total.SummaryBytes
	}
	return ctx.Err()
}

// waitForFreshAnswer polls the epoch's top source prefixes, the largest table, until they cover enough edges.
func (o *observer) waitForFreshAnswer(ctx context.Context, epoch traffic.Epoch) bool {
	ctx, cancel := context.WithDeadline(ctx, epoch.End().Add(freshnessTimeout))
	defer cancel()
	requiredCount := int(math.Ceil(freshShare * float64(len(o.workload.Edges)-o.UnreachableEdgeCount)))
	for {
		// Asking for the small table of ports first keeps the coordinator from ranking partial prefixes at every poll.
		isFresh := true
		for _, dimension := range []traffic.Dimension{traffic.DstPort, traffic.SrcPrefix} {
			answer, err := o.client.Query(ctx, query.Request{Epoch: &epoch, Dimension: dimension, Limit: 10})
			if isFresh = err == nil && answer.Coverage.CoveredCount >= requiredCount; !isFresh {
				break
			}
		}
		if isFresh || sleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return isFresh
		}
	}
}

func (o *observer) checkValidity(ctx context.Context, dimensions []traffic.Dimension) (validity.Report, error) {
	current, contractErr := o.client.Contract(ctx)
	checker, err := validity.NewChecker(validity.Config{
		Workload: o.workload, Querier: o.client, FirstEpoch: o.FirstEpoch, Contract: current, Dimensions: dimensions, Seed: o.Seed,
	})
	if err := cmp.Or(contractErr, err); err != nil {
		return validity.Report{}, err
	}
	var tally validity.Tally
	var errs []error
	for index := max(o.EpochCount-maxValidityEpochCount, 0); index < o.EpochCount; index++ {
		epochTally, err := checker.CheckEpoch(ctx, o.StartEpoch+index)
		errs = append(errs, err)
		tally.Merge(epochTally)
	}
	return tally.Report(), errors.Join(errs...)
}
