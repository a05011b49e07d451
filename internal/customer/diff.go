package customer

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// listRows returns the rows in the order of compareRows. m must be from a Builder or from Decode.
func (m *Map) listRows() []row {
	if m == nil {
		return nil
	}
	// The rows follow the version, the names with their lengths, and the terminator.
	encoded, offset := SelectEdgePart(m.encoded), 1
	for encoded[offset] != 0 {
		offset += 1 + int(encoded[offset])
	}
	rows, _ := decodeRows(encoded[offset+1:], len(m.names)) // A Map's encoding is valid.
	return rows
}

// findMappedIDs returns, by ID up to nameCount, whether a customer has one of rows.
func findMappedIDs(rows []row, nameCount int) []bool {
	isMapped := make([]bool, nameCount+1)
	for _, row := range rows {
		isMapped[row.id] = true
	}
	return isMapped
}

// ListUnmappedIDs returns, in ascending order, the customers that have a name and no row.
func (m *Map) ListUnmappedIDs() (ids []uint32) {
	for id, isMapped := range findMappedIDs(m.listRows(), m.NameCount()) {
		if id != traffic.None && !isMapped {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

// ComputeRowDigests returns a digest of the rows of each of names that m has. It does not depend on any other customer.
func (m *Map) ComputeRowDigests(names []string) map[string]uint64 {
	if len(names) == 0 {
		return nil
	}
	namesByID, digests := map[uint32]string{}, map[string]uint64{}
	for _, name := range names {
		if id, exists := m.ID(name); exists {
			namesByID[id] = name
		}
	}
	for _, row := range m.listRows() {
		if name, isListed := namesByID[row.id]; isListed {
			digests[name] = xxhash.Sum64(fmt.Append(nil, digests[name], row.toPrefix(), row.ports, row.protocol))
		}
	}
	return digests
}

// Difference states what replacing one Map by another changes.
type Difference struct {
	// The counts are of rows with a prefix. A moved prefix is in both maps, for different customers.
	AddedPrefixCount, RemovedPrefixCount, MovedPrefixCount int
	// AddedNames have a row only in the new map, and DroppedNames only in the old one.
	AddedNames, DroppedNames []string
}

// Compare returns the difference from previous to next, which must have been built from it.
func Compare(previous, next *Map) Difference {
	var difference Difference
	previousRows, nextRows := previous.listRows(), next.listRows()
	wasMapped := findMappedIDs(previousRows, next.NameCount())
	for id, isMapped := range findMappedIDs(nextRows, next.NameCount()) {
		switch name, _ := next.Name(uint32(id)); {
		case id == traffic.None || isMapped == wasMapped[id]:
		case isMapped:
			difference.AddedNames = append(difference.AddedNames, name)
		default:
			difference.DroppedNames = append(difference.DroppedNames, name)
		}
	}
	previousRows, nextRows = selectPrefixRows(previousRows), selectPrefixRows(nextRows)
	commonCount := 0
	for i, j := 0, 0; i < len(previousRows) && j < len(nextRows); {
		order := compareRows(previousRows[i], nextRows[j])
		if order == 0 {
			commonCount++
			if previousRows[i].id != nextRows[j].id {
				difference.MovedPrefixCount++
			}
		}
		if order <= 0 {
			i++
		}
		if order >= 0 {
			j++
		}
	}
	difference.AddedPrefixCount = len(nextRows) - commonCount
	difference.RemovedPrefixCount = len(previousRows) - commonCount
	return difference
}
