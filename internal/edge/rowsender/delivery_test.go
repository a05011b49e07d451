package rowsender

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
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

// slowLink carries bytesPerSecond, and breaks a call after breakTimeout.
type slowLink struct {
	deferringLink
	bytesPerSecond int
	breakTimeout   time.Duration
}

func (l *slowLink) SubmitRows(ctx context.Context, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, l.breakTimeout)
	defer cancel()
	if !wait.Sleep(ctx, time.Duration(proto.Size(request)/l.bytesPerSecond)*time.Second) {
		return nil, ctx.Err()
	}
	return &rowpb.SubmitResponse{Receipts: []*rowpb.Receipt{{}}}, nil
}

func TestBacklogOfRowsPassesASlowUplink(t *testing.T) {
	for name, link := range map[string]*slowLink{
		"one minute takes longer than callTimeout": {bytesPerSecond: 1200, breakTimeout: time.Hour},
		"long calls break":                         {bytesPerSecond: 10_000, breakTimeout: 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			sender := New(Config{
				DataDirectory: t.TempDir(), SpoolBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler),
				Now: time.Now, ListUnsentEpochs: func() []traffic.Epoch { return nil },
			})
			sender.link, sender.cancel = link, func() {}
			random := rand.New(rand.NewPCG(1, 1))
			flood := make([]*traffic.Sample, 15_000)
			for index := range flood {
				flood[index] = &traffic.Sample{Count: 1, Bytes: 64 + random.Uint64N(1400)}
				flood[index].SrcPort, flood[index].DstPort = random.Uint32N(1<<16), random.Uint32N(1<<16)
			}
			for epoch := traffic.Epoch(6); epoch <= 60; epoch += 6 {
				population := samplerow.Population{Epoch: epoch, Probability: 1, RetainedProbability: 1, Samples: slices.Values(flood)}
				sender.spoolBlock(SealedEpoch{Epoch: epoch}, samplerow.Draw(population, &rowpb.Plan{}, &samplerow.Table{}, random))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
			defer cancel()
			sender.Deliver(ctx)
			if due := sender.spool.listDueMinutes(time.Now(), link.MayLackRows); len(due) > 0 {
				t.Errorf("%s: the minutes %v are undelivered, expected none", name, due)
			}
		})
	}
}
