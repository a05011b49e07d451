package display

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// NewChanges describes the keys that differ between two periods.
func NewChanges(changes *report.Changes, now time.Time) *Document {
	d := &Document{value: changes}
	period := &changes.Period
	baseline := &changes.Baseline
	scope := formatScope(changes.Layer, changes.Scope, changes.Region+changes.Edge, changes.Labels, changes.Filters)
	d.addLine("Scope: %s, %s. Bounds hold the true change with %s confidence.", scope, changes.Direction, formatPercent(changes.Confidence))
	d.addTiming(changes.Timing)
	addPeriod := func(label string, compared *report.ComparedPeriod) {
		d.addLine("%s: %s", label, formatPeriod(compared.Start, compared.End, now))
		d.addRowSource(compared.Source, compared.RowTier)
		d.addCoverage(compared.ConvertToAnswer())
		d.addUncovered(compared.Uncovered)
	}
	addPeriod("Period", period)
	addPeriod("Baseline", baseline)

	d.addRecord("key", "estimate", "lower", "upper", "trend", "period_estimate", "baseline_estimate", "dimension", "unit", "direction", "scope",
		"start", "end", "baseline_start", "baseline_end", "partial", "covered_share", "baseline_covered_share",
		"load_unknown", "max_omitted_difference", "uncovered", "baseline_uncovered", "unknown_key")
	commonCells := []any{
		changes.Dimension, changes.Measure, changes.Direction, scope,
		period.Start.Format(time.RFC3339), period.End.Format(time.RFC3339), baseline.Start.Format(time.RFC3339), baseline.End.Format(time.RFC3339),
		changes.Partial, period.ConvertToAnswer().ComputeCoveredShare(), baseline.ConvertToAnswer().ComputeCoveredShare(),
		changes.IsLoadUnknown(), changes.MaxOmittedDifference, formatPeriods(period.Uncovered), formatPeriods(baseline.Uncovered),
	}
	if (changes.Partial || changes.MaxOmittedDifference > 0) && len(changes.Results) == 0 { // Without a row, the answer would read as no change.
		d.addRecord(slices.Concat([]any{"", "", "", "", "", "", ""}, commonCells, []any{""})...)
	}
	factor := computeRateFactor(changes.Measure, period.Start, period.End)
	var rows [][]string
	for _, change := range changes.Results {
		isUncovered := change.HasNoCoveredEdge
		lacksPeriod, lacksBaseline := isUncovered && change.Period.Estimate == 0, isUncovered && change.Baseline.Estimate == 0
		d.addRecord(slices.Concat([]any{change.Key}, blankCells(isUncovered, change.Estimate, change.Lower, change.Upper), []any{change.Trend},
			blankCells(lacksPeriod, change.Period.Estimate), blankCells(lacksBaseline, change.Baseline.Estimate), commonCells, []any{change.IsUnknown})...)
		rows = append(rows, slices.Concat([]string{query.FormatNamedKey(change.Key, change.Name)},
			dashCells(lacksBaseline, formatQuantity(change.Baseline.Estimate*factor, "")), dashCells(lacksPeriod, formatQuantity(change.Period.Estimate*factor, "")),
			dashCells(isUncovered, formatSigned(change.Estimate*factor, math.Round), formatSigned(change.Lower*factor, math.Floor), formatSigned(change.Upper*factor, math.Ceil)),
			[]string{cmp.Or(chooseText(change.IsUnknown, unknownKeyNote), chooseText(isUncovered, uncoveredKeyNote), string(change.Trend))}))
	}
	d.addTable([]string{strings.ToUpper(changes.Dimension.String()), ">BASELINE", listIntervalHeaders(changes.Measure)[0], ">CHANGE", ">LOWER", ">UPPER", ""}, rows)
	if changes.MaxOmittedDifference > 0 {
		d.addLine("")
		d.addLine("Not every key could be compared. Another may have changed by up to %s.", formatQuantity(changes.MaxOmittedDifference*factor, ""))
	}
	return d
}

// formatSigned is formatRounded for a value of either sign.
func formatSigned(value float64, round func(float64) float64) string {
	if value < 0 {
		return "-" + formatRounded(-value, "", func(magnitude float64) float64 { return -round(-magnitude) })
	}
	return chooseText(value > 0, "+") + formatRounded(value, "", round)
}

