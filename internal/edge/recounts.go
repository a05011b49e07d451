package edge

import (
	"cmp"
	"context"

	"math"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/recount"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/configfile"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// This file keeps the samples of each epoch whose schema a leader may yet contradict. Its summary is held
// meanwhile, and is sealed again if the schema differs. See journal/recounts.md.

const (
	recountDirectoryName = "recounts"
	// mapTimeout is how long after a leader's configuration a summary waits for its customer map. It is shorter than leaveTimeout.
	mapTimeout = 30 * time.Second
	// One release adds at most Config.SpoolBytes / growthDivisor to the summaries.
	growthDivisor = 4
)

// recountStore holds the records of package recount in a spool of their own, so that they never displace or coarsen a summary.
type recountStore struct {
	// records is nil in an edge that counts nothing. It is detached until startOpening has had its effect.
	records *spool.Spool
	// startOpening returns the same call each time, which is also in opening.
	startOpening func() *wait.Call[struct{}]
	opening      atomic.Pointer[wait.Call[struct{}]]
	// configuredAt is when a leader last sent its configuration, or nil.
	configuredAt atomic.Pointer[time.Time]
}

// startRecounts needs e.spool. An edge that always has a leader creates no file.
func (e *edge) startRecounts(cleanup *cleanupStack) {
	s, directory := &e.recounts, filepath.Join(e.DataDirectory, recountDirectoryName)
	s.records = spool.NewDetached(directory, e.SpoolBytes)
	s.startOpening = sync.OnceValue(func() *wait.Call[struct{}] {
		s.opening.Store(wait.StartCall(func() (struct{}, error) {
			_ = configfile.CreateDirectory(directory) // Open then reports the failure, or treats it as that of the disk.
			opened, err := spool.Open(directory, e.SpoolBytes)
			if err == nil {
				err = s.records.Attach(opened)
			}
			e.reportSpoolError(err)
			return struct{}{}, nil
		}))
		return s.opening.Load()
	})
	cleanup.push(func() {
		if opening := s.opening.Load(); opening != nil {
			_, _ = opening.Wait(context.Background())
			_ = s.records.Close() // Each record was synced when it was added.
		}
	})
	if e.spool.HasHeld() {
		_, _ = s.startOpening().WaitFor(DiskTimeout)
	}
}

// awaitsMaps reports whether a customer map that is absent may still be arriving for the last configuration.
func (s *recountStore) awaitsMaps() bool {
	configuredAt := s.configuredAt.Load()
	return configuredAt != nil && time.Since(*configuredAt) < mapTimeout
}

// keepSamples stores the record of encoded, the result of the last encodeSummary, if it may have to be sealed again. It reports whether it has.
func (e *edge) keepSamples(epoch traffic.Epoch, measurements []meter.Measurement, encoded []byte) (isKept bool) {
	if e.uplink.HasLeader() {
		schema, customers, isKnown := e.schemas.findSchema(epoch)
		isCounted := !slices.ContainsFunc(measurements, func(m meter.Measurement) bool { return !reflect.DeepEqual(m.Schema, schema) })
		if !isKnown || isCounted || customers.Digest() != schema.CustomerMapDigest && !e.recounts.awaitsMaps() || !recount.IsNeeded(encoded, schema) {
			return false
		}
	}
	var sources []recount.Source
	isUnconfigured, isRetained := true, true
	for _, measurement := range measurements {
		if measurement.Missing != "" {
			continue
		}
		isUnconfigured = isUnconfigured && measurement.Schema.HashSecret == 0 && measurement.Schema.CustomerMapDigest == 0
		rounding := &e.lastRoundings[measurement.Direction]
		source := recount.Source{Quantum: rounding.Quantum, ByteLimit: rounding.ByteLimit, UnroundedKeys: rounding.WatchedKeys}
		if rounding.Listing != nil {
			source.Quantum = rounding.Listing.ListedQuantum // A recount has no list, so every key needs the quantum of a listed one.
		}
		// The samples stay valid until trim, which only this goroutine calls.
		e.samples.memories[measurement.Direction].Read(epoch, 1, func(epochs []*samples.Epoch) {
			isRetained = isRetained && epochs[0] != nil && epochs[0].Digest == pull.ComputeDigest(encoded)
			source.Samples = epochs[0]
		})
		sources = append(sources, source)
	}
	if len(sources) == 0 || !isRetained {
		return false
	}
	// An edge with an earlier map still counts the unchanged customers, whose bounds thinning would widen.
	records := e.recounts.records
	record := recount.EncodeRecord(encoded, sources, records.ComputeByteLimit(0), isUnconfigured, e.random)
	if record == nil {
		return false
	}
	if !e.spool.IsDetached() { // Otherwise the edge may not have the lock.
		e.recounts.startOpening()
	}
	// After a timeout the record is in memory, and the summary's own write reports the disk.
	_, err := records.Add(epoch, record)
	e.recounts.yieldToSummaries(cmp.Or(err, records.Compact()))
	return true
}

// computeGrowthLimit returns the bytes that the summaries of one release may gain together. A spool that limits its summaries has none to spare.
func (e *edge) computeGrowthLimit() int {
	if e.spool.ComputeByteLimit(0) < contract.MaxSummaryBytes {
		return 0
	}
	return int(e.SpoolBytes / growthDivisor)
}

// recountSummary returns sealed, or the summary of its samples under the leader's schema, which is at most
// about growthLimit bytes longer. isDecided is false while that schema's customer map is awaited.
func (e *edge) recountSummary(epoch traffic.Epoch, sealed []byte, growthLimit int) (_ []byte, isDecided bool) {
	schema, customers, isKnown := e.schemas.findSchema(epoch)
	if e.recounts.records == nil || !isKnown || !recount.IsNeeded(sealed, schema) {
		return sealed, true
	}
	if customers.Digest() != schema.CustomerMapDigest {
		return sealed, !e.recounts.awaitsMaps()
	}
	record, err := e.recounts.records.Read(epoch)
	if e.reportSpoolError(err); !recount.IsRecordOf(record, sealed) {
		return sealed, true
	}
	resealed, err := recount.Reseal(sealed, record, schema, customers, len(sealed)+growthLimit)
	if err != nil {
		e.Logger.Error("count an epoch again under the current schema", "epoch", epoch, "error", err)
		return sealed, true
	}
	for _, memory := range e.samples.memories {
		if memory != nil {
			memory.NoteRecount(epoch, pull.ComputeDigest(sealed), pull.ComputeDigest(resealed))
		}
	}
	if e.OnRecount != nil {
		e.OnRecount(epoch, customers)
	}
	return resealed, true
}

// yieldToSummaries deletes every record if err shows a full or failed disk. The summaries need its space, or else the memory.
func (s *recountStore) yieldToSummaries(err error) {
	if configfile.IsDiskFailure(err) {
		s.dropRecords(math.MaxInt64)
	}
}

// dropRecords deletes the records up to the epoch last.
func (s *recountStore) dropRecords(last traffic.Epoch) {
	if s.records == nil {
		return
	}
	// After an error, a later call deletes what the next start finds again.
	for _, epoch := range s.records.PendingEpochs() {
		if epoch <= last {
			_ = s.records.Unseal(epoch)
		}
	}
	_ = s.records.Compact()
}
