package store

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
)

func TestFeatureVersionOnlyRises(t *testing.T) {
	s := newTestStore(t, catalog.FirstShard)
	if actual := s.State().FeatureVersion; actual != catalog.FirstFeatureVersion {
		t.Fatalf("a store without a version has version %d", actual)
	}
	s.execute(EncodeFeatureVersion(catalog.FeatureVersion))
	s.execute(EncodeFeatureVersion(catalog.FirstFeatureVersion))
	s.change(catalog.Change{FeatureVersion: catalog.FeatureVersion})
	s.restart()
	if state := s.State(); state.FeatureVersion != catalog.FeatureVersion || state.Catalog.FeatureVersion() != catalog.FeatureVersion {
		t.Fatalf("after a restart the shard has version %d and the catalog %d", state.FeatureVersion, state.Catalog.FeatureVersion())
	}
	if actual := s.State().Catalog.Snapshot(0).FeatureVersion; actual != catalog.FeatureVersion {
		t.Errorf("the catalog's snapshot has version %d", actual)
	}
	// This is how the releases without a feature version read the changes.
	err := scanPrefix(s.db.Load(), prefixChange, func(_, value []byte) error { return json.Unmarshal(value, &catalog.Change{}) })
	if err == nil {
		t.Error("an older release would open this database")
	}
}

func TestLaterFeatureVersionStopsTheStore(t *testing.T) {
	s := newTestStore(t, catalog.FirstShard)
	db := s.db.Load()
	batch := db.NewBatch()
	defer batch.Close()
	_, applyErr := s.Apply(EncodeFeatureVersion(catalog.FeatureVersion+1), batch)
	s.check(WriteFeatureVersion(batch, catalog.FeatureVersion+1))
	s.check(batch.Commit(nil))
	for _, err := range []error{applyErr, New(catalog.FirstShard).Restore(db)} {
		if err == nil || !strings.Contains(err.Error(), "upgrade this coordinator") {
			t.Errorf("a later version gives the error %v", err)
		}
	}
}
