package allocator

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Constraint names what limits an edge's rates, or leaves a target unmet.
type Constraint string

// Constraints that hold a sampling probability up, or a quantum down.
const (
	ConstraintEdgeTarget   Constraint = "edge_target"
	ConstraintRegionTarget Constraint = "region_target"
	ConstraintFleetTarget  Constraint = "fleet_target"
	ConstraintWatch        Constraint = "watch"
	// ConstraintMinSamples applies to an edge so quiet that a lower rate would save nothing.
	ConstraintMinSamples Constraint = "min_samples"
)

// Constraints that hold a sampling probability down, or a quantum up.
const (
	ConstraintEdgeBudget   Constraint = "edge_budget"
	ConstraintFleetBudget  Constraint = "fleet_budget"
	ConstraintSurgeBudget  Constraint = "surge_budget"
	ConstraintSummaryBytes Constraint = "summary_bytes"
	ConstraintExporterRate Constraint = "exporter_rate"
	// ConstraintFleetSummaryBytes marks the edges whose newest summary kept to their share of the fleet's uplink budget.
	ConstraintFleetSummaryBytes Constraint = "fleet_summary_bytes"
	// ConstraintDistinctKeys applies to an edge that samples more distinct keys than its tables have entries.
	ConstraintDistinctKeys Constraint = "distinct_keys"
	// ConstraintSurgeEnd is the fleet or edge budget, if it meets a target during a surge but not at the load before it.
	ConstraintSurgeEnd Constraint = "surge_end"
	// ConstraintUnknownLoad is the fleet budget before the first packet of the fleet or of a joining host, when that load is assumed.
	ConstraintUnknownLoad Constraint = "unknown_load"
	// ConstraintUnplannedLoad marks a miss in an epoch that has ended, which its plan did not foresee.
	ConstraintUnplannedLoad Constraint = "unplanned_load"
)

func (c Constraint) isFleetBudget() bool {
	return c == ConstraintFleetBudget || c == ConstraintSurgeBudget || c == ConstraintUnknownLoad
}

// ConstraintPolicy marks rates that a comparison policy set.
const ConstraintPolicy Constraint = "policy"

// ScopeKind is the kind of scope to which a target applies.
type ScopeKind string

// The kinds of scope, the least important first.
const (
	ScopeEdge   ScopeKind = "edge"
	ScopeRegion ScopeKind = "region"
	ScopeFleet  ScopeKind = "fleet"
)

// LoadForecast is the forecast load of a scope, in packets per second. Accuracy is
// planned on Low, and budgets on High.
type LoadForecast struct {
	Low      float64 `json:"low"`
	Expected float64 `json:"expected"`
	High     float64 `json:"high"`
}

// Cost is the work of a scope at its expected load.
type Cost struct {
	// SampleRate is in sampled packets per second.
	SampleRate float64 `json:"sample_rate"`
	// SummaryBytes is the size of one epoch's summaries, extrapolated from the last ones.
	SummaryBytes float64 `json:"summary_bytes"`
}

// Accuracy compares a scope's plan with its target. It is zero if there is no target, or no load is known yet.
type Accuracy struct {
	// FloorPackets is the smallest key to which the target applies, at the low forecast, or for ConstraintSurgeEnd after the surge.
	FloorPackets float64 `json:"floor_packets"`
	TargetError  float64 `json:"target_error"`
	// PlannedError is the relative error stated for a key of FloorPackets that is placed in the worst way.
	PlannedError float64 `json:"planned_error"`
	// These three are the same for bytes. Each group of three is zero without a target in its measure.
	FloorBytes       float64 `json:"floor_bytes,omitempty"`
	ByteTargetError  float64 `json:"byte_target_error,omitempty"`
	PlannedByteError float64 `json:"planned_byte_error,omitempty"`
	// LimitedBy is empty if the plan meets the target in both measures.
	LimitedBy Constraint `json:"gave_way_to,omitempty"`
}

// EdgeExplanation states an edge's planned rates, their cause and their cost.
type EdgeExplanation struct {
	Edge      string            `json:"edge"`
	Region    string            `json:"region"`
	Direction traffic.Direction `json:"direction"`
	// HasData is false until the edge has reported its load to this planner.
	HasData        bool         `json:"has_data"`
	DataAgeSeconds float64      `json:"data_age_seconds"`
	Load           LoadForecast `json:"load"`
	Probability    float64      `json:"probability"`
	// Quantum is 0 if the edge does not round.
	Quantum float64 `json:"quantum"`
	// ExporterRate is the N of an upstream 1-in-N sampler, and 1 if there is none.
	ExporterRate float64 `json:"exporter_rate"`
	// Binding is the constraint that sets Probability. Reason says the same in a sentence.
	Binding Constraint `json:"binding"`
	Reason  string     `json:"reason"`
	Cost    Cost       `json:"cost"`
	// SampleAllowance is the sampled packets per second that the edge keeps to without a new plan.
	SampleAllowance float64  `json:"sample_allowance"`
	Accuracy        Accuracy `json:"accuracy"`
}

