package display

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// NewExplanation describes one edge's plan.
func NewExplanation(edge allocator.EdgeExplanation) *Document {
	d := &Document{value: edge}
	d.addLine("Edge:        %s, in region %s, %s", edge.Edge, edge.Region, edge.Direction)
	d.addLine("Sampling:    %s packets (probability %.4g)%s", formatSampling(edge.Probability), edge.Probability,
		chooseText(edge.ExporterRate > 1, fmt.Sprintf(", after the exporter's 1 in %g", edge.ExporterRate)))
	if edge.Quantum > 0 {
		d.addLine("Rounding:    to multiples of %.0f packets", edge.Quantum)
	}
	d.addLine("Constraint:  %s. %s", edge.Binding, edge.Reason)
	if edge.HasData {
		d.addLine("Forecast:    %s packets/s (%s to %s), from a report %.1f s old", formatQuantity(edge.Load.Expected, ""),
			formatQuantity(edge.Load.Low, ""), formatQuantity(edge.Load.High, ""), edge.DataAgeSeconds)
	} else {
		d.addLine("Forecast:    none; the edge has not reported to this leader")
	}
	d.addLine("Cost:        %s samples/s of an allowance of %s; %s per summary", formatQuantity(edge.Cost.SampleRate, ""),
		formatQuantity(edge.SampleAllowance, ""), formatQuantity(edge.Cost.SummaryBytes, "B"))
	d.addLine("Edge target: %s", formatAccuracy(edge.Accuracy))
	d.addRecord("edge", "region", "probability", "quantum", "binding", "packet_rate", "sample_rate", "summary_bytes", "target_error", "planned_error",
		"byte_target_error", "planned_byte_error")
	d.addRecord(edge.Edge, edge.Region, edge.Probability, edge.Quantum, edge.Binding, edge.Load.Expected,
		edge.Cost.SampleRate, edge.Cost.SummaryBytes, edge.Accuracy.TargetError, edge.Accuracy.PlannedError, edge.Accuracy.ByteTargetError, edge.Accuracy.PlannedByteError)
	return d
}

// NewContractChange compares the costs of two contracts.
func NewContractChange(change api.ContractChange, isDryRun bool) *Document {
	d := &Document{value: change}
	if isDryRun {
		d.addLine("Dry run: nothing was changed. The costs are planned for the current load.")
	} else {
		d.addLine("The contract applies from epoch %d.", change.FirstEpoch)
	}
	d.addRecord("quantity", "current", "proposed")
	var rows [][]string
	addRow := func(quantity, title string, before, after float64) {
		d.addRecord(quantity, before, after)
		ratio := chooseText(before > 0, strings.Replace(fmt.Sprintf("%+.1f%%", 100*(after/before-1)), "-0.0", "+0.0", 1))
		rows = append(rows, []string{title, formatQuantity(before, ""), formatQuantity(after, ""), ratio})
	}
	before := new(change.Current.SumDirections())
	after := new(change.Proposed.SumDirections())
	addRow("sample_rate", "Samples/s", before.Cost.SampleRate, after.Cost.SampleRate)
	addRow("surge_sample_rate", "Samples/s in a surge", before.SurgeSampleRate, after.SurgeSampleRate)
	addRow("sample_rate_budget", "Budget of samples/s", before.SampleRateBudget, after.SampleRateBudget)
	addRow("summary_bytes", "Summary bytes per epoch", before.Cost.SummaryBytes, after.Cost.SummaryBytes)
	addRow("byte_price", "Samples that a byte is worth", before.BytePrice, after.BytePrice)
	addRow("summary_bytes_budget", "Budget of summary bytes", before.SummaryBytesBudget, after.SummaryBytesBudget)
	d.addTable([]string{"", ">CURRENT", ">PROPOSED", ">CHANGE"}, rows)
	d.addTargetCostChanges(before.TargetCosts, after.TargetCosts)
	d.addLine("")
	d.addLine("Fleet target: %s", formatAccuracy(after.Accuracy))
	d.addTargets(after)
	return d
}

