package display

import (
	"cmp"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// NewAlerts describes the rules and the alerts that fire. The CSV form has only the alerts.
func NewAlerts(state alert.State, now time.Time) *Document {
	d := &Document{value: state}
	d.addLine("Alertmanagers: %s", cmp.Or(strings.Join(state.Alertmanagers, ", "), "none"))
	if state.DeliveryError != "" {
		d.addLine("DELIVERY FAILS: %s", state.DeliveryError)
	}
	var ruleRows, alertRows [][]string
	for _, rule := range state.Rules {
		scope := cmp.Or(rule.Region, "(fleet)")
		if rule.Edge != "" {
			scope = "edge " + rule.Edge
		}
		if len(rule.MatchLabels) > 0 {
			scope = strings.TrimPrefix(scope+" "+rule.FormatLabelFilter(), "(fleet) ")
		}
		ruleRows = append(ruleRows, []string{rule.Name, rule.Dimension.String(), cmp.Or(rule.Key, "(any)") + markEgress(rule.Direction) + alert.FormatFilters(rule.Filters), scope,
			formatThreshold(rule.Thresholds) + " " + string(rule.Unit) + formatRuleTimes(rule), state.Evaluations[rule.Name].Error})
	}
	d.addTable([]string{"RULE", "DIMENSION", "KEY", "SCOPE", ">THRESHOLD", ""}, ruleRows)

	d.addRecord("rule", "key", "since", "epoch", "unit", "estimate", "lower", "upper", "partial", "late", "loss_edges")
	for _, firing := range state.Alerts {
		if !firing.IsFiring() {
			continue
		}
		rates := []any{firing.Estimate, firing.Lower, firing.Upper}
		rateCells := formatInterval(firing.Estimate, firing.Lower, firing.Upper, 1, firing.Partial)
		if firing.IsRateUnknown {
			rates, rateCells = []any{"", "", ""}, []string{"unknown", "-", "-", "-"}
		}
		d.addRecord(firing.Rule, firing.Key, firing.Since.Format(time.RFC3339), firing.Epoch, firing.Unit, rates[0], rates[1], rates[2], firing.Partial,
			firing.IsLate(), strings.Join(firing.LossEdges, ";"))
		row := append([]string{firing.Rule, query.FormatNamedKey(firing.Key, firing.KeyName) + markEgress(firing.Direction), formatAge(firing.Since, now), string(firing.Unit)}, rateCells...)
		alertRows = append(alertRows, append(row, formatAlertNote(firing)))
	}
	d.addTable([]string{"FIRING", "KEY", "SINCE", "UNIT", ">RATE", ">LOWER", ">UPPER", ">ERROR", ""}, alertRows)
	for _, firing := range state.Alerts {
		if firing.IsFiring() {
			d.addEvidence(firing)
		}
	}
	return d
}

// formatAlertNote qualifies the rates of an alert. Those of a loss alert are of lost packets, whose key is unknown.
func formatAlertNote(firing alert.Alert) string {
	return strings.TrimSpace(chooseText(firing.IsLate(), "LATE ") + chooseText(firing.Partial, "PARTIAL ") +
		chooseText(firing.IsLoss(), "LOSS of any key on "+strings.Join(firing.LossEdges, ", ")))
}

func formatThreshold(thresholds alert.Thresholds) string {
	if thresholds.IsBelow() {
		return "below " + formatQuantity(thresholds.Below, "")
	}
	return "above " + formatQuantity(thresholds.Above, "")
}

func formatRuleTimes(rule alert.Rule) string {
	return chooseText(rule.Window > 0, " in "+rule.Window.String()) + chooseText(rule.For > 0, " for "+rule.For.String())
}
