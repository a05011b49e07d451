package allocator

import (
	"math"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// scopeGoal is a target of the contract, with the packet lengths of the scope to which it applies.
type scopeGoal struct {
	contract.Target
	lengths *packetLengths
}

// scopeTarget is a scopeGoal at one load. Rates must meet both parts.
type scopeTarget struct{ packets, bytes packetTarget }

// packetTarget is a target in packets: a key of floor packets gets bounds within relativeError. The zero value sets no target.
//
// The variance of a key's bytes is highest if all its packets are as long as possible. So a byte target is
// one in packets of packetBytes, the largest length: a floor of 1.5 MB is 1,000 packets of 1,500 bytes.
type packetTarget struct {
	floor, relativeError float64
	// fixedVariance is stated for every key, at any rates.
	fixedVariance float64
	// packetBytes is 0 unless the target is one of bytes. An unsampled packet may then be weightFactor times as long.
	packetBytes, weightFactor float64
}

func (target *packetTarget) isSet() bool   { return target.relativeError > 0 }
func (target *packetTarget) isBytes() bool { return target.packetBytes > 0 }

func (t *scopeTarget) isSet() bool { return t.packets.isSet() || t.bytes.isSet() }

// findMinimum returns the lowest value of the parts that are set, or infinity.
func (t *scopeTarget) findMinimum(computeValue func(packetTarget) float64) float64 {
	lowest := math.Inf(1)
	if t.packets.isSet() {
		lowest = computeValue(t.packets)
	}
	if t.bytes.isSet() {
		lowest = min(lowest, computeValue(t.bytes))
	}
	return lowest
}

// scale multiplies the floors and the relative errors.
func (t scopeTarget) scale(floorFactor, errorFactor float64) scopeTarget {
	for _, part := range []*packetTarget{&t.packets, &t.bytes} {
		part.floor *= floorFactor
		part.relativeError *= errorFactor
	}
	return t
}

func (m model) newScopeTarget(goal scopeGoal, scopePackets float64) (target scopeTarget) {
	target.packets = m.newPacketTarget(goal.Floor(scopePackets), goal.RelativeError, scopePackets)
	if goal.ByteError == 0 {
		return target
	}
	lengths := goal.lengths.resolve()
	mean := lengths.computeMean(scopePackets)
	// The minimum follows the newest mean down, so that a higher load never has a lower floor.
	floorBytes := max(goal.MinShare*scopePackets*mean, goal.MinPackets*min(mean, lengths.Bytes/lengths.Packets))
	target.bytes = m.newPacketTarget(floorBytes/lengths.Largest, goal.ByteError, scopePackets*mean/lengths.Largest)
	target.bytes.packetBytes, target.bytes.weightFactor = lengths.Largest, lengths.Limit/lengths.Largest
	return target
}

func (m model) newPacketTarget(floor, relativeError, scopePackets float64) packetTarget {
	result := packetTarget{floor: floor, relativeError: relativeError}
	if m.isCountSketch {
		// No rate reduces collisions, so they are not allowed to claim the whole budget.
		deviation := min(collisionShare*scopePackets, 0.8*floor*relativeError) / interval.Z
		result.fixedVariance = deviation * deviation
	}
	return result
}

// computeMinKeyPackets returns the fewest packets of a key at a floor, or infinity if there is no target.
func (goal scopeGoal) computeMinKeyPackets(scopePackets float64) float64 {
	target := model{}.newScopeTarget(goal, scopePackets)
	return target.findMinimum(func(part packetTarget) float64 { return part.floor })
}

// convertToPackets returns a target without ByteError that allows the same quantum at load.
func (goal scopeGoal) convertToPackets(load float64) contract.Target {
	converted := goal.Target
	if goal.ByteError > 0 {
		bytes := model{}.newScopeTarget(goal, load).bytes
		relativeError := bytes.relativeError * bytes.floor / bytes.weightFactor / goal.Floor(load)
		if converted.ByteError = 0; converted.RelativeError == 0 || relativeError < converted.RelativeError {
			converted.RelativeError = min(relativeError, 1)
		}
	}
	return converted
}

// absentKeyBound is the upper bound of a key that no edge sent, per unit of extra weight.
var absentKeyBound = interval.Scope{Weight: 1, IsTotalInexact: true}.Bound(interval.Estimate{}).Upper

// computeMaxQuantum returns the largest quantum at which a key that no edge sent still gets the floor's absolute error.
func (t scopeTarget) computeMaxQuantum() float64 {
	if !t.isSet() {
		return maxWeight
	}
	return t.findMinimum(func(part packetTarget) float64 {
		return 0.999 * part.floor * part.relativeError / absentKeyBound / part.scaleWeight(1)
	})
}

// scaleWeight converts an interval.Scope.Weight in packets to the target's unit.
func (target *packetTarget) scaleWeight(weight float64) float64 {
	return weight * max(target.weightFactor, 1)
}

// computeError returns the error stated for a key of at most floor packets, relative to the floor.
func (target *packetTarget) computeError(packets, variance float64, scope *interval.Scope) float64 {
	return (scope.ComputeUpperBound(interval.Estimate{Value: packets, Variance: variance + target.fixedVariance}) - packets) / target.floor
}

// computeSlack is not negative if actualError meets the target. Squaring makes it almost linear in the variance.
func (target *packetTarget) computeSlack(actualError float64) float64 {
	return target.relativeError*target.relativeError - actualError*actualError
}

// newAccuracy returns the errors of the parts of target, with the result of findCause if one is missed.
func newAccuracy(target scopeTarget, computeError func(packetTarget) float64, findCause func() Constraint) (accuracy Accuracy) {
	if part := target.packets; part.isSet() {
		accuracy = Accuracy{FloorPackets: part.floor, TargetError: part.relativeError, PlannedError: computeError(part)}
	}
	if part := target.bytes; part.isSet() {
		accuracy.FloorBytes, accuracy.ByteTargetError, accuracy.PlannedByteError = part.floor*part.packetBytes, part.relativeError, computeError(part)
	}
	if accuracy.findMissedError() > 0 {
		accuracy.LimitedBy = findCause()
	}
	return accuracy
}

// findMissedError returns the largest planned error that misses its target by more than the solver's tolerance, or 0.
func (a Accuracy) findMissedError() (missedError float64) {
	if a.PlannedError > a.TargetError*errorTolerance {
		missedError = a.PlannedError
	}
	if a.PlannedByteError > a.ByteTargetError*errorTolerance {
		missedError = max(missedError, a.PlannedByteError)
	}
	return missedError
}

// selectTargets returns the targets of a region and its edges.
func (c *Config) selectTargets(fleetContract *contract.Contract, region string) contract.RegionTargets {
	var labels traffic.Labels
	if len(fleetContract.Overrides) > 0 && c.FindRegionLabels != nil {
		labels = c.FindRegionLabels(region)
	}
	return fleetContract.SelectTargets(labels)
}

func (s *solution) getFleetGoal() scopeGoal {
	return scopeGoal{s.fleetContract.Fleet, s.limits.Lengths}
}
func (r *region) getGoal() scopeGoal  { return scopeGoal{r.targets.Region, r.lengths} }
func (s *stratum) getGoal() scopeGoal { return scopeGoal{*s.target, s.Lengths} }
