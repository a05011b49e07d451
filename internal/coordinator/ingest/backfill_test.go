package ingest

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/ingest/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestBackfillWaitsForSpace(t *testing.T) {
	const cutoff, retainedCount, fullEpoch, current = 1000, 10, 1000 + 10 + maxSurplusEpochCount + 1, 1100
	state := &store.State{Cutoff: cutoff}
	for epoch := traffic.Epoch(cutoff); epoch < current; epoch++ {
		state.Feed = state.Feed.Put(feed.NewEntry(epoch))
	}
	for name, test := range map[string]struct {
		first     traffic.Epoch
		lateBytes uint64
		expected  bool
	}{
		"only later epochs are surplus":   {first: fullEpoch - 1, lateBytes: maxGrantedLateBytes, expected: true},
		"history lags":                    {first: fullEpoch},
		"the span is within retention":    {first: current - retainedCount, expected: true},
		"late summaries have space":       {first: cutoff - 1, lateBytes: maxGrantedLateBytes - 1, expected: true},
		"late summaries await compaction": {first: cutoff - 1, lateBytes: maxGrantedLateBytes},
	} {
		state.Feed = state.Feed.Put(feed.Entry{Epoch: 1, LateBytes: test.lateBytes})
		if actual := hasBackfillSpace(state, backfill.Span{First: test.first}, current, retainedCount); actual != test.expected {
			t.Errorf("%s: hasBackfillSpace() = %t, expected %t", name, actual, test.expected)
		}
	}
}
