package member

import (
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

func TestDiskPressureIsThatOfAMajority(t *testing.T) {
	describeFree := func(free, total float64) *peerpb.HistorySpace { return describeSpace(0, total, free, 0, 1) }
	empty, full := describeFree(100, 100), describeFree(0, 100)
	for name, test := range map[string]struct {
		spaces   []*peerpb.HistorySpace
		expected store.DiskPressure
	}{
		"one full disk of three":     {[]*peerpb.HistorySpace{full, empty, empty}, store.DiskAmple},
		"one full disk of two":       {[]*peerpb.HistorySpace{full, empty}, store.DiskFull},
		"two of three":               {[]*peerpb.HistorySpace{full, describeFree(4, 100), empty}, store.DiskLow},
		"disks of unknown size":      {[]*peerpb.HistorySpace{full, newUnmeasuredSpace(0), newUnmeasuredSpace(0)}, store.DiskAmple},
		"the default budget's limit": {[]*peerpb.HistorySpace{describeFree(maxDefaultReservedBytes/gigabyte, 2000)}, store.DiskAmple},
		"any budget's limit":         {[]*peerpb.HistorySpace{describeFree(100*reservedShare, 100)}, store.DiskLow},
		"a hundredth":                {[]*peerpb.HistorySpace{describeFree(1, 100)}, store.DiskVeryLow},
		"a small disk":               {[]*peerpb.HistorySpace{describeFree(0.06, 0.2)}, store.DiskLow},
	} {
		if actual := combinePressures(test.spaces); actual != test.expected {
			t.Errorf("%s gives the pressure %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestFreeSpaceIsThatOfAMajority(t *testing.T) {
	describeFree := func(freeBytes uint64) *peerpb.HistorySpace {
		return &peerpb.HistorySpace{FreeBytes: freeBytes, TotalBytes: 100}
	}
	for expected, spaces := range map[uint64][]*peerpb.HistorySpace{
		1: {describeFree(9), describeFree(1)},
		2: {describeFree(9), describeFree(1), describeFree(2)},
		3: {newUnmeasuredSpace(0), describeFree(1), describeFree(3)},
	} {
		if actual := combineFreeBytes(spaces); actual != expected {
			t.Errorf("%v gives %d free bytes, expected %d", spaces, actual, expected)
		}
	}
}
