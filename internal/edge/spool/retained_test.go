package spool

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

func isAnyReceipt(Receipt) bool { return true }

// deliverSummaries seals and acknowledges the epochs in [first, end), as a connected edge does. A receipt has its summary's epoch.
func deliverSummaries(t testing.TB, spool *Spool, first, end traffic.Epoch, size int) {
	t.Helper()
	for epoch := first; epoch < end; epoch++ {
		_, err := spool.Add(epoch, makeSummary(epoch, size))
		testkit.RequireNoError(t, errors.Join(err, spool.Compact(), spool.Acknowledge(epoch, Receipt{Epoch: epoch})))
	}
}

// readSendable returns the sendable epochs whose summaries are readable, and fails for one with wrong bytes.
func readSendable(t testkit.T, spool *Spool, size int) []traffic.Epoch {
	t.Helper()
	return slices.DeleteFunc(spool.ListSendableEpochs(), func(epoch traffic.Epoch) bool {
		summary, err := spool.Read(epoch)
		if err == nil && !bytes.Equal(summary, makeSummary(epoch, size)) {
			t.Fatalf("Read(%d) returned %d wrong bytes", epoch, len(summary))
		}
		return err != nil
	})
}

func listEpochs(first, end traffic.Epoch) (epochs []traffic.Epoch) {
	for epoch := first; epoch < end; epoch++ {
		epochs = append(epochs, epoch)
	}
	return epochs
}

func sumFileBytes(t testing.TB, directory string) (total int64) {
	files, err := os.ReadDir(directory)
	testkit.RequireNoError(t, err)
	for _, file := range files {
		info, err := file.Info()
		testkit.RequireNoError(t, err)
		total += info.Size()
	}
	return total
}

func TestRefillMatchesModelAcrossRestarts(t *testing.T) {
	const summarySize, limitBytes, epochCount = 40_000, 1 << 30, 12
	parent := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		testkit.RequireNoError(t, err)
		defer os.RemoveAll(directory)
		spool := openSpool(t, directory, limitBytes)
		defer func() { spool.Close() }()
		var pending []traffic.Epoch
		receipts := map[traffic.Epoch]Receipt{}
		isLost := func(Receipt) bool { return false }
		drawEpoch := func(t *rapid.T) traffic.Epoch { return traffic.Epoch(rapid.IntRange(0, epochCount-1).Draw(t, "epoch")) }
		drawGeneration := rapid.Uint64Range(0, 2).Draw
		acknowledge := func(t *rapid.T, epoch traffic.Epoch) {
			receipt := Receipt{Sender: Sender{7, 8, 9}, Shard: 3, Generation: drawGeneration(t, "generation"), Epoch: drawEpoch(t)}
			testkit.RequireNoError(t, spool.Acknowledge(epoch, receipt))
			if _, isRetained := receipts[epoch]; isRetained || slices.Contains(pending, epoch) {
				receipts[epoch] = receipt
			}
			pending = slices.DeleteFunc(pending, func(other traffic.Epoch) bool { return other == epoch })
		}
		add := func(t *rapid.T) traffic.Epoch {
			epoch := drawEpoch(t)
			_, isRetained := receipts[epoch]
			isSealed := isRetained || slices.Contains(pending, epoch)
			if _, err := spool.Add(epoch, makeSummary(epoch, summarySize)); errors.Is(err, ErrSealed) != isSealed {
				t.Fatalf("Add(%d) = %v with isSealed = %t", epoch, err, isSealed)
			} else if !isSealed {
				pending = append(pending, epoch)
			}
			return epoch
		}
		t.Repeat(map[string]func(*rapid.T){
			"add":         func(t *rapid.T) { add(t) },
			"acknowledge": func(t *rapid.T) { acknowledge(t, drawEpoch(t)) },
			"deliver":     func(t *rapid.T) { acknowledge(t, add(t)) },
			"select": func(t *rapid.T) {
				generation, lostEpoch := drawGeneration(t, "active"), drawEpoch(t)
				isLost = func(r Receipt) bool {
					return r.Sender == Sender{7, 8, 9} && r.Shard == 3 && r.Generation != generation && r.Epoch >= lostEpoch
				}
				spool.SelectRefill(isLost)
			},
			"compact": func(t *rapid.T) { testkit.RequireNoError(t, spool.Compact()) },
			"rewrite": func(t *rapid.T) { testkit.RequireNoError(t, spool.rewriteFile(false)) },
			"restart": func(t *rapid.T) {
				testkit.RequireNoError(t, spool.Close())
				spool = openSpool(t, directory, limitBytes)
				spool.SelectRefill(isLost)
			},
			"": func(t *rapid.T) {
				expected := slices.DeleteFunc(listEpochs(0, epochCount), func(epoch traffic.Epoch) bool { return !isLost(receipts[epoch]) })
				if actual := readSendable(t, spool, summarySize); !slices.Equal(actual, append(expected, pending...)) {
					t.Fatalf("sendable epochs = %v, expected the refill %v and then %v", actual, expected, pending)
				}
			},
		})
	})
}

