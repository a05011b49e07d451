package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const minuteEpochCount = 6

// runHistory records the dataset's minute repeatedly. Any running sums are built beforehand.
func (b *benchmark) runHistory() {
	var sources []history.Source
	for _, encoded := range b.Epochs {
		merged := b.newAggregate(encoded)
		addSummaries(merged, encoded)
		if !*isLate {
			check(merged.UpdateRunningSums())
		}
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
	progress := history.Progress{Range: history.Range{Last: -1}, Now: time.Now(), Policy: &history.Policy{
		FindRegionTarget: func(string) contract.Target { return contract.Default().Region },
		TargetBytes:      math.MaxInt64, TableBytes: math.MaxInt64, BillingBytes: math.MaxInt64, MeasureBytes: db.EstimateDiskUsage,
	}}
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
			if runJob(); progress.Last == 0 {
				runJob() // The first job of the budget.
			}
		}
		progress.Last++
		measureJob("epoch")
		measureJob("minute")
		for _, epochCount := range []traffic.Epoch{5 * minuteEpochCount, 60 * minuteEpochCount, 60 * minuteEpochCount} {
			if (progress.Last+1)%epochCount == 0 {
				runJob()
			}
		}
	}
	usage, err := history.ReadUsage(db)
	check(err)
	const day = 24 * time.Hour
	for _, duration := range []time.Duration{30 * day, history.MaxReportRetention} {
		fmt.Printf("GB after %d days: %.1f\n", duration/day, float64(history.ProjectBytes(usage, 30*time.Minute, history.DefaultReportRetention, duration))/1e9)
	}
	b.checkRegions(db, sources)
	resumed <- context.Canceled
	if err := <-stopped; !errors.Is(err, context.Canceled) {
		check(err)
	}
}

// checkRegions compares the first two minutes of up to 200 regions with the sums of their summaries. It prints, for the
// keys above a region's floor, the share whose bounds are on target, and the share whose bounds hold that sum.
func (b *benchmark) checkRegions(db *pebble.DB, sources []history.Source) {
	const maxRegionCount, repeatCount = 200, 2
	epochs, target, regions := history.NewRange(repeatCount*minuteEpochCount-1, repeatCount*minuteEpochCount), contract.Default().Region, b.roster.Regions()
	reader := history.Reader{
		DB: db, LoadRoster: func(epochs history.Range) *aggregate.Roster { return b.roster.Repeat(epochs.EpochCount()) },
		HasCustomerMap: func(history.Range, uint64) bool { return true },
	}
	allKeys := []traffic.KeyRange{{Last: traffic.Key{Value: math.MaxUint64}}}
	for _, dimension := range []traffic.Dimension{traffic.SrcPrefix, traffic.Customer, traffic.DstPort} {
		// A count reads epochs, and a ranking minutes.
		for limit, name := range []string{"epochs", "minutes"} {
			snapshot, err := reader.OpenSnapshot(context.Background(), history.Request{Range: epochs, Schema: b.Schema, Dimension: dimension, Keys: allKeys, Limit: limit})
			check(err)
			var keyCount, metCount, heldCount float64
			for index := 0; index < len(regions); index += max(1, len(regions)/maxRegionCount) {
				scope := aggregate.Scope{Region: regions[index]}
				var tables []*aggregate.Table
				for _, source := range slices.Repeat(sources, repeatCount) {
					view, err := source.ViewDirection(traffic.Ingress, scope, dimension)
					check(err)
					tables = append(tables, view.Table)
				}
				stored, err := snapshot.ViewDirection(traffic.Ingress, scope, dimension)
				check(err)
				sum, epochCount := aggregate.Sum(tables...), float64(epochs.EpochCount())
				for entry := range sum.Entries.SelectRange(allKeys[0]) {
					if expected := entry.Packets.Value; expected >= epochCount*target.Floor(sum.Scopes.Packets.Total/epochCount) {
						row := stored.Lookup(traffic.KeyRange{First: entry.Key, Last: entry.Key}, traffic.Packets)
						bounds := row.Scope.Bound(row.Estimate)
						if keyCount++; bounds.Upper-bounds.Lower <= 2*target.RelativeError*expected {
							metCount++
						}
						if bounds.Lower <= expected+1 && expected-1 <= bounds.Upper {
							heldCount++
						}
					}
				}
			}
			check(snapshot.Close())
			fmt.Printf("%s from %s: of %.0f keys above the floor, %.4f are on target and %.4f within bounds\n", dimension, name, keyCount, metCount/keyCount, heldCount/keyCount)
		}
	}
}
