package history

import (
	"unsafe"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
)

// The memory that a read reports for each part of a table. It includes the slack of slices and maps, and the sum that is built from the table.
const (
	entryMemoryBytes    = 3 * int(unsafe.Sizeof(item{}))
	denseMemoryBytes    = 24
	gapMemoryBytes      = 600
	keyScopeMemoryBytes = 2 * int(unsafe.Sizeof(aggregate.Scopes{}))
)

// countMemoryBytes returns what a read reports for t.
func (t *table) countMemoryBytes() int {
	byteCount := len(t.entries)*entryMemoryBytes + (len(t.coverage.Missing)+len(t.coverage.Degraded))*gapMemoryBytes
	if t.dense != nil {
		byteCount += len(t.dense.Values) * denseMemoryBytes
	}
	return byteCount
}

// reportMemory brings what the read has reported for t up to date.
func (s *keySelection) reportMemory(t *table) error {
	if s.useMemory == nil {
		return nil
	}
	addedBytes := t.countMemoryBytes() - t.reportedBytes
	t.reportedBytes += addedBytes
	return s.useMemory(addedBytes)
}

// replaceBySum is sumTables for tables of a read, which it discards.
func (s *keySelection) replaceBySum(tables []*table) (*table, error) {
	reportedBytes := 0
	for _, t := range tables {
		reportedBytes += t.reportedBytes
	}
	sum := sumTables(tables)
	sum.reportedBytes = reportedBytes
	return sum, s.reportMemory(sum)
}