func TestPendingSummariesEvictRetainedOnes(t *testing.T) {
	const summarySize, limitCount = 100_000, 40
	directory := t.TempDir()
	spool := openSpool(t, directory, limitCount*summarySize)
	defer spool.Close()
	deliverSummaries(t, spool, 0, 100, summarySize)
	spool.SelectRefill(isAnyReceipt)
	actual := readSendable(t, spool, summarySize)
	if len(actual) < limitCount*3/4 || !slices.Equal(actual, listEpochs(actual[0], 100)) {
		t.Errorf("retained epochs = %v, expected about the last %d", actual, limitCount)
	}
	if byteCount := sumFileBytes(t, directory); byteCount > (limitCount+2)*summarySize {
		t.Errorf("the files take %d bytes, expected about the limit %d", byteCount, limitCount*summarySize)
	}
	for epoch := traffic.Epoch(100); epoch < 100+limitCount; epoch++ {
		droppedCount, err := spool.Add(epoch, makeSummary(epoch, summarySize))
		if err = errors.Join(err, spool.Compact()); err != nil || droppedCount > 0 {
			t.Fatalf("Add(%d) = %d, %v, expected no dropped summary", epoch, droppedCount, err)
		}
	}
	if len(spool.segments) > 0 {
		t.Errorf("segments = %v, expected none beside a full backlog", spool.segments)
	}
}

func TestEvictionSparesTheRefill(t *testing.T) {
	const summarySize, limitCount = 100_000, 40
	spool := openSpool(t, t.TempDir(), limitCount*summarySize)
	defer spool.Close()
	deliverSummaries(t, spool, 0, 30, summarySize)
	spool.SelectRefill(func(r Receipt) bool { return r.Epoch < 10 })
	deliverSummaries(t, spool, 30, 100, summarySize)
	if actual := readSendable(t, spool, summarySize); !slices.Equal(actual, listEpochs(0, 10)) {
		t.Errorf("refill = %v, expected epochs 0 to 9", actual)
	}
}

// writeAcknowledgedFile creates a spool file with the acknowledged epochs in [0, end), without a sync for each.
func writeAcknowledgedFile(t testing.TB, directory string, end traffic.Epoch, size int) {
	content := encodeFileHeader(formatVersion)
	for epoch := range end {
		content = append(content, encodeRecord(kindSummary, epoch, makeSummary(epoch, size))...)
		content = append(content, encodeRecord(kindReceipt, epoch, appendReceipt(nil, Receipt{}))...)
		content = append(content, encodeRecord(kindResolved, epoch, nil)...)
	}
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "spool"), content, 0o600))
}

func TestSpoolRetainsADay(t *testing.T) {
	const summarySize, end = 500, 2 * MaxEpochCount
	directory := t.TempDir()
	writeAcknowledgedFile(t, directory, end, summarySize)
	spool := openSpool(t, directory, 8<<20)
	testkit.RequireNoError(t, errors.Join(spool.Compact(), spool.Close()))
	spool = openSpool(t, directory, 8<<20)
	defer spool.Close()
	spool.SelectRefill(isAnyReceipt)
	actual := readSendable(t, spool, summarySize)
	if count := len(actual); count < MaxEpochCount || count > MaxEpochCount*5/4 || actual[0] != end-traffic.Epoch(count) {
		t.Errorf("the spool retains %d epochs, expected a little over the last %d", count, MaxEpochCount)
	}
}

