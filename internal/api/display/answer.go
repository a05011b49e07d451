package display

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxListedEdgeCount limits the edges that the table form names for one reason.
const maxListedEdgeCount = 8

const noiseNote, unknownKeyNote = "cannot be told from noise", "not in the customer map"

const restrictedGapNote = "PARTIAL: some traffic was not counted, so the true counts may be higher."

const unknownLoadNote = "The load of %s is unknown. That share is a guess, which takes it to be as busy as the others."

// NewAnswer describes the answer to count or top. Every CSV row carries its epoch and coverage.
func NewAnswer(answer *query.Answer, now time.Time) *Document {
	return NewFilteredAnswer(answer, 0, now)
}

// NewFilteredAnswer is NewAnswer with the total of the traffic that the answer's filters select, which its
// shares refer to. Under filters, it shows no shares if filteredTotal is 0.
func NewFilteredAnswer(answer *query.Answer, filteredTotal float64, now time.Time) *Document {
	return &Document{value: answer, addContent: func(d *Document, format Format) { d.addAnswer(answer, filteredTotal, now, format) }}
}

// addAnswer is the Document.addContent of NewFilteredAnswer.
func (d *Document) addAnswer(answer *query.Answer, filteredTotal float64, now time.Time, format Format) {
	scope := formatScope(answer.Layer, answer.Scope, answer.Region+answer.Edge, answer.Labels, answer.Filters)
	epochs := fmt.Sprint("Epoch ", answer.Epoch)
	if first := traffic.EpochAt(answer.Start); first < answer.Epoch {
		epochs = fmt.Sprintf("Epochs %d to %d", first, answer.Epoch)
	}
	d.addLine("%s: %s", epochs, formatPeriod(answer.Start, answer.End, now))
	d.addLine("Scope: %s, %s. Bounds hold the true count with %s confidence.", scope, answer.Direction, formatPercent(answer.Confidence))
	d.addTiming(answer.Timing)
	if answer.IsPulled {
		d.addLine("Pulled from the edges' recent samples.")
	}
	d.addRowSource(answer.Source, answer.RowTier)
	for _, build := range answer.Databases {
		d.addLine("Database of %s: %s.", build.Field, build)
	}
	d.addCoverage(answer)
	d.addUncovered(answer.Uncovered)

	d.addRecord("key", "estimate", "lower", "upper", "meets_target", "dimension", "measure", "scope",
		"epoch", "start", "end", "partial", "covered_count", "expected_count", "direction",
		"below_resolution", "edge_epoch_share", "estimated_traffic_share", "uncovered", "load_unknown", "unknown_key", "may_omit_keys", "max_omitted_estimate")
	start, end, uncovered := answer.Start.Format(time.RFC3339), answer.End.Format(time.RFC3339), formatPeriods(answer.Uncovered)
	addRecord := func(resultCells []any, scope string, isPartial bool, coveredCount, expectedCount int, isBelowResolution, isUnknown any) {
		d.addRecord(append(resultCells, answer.Dimension, answer.Measure, scope,
			answer.Epoch, start, end, isPartial, coveredCount, expectedCount, answer.Direction,
			isBelowResolution, answer.Coverage.EdgeEpochShare, answer.Coverage.EstimatedTrafficShare, uncovered,
			answer.Coverage.IsLoadUnknown, isUnknown, answer.MayOmitKeys, answer.MaxOmittedEstimate)...)
	}
	if (answer.Partial || answer.MaxOmittedEstimate > 0) && len(answer.Results) == 0 { // Without a row, the answer would read as no traffic.
		addRecord([]any{"", "", "", "", ""}, scope, answer.Partial, answer.Coverage.CoveredCount, answer.Coverage.ExpectedCount, "", "")
	}
	var rows [][]string
	addResult := func(result query.Result, scope, label string, isPartial bool, coveredCount, expectedCount int, note string) {
		// Without a target, there is no verdict.
		meetsTarget := chooseText(answer.Target != nil, fmt.Sprint(result.MeetsTarget))
		isUncovered := result.HasNoCoveredEdge
		addRecord(append([]any{result.Key}, blankCells(isUncovered, result.Estimate, result.Lower, blankUpper(result), meetsTarget)...),
			scope, isPartial, coveredCount, expectedCount, result.IsBelowResolution, result.IsUnknown)
		if format != Table {
			return
		}
		cells := append(formatResult(result, computeRateFactor(answer.Measure, answer.Start, answer.End), isPartial),
			formatShare(result, answer, filteredTotal), humanize.Commaf(result.Estimate))
		rows = append(rows, slices.Concat([]string{label}, dashCells(isUncovered, cells...), []string{note}))
	}
	for index, result := range answer.Results {
		note := cmp.Or(chooseText(result.IsUnknown, unknownKeyNote), chooseText(result.HasNoCoveredEdge, uncoveredKeyNote), chooseText(result.IsBelowResolution, noiseNote),
			chooseText(answer.Target != nil && !result.MeetsTarget, "misses target"))
		addResult(result, scope, query.FormatNamedKey(result.Key, result.Name), answer.Partial, answer.Coverage.CoveredCount, answer.Coverage.ExpectedCount, note)
		for _, region := range answer.Regions {
			if index < len(region.Results) {
				regional := region.Results[index]
				regional.HasNoCoveredEdge = region.Partial && region.CoveredCount == 0 && regional.Estimate == 0
				addResult(regional, "region "+region.Region, "  "+region.Region,
					region.Partial, region.CoveredCount, region.ExpectedCount, chooseText(region.Partial, "PARTIAL"))
			}
		}
	}
	d.addTable(slices.Concat([]string{strings.ToUpper(answer.Dimension.String())}, listIntervalHeaders(answer.Measure),
		[]string{">SHARE", ">" + strings.ToUpper(string(answer.Measure)), ""}), rows)
	switch {
	case answer.MaxOmittedEstimate > 0 && answer.Edge != "": // One shard has the edge, so the usual cause is a relay's cut table.
		d.addLine("")
		d.addLine("This list may omit keys of up to %s %s.", humanize.Commaf(answer.MaxOmittedEstimate), answer.Measure)
	case answer.MaxOmittedEstimate > 0:
		d.addLine("")
		d.addLine("Small keys are lost to sampling or rounding, many keys are about equal%s, or the counts changed during the query, so this list may omit some of up to %s %s.",
			chooseText(len(answer.Databases) > 0, ", or a prefix spans several systems or countries"), humanize.Commaf(answer.MaxOmittedEstimate), answer.Measure)
	case answer.MayOmitKeys:
		d.addLine("")
		d.addLine("The count sketch ranks only its candidate keys, so this list may omit some.")
	}
}

