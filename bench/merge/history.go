package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/history"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const minuteEpochCount = 6

// runHistory records the dataset's minute repeatedly. The running sums are built beforehand.
func (b *benchmark) runHistory() {
	var sources []history.Source
	for _, encoded := range b.Epochs {
		merged := b.newAggregate(encoded)
		addSummaries(merged, encoded)
		check(merged.UpdateRunningSums())
		sources = append(sources, merged)
	}
	path, err := os.MkdirTemp(*directory, "history")
	check(err)
	defer os.RemoveAll(path)
	options := &pebble.Options{MemTableSize: 32 << 20, DisableWAL: true, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(path, options)
	check(err)
	defer db.Close()

	var commandBytes int
	writer := &history.Writer{
		Propose: func(_ context.Context, command []byte) error {
			commandBytes += len(command)
			batch := db.NewBatch()
			return errors.Join(history.Apply(db, batch, command), batch.Commit(pebble.NoSync), batch.Close())
		},
		Random: rand.New(rand.NewPCG(1, 2)), WorkerCount: 1,
	}
	progress := history.Progress{Range: history.Range{Last: -1}}
	progress.LoadEpoch = func(_ context.Context, epoch traffic.Epoch, _ bool) (history.Source, error) {
		return sources[epoch%minuteEpochCount], nil
	}
	// The writer reads the progress before its first job, and after each.
	isWaiting, resumed, stopped := make(chan struct{}), make(chan error), make(chan error)
	go func() {
		stopped <- writer.Run(context.Background(), db, func() (history.Progress, error) {
			isWaiting <- struct{}{}
			err := <-resumed
			return progress, err
		}, nil)
	}()
	waitForWriter := func() {
		select {
		case <-isWaiting:
		case err := <-stopped:
			check(err)
		}
	}
	runJob := func() {
		resumed <- nil
		waitForWriter()
	}
	measureJob := func(name string) {
		check(db.Flush())
		commandBytes = 0
		b.measureStep(name, runJob)
		b.addSample(name+": stored MB", float64(commandBytes)/1e6)
	}
	waitForWriter()
	for range warmEpochCount + *epochCount {
		for range minuteEpochCount - 1 {
			progress.Last++
			runJob()
		}
		progress.Last++
		measureJob("epoch")
		measureJob("minute")
		for _, epochCount := range []traffic.Epoch{5 * minuteEpochCount, 60 * minuteEpochCount} {
			if (progress.Last+1)%epochCount == 0 {
				runJob()
			}
		}
	}
	resumed <- context.Canceled
	if err := <-stopped; !errors.Is(err, context.Canceled) {
		check(err)
	}
}
