package catalog

import (
	"slices"
	"sort"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// fromEpoch is a value that is in force from FirstEpoch until the next one starts.
type fromEpoch[T any] struct {
	FirstEpoch traffic.Epoch
	Value      T
}

// timeline is ordered by FirstEpoch, never empty, and never modified in place.
type timeline[T any] []fromEpoch[T]

// findIndex returns the index of the value in force in epoch. The first value also covers earlier epochs.
func (t timeline[T]) findIndex(epoch traffic.Epoch) int {
	return max(0, sort.Search(len(t), func(index int) bool { return t[index].FirstEpoch > epoch })-1)
}

// supersede returns a copy in which value is in force from firstEpoch onward.
func (t timeline[T]) supersede(firstEpoch traffic.Epoch, value T) timeline[T] {
	earlier := slices.DeleteFunc(slices.Clone(t), func(entry fromEpoch[T]) bool { return entry.FirstEpoch >= firstEpoch })
	return append(earlier, fromEpoch[T]{firstEpoch, value})
}

// prune returns a copy without the values that ended at or before horizon.
func (t timeline[T]) prune(horizon traffic.Epoch) timeline[T] {
	return slices.Clone(t[t.findIndex(horizon):])
}
