package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/segment"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// disk is a member's two databases, and the segments to which they refer. The databases are separate so that a sync of the log
// never waits for the state's writes, and the state needs no write-ahead log.
type disk struct {
	// ctx ends, with the error as its cause, when a database fails or fail is called.
	ctx    context.Context
	cancel context.CancelCauseFunc

	fs           vfs.FS
	snapshotPath string
	log          logStore
	state        *pebble.DB
	stateOptions *pebble.Options
	segments     *segment.Set
	// findMachineTableEnd, once it is set, is TableSplitter.FindTableEnd.
	findMachineTableEnd atomic.Pointer[func(startKey []byte) []byte]
}

const (
	// Each database keeps two memtables, and without cgo they are on the Go heap. An epoch's burst is in
	// segments, so no flush meets it. See journal/segments.md.
	logMemTableBytes, stateMemTableBytes = 4 << 20, 16 << 20
	// defaultSegmentBytes is about the space that each class of segments holds beyond what is referred to.
	defaultSegmentBytes = 16 << 20
	// The state's block cache holds the larger of these. Each of its shards must hold several of the largest blocks.
	minBlockCacheBytes, coreBlockCacheBytes = 8 << 20, 1 << 20
)

// retainBatchBuffer lets Pebble reuse the buffer of a closed batch. By default it drops one above 1 MiB.
var retainBatchBuffer = pebble.WithMaxRetainedSizeBytes(16 << 20)

func (d *directory) openDisk(name string) (*disk, error) {
	opened := &disk{snapshotPath: d.join(name, snapshotName)}
	opened.fs = &databaseFS{FS: d.fs, fail: opened.fail, abort: HandleFatalError}
	if err := opened.removeSnapshot(); err != nil {
		return nil, err
	}
	opened.ctx, opened.cancel = context.WithCancelCause(context.Background())
	logOptions := opened.newOptions(d.logger)
	stateOptions := opened.newOptions(d.logger)
	logOptions.ErrorIfNotExists = name == currentName
	stateOptions.ErrorIfNotExists = name == currentName
	stateOptions.DisableWAL = true
	stateOptions.MaxOpenFiles = d.maxOpenFileCount
	logOptions.MemTableSize = logMemTableBytes
	stateOptions.MemTableSize = stateMemTableBytes
	stateOptions.Cache = newStateCache()
	defer stateOptions.Cache.Unref()
	// Pebble makes a flushable ingestion durable only through the write-ahead log.
	stateOptions.Experimental.DisableIngestAsFlushable = func() bool { return true }
	stateOptions.EnsureDefaults()
	segments, err := segment.Open(segment.Config{
		FileSystem: d.fs, Directory: d.join(name, segmentsName), FileBytes: cmp.Or(d.segmentBytes, defaultSegmentBytes),
		// The state that has allowed segments is one that a release without them refuses.
		PrepareDirectory: func() error { return opened.flushState(opened.ctx) },
		ReportError:      opened.fail,
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", d.join(name, segmentsName), err)
	}
	stateOptions.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		policy, endKey, err := segments.FindSpanPolicy(startKey)
		if find := opened.findMachineTableEnd.Load(); find != nil {
			if other := (*find)(startKey); endKey == nil || other != nil && bytes.Compare(other, endKey) < 0 {
				endKey = other
			}
		}
		return policy, endKey, err
	}
	log, err := openDatabase(d.join(name, logName), logOptions)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", d.join(name, logName), err)
	}
	state, err := openDatabase(d.join(name, stateName), stateOptions)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", d.join(name, stateName), err), log.Close())
	}
	opened.segments = segments
	opened.log = logStore{db: log, segments: segments, storeGeneration: func(generation uint64) { d.storeGeneration(name, generation) }}
	opened.state = state
	opened.stateOptions = stateOptions
	return opened, nil
}

// newStateCache returns a block cache with four shards for each core. Pebble gives a cache of its real size only four in
// all, whose locks limit a scan to about three cores. See journal/percentiles-of-all-customers.md.
func newStateCache() *pebble.Cache {
	const minShardedCoreBytes = 16 << 20
	coreCount := runtime.GOMAXPROCS(0)
	// Pebble subtracts the memtables from the size of its cache.
	usedBytes := 2*stateMemTableBytes + max(minBlockCacheBytes, coreCount*coreBlockCacheBytes)
	cache := pebble.NewCache(int64(usedBytes + coreCount*minShardedCoreBytes))
	cache.Reserve(coreCount * minShardedCoreBytes) // A reservation allocates nothing, and lasts as long as the cache.
	return cache
}

