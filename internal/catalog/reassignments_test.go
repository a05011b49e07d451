package catalog

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// setMap commits the map with digest, under which the customer with that ID loses addresses to the one 10 above it.
func setMap(t *testing.T, c *Catalog, digest uint64, firstEpoch traffic.Epoch) {
	step := NewReassignment(c.NewestSchema().Customers.Digest, roaring.BitmapOf(uint32(digest)), roaring.BitmapOf(uint32(digest)+10))
	applyChange(t, c, c.PrepareCustomerMap(CustomerMap{Digest: digest, Reassignments: []Reassignment{step}}, firstEpoch))
}

func TestLosingIDsFollowEveryMapThatAnEdgeMayHave(t *testing.T) {
	const start = 10 * traffic.EpochsPerDay
	c := New()
	applyChange(t, c, Change{FeatureVersion: FourthFeatureVersion})
	setMap(t, c, 1, start)
	setMap(t, c, 2, start+10)
	applyChange(t, c, Change{FeatureVersion: FifthFeatureVersion})
	setMap(t, c, 3, start+20)
	setMap(t, c, 4, start+40)
	setMap(t, c, 5, start+50)
	setMap(t, c, 6, start+30) // This replaces two pending maps.
	for _, test := range []struct {
		epoch    traffic.Epoch
		digest   uint64
		expected string
	}{
		{start + 20, 2, "{3}"}, {start + 60, 5, "{6}"}, {start + 60, 4, "{5,6}"}, {start + 60, 3, "{4,5,6}"}, {start + 60, 2, "{3,4,5,6}"},
		{start + 60, 1, "<nil>"}, {start + 20, 6, "<nil>"}, {start + 60, 0, "<nil>"}, {start + 21 + reassignmentEpochCount, 2, "<nil>"},
	} {
		if actual := fmt.Sprint(c.FindLosingIDs(test.epoch, test.digest)); actual != test.expected {
			t.Errorf("in epoch %d, map %d has the losing IDs %s, expected %s", test.epoch-start, test.digest, actual, test.expected)
		}
	}
	for first, expected := range map[traffic.Epoch]string{
		start:                               "{3,4,5,6,13,14,15,16} false",
		start + 10:                          "{3,4,5,6,13,14,15,16} true",
		start + 21 + reassignmentEpochCount: "{4,5,6,14,15,16} true",
		start + 31 + reassignmentEpochCount: "{} true",
	} {
		if actual := fmt.Sprint(c.ListReassignedIDs(first, 6)); actual != expected {
			t.Errorf("from epoch %d, ListReassignedIDs returns %s, expected %s", first-start, actual, expected)
		}
	}
}

func TestRepeatedMapAlsoCoversItsOtherEncoding(t *testing.T) {
	const backupEpoch, splitDigest, unsplitDigest = 100, 2, 3
	c := newShardedCatalog(t)
	setMap(t, c, 1, backupEpoch-10)
	applyChange(t, c, prepareRecovery(t, c, backupEpoch, backupEpoch+50, 0))
	reassignments := []Reassignment{NewReassignment(1, roaring.BitmapOf(1), roaring.New()), NewReassignment(unsplitDigest, roaring.New(), roaring.New())}
	change, err := c.PrepareBackdatedMap(CustomerMap{Digest: splitDigest, Reassignments: reassignments}, backupEpoch+10)
	testkit.RequireNoError(t, err)
	applyChange(t, c, change)
	if actual := fmt.Sprint(c.FindLosingIDs(backupEpoch+20, unsplitDigest)); actual != "{}" {
		t.Errorf("the other encoding has the losing IDs %s, expected none", actual)
	}
}
