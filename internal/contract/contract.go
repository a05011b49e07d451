// Package contract defines the accuracy that operators ask for and the work that they allow.
package contract

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Confidence is the least share of intervals that hold the true count.
const Confidence = 0.95

// MaxWatchCount limits Contract.Watches.
const MaxWatchCount = 256

// Limits of Budgets.SummaryBytes.
const (
	MinSummaryBytes = 4 << 10
	MaxSummaryBytes = 2 << 20
)

// Automatic is the value of Budgets.FleetSampleRatePerEdge or Budgets.MinFleetSampleRate that the
// operator has not set. While both have it, the fleet budget follows the load.
const Automatic = -1

// What Automatic stands for in a fixed fleet budget, in sampled packets per second.
const (
	defaultFleetSampleRatePerEdge = 3000
	// DefaultMinFleetSampleRate is also the least budget that follows the load.
	DefaultMinFleetSampleRate = 1e6
)

// Contract is the accuracy targets and work budgets of a fleet. Budgets outrank targets.
type Contract struct {
	Fleet   Target  `json:"fleet"   yaml:"fleet"`
	Region  Target  `json:"region"  yaml:"region"`
	Edge    Target  `json:"edge"    yaml:"edge"`
	Watches []Watch `json:"watches" yaml:"watches"`
	Budgets Budgets `json:"budgets" yaml:"budgets"`
	// Overrides replace Region and Edge in some regions. Only SelectTargets reads them.
	Overrides []Override `json:"overrides,omitempty" yaml:"overrides"`
	// KeyLists is empty by default, which means KeyListsNone. KeyListsCoarse saves about 30% of the uplink and
	// 10% of the samples if traffic has a long tail and stable heavy keys. It is off because it saves nothing
	// on traffic of client sessions, and a key that no list predicts needs a pull to meet its target. Turn it
	// on if the uplink is the main cost, and a simulation of the fleet shows a gain (journal/key-lists.md).
	KeyLists KeyLists `json:"key_lists,omitempty" yaml:"key_lists,omitempty"`
	// BillingTimeZone is the IANA name of the zone whose midnights cut the regions' daily customer tables. Empty means UTC.
	BillingTimeZone string `json:"billing_time_zone,omitempty" yaml:"billing_time_zone,omitempty"`
}

// KeyLists selects whether edges round the keys that are far below the floor more coarsely than the others.
type KeyLists string

// The values of Contract.KeyLists.
const (
	// KeyListsNone rounds every key as if it were at the floor.
	KeyListsNone KeyLists = "none"
	// KeyListsPrecise keeps the floor's absolute error for every smaller key.
	KeyListsPrecise KeyLists = "precise"
	// KeyListsCoarse allows smaller prefixes and ports 4 times that error, until a query pulls them.
	KeyListsCoarse KeyLists = "coarse"
)

// ErrorFactor returns the error of an unlisted key as a multiple of the floor's absolute error, or 0 if there are no lists.
func (k KeyLists) ErrorFactor() float64 {
	switch k {
	case KeyListsPrecise:
		return 1
	case KeyListsCoarse:
		return 4
	default:
		return 0
	}
}

// Target is the accuracy in one epoch that is planned for one kind of scope. RelativeError
// applies to packets, and ByteError to bytes. An error of 0 sets no target in that measure.
type Target struct {
	RelativeError float64 `json:"relative_error" yaml:"relative_error"`
	MinShare      float64 `json:"min_share"      yaml:"min_share"`
	MinPackets    float64 `json:"min_packets"    yaml:"min_packets"`
	ByteError     float64 `json:"byte_error,omitempty" yaml:"byte_error"`
}

// Watch is a fleet-wide target for one key of a single-field dimension.
type Watch struct {
	Direction     traffic.Direction `json:"direction,omitzero" yaml:"direction,omitempty"`
	Dimension     traffic.Dimension `json:"dimension"      yaml:"dimension"`
	Key           string            `json:"key"            yaml:"key"`
	RelativeError float64           `json:"relative_error" yaml:"relative_error"`
	MinPackets    float64           `json:"min_packets"    yaml:"min_packets"`
	ByteError     float64           `json:"byte_error,omitempty" yaml:"byte_error,omitempty"`
}

// Target returns the watch as the target of a scope that has only its key.
func (w Watch) Target() Target {
	return Target{RelativeError: w.RelativeError, MinPackets: w.MinPackets, ByteError: w.ByteError}
}

