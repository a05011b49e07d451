package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rivermark/sketchmon/internal/api/apitest"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestExportByStepsResumesToTheSameFile(t *testing.T) {
	backend, _ := startQueryServer(t)
	const line = "export -d dst_port --step 10s --start 1m"
	var expected strings.Builder
	testkit.RequireNoError(t, executeLine(t.Context(), &expected, line))
	if rowCount := strings.Count(expected.String(), "\n"); rowCount != 1+6*3 {
		t.Fatalf("the export has %d lines, expected a header and three ports in six steps:\n%s", rowCount, &expected)
	}
	// failEpoch makes the next failureCount queries of epoch 3 fail.
	failEpoch := func(failureCount int64) {
		var callCount atomic.Int64
		backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, EditRequest: func(request *query.Request) error {
			if request.Start.Equal(traffic.Epoch(3).Start()) && callCount.Add(1) <= failureCount {
				return query.ErrNoQuorum
			}
			return nil
		}})
	}
	path := filepath.Join(t.TempDir(), "ports.csv")
	expectFile := func() {
		t.Helper()
		if actual, err := os.ReadFile(path); err != nil || string(actual) != expected.String() {
			t.Errorf("the file has error %v and:\n%s\nexpected:\n%s", err, actual, &expected)
		}
		if names, _ := filepath.Glob(path + "?*"); len(names) > 0 {
			t.Errorf("the files %v remain", names)
		}
	}
	failEpoch(1)
	expectOutput(t, line+" --output "+path, 0, "Wrote 6 steps")
	expectFile()

	testkit.RequireNoError(t, os.Remove(path))
	failEpoch(100)
	if err := executeLine(t.Context(), io.Discard, line+" --output "+path); err == nil || !strings.Contains(err.Error(), "no quorum") || !strings.Contains(err.Error(), "--resume") {
		t.Fatalf("the interrupted export returned %v, expected its cause and the flag --resume", err)
	}
	if _, err := os.Stat(path); err == nil {
		t.Errorf("the interrupted export has written %s", path)
	}
	// A process that is killed can leave a part of a line.
	spool, err := os.ReadFile(path + ".partial")
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, os.WriteFile(path+".partial", spool[:len(spool)-40], 0o600))
	failEpoch(0)
	expectOutput(t, line+" -m packets --resume --output "+path, 1, "other flags")
	lock, err := lockSpool(path+".partial", true)
	testkit.RequireNoError(t, err)
	expectOutput(t, line+" --output "+path, 1, "another export is writing")
	expectOutput(t, line+" --resume --output "+path, 1, "another export is writing")
	testkit.RequireNoError(t, lock.Close())
	expectOutput(t, line+" --resume --output "+path, 0, "Wrote 6 steps")
	expectFile()

	header, steps, _ := strings.Cut(string(spool), "\n")
	testkit.RequireNoError(t, os.WriteFile(path+".partial", []byte(header+"\n"+steps+steps), 0o600))
	expectOutput(t, line+" --resume --output "+path, 1, "the previous one ends at")
	for _, length := range []int{0, len(header) / 2, len(header), len(header) + 1, len(header) + 2, len(spool) - 1} {
		testkit.RequireNoError(t, os.WriteFile(path+".partial", spool[:length], 0o600))
		expectOutput(t, line+" --resume --output "+path, 0, "Wrote 6 steps")
		expectFile()
	}
}

func TestExportByStepsNamesBadInputAndPartialSteps(t *testing.T) {
	backend, _ := startQueryServer(t)
	directory := t.TempDir()
	expectOutput(t, "export --start 1m --output "+filepath.Join(directory, "a.xlsx"), 1, ".csv or .parquet")
	expectOutput(t, "export --start 1m --resume", 1, "needs --output")
	expectOutput(t, "export --start 1m --resume --output "+filepath.Join(directory, "a.csv"), 1, "no interrupted export")
	expectOutput(t, "export --start 1m --step 7s --output "+filepath.Join(directory, "a.csv"), 1, `step "7s"`)
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Errorf("refused exports have left %v", entries)
	}
	expectOutput(t, "export --start 10s --step 10s", 0, ",'=1+")
	expectOutput(t, "export --start 10s -d dst_port --limit 1 -m packets", 0, ",443,,60469,", ",75000,60469,")
	backend.SetCondition(apitest.Condition{NewestEpoch: apitest.LastEpoch, PartialEpochs: []traffic.Epoch{2}})
	const line = "export --start 1m --step 10s -d src_prefix --output "
	expectOutput(t, line+filepath.Join(directory, "a.parquet"), selectExitCode(errPartial), "of which 1 are partial")
	expectOutput(t, line+filepath.Join(directory, "a.parquet")+" --min-coverage 0.9", 0, "Wrote 6 steps")
}
