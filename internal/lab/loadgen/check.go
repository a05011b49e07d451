package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ErrViolation indicates that the cluster broke a promise. The report says how.
var ErrViolation = errors.New("an answer breaks a promise")

// CheckConfig describes what Check observes.
type CheckConfig struct {
	// Client lists the coordinators that are queried.
	Client client.Config
	// FirstEpoch is the wall-clock epoch that is the workload's epoch 0.
	FirstEpoch traffic.Epoch
	// Check covers EpochCount epochs from the workload's epoch StartEpoch. Unless IsAuditOnly
	// is set, it follows them in real time, and starts later if StartEpoch is more than half over.
	StartEpoch, EpochCount int
	IsAuditOnly            bool
	// The intervals of the last IntervalEpochCount epochs are checked, and the totals of all.
	IntervalEpochCount int
	// UnreachableEdgeCount edges are known to be cut off, and do not count against freshness.
	UnreachableEdgeCount int
	// Each of ClientCount API clients sends a query every ClientInterval, or back to back if that is 0.
	ClientCount    int
	ClientInterval time.Duration
	Seed           uint64
	// SealSeconds, if not empty, has the time of each edge's seal.
	SealSeconds []float64
	// ProfileDirectory, if not empty, receives profiles of the epochs after the audit. Client must then have the admin role.
	ProfileDirectory string
}

// CheckReport is the result of Check. docs/internals/loadgen.md describes its fields.
type CheckReport struct {
	Sketch    traffic.SketchKind `json:"sketch"`
	EdgeCount int                `json:"edge_count"`
	Epochs    []EpochStatistics  `json:"epochs"`
	Freshness Percentiles        `json:"freshness,omitzero"`
	// ElectionCount is the rise of the shards' Raft terms while the epochs were followed.
	ElectionCount uint64 `json:"election_count"`
	// Phases and Operations are the medians over the epochs of those in Timing.
	Phases     map[string]Quantiles `json:"phases,omitempty"`
	Operations map[string]Quantiles `json:"operations,omitempty"`
	// BurstTime is until 90% of the summaries are merged, and EpochTime a whole epoch. They are by machine, and need ProfileDirectory.
	BurstTime map[string]*MachineTime `json:"burst_time,omitempty"`
	EpochTime map[string]*MachineTime `json:"epoch_time,omitempty"`
	// HistoryBytes is the most that the tables of history on any machine extrapolate to after 30 days, at the largest HistoryCoarsening of any shard.
	HistoryBytes      int64 `json:"history_bytes_30_days"`
	HistoryCoarsening int   `json:"history_coarsening_factor"`
	// Latency is by kind of query.
	Latency           map[string]Percentiles `json:"latency,omitempty"`
	AuditRefusedCount int64                  `json:"audit_refused_count"`
	audit.Report
}

// EpochStatistics describes one epoch.
type EpochStatistics struct {
	// Epoch is the workload's number for it.
	Epoch int `json:"epoch"`
	// TruePackets is of all edges.
	TruePackets uint64 `json:"true_packets"`
	// LiveStatistics is nil if the epoch was only audited.
	*LiveStatistics
	// Final is the answer after the last epoch. It is nil if the cluster refused it.
	Final            *AnswerStatistics `json:"final"`
	IntervalCoverage *float64          `json:"interval_coverage,omitempty"`
	Violations       []string          `json:"violations,omitempty"`
}

// LiveStatistics is the freshness and cost of an epoch that was followed in real time.
type LiveStatistics struct {
	// IsFresh is false if FreshnessSeconds is only the timeout.
	IsFresh          bool    `json:"fresh"`
	FreshnessSeconds float64 `json:"freshness_seconds"`
	// DefaultSeconds is when, from FreshnessSeconds on, a query without an epoch first returned this one.
	DefaultSeconds float64 `json:"default_seconds"`
	RefusedCount   int     `json:"refused_count"`
	// Live, and the sums over covered edges below, are read once the answer is fresh, and at
	// least half an epoch after its end. They are zero if the cluster refused.
	Live           *AnswerStatistics `json:"live"`
	CoveredCount   int               `json:"covered_count"`
	Packets        uint64            `json:"packets"`
	SampledPackets uint64            `json:"sampled_packets"`
	SummaryBytes   uint64            `json:"summary_bytes"`
	// The statistics below are from the middle of the epoch to the middle of the next, and omit
	// UnscrapedCount coordinators. Bytes are TCP payload. CPU and memory are those of the busiest machine.
	WireBytes              float64 `json:"wire_bytes"`
	SampleRowBytes         float64 `json:"sample_row_bytes"`
	BundledCount           float64 `json:"bundled_count"`
	DownlinkBytes          float64 `json:"downlink_bytes"`
	CoordinatorCPUSeconds  float64 `json:"coordinator_cpu_seconds"`
	CoordinatorMemoryBytes float64 `json:"coordinator_memory_bytes"`
	UnscrapedCount         int     `json:"unscraped_count,omitempty"`
	Timing                 *Timing `json:"timing"`
}

