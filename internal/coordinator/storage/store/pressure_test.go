package store

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/feed"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestEachDiskPressureDefersMoreSummaries(t *testing.T) {
	const cutoff, retainedCount = 1000, 10
	const late, retained, surplus traffic.Epoch = cutoff - 1, cutoff + retainedCount + retentionLagCount, cutoff + retainedCount + retentionLagCount + 1
	state := &State{Cutoff: cutoff}
	for epoch := traffic.Epoch(cutoff); epoch < cutoff+100; epoch++ {
		state.Feed = state.Feed.Put(feed.NewEntry(epoch))
	}
	for epoch, firstDeferring := range map[traffic.Epoch]DiskPressure{surplus: DiskLow, late: DiskVeryLow, retained: DiskFull} {
		for pressure := DiskAmple; pressure <= DiskFull; pressure++ {
			if err := state.CheckSpace(DiskSpace{Pressure: pressure}, epoch, retainedCount, 1); (err != nil) != (pressure >= firstDeferring) {
				t.Errorf("epoch %d at pressure %d has the error %v, expected one from pressure %d on", epoch, pressure, err, firstDeferring)
			}
		}
	}
}

func TestBacklogIsDeferredOnlyBeyondTheSpareBytes(t *testing.T) {
	const cutoff, retainedCount, surplusCount, edgeCount, summaryBytes = 1000, 10, 20, 5, 100
	const late, live traffic.Epoch = cutoff - 1, cutoff + retainedCount + retentionLagCount + surplusCount
	const backlogBytes = surplusCount * edgeCount * summaryBytes
	state := &State{Cutoff: cutoff}
	for epoch := late; epoch < live; epoch++ {
		entry := feed.NewEntry(epoch)
		entry.Stored = entry.Stored.Clone() // All new entries share it.
		if entry.Stored.AddRange(0, edgeCount); epoch == late {
			entry.LateBytes = backlogBytes
		}
		state.Feed = state.Feed.Put(entry)
	}
	for _, epoch := range []traffic.Epoch{late, live} {
		for spareBytes, isDeferred := range map[uint64]bool{backlogBytes: true, backlogBytes + 1: false} {
			if err := state.CheckSpace(DiskSpace{DiskVeryLow, spareBytes}, epoch, retainedCount, summaryBytes); (err != nil) != isDeferred {
				t.Errorf("epoch %d with %d spare bytes has the error %v, expected one: %t", epoch, spareBytes, err, isDeferred)
			}
		}
	}
}
