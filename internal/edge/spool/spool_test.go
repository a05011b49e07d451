package spool

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func openSpool(t testkit.T, directory string, limitBytes int64) *Spool {
	t.Helper()
	spool, err := Open(directory, limitBytes)
	testkit.RequireNoError(t, err)
	spool.timeout = time.Hour // A loaded machine can take longer than diskTimeout.
	return spool
}

func makeSummary(epoch traffic.Epoch, size int) []byte {
	return bytes.Repeat([]byte{byte(epoch)}, size)
}

func addSummaries(t *testing.T, spool *Spool, count traffic.Epoch, size int) (droppedCount int) {
	t.Helper()
	for epoch := range count {
		dropped, err := spool.Add(epoch, makeSummary(epoch, size))
		testkit.RequireNoError(t, err)
		droppedCount += dropped
	}
	return droppedCount
}

func TestSpoolMatchesModelAcrossRestarts(t *testing.T) {
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		testkit.RequireNoError(t, err)
		spool := openSpool(t, directory, 1<<30)
		defer func() { spool.Close() }()
		pending := map[traffic.Epoch][]byte{}
		sealed := map[traffic.Epoch]bool{}
		drawEpoch := func(t *rapid.T) traffic.Epoch { return traffic.Epoch(rapid.IntRange(0, 9).Draw(t, "epoch")) }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				epoch := drawEpoch(t)
				summary := makeSummary(epoch, rapid.IntRange(1, 200_000).Draw(t, "size"))
				if _, err := spool.Add(epoch, summary); errors.Is(err, ErrSealed) != sealed[epoch] {
					t.Fatalf("Add(%d) = %v with sealed = %t", epoch, err, sealed[epoch])
				} else if err == nil {
					pending[epoch] = summary
					sealed[epoch] = true
				}
			},
			"resolve": func(t *rapid.T) {
				epoch := drawEpoch(t)
				testkit.RequireNoError(t, spool.Resolve(epoch))
				delete(pending, epoch)
			},
			"unseal": func(t *rapid.T) {
				epoch := drawEpoch(t)
				testkit.RequireNoError(t, spool.Unseal(epoch))
				delete(pending, epoch)
				delete(sealed, epoch)
			},
			"compact": func(t *rapid.T) { testkit.RequireNoError(t, spool.Compact()) },
			"restart": func(t *rapid.T) {
				testkit.RequireNoError(t, spool.Close())
				spool = openSpool(t, directory, 1<<30)
			},
			"": func(t *rapid.T) {
				actual := map[traffic.Epoch][]byte{}
				for _, epoch := range spool.PendingEpochs() {
					actual[epoch], err = spool.Read(epoch)
					testkit.RequireNoError(t, err)
				}
				if !maps.EqualFunc(actual, pending, bytes.Equal) {
					t.Fatalf("pending epochs = %v, expected %v", spool.PendingEpochs(), slices.Sorted(maps.Keys(pending)))
				}
			},
		})
	})
}

func TestDamageLosesOnlyItsOwnRecord(t *testing.T) {
	const summarySize, recordSize = 5, headerSize + 5
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<20)
	addSummaries(t, spool, 3, summarySize)
	testkit.RequireNoError(t, spool.Close())
	intact, err := os.ReadFile(spool.path)
	testkit.RequireNoError(t, err)

	checkFile := func(data []byte, expected []traffic.Epoch) {
		t.Helper()
		testkit.RequireNoError(t, os.WriteFile(spool.path, data, 0o600))
		spool := openSpool(t, directory, 1<<20)
		defer spool.Close()
		actual := slices.DeleteFunc(spool.PendingEpochs(), func(epoch traffic.Epoch) bool {
			summary, err := spool.Read(epoch)
			if err == nil && !bytes.Equal(summary, makeSummary(epoch, summarySize)) {
				t.Fatalf("Read(%d) = %v", epoch, summary)
			}
			return err != nil
		})
		if !slices.Equal(actual, expected) {
			t.Fatalf("readable epochs = %v, expected %v", actual, expected)
		}
	}
	for offset := fileHeaderSize; offset < len(intact); offset++ {
		index := (offset - fileHeaderSize) / recordSize
		checkFile(intact[:offset], []traffic.Epoch{0, 1, 2}[:index])
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x10
		checkFile(flipped, slices.Delete([]traffic.Epoch{0, 1, 2}, index, index+1))
	}
}

