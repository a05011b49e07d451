package display

import (
	"cmp"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// NewFirings lists firings with the rates at which they fired.
func NewFirings(firings []alert.Alert) *Document {
	d := &Document{value: firings}
	d.addRecord("id", "rule", "key", "since", "resolved_at", "resolution", "unit", "estimate", "lower", "upper", "partial", "verdict", "vectors", "late", "loss_edges", "group")
	var rows [][]string
	for _, firing := range firings {
		var resolvedAt, verdict, vectors string
		duration := "firing"
		if !firing.IsFiring() {
			resolvedAt, duration = firing.ResolvedAt.Format(time.RFC3339), firing.ResolvedAt.Sub(firing.Since).Round(time.Second).String()
		}
		if firing.FormatSignature() != "" {
			verdict, vectors = string(firing.Evidence.Signature.Verdict), strings.Join(firing.Evidence.Signature.ListVectors(), "; ")
		}
		since := firing.Since.Format(time.RFC3339)
		d.addRecord(firing.ID, firing.Rule, firing.Key, since, resolvedAt, firing.Resolution, firing.Unit, firing.Estimate, firing.Lower, firing.Upper, firing.Partial, verdict, vectors,
			firing.IsLate(), strings.Join(firing.LossEdges, ";"), firing.Group)
		rows = append(rows, []string{
			firing.ID, since, duration, firing.Rule, query.FormatNamedKey(firing.Key, firing.KeyName) + firing.FormatGroup() + markEgress(firing.Direction), formatQuantity(firing.Estimate, "") + " " + string(firing.Unit),
			cmp.Or(verdict, "-"), cmp.Or(vectors, "-"), formatAlertNote(firing),
		})
	}
	if d.addTable([]string{"ID", "SINCE", ">DURATION", "RULE", "KEY", ">FIRED AT", "VERDICT", "VECTORS", ""}, rows); len(rows) == 0 {
		d.addLine("No such firing is kept.")
	}
	return d
}

// NewFiring describes one firing and its evidence.
func NewFiring(report alert.FiringReport) *Document {
	d := NewFirings([]alert.Alert{report.Alert})
	d.value = report
	d.addEvidence(report.Alert)
	return d
}

func (d *Document) addEvidence(firing alert.Alert) {
	if firing.Evidence == nil {
		return
	}
	d.addLine("Evidence for %s on %s, in epoch %d:", firing.Rule, firing.Key, firing.Evidence.Epoch)
	if summary := firing.FormatSignature(); summary != "" {
		d.addLine("  firing %s, from %d of %d edges", firing.ID, firing.Evidence.CoveredCount, firing.Evidence.ExpectedCount)
		d.addLine("  signature: %s", summary)
	}
	for _, line := range firing.FormatEvidence() {
		d.addLine("  %s", line)
	}
}
