package sketch

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// The shape of the count sketch.
const (
	RowCount = 5
	// RowWidth is the number of buckets in a row. A bucket has two cells, one per sign.
	RowWidth = 1 << 18
	// MaxCandidates limits Table.Candidates.
	MaxCandidates = 128
)

// RowProbability returns the probability r with which the count sketch updates each
// row, when a packet updates at least one row with the given probability.
func RowProbability(probability float64) float64 {
	return -math.Expm1(math.Log1p(-probability) / RowCount)
}

// PacketProbability is the inverse of RowProbability: 1 - (1 - r)^RowCount.
func PacketProbability(rowProbability float64) float64 {
	return -math.Expm1(math.Log1p(-rowProbability) * RowCount)
}

// CellHasher maps keys to the cells of the count sketch. It is the same on every
// edge in one epoch, so that tables merge by addition.
type CellHasher struct{ seeds [RowCount][2]uint64 }

// NewCellHasher returns the hasher for a schema's HashSecret and an epoch.
func NewCellHasher(hashSecret uint64, epoch traffic.Epoch) CellHasher {
	var hasher CellHasher
	random := rand.NewPCG(hashSecret, uint64(epoch))
	for row := range hasher.seeds {
		hasher.seeds[row] = [2]uint64{random.Uint64(), random.Uint64()}
	}
	return hasher
}

// Cell returns the cell to which a single-field key adds in row: Group is the row, and
// Value is 2 * bucket + sign, which is below 2 * RowWidth. The row's estimate of the
// key is the counter of that cell minus the counter of the cell with Value ^ 1.
func (h *CellHasher) Cell(key traffic.Key, row int) traffic.Key {
	seeds := &h.seeds[row]
	hash := foldProduct(foldProduct(key.Value^seeds[0], 0x9e3779b97f4a7c15)^seeds[1], 0xd6e8feb86659fd93)
	return traffic.Key{Group: uint32(row), Value: hash % (2 * RowWidth)}
}

// foldProduct returns the exclusive or of the halves of the 128-bit product of a and b.
func foldProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// rowSampler draws the rows that a sampled packet updates: each independently with
// probability r, conditioned on at least one.
type rowSampler struct {
	// cumulative[i] is the probability that the row mask is at most i + 1.
	cumulative [1<<RowCount - 1]float64
}

func newRowSampler(probability float64) rowSampler {
	var s rowSampler
	rowProbability, sum := RowProbability(probability), 0.0
	for i := range s.cumulative {
		rows := float64(bits.OnesCount(uint(i + 1)))
		sum += math.Pow(rowProbability, rows) * math.Pow(1-rowProbability, RowCount-rows) / probability
		s.cumulative[i] = sum
	}
	return s
}

// drawMask returns a nonzero bit mask of rows, given a uniform variate in [0, 1).
func (s *rowSampler) drawMask(uniform float64) uint {
	index := 0
	for step := 1 << (RowCount - 1); step > 0; step /= 2 {
		if s.cumulative[index+step-1] <= uniform {
			index += step
		}
	}
	return uint(min(index+1, len(s.cumulative)))
}
