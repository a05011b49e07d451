package rowservice

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

func TestHorizonsKeepTheRetentionAndTheBudget(t *testing.T) {
	const cutoff traffic.Epoch = 180_000_000
	const wholeBytes = uint64(samplerow.Retention + 4*samplerow.FineRetention)
	for _, each := range []struct {
		age                     traffic.Epoch
		budgetBytes             uint64
		minRetention, retention traffic.Epoch
	}{
		{age: 1000, budgetBytes: wholeBytes, minRetention: 1000, retention: 1000},
		{age: 2 * samplerow.Retention, budgetBytes: wholeBytes, minRetention: samplerow.Retention, retention: samplerow.Retention},
		{age: 2 * samplerow.Retention, budgetBytes: wholeBytes / 2, minRetention: samplerow.Retention * 45 / 100, retention: samplerow.Retention / 2},
		{age: 2 * samplerow.Retention, budgetBytes: 0, minRetention: 0, retention: 2 * expiryStep},
	} {
		first := cutoff - each.age
		findAge := func(horizon int64) traffic.Epoch { return cutoff - max(traffic.Epoch(horizon), first) }
		estimateBytes := func(h *rowpb.Horizons) (uint64, error) {
			return uint64(findAge(h.GetFirstMinute()) + 4*findAge(h.GetFirstFineMinute())), nil
		}
		target, _, err := chooseHorizons(&rowpb.Horizons{}, first, cutoff, each.budgetBytes, estimateBytes)
		testkit.RequireNoError(t, err)
		if age := findAge(target.GetFirstMinute()); age < each.minRetention || age > each.retention || findAge(target.GetFirstFineMinute()) > samplerow.FineRetention {
			t.Errorf("%+v has the horizons %v, which retain %d epochs", each, target, age)
		}
		if repeated, _, _ := chooseHorizons(target, first, cutoff, each.budgetBytes, estimateBytes); repeated != nil {
			t.Errorf("%+v has the further horizons %v, expected none", each, repeated)
		}
	}
}
