package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// freshShare of the reachable edges must be covered for an answer to be fresh.
	freshShare   = 0.999
	pollInterval = 10 * time.Millisecond
	// freshnessTimeout is reported as the freshness of an epoch that took longer.
	freshnessTimeout = 2 * traffic.EpochDuration
	// In a fleet of more than maxListedEdgeCount, listing the missing edges at every poll would delay the answer.
	maxListedEdgeCount = 20_000
)

func sleepUntil(ctx context.Context, deadline time.Time) error {
	if !wait.Sleep(ctx, time.Until(deadline)) {
		return context.Cause(ctx)
	}
	return nil
}

// observeEpochs follows the epochs in real time, with an auditor for each.
func (o *observer) observeEpochs(ctx context.Context, metrics *scraper, report *CheckReport, auditors []*auditor) error {
	start := (o.FirstEpoch + traffic.Epoch(o.StartEpoch)).Start()
	middle := func(index int) time.Time { return start.Add(time.Duration(2*index+1) * traffic.EpochDuration / 2) }
	snapshots := make([]map[target]metricValues, o.EpochCount+1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		terms := map[int]uint64{}
		for index := range snapshots {
			if err := sleepUntil(ctx, middle(index).Add(-statusTimeout)); err != nil {
				return err
			}
			statusContext, cancel := context.WithTimeout(ctx, statusTimeout)
			status, _ := o.client.Status(statusContext) // An empty one changes no target.
			cancel()
			metrics.updateTargets(status)
			report.ElectionCount += countElections(terms, status.Shards)
			report.recordHistory(status.Shards)
			if err := sleepUntil(ctx, middle(index)); err != nil {
				return err
			}
			snapshots[index] = metrics.scrapeAll(ctx)
		}
		return nil
	})
	for index := range auditors {
		group.Go(func() error {
			if err := sleepUntil(ctx, middle(index)); err != nil {
				return err
			}
			auditors[index] = o.newAuditor(&report.Epochs[index])
			return o.observeEpoch(ctx, auditors[index])
		})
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
		statistics := &report.Epochs[index]
		statistics.addMetrics(snapshots[index], snapshots[index+1])
		statistics.Timing = measureTiming(snapshots[index], snapshots[index+1])
		freshness.add(statistics.FreshnessSeconds, statistics.IsFresh)
	}
	report.Freshness = freshness.summarize()
	report.Phases = combineEpochs(report.Epochs, func(timing *Timing) map[string]Quantiles { return timing.Phases })
	report.Operations = combineEpochs(report.Epochs, func(timing *Timing) map[string]Quantiles { return timing.Operations })
	if len(o.SealSeconds) > 0 {
		report.Phases[SealPhase] = summarizeExactly(o.SealSeconds)
	}
	return nil
}

// countElections raises terms, which is by shard, to those of shards, and returns the sum of the rises of the known ones.
func countElections(terms map[int]uint64, shards []api.ShardStatus) (electionCount uint64) {
	for _, shard := range shards {
		if known := terms[shard.Shard]; shard.Term > known {
			if terms[shard.Shard] = shard.Term; known > 0 {
				electionCount += shard.Term - known
			}
		}
	}
	return electionCount
}

// observeEpoch counts a refused query and carries on, so that it outlasts a fault.
func (o *observer) observeEpoch(ctx context.Context, a *auditor) error {
	statistics := a.statistics
	statistics.LiveStatistics = new(LiveStatistics)
	epoch := o.FirstEpoch + traffic.Epoch(statistics.Epoch)
	if err := sleepUntil(ctx, epoch.End()); err != nil {
		return err
	}
	freshness := o.waitForFreshAnswer(ctx, epoch, a)
	statistics.IsFresh, statistics.FreshnessSeconds = freshness < freshnessTimeout, freshness.Seconds()
	o.waitForDefaultEpoch(ctx, epoch)
	statistics.DefaultSeconds = min(time.Since(epoch.End()), freshnessTimeout).Seconds()
	// The rest waits until the coordinators are idle.
	if err := sleepUntil(ctx, epoch.End().Add(traffic.EpochDuration/2)); err != nil {
		return err
	}
	if answer, err := o.client.Query(ctx, query.Request{Epoch: &epoch, Dimension: traffic.SrcPrefix, ExpandMissing: a.needsExpansion()}); err != nil {
		statistics.RefusedCount++
	} else if statistics.Live, a.livePartialIndexes = a.inspect(answer); answer.Partial {
		a.livePartial = answer
	}
	if view, err := o.client.Fleet(ctx, url.Values{"epoch": {fmt.Sprint(epoch)}, "epochs": {"1"}}); err != nil || len(view.Timeline) != 1 {
		statistics.RefusedCount++
	} else {
		total := view.Timeline[0]
		statistics.CoveredCount = total.CoveredCount
		statistics.Packets = total.Packets
		statistics.SampledPackets = total.SampledPackets
		statistics.SummaryBytes = total.SummaryBytes
	}
	if o.workload.Egress != nil {
		if view, err := o.client.Fleet(ctx, url.Values{"direction": {"egress"}, "epoch": {fmt.Sprint(epoch)}, "epochs": {"1"}}); err != nil || len(view.Timeline) != 1 {
			statistics.RefusedCount++
		} else {
			statistics.Packets += view.Timeline[0].Packets
			statistics.SampledPackets += view.Timeline[0].SampledPackets
		}
	}
	return ctx.Err()
}

// waitForDefaultEpoch polls until a query without an epoch returns epoch or a later one, or until freshnessTimeout.
func (o *observer) waitForDefaultEpoch(ctx context.Context, epoch traffic.Epoch) {
	ctx, cancel := context.WithDeadline(ctx, epoch.End().Add(freshnessTimeout))
	defer cancel()
	for {
		answer, err := o.client.Query(ctx, query.Request{Dimension: traffic.SrcPrefix, Limit: 10, OmitMissing: true})
		if err == nil && answer.Epoch >= epoch || sleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return
		}
	}
}

// waitForFreshAnswer polls until the epoch's top source prefixes, from the largest table, cover enough edges.
// It returns the time from the epoch's end to the arrival of that answer, or freshnessTimeout.
func (o *observer) waitForFreshAnswer(ctx context.Context, epoch traffic.Epoch, a *auditor) (freshness time.Duration) {
	ctx, cancel := context.WithDeadline(ctx, epoch.End().Add(freshnessTimeout))
	defer cancel()
	requiredCount := int(math.Ceil(freshShare * float64(len(o.workload.Edges)-o.UnreachableEdgeCount)))
	isCovered := func(dimension traffic.Dimension) bool {
		omitMissing := dimension == traffic.DstPort && len(o.workload.Edges) > maxListedEdgeCount
		answer, err := o.client.Query(ctx, query.Request{Epoch: &epoch, Dimension: dimension, Limit: 10, OmitMissing: omitMissing, ExpandMissing: !omitMissing && a.needsExpansion()})
		if err != nil {
			if !errors.Is(err, query.ErrNotFound) {
				a.statistics.RefusedCount++
			}
			return false
		}
		freshness = time.Since(epoch.End())
		if !omitMissing {
			a.inspect(answer)
		}
		return answer.Coverage.CoveredCount >= requiredCount
	}
	// Asking for the small table of ports first keeps the coordinator from ranking partial prefixes at every poll.
	for !isCovered(traffic.DstPort) || !isCovered(traffic.SrcPrefix) {
		if sleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return freshnessTimeout
		}
	}
	return min(freshness, freshnessTimeout)
}
