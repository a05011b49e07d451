package coverage

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The indexes of the arrays that have an element for each measure.
const (
	PacketsIndex = iota
	BytesIndex
	MeasureCount
)

// Volume is an amount of traffic in each measure.
type Volume [MeasureCount]float64

func (v Volume) add(other Volume) Volume {
	for measure := range v {
		v[measure] += other[measure]
	}
	return v
}

// Amount is the traffic of EpochCount edge-epochs in one measure. The zero value is unknown.
type Amount struct {
	Sum        float64
	EpochCount int
}

// Load is the traffic of some epochs of one edge. History of releases up to 2b44958 has it only in packets.
type Load [MeasureCount]Amount

// NewLoad returns the load of one epoch.
func NewLoad(packetCount, byteCount float64) Load { return Load{{packetCount, 1}, {byteCount, 1}} }

// IsKnown reports whether l is known in both measures.
func (l Load) IsKnown() bool { return l[PacketsIndex].EpochCount > 0 && l[BytesIndex].EpochCount > 0 }

// SumVolume returns the traffic of all the epochs of l.
func (l Load) SumVolume() Volume { return Volume{l[PacketsIndex].Sum, l[BytesIndex].Sum} }

// Complete returns l, with the amounts of fallback in the measures that it lacks.
func (l Load) Complete(fallback Load) Load {
	for measure, amount := range fallback {
		if l[measure].EpochCount == 0 {
			l[measure] = amount
		}
	}
	return l
}

// Add returns the load over the epochs of both l and other.
func (l Load) Add(other Load) Load {
	for measure, amount := range other {
		l[measure] = Amount{l[measure].Sum + amount.Sum, l[measure].EpochCount + amount.EpochCount}
	}
	return l
}

// LoadEstimator returns the load that an edge probably had in an epoch without a usable
// summary, from its own load in other epochs. It is safe for concurrent use.
type LoadEstimator func(traffic.EdgeID, traffic.Direction) Load

// Traffic is what one shard has counted and lacks, in one measure.
type Traffic struct {
	// Missing is the load of the missing edges that have a known one, plus counted loss.
	Covered, Missing float64
	// Reassigned is the part of Missing that is in Tally.ReassignedVolume.
	Reassigned float64
	// Guessed takes the UnknownCount missing edge-epochs without a known load to be as busy as the mean of the others.
	Guessed      float64
	UnknownCount int
	// unknownGaps lists those edge-epochs, by ascending ID. A shard does not send it.
	unknownGaps []unknownGap
}

type unknownGap struct {
	id         traffic.EdgeID
	epochCount int
}

// SumUncounted returns the estimate of all the traffic that is not counted.
func (t *Traffic) SumUncounted() float64 { return t.Missing + t.Guessed }

// addGap includes epochCount missing epochs of an edge, for each of which the mean of known stands.
func (t *Traffic) addGap(id traffic.EdgeID, epochCount int, known Amount) {
	if known.EpochCount > 0 {
		t.Missing += known.Sum * float64(epochCount) / float64(known.EpochCount)
	} else {
		t.UnknownCount += epochCount
		t.unknownGaps = append(t.unknownGaps, unknownGap{id, epochCount})
	}
}

// addGap includes epochCount missing epochs of an edge in c.Traffic. guessUnknownLoads must follow.
func (c *Counted) addGap(id traffic.EdgeID, epochCount int, load Load) {
	for measure := range c.Traffic {
		c.Traffic[measure].addGap(id, epochCount, load[measure])
	}
}

func (c *Counted) guessUnknownLoads() {
	for measure := range c.Traffic {
		t := &c.Traffic[measure]
		if knownCount := c.EdgeEpochCount - t.UnknownCount - c.ExemptCount; knownCount > 0 {
			t.Guessed = float64(t.UnknownCount) * (t.Covered + t.Missing) / float64(knownCount)
		}
	}
}

// ListUnknownLoads returns the missing edges whose load is unknown in some measure, by ascending ID.
func (c *Counted) ListUnknownLoads() (ids []traffic.EdgeID) {
	for _, t := range c.Traffic {
		for _, gap := range t.unknownGaps {
			ids = append(ids, gap.id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// EstimateUnknownLoads gives the edges of ListUnknownLoads their load from estimate. It modifies no memory that copies of c share.
func (c *Counted) EstimateUnknownLoads(estimate LoadEstimator, direction traffic.Direction) {
	for measure, previous := range c.Traffic {
		c.Traffic[measure] = Traffic{Covered: previous.Covered, Missing: previous.Missing, Reassigned: previous.Reassigned}
		for _, gap := range previous.unknownGaps {
			c.Traffic[measure].addGap(gap.id, gap.epochCount, estimate(gap.id, direction)[measure])
		}
	}
	c.guessUnknownLoads()
}

// EstimateUnknownLoads gives each gap that has no load in some measure that from estimate.
func (t *Tally) EstimateUnknownLoads(estimate LoadEstimator, direction traffic.Direction) {
	for id := range t.Missing {
		if load := t.Loads[id]; !load.IsKnown() {
			t.Loads[id] = load.Complete(estimate(id, direction))
		}
	}
}
