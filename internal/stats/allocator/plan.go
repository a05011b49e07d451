package allocator

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/bytebudget"
	"github.com/rivermark/sketchmon/internal/stats/forecast"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Version orders plans: by the leader's Raft term, then by sequence.
type Version struct {
	Term     uint64 `json:"term"`
	Sequence uint64 `json:"sequence"`
}

// Compare returns a negative number if v is older than other, and 0 if they are equal.
func (v Version) Compare(other Version) int {
	return cmp.Or(cmp.Compare(v.Term, other.Term), cmp.Compare(v.Sequence, other.Sequence))
}

// Plan is what one edge needs to choose its rates. Loads and samples are per epoch.
type Plan struct {
	// IsProvisional is set if the sender does not know the edge's load. Such a plan asks
	// for a hint, and replaces only the built-in plan or another provisional one.
	IsProvisional bool
	// Load is the expected load.
	Load float64
	// Weight is the packets per sampled packet. The fleet budget counts on it, so only ComputeWeight lowers it.
	Weight float64
	// Allowance limits the samples while no coordinator answers. The allowances of a fleet sum to at most its budget.
	Allowance float64
	// EdgeSampleRate and ByteLimit are the contract's budgets.
	EdgeSampleRate, ByteLimit float64
	WatchedKeys               []WatchedKey
	// Uplink is the edge's share of the fleet's uplink budget.
	Uplink bytebudget.Share

	// HasByteTarget is set if the contract has one. The summaries then have summary.Header.HasFineLengths.
	HasByteTarget bool
	// ShortFactor is as in summary.Options, or 0.
	ShortFactor float64

	isCountSketch bool
	// edgeTarget only limits the quantum, and has no ByteError.
	edgeTarget    contract.Target
	region, fleet quantumLimit
	site          sitePlan
}

// quantumLimit is a scope's limit on the quantum of one edge.
type quantumLimit struct {
	quantum float64
	// minShare and minPackets give the scope's floor, and scopeLoad is the load for which quantum was planned.
	minShare, minPackets, scopeLoad float64
}

func newQuantumLimit(quantum float64, target contract.Target, scopeLoad float64) quantumLimit {
	limit := quantumLimit{quantum, target.MinShare, max(target.MinPackets, 1), scopeLoad}
	if limit.isFloorAtMinimum() {
		// The margin of the forecast leaves no slack at such a floor, and a change of the load needs no new plan.
		limit.quantum *= 1 - forecast.Margin
		limit.scopeLoad = 0
	}
	return limit
}

func (l quantumLimit) isFloorAtMinimum() bool { return l.minShare*l.scopeLoad <= l.minPackets }

// computeQuantum returns the limit after the edge's own load has changed by loadChange. The variance
// budget is quadratic in the floor, so a quantum may grow by the factor by which the floor grows.
func (l quantumLimit) computeQuantum(loadChange float64) float64 {
	target := contract.Target{MinShare: l.minShare, MinPackets: l.minPackets}
	return l.quantum * target.Floor(l.scopeLoad+loadChange) / target.Floor(l.scopeLoad)
}

// ComputeQuantum returns the quantum for an epoch in which the edge received load packets.
func (p *Plan) ComputeQuantum(load float64) float64 {
	edgeQuantum := model{isCountSketch: p.isCountSketch}.computeMaxEdgeQuantum(scopeGoal{Target: p.edgeTarget}, load)
	return min(edgeQuantum, p.computeScopeQuantum(load))
}

// computeScopeQuantum returns the quantum that the region and the fleet allow at load.
func (p *Plan) computeScopeQuantum(load float64) float64 {
	loadChange := load - p.Load
	if p.HasByteTarget {
		loadChange = min(loadChange, 0) // A surge of short packets hardly raises a floor in bytes.
	}
	return min(p.region.computeQuantum(loadChange), p.fleet.computeQuantum(loadChange))
}

// ComputeWeight returns the planned weight, raised as far as the edge budget needs at load, and lowered if no load explains it.
func (p *Plan) ComputeWeight(load float64) float64 {
	return max(min(p.Weight, p.computeWeightLimit(load)), computeMinEdgeWeight(load/epochSeconds, p.EdgeSampleRate))
}

