package catalog

import (
	"reflect"
	"testing"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAmendmentsLastUntilTheyArePruned(t *testing.T) {
	c, spans := New(), traffic.EpochSpans{{First: 10, End: 12}, {First: 20, End: 30}}
	if _, err := c.PrepareAmendment(7, spans); err == nil {
		t.Error("a catalog of the first feature version takes an amendment")
	}
	testkit.RequireNoError(t, c.Apply(Change{Version: 1, FeatureVersion: FourthFeatureVersion}))
	change, err := c.PrepareAmendment(7, spans)
	testkit.RequireNoError(t, err)
	change.Version = 2
	testkit.RequireNoError(t, c.Apply(change))
	if end := c.BoundFirstEnd(); end != 12 {
		t.Errorf("the first end is %d, expected 12", end)
	}

	parts, err := c.EncodeCheckpoint()
	testkit.RequireNoError(t, err)
	decoded, err := DecodeCheckpoint(parts)
	testkit.RequireNoError(t, err)
	copied, pruned := New(), c.Clone()
	testkit.RequireNoError(t, copied.Apply(c.Snapshot(12)))
	pruned.Prune(12)
	for restored, expected := range map[*Catalog]traffic.EpochSpans{c: spans, decoded: spans, copied: spans[1:], pruned: spans[1:]} {
		if actual := restored.Amendments(); !reflect.DeepEqual(actual, Amendments{7: expected}) {
			t.Errorf("the amendments are %v, expected %v", actual, expected)
		}
		if repeated, err := restored.PrepareAmendment(7, spans); err != nil || !repeated.IsEmpty() {
			t.Errorf("a repeated amendment gives %+v, %v; expected no change", repeated, err)
		}
	}
}
