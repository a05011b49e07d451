package samples

import "github.com/rivermark/sketchmon/internal/stats/sampler"

// chain is a list of blocks with the samples that one recorder kept of one epoch.
type chain struct {
	first, last blockID
	blockCount  int
	// lastWordCount is the words of records in the last block, whose header does not have them.
	lastWordCount int
	// keptShare is the probability with which each of the recorder's samples is in the chain.
	keptShare float64
	// encapsulationBytes is that of the first sample offered, and of every short record.
	encapsulationBytes int16
}

// needsBlock reports whether c lacks room for a long record.
func (c *chain) needsBlock() bool { return c.last == 0 || 1+c.lastWordCount+longWords > blockWords }

// extend returns room for a long record at the end of c, or nil if a has no block for
// it. The caller adds the words that it uses to lastWordCount.
func (c *chain) extend(a *arena) *[longWords]uint64 {
	if c.needsBlock() && !c.appendBlock(a, a.acquire()) {
		return nil
	}
	return (*[longWords]uint64)(a.getBlock(c.last)[1+c.lastWordCount:])
}

// appendBlock does nothing and returns false if id is 0.
func (c *chain) appendBlock(a *arena, id blockID) bool {
	switch {
	case id == 0:
		return false
	case c.last == 0:
		c.first = id
	default:
		a.writeHeader(c.last, id, c.lastWordCount)
	}
	c.last = id
	c.lastWordCount = 0
	c.blockCount++
	return true
}

// readBlock returns the records of one of c's blocks, and the next block or 0.
func (c *chain) readBlock(a *arena, id blockID) (words []uint64, next blockID) {
	wordCount := c.lastWordCount
	if id != c.last {
		next, wordCount = a.readHeader(id)
		a.prefetchBlock(next)
	}
	return a.getBlock(id)[1 : 1+wordCount], next
}

func isDrawn(probability float64, random *sampler.Random) bool {
	if probability >= 1 {
		return true
	}
	var uniform uint64
	uniform, *random = random.Next()
	return float64(int64(uniform>>11)) < probability*(1<<53)
}

// drawFirstBlock removes the first block of source, which must have one, and appends each of its records
// to c with the probability c.keptShare/source.keptShare. If c needs a block, it reuses that one, and
// otherwise frees it. A record never moves to a higher offset within the block, so none is overwritten unread.
func (c *chain) drawFirstBlock(a *arena, source *chain, random *sampler.Random) {
	probability := c.keptShare / source.keptShare
	id := source.first
	words, next := source.readBlock(a, id)
	source.first = next
	source.blockCount--
	if next == 0 {
		source.last = 0
	}
	for len(words) > 0 {
		length := countWords(words[0])
		if isDrawn(probability, random) {
			if c.needsBlock() {
				c.appendBlock(a, id)
			}
			c.lastWordCount += copy(a.getBlock(c.last)[1+c.lastWordCount:], words[:length])
		}
		words = words[length:]
	}
	if c.last != id {
		a.release(id, id)
	}
}

// thin keeps each record with the given probability, in place, and frees the blocks that empty.
// The records that it keeps never need more blocks than it has read, so it overwrites none unread.
// Unlike repeated calls of drawFirstBlock, it frees consecutive blocks, which are faster to fill again.
func (c *chain) thin(a *arena, probability float64, random *sampler.Random) {
	thinned := chain{keptShare: c.keptShare * probability, encapsulationBytes: c.encapsulationBytes}
	// spare is the first of c's blocks that thinned does not use.
	spare := c.first
	// A hot edge drops most records of an epoch here, so this loop makes no call for those.
	threshold, generator := probability*(1<<53), *random
	for id := c.first; id != 0; {
		var words []uint64
		for words, id = c.readBlock(a, id); len(words) > 0; {
			record := words[:countWords(words[0])]
			words = words[len(record):]
			var uniform uint64
			if uniform, generator = generator.Next(); float64(int64(uniform>>11)) >= threshold {
				continue
			}
			if thinned.needsBlock() {
				reused := spare
				_, spare = c.readBlock(a, reused)
				thinned.appendBlock(a, reused)
			}
			thinned.lastWordCount += copy(a.getBlock(thinned.last)[1+thinned.lastWordCount:], record)
		}
	}
	*random = generator
	a.release(spare, c.last)
	*c = thinned
}
