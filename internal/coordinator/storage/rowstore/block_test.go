package rowstore

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// decodeBlocks returns the rows of the blocks of chunk that may have one of customers.
func decodeBlocks(chunk []byte, rowCount int, customers traffic.ValueRange) (samplerow.Frame, error) {
	reader, rows := chunkFormat.acquireReader(), samplerow.RowLayout.NewFrame()
	defer reader.release()
	hasCustomer := func(first, last uint64) bool { return first <= customers.Last.Low && customers.First.Low <= last }
	actualCount, err := reader.visitBlocks(chunk, hasCustomer, func() error {
		err := reader.readAllColumns()
		rows.AppendFrame(reader.rows)
		return err
	})
	if err == nil && actualCount != rowCount {
		err = errMalformedBlock
	}
	return rows, err
}

func decodeChunk(t testing.TB, chunk []byte, rowCount int) samplerow.Frame {
	rows, err := decodeBlocks(chunk, rowCount, encloseCustomers(nil))
	testkit.RequireNoError(t, err)
	return rows
}

// drawColumn returns a mixture of ranges of any width, which may be sorted or have runs.
func drawColumn(random *rand.Rand, length int) []uint64 {
	ranges := make([][2]uint64, 1+random.IntN(1<<random.IntN(9)))
	for index := range ranges {
		ranges[index] = [2]uint64{random.Uint64() >> random.IntN(65), math.MaxUint64 >> min(random.IntN(100), 64)}
	}
	values, meanRunLength := make([]uint64, length), 1+random.IntN(2)*random.IntN(200)
	for index := range values {
		chosen := ranges[random.IntN(1+random.IntN(len(ranges)))]
		if values[index] = chosen[0] + random.Uint64()&chosen[1]; index > 0 && random.IntN(meanRunLength) > 0 {
			values[index] = values[index-1]
		}
	}
	if random.IntN(3) == 0 {
		slices.Sort(values[:random.IntN(length+1)])
	}
	return values
}

func drawRows(random *rand.Rand, rowCount int) samplerow.Frame {
	rows := samplerow.RowLayout.NewFrame()
	for column := range rows {
		rows[column] = drawColumn(random, rowCount)
	}
	for index := range rowCount {
		rows[samplerow.RowCustomer][index] = uint64(index / 700)
	}
	return rows
}

func TestDecodedChunkEqualsItsRows(t *testing.T) {
	random := rand.New(rand.NewPCG(43, 1))
	for range 400 {
		expected := drawRows(random, 1+random.IntN(3<<random.IntN(11)))
		if actual := decodeChunk(t, chunkFormat.encodeFrame(expected), expected.Len()); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the decoded rows are %v, expected %v", actual, expected)
		}
	}
}

func TestReadOfOneCustomerDecodesOnlyItsBlocks(t *testing.T) {
	rows := drawRows(rand.New(rand.NewPCG(43, 2)), maxChunkRowCount)
	// Customer 4 has the rows from 2,800 to 3,499.
	actual, err := decodeBlocks(chunkFormat.encodeFrame(rows), rows.Len(), traffic.NewValueRange(4, 4))
	if testkit.RequireNoError(t, err); !reflect.DeepEqual(actual, rows.SliceElements(2*maxBlockRowCount, 4*maxBlockRowCount)) {
		t.Errorf("the read has %d rows, expected those of the third and fourth block", actual.Len())
	}
}

func TestDamagedChunkIsRefusedOrHasItsRowCount(t *testing.T) {
	random := rand.New(rand.NewPCG(43, 3))
	for range 100 {
		rows := drawRows(random, 1+random.IntN(40))
		chunk := chunkFormat.encodeFrame(rows)
		if _, err := decodeBlocks(chunk[:random.IntN(len(chunk))], rows.Len(), encloseCustomers(nil)); err == nil {
			t.Fatal("a truncated chunk was decoded, expected an error")
		}
		// The store's checksums detect a changed byte. The decoder must only not panic.
		for range 100 {
			changed := slices.Clone(chunk)
			changed[random.IntN(len(changed))] = byte(random.Uint32())
			if actual, err := decodeBlocks(changed, rows.Len(), traffic.NewValueRange(0, math.MaxUint64)); err == nil && actual.Len() != rows.Len() {
				t.Fatalf("a changed chunk has %d rows, expected an error or %d", actual.Len(), rows.Len())
			}
		}
	}
}

func TestColumnTakesAboutItsEntropy(t *testing.T) {
	random, values := rand.New(rand.NewPCG(43, 4)), make([]uint64, maxBlockRowCount)
	for index := range values {
		values[index] = []uint64{443, 443, 80, 32768 + random.Uint64N(1<<14)}[random.IntN(4)]
	}
	const entropyBits = 1.5 + 14.0/4
	if actual := 8 * float64(len(appendColumn(nil, values))) / maxBlockRowCount; actual > 1.1*entropyBits {
		t.Errorf("a value takes %.2f bits, expected about %.2f", actual, entropyBits)
	}
}