type observer struct {
	CheckConfig
	workload    *workload.Workload
	edgeIndexes map[string]int
	client      *client.Client
}

// Check observes a cluster whose roster is w's edges. It checks intervals only after the last
// epoch, so that those queries affect no other statistic. If it finds a violation, or cannot
// audit an epoch, it returns the report together with an error.
func Check(ctx context.Context, w *workload.Workload, config CheckConfig) (*CheckReport, error) {
	if config.EpochCount < 1 || config.ClientCount < 0 || config.ClientInterval < 0 {
		return nil, fmt.Errorf("%d epochs and %d clients every %s: expected at least 1 epoch and no negative value", config.EpochCount, config.ClientCount, config.ClientInterval)
	}
	apiClient, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	defer apiClient.Close()
	metrics, err := newScraper(config.Client)
	if err == nil && config.ProfileDirectory != "" {
		err = os.MkdirAll(config.ProfileDirectory, 0o777)
	}
	if err != nil {
		return nil, err
	}
	defer metrics.http.CloseIdleConnections()
	w.ComputeCycleTotals()
	o := &observer{config, w, w.IndexEdgeNames(), apiClient}
	status, statusErr := apiClient.Status(ctx)
	current, contractErr := apiClient.Contract(ctx)
	querier := &audit.RetryingQuerier{Querier: apiClient, Timeout: retryTimeout}
	checker, err := audit.NewChecker(audit.Config{
		Workload:   w,
		Querier:    querier,
		FirstEpoch: o.FirstEpoch,
		Contract:   current,
		Seed:       o.Seed,
		Schema:     sketch.Schema{Kind: status.Sketch, Dimensions: status.Dimensions},
	})
	if err := cmp.Or(statusErr, contractErr, err); err != nil {
		return nil, err
	}
	metrics.updateTargets(status)
	if !o.IsAuditOnly {
		o.StartEpoch = max(o.StartEpoch, int(traffic.EpochAt(time.Now().Add(traffic.EpochDuration/2))-o.FirstEpoch))
	}
	report := &CheckReport{Sketch: status.Sketch, EdgeCount: len(w.Edges)}
	for index := range o.EpochCount {
		report.Epochs = append(report.Epochs, EpochStatistics{Epoch: o.StartEpoch + index})
	}
	auditors := make([]*auditor, o.EpochCount)
	if !o.IsAuditOnly {
		if err := o.observeEpochs(ctx, metrics, report, auditors); err != nil {
			return nil, err
		}
	}
	err = o.auditEpochs(ctx, report, auditors, checker)
	report.AuditRefusedCount = querier.RefusedCount.Load()
	if o.ProfileDirectory != "" && !o.IsAuditOnly {
		err = errors.Join(err, o.profileMachines(ctx, metrics, report))
	}
	return report, err
}

func (o *observer) auditEpochs(ctx context.Context, report *CheckReport, auditors []*auditor, checker *audit.Checker) error {
	var tally audit.Tally
	var errs []error
	for index, a := range auditors {
		if a == nil {
			a = o.newAuditor(&report.Epochs[index])
		}
		epoch := o.FirstEpoch + traffic.Epoch(a.statistics.Epoch)
		err := a.auditTotals(ctx, checker.Querier, epoch)
		if err == nil && index >= o.EpochCount-o.IntervalEpochCount {
			err = a.auditIntervals(ctx, checker, &tally)
		}
		if errs = append(errs, err); len(a.statistics.Violations) > 0 {
			errs = append(errs, fmt.Errorf("%w: epoch %d: %s", ErrViolation, epoch, a.statistics.Violations[0]))
		}
		if err != nil && !errors.Is(err, query.ErrNotFound) {
			break // the later epochs would each wait for the same timeout
		}
	}
	report.Report = tally.Report()
	for _, group := range report.InvalidGroups {
		errs = append(errs, fmt.Errorf("%w: intervals held for %s", ErrViolation, group))
	}
	return errors.Join(errs...)
}
