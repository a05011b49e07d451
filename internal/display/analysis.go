package display

import (
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/rivermark/sketchmon/internal/query"
)

// NewAnalysis describes the answer about a capture file, which has totals but no epoch or rates.
func NewAnalysis(answer *query.Answer) *Document {
	d := &Document{value: answer}
	d.addLine("Total: %s %s. Bounds hold the true count with %s confidence.", humanize.Commaf(answer.Total), answer.Measure, formatPercent(answer.Confidence))
	if answer.Partial {
		d.addLine("PARTIAL: the exporters lost samples, so the true counts may be higher.")
	}
	d.addRecord("key", "estimate", "lower", "upper", "meets_target", "dimension", "measure", "partial")
	var rows [][]string
	for _, result := range answer.Results {
		d.addRecord(result.Key, result.Estimate, result.Lower, result.Upper, result.MeetsTarget, answer.Dimension, answer.Measure, answer.Partial)
		rows = append(rows, []string{
			result.Key, humanize.Commaf(result.Estimate), humanize.Commaf(result.Lower), humanize.Commaf(result.Upper),
			formatPercent(result.Estimate / max(answer.Total, 1)),
		})
	}
	d.addTable([]string{strings.ToUpper(answer.Dimension.String()), ">" + strings.ToUpper(string(answer.Measure)), ">LOWER", ">UPPER", ">SHARE"}, rows)
	return d
}
