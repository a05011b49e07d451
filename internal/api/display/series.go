package display

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// NewSeries describes counts over time, with one row for each point and key.
func NewSeries(series api.Series) *Document {
	d := &Document{value: series}
	subject := fmt.Sprint(series.Dimension, " ", cmp.Or(strings.Join(series.Keys, ", "), query.FormatNamedKey(series.Key, series.Names[series.Key])))
	if series.Key == "" {
		subject = "All traffic"
	}
	d.addLine("%s, %s, %s, in steps of %d s. Bounds hold the true count with %s confidence.",
		subject, formatScope(series.Layer, series.Scope, cmp.Or(series.Region+series.Edge, "scope"), series.Labels, series.Filters), series.Direction, series.StepSeconds, formatPercent(series.Confidence))
	d.addTiming(series.Timing)
	d.addRowSource(series.Source, series.RowTier)
	d.addUncovered(series.Uncovered)
	d.addRecord("start", "end", "estimate", "lower", "upper", "partial", "covered_count", "expected_count", "direction",
		"key", "dimension", "unit", "total", "below_resolution", "edge_epoch_share", "estimated_traffic_share", "uncovered", "load_unknown", "unknown_key")
	// buildRow omits the column of the key unless there are several.
	buildRow := func(start, key string, cells ...string) []string {
		if len(series.Keys) == 0 {
			return append([]string{start}, cells...)
		}
		return append([]string{start, key}, cells...)
	}
	uncovered := formatPeriods(series.Uncovered)
	if series.Partial && len(series.Points) == 0 { // Without a row, the expired time would read as no traffic.
		d.addRecord("", "", "", "", "", true, 0, 0, series.Direction, series.Key, series.Dimension, series.Measure, "", "", 0, 0, uncovered, false, "")
	}
	var rows [][]string
	for index, point := range series.Points {
		if index > 0 && series.Points[index-1].End.Before(point.Start) {
			rows = append(rows, buildRow(series.Points[index-1].End.Format(time.DateTime), "", "-", "-", "-", "-", "no data"))
		}
		for _, result := range listPointResults(&series, &point) {
			// A spreadsheet's chart leaves a gap at an empty cell.
			lacksTotal := point.CoveredCount == 0 && point.Partial && !series.IsRestricted
			isUncovered := lacksTotal || result.HasNoCoveredEdge
			d.addRecord(slices.Concat([]any{point.Start.Format(time.RFC3339), point.End.Format(time.RFC3339)},
				blankCells(isUncovered, result.Estimate, result.Lower, blankUpper(result)),
				[]any{point.Partial, point.CoveredCount, point.ExpectedCount, series.Direction, result.Key, series.Dimension, series.Measure}, blankCells(lacksTotal, point.Total),
				[]any{result.IsBelowResolution, point.EdgeEpochShare, point.EstimatedTrafficShare, uncovered, point.IsLoadUnknown, result.IsUnknown})...)
			cells := dashCells(isUncovered, formatResult(result, computeRateFactor(series.Measure, point.Start, point.End), point.Partial)...)
			note := cmp.Or(chooseText(result.IsUnknown, unknownKeyNote), chooseText(point.Partial && series.IsRestricted, "PARTIAL"),
				chooseText(point.Partial, fmt.Sprintf("PARTIAL: %s of %s summaries%s", formatCount(point.CoveredCount), formatCount(point.ExpectedCount),
					chooseText(point.IsRosterUnconfirmed, ", roster unconfirmed"))),
				chooseText(result.IsBelowResolution, noiseNote))
			rows = append(rows, buildRow(point.Start.Format(time.DateTime), query.FormatNamedKey(result.Key, series.Names[result.Key]), append(cells, note)...))
		}
	}
	d.addTable(buildRow("START (UTC)", "KEY", append(listIntervalHeaders(series.Measure), "")...), rows)
	return d
}

func listPointResults(series *api.Series, point *api.Point) []query.Result {
	if len(point.Results) > 0 {
		return point.Results
	}
	return []query.Result{{
		Key:               series.Key,
		Estimate:          point.Estimate,
		Lower:             point.Lower,
		Upper:             point.Upper,
		IsBelowResolution: point.IsBelowResolution,
		IsUnknown:         point.IsUnknown,
		HasNoCoveredEdge:  point.HasNoCoveredEdge,
		IsUpperUnknown:    point.IsUpperUnknown,
	}}
}