// addTargetCostChanges adds a table, and records, of what each target of two contracts adds to the cost of the wider ones.
func (d *Document) addTargetCostChanges(before, after []allocator.TargetCost) {
	var rows [][]string
	for _, row := range slices.Concat(after, slices.DeleteFunc(slices.Clone(before), func(row allocator.TargetCost) bool { return slices.ContainsFunc(after, row.IsSameTarget) })) {
		findRow := func(costs []allocator.TargetCost) (found allocator.TargetCost) {
			if index := slices.IndexFunc(costs, row.IsSameTarget); index >= 0 {
				found = costs[index]
			}
			return found
		}
		current, proposed, name := findRow(before).Cost, findRow(after).Cost, nameTarget(row)
		d.addRecord("sample_rate of "+name, current.SampleRate, proposed.SampleRate)
		d.addRecord("summary_bytes of "+name, current.SummaryBytes, proposed.SummaryBytes)
		rows = append(rows, []string{name, formatScopeCount(findRow(after)), formatQuantity(current.SampleRate, ""), formatQuantity(proposed.SampleRate, ""),
			formatQuantity(current.SummaryBytes, "B"), formatQuantity(proposed.SummaryBytes, "B")})
	}
	d.addTable([]string{"COST ADDED BY", ">APPLIES TO", ">SAMPLES/S", ">PROPOSED", ">BYTES", ">PROPOSED"}, rows)
}

// addTargetCosts states what each target adds to the cost of the wider ones.
func (d *Document) addTargetCosts(costs []allocator.TargetCost) {
	for index, row := range costs {
		d.addLine("%-13s %s adds %s samples/s and %s, for %s", chooseText(index == 0, "Costs:"), nameTarget(row),
			formatQuantity(row.Cost.SampleRate, ""), formatQuantity(row.Cost.SummaryBytes, "B"), formatScopeCount(row))
	}
}

func nameTarget(row allocator.TargetCost) string {
	return string(row.Target) + chooseText(len(row.Labels) > 0, fmt.Sprintf(" (%s)", row.Labels))
}

func formatScopeCount(row allocator.TargetCost) string {
	switch row.Target {
	case "":
		return "-"
	case allocator.ConstraintFleetTarget:
		return "the fleet"
	case allocator.ConstraintRegionTarget:
		return formatCount(row.ScopeCount) + " " + english.PluralWord(row.ScopeCount, "region", "")
	case allocator.ConstraintWatch:
		return formatCount(row.ScopeCount) + " " + english.PluralWord(row.ScopeCount, "key", "")
	default:
		return formatCount(row.ScopeCount) + " " + english.PluralWord(row.ScopeCount, "edge", "")
	}
}

// addTargets lists the unmet targets, and the cost of each watch.
func (d *Document) addTargets(plan *allocator.FleetExplanation) {
	for _, shortfall := range plan.Shortfalls {
		d.addLine("UNMET:        %s", shortfall.Reason)
	}
	for _, watch := range plan.Watches {
		// Without observed traffic there is no plan or cost, and Reason says so.
		description := watch.Reason
		if watch.EdgeCount > 0 {
			description = fmt.Sprintf("%s; it costs %s samples/s", formatAccuracy(watch.Accuracy), formatQuantity(watch.ExtraSampleRate, ""))
		}
		if len(watch.UnknownShards) > 0 {
			description = fmt.Sprintf("the cost is unknown, because shard %s did not reply. On the other shards: %s", strings.Join(watch.UnknownShards, ", "), description)
		}
		d.addLine("Watch:        %s %s%s: %s", watch.Dimension, watch.Key, markEgress(watch.Direction), description)
	}
}

func formatAccuracy(accuracy allocator.Accuracy) string {
	var parts []string
	addPart := func(targetError, floor, plannedError float64, measure traffic.Measure) {
		if targetError > 0 {
			parts = append(parts, fmt.Sprintf("±%s for keys of at least %s %s per epoch, planned at ±%s",
				formatPercent(targetError), formatQuantity(floor, ""), measure, formatPercent(plannedError)))
		}
	}
	addPart(accuracy.TargetError, accuracy.FloorPackets, accuracy.PlannedError, traffic.Packets)
	addPart(accuracy.ByteTargetError, accuracy.FloorBytes, accuracy.PlannedByteError, traffic.Bytes)
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, "; ") + chooseText(accuracy.LimitedBy != "", fmt.Sprintf(", unmet, limited by %s", accuracy.LimitedBy))
}

// markEgress returns a suffix for the name of a key.
func markEgress(direction traffic.Direction) string {
	return chooseText(direction == traffic.Egress, " (egress)")
}