func TestOverflowDropsOldestAndBoundsFile(t *testing.T) {
	const summarySize = 100_000
	spool := openSpool(t, t.TempDir(), 3*summarySize)
	defer spool.Close()
	if droppedCount := addSummaries(t, spool, 20, summarySize); droppedCount != 17 {
		t.Errorf("dropped %d summaries, expected 17", droppedCount)
	}
	testkit.RequireNoError(t, spool.Compact())
	if actual := spool.PendingEpochs(); !slices.Equal(actual, []traffic.Epoch{17, 18, 19}) || spool.fileSize > 4*summarySize {
		t.Errorf("pending epochs = %v in %d bytes, expected 17 to 19", actual, spool.fileSize)
	}
	if _, err := spool.Add(0, []byte{1}); !errors.Is(err, ErrSealed) {
		t.Errorf("Add of a dropped epoch = %v, expected ErrSealed", err)
	}
}

func TestWriteFailureKeepsSummaryUntilDiskRecovers(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<20)
	testkit.RequireNoError(t, spool.file.Close())
	if _, err := spool.Add(7, []byte("seven")); !errors.Is(err, ErrNotDurable) {
		t.Fatalf("Add = %v, expected ErrNotDurable", err)
	}
	testkit.RequireNoError(t, spool.Compact())
	testkit.RequireNoError(t, spool.Close())
	spool = openSpool(t, directory, 1<<20)
	defer spool.Close()
	if actual, err := spool.Read(7); string(actual) != "seven" {
		t.Errorf("Read(7) = %q, %v", actual, err)
	}
}

func TestOpenRefusesNewerVersion(t *testing.T) {
	directory := t.TempDir()
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "spool"), encodeFileHeader(2), 0o600))
	if _, err := Open(directory, 1); err == nil || !strings.Contains(err.Error(), "format version is 2") {
		t.Errorf("Open = %v, expected a version error", err)
	}
}

// A damaged or truncated file header once kept the edge from starting.
func TestOpenRepairsFileHeader(t *testing.T) {
	for index := range fileHeaderSize {
		file := append(encodeFileHeader(formatVersion), encodeRecord(kindSummary, 7, []byte("seven"))...)
		file[index] ^= 3
		for content, expected := range map[string][]traffic.Epoch{string(file): {7, 0}, string(file[:index]): {0}} {
			directory := t.TempDir()
			testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "spool"), []byte(content), 0o600))
			spool := openSpool(t, directory, 1<<20)
			addSummaries(t, spool, 1, 10)
			testkit.RequireNoError(t, spool.Close())
			spool = openSpool(t, directory, 1<<20)
			if actual := spool.PendingEpochs(); !slices.Equal(actual, expected) {
				t.Errorf("file %q: PendingEpochs() = %v, expected %v", content, actual, expected)
			}
			testkit.RequireNoError(t, spool.Close())
		}
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(append(encodeRecord(kindSummary, 1, []byte("one")), encodeRecord(kindResolved, 2, nil)...))
	f.Fuzz(func(t *testing.T, records []byte) {
		directory := t.TempDir()
		testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "spool"), append(encodeFileHeader(formatVersion), records...), 0o600))
		spool := openSpool(t, directory, 1<<20)
		defer spool.Close()
		for _, epoch := range spool.PendingEpochs() {
			if summary, err := spool.Read(epoch); err == nil && !bytes.Contains(records, summary) {
				t.Fatalf("Read(%d) = %q, which is not in the file", epoch, summary)
			}
		}
	})
}

func TestSpoolRemembersADayAndHoldsPendingSummariesLonger(t *testing.T) {
	directory := t.TempDir()
	content := encodeFileHeader(formatVersion)
	for epoch := range traffic.Epoch(maxPendingEpochCount) {
		content = append(content, encodeRecord(kindSummary, epoch, []byte{1})...)
	}
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "spool"), content, 0o600))
	spool := openSpool(t, directory, 1<<20)
	defer spool.Close()
	droppedCount, err := spool.Add(maxPendingEpochCount, []byte{1})
	if pending := spool.PendingEpochs(); droppedCount != 1 || err != nil || len(pending) < 3*traffic.EpochsPerDay || pending[0] != 1 {
		t.Errorf("Add = %d, %v with %d pending epochs, expected only epoch 0 to be dropped", droppedCount, err, len(pending))
	}
	for index := range spool.entries {
		spool.entries[index].size = 0
	}
	if spool.dropOverflow(); len(spool.entries) != MaxEpochCount {
		t.Errorf("the spool remembers %d answered epochs, expected %d", len(spool.entries), MaxEpochCount)
	}
}
