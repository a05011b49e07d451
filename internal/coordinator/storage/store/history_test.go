package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// revisionSource is an epoch without tables, at a given revision.
type revisionSource struct {
	*aggregate.Aggregate
	revision uint64
}

func (s revisionSource) Revision() uint64 { return s.revision }

// recordHistory records every stored epoch at its current revision.
func (s *testStore) recordHistory() {
	state := s.State()
	progress := history.Progress{Range: history.Range{Last: state.HighestEpoch}, Cutoff: state.Cutoff, Feed: state.Feed}
	progress.LoadEpoch = func(_ context.Context, epoch traffic.Epoch, isLate bool) (history.Source, error) {
		if isLate {
			return nil, nil
		}
		return revisionSource{aggregate.New(aggregate.Config{Roster: aggregate.NewRoster(nil)}), state.Epoch(epoch).Revision()}, nil
	}
	writer := history.Writer{
		Propose:       func(_ context.Context, command []byte) error { return s.execute(command).Err },
		CommandPrefix: EncodeHistory(nil),
		Random:        rand.New(rand.NewPCG(1, 2)),
		WorkerCount:   1,
	}
	// A closed channel makes the writer plan without a pause.
	changed, errRecorded := make(chan struct{}), errors.New("every unit is recorded")
	close(changed)
	err := writer.Run(context.Background(), s.HistoryDB(), func() (history.Progress, error) {
		progress.Now = progress.Now.Add(time.Second)
		for unit := range history.ScanUnits(state.Feed, state.Cutoff) {
			if isRecorded, err := unit.IsRecorded(s.HistoryDB()); !isRecorded {
				return progress, err
			}
		}
		return progress, errRecorded
	}, changed)
	if !errors.Is(err, errRecorded) {
		s.t.Fatal(err)
	}
}

func TestCutoffWaitsUntilHistoryHasEverySummary(t *testing.T) {
	s := newTestStore(t, 0)
	s.enroll(1, 0, 0)
	s.execute(EncodeSummaries([]Summary{{1, 1, []byte{1}}, {2, 1, []byte{1}}, {3, 1, []byte{1}}}))
	expectCutoff := func(expected traffic.Epoch) {
		t.Helper()
		if s.execute(EncodeCutoff(3)); s.State().Cutoff != expected {
			t.Fatalf("the cutoff is %d, expected %d", s.State().Cutoff, expected)
		}
	}
	expectCutoff(1)
	s.recordHistory()
	s.execute(EncodeSummaries([]Summary{{2, 2, []byte{1}}}))
	expectCutoff(2)
	s.recordHistory()
	expectCutoff(3)
}

func TestMalformedHistoryCommandIsRefused(t *testing.T) {
	s := newTestStore(t, 0)
	// The first lacks its sequence number, and the second has the right one.
	for _, command := range [][]byte{{1}, append(make([]byte, 8), 0xff, 0xff, 0xff)} {
		if err := s.execute(EncodeHistory(command)).Err; !errors.Is(err, history.ErrRefused) {
			t.Errorf("the command %x returned %v, expected ErrRefused", command, err)
		}
	}
}
