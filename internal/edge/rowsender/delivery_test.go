package rowsender

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// Epochs 6 and 7 are held, and only 7 is confirmed. The first process then crashes.
func TestRowsOfAHeldEpochStayMarkedUntilItsClockIsConfirmed(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), SpoolBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	crashed := New(config)
	for _, sealed := range []SealedEpoch{{Epoch: 6, IsHeld: true}, {Epoch: 7, IsHeld: true}, {Epoch: 8}} {
		population := samplerow.Population{Epoch: sealed.Epoch, Probability: 1, RetainedProbability: 1, Samples: slices.Values([]*traffic.Sample{})}
		crashed.spoolBlock(sealed, samplerow.Draw(population, &rowpb.Plan{}, &samplerow.Table{}, rand.New(rand.NewPCG(1, 1))))
	}
	crashed.ConfirmClock(7)
	crashed.spoolConfirmations()

	records, _, err := openSpool(t, crashed.spool.directory, config.SpoolBytes).readRecords(6)
	testkit.RequireNoError(t, err)
	block, err := samplerow.DecodeBlock(mergeRecords(records)[0])
	testkit.RequireNoError(t, err)
	for offset, expected := range []samplerow.Degradation{samplerow.ClockUnverified, samplerow.NotDegraded, samplerow.NotDegraded} {
		if actual := block.FindSection(offset).Degradation; actual != expected {
			t.Errorf("epoch %d has the degradation %d, expected %d", 6+offset, actual, expected)
		}
	}
}

// deferringLink defers the minutes of its first call, and stores those of any later one.
type deferringLink struct {
	Link
	callCount int
}

func (l *deferringLink) SubmitRows(_ context.Context, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	response := &rowpb.SubmitResponse{Receipts: []*rowpb.Receipt{{}}}
	if l.callCount++; l.callCount == 1 {
		response.DeferredMinutes = []int64{request.GetBlocks()[0].GetMinute()}
	}
	return response, nil
}

func (*deferringLink) MayLackRows(*rowpb.Receipt) bool { return false }

func TestDeliverSendsADeferredMinuteAgain(t *testing.T) {
	sender := New(Config{
		DataDirectory: t.TempDir(), SpoolBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		Now: time.Now, ListUnsentEpochs: func() []traffic.Epoch { return nil },
	})
	link := &deferringLink{}
	sender.link, sender.cancel = link, func() {}
	population := samplerow.Population{Epoch: 6, Probability: 1, RetainedProbability: 1, Samples: slices.Values([]*traffic.Sample{})}
	sender.spoolBlock(SealedEpoch{Epoch: 6}, samplerow.Draw(population, &rowpb.Plan{}, &samplerow.Table{}, rand.New(rand.NewPCG(1, 1))))
	if sender.Deliver(t.Context()); link.callCount != 2 {
		t.Errorf("Deliver made %d calls, expected 2", link.callCount)
	}
}