const uncoveredKeyNote = "unknown: no covered edge"

// blankCells returns cells of CSV, or if isUnknown as many empty ones, so that an unknown count does not read as 0.
func blankCells(isUnknown bool, cells ...any) []any {
	if isUnknown {
		return slices.Repeat([]any{""}, len(cells))
	}
	return cells
}

// blankUpper returns the cell of the upper bound of result.
func blankUpper(result query.Result) any { return blankCells(result.IsUpperUnknown, result.Upper)[0] }

// formatResult is formatInterval for a result whose upper bound may be unknown.
func formatResult(result query.Result, factor float64, isPartial bool) []string {
	cells := formatInterval(result.Estimate, result.Lower, result.Upper, factor, isPartial)
	if result.IsUpperUnknown {
		cells[2], cells[3] = "unknown", "-"
	}
	return cells
}

// dashCells is blankCells for a table.
func dashCells(isUnknown bool, cells ...string) []string {
	if isUnknown {
		return slices.Repeat([]string{"-"}, len(cells))
	}
	return cells
}

// formatScope returns text such as "region fra, customer acme".
func formatScope(layer traffic.Layer, kind, name string, labels traffic.LabelFilter, filters map[traffic.Dimension]string) string {
	parts := append([]string{strings.TrimSpace(kind + " " + name)}, labels.ListConditions()...)
	if layer != traffic.DefaultLayer {
		parts[0] += " in layer " + string(layer)
	}
	for _, field := range slices.Sorted(maps.Keys(filters)) {
		parts = append(parts, field.String()+" "+filters[field])
	}
	return strings.Join(parts, ", ")
}

