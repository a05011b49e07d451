package querybudget

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// The pools of Memory are measured in units of machineShare of the coordinator's memory. The garbage collector can double
	// what they hold. A unit has at most maxProcessorBytes for each processor, since more reads at once would finish no sooner.
	machineShare, maxProcessorBytes = 0.1, 128 << 20
	// unreservedBytes is what a call of Pool.Run may use without a reservation, so that a small read never waits for a large one.
	unreservedBytes = 1 << 20
	// largeReadsPerProcessor sets the least reservation of Pool.Run.
	largeReadsPerProcessor = 2
)

// Memory is the memory budget of one coordinator's reads. Its pools are separate so that no wait has a cycle: an export waits for
// Tables, also those of other coordinators, and for Replies. A read of a table waits for nothing else. See journal/read-memory.md.
type Memory struct {
	// Tables is for the reads of this shard's tables, whether a client, a peer or an alert has asked.
	Tables *Pool
	// Exports is for the counts of all customers, and Replies for the replies that clients have yet to read.
	Exports, Replies *Pool
}

// NewMemory returns the budget of a coordinator that has availableBytes in all.
func NewMemory(availableBytes int64) *Memory {
	unitBytes := min(int64(machineShare*float64(availableBytes)), int64(runtime.GOMAXPROCS(0))*maxProcessorBytes)
	return &Memory{Tables: NewPool(unitBytes), Exports: NewPool(unitBytes), Replies: NewPool(unitBytes / 2)}
}

// Pool grants bytes in the order of the requests, except that a small one passes all waiting large ones but the first.
// A request for more than its capacity gets all of it, and so runs alone. It is safe for concurrent use.
type Pool struct {
	capacityBytes int64
	bytes         *semaphore.Weighted
	waiterCount   atomic.Int64
	// largeTurn is held by the one large request that waits for bytes, so that a small one waits for no other.
	largeTurn *semaphore.Weighted
}

// NewPool returns a pool of capacityBytes.
func NewPool(capacityBytes int64) *Pool {
	return &Pool{capacityBytes: capacityBytes, bytes: semaphore.NewWeighted(capacityBytes), largeTurn: semaphore.NewWeighted(1)}
}

// CapacityBytes returns the size of the pool.
func (p *Pool) CapacityBytes() int64 { return p.capacityBytes }

// HasWaiter reports whether a request waits for bytes.
func (p *Pool) HasWaiter() bool { return p.waiterCount.Load() > 0 }

// Reserve waits for byteCount bytes. Its only error is that of ctx.
func (p *Pool) Reserve(ctx context.Context, byteCount int64) (release func(), _ error) {
	byteCount = min(byteCount, p.capacityBytes)
	if !p.bytes.TryAcquire(byteCount) {
		p.waiterCount.Add(1)
		defer p.waiterCount.Add(-1)
		defer Pause(ctx)()
		if byteCount > p.roundUp(1) {
			if err := p.largeTurn.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer p.largeTurn.Release(1)
		}
		if err := p.bytes.Acquire(ctx, byteCount); err != nil {
			return nil, err
		}
	}
	return func() { p.bytes.Release(byteCount) }, nil
}

// errNoMemory ends an attempt of Pool.Run.
var errNoMemory = errors.New("the read needs more memory than it has reserved")

// meter is the memory of one attempt of Pool.Run.
type meter struct {
	pool *Pool
	// mutex protects the fields below. peakBytes exceeds reservedBytes and unreservedBytes only if the attempt has failed.
	mutex                               sync.Mutex
	usedBytes, peakBytes, reservedBytes int64
}

type meterKey struct{}

// Run calls read, which reports its memory to UseMemory and has no side effect. The size of a read is not known in advance, and
// one that waited for more would hold what the others wait for. So a read that outgrows the free bytes ends, releases all,
// and runs again once twice its size is reserved. That at most doubles its work.
func (p *Pool) Run(ctx context.Context, read func(context.Context) error) error {
	for reservedBytes := int64(0); ; {
		m := &meter{pool: p, reservedBytes: reservedBytes}
		if err := m.run(ctx, read); !errors.Is(err, errNoMemory) {
			return err
		}
		reservedBytes = p.roundUp(2 * m.peakBytes)
		if _, err := p.Reserve(ctx, reservedBytes); err != nil {
			return err
		}
	}
}

// run releases the reserved bytes after read, also if that panics.
func (m *meter) run(ctx context.Context, read func(context.Context) error) error {
	defer func() {
		if m.reservedBytes > 0 {
			m.pool.bytes.Release(m.reservedBytes)
		}
	}()
	return read(context.WithValue(ctx, meterKey{}, m))
}

// roundUp returns the reservation of Run for byteCount.
func (p *Pool) roundUp(byteCount int64) int64 {
	stepBytes := max(p.capacityBytes/int64(largeReadsPerProcessor*runtime.GOMAXPROCS(0)), 1)
	return min((byteCount+stepBytes-1)/stepBytes*stepBytes, p.capacityBytes)
}

// UseMemory adds byteCount, which may be negative, to the memory of the read that Pool.Run has given ctx. It never waits.
// After an error, the read must return an error that wraps it. Any other ctx has no limit.
func UseMemory(ctx context.Context, byteCount int) error {
	m, isMetered := ctx.Value(meterKey{}).(*meter)
	if !isMetered {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedBytes += int64(byteCount)
	m.peakBytes = max(m.peakBytes, m.usedBytes)
	if neededBytes := m.pool.roundUp(m.peakBytes); m.peakBytes > unreservedBytes && neededBytes > m.reservedBytes {
		if !m.pool.bytes.TryAcquire(neededBytes - m.reservedBytes) {
			return errNoMemory
		}
		m.reservedBytes = neededBytes
	}
	return nil
}
