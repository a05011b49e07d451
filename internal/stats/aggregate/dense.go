package aggregate

import (
	"math"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// DenseCounts has the estimate of every key of a Row, by its offset from Row.Keys.First. It takes 12 bytes
// for a key, where a Row of its own takes about 200. Row.Scope bounds the parameters of each key, and Row.Estimate is 0.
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
	if variance *= factor; variance > math.MaxFloat32 {
		return math.MaxFloat32
	}
	return float32(variance)
}

// NewDenseCounts returns zeros for keys, which are in one group.
func NewDenseCounts(keys traffic.KeyRange) *DenseCounts {
	keyCount := keys.Last.Value - keys.First.Value + 1
	return &DenseCounts{Values: make([]float64, keyCount), Variances: make([]float32, keyCount)}
}

// SetEntry sets the estimate of entry's key to its packets or its bytes. The keys of d start at firstKey.
func (d *DenseCounts) SetEntry(entry *summary.Entry, firstKey traffic.Key, isBytes bool) {
	estimate, offset := &entry.Packets, entry.Key.Value-firstKey.Value
	if isBytes {
		estimate = &entry.Bytes
	}
	d.Values[offset], d.Variances[offset] = estimate.Value, roundUpVariance(estimate.Variance)
}

// AddToDense returns the sum of dense, which may be nil, and the estimates of its keys in t. It may return dense.
func (t *Table) AddToDense(dense *DenseCounts, keys traffic.KeyRange, measure traffic.Measure) *DenseCounts {
	if dense != nil && len(t.Entries) == 0 {
		return dense
	}
	own, isBytes := NewDenseCounts(keys), measure == traffic.Bytes
	for entries := range t.Entries.selectRange(keys) {
		for index := range entries {
			own.SetEntry(&entries[index], keys.First, isBytes)
		}
	}
	return own.Add(dense)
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
