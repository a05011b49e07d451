package samples

import (
	"github.com/rivermark/sketchmon/internal/stats/sampler"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Writer puts one recorder's samples of an open epoch in a Memory. Add takes no lock and does
// not allocate. The zero Writer must be Reset before use. It is not safe for concurrent use.
type Writer struct {
	// HasStatedCustomers is for the recorder to set, as in Epoch. Reset clears it.
	HasStatedCustomers bool

	memory *Memory
	epoch  traffic.Epoch
	random sampler.Random
	chain  chain
	// backlog has the samples from before the last halving of chain.keptShare that
	// are not thinned yet. Unless it is empty, its keptShare is twice that of chain.
	backlog chain
	// offeredCount is the number of samples passed to Add since the last Flush.
	offeredCount uint64
	// isOverrun is set once a sample found no block, and the chain had none to free.
	isOverrun bool
}

// Reset discards any samples that were not flushed, and starts epoch. memory may be nil.
func (w *Writer) Reset(memory *Memory, epoch traffic.Epoch, seed uint64) {
	if w.memory != nil {
		w.memory.arena.release(w.chain.first, w.chain.last)
		w.memory.arena.release(w.backlog.first, w.backlog.last)
	}
	*w = Writer{memory: memory, epoch: epoch, random: sampler.Random(seed), chain: chain{keptShare: 1}}
}

// Add copies samples. When the memory is full, it drops half of the epoch's samples at random, and
// from then on keeps a new one with half the probability. Later calls share the work of dropping,
// so the duration of a call depends on len(samples) and not on the size of the memory.
func (w *Writer) Add(samples []traffic.Sample) {
	if w.memory == nil || w.isOverrun {
		return
	}
	if w.offeredCount == 0 && len(samples) > 0 {
		w.chain.encapsulationBytes = samples[0].EncapsulationBytes
	}
	w.offeredCount += uint64(len(samples))
	// One block per sample frees memory much faster than it fills, so other writers find blocks too.
	for range min(len(samples), w.backlog.blockCount) {
		w.chain.drawFirstBlock(w.memory.arena, &w.backlog, &w.random)
	}
	for i := range samples {
		for isKept := isDrawn(w.chain.keptShare, &w.random); isKept; {
			if record := w.chain.extend(w.memory.arena); record != nil {
				w.chain.lastWordCount += encodeRecord(record, &samples[i], w.chain.encapsulationBytes)
				break
			}
			if w.backlog.blockCount == 0 {
				if w.isOverrun = w.chain.blockCount == 0; w.isOverrun {
					return
				}
				w.backlog = w.chain
				w.chain = chain{keptShare: w.backlog.keptShare / 2, encapsulationBytes: w.backlog.encapsulationBytes}
				isKept = isDrawn(0.5, &w.random)
			}
			w.chain.drawFirstBlock(w.memory.arena, &w.backlog, &w.random)
		}
	}
}

// Flush hands the samples so far to the memory. unobserved has the fields that the input left out of them.
func (w *Writer) Flush(unobserved traffic.FieldSet) {
	if w.memory == nil {
		return
	}
	if w.isOverrun {
		w.offeredCount = 0 // The count then differs from the measurement's, and Commit discards the epoch.
	}
	w.memory.addChain(w.epoch, w.chain, w.offeredCount, unobserved, w.HasStatedCustomers)
	if w.backlog.blockCount > 0 {
		// Readers and Trim account for each chain's keptShare, so the backlog needs no thinning here.
		w.memory.addChain(w.epoch, w.backlog, 0, unobserved, w.HasStatedCustomers)
	}
	w.chain = chain{keptShare: 1}
	w.backlog = chain{}
	w.offeredCount = 0
}
