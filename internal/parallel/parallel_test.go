package parallel

import (
	"slices"
	"testing"
)

func TestRunCallsEachIndexOnceWhileAllSlotsAreTaken(t *testing.T) {
	for _, takenCount := range []int{0, cap(loadSlots())} {
		for range takenCount {
			loadSlots() <- struct{}{}
		}
		for _, taskCount := range []int{0, 1, 1000} {
			actual := make([]int, taskCount)
			Run(taskCount, func(index int) { actual[index]++ })
			if !slices.Equal(actual, slices.Repeat([]int{1}, taskCount)) {
				t.Errorf("with %d slots taken, the call counts are %v, expected 1 each", takenCount, actual)
			}
		}
		for range takenCount {
			<-loadSlots()
		}
	}
}