// formatPeriods returns one CSV cell, in which ";" separates entries of the form "START/END REASON".
func formatPeriods(periods query.Periods) string {
	var entries []string
	for _, period := range periods {
		entries = append(entries, fmt.Sprintf("%s/%s %s", period.Start.Format(time.RFC3339), period.End.Format(time.RFC3339), period.Reason))
	}
	return strings.Join(entries, ";")
}

// formatShare limits the share to 100%, which a sampled estimate can pass.
func formatShare(result query.Result, answer *query.Answer, filteredTotal float64) string {
	total := answer.Total
	if len(answer.Filters) > 0 {
		if total = filteredTotal; total == 0 {
			return "-"
		}
	}
	return formatPercent(min(result.Estimate/max(total, 1), 1))
}

// formatCoveredShare rounds down, so that a gap never reads as 100%.
func formatCoveredShare(share float64) string { return fmt.Sprintf("%g%%", math.Floor(share*1e4)/100) }

// NewTotals describes an answer that has no duration, such as one about a capture, in exact counts.
func NewTotals(answer *query.Answer) *Document {
	return &Document{value: answer, addContent: func(d *Document, format Format) { d.addTotals(answer, format) }}
}

// addTotals is the Document.addContent of NewTotals.
func (d *Document) addTotals(answer *query.Answer, format Format) {
	d.addLine("%s %s in total.%s", humanize.Commaf(answer.Total), answer.Measure, chooseText(answer.Partial, " PARTIAL: the true counts may be higher."))
	d.addGaps("missing", answer.Coverage.Missing)
	d.addGaps("degraded", answer.Coverage.Degraded)
	d.addRecord("key", "estimate", "lower", "upper", "dimension", "measure", "partial", "unknown_key")
	var rows [][]string
	for _, result := range answer.Results {
		switch format {
		case CSV:
			d.addRecord(result.Key, result.Estimate, result.Lower, result.Upper, answer.Dimension, answer.Measure, answer.Partial, result.IsUnknown)
		case Table:
			rows = append(rows, []string{result.Key, humanize.Commaf(result.Estimate), humanize.Commaf(result.Lower),
				humanize.Commaf(result.Upper), formatShare(result, answer, answer.Total), chooseText(result.IsUnknown, unknownKeyNote)})
		}
	}
	d.addTable([]string{strings.ToUpper(answer.Dimension.String()), ">" + strings.ToUpper(string(answer.Measure)), ">LOWER", ">UPPER", ">SHARE", ""}, rows)
}

