package aggregate

import (
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Three edges are missing, one is in conflict, and one has another customer map.
func TestScannerMatchesTheViews(t *testing.T) {
	schema := testSchema
	schema.Dimensions = traffic.DefaultDimensions()
	e := newRandomEpoch(t, schema, 24, 500, false)
	for direction := range traffic.Direction(traffic.DirectionCount) {
		if sealed := e.summaries[6].SelectDirection(direction); sealed != nil {
			sealed.CustomerMapDigest++
		}
	}
	for _, hasRunningSums := range []bool{false, true} {
		a := New(e.config)
		for index, sealed := range e.summaries[:21] {
			testkit.RequireNoError(t, a.Update(Report{Edge: traffic.EdgeID(index + 1), Summary: sealed, IsConflicted: index == 3}))
		}
		if hasRunningSums {
			testkit.RequireNoError(t, a.UpdateRunningSums())
		}
		var revision uint32
		for _, regionRevision := range a.ListRegionRevisions(a.Roster().Regions()) {
			revision += regionRevision
		}
		if uint64(revision) != a.Revision() {
			t.Errorf("the regions' revisions sum to %d, expected %d", revision, a.Revision())
		}
		scanner := a.NewScanner()
		for _, direction := range traffic.BothDirections.List() {
			for _, dimension := range schema.Dimensions {
				for _, region := range append(slices.Clone(a.Roster().Regions()), "") {
					scope := Scope{Region: region}
					expected, err := a.ViewDirection(direction, scope, dimension)
					testkit.RequireNoError(t, err)
					testkit.RequireNoError(t, scanner.Scan(direction, scope, dimension, new(Buffer), func(actual *Content) error {
						if hasSums := hasRunningSums && region == "" && !dimension.IsPair(); (actual.Sums != nil) != hasSums {
							t.Errorf("%s of %+v has sums: %t, expected %t", dimension, scope, actual.Sums != nil, hasSums)
						}
						checkContent(t, actual, expected)
						return nil
					}))
				}
			}
		}
	}
}

func checkContent(t *testing.T, actual *Content, expected *View) {
	t.Helper()
	var buffer Buffer
	testkit.RequireNoError(t, buffer.sumSources(actual.Tables))
	entries := slices.Concat(append([][]summary.Entry{buffer.sortEntries(&buffer.sums)}, actual.Sums...)...)
	slices.SortFunc(entries, func(a, b summary.Entry) int { return a.Key.Compare(b.Key) })
	if !slices.EqualFunc(entries, expected.Entries.List(), isSameEntry) {
		t.Errorf("the %d entries differ from the expected %d", len(entries), expected.Entries.Count())
	}
	if keys := slices.SortedFunc(maps.Keys(expected.KeyScopes), traffic.Key.Compare); actual.Scopes != expected.Scopes || !slices.Equal(actual.UnroundedKeys, keys) {
		t.Errorf("the parameters are %+v and %v, expected %+v and %v", actual.Scopes, actual.UnroundedKeys, expected.Scopes, keys)
	}
	actualCoverage, expectedCoverage := *actual.Coverage, expected.Coverage
	actualCoverage.Covered, expectedCoverage.Covered = nil, nil
	if !actual.Coverage.Covered.Equals(expected.Coverage.Covered) || !reflect.DeepEqual(actualCoverage, expectedCoverage) {
		t.Errorf("the coverage is %+v, expected %+v", *actual.Coverage, expected.Coverage)
	}
}