// Budgets limits the work of edges. Rates are per second.
type Budgets struct {
	// EdgeSampleRate limits the sampled packets of one edge at its peak packet rate.
	EdgeSampleRate float64 `json:"edge_sample_rate" yaml:"edge_sample_rate"`
	// FleetSampleRatePerEdge times the enrolled edges, and at least MinFleetSampleRate,
	// limits the sampled packets of the fleet. Either may be Automatic.
	FleetSampleRatePerEdge float64 `json:"fleet_sample_rate_per_edge" yaml:"fleet_sample_rate_per_edge"`
	MinFleetSampleRate     float64 `json:"min_fleet_sample_rate"      yaml:"min_fleet_sample_rate"`
	// SurgeShare is the share of the fleet's traffic that can move onto any one
	// region, at that region's current rates, within the fleet budget.
	SurgeShare float64 `json:"surge_share" yaml:"surge_share"`
	// SurgeGrowth is the multiple of the last hour's median load that the fleet can receive, at its
	// current rates, within the fleet budget. It is 0 in a contract that was stored without it.
	SurgeGrowth float64 `json:"surge_growth,omitempty" yaml:"surge_growth"`
	// SummaryBytes limits the encoded size of one summary.
	SummaryBytes int `json:"summary_bytes" yaml:"summary_bytes"`
	// FleetSummaryBytes limits the sum of the fleet's summaries in one epoch. With 0, the default, or Automatic, it
	// is 1.5 times the usual sum, and limits only the edges that receive a flood of random keys.
	FleetSummaryBytes int64 `json:"fleet_summary_bytes,omitempty" yaml:"fleet_summary_bytes"`
	// BytePrice is the sampled packets that are worth spending to save one summary byte. With nil, the
	// default, or Automatic, the allocator derives it from the fleet (journal/allocation-byte-price.md).
	BytePrice *float64 `json:"byte_price,omitempty" yaml:"byte_price,omitempty"`
}

// Default returns the contract of a new cluster.
func Default() Contract {
	return Contract{
		Fleet:  Target{RelativeError: 0.05, MinShare: 0.0001, MinPackets: 10000},
		Region: Target{RelativeError: 0.10, MinShare: 0.001, MinPackets: 5000},
		Edge:   Target{RelativeError: 0.25, MinShare: 0.02, MinPackets: 1000},
		Budgets: Budgets{
			EdgeSampleRate:         1e6,
			FleetSampleRatePerEdge: Automatic,
			MinFleetSampleRate:     Automatic,
			SurgeShare:             0.6,
			SurgeGrowth:            3,
			SummaryBytes:           1 << 20,
		},
	}
}

// HasWatchedKey reports whether a watch of c has the direction, the dimension and the key of watch.
func (c Contract) HasWatchedKey(watch Watch) bool {
	return slices.ContainsFunc(c.Watches, func(own Watch) bool {
		return own.Direction == watch.Direction && own.Dimension == watch.Dimension && own.Key == watch.Key
	})
}

// IsSet reports whether the target constrains anything.
func (t Target) IsSet() bool { return t.RelativeError > 0 || t.ByteError > 0 }

// SelectError returns the relative error in measure, or 0 if there is no such target.
func (t Target) SelectError(measure traffic.Measure) float64 {
	if measure == traffic.Bytes {
		return t.ByteError
	}
	return t.RelativeError
}

// Floor returns the smallest key, in packets, to which RelativeError applies in a
// scope of scopePackets. Smaller keys get the floor's absolute error.
func (t Target) Floor(scopePackets float64) float64 {
	return max(t.MinShare*scopePackets, t.MinPackets)
}

// ComputeFloor returns the floor in the measure of total, for a scope of scopePackets. It is the same share of total in
// both measures: a floor of 1,000 packets is 800,000 bytes in a scope whose mean packet has 800. An empty scope has full frames.
func (t Target) ComputeFloor(measure traffic.Measure, total, scopePackets float64) float64 {
	switch {
	case measure != traffic.Bytes:
		return t.Floor(total)
	case scopePackets == 0:
		return t.MinPackets * traffic.FullFrameBytes
	default:
		return t.Floor(scopePackets) * total / scopePackets
	}
}

// HasByteTarget reports whether any target, override or watch of c has a ByteError.
func (c Contract) HasByteTarget() bool {
	return c.Fleet.ByteError > 0 || slices.ContainsFunc(c.Watches, func(watch Watch) bool { return watch.ByteError > 0 }) ||
		slices.ContainsFunc(c.ListTargets(), func(targets RegionTargets) bool { return targets.Region.ByteError+targets.Edge.ByteError > 0 })
}

// FindFourthVersionKey returns a key of c that a coordinator below feature version 4 would not store, or "".
func (c Contract) FindFourthVersionKey() string {
	switch {
	case c.BillingTimeZone != "":
		return "billing_time_zone"
	case c.Budgets.FleetSummaryBytes != 0:
		return "budgets.fleet_summary_bytes"
	case c.Budgets.BytePrice != nil:
		return "budgets.byte_price"
	case len(c.Overrides) > 0:
		return "overrides"
	case c.HasByteTarget():
		return "byte_error"
	default:
		return ""
	}
}

// FindBytePrice returns BytePrice, and whether the operator has set it.
func (b Budgets) FindBytePrice() (samplesPerByte float64, isSet bool) {
	if b.BytePrice == nil || *b.BytePrice == Automatic {
		return 0, false
	}
	return *b.BytePrice, true
}

