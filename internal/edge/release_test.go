package edge_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/testkit"
)

func TestRecordsAreDeletedAfterAReleaseWithAnError(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.sleepUntil(25)
		f.setAllSilent(true)
		f.sleepUntil(65)
		// The last byte is part of a held payload. Its damage fails the release, as a timeout of the disk does.
		path := filepath.Join(f.config.DataDirectory, "spool")
		data, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		data[len(data)-1]++
		testkit.RequireNoError(t, os.WriteFile(path, data, 0o600))
		f.sleepUntil(85)
		f.setAllSilent(false)
		f.sleepUntil(145)
		f.stopEdge()
		records, err := spool.Open(filepath.Join(f.config.DataDirectory, "recounts"), edge.DefaultSpoolBytes)
		testkit.RequireNoError(t, err)
		if pending := records.PendingEpochs(); len(pending) > 0 {
			t.Errorf("the epochs %v have a record, expected none", pending)
		}
		testkit.RequireNoError(t, records.Close())
		f.startEdge()
	})
}