// NewPercentiles describes percentiles. Its CSV has rates, which is what a bill uses.
func NewPercentiles(percentiles *report.Percentiles, now time.Time) *Document {
	d := &Document{value: percentiles}
	step := time.Duration(percentiles.StepSeconds) * time.Second
	d.addLine("Percentile %d, by nearest rank, of %s five-minute averages of %s: %s",
		percentiles.Percentile, formatCount(percentiles.StepCount), percentiles.Direction, formatPeriod(percentiles.Start, percentiles.End, now))
	scope := formatScope(percentiles.Layer, percentiles.Scope, percentiles.Region+percentiles.Edge, percentiles.Labels, percentiles.Filters)
	d.addLine("Scope: %s. Bounds hold the true percentile with %s confidence.", scope, formatPercent(percentiles.Confidence))
	if percentiles.Partial && percentiles.IsRestricted {
		d.addLine("%s %s of the averages have gaps.", restrictedGapNote, formatCount(percentiles.GapCount))
	} else if percentiles.Partial {
		d.addLine("PARTIAL: about %s of the traffic is counted, and %s of the averages have gaps. The upper bounds %s.",
			formatCoveredShare(percentiles.CoveredShare), formatCount(percentiles.GapCount),
			cmp.Or(chooseText(percentiles.DoesUpperAllowForGaps, "allow for any traffic in the gaps"), "hold only for the counted traffic"))
	}
	if percentiles.IsLoadUnknown {
		d.addLine(unknownLoadNote, "a missing edge")
	}
	for _, period := range percentiles.Uncovered {
		start := slices.MaxFunc([]time.Time{period.Start, percentiles.Start}, time.Time.Compare)
		end := slices.MinFunc([]time.Time{period.End, percentiles.End}, time.Time.Compare)
		// The time before the cluster's first edge has less than one step between Start and End.
		if period.Reason == query.PeriodNotEnrolled && end.Sub(start) >= step {
			d.addLine("  Counted as 0: %s to %s UTC (%s)", start.UTC().Format(time.DateTime), end.UTC().Format(time.DateTime), periodReasonTexts[period.Reason])
		} else {
			d.addUncovered(query.Periods{period})
		}
	}
	headers := listIntervalHeaders(percentiles.Measure)
	unit := strings.ToLower(strings.TrimPrefix(headers[0], ">"))
	factor := computeRateFactor(percentiles.Measure, percentiles.Start, percentiles.Start.Add(step))
	d.addRecord("key", "estimate", "lower", "upper", "unit", "percentile", "direction", "start", "end",
		"step_count", "gap_count", "partial", "upper_allows_for_gaps", "covered_share", "uncovered", "load_unknown", "below_resolution", "dropped", "scope")
	var rows [][]string
	for _, result := range percentiles.Results {
		d.addRecord(slices.Concat([]any{result.Key}, blankCells(result.HasNoCoveredEdge, result.Estimate*factor, result.Lower*factor, result.Upper*factor), []any{
			unit, percentiles.Percentile, percentiles.Direction,
			percentiles.Start.Format(time.RFC3339), percentiles.End.Format(time.RFC3339), percentiles.StepCount, percentiles.GapCount,
			percentiles.Partial, percentiles.DoesUpperAllowForGaps, percentiles.CoveredShare, formatPeriods(percentiles.Uncovered), percentiles.IsLoadUnknown,
			result.IsBelowResolution, result.IsDropped, scope,
		})...)
		rows = append(rows, slices.Concat([]string{cmp.Or(query.FormatNamedKey(result.Key, result.Name), "(whole scope)")},
			dashCells(result.HasNoCoveredEdge, formatInterval(result.Estimate, result.Lower, result.Upper, factor, percentiles.Partial)...),
			[]string{chooseText(!result.At.IsZero(), result.At.Format(time.DateTime)),
				cmp.Or(chooseText(result.IsDropped, "dropped from the map for a part of the period"), chooseText(result.HasNoCoveredEdge, uncoveredKeyNote),
					chooseText(result.IsBelowResolution, "peaks "+noiseNote))}))
	}
	d.addTable(slices.Concat([]string{strings.ToUpper(percentiles.Dimension.String())}, headers, []string{"AT (UTC)", ""}), rows)
	return d
}