func (d *disk) newOptions(logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                          d.fs,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Logger:                      libraryLogger{logger},
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		EventListener: &pebble.EventListener{
			// Pebble would retry a failed flush forever, and stall writes meanwhile.
			BackgroundError: func(err error) { d.fail(fmt.Errorf("storage failed: %w", err)) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.fail(fmt.Errorf("file %s is corrupt: %w", info.Path, ErrReopen))
			},
		},
	}
	// The default scheduler wakes up ten times a second to see whether more compactions may run at
	// once. That limit is constant here, and the end of one compaction starts the next.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	// Large values are entropy coded already. In blob files, compactions do not rewrite them.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           256,
			MaxBlobReferenceDepth: 100,
			TargetGarbageRatio:    0.5,
			RewriteMinimumAge:     5 * time.Minute,
		}
	}
	return options
}

func (d *disk) fail(err error) {
	if isCorruption(err) {
		err = fmt.Errorf("%w: %w", err, ErrReopen)
	}
	d.cancel(err)
}

func isCorruption(err error) bool {
	// Pebble has no sentinel for a table that is shorter than its manifest says.
	return err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, segment.ErrCorrupt) || strings.Contains(err.Error(), "object size mismatch"))
}

// storedState is what a member starts from.
type storedState struct {
	identity *replicapb.Identity
	log      *logIndex
	applied  *replicapb.AppliedState
}

// load reads both databases and reconciles them. The state is ahead of the log
// after a crash during the installation of a snapshot.
func (d *disk) load() (storedState, error) {
	if err := errors.Join(verifyFiles(d.log.db), verifyFiles(d.state)); err != nil {
		return storedState{}, err
	}
	identity, log, err := d.log.load()
	if err == nil {
		err = d.segments.LoadState(d.state)
	}
	if err != nil {
		return storedState{}, err
	}
	stored := storedState{identity, log, &replicapb.AppliedState{}}
	if err := readRecord(d.state, appliedKey, stored.applied); err != nil {
		return storedState{}, err
	}
	if err := d.finishOverride(stored); err != nil {
		return storedState{}, err
	}
	applied := decodePosition(stored.applied.Position)
	state := &log.hardState
	switch {
	case identity == nil && applied.index > 0:
		return storedState{}, fmt.Errorf("the state is at index %d but the log has no identity", applied.index)
	case applied.index < log.base.index || state.commit > log.lastIndex():
		return storedState{}, fmt.Errorf("the log holds indexes %d to %d, but index %d is applied and %d is committed",
			log.base.index+1, log.lastIndex(), applied.index, state.commit)
	}
	state.commit = max(state.commit, applied.index)
	if applied.term > state.term {
		state.term = applied.term
		state.vote = identity.Id
	}
	if log.contains(applied) {
		return stored, nil
	}
	log.reset(applied)
	return stored, d.log.write(&logWrite{hardState: *state, base: &applied, truncateIndex: applied.index + 1})
}

// verifyFiles reads every key, and one value from each blob file. Pebble v2.1.7
// panics on a blob file that is missing at its start, which would
// otherwise end the process after every start.
func verifyFiles(db *pebble.DB) (err error) {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("a blob file is corrupt: %v", value)
		}
		err = errors.Join(err, iterator.Close())
	}()
	isVerified := map[uint64]bool{}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if fetcher := iterator.LazyValue().Fetcher; fetcher != nil && !isVerified[uint64(fetcher.BlobFileID)] {
			isVerified[uint64(fetcher.BlobFileID)] = true
			_, err = iterator.ValueAndErr()
		}
	}
	return err
}

// measureState returns the disk space of the flushed state, and the part of it that a copy needs.
func (d *disk) measureState() (usedBytes, copyBytes uint64) {
	metrics := d.state.Metrics() // Its BlobFiles.Local omits the files from before the start.
	tableBytes := metrics.Table.Local.LiveSize
	segmentBytes, referencedBytes := d.segments.Measure()
	return tableBytes + metrics.BlobFiles.LiveSize + segmentBytes, tableBytes + metrics.BlobFiles.ReferencedValueSize + referencedBytes
}

// checkpoint is flushState that also deletes the segments to which nothing refers.
func (d *disk) checkpoint(ctx context.Context) error {
	return d.segments.Collect(d.state, func() error { return d.flushState(ctx) })
}

// flushState makes everything applied so far durable.
func (d *disk) flushState(ctx context.Context) error {
	flushed, err := d.state.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (d *disk) close() error {
	return errors.Join(d.state.Close(), d.log.db.Close(), d.segments.Close())
}
