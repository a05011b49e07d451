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
	unrounded, lines := t.unrounded, d.listCountLines()
	for remainingCount := t.EntryCount; remainingCount > 0; remainingCount -= blockLength {
		block := keys[:min(remainingCount, blockLength)]
		w, offset, isValid := d.readKeys(block)
		if !isValid || !d.finishBlock(d.addEstimates(&sum, w, offset, block, &lines)) {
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

// countLine gives the count of each level of one levelField.segment.
type countLine struct{ intercept, slope float64 }

// listCountLines agrees with decodeLevel.
func (m *model) listCountLines() [4]countLine {
	unlistedCount, step := float64(m.unlisted.promotedLevelCount), float64(m.step)
	return [4]countLine{
		{m.unlisted.quantum, -float64(m.unlisted.step)},
		{m.quantum + unlistedCount*step, -step},
		{float64(m.base) - (unlistedCount+float64(m.promotedLevelCount))*step, step},
	}
}

// addEstimates adds the entries of block to sum, and returns the offset after their size fields.
func (d *decoder) addEstimates(sum *Counts, w *window, offset uint, block []IndexedKey, lines *[4]countLine) uint {
	if d.shortFactor > 0 || d.hasExactBytes { // Their estimates have other formulas.
		d.counts = d.spareCounts[:0]
		offset = d.decodeCounts(w, offset, block)
		for i := range d.counts {
			sum.Packets.Value += d.counts[i].Packets.Value
			sum.Bytes.Value += d.counts[i].Bytes.Value
		}
		return offset
	}
	levels, l := d.levels[:len(block)], d.layout
	var countSum, excessSum float64
	addEntry := func(level uint64, field levelField) {
		line, code := &lines[field.segment%4], w.load(offset)&lowMasks[field.sizeWidth%64]
		count := line.intercept + line.slope*float64(int64(level))
		countSum, excessSum = countSum+count, excessSum+count*sizeSpacings[field.sizeWidth%32]*float64(int64(code*code))
		offset += uint(field.width)
	}
	for i := 0; i < len(levels); i++ {
		// This loop has no call, so its variables stay in registers.
		for ; i < len(levels) && levels[i] < l.levelCount; i++ {
			addEntry(levels[i], l.fields[levels[i]%layoutLevelCount])
		}
		if i < len(levels) {
			addEntry(levels[i], d.describeField(levels[i]))
		}
	}
	sum.Packets.Value += countSum * d.weight
	sum.Bytes.Value += (countSum*d.minSize + excessSum*(d.maxSize-d.minSize)) * d.weight
	return offset
}
