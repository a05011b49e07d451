package summary

// The decoder finds the size field of an entry by a lookup, because a branch on its level would be
// unpredictable. Few tables differ in those fields, so a decoder retains the lookups. See journal/decode-once.md.

const (
	// layoutLevelCount levels are those of about 99% of the entries.
	layoutLevelCount = 256
	// maxSharedCount limits the Counts that are computed before a table's entries.
	maxSharedCount    = 256
	cachedLayoutCount = 16
)

// levelField describes the size field of the entries of one level.
type levelField struct {
	// firstRank is the number of pairs of a lower level and a code, or maxSharedCount from the first level that can share no Counts.
	firstRank uint16
	// rankMask selects the code, if the level can share Counts.
	rankMask uint8
	// sizeWidth is width without the slope code.
	width, sizeWidth uint8
	// segment is 0 for the promoted levels of unlisted keys, 1 for the other promoted ones, and 2 for the rest.
	segment uint8
	_       [2]uint8
}

// layoutID is everything of a model that a levelField depends on.
type layoutID struct {
	unlistedLevelCount, promotedLevelCount       uint64
	sizeRange                                    float64
	hasExactBytes, hasFineLengths, hasSlopeCodes bool
}

// layout has the fields of the first levelCount levels.
type layout struct {
	id         layoutID
	levelCount uint64
	fields     [layoutLevelCount]levelField
}

type layoutCache struct {
	layouts [cachedLayoutCount]layout
	// next is the index that the next miss replaces.
	next int
}

// loadLayout returns the layout of m, which is valid until the next call. It describes at most entryCount further levels.
func (c *layoutCache) loadLayout(m *model, entryCount int) *layout {
	id := layoutID{
		unlistedLevelCount: m.unlisted.promotedLevelCount, promotedLevelCount: m.promotedLevelCount,
		sizeRange: m.maxSize - m.minSize, hasExactBytes: m.hasExactBytes, hasFineLengths: m.hasFineLengths,
		hasSlopeCodes: m.hasSlopeCodes,
	}
	if !m.hasExactBytes && id.sizeRange != 0 {
		id.sizeRange = 1
	}
	index := 0
	for index < cachedLayoutCount && c.layouts[index].id != id {
		index++
	}
	if index == cachedLayoutCount {
		index, c.next = c.next, (c.next+1)%cachedLayoutCount
		c.layouts[index].id, c.layouts[index].levelCount = id, 0
	}
	l := &c.layouts[index]
	for end := min(l.levelCount+uint64(entryCount), layoutLevelCount); l.levelCount < end; l.levelCount++ {
		field := m.describeField(l.levelCount)
		if l.levelCount == 0 {
			field.firstRank = 0
		} else {
			previous := l.fields[l.levelCount-1]
			field.firstRank = min(previous.firstRank+uint16(previous.rankMask)+1, maxSharedCount)
		}
		if field.rankMask = uint8(lowMasks[field.width%64]); field.width > 8 {
			field.firstRank = maxSharedCount
		}
		l.fields[l.levelCount] = field
	}
	return l
}

// describeField returns the field of a level whose entries share no Counts.
func (m *model) describeField(level uint64) levelField {
	width := uint8(m.countSizeFieldBits(level))
	field := levelField{firstRank: maxSharedCount, width: width, sizeWidth: width}
	q, level := m.splitLevel(level)
	if m.hasSlopeCodes && !m.hasExactBytes && q.needsSlopeCode(level) {
		field.sizeWidth -= slopeBits
	}
	if level >= q.promotedLevelCount {
		field.segment = 2
	} else if q == &m.quantizer {
		field.segment = 1
	}
	return field
}
