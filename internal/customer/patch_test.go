package customer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestPatchRestoresAnyTarget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawBytes := func(length int) (data []byte) {
		for range length {
			data = append(data, byte(random.IntN(1+length%3*100)))
		}
		return data
	}
	for range 2000 {
		base := drawBytes(random.IntN(1000))
		target := slices.Clone(base)
		for range random.IntN(5) {
			start := random.IntN(len(target) + 1)
			target = slices.Replace(target, start, start+random.IntN(len(target)-start+1)/4, drawBytes(random.IntN(50))...)
		}
		patch := CreatePatch(base, target)
		if actual, err := ApplyPatch(base, patch, 2000); err != nil || !bytes.Equal(actual, target) {
			t.Fatalf("the patch %x of %x gives %x and %v, expected %x", patch, base, actual, err, target)
		}
		patch[random.IntN(len(patch))] = byte(random.Uint32())
		if actual, _ := ApplyPatch(base, patch, 500); len(actual) > 500 {
			t.Fatalf("the damaged patch %x gives %d bytes, expected at most 500", patch, len(actual))
		}
	}
}

// buildMapPair returns the encodings of a map, and of one in which changedCount rows have a new customer.
func buildMapPair(t testing.TB, rowCount, changedCount int) (base, target []byte) {
	random := rand.New(rand.NewPCG(1, 1))
	rows := make([]string, rowCount)
	formatRow := func(index int) string {
		return fmt.Sprintf("%d.%d.%d.0/24,customer-%08x", 10+index>>16, index>>8&255, index&255, random.Uint32())
	}
	for index := range rows {
		rows[index] = formatRow(index)
	}
	readMap := func(previous *Map) *Map {
		read, err := ReadCSV(strings.NewReader("prefix,customer\n"+strings.Join(rows, "\n")), previous)
		testkit.RequireNoError(t, err)
		return read
	}
	first := readMap(nil)
	for _, index := range random.Perm(rowCount)[:changedCount] {
		rows[index] = formatRow(index)
	}
	return first.Encode(), readMap(first).Encode()
}

func TestPatchGrowsOnlyWithTheChangedRows(t *testing.T) {
	const changedCount = 20
	if patch := CreatePatch(buildMapPair(t, 10_000, changedCount)); len(patch) > 50*changedCount {
		t.Errorf("the patch of %d rows has %d bytes, expected at most 50 for each", changedCount, len(patch))
	}
}

func BenchmarkCreatePatch(b *testing.B) {
	for _, changedCount := range []int{1, 300, 30_000} {
		b.Run(fmt.Sprint(changedCount), func(b *testing.B) {
			base, target := buildMapPair(b, 300_000, changedCount)
			var patch []byte
			for b.Loop() {
				patch = CreatePatch(base, target)
			}
			b.ReportMetric(float64(len(patch)), "patch-bytes")
			b.ReportMetric(float64(len(target)), "map-bytes")
		})
	}
}
