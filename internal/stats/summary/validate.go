package summary

import (
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Validation reads every bit that AppendColumns does, and refuses the same streams. It needs only the sum of the
// estimates, so it computes no variance and stores no entry. See journal/decode-once.md.

// validate reads every entry, and compares their sum with the header's totals.
func (t *Table) validate() error {
	sum, err := t.sumEstimates()
	if err != nil {
		return err
	}
	return t.checkSum(sum)
}

// sumEstimates returns the sum of the table's entries, without variances. It checks their keys.
func (t *Table) sumEstimates() (sum Counts, err error) {
	d, err := t.openDecoder(nil)
	if err != nil {
		return sum, err
	}
	defer decoderPool.Put(d)
	var keys [blockLength]IndexedKey
	unrounded := t.unrounded
	for remainingCount := t.EntryCount; remainingCount > 0; remainingCount -= blockLength {
		block := keys[:min(remainingCount, blockLength)]
		w, offset, isValid := d.readKeys(block)
		if !isValid || !d.finishBlock(d.addEstimates(&sum, w, offset, block)) {
			return sum, t.checkStream(d, false)
		}
		if err := t.validateTuples(block); err != nil {
			return sum, err
		}
		if unrounded, err = t.skipUnrounded(unrounded, block); err != nil {
			return sum, err
		}
	}
	for _, entry := range t.unrounded {
		sum.Accumulate(new(d.computeUnroundedCounts(float64(entry.Count), float64(entry.Bytes))))
	}
	return sum, t.checkStream(d, true)
}

// skipUnrounded returns the entries of unrounded that follow the keys of block. It fails if block has one of the others.
func (t *Table) skipUnrounded(unrounded []sketch.Entry, block []IndexedKey) ([]sketch.Entry, error) {
	for last := block[len(block)-1].Key(); len(unrounded) > 0 && unrounded[0].Key.Compare(last) <= 0; unrounded = unrounded[1:] {
		if _, isFound := slices.BinarySearchFunc(block, unrounded[0].Key, compareIndexedKey); isFound {
			return nil, t.newRepeatedKeyError(unrounded[0].Key)
		}
	}
	return unrounded, nil
}

func compareIndexedKey(a IndexedKey, b traffic.Key) int { return a.Key().Compare(b) }

func (t *Table) newRepeatedKeyError(key traffic.Key) error {
	return fmt.Errorf("%w: key %d of %s has two entries", ErrInvalid, key.Value, t.Dimension)
}

// levelEstimate gives the estimates of the entries of one level. An entry whose size field has the
// code c within codeMask has packets*minSize + excessBytes*c*c bytes, or excessBytes*c in an exact table.
type levelEstimate struct {
	packets, excessBytes float64
	codeMask             uint64
	width                uint
}

// describeLevel agrees with computeCounts.
func (m *model) describeLevel(level uint64) levelEstimate {
	width := m.countSizeFieldBits(level)
	q, level := m.splitLevel(level)
	count, _ := q.decodeLevel(level)
	if m.hasExactBytes {
		return levelEstimate{count * m.weight, m.weight, lowMasks[width%64], width}
	}
	sizeWidth := width
	if m.hasSlopeCodes && q.needsSlopeCode(level) {
		sizeWidth -= slopeBits
	}
	return levelEstimate{count * m.weight, count * m.weight * (m.maxSize - m.minSize) * sizeSpacings[sizeWidth], lowMasks[sizeWidth], width}
}

// addEstimates adds the entries of block to sum, and returns the offset after their size fields.
func (d *decoder) addEstimates(sum *Counts, w *window, offset uint, block []IndexedKey) uint {
	if d.shortFactor > 0 { // The packets then depend on the size code, which a levelEstimate cannot express.
		offset = d.decodeCounts(w, offset, block)
		for _, key := range block {
			sum.Packets.Value += d.counts[key.Index].Packets.Value
			sum.Bytes.Value += d.counts[key.Index].Bytes.Value
		}
		return offset
	}
	levels := d.levels[:len(block)]
	// The factor of a code is the code itself, or 1 in an exact table.
	factorMask, factorBit := ^uint64(0), uint64(0)
	if d.hasExactBytes {
		factorMask, factorBit = 0, 1
	}
	var packets, excessBytes float64
	for i := 0; i < len(levels); i++ {
		// This loop has no call, so its variables stay in registers.
		for describedCount := d.describedCount; i < len(levels) && levels[i] < describedCount; i++ {
			e := &d.estimates[levels[i]%sharedLevelCount]
			code := w.load(offset) & e.codeMask
			packets, excessBytes = packets+e.packets, excessBytes+e.excessBytes*float64(int64(code*(code&factorMask|factorBit)))
			offset += e.width
		}
		if i == len(levels) {
			break
		}
		// Levels are described in order, so the loop above needs only one comparison.
		for ; levels[i] < sharedLevelCount && d.describedCount <= levels[i]; d.describedCount++ {
			d.estimates[d.describedCount] = d.describeLevel(d.describedCount)
		}
		e := d.describeLevel(levels[i])
		code := w.load(offset) & e.codeMask
		packets, excessBytes = packets+e.packets, excessBytes+e.excessBytes*float64(int64(code*(code&factorMask|factorBit)))
		offset += e.width
	}
	sum.Packets.Value += packets
	sum.Bytes.Value += packets*d.minSize + excessBytes
	return offset
}
