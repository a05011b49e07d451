// Package samples keeps an edge's recent samples in bounded memory, for pulls.
package samples

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// The limits of Config.Bytes.
const (
	DefaultBytes = 96 << 20
	MinBytes     = 256 << 10
	MaxBytes     = 1<<31 - 1
)

// retentionMargin is the epochs that are kept beyond the retention, because a coordinator's newest epoch lags the edge's.
const retentionMargin = 4

// softEpochCount is the size of the memory under Config.SoftBytes, in epochs. Three of them stay whole.
const softEpochCount = 7

// Config holds the limits of a Memory.
type Config struct {
	// Bytes limits the samples of all directions, including those of the open epoch. 0 selects DefaultBytes.
	Bytes int64
	// SoftBytes, unless 0, is a lower limit for a host of many edges. It applies unless the newest
	// epoch needs more, so an edge keeps as many epochs whole as a hot one does by default.
	SoftBytes int64
	// Retention is how long samples are kept. 0 selects the longest, traffic.PullWindow.
	Retention time.Duration
}

// Validate returns an error that names the parameter which is out of range.
func (c Config) Validate() error {
	if c.Bytes != 0 && (c.Bytes < MinBytes || c.Bytes > MaxBytes) {
		return fmt.Errorf("the sample memory is %d bytes, outside [%d, %d]", c.Bytes, MinBytes, MaxBytes)
	}
	if c.Retention != 0 && (c.Retention < traffic.EpochDuration || c.Retention > traffic.PullWindow) {
		return fmt.Errorf("the sample retention is %s, outside [%s, %s]", c.Retention, traffic.EpochDuration, traffic.PullWindow)
	}
	return nil
}

// Memory holds the samples of one direction. It is safe for concurrent use.
type Memory struct {
	arena          *arena
	maxEpochCount  int
	softBlockCount int

	// chainMutex protects the chains of the committed epochs, and random. Pulls hold
	// it while they count, so nothing on the way to a summary acquires it.
	chainMutex sync.RWMutex
	random     sampler.Random
	// mutex protects epochs. It is acquired after chainMutex.
	mutex  sync.Mutex
	epochs map[traffic.Epoch]*storedEpoch
}

// storedEpoch changes only in its chains and recountedDigest once it is committed.
type storedEpoch struct {
	chains       []chain
	offeredCount uint64
	unobserved   traffic.FieldSet
	// These two are as in Epoch.
	hasStatedCustomers bool
	recountedDigest    uint64
	// The fields below are set by Commit.
	isCommitted bool
	digest      uint64
	probability float64
	totals      sketch.Totals
	interfaces  traffic.InterfaceTotals
}

func (e *storedEpoch) countBlocks() (count int) {
	for _, c := range e.chains {
		count += c.blockCount
	}
	return count
}

// findKeptShare returns the lowest keptShare of the chains.
func (e *storedEpoch) findKeptShare() float64 {
	share := 1.0
	for _, c := range e.chains {
		share = min(share, c.keptShare)
	}
	return share
}

// NewMemory returns an empty memory for one of directionCount directions, which share
// config.Bytes equally. seed determines thinning.
func NewMemory(config Config, directionCount int, seed uint64) (*Memory, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	arena, err := newArena(int(cmp.Or(config.Bytes, DefaultBytes)) / directionCount / blockBytes)
	if err != nil {
		return nil, err
	}
	return &Memory{
		arena:          arena,
		random:         sampler.Random(seed),
		epochs:         map[traffic.Epoch]*storedEpoch{},
		softBlockCount: int(cmp.Or(config.SoftBytes, MaxBytes)) / directionCount / blockBytes,
		maxEpochCount:  int(cmp.Or(config.Retention, traffic.PullWindow)/traffic.EpochDuration) + retentionMargin,
	}, nil
}

// findEpoch adds epoch if it is absent. m.mutex must be held.
func (m *Memory) findEpoch(epoch traffic.Epoch) *storedEpoch {
	if m.epochs[epoch] == nil {
		m.epochs[epoch] = new(storedEpoch)
	}
	return m.epochs[epoch]
}

func (m *Memory) addChain(epoch traffic.Epoch, added chain, offeredCount uint64, unobserved traffic.FieldSet, hasStatedCustomers bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.findEpoch(epoch)
	if stored.isCommitted {
		// The clock has repeated the epoch, and its first summary stands.
		m.arena.release(added.first, added.last)
		return
	}
	stored.chains = append(stored.chains, added)
	stored.offeredCount += offeredCount
	stored.unobserved |= unobserved
	stored.hasStatedCustomers = stored.hasStatedCustomers || hasStatedCustomers
}

