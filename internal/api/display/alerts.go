package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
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
		scope += chooseText(rule.Layer != traffic.DefaultLayer, " in layer "+string(rule.Layer)) + chooseText(rule.By != "", " by "+rule.By)
		ruleRows = append(ruleRows, []string{rule.Name, rule.Dimension.String(), formatRuleKeys(rule) + markEgress(rule.Direction) + alert.FormatFilters(rule.Filters), scope,
			formatRuleThresholds(rule) + " " + string(rule.Unit) + chooseText(rule.BaselineFactor > 0, fmt.Sprintf(" and %g times the usual", rule.BaselineFactor)) + formatRuleTimes(rule) +
				chooseText(rule.Announce, ", announced"), state.Evaluations[rule.Name].Error})
	}
	d.addTable([]string{"RULE", "DIMENSION", "KEY", "SCOPE", ">THRESHOLD", ""}, ruleRows)

	d.addRecord("rule", "key", "since", "epoch", "unit", "estimate", "lower", "upper", "partial", "late", "loss_edges", "group")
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
			firing.IsLate(), strings.Join(firing.LossEdges, ";"), firing.Group)
		row := append([]string{firing.Rule, query.FormatNamedKey(firing.Key, firing.KeyName) + firing.FormatGroup() + markEgress(firing.Direction), formatAge(firing.Since, now), string(firing.Unit)}, rateCells...)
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
		chooseText(firing.IsLoss(), "LOSS of any key on "+strings.Join(firing.LossEdges, ", ")) + formatBaseline(firing.Baseline))
}

// formatBaseline returns "" for nil.
func formatBaseline(baseline *alert.Baseline) string {
	if baseline == nil {
		return ""
	}
	return cmp.Or(chooseText(baseline.Rate == 0, "NO HISTORY"), "usually "+formatQuantity(baseline.Rate, ""))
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

func formatRuleKeys(rule alert.Rule) string {
	return cmp.Or(rule.Key, chooseText(rule.Above == 0, "(listed)"), "(any)") +
		chooseText(rule.PrefixLength > 0, fmt.Sprint(" /", rule.PrefixLength)) + chooseText(rule.IPv6PrefixLength > 0, fmt.Sprint(" IPv6 /", rule.IPv6PrefixLength)) +
		chooseText(len(rule.Except) > 0, " except "+formatCount(len(rule.Except)))
}

func formatRuleThresholds(rule alert.Rule) string {
	if len(rule.KeyThresholds) == 0 {
		return formatThreshold(rule.Thresholds)
	}
	return formatCount(len(rule.KeyThresholds)) + " by key" + cmp.Or(chooseText(rule.Above > 0, ", else "+formatThreshold(rule.Thresholds)), ", in")
}

// NewDryRun lists what some rules would have fired.
func NewDryRun(run alert.DryRun) *Document {
	d := &Document{value: run}
	d.addLine("Dry run from %s to %s. Nothing was changed.", run.Start.Format(time.RFC3339), run.End.Format(time.RFC3339))
	d.addRecord("rule", "group", "key", "start", "end", "unit", "threshold", "peak", "minute_mean", "baseline")
	var rows [][]string
	for _, breach := range run.Breaches {
		start, usualRate := breach.Start.Format(time.RFC3339), any("")
		if breach.Baseline != nil {
			usualRate = breach.Baseline.Rate
		}
		d.addRecord(breach.Rule, breach.Group, breach.Key, start, breach.End.Format(time.RFC3339), breach.Unit, breach.Threshold, breach.Peak, breach.IsMinuteMean, usualRate)
		rows = append(rows, []string{
			breach.Rule, breach.Key + chooseText(breach.Group != "", " in "+breach.Group), start, breach.End.Sub(breach.Start).String(), string(breach.Unit),
			formatQuantity(breach.Threshold, ""), formatQuantity(breach.Peak, ""), strings.TrimSpace(chooseText(breach.IsMinuteMean, "MINUTE MEAN ") + formatBaseline(breach.Baseline)),
		})
	}
	d.addTable([]string{"WOULD FIRE", "KEY", "SINCE", ">DURATION", "UNIT", ">THRESHOLD", ">PEAK", ""}, rows)
	for _, rule := range slices.Sorted(maps.Keys(run.Errors)) {
		d.addLine("Rule %s may lack alerts: %s", rule, run.Errors[rule])
	}
	return d
}
