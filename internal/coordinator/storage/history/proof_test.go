package history

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A Raft snapshot is installed by an excise, which also removes the keys from an open Pebble snapshot.
func TestReadDuringTheInstallationOfASnapshotFails(t *testing.T) {
	f := newFixture(t)
	testkit.RequireNoError(t, f.db.RatchetFormatMajorVersion(pebble.FormatNewest))
	f.advance(10)
	shard := newTestShard(f.db, testRoster, f.progress.Range)
	snapshot, err := shard.OpenSnapshot(t.Context(), Request{Range: f.progress.Range, Schema: testSchema, Dimension: traffic.DstPort, Limit: 1})
	testkit.RequireNoError(t, err)
	defer snapshot.Close()
	testkit.RequireNoError(t, f.db.Flush())
	testkit.RequireNoError(t, f.db.Excise(t.Context(), pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}))
	if view, err := snapshot.ViewDirection(traffic.Ingress, aggregate.Scope{}, traffic.DstPort); !errors.Is(err, ErrReplaced) {
		t.Errorf("the view is %+v with the error %v, expected ErrReplaced", view, err)
	}
}

func TestPeriodWithoutItsTableIsAGap(t *testing.T) {
	f := newFixture(t)
	f.advance(20)
	header := findPeriod(minuteLevel, firstEpoch+8).buildTableKey(traffic.TableID{Dimension: traffic.DstPort}, headerPart)
	testkit.RequireNoError(t, f.db.Delete(header, nil))
	f.expectTotal(f.progress.Range, query.Request{}, 14, traffic.ReasonNotRecorded)
}

// A recovery has put edge b in the east for the whole range, and the first minute was recorded with it in the west.
func TestPeriodThatContradictsARecoveredRosterIsAGap(t *testing.T) {
	f := newFixture(t)
	f.advance(8)
	f.roster = aggregate.NewRoster([]traffic.Edge{{ID: 1, Name: "a", Region: "east"}, {ID: 2, Name: "b", Region: "east"}})
	f.queriedRoster, f.recoveryVersion, f.progress.AmendmentVersion = f.roster, 9, 9
	f.advance(6)
	epochs := Range{firstEpoch + 2, firstEpoch + 13}
	expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNotRecorded, EpochCount: 6}}
	if answer := f.requireAnswer(epochs, query.Request{Region: "east"}); !answer.Partial || !slices.Equal(answer.Coverage.Missing, expected) {
		t.Errorf("the coverage of the east is %+v, expected missing %v", answer.Coverage, expected)
	}
	f.expectTotal(epochs, query.Request{}, 12, "")

	// The other way round, the east's table counts an edge that is not its own.
	f.queriedRoster, f.recoveryVersion = testRoster, 10
	expected[0].Edge = "a"
	if answer := f.requireAnswer(epochs, query.Request{Region: "east"}); answer.Total != 36 || !slices.Equal(answer.Coverage.Missing, expected) {
		t.Errorf("the east has %g packets and the coverage %+v, expected 36 and missing %v", answer.Total, answer.Coverage, expected)
	}
}

// Edge b's summary of one epoch of a minute has arrived since. With a conflict, the epoch is read from its summaries.
func TestEpochThatAwaitsItsNewRecordNamesNoStoredSummaryAsAbsent(t *testing.T) {
	f := newFixture(t)
	f.withheld = []traffic.Epoch{firstEpoch + 4}
	f.advance(10)
	f.withheld = nil
	f.queriedFeed = f.buildFeed()
	expected := []query.Gap{{Edge: "b", Reason: traffic.ReasonNotRecorded, EpochCount: 1}}
	if missing := f.requireAnswer(f.progress.Range, query.Request{}).Coverage.Missing; !slices.Equal(missing, expected) {
		t.Errorf("missing is %v, expected %v", missing, expected)
	}
	f.queriedFeed.Find(firstEpoch + 4).Conflicts.Add(1)
	f.expectTotal(f.progress.Range, query.Request{}, 10, "")
}

func TestReadEndsWithItsContext(t *testing.T) {
	f := newFixture(t)
	f.advance(3)
	ctx, cancel := context.WithCancel(t.Context())
	shard := newTestShard(f.db, testRoster, f.progress.Range)
	snapshot, err := shard.OpenSnapshot(ctx, Request{Range: f.progress.Range, Schema: testSchema, Dimension: traffic.DstPort, Limit: 1})
	testkit.RequireNoError(t, err)
	defer snapshot.Close()
	cancel()
	if _, err := snapshot.ViewDirection(traffic.Ingress, aggregate.Scope{}, traffic.DstPort); !errors.Is(err, context.Canceled) {
		t.Errorf("the view has the error %v, expected context.Canceled", err)
	}
}
