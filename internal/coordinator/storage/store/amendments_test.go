package store

import (
	"errors"
	"reflect"
	"testing"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestAmendmentIsPendingUntilTheCatalogHasIt(t *testing.T) {
	s := newTestStore(t, 1)
	s.execute(EncodeFeatureVersion(catalog.FourthFeatureVersion))
	s.enroll(1, 1)
	early, late := traffic.EpochSpan{First: 2, End: 4}, traffic.EpochSpan{First: 6, End: 9}
	amend := func(spans ...traffic.EpochSpan) {
		command, err := EncodePendingAmendment(1, spans)
		s.check(errors.Join(err, s.execute(command).Err))
	}
	assertListed := func(version uint64, expected ...traffic.EpochSpan) {
		t.Helper()
		for range 2 {
			if actual := s.State().ListAmendments(traffic.EpochSpan{End: 10}, version)[1]; !reflect.DeepEqual(actual, traffic.EpochSpans(expected)) {
				t.Errorf("a catalog of version %d gets the amendments %v, expected %v", version, actual, expected)
			}
			s.restart()
		}
	}
	amend(late)
	amend(early)
	earlier := s.State()
	version := earlier.Catalog.Version()
	assertListed(version, early, late)

	s.change(catalog.Change{Amendments: catalog.Amendments{1: {early}}})
	amend(early)
	assertListed(version, early, late)
	assertListed(version+1, late)

	s.change(catalog.Change{Amendments: catalog.Amendments{1: {late}}})
	if pending := s.State().PendingAmendments; len(pending) > 0 || len(earlier.PendingAmendments[1]) != 2 {
		t.Errorf("%v are pending, and %v in an earlier state; expected none and both spans", pending, earlier.PendingAmendments)
	}
	assertListed(version + 2)
}
