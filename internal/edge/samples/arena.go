package samples

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const (
	wordBytes = 8
	// A block is a header and blockWords-1 words of records. 1 KiB wastes little on a quiet
	// edge, and costs a busy one an atomic operation for 41 samples.
	blockWords = 128
	blockBytes = blockWords * wordBytes
)

// blockID numbers the blocks of an arena from 1. 0 is no block.
type blockID uint32

// arena hands out blocks without locks or allocations. It reuses freed blocks first, so the
// pages that it touches are those of its highest use. It is safe for concurrent use.
type arena struct {
	// A block's first word has the next block's ID in its low half, and the number
	// of words that follow in its high half. It is accessed atomically.
	words []uint64
	_     cpu.CacheLinePad
	// freeList has the first free block in its low half. Its high half counts the changes, so
	// that a swap fails if that block was taken and freed again.
	freeList atomic.Uint64
	// touchedCount is the highest ID that was handed out, or more if the arena is exhausted.
	touchedCount atomic.Int64
	_            cpu.CacheLinePad
}

func (a *arena) countBlocks() int { return len(a.words) / blockWords }

func (a *arena) getBlock(id blockID) *[blockWords]uint64 {
	return (*[blockWords]uint64)(a.words[int(id-1)*blockWords:])
}

// prefetchBlock does nothing if id is 0. The blocks of a chain are scattered, so the hardware cannot predict the next.
func (a *arena) prefetchBlock(id blockID) {
	if id != 0 && int(id) <= a.countBlocks() {
		prefetchBlock(a.getBlock(id))
	}
}

func (a *arena) readHeader(id blockID) (next blockID, wordCount int) {
	header := atomic.LoadUint64(&a.getBlock(id)[0])
	return blockID(header), int(header >> 32)
}

func (a *arena) writeHeader(id, next blockID, wordCount int) {
	atomic.StoreUint64(&a.getBlock(id)[0], uint64(wordCount)<<32|uint64(next))
}

// acquire returns a block, or 0 if none is free.
func (a *arena) acquire() blockID {
	for {
		head := a.freeList.Load()
		if blockID(head) == 0 {
			break
		}
		if next, _ := a.readHeader(blockID(head)); a.freeList.CompareAndSwap(head, (head>>32+1)<<32|uint64(next)) {
			a.prefetchBlock(next)
			return blockID(head)
		}
	}
	if count := a.touchedCount.Add(1); count <= int64(a.countBlocks()) {
		return blockID(count)
	}
	return 0
}

// release frees the linked blocks from first to last. It does nothing if first is 0.
func (a *arena) release(first, last blockID) {
	for first != 0 {
		head := a.freeList.Load()
		a.writeHeader(last, blockID(head), 0)
		if a.freeList.CompareAndSwap(head, (head>>32+1)<<32|uint64(first)) {
			return
		}
	}
}
