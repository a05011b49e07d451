package samplerow

import (
	"reflect"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestReusedBufferKeepsNoValueOfAnEarlierFrame(t *testing.T) {
	layout := Layout{0, 1}
	var buffer []uint64
	// An encoded frame omits a column of zeros.
	for _, expected := range []Frame{{{1, 2, 3}, {4, 5, 6}}, {{0, 0}, {7, 8}}, {{9, 9, 9, 9}, {0, 0, 0, 0}}} {
		actual, err := layout.decodeInto(&buffer, layout.Encode(expected), expected.Len())
		if testkit.RequireNoError(t, err); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the frame is %v, expected %v", actual, expected)
		}
	}
}

func TestPermutedElementsEqualSelectedElements(t *testing.T) {
	frame, indexes := Frame{{1, 2, 3}, {4, 5, 6}, {7, 8, 9}}, []int32{2, 0, 1}
	expected := frame.SelectElements(indexes)
	if frame.PermuteElements(indexes); !reflect.DeepEqual(frame, expected) {
		t.Errorf("the frame is %v, expected %v", frame, expected)
	}
}