// ExceedsAllowance reports whether load gives more samples at the planned weight than the allowance.
func (p *Plan) ExceedsAllowance(load float64) bool { return load > p.Allowance*p.Weight }

// MaxWeight bounds the weight that an edge uses.
const MaxWeight = maxWeight

// NewBuiltInPlan returns the plan of an edge that has not heard from a coordinator. It samples as the default
// contract's tightest edge does, within an equal share of the budget of a large fleet, and does not round.
func NewBuiltInPlan() *Plan {
	const weight = 12
	budgets := contract.Default().Budgets
	noRounding := quantumLimit{minPackets: 1}
	return &Plan{
		IsProvisional:  true,
		Load:           assumedEdgeRate * epochSeconds,
		Weight:         weight,
		Allowance:      assumedEdgeRate * epochSeconds / weight,
		EdgeSampleRate: budgets.EdgeSampleRate,
		ByteLimit:      float64(budgets.SummaryBytes),
		region:         noRounding,
		fleet:          noRounding,
	}
}

// tolerance is the range of a number's ratio to the number last sent within which a plan is not sent again.
type tolerance struct{ low, high float64 }

var (
	loadTolerance = tolerance{0.8, 1.25}
	// forecast.Margin absorbs a limit on a quantum that is slightly too loose.
	quantumTolerance = tolerance{0.95, 1.2}
)

// isExceeded is false if both numbers are 0.
func (t tolerance) isExceeded(value, sent float64) bool {
	return value < t.low*sent || value > t.high*sent
}

func (l quantumLimit) differsFrom(sent quantumLimit) bool {
	quantumTolerance := quantumTolerance
	if l.isFloorAtMinimum() {
		quantumTolerance.low = 1 - forecast.Margin
	}
	return l.minShare != sent.minShare || l.minPackets != sent.minPackets ||
		quantumTolerance.isExceeded(l.quantum, sent.quantum) || loadTolerance.isExceeded(l.scopeLoad, sent.scopeLoad)
}

// differsFrom reports whether an edge that holds sent should get p.
func (p *Plan) differsFrom(sent *Plan, weightTolerance tolerance) bool {
	// The region's limit grows faster with the edge's load than the fleet's, so it has no effect unless it starts below it.
	canRegionBind := min(p.region.quantum, sent.region.quantum) < max(p.fleet.quantum, sent.fleet.quantum)
	edgeTarget := p.edgeTarget
	// Under a byte target, the error follows the mean packet length.
	if p.HasByteTarget && !quantumTolerance.isExceeded(edgeTarget.RelativeError, sent.edgeTarget.RelativeError) {
		edgeTarget.RelativeError = sent.edgeTarget.RelativeError
	}
	return p.IsProvisional != sent.IsProvisional || p.isCountSketch != sent.isCountSketch || edgeTarget != sent.edgeTarget || p.HasByteTarget != sent.HasByteTarget ||
		p.EdgeSampleRate != sent.EdgeSampleRate || p.ByteLimit != sent.ByteLimit || p.Allowance != sent.Allowance ||
		quantumTolerance.isExceeded(p.ShortFactor, sent.ShortFactor) || isShareChanged(p.Uplink, sent.Uplink) || !slices.Equal(p.WatchedKeys, sent.WatchedKeys) || weightTolerance.isExceeded(p.Weight, sent.Weight) ||
		canRegionBind && p.region.differsFrom(sent.region) || p.fleet.differsFrom(sent.fleet) || p.site.differsFrom(sent.site)
}

// An encoded plan is: planFormat, 1 if it is provisional, and its kind, as bytes; the
// term and sequence as uvarints; listFields as little-endian float32; then, to the end, each
// watched key as the uvarints of its dimension and value.
const planFormat = 1

