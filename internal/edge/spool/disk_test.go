package spool

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func TestSpoolOpensOnAFullDisk(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		testkit.SkipUnlessRequired(t, "requires /dev/full: %v", err)
	}
	directory := t.TempDir()
	// The failed rewrite removes this link, so the disk then works again.
	testkit.RequireNoError(t, os.Symlink("/dev/full", filepath.Join(directory, "spool.new")))
	spool := openSpool(t, directory, 1<<20)
	if _, err := spool.Add(7, []byte("seven")); !errors.Is(err, ErrNotDurable) {
		t.Fatalf("Add = %v, expected ErrNotDurable", err)
	}
	testkit.RequireNoError(t, errors.Join(spool.Compact(), spool.Close()))
	spool = openSpool(t, directory, 1<<20)
	defer spool.Close()
	if actual, err := spool.Read(7); string(actual) != "seven" {
		t.Errorf("Read(7) = %q, %v", actual, err)
	}
}

// badBlockFile fails each read of its second block.
type badBlockFile struct{ io.ReaderAt }

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 8192 && offset+int64(len(buffer)) > 4096 {
		return 0, syscall.EIO
	}
	return f.ReaderAt.ReadAt(buffer, offset)
}

func TestUnreadableBlockLosesOnlyItsRecords(t *testing.T) {
	content := encodeFileHeader(formatVersion)
	for epoch := range traffic.Epoch(4) {
		content = append(content, encodeRecord(kindSummary, epoch, makeSummary(epoch, 3000))...)
	}
	var spool Spool
	testkit.RequireNoError(t, spool.scanRecords(bufio.NewReader(&blockReader{file: badBlockFile{bytes.NewReader(content)}, size: int64(len(content))})))
	if actual, expected := spool.PendingEpochs(), []traffic.Epoch{0, 1, 3}; !slices.Equal(actual, expected) {
		t.Errorf("PendingEpochs() = %v, expected %v", actual, expected)
	}
}

func TestFailedReadKeepsTheSummary(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<20)
	addSummaries(t, spool, 1, 10)
	testkit.RequireNoError(t, spool.file.Close())
	_, _ = spool.Add(7, []byte("seven")) // It makes Compact rewrite the file.
	if _, err := spool.Read(0); err == nil || errors.Is(err, ErrDamaged) || spool.Compact() == nil {
		t.Errorf("Read(0) = %v, expected it and Compact to fail without ErrDamaged", err)
	}
	spool = openSpool(t, directory, 1<<20)
	defer spool.Close()
	if actual, err := spool.Read(0); !bytes.Equal(actual, makeSummary(0, 10)) {
		t.Errorf("Read(0) = %q, %v", actual, err)
	}
}

func TestHeldPayloadIsNotSentAndOutlastsARewrite(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<20)
	for epoch := range traffic.Epoch(2) {
		_, err := spool.Hold(epoch, []byte("held"))
		testkit.RequireNoError(t, err)
	}
	testkit.RequireNoError(t, errors.Join(spool.rewriteFile(false), spool.Close()))
	spool = openSpool(t, directory, 1<<20)
	if actual, _ := spool.Read(1); actual != nil || len(spool.ListSendableEpochs()) > 0 || len(spool.PendingEpochs()) != 2 || !spool.HasHeld() {
		t.Fatalf("Read(1) = %q with the pending epochs %v, expected two that are held", actual, spool.PendingEpochs())
	}
	err := spool.Release(func(epoch traffic.Epoch, payload []byte) ([]byte, bool) {
		return [][]byte{nil, payload[1:]}[epoch], true
	})
	testkit.RequireNoError(t, errors.Join(err, spool.Close()))
	spool = openSpool(t, directory, 1<<20)
	defer spool.Close()
	if actual, _ := spool.Read(1); string(actual) != "eld" || !slices.Equal(spool.PendingEpochs(), []traffic.Epoch{1}) {
		t.Errorf("Read(1) = %q with the pending epochs %v, expected only the chosen summary", actual, spool.PendingEpochs())
	}
}

