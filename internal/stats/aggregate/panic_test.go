package aggregate

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/parallel"
)

func TestLazyValueIsComputedAgainAfterAPanic(t *testing.T) {
	var value lazy[int]
	if err := parallel.Catch(func() error { value.get(func() int { panic("bug") }); return nil }); err == nil {
		t.Error("the first call did not panic")
	}
	for _, computed := range []int{7, 8} {
		if actual := value.get(func() int { return computed }); actual != 7 {
			t.Errorf("get() = %d, expected 7", actual)
		}
	}
}
