package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const scrapeTimeout = 2 * time.Second

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("sketchmon_"+name, help, labels, nil)
}

var (
	answerAvailable = newDescription("answer_available", "1 if this coordinator can answer about the newest epoch.")
	answerEnd       = newDescription("answer_end_timestamp_seconds", "End of the newest epoch.")
	answerMaxDelay  = newDescription("answer_max_delay_seconds", "In a layer of flows: the longest time from a packet to the epoch that counts it.", "time_basis")
	expectedEdges   = newDescription("answer_expected_edges", "Edges enrolled in the newest epoch.")

	// Egress has names of its own, since a label would add it to every existing sum over a metric.
	answerMetrics = [traffic.DirectionCount]directionMetrics{traffic.Ingress: newDirectionMetrics(""), traffic.Egress: newDirectionMetrics("egress_")}

	planSampleRate = newDescription("plan_samples_per_second", "Sampled packets of the fleet: planned, planned for a surge, and the budget.", "kind")
	planBytes      = newDescription("plan_uplink_bytes", "Planned size of one epoch's summaries.")
	planDataAge    = newDescription("plan_data_age_seconds", "Mean age of the load reports behind the plan, weighted by load.")
	planShortfalls = newDescription("plan_unmet_targets", "Scopes and watches whose accuracy target is unmet, limited by a budget or by the last epoch's load.")

	firingAlerts = newDescription("alerts_firing", "Traffic alerts that are firing.")
	alertErrors  = newDescription("alert_errors", "Alert rules that cannot be evaluated, plus 1 if delivery fails.")
)

// directionMetrics describes the answers about one direction.
type directionMetrics struct {
	partial, coveredEdges, gapEdges   *prometheus.Desc
	regionCoveredShare, keysPartial   *prometheus.Desc
	fleetRates, regionRates, keyRates map[traffic.Measure]*prometheus.Desc
}

func newDirectionMetrics(prefix string) directionMetrics {
	keyLabels := []string{"selection", "dimension", "key", "bound"}
	return directionMetrics{
		partial:      newDescription(prefix+"answer_partial", "1 if an edge is missing or degraded in the newest epoch, so that rates may be short."),
		keysPartial:  newDescription(prefix+"selection_partial", "1 if the key_ rates of a selection and dimension may be short, or are absent.", "selection", "dimension"),
		coveredEdges: newDescription(prefix+"answer_covered_edges", "Edges counted in the newest epoch."),
		gapEdges:     newDescription(prefix+"answer_gap_edges", "Edges that are missing or degraded in the newest epoch.", "reason"),
		fleetRates: map[traffic.Measure]*prometheus.Desc{
			traffic.Packets: newDescription(prefix+"fleet_packets_per_second", "Packets of the covered edges in the newest epoch."),
			traffic.Bytes:   newDescription(prefix+"fleet_bytes_per_second", "Link-layer bytes of the covered edges in the newest epoch."),
		},
		regionCoveredShare: newDescription(prefix+"region_covered_share", "Share of a region's edges that are counted in the newest epoch.", "region"),
		regionRates: map[traffic.Measure]*prometheus.Desc{
			traffic.Packets: newDescription(prefix+"region_packets_per_second", "Packets of a region's covered edges in the newest epoch.", "region"),
			traffic.Bytes:   newDescription(prefix+"region_bytes_per_second", "Link-layer bytes of a region's covered edges in the newest epoch.", "region"),
		},
		keyRates: map[traffic.Measure]*prometheus.Desc{
			traffic.Packets: newDescription(prefix+"key_packets_per_second", "Packets of a top, watched or named key in the newest epoch.", keyLabels...),
			traffic.Bytes:   newDescription(prefix+"key_bytes_per_second", "Link-layer bytes of a top, watched or named key in the newest epoch.", keyLabels...),
		},
	}
}

// clusterCollector exports the cluster's answers and plan. It queries at each scrape, so
// it never repeats an old value: what cannot be answered is absent.
type clusterCollector struct {
	*server
	layer traffic.Layer
	// requested is from the parameters of the scrape. Collect sets *refusal if the cluster cannot count one of them.
	requested []keySelection
	refusal   *error
}

