package member

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// pressureReserves has the free space below which a disk has each store.DiskPressure after the first: a share of the disk, within limits.
// The default budget leaves more than the first free, and any budget more than the second, so a history at its limit defers nothing.
var pressureReserves = []struct{ share, minBytes, maxBytes float64 }{
	{0.05, 64 << 20, 24 << 30},
	{0.015, 48 << 20, 12 << 30},
	{0.005, 16 << 20, 128 << 20},
}

// spareShare of a disk's free space is the store.DiskSpace.SpareBytes of all its coordinators.
const spareShare = 0.25

// FindDiskSpace returns the most space that a majority of the shard's members has, from their last reports.
// The shard needs no other member, so one full disk defers nothing.
func (m *Member) FindDiskSpace() store.DiskSpace {
	spaces, _ := m.listSpaces()
	spareBytes := spareShare * float64(combineFreeBytes(spaces)) / float64(m.CountMachineCoordinators())
	return store.DiskSpace{Pressure: combinePressures(spaces), SpareBytes: uint64(spareBytes)}
}

// combineFreeBytes returns the most free space that a majority of spaces has. A disk of unknown size has no limit.
func combineFreeBytes(spaces []*peerpb.HistorySpace) uint64 {
	freeBytes := make([]uint64, len(spaces))
	for index, space := range spaces {
		if freeBytes[index] = space.GetFreeBytes(); space.GetTotalBytes() == 0 {
			freeBytes[index] = math.MaxInt64
		}
	}
	slices.Sort(freeBytes)
	return freeBytes[(len(freeBytes)-1)/2]
}

func combinePressures(spaces []*peerpb.HistorySpace) store.DiskPressure {
	pressures := make([]store.DiskPressure, len(spaces))
	for index, space := range spaces {
		totalBytes := float64(space.GetTotalBytes())
		for _, reserve := range pressureReserves {
			// No reserve takes most of a tiny disk, and a disk of unknown size has none.
			if float64(space.GetFreeBytes()) < min(max(reserve.share*totalBytes, reserve.minBytes), reserve.maxBytes, 10*reserve.share*totalBytes) {
				pressures[index]++
			}
		}
	}
	slices.Sort(pressures)
	return pressures[len(pressures)/2]
}
