package edge

import (
	"reflect"
	"testing"
	"time"
)

func TestHeldSummaryOfTheLastReleaseDecodes(t *testing.T) {
	released := []byte{1, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 1, 'b', 1, 'r', 's'}
	expected := heldSummary{"b", time.Unix(0, 1), 2, 3, nil, []byte("r"), []byte("s")}
	if actual := decodeHeldSummary(released); !reflect.DeepEqual(actual, expected) {
		t.Errorf("decodeHeldSummary() = %+v, expected %+v", actual, expected)
	}
	expected.slews = &heldSlews{-4, 5}
	if actual := decodeHeldSummary(expected.encode()); !reflect.DeepEqual(actual, expected) {
		t.Errorf("decodeHeldSummary() = %+v, expected %+v", actual, expected)
	}
}