// gaugeWriter sends gauges to a scrape.
type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) write(description *prometheus.Desc, value float64, labels ...string) {
	w <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// Describe sends nothing, which permits Collect to send a varying set of metrics.
func (clusterCollector) Describe(chan<- *prometheus.Desc) {}

func (c clusterCollector) Collect(metrics chan<- prometheus.Metric) {
	defer c.guard.panics.Recover(new(error)) // The scrape keeps the other metrics.
	ctx, cancel := context.WithTimeout(query.WithLayer(context.Background(), c.layer), scrapeTimeout)
	defer cancel()
	status, err := c.Backend.Status(ctx, api.StatusOptions{OmitShards: true, OmitAllocation: true})
	if err != nil || !status.Ready {
		gaugeWriter(metrics).write(answerAvailable, 0)
		return
	}
	// Each of these queries reaches every shard, so only the first coordinator of a machine repeats them.
	if status.Name != catalog.FindMachine(status.Name) {
		_, err := c.fetchEpochStatus(ctx, nil)
		gaugeWriter(metrics).write(answerAvailable, convertBool(err == nil))
		return
	}
	if planned, err := c.Backend.Status(ctx, api.StatusOptions{OmitShards: true}); err == nil {
		writePlan(metrics, planned)
	}
	// The absence of the alerts' metrics reports an outage of the first shard, so no other shard may delay them.
	var group parallel.WaitGroup
	group.Go(func() { c.writeAlerts(ctx, metrics) })
	defer group.Wait()
	c.writeAnswers(ctx, metrics, status.Dimensions)
}

func writePlan(w gaugeWriter, status api.Status) {
	if status.Allocation == nil {
		return
	}
	plan := status.Allocation.SumDirections()
	w.write(planSampleRate, plan.Cost.SampleRate, "planned")
	w.write(planSampleRate, plan.SurgeSampleRate, "surge")
	w.write(planSampleRate, plan.SampleRateBudget, "budget")
	w.write(planBytes, plan.Cost.SummaryBytes)
	w.write(planDataAge, plan.DataAgeSeconds)
	var unmetCount float64
	for _, shortfall := range plan.Shortfalls {
		unmetCount += float64(shortfall.Count)
	}
	for _, watch := range plan.Watches {
		unmetCount += convertBool(watch.Accuracy.LimitedBy != "")
	}
	w.write(planShortfalls, unmetCount)
}

func (c clusterCollector) writeAlerts(ctx context.Context, w gaugeWriter) {
	if c.Alerts == nil || c.layer != traffic.DefaultLayer {
		return
	}
	state, err := c.Alerts.State(ctx)
	if err != nil {
		return
	}
	firingCount := 0.0
	errorCount := convertBool(state.DeliveryError != "")
	for _, alert := range state.Alerts {
		firingCount += convertBool(alert.IsFiring())
	}
	for _, evaluation := range state.Evaluations {
		errorCount += convertBool(evaluation.Error != "")
	}
	w.write(firingAlerts, firingCount)
	w.write(alertErrors, errorCount)
}

func (c clusterCollector) writeAnswers(ctx context.Context, w gaugeWriter, dimensions []traffic.Dimension) {
	newest, err := c.probeEpoch(ctx, query.Request{AbridgesGaps: true})
	w.write(answerAvailable, convertBool(err == nil))
	if err != nil {
		return
	}
	w.write(answerEnd, float64(newest.End.Unix()))
	if newest.CountsFlows() {
		w.write(answerMaxDelay, float64(newest.MaxDelaySeconds), newest.TimeBasis)
	}
	w.write(expectedEdges, float64(newest.Coverage.ExpectedCount))
	c.writeDirection(ctx, w, dimensions, newest)
	// A fleet that counts no egress has no such metrics, so that none reads as 0.
	if egress, err := c.probeEpoch(ctx, query.Request{Epoch: &newest.Epoch, Direction: traffic.Egress, AbridgesGaps: true}); err == nil && (egress.Coverage.CoveredCount > 0 || c.hasEgressEdge(ctx)) {
		c.writeDirection(ctx, w, dimensions, egress)
	}
}

// hasEgressEdge reports whether an edge of the layer is enrolled with directions that name egress.
func (c clusterCollector) hasEgressEdge(ctx context.Context) bool {
	edges, _ := c.Backend.Roster(ctx) // Without a roster, the next scrape decides.
	regions := map[string]bool{}
	for _, edge := range edges {
		if edge.Directions.Contains(traffic.Egress) {
			regions[edge.Region] = true
		}
	}
	if len(regions) == 0 {
		return false
	}
	layers, err := c.findRegionLayers(ctx)
	return err == nil && slices.ContainsFunc(slices.Collect(maps.Keys(regions)), func(region string) bool { return layers[region] == c.layer })
}

// writeDirection writes the rates and the coverage of the epoch and the direction of newest.
func (c clusterCollector) writeDirection(ctx context.Context, w gaugeWriter, dimensions []traffic.Dimension, newest *query.Answer) {
	metrics := &answerMetrics[newest.Direction]
	current, err := c.Backend.Contract(ctx)
	isPartial := newest.Partial || err != nil
	watchedKeys := map[traffic.Dimension][]string{}
	for _, watch := range current.Watches {
		// One invalid key would fail the query of all.
		_, keyErr := query.ParseKeyRange(watch.Dimension, watch.Key, nil)
		if watch.Direction == newest.Direction && !errors.Is(keyErr, query.ErrInvalidKey) {
			watchedKeys[watch.Dimension] = append(watchedKeys[watch.Dimension], watch.Key)
		}
	}
	for measure, description := range metrics.fleetRates {
		fleet := newest
		if measure != newest.Measure {
			fleet, err = c.probeEpoch(ctx, query.Request{Epoch: &newest.Epoch, Direction: newest.Direction, Measure: measure, OmitMissing: true})
			isPartial = isPartial || err != nil
		}
		if fleet != nil && hasCoveredEdge(fleet) {
			w.write(description, fleet.Total/traffic.EpochDuration.Seconds())
		}
	}
	for _, selection := range listKeySelections(c.requested, dimensions, watchedKeys) {
		isSelectionPartial := c.writeSelection(ctx, w, selection, newest)
		w.write(metrics.keysPartial, convertBool(isSelectionPartial), selection.label, selection.dimension.String())
		// A requested dimension can lack edges for good, such as those without interfaces.
		isPartial = isPartial || isSelectionPartial && !selection.isRequested
	}
	w.write(metrics.partial, convertBool(isPartial))
	metrics.writeCoverage(w, newest)
	c.writeRegions(ctx, w, newest)
}

// hasCoveredEdge reports whether the rates of answer are known. Otherwise they must not read as 0.
func hasCoveredEdge(answer *query.Answer) bool {
	return !answer.Partial || answer.Coverage.CoveredEdgeEpochCount > 0
}

// writeSelection writes the rates of selection in the epoch and the direction of newest, and reports whether any is partial or absent.
func (c clusterCollector) writeSelection(ctx context.Context, w gaugeWriter, selection keySelection, newest *query.Answer) (isPartial bool) {
	for measure, description := range answerMetrics[newest.Direction].keyRates {
		var results []query.Result
		for _, request := range selection.buildRequests(newest, measure) {
			answer, err := c.Backend.Query(ctx, request)
			if selection.isRequested && errors.Is(err, query.ErrBadRequest) && !errors.Is(err, query.ErrEmptyScope) {
				*c.refusal = fmt.Errorf("the keys of %s cannot be scraped: %w", selection.dimension, err)
			}
			if isPartial = isPartial || err != nil || answer.Partial || answer.NameError != nil; err == nil && hasCoveredEdge(answer) {
				results = append(results, answer.Results...)
			}
		}
		if selection.topCount+len(selection.keys) > 0 {
			writeResults(w, description, selection, results)
		}
	}
	return isPartial
}

// writeRegions writes no rate for a region without a covered edge, so that it does not read as 0.
func (c clusterCollector) writeRegions(ctx context.Context, w gaugeWriter, newest *query.Answer) {
	metrics := &answerMetrics[newest.Direction]
	for measure, description := range metrics.regionRates {
		answer, err := c.probeEpoch(ctx, query.Request{
			Epoch:         &newest.Epoch,
			Direction:     newest.Direction,
			Measure:       measure,
			SplitByRegion: true,
			OmitMissing:   true,
		})
		if err != nil {
			return
		}
		for _, region := range answer.Regions {
			if region.CoveredCount > 0 {
				w.write(description, region.Total/traffic.EpochDuration.Seconds(), region.Region)
			}
			if measure == traffic.Packets {
				w.write(metrics.regionCoveredShare, float64(region.CoveredCount)/float64(max(region.ExpectedCount, 1)), region.Region)
			}
		}
	}
}

func writeResults(w gaugeWriter, description *prometheus.Desc, selection keySelection, results []query.Result) {
	// Two watches can spell one key differently, and a repeated series would fail the scrape.
	isWritten := map[string]bool{}
	for _, result := range results {
		key := strings.ToValidUTF8(result.Key, "\uFFFD")
		// Nothing has counted a customer that is not in the map, an unknown name, or a key without a covered edge, so its rate must not read as 0.
		if isWritten[key] || result.IsUnknown || result.HasUnknownName || result.HasNoCoveredEdge {
			continue
		}
		isWritten[key] = true
		for bound, count := range map[string]float64{"estimate": result.Estimate, "lower": result.Lower, "upper": result.Upper} {
			w.write(description, count/traffic.EpochDuration.Seconds(), selection.label, selection.dimension.String(), key, bound)
		}
	}
}

func (m *directionMetrics) writeCoverage(w gaugeWriter, answer *query.Answer) {
	w.write(m.coveredEdges, float64(answer.Coverage.CoveredCount))
	countByReason := map[traffic.Reason]float64{traffic.ReasonNoSummary: 0}
	for _, gaps := range [][]query.Gap{answer.Coverage.Missing, answer.Coverage.Degraded} {
		for _, gap := range gaps {
			countByReason[gap.Reason]++
		}
	}
	for _, count := range slices.Concat(answer.Coverage.UnlistedMissing, answer.Coverage.UnlistedDegraded) {
		countByReason[count.Reason] += float64(count.EdgeCount)
	}
	for reason, count := range countByReason {
		w.write(m.gapEdges, count, string(reason))
	}
}
