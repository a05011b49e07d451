package coverage

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// Joiner joins the coverage of several regions of one shard. In a range, an edge can belong to one
// region after another, and is covered only if each covers it.
type Joiner struct {
	sum Counted
	// listed has the edges of the regions so far, and uncovered those that one of them lacks.
	listed, uncovered *roaring.Bitmap
}

// NewJoiner returns the Joiner of no region.
func NewJoiner() *Joiner {
	return &Joiner{sum: Counted{Covered: roaring.New()}, listed: roaring.New(), uncovered: roaring.New()}
}

// Add includes a region of which the catalog expects expected. It does not modify counted.
func (j *Joiner) Add(counted *Counted, expected Expected) {
	sum := &j.sum
	sum.Degraded = appendGaps(sum.Degraded, counted.Degraded, expected, j.listed)
	if counted.MissingCount > 0 {
		missing := SubtractEdges(expected.IDs, counted.Covered)
		sum.Missing = appendGaps(sum.Missing, counted.Missing, expected, roaring.And(j.uncovered, missing))
		j.uncovered.AddMany(missing.ToArray())
	}
	// Bitmap.Or would add the elements of a run container to another one at a time.
	j.listed.AddMany(expected.IDs.ToArray())
	sum.Covered.AddMany(counted.Covered.ToArray())
	sum.EdgeEpochCount += counted.EdgeEpochCount
	sum.MissingEdgeEpochCount += counted.MissingEdgeEpochCount
	sum.ExemptCount += counted.ExemptCount
	for measure, added := range counted.Traffic {
		t := &sum.Traffic[measure]
		t.Covered, t.Missing, t.UnknownCount = t.Covered+added.Covered, t.Missing+added.Missing, t.UnknownCount+added.UnknownCount
		t.Reassigned += added.Reassigned
		t.unknownGaps = append(t.unknownGaps, added.unknownGaps...)
	}
}

// Finish returns the coverage of all the regions.
func (j *Joiner) Finish() Counted {
	j.sum.Covered.AndNot(j.uncovered)
	j.sum.Covered.RunOptimize()
	j.sum.Missing, j.sum.MissingCount = slices.Clip(j.sum.Missing), len(j.sum.Missing)
	j.sum.guessUnknownLoads()
	return j.sum
}
