// Package history stores each epoch's fleet and region tables, rolls them up by the
// minute and by the hour, and customers also by five minutes and by the day, and answers for ranges of
// epochs. A shard's leader computes the tables and replicates them as commands.
// docs/internals/queries.md describes the method.
package history

import (
	"encoding/binary"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// KeyPrefix is the first byte of every key of this package in the store.
const KeyPrefix = 'h'

// level is the length of a period.
type level byte

const (
	epochLevel level = iota
	minuteLevel
	hourLevel
	// reportLevel holds only the fleet's customer tables, for five minutes each. It
	// is rolled up from minutes, and no other level is rolled up from it. Its retention is configured.
	reportLevel
	// dayLevel holds only customer tables, and has the retention of reportLevel. Its periods differ in length: see days.go.
	dayLevel
	// archiveLevel has each hour again for 13 months: the fleet's customers whole, and smaller tables of the other
	// single fields. It has no late tables, since those of hourLevel are retained as long.
	archiveLevel
	levelCount

	// lateFlag is added to the level of a period whose tables hold only the late summaries of its epochs.
	lateFlag level = 0x80
	// compactedFlag is added to that for a copy of the late tables whose summaries are deleted. Only the writer reads it.
	compactedFlag level = 0x40
	// templateFlag is that of templateLevel.
	templateFlag level = 0x20
)

// base returns l without its flags.
func (l level) base() level { return l &^ (lateFlag | compactedFlag | templateFlag) }

// isCustomersOnly reports whether l has only customer tables, without reduced copies, and a configured retention.
func (l level) isCustomersOnly() bool { return l.base() == reportLevel || l.base() == dayLevel }

// hasDimension reports whether l has tables of dimension.
func (l level) hasDimension(dimension traffic.Dimension) bool {
	if l.isCustomersOnly() {
		return dimension == traffic.Customer || l.base() == reportLevel && isKeptWhole(dimension)
	}
	return l != archiveLevel || !dimension.IsPair()
}

// levels holds each level's length, its retention past the store's cutoff, and the
// expected entries that its tables keep. A table with fewer keys is not rounded.
var levels = [levelCount]struct {
	name                  string
	epochCount, retention traffic.Epoch
	fleetLimit            int
	regionLimit           int
}{
	epochLevel:   {"epoch", 1, 0, 1 << 18, 1 << 12},
	minuteLevel:  {"minute", 6, 2 * traffic.EpochsPerDay, 1 << 16, 1 << 11},
	hourLevel:    {"hour", 360, 30 * traffic.EpochsPerDay, 1 << 18, 1 << 13},
	reportLevel:  {"five_minutes", 30, 0, 0, 0},
	dayLevel:     {"day", 0, 0, 0, 1 << 16},
	archiveLevel: {"archive", 360, traffic.Epoch(MaxReportRetention / traffic.EpochDuration), 1 << 16, 1 << 9},
}

// The limits and the default of the retention of reportLevel. The minimum exceeds the retention
// of minutes, from which a deleted period would be rolled up again. The maximum is 13 months.
const (
	MinReportRetention     = 3 * 24 * time.Hour
	DefaultReportRetention = 62 * 24 * time.Hour
	MaxReportRetention     = 397 * 24 * time.Hour
)

// Range is the epochs from First to Last, both included.
type Range struct{ First, Last traffic.Epoch }

// NewRange returns the epochCount epochs that end with last.
func NewRange(last traffic.Epoch, epochCount int) Range {
	return Range{last + 1 - traffic.Epoch(epochCount), last}
}

// EpochCount returns the number of epochs, which is not positive in an empty range.
func (r Range) EpochCount() int { return int(r.Last - r.First + 1) }

func (r Range) overlaps(other Range) bool {
	return max(r.First, other.First) <= min(r.Last, other.Last)
}

// period is the epochs of one record. first is a multiple of the level's length, except in dayLevel.
type period struct {
	level level
	first traffic.Epoch
	// dayEpochCount is the length of a period of dayLevel, and otherwise 0.
	dayEpochCount traffic.Epoch
}

// findPeriod returns the period of l that holds epoch. l is not dayLevel.
func findPeriod(l level, epoch traffic.Epoch) period {
	return period{level: l, first: epoch - epoch%levels[l.base()].epochCount}
}

// end returns the epoch after the period.
func (p period) end() traffic.Epoch {
	return p.first + levels[p.level.base()].epochCount + p.dayEpochCount
}

func (p period) epochs() Range { return Range{p.first, p.end() - 1} }

func (p period) isLate() bool { return p.level&lateFlag != 0 }

// late returns the period with the late summaries of p's epochs.
func (p period) late() period {
	if p.level == archiveLevel {
		p.level = hourLevel
	}
	return period{p.level | lateFlag, p.first, p.dayEpochCount}
}

// compacted returns the period with the late summaries of p's epochs that the store has deleted.
func (p period) compacted() period {
	return period{level: p.level | lateFlag | compactedFlag, first: p.first}
}

// The last byte of a table's key prefix selects one of its parts.
const (
	headerPart = iota
	reducedPart
	entriesPart
	partCount
)

var indexKey = []byte{KeyPrefix}

// markerKeyBytes is the length of the result of buildMarkerKey. The keys of tables are longer.
const markerKeyBytes = 10

// buildMarkerKey also prefixes the keys of the period's tables.
func (p period) buildMarkerKey() []byte {
	return binary.BigEndian.AppendUint64([]byte{KeyPrefix, byte(p.level)}, uint64(p.first))
}

func (p period) buildTableKey(id traffic.TableID, part byte) []byte {
	return append(id.AppendKey(p.buildMarkerKey()), part)
}
