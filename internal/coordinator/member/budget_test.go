package member

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/proto/peerpb"
)

func TestHistoryBudgetFollowsSettingsAndDisks(t *testing.T) {
	const gigabyte = 1e9
	describe := func(configured, total, free, used float64, coordinatorCount int) *peerpb.HistorySpace {
		usage := vfs.DiskUsage{TotalBytes: uint64(total * gigabyte), AvailBytes: uint64(free * gigabyte)}
		return computeHistorySpace(int64(configured*gigabyte), usage, uint64(used*gigabyte), coordinatorCount)
	}
	empty, full := describe(0, 100, 100, 0, 1), describe(0, 100, 2, 20, 1)
	for name, test := range map[string]struct {
		spaces                []*peerpb.HistorySpace
		tables, billing, rows int64
	}{
		"the default":                   {[]*peerpb.HistorySpace{empty, empty, empty}, 36, 36, 24},
		"a large disk":                  {[]*peerpb.HistorySpace{describe(0, 2000, 2000, 0, 1)}, 1120, 1120, 80},
		"one small setting":             {[]*peerpb.HistorySpace{describe(10, 100, 100, 0, 1), empty, empty}, 6, 36, 4},
		"one small setting of two":      {[]*peerpb.HistorySpace{describe(10, 100, 100, 0, 1), empty}, 6, 36, 4},
		"one full disk":                 {[]*peerpb.HistorySpace{full, empty, empty}, 36, 36, 24},
		"two full disks":                {[]*peerpb.HistorySpace{full, full, empty}, 12, 36, 8},
		"a setting that exceeds a disk": {[]*peerpb.HistorySpace{describe(1000, 100, 52, 0, 1)}, 30, 920, 20},
	} {
		expected := HistoryBudget{test.tables * gigabyte, test.billing * gigabyte, test.rows * gigabyte}
		if actual := combineSpaces(test.spaces, 1); actual != expected {
			t.Errorf("%s gives %+v, expected %+v", name, actual, expected)
		}
	}
	if actual := combineSpaces([]*peerpb.HistorySpace{describe(0, 2000, 2000, 0, 4)}, 4); actual.RowBytes != 20*gigabyte || actual.TableBytes != 280*gigabyte {
		t.Errorf("one of four coordinators of a machine has %+v, expected 20 GB of rows and 280 GB of tables", actual)
	}
}