// listFields returns the numbers in the order of the encoding. mode stands for 1 + Uplink.Mode. Release 94e35a2e sends 1
// for it, and ignores it and the other numbers of Uplink. Weight is repeated, and its last value counts.
// lengthMode is 1 - 1/ShortFactor for HasByteTarget, and otherwise 1. That release sends a weight for it, and ignores it too.
func (p *Plan) listFields(mode, lengthMode *float64) [22]*float64 {
	return [...]*float64{
		&p.edgeTarget.RelativeError, &p.edgeTarget.MinShare, &p.edgeTarget.MinPackets, &p.EdgeSampleRate, &p.ByteLimit,
		&p.Load, mode, &p.Uplink.OwnFactor, &p.Uplink.EqualBytes, &p.Uplink.AssumedBytes, lengthMode, &p.Allowance,
		&p.site.quantum, &p.region.quantum, &p.region.minShare, &p.region.minPackets, &p.region.scopeLoad,
		&p.Weight, &p.fleet.quantum, &p.fleet.minShare, &p.fleet.minPackets, &p.fleet.scopeLoad,
	}
}

// Encode returns the plan as DecodePlan reads it.
func (p *Plan) Encode(version Version) []byte {
	data := append(make([]byte, 0, 128), planFormat, 0, p.encodeKind())
	if p.IsProvisional {
		data[1] = 1
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, version.Term), version.Sequence)
	lengthMode := 1.0
	if p.HasByteTarget {
		lengthMode = 1 - 1/max(p.ShortFactor, 1)
	}
	for _, field := range p.listFields(new(1+float64(p.Uplink.Mode)), &lengthMode) {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(float32(*field)))
	}
	for _, watched := range p.WatchedKeys {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(watched.Dimension)), watched.Key.Value)
	}
	return data
}

var errTruncatedPlan = errors.New("plan is truncated")

// DecodePlan parses and validates a plan.
func DecodePlan(data []byte) (*Plan, Version, error) {
	const headerLength = 3
	if len(data) < headerLength || data[0] != planFormat || data[1] > 1 {
		return nil, Version{}, fmt.Errorf("plan starts with %x, expected format %d", data[:min(len(data), headerLength)], planFormat)
	}
	p := &Plan{IsProvisional: data[1] == 1}
	kind := data[2]
	data = data[headerLength:]
	isTruncated := false
	readUvarint := func() uint64 {
		value, length := binary.Uvarint(data)
		if length <= 0 {
			isTruncated = true
			length = len(data)
		}
		data = data[length:]
		return value
	}
	version := Version{Term: readUvarint(), Sequence: readUvarint()}
	var mode, lengthMode float64
	for i, field := range p.listFields(&mode, &lengthMode) {
		if len(data) < 4 {
			return nil, Version{}, errTruncatedPlan
		}
		*field = float64(math.Float32frombits(binary.LittleEndian.Uint32(data)))
		data = data[4:]
		if !(*field >= 0 && *field <= math.MaxFloat32) {
			return nil, Version{}, fmt.Errorf("plan field %d is %g", i, *field)
		}
	}
	p.decodeKind(kind)
	if p.HasByteTarget = lengthMode < 1; p.HasByteTarget && lengthMode > 0 {
		p.ShortFactor = 1 / (1 - lengthMode)
	}
	if mode == math.Trunc(mode) && mode > 1 && mode <= 1+float64(bytebudget.ModeFixed) {
		p.Uplink.Mode = bytebudget.Mode(mode - 1)
	} else {
		p.Uplink = bytebudget.Share{}
	}
	for len(data) > 0 {
		p.WatchedKeys = append(p.WatchedKeys, WatchedKey{traffic.Dimension(readUvarint()), traffic.Key{Value: readUvarint()}})
	}
	if isTruncated {
		return nil, Version{}, errTruncatedPlan
	}
	return p, version, p.validate()
}

// validate refuses the values that would make the rates undefined.
func (p *Plan) validate() error {
	if p.EdgeSampleRate == 0 || p.Allowance == 0 || p.region.minPackets == 0 || p.fleet.minPackets == 0 ||
		p.edgeTarget.RelativeError > 1 || p.edgeTarget.IsSet() && p.edgeTarget.MinPackets == 0 {
		return errors.New("plan has a budget or floor of 0, or a relative error above 1")
	}
	if p.ByteLimit < contract.MinSummaryBytes || p.ByteLimit > contract.MaxSummaryBytes || len(p.WatchedKeys) > contract.MaxWatchCount {
		return fmt.Errorf("plan has byte limit %g and %d watched keys", p.ByteLimit, len(p.WatchedKeys))
	}
	return nil
}
