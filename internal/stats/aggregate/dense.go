package aggregate

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// DenseCounts has the estimate of every key of a Row, by its offset from Row.Keys.First. It takes 12 bytes
// for a key, where a Row of its own takes about 200. Row.Scope bounds the parameters of each key.
type DenseCounts struct {
	// Values and Variances have equal lengths. A variance is rounded up.
	Values    []float64
	Variances []float32
	// DroppedOffsets ascend, and are the customers that a map has dropped in some of the epochs. Only the coordinator that answers sets them.
	DroppedOffsets []int
}

// roundUpVariance returns at least variance, since the nearest float32 is within a factor of 1 - 2^-24 of any value.
func roundUpVariance(variance float64) float32 {
	const factor = 1 + 1.0/(1<<23)
	return float32(min(variance*factor, math.MaxFloat32))
}

// ListDense returns the estimates of keys, which are in one group.
func (t *Table) ListDense(keys traffic.KeyRange, measure traffic.Measure) *DenseCounts {
	keyCount := keys.Last.Value - keys.First.Value + 1
	dense := &DenseCounts{Values: make([]float64, keyCount), Variances: make([]float32, keyCount)}
	isBytes := measure == traffic.Bytes
	for entries := range t.Entries.selectRange(keys) {
		for index := range entries {
			estimate, offset := &entries[index].Packets, entries[index].Key.Value-keys.First.Value
			if isBytes {
				estimate = &entries[index].Bytes
			}
			dense.Values[offset], dense.Variances[offset] = estimate.Value, roundUpVariance(estimate.Variance)
		}
	}
	return dense
}

// Add returns the sum of two counts of the same keys, either of which may be nil. It modifies neither, and may return one of them.
func (d *DenseCounts) Add(other *DenseCounts) *DenseCounts {
	if d == nil {
		return other
	} else if other == nil {
		return d
	}
	sum := &DenseCounts{Values: make([]float64, len(d.Values)), Variances: make([]float32, len(d.Values))}
	for offset := range sum.Values {
		estimate := d.GetEstimate(offset).Add(other.GetEstimate(offset))
		sum.Values[offset], sum.Variances[offset] = estimate.Value, roundUpVariance(estimate.Variance)
	}
	return sum
}

// GetEstimate returns that of the key at offset.
func (d *DenseCounts) GetEstimate(offset int) interval.Estimate {
	return interval.Estimate{Value: d.Values[offset], Variance: float64(d.Variances[offset])}
}

// Covers reports whether d, which may be nil, has one estimate for each of keys.
func (d *DenseCounts) Covers(keys traffic.KeyRange) bool {
	return d != nil && uint64(len(d.Values)) == keys.Last.Value-keys.First.Value+1 && len(d.Variances) == len(d.Values)
}

// Scale returns a copy of d whose counts are multiplied by factor.
func (d *DenseCounts) Scale(factor float64) *DenseCounts {
	scaled := &DenseCounts{DroppedOffsets: d.DroppedOffsets}
	for offset, value := range d.Values {
		scaled.Values, scaled.Variances = append(scaled.Values, factor*value), append(scaled.Variances, roundUpVariance(factor*factor*float64(d.Variances[offset])))
	}
	return scaled
}
