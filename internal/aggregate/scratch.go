package aggregate

import "sync"

// Limits on what a scratchPool retains.
const (
	maxRetainedCount      = maxSpanCount
	maxRetainedEntryCount = 4 << 20
)

// scratchPool recycles the large buffers of a merge. A sync.Pool would lose them to the garbage
// collections between two epochs, and page faults would then cost as much as the merge.
type scratchPool[T any] struct {
	mutex sync.Mutex
	free  []*T
}

func (p *scratchPool[T]) acquire() *T {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return new(T)
	}
	scratch := p.free[len(p.free)-1]
	p.free[len(p.free)-1], p.free = nil, p.free[:len(p.free)-1]
	return scratch
}

// release recycles scratch, which has capacity for entryCount entries.
func (p *scratchPool[T]) release(scratch *T, entryCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) < maxRetainedCount && entryCount <= maxRetainedEntryCount {
		p.free = append(p.free, scratch)
	}
}