func TestDamagedSegmentLosesOnlyItsOwnSummaries(t *testing.T) {
	const summarySize = 5
	directory := t.TempDir()
	spool := openSpool(t, directory, 1<<20)
	for _, first := range []traffic.Epoch{0, 2} {
		deliverSummaries(t, spool, first, first+2, summarySize)
		testkit.RequireNoError(t, spool.rewriteFile(false))
	}
	testkit.RequireNoError(t, spool.Close())
	path := spool.formatSegmentPath(1)
	intact, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	checkFile := func(data []byte, expected ...traffic.Epoch) {
		t.Helper()
		testkit.RequireNoError(t, os.WriteFile(path, data, 0o600))
		spool := openSpool(t, directory, 1<<20)
		defer spool.Close()
		spool.SelectRefill(isAnyReceipt)
		if actual := readSendable(t, spool, summarySize); !slices.Equal(actual, expected) {
			t.Fatalf("readable epochs = %v, expected %v", actual, expected)
		}
	}
	flipByte := func(offset int) []byte {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x10
		return flipped
	}
	checkFile(nil, 2, 3)
	checkFile(intact[:len(intact)-1], 0, 2, 3)
	checkFile(flipByte(fileHeaderSize+headerSize), 2, 3)
	checkFile(flipByte(len(intact)-1-headerSize-summarySize), 1, 2, 3)
}

// Release 94e35a2e takes any record with a payload for a pending summary, unless a later one resolves its epoch.
func TestReceiptIsNeverTheLastRecordOfItsEpoch(t *testing.T) {
	spool := openSpool(t, t.TempDir(), 1<<20)
	defer spool.Close()
	deliverSummaries(t, spool, 7, 8, 5)
	content, err := os.ReadFile(spool.path)
	testkit.RequireNoError(t, err)
	if !bytes.HasPrefix(content, encodeFileHeader(1)) || !bytes.HasSuffix(content, encodeRecord(kindResolved, 7, nil)) {
		t.Errorf("the file is %q, expected version 1 and a last record of kindResolved", content)
	}
}

func TestRetainedSummaryIsNotUnsealed(t *testing.T) {
	spool := openSpool(t, t.TempDir(), 1<<20)
	defer spool.Close()
	deliverSummaries(t, spool, 7, 8, 5)
	spool.SelectRefill(isAnyReceipt)
	testkit.RequireNoError(t, spool.Unseal(7))
	if _, err := spool.Add(7, []byte("other")); !errors.Is(err, ErrSealed) || len(spool.ListSendableEpochs()) > 0 {
		t.Errorf("Add = %v with the sendable epochs %v, expected ErrSealed and none", err, spool.ListSendableEpochs())
	}
}

func TestSummariesAcknowledgedDuringRewritesAndSlowWritesAreRetained(t *testing.T) {
	const summarySize, epochCount = 1000, maxUnwrittenRetainedCount
	for _, timeout := range []time.Duration{time.Hour, 0} {
		directory := t.TempDir()
		spool := openSpool(t, directory, 1<<20)
		spool.timeout = timeout // With 0, every call returns before its write.
		var group sync.WaitGroup
		for epoch := range traffic.Epoch(epochCount) {
			_, _ = spool.Add(epoch, makeSummary(epoch, summarySize))
			_, _ = spool.Add(1000+epoch, make([]byte, minGarbageBytes))
			_ = spool.Resolve(1000 + epoch)
			group.Go(func() { _ = spool.Compact() })
			group.Go(func() { _ = spool.Acknowledge(epoch, Receipt{}) })
		}
		group.Wait()
		spool.timeout = time.Hour
		testkit.RequireNoError(t, spool.Resolve(1000)) // This writes what is still queued.
		for range 2 {
			spool.SelectRefill(isAnyReceipt)
			if actual := readSendable(t, spool, summarySize); !slices.Equal(actual, listEpochs(0, epochCount)) {
				t.Errorf("timeout %s: retained epochs = %v, expected all %d", timeout, actual, epochCount)
			}
			testkit.RequireNoError(t, spool.Close())
			spool = openSpool(t, directory, 1<<20)
		}
		testkit.RequireNoError(t, spool.Close())
	}
}

