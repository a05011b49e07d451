package edge

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestRecordsYieldToSummariesOnlyOnAFullOrFailedDisk(t *testing.T) {
	records, err := spool.Open(t.TempDir(), DefaultSpoolBytes)
	testkit.RequireNoError(t, err)
	defer records.Close()
	for epoch := range traffic.Epoch(3) {
		_, _ = records.Add(epoch, []byte("record")) // It is pending also after a timeout.
	}
	store := recountStore{records: records}
	store.dropRecords(0)
	store.yieldToSummaries(errors.New("the disk does not respond"))
	if pending := records.PendingEpochs(); len(pending) != 2 {
		t.Errorf("the epochs %v have a record, expected 1 and 2", pending)
	}
	store.yieldToSummaries(fmt.Errorf("%w: %w", spool.ErrNotDurable, syscall.ENOSPC))
	if pending := records.PendingEpochs(); len(pending) != 0 {
		t.Errorf("the epochs %v have a record on a full disk", pending)
	}
}