// Commit makes an epoch available to pulls, under the digest of the summary that was sealed from
// measurement. It does not if the epoch is Missing, or if the writers were not offered
// all of its samples, as after a restart within the epoch, or have thinned flows. It never waits for a pull.
func (m *Memory) Commit(measurement sketch.Measurement, digest uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.findEpoch(measurement.Epoch)
	isThinnedFlows := !stored.isCommitted && measurement.MaxDelaySeconds > 0 && stored.findKeptShare() < 1
	if !stored.isCommitted && !isThinnedFlows && measurement.Missing == "" && stored.offeredCount == measurement.SampledCount {
		stored.isCommitted = true
		stored.digest = digest
		stored.probability = measurement.Probability
		stored.totals = measurement.Totals
		stored.interfaces = measurement.Interfaces
		// Only the summary names the values of that field. Without it, a count of "eth0" would miss the samples of "#1a2b3c4d".
		if !measurement.Interfaces.IsComplete(measurement.PacketCount) || measurement.Interfaces.HasCollision() {
			stored.unobserved = stored.unobserved.With(traffic.Interface)
		}
	}
}

// NoteRecount states that the summary of epoch with digest is sent as another one, with recountedDigest.
func (m *Memory) NoteRecount(epoch traffic.Epoch, digest, recountedDigest uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.epochs[epoch]; stored != nil && stored.digest == digest {
		stored.recountedDigest = recountedDigest
	}
}

// Trim makes room for the epoch after newest. It frees the epochs that are expired or were not
// committed, and thins the oldest of the others until they fit. It returns the bytes that they
// then use. It waits for a running pull, and the goroutine that calls Commit must call it.
//
// The old epochs get equal shares of a quarter of the memory, because a range is only as accurate as its
// thinnest epoch. The open epoch gets a quarter to three eighths, and the newest ones the rest.
func (m *Memory) Trim(newest traffic.Epoch) (usedBytes int) {
	m.chainMutex.Lock()
	defer m.chainMutex.Unlock()
	epochs := m.removeStaleEpochs(newest)
	if len(epochs) == 0 {
		return 0
	}
	usedCount := 0
	for _, stored := range epochs {
		usedCount += stored.countBlocks()
	}
	last := epochs[len(epochs)-1]
	wholeCount := float64(last.countBlocks()) / last.findKeptShare()
	capacity := int(min(max(float64(m.softBlockCount), softEpochCount*wholeCount), float64(m.arena.countBlocks())))
	expectedCount := 1.25 * wholeCount
	limit := capacity - int(min(max(expectedCount, float64(capacity/4)), float64(capacity*3/8)))
	oldShare := float64(capacity) / 4 / float64(m.maxEpochCount)
	for _, stored := range epochs {
		blockCount := stored.countBlocks()
		// One flow can hold most of a key's packets, so no bound would hold after thinning.
		if stored.totals.MaxDelaySeconds > 0 {
			if usedCount > limit {
				m.removeEpoch(stored)
				usedCount -= blockCount
			}
			continue
		}
		target := max(oldShare, float64(blockCount-(usedCount-limit)))
		// Each chain has one block that is partly empty. The margin keeps a thinned epoch from being thinned again.
		if usedCount > limit && float64(blockCount-len(stored.chains)) > 1.25*oldShare {
			m.thinEpoch(stored, target/float64(blockCount))
			// Thinning misses its target by a few blocks, for which no newer epoch must lose a sample.
			if usedCount -= blockCount - stored.countBlocks(); target > oldShare {
				break
			}
		}
	}
	return usedCount * blockBytes
}

// removeEpoch frees a committed epoch. m.chainMutex must be held.
func (m *Memory) removeEpoch(removed *storedEpoch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, c := range removed.chains {
		m.arena.release(c.first, c.last)
	}
	maps.DeleteFunc(m.epochs, func(_ traffic.Epoch, stored *storedEpoch) bool { return stored == removed })
}

// thinEpoch leaves every chain with the same keptShare, which is at most probability times the lowest one.
func (m *Memory) thinEpoch(stored *storedEpoch, probability float64) {
	share := stored.findKeptShare() * probability
	for index := range stored.chains {
		c := &stored.chains[index]
		c.thin(m.arena, share/c.keptShare, &m.random)
	}
}

// removeStaleEpochs returns the remaining epochs, from the oldest. m.chainMutex must be held.
func (m *Memory) removeStaleEpochs(newest traffic.Epoch) (remaining []*storedEpoch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(m.epochs)) {
		stored := m.epochs[epoch]
		// An epoch after newest is from before a step of the clock.
		if age := newest - epoch; stored.isCommitted && max(age, -age) < traffic.Epoch(m.maxEpochCount) {
			remaining = append(remaining, stored)
			continue
		}
		for _, c := range stored.chains {
			m.arena.release(c.first, c.last)
		}
		delete(m.epochs, epoch)
	}
	return remaining
}

// Clear frees every epoch, and restarts thinning from seed. No Writer may hold samples.
func (m *Memory) Clear(seed uint64) {
	m.chainMutex.Lock()
	defer m.chainMutex.Unlock()
	m.removeStaleEpochs(math.MinInt32)
	m.random = sampler.Random(seed)
}