func TestByteLimitFitsADayOfAnyLoad(t *testing.T) {
	const limitBytes, epochCount = 256 << 20, MaxEpochCount + 1000
	for _, test := range []struct {
		summaryBytes, expectedUnlimitedCount int
	}{{20_000, epochCount}, {100_000, 1343}, {contract.MaxSummaryBytes, 64}} {
		spool := &Spool{limitBytes: limitBytes}
		unlimitedCount := 0
		for epoch := range traffic.Epoch(epochCount) {
			size := min(test.summaryBytes, spool.ComputeByteLimit(0))
			if size == test.summaryBytes {
				unlimitedCount++
			}
			spool.entries = append(spool.entries, entry{epoch: epoch, size: int64(size)})
			if spool.entries = spool.entries[max(0, len(spool.entries)-MaxEpochCount):]; spool.dropOverflow() > 0 {
				t.Fatalf("summaries of %d bytes: epoch %d has displaced one of the last day", test.summaryBytes, epoch)
			}
		}
		if unlimitedCount != test.expectedUnlimitedCount {
			t.Errorf("%d summaries keep their %d bytes, expected %d", unlimitedCount, test.summaryBytes, test.expectedUnlimitedCount)
		}
		spool.entries[len(spool.entries)-1].size = 0
		if actual := spool.ComputeByteLimit(0); actual != contract.MaxSummaryBytes {
			t.Errorf("ComputeByteLimit() = %d after the newest summary was answered, expected no limit", actual)
		}
	}
}

func TestExactTotalsOutlastTablesButDisplaceNoEpoch(t *testing.T) {
	const limitBytes, summaryBytes = 256 << 20, 300_000
	for exactBytes, expectedCount := range map[int]int{18_000: MaxEpochCount, 29_000: MaxEpochCount, 40_000: 2900, 100_000: 1400} {
		spool, exactCount := &Spool{limitBytes: limitBytes}, 0
		for epoch := range traffic.Epoch(MaxEpochCount) {
			byteLimit := spool.ComputeByteLimit(exactBytes)
			size := min(summaryBytes, byteLimit)
			if byteLimit >= exactBytes {
				exactCount++
			} else {
				size = size * 3 / 4 // The margin of the rounding leaves more of a limit unused.
			}
			if spool.entries = append(spool.entries, entry{epoch: epoch, size: int64(size)}); spool.dropOverflow() > 0 {
				t.Fatalf("totals of %d bytes: epoch %d has displaced one of the last day", exactBytes, epoch)
			}
		}
		if exactCount < expectedCount {
			t.Errorf("%d summaries have room for totals of %d bytes, expected at least %d", exactCount, exactBytes, expectedCount)
		}
	}
}

// The shard is lost after deliveredCount epochs, and the backlog of its outage then takes most of the limit.
func TestSpareDiskRetainsBeyondTheLimitAndYieldsFirst(t *testing.T) {
	const summarySize, limitBytes, totalBytes, deliveredCount, end = 100_000, 1 << 20, 1 << 30, 50, 59
	directory := t.TempDir()
	var availableBytes atomic.Int64
	availableBytes.Store(totalBytes / 2)
	openWithSpareDisk := func() *Spool {
		spool := openSpool(t, directory, limitBytes)
		spool.readDiskSpace = func(string) (int64, int64) { return availableBytes.Load(), totalBytes }
		spool.timeout = time.Hour
		spool.UseSpareDisk()
		spool.SelectRefill(isAnyReceipt)
		return spool
	}
	spool := openWithSpareDisk()
	deliverSummaries(t, spool, 0, deliveredCount, summarySize)
	for epoch := traffic.Epoch(deliveredCount); epoch < end; epoch++ {
		_, err := spool.Add(epoch, makeSummary(epoch, summarySize))
		testkit.RequireNoError(t, errors.Join(err, spool.Compact()))
	}
	testkit.RequireNoError(t, spool.Close())
	spool = openWithSpareDisk()
	testkit.RequireNoError(t, spool.Compact())
	if actual := readSendable(t, spool, summarySize); !slices.Equal(actual, listEpochs(0, end)) {
		t.Errorf("with half of the disk free the spool has the epochs %v, expected all %d", actual, end)
	}
	testkit.RequireNoError(t, spool.Close())

	availableBytes.Store(totalBytes / 10)
	spool = openWithSpareDisk()
	defer spool.Close()
	testkit.RequireNoError(t, spool.Compact())
	if byteCount := spool.sumSegmentBytes(); byteCount > limitBytes || !slices.Equal(spool.PendingEpochs(), listEpochs(deliveredCount, end)) {
		t.Errorf("with a tenth of the disk free the segments take %d bytes, and the epochs %v are pending", byteCount, spool.PendingEpochs())
	}
}
