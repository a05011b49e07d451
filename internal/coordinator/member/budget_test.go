package member

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/proto/peerpb"
)

const gigabyte = 1e9

// describeSpace is computeHistorySpace in gigabytes.
func describeSpace(configured, total, free, used float64, coordinatorCount int) *peerpb.HistorySpace {
	usage := vfs.DiskUsage{TotalBytes: uint64(total * gigabyte), AvailBytes: uint64(free * gigabyte)}
	return computeHistorySpace(int64(configured*gigabyte), usage, uint64(used*gigabyte), coordinatorCount)
}

func TestHistoryBudgetFollowsSettingsAndDisks(t *testing.T) {
	empty, full, small := describeSpace(0, 100, 100, 0, 1), describeSpace(0, 100, 2, 20, 1), describeSpace(10, 100, 100, 0, 1)
	for name, test := range map[string]struct {
		spaces                                   []*peerpb.HistorySpace
		target, tables, billing, rows, rowTarget int64
	}{
		"the default":                   {[]*peerpb.HistorySpace{empty, empty, empty}, 36, 54, 54, 36, 36},
		"a setting":                     {[]*peerpb.HistorySpace{describeSpace(60, 100, 100, 0, 1)}, 36, 36, 36, 24, 24},
		"a large disk":                  {[]*peerpb.HistorySpace{describeSpace(0, 2000, 100, 500, 1)}, 502, 502, 1120, 80, 80},
		"one small setting":             {[]*peerpb.HistorySpace{small, empty, empty}, 35, 54, 54, 36, 23},
		"one small setting of two":      {[]*peerpb.HistorySpace{small, empty}, 35, 54, 54, 36, 23},
		"one small disk":                {[]*peerpb.HistorySpace{describeSpace(10, 12, 12, 0, 1), empty, empty}, 6, 54, 54, 36, 4},
		"two small settings":            {[]*peerpb.HistorySpace{small, small, empty}, 6, 6, 6, 4, 4},
		"one full disk":                 {[]*peerpb.HistorySpace{full, empty, empty}, 36, 54, 54, 36, 24},
		"two full disks":                {[]*peerpb.HistorySpace{full, full, empty}, 12, 12, 36, 8, 8},
		"a setting that exceeds a disk": {[]*peerpb.HistorySpace{describeSpace(1000, 100, 52, 0, 1)}, 30, 30, 920, 20, 20},
	} {
		// Tables and rows both exceed their shares.
		actual := combineSpaces(test.spaces, storedBytes{unlimitedBytes, unlimitedBytes}, 1)
		if (HistoryBudget{actual.TargetBytes / gigabyte, actual.TableBytes / gigabyte, actual.BillingBytes / gigabyte, actual.RowBytes / gigabyte, actual.RowTargetBytes / gigabyte}) !=
			(HistoryBudget{test.target, test.tables, test.billing, test.rows, test.rowTarget}) {
			t.Errorf("%s gives %+v, expected %+v in gigabytes", name, actual, test)
		}
	}
	if actual := combineSpaces([]*peerpb.HistorySpace{describeSpace(0, 2000, 2000, 0, 4)}, storedBytes{}, 4); actual.RowTargetBytes != 20*gigabyte || actual.TargetBytes != 280*gigabyte {
		t.Errorf("one of four coordinators of a machine has %+v, expected 20 GB of rows and 280 GB of tables", actual)
	}
}

func TestDefaultBudgetDeletesOnlyOnANearlyFullDisk(t *testing.T) {
	for _, coordinatorCount := range []int{1, 2, 7} {
		for tables := range int64(101) {
			for rows := int64(0); tables+rows <= 100; rows++ {
				free, stored := 100-tables-rows, storedBytes{tables * gigabyte, rows * gigabyte}
				space := describeSpace(0, 100, float64(free), float64(tables+rows), coordinatorCount)
				budget := combineSpaces([]*peerpb.HistorySpace{space, space, space}, stored, coordinatorCount)
				deletes := stored.tables > min(budget.TableBytes, budget.BillingBytes) || stored.rows > budget.RowBytes
				if deletes != (free < 10) {
					t.Fatalf("one of %d coordinators with %+v and %d of 100 GB free has the budget %+v", coordinatorCount, stored, free, budget)
				}
			}
		}
	}
}