// RegionExplanation sums up a region's plan.
type RegionExplanation struct {
	Region string `json:"region"`
	// OverrideLabels are those of the contract's override that applies to the region, if any.
	OverrideLabels traffic.Labels `json:"override_labels,omitempty"`
	EdgeCount      int            `json:"edge_count"`
	Load           LoadForecast   `json:"load"`
	MinProbability float64        `json:"min_probability"`
	MaxProbability float64        `json:"max_probability"`
	Cost           Cost           `json:"cost"`
	// SurgeSampleRate is the fleet's sampled packets per second if the contract's surge hit this region.
	SurgeSampleRate float64  `json:"surge_sample_rate"`
	Accuracy        Accuracy `json:"accuracy"`
}

// TargetCost is what one target adds to the cost of the wider ones.
type TargetCost struct {
	// Target is one of the constraints that hold a sampling probability up.
	Target Constraint `json:"target"`
	// Labels are those of the override that sets the target, if any.
	Labels traffic.Labels `json:"labels,omitempty"`
	// ScopeCount is the number of regions or edges that have the target, or of watches.
	ScopeCount int  `json:"scope_count"`
	Cost       Cost `json:"cost"`
}

// Shortfall is a group of targets that the plan does not meet.
type Shortfall struct {
	Scope ScopeKind `json:"scope"`
	// Count is the number of scopes of that kind whose target is unmet, limited by LimitedBy.
	Count     int        `json:"count"`
	LimitedBy Constraint `json:"gave_way_to"`
	// WorstError is the largest planned relative error among them.
	WorstError float64 `json:"worst_error"`
	Reason     string  `json:"reason"`
}

// WatchExplanation states whether a watched key's target is met, and its cost.
type WatchExplanation struct {
	Direction traffic.Direction `json:"direction"`
	Dimension traffic.Dimension `json:"dimension"`
	Key       string            `json:"key"`
	// PacketRate is the key's recent load, in packets per second, on EdgeCount edges.
	PacketRate float64  `json:"packet_rate"`
	EdgeCount  int      `json:"edge_count"`
	Accuracy   Accuracy `json:"accuracy"`
	// ExtraSampleRate is the sampled packets per second that the target adds
	// to the fleet's work, or would add if it were met.
	ExtraSampleRate float64 `json:"extra_sample_rate"`
	Reason          string  `json:"reason"`
	// UnknownShards is set in a dry run. It names the shards whose traffic of the key the other fields lack.
	UnknownShards []string `json:"unknown_shards,omitempty"`
}

// FleetExplanation sums up the newest plan, or the result of a dry run.
type FleetExplanation struct {
	Version   Version `json:"version"`
	EdgeCount int     `json:"edge_count"`
	// ReportingEdgeCount is the number of edges that reported their load in the last three epochs.
	ReportingEdgeCount int `json:"reporting_edge_count"`
	// DataAgeSeconds is the mean age of the edges' newest load reports, weighted by load.
	DataAgeSeconds float64      `json:"data_age_seconds"`
	Load           LoadForecast `json:"load"`
	Cost           Cost         `json:"cost"`
	// SampleRateBudget limits Cost.SampleRate and SurgeSampleRate. It follows the load unless the contract fixes it.
	SampleRateBudget float64 `json:"sample_rate_budget"`
	// SummaryBytesBudget is the fleet's uplink budget for one epoch, or 0 while the usual bytes are unknown.
	SummaryBytesBudget float64 `json:"summary_bytes_budget,omitempty"`
	// SurgeSampleRate is the work in the costliest case of the envelope: a surge, growth or a recurring rise.
	SurgeSampleRate float64             `json:"surge_sample_rate"`
	Accuracy        Accuracy            `json:"accuracy"`
	Regions         []RegionExplanation `json:"regions"`
	Shortfalls      []Shortfall         `json:"shortfalls"`
	Watches         []WatchExplanation  `json:"watches"`
	// OmittedRegionCount is the number of regions that Summarize has left out of Regions.
	OmittedRegionCount int `json:"omitted_region_count,omitempty"`
	// TargetCosts divides Cost among the targets, from the widest.
	TargetCosts []TargetCost `json:"target_costs,omitempty"`
	// BytePrice is the sampled packets that the plan spends to save one summary byte.
	BytePrice float64 `json:"byte_price,omitempty"`
	// Egress is set if an edge counts egress. The other fields then describe ingress, with its share of the budget.
	Egress *FleetExplanation `json:"egress,omitempty"`
}

// SumDirections returns the costs, the budget, the shortfalls and the watches of both directions, and the other fields of ingress.
func (e FleetExplanation) SumDirections() FleetExplanation {
	if egress := e.Egress; egress != nil {
		e.Cost = e.Cost.add(egress.Cost)
		e.SampleRateBudget += egress.SampleRateBudget
		e.SummaryBytesBudget += egress.SummaryBytesBudget
		e.SurgeSampleRate += egress.SurgeSampleRate
		e.TargetCosts = addTargetCosts(e.TargetCosts, egress.TargetCosts)
		e.Watches = slices.Concat(e.Watches, egress.Watches)
		e.Shortfalls = slices.Clip(e.Shortfalls)
		for _, shortfall := range egress.Shortfalls {
			shortfall.Reason = "Egress: " + shortfall.Reason
			e.Shortfalls = append(e.Shortfalls, shortfall)
		}
		e.Egress = nil
	}
	return e
}
