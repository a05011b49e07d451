package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestShardKeepsItsLayerAndItsDelayOnlyRises(t *testing.T) {
	describe := func(number int, layer Layer) Shard {
		return Shard{Number: number, Members: []Member{{Name: FormatMemberName("a", number)}}, Layer: layer}
	}
	flows := Layer{Name: "flows", MaxDelay: time.Minute}
	c := New()
	testkit.RequireNoError(t, c.Apply(Change{Version: 1, FeatureVersion: ThirdFeatureVersion, Shards: []Shard{describe(0, Layer{})}}))
	if _, err := c.PrepareRegistration(describe(1, flows)); !errors.Is(err, ErrConflict) {
		t.Errorf("before feature version 4 the error is %v, expected a conflict", err)
	}
	testkit.RequireNoError(t, c.Apply(Change{Version: 2, FeatureVersion: FourthFeatureVersion, Shards: []Shard{describe(1, flows)}}))
	for _, refused := range []Shard{describe(1, Layer{}), describe(1, Layer{Name: "flows"}), describe(2, Layer{Name: "flows"}), describe(0, Layer{MaxDelay: time.Minute})} {
		if _, err := c.PrepareRegistration(refused); !errors.Is(err, ErrConflict) {
			t.Errorf("the registration of %+v has the error %v, expected a conflict", refused, err)
		}
	}
	for _, maxDelay := range []time.Duration{90 * time.Second, 30 * time.Second} {
		shards, err := c.PrepareRegistration(describe(1, Layer{Name: "flows", MaxDelay: maxDelay}))
		testkit.RequireNoError(t, errors.Join(err, c.Apply(Change{Version: c.Version() + 1, Shards: shards})))
		if actual := c.FindShardLayer(1).MaxDelay; actual != 90*time.Second {
			t.Errorf("after a registration with %s, max_delay is %s, expected 1m30s", maxDelay, actual)
		}
	}
}
