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
			if err := state.CheckSpace(pressure, epoch, retainedCount); (err != nil) != (pressure >= firstDeferring) {
				t.Errorf("epoch %d at pressure %d has the error %v, expected one from pressure %d on", epoch, pressure, err, firstDeferring)
			}
		}
	}
}