// FollowsLoad reports whether the allocator sizes the fleet budget from the fleet's load.
func (b Budgets) FollowsLoad() bool {
	return b.FleetSampleRatePerEdge == Automatic && b.MinFleetSampleRate == Automatic
}

// FleetSampleRate returns the sampled packets per second that a fixed budget allows to a fleet of
// edgeCount edges. If the budget follows the load, it is only an estimate from the fleet's size.
func (b Budgets) FleetSampleRate(edgeCount int) float64 {
	if b.FleetSampleRatePerEdge == Automatic {
		b.FleetSampleRatePerEdge = defaultFleetSampleRatePerEdge
	}
	if b.MinFleetSampleRate == Automatic {
		b.MinFleetSampleRate = DefaultMinFleetSampleRate
	}
	return max(b.FleetSampleRatePerEdge*float64(edgeCount), b.MinFleetSampleRate)
}

// Validate names every value that is out of range.
func (c Contract) Validate() error {
	var errs []error
	checkRange := func(name string, value, low, high float64) {
		if math.IsNaN(value) || value < low || value > high {
			errs = append(errs, fmt.Errorf("%s is %g, outside [%g, %g]", name, value, low, high))
		}
	}
	const maxCount = 1e15
	checkTarget := func(name string, target Target) {
		checkRange(name+".relative_error", target.RelativeError, 0, 1)
		checkRange(name+".byte_error", target.ByteError, 0, 1)
		checkRange(name+".min_share", target.MinShare, 0, 1)
		minFloor := 0.0
		if target.IsSet() {
			minFloor = 1
		}
		checkRange(name+".min_packets", target.MinPackets, minFloor, maxCount)
	}
	checkTarget("fleet", c.Fleet)
	checkTarget("region", c.Region)
	checkTarget("edge", c.Edge)
	checkRange("the number of overrides", float64(len(c.Overrides)), 0, MaxOverrideCount)
	for index, override := range c.Overrides[:min(len(c.Overrides), MaxOverrideCount)] {
		name := fmt.Sprintf("overrides[%d]", index)
		if err := c.checkOverrideLabels(index); err != nil {
			errs = append(errs, fmt.Errorf("%s.labels: %w", name, err))
		}
		checkTarget(name+".region", override.Region.applyTo(c.Region))
		checkTarget(name+".edge", override.Edge.applyTo(c.Edge))
	}
	checkRange("the number of watches", float64(len(c.Watches)), 0, MaxWatchCount)
	for index, watch := range c.Watches {
		name := fmt.Sprintf("watches[%d]", index)
		if !watch.Dimension.IsPushableField() || watch.Key == "" {
			errs = append(errs, fmt.Errorf("%s needs a key and a single-field dimension: src_prefix, customer or dst_port", name))
		}
		if watch.RelativeError != 0 || watch.ByteError == 0 {
			checkRange(name+".relative_error", watch.RelativeError, 1e-6, 1)
		}
		if watch.ByteError != 0 {
			checkRange(name+".byte_error", watch.ByteError, 1e-6, 1)
		}
		checkRange(name+".min_packets", watch.MinPackets, 0, maxCount)
	}
	if c.KeyLists != "" && c.KeyLists != KeyListsNone && c.KeyLists.ErrorFactor() == 0 {
		errs = append(errs, fmt.Errorf("key_lists is %q, expected %s, %s or %s", c.KeyLists, KeyListsNone, KeyListsPrecise, KeyListsCoarse))
	}
	if _, err := c.LoadBillingZone(); err != nil {
		errs = append(errs, err)
	}
	checkRange("budgets.edge_sample_rate", c.Budgets.EdgeSampleRate, 1, maxCount)
	if c.Budgets.FleetSampleRatePerEdge != Automatic {
		checkRange("budgets.fleet_sample_rate_per_edge", c.Budgets.FleetSampleRatePerEdge, 0, maxCount)
	}
	if c.Budgets.MinFleetSampleRate != Automatic {
		checkRange("budgets.min_fleet_sample_rate", c.Budgets.MinFleetSampleRate, 1, maxCount)
	}
	checkRange("budgets.surge_share", c.Budgets.SurgeShare, 0, 1)
	checkRange("budgets.surge_growth", c.Budgets.SurgeGrowth, 0, 1000)
	checkRange("budgets.summary_bytes", float64(c.Budgets.SummaryBytes), MinSummaryBytes, MaxSummaryBytes)
	if bytes := c.Budgets.FleetSummaryBytes; bytes != 0 && bytes != Automatic {
		checkRange("budgets.fleet_summary_bytes", float64(bytes), MinSummaryBytes, maxCount)
	}
	if price, isSet := c.Budgets.FindBytePrice(); isSet {
		checkRange("budgets.byte_price", price, 0, 1e6)
	}
	return errors.Join(errs...)
}
