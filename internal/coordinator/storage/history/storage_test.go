package history

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
)

// FuzzApply checks that a command is either refused without a write, or can be committed.
func FuzzApply(f *testing.F) {
	source := newFixture(f)
	var command []byte
	source.writer.Propose = func(ctx context.Context, proposed []byte) error {
		if command == nil {
			command = slices.Clone(proposed)
		}
		return source.applyCommand(ctx, proposed)
	}
	source.advance(1)
	for length := 0; length < len(command); length += 1 + length/16 {
		f.Add(command[:length])
	}
	f.Add(command)
	for _, write := range []func(*pebble.Batch) error{
		func(batch *pebble.Batch) error { return batch.Set([]byte("other"), nil, nil) },
		func(batch *pebble.Batch) error { return batch.Set(indexKey, []byte{0xff}, nil) },
		func(batch *pebble.Batch) error {
			return batch.Set(period{level: epochLevel, first: firstEpoch}.buildMarkerKey(), []byte{0xff}, nil)
		},
		func(batch *pebble.Batch) error { return batch.DeleteRange([]byte("h0"), []byte("z"), nil) },
	} {
		var batch pebble.Batch
		testkit.RequireNoError(f, write(&batch))
		f.Add(append(make([]byte, sequenceBytes), batch.Repr()...))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		db := newFixture(t).db
		testkit.RequireNoError(t, db.Set([]byte("other"), []byte("value"), pebble.NoSync))
		batch := db.NewBatch()
		defer batch.Close()
		if err := Apply(db, batch, command); err != nil && (!errors.Is(err, ErrRefused) || !batch.Empty()) {
			t.Fatalf("Apply = %v with %d writes, expected ErrRefused with none", err, batch.Count())
		}
		testkit.RequireNoError(t, batch.Commit(pebble.NoSync))
		_, indexErr := readIndex(db)
		_, markerErr := readMarker(db, period{level: epochLevel, first: firstEpoch})
		value, closer, err := db.Get([]byte("other"))
		testkit.RequireNoError(t, errors.Join(indexErr, markerErr, err))
		defer closer.Close()
		if string(value) != "value" {
			t.Errorf("a key of another package has the value %q", value)
		}
	})
}

func TestRollUpPausesBeforeEachTableAndResumesAfterAnError(t *testing.T) {
	f := newFixture(t)
	f.advance(7)
	const tableCount = 3
	waitCount := 0
	f.writer.WaitForIdleTime = func(context.Context) error {
		if waitCount++; waitCount == tableCount+2 {
			return context.DeadlineExceeded
		}
		return nil
	}
	f.progress.Last++
	f.progress.Feed = f.buildFeed()
	for _, expected := range []error{nil, context.DeadlineExceeded, nil} {
		if didWork, err := f.runJob(f.db); !didWork || !errors.Is(err, expected) {
			t.Fatalf("Update = %t, %v, expected work and the error %v", didWork, err, expected)
		}
	}
	if waitCount != 2*tableCount+2 {
		t.Errorf("the writer waited %d times, expected %d", waitCount, 2*tableCount+2)
	}
	f.deleteLevel(epochLevel)
	if answer := f.requireAnswer(Range{firstEpoch + 2, firstEpoch + 7}, query.Request{}); answer.Partial || answer.Results[0].Estimate != 6*2*3 {
		t.Errorf("the minute is %+v, expected 36 packets for its first key", answer)
	}
}