func TestSpoolThatOpenCannotReadIsNotOverwritten(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "spool")
	spool := openSpool(t, directory, 1<<20)
	addSummaries(t, spool, 2, 10)
	// This is the state after an input/output error of the file's open call. A directory cannot be opened either.
	testkit.RequireNoError(t, errors.Join(spool.Close(), os.Rename(path, path+".saved"), os.Mkdir(path, 0o700)))
	spool = &Spool{path: path, limitBytes: 1 << 20, timeout: time.Hour, retentionState: retentionState{readDiskSpace: readDiskSpace}}
	spool.openErr = spool.loadFile()
	defer spool.Close()
	_, _ = spool.Add(7, []byte("seven"))
	if spool.Compact() == nil {
		t.Error("Compact succeeds while the file is unreadable")
	}
	testkit.RequireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".saved", path), spool.Compact()))
	if actual, err := spool.Read(1); !bytes.Equal(actual, makeSummary(1, 10)) || !slices.Equal(spool.PendingEpochs(), []traffic.Epoch{0, 1, 7}) {
		t.Errorf("Read(1) = %q, %v with the pending epochs %v, expected 0, 1 and 7", actual, err, spool.PendingEpochs())
	}
}

func TestHungReadOfAnUnreadableSpoolDoesNotBlockCompact(t *testing.T) {
	path := filepath.Join(t.TempDir(), "spool")
	testkit.RequireNoError(t, syscall.Mkfifo(path, 0o600)) // Opening it for reading blocks until it has a writer.
	spool := &Spool{path: path, limitBytes: 1 << 20, timeout: time.Hour, retentionState: retentionState{readDiskSpace: readDiskSpace}, reloadCount: MaxEpochCount}
	if err := spool.Compact(); err == nil || spool.probeResults == nil {
		t.Fatalf("Compact() = %v, expected an error while the read continues", err)
	}
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	testkit.RequireNoError(t, errors.Join(err, writer.Close()))
}

func TestHungDiskKeepsSummariesSendable(t *testing.T) {
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<20)
	addSummaries(t, spool, 2, 10)
	// The rewrite blocks in this pipe, which nothing reads, and later fails at its sync.
	pipePath := spool.path + ".new"
	testkit.RequireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	testkit.RequireNoError(t, err)
	defer pipe.Close()
	_, err = spool.Add(2, makeSummary(2, 1<<19))
	testkit.RequireNoError(t, err)
	spool.writer.Wait()
	spool.openErr, spool.timeout = syscall.EIO, time.Millisecond
	testkit.RequireNoError(t, spool.Compact())
	_, err = pipe.Read(make([]byte, 1))
	testkit.RequireNoError(t, err)

	for epoch := traffic.Epoch(3); epoch < 6; epoch++ {
		if _, err := spool.Add(epoch, makeSummary(epoch, 10)); !errors.Is(err, ErrNotDurable) {
			t.Fatalf("Add(%d) = %v, expected ErrNotDurable", epoch, err)
		}
		if actual, err := spool.Read(epoch); !bytes.Equal(actual, makeSummary(epoch, 10)) {
			t.Fatalf("Read(%d) = %q, %v", epoch, actual, err)
		}
	}
	_, _, _ = spool.Resolve(0), spool.Resolve(4), spool.Compact()
	expected := []traffic.Epoch{1, 2, 3, 5}
	if actual := spool.ListSendableEpochs(); !slices.Equal(actual, expected) {
		t.Errorf("ListSendableEpochs() = %v, expected %v", actual, expected)
	}

	go func() { _, _ = io.Copy(io.Discard, pipe) }()
	testkit.RequireNoError(t, spool.Close())
	spool = openSpool(t, directory, 1<<20)
	defer spool.Close()
	if actual, err := spool.Read(5); !bytes.Equal(actual, makeSummary(5, 10)) || !slices.Equal(spool.PendingEpochs(), expected) {
		t.Errorf("Read(5) = %q, %v with the pending epochs %v, expected %v", actual, err, spool.PendingEpochs(), expected)
	}
}

