package epochs

import (
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// FindBillingZone returns the time zone of history's days. It returns nil while a member of the shard, as its leader,
// would not keep the days up to date.
func FindBillingZone(state *store.State) (*time.Location, error) {
	if state.FeatureVersion < catalog.FourthFeatureVersion {
		return nil, nil
	}
	newest, _ := state.Catalog.NewestContract()
	return newest.LoadBillingZone()
}
