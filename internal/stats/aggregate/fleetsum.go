package aggregate

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// fleetSum adds up the regions that ScanTable has summed, so that a scan of the fleet which follows them all need not
// decode each summary again. See journal/one-summary-path.md.
type fleetSum struct {
	// id is the fleet's table of which sums is a part, or zero.
	id fleetTableID
	// sums has the tableCount tables of regions.
	sums       accumulator
	regions    map[string]bool
	tableCount int
}

type fleetTableID struct {
	epoch     *epochState
	direction traffic.Direction
	dimension traffic.Dimension
	revision  uint64
}

// addRegion adds blocks, the sum of the tables of a region in id. It starts again after another id, and overwrites columns.
func (f *fleetSum) addRegion(id fleetTableID, region string, tableCount int, blocks [][]summary.Entry, columns *summary.Columns) {
	if f.id != id || f.regions[region] {
		f.id, f.regions, f.tableCount = id, map[string]bool{}, 0
		f.sums.reset(0)
	}
	f.regions[region], f.tableCount = true, f.tableCount+tableCount
	for _, block := range blocks {
		for batch := range slices.Chunk(block, batchEntryCount) {
			columns.Reset()
			for i := range batch {
				columns.Append(batch[i].Key, &batch[i].Counts)
			}
			f.sums.addColumns(columns)
		}
	}
}

// takeSums returns the sums of id if they have all its tableCount tables, and otherwise nil. They are valid until addRegion.
func (f *fleetSum) takeSums(id fleetTableID, tableCount int) *accumulator {
	isWhole := f.id == id && f.tableCount == tableCount
	if f.id = (fleetTableID{}); !isWhole {
		return nil
	}
	return &f.sums
}