func TestRewritesDisturbNoConcurrentCall(t *testing.T) {
	const epochCount, summarySize = 60, 100_000
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<30)
	added := make(chan traffic.Epoch, epochCount)
	var uplink sync.WaitGroup
	uplink.Go(func() {
		for epoch := range added {
			for _, pending := range spool.ListSendableEpochs() {
				if actual, err := spool.Read(pending); !bytes.Equal(actual, makeSummary(pending, summarySize)) {
					t.Errorf("Read(%d) = %d bytes, %v", pending, len(actual), err)
				}
			}
			if epoch%20 != 0 {
				if err := spool.Resolve(epoch); err != nil {
					t.Error(err)
				}
			}
		}
	})
	for epoch := range traffic.Epoch(epochCount) {
		_, err := spool.Add(epoch, makeSummary(epoch, summarySize))
		added <- epoch
		testkit.RequireNoError(t, errors.Join(err, spool.Compact()))
	}
	close(added)
	uplink.Wait()
	testkit.RequireNoError(t, spool.Close())
	spool = openSpool(t, directory, 1<<30)
	defer spool.Close()
	if actual := spool.PendingEpochs(); !slices.Equal(actual, []traffic.Epoch{0, 20, 40}) {
		t.Errorf("PendingEpochs() = %v, expected 0, 20 and 40", actual)
	}
}

func TestUnreadablePartDoesNotLiftTheSizeLimit(t *testing.T) {
	const limitBytes, summarySize = 1 << 19, 100_000
	for name, reloadCount := range map[string]int{"at the start": MaxEpochCount - 1<<12, "a pending summary": 0} {
		spool := openSpool(t, t.TempDir(), limitBytes)
		addSummaries(t, spool, 1, 10)
		writeOnly, err := os.OpenFile(spool.path, os.O_WRONLY, 0)
		testkit.RequireNoError(t, errors.Join(err, spool.Close()))
		spool.file, spool.reloadCount = writeOnly, reloadCount // No probe is due for 4,096 epochs.
		for epoch := traffic.Epoch(1); epoch < 30; epoch++ {
			_, err := spool.Add(epoch, makeSummary(epoch, summarySize))
			testkit.RequireNoError(t, errors.Join(err, spool.Resolve(epoch)))
			_ = spool.Compact()
			if isKept := len(spool.PendingEpochs()) == 1; spool.fileSize > 3*limitBytes || !isKept && epoch*summarySize < 2*limitBytes {
				t.Fatalf("%s: after epoch %d, the file has %d bytes and the pending epochs %v", name, epoch, spool.fileSize, spool.PendingEpochs())
			}
		}
		testkit.RequireNoError(t, spool.Close())
	}
}

func TestDetachedSpoolJoinsTheStoredOne(t *testing.T) {
	directory := t.TempDir()
	earlier := openSpool(t, directory, 1<<20)
	for _, epoch := range []traffic.Epoch{1, 2, 3} {
		_, err := earlier.Add(epoch, []byte("earlier"))
		testkit.RequireNoError(t, err)
	}
	testkit.RequireNoError(t, errors.Join(earlier.Acknowledge(1, Receipt{}), earlier.Close()))
	spool := NewDetached(directory, 1<<20)
	for _, epoch := range []traffic.Epoch{3, 4} {
		if _, err := spool.Add(epoch, []byte("later")); !errors.Is(err, ErrNotDurable) {
			t.Fatalf("Add(%d) = %v, expected ErrNotDurable", epoch, err)
		}
	}
	spool.SelectRefill(func(Receipt) bool { return true })
	testkit.RequireNoError(t, errors.Join(spool.Compact(), spool.Attach(openSpool(t, directory, 1<<20))))
	for range 2 {
		for epoch, expected := range map[traffic.Epoch]string{1: "earlier", 2: "earlier", 3: "later", 4: "later"} {
			if actual, err := spool.Read(epoch); string(actual) != expected {
				t.Errorf("Read(%d) = %q, %v, expected %q", epoch, actual, err, expected)
			}
		}
		testkit.RequireNoError(t, spool.Close())
		spool = openSpool(t, directory, 1<<20)
		spool.SelectRefill(func(Receipt) bool { return true })
	}
	testkit.RequireNoError(t, spool.Close())
}
