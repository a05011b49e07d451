package capture_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/collector"
	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// testEmbedded spreads two epochs of frames over the workers of a collector, which are
// idle at each boundary. Two further workers have no packet: one passes empty batches, and the other blocks.
func (c *fixture) testEmbedded(t *testing.T) {
	const name, startupTime, margin = "embedded", 3 * time.Second, 300 * time.Millisecond
	directory := t.TempDir()
	if _, err := c.Client.Enroll(t.Context(), []api.NewEdge{{Name: name, Region: "lab"}}, directory); err != nil {
		t.Fatal(err)
	}
	edge, err := collector.New(collector.Config{
		CredentialFile: client.CredentialPath(directory, name), DataDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		if err := edge.Run(ctx); err != nil {
			t.Error(err)
		}
	})

	workers := []*collector.Worker{edge.NewWorker(), edge.NewWorker(), edge.NewWorker()}
	idle := edge.NewWorker()
	edge.NewWorker().AllowSilence()
	senders := []*sender{newSender(0), newSender(1)}
	firstEpoch := max(c.customerEpoch, traffic.EpochAt(time.Now().Add(startupTime))+1)
	for i, s := range senders {
		epoch := firstEpoch + traffic.Epoch(i)
		sendUntil(epoch.Start().Add(margin), epoch.End().Add(-margin), func() {
			idle.ObserveFrames(nil)
			workers[s.random.IntN(len(workers))].ObserveFrames([][]byte{s.drawFrame(), s.drawFrame()})
		})
	}
	for i, s := range senders {
		c.assertCounts(t, name, firstEpoch+traffic.Epoch(i), s.truth)
	}
}