func (d *Document) addCoverage(answer *query.Answer) {
	coverage := answer.Coverage
	counts := fmt.Sprintf("%s of %s edges", formatCount(coverage.CoveredCount), formatCount(coverage.ExpectedCount))
	epochCount := int(answer.End.Sub(answer.Start) / traffic.EpochDuration)
	if epochCount > 1 {
		counts += fmt.Sprintf(" are covered in all %s epochs", formatCount(epochCount))
	}
	switch {
	case answer.IsRestricted:
		d.addLine("%s", cmp.Or(chooseText(answer.Partial, restrictedGapNote), "Complete."))
	case !answer.Partial && len(answer.Uncovered) > 0:
		d.addLine("Complete for this period, which is only a part of the requested time: %s.", counts)
	case !answer.Partial:
		d.addLine("Complete: %s.", counts)
	case answer.Uncovered.HasExpired() && !coverage.IsPartial():
		d.addLine("PARTIAL: a part of the requested time has expired. The period above is complete: %s.", counts)
	case epochCount > 1:
		d.addLine("PARTIAL: %s. About %s of the traffic and %s of the edge-epochs in this period are counted; the true counts may be higher.",
			counts, formatCoveredShare(coverage.EstimatedTrafficShare), formatCoveredShare(coverage.EdgeEpochShare))
	default:
		d.addLine("PARTIAL: %s. About %s of the traffic is counted; the true counts may be higher.", counts, formatCoveredShare(coverage.EstimatedTrafficShare))
	}
	if coverage.IsRosterUnconfirmed {
		d.addLine("The roster may lack edges, after a recovery, during a join or while a shard is unreachable: see `sketchmon status`.")
		if count := len(coverage.CustomerMaps); count > 0 {
			newest := coverage.CustomerMaps[count-1]
			d.addLine("Counted under customer map %s, which applies from epoch %d. The cluster may have a newer one.", newest.Digest, newest.FirstEpoch)
		}
	}
	if (coverage.IsLoadUnknown || coverage.IsShardLoadUnknown) && coverage.EstimatedTrafficShare > 0 {
		d.addLine(unknownLoadNote, cmp.Or(chooseText(coverage.IsShardLoadUnknown, "a whole shard"), "a missing edge"))
	}
	if names := coverage.UnmappedCustomers; len(names) > 0 {
		d.addLine("Dropped from the customer map, and not counted since: %s", strings.Join(names, ", "))
	}
	if len(coverage.Covered) > 0 {
		d.addLine("  Covered: %s", strings.Join(coverage.Covered, ", "))
	}
	d.addGaps("missing", coverage.Missing, coverage.UnlistedMissing...)
	d.addGaps("degraded", coverage.Degraded, coverage.UnlistedDegraded...)
	var excessCount uint64
	for _, gap := range coverage.Degraded {
		excessCount += gap.ExcessPackets
	}
	for _, count := range coverage.UnlistedDegraded {
		excessCount += count.ExcessPackets
	}
	if excessCount > 0 {
		d.addLine("  The true counts may also be lower: up to %s counted packets were dropped later, or counted twice.", humanize.Comma(int64(excessCount)))
	}
}

var periodReasonTexts = map[query.PeriodReason]string{
	query.PeriodNotEnrolled: "no edge was enrolled",
	query.PeriodExpired:     "past retention at this resolution",
	query.PeriodNotEnded:    "not ended yet",
}

func (d *Document) addUncovered(periods query.Periods) {
	for _, period := range periods {
		d.addLine("  Not covered: %s to %s UTC (%s)", period.Start.UTC().Format(time.DateTime), period.End.UTC().Format(time.DateTime), periodReasonTexts[period.Reason])
	}
}

func (d *Document) addGaps(kind string, gaps []query.Gap, unlisted ...query.GapCount) {
	gapsByReason := map[traffic.Reason][]query.Gap{}
	for _, gap := range gaps {
		for reason, epochCount := range gap.CountReasons() {
			gapsByReason[reason] = append(gapsByReason[reason], query.Gap{Edge: gap.Edge, EpochCount: epochCount})
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(gapsByReason)) {
		var edges []string
		maxEpochCount := 0
		for _, gap := range gapsByReason[reason] {
			// A gap without an epoch count spans the whole answer.
			edges = append(edges, gap.Edge)
			maxEpochCount = max(maxEpochCount, cmp.Or(gap.EpochCount, math.MaxInt))
		}
		listed, edgeCount, options := edges[:min(len(edges), maxListedEdgeCount)], len(edges), "--format json"
		for _, count := range unlisted {
			if count.Reason == reason {
				edgeCount, maxEpochCount, options = edgeCount+count.EdgeCount, max(maxEpochCount, count.MaxEpochCount), "--expand missing --format json"
			}
		}
		d.addLine("  %s %s%s (%s): %s%s", formatCount(edgeCount), kind,
			chooseText(maxEpochCount < math.MaxInt, " in up to "+formatCount(maxEpochCount)+" of the epochs"), reason,
			strings.Join(listed, ", "), chooseText(len(listed) < edgeCount, ", ... ("+options+" lists all)"))
	}
}
