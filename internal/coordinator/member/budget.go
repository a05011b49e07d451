package member

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/history"
	"github.com/rivermark/sketchmon/internal/coordinator/rowstore"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// MinHistoryBytes is the least history_bytes. It refuses a number that was meant to have a unit.
	MinHistoryBytes = 1 << 20
	// defaultHistoryShare of a disk is the default history_bytes of its coordinators together. The
	// rest is for summaries, the log, and deleted data that awaits a compaction.
	defaultHistoryShare = 0.6
	// History leaves reservedShare of a disk free, and at most maxReservedBytes.
	reservedShare, maxReservedBytes = 0.02, 16 << 30
	// Sample rows get rowShare of the budget, and on one machine at most maxRowBytes: 40 GB for each direction.
	rowShare, maxRowBytes = 0.4, 80e9
	// diskInterval is how long a measurement of the disk is reused.
	diskInterval = 5 * time.Second
	// unlimitedBytes stands for a limit that is not known.
	unlimitedBytes = math.MaxInt64 / 2
)

// Disk is the disk of a coordinator's data directory. It is safe for concurrent use.
type Disk struct {
	// HistoryBytes is that of the configuration, or 0 for the default.
	HistoryBytes int64
	// ReadUsage describes the file system.
	ReadUsage func() (vfs.DiskUsage, error)

	mutex      sync.Mutex
	space      *peerpb.HistorySpace
	measuredAt time.Time
}

// DescribeHistorySpace returns what this coordinator can give to history and sample rows. The caller must not modify it.
func (m *Member) DescribeHistorySpace() *peerpb.HistorySpace {
	d := &m.Disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.space != nil && time.Since(d.measuredAt) < diskInterval {
		return d.space
	}
	d.space, d.measuredAt = &peerpb.HistorySpace{BudgetBytes: cmp.Or(d.HistoryBytes, unlimitedBytes), RoomBytes: unlimitedBytes}, time.Now()
	if d.ReadUsage == nil {
		return d.space
	}
	// A file system that does not state its size sets no limit.
	if usage, err := d.ReadUsage(); err == nil {
		var usedBytes uint64
		for _, prefix := range []byte{history.KeyPrefix, rowstore.KeyPrefix} {
			byteCount, err := m.Store.HistoryDB().EstimateDiskUsage([]byte{prefix}, []byte{prefix + 1})
			m.Node.ReportReadError(err)
			usedBytes += byteCount
		}
		d.space = computeHistorySpace(d.HistoryBytes, usage, usedBytes, m.countMachineCoordinators())
	}
	return d.space
}

// countMachineCoordinators returns the number of coordinators on this one's machine, which are taken to share its disk.
func (m *Member) countMachineCoordinators() (count int) {
	for _, shard := range m.ListShards(m.Store.State().Catalog) {
		for _, member := range shard.Members {
			if catalog.FindMachine(member.Name) == catalog.FindMachine(m.Name) {
				count++
			}
		}
	}
	return max(count, 1)
}

// computeHistorySpace is DescribeHistorySpace for one of coordinatorCount on a disk, whose history and rows take usedBytes.
func computeHistorySpace(configuredBytes int64, usage vfs.DiskUsage, usedBytes uint64, coordinatorCount int) *peerpb.HistorySpace {
	totalBytes, count := float64(usage.TotalBytes), float64(coordinatorCount)
	spareBytes := float64(usage.AvailBytes) - min(reservedShare*totalBytes, maxReservedBytes)
	return &peerpb.HistorySpace{
		BudgetBytes: cmp.Or(configuredBytes, int64(min(defaultHistoryShare*totalBytes/count, unlimitedBytes))),
		RoomBytes:   int64(min(max(float64(usedBytes)+spareBytes/count, 0), unlimitedBytes)),
	}
}

// HistoryBudget is the disk space that each member of a shard may fill.
type HistoryBudget struct {
	// TableBytes and BillingBytes are as in history.Policy.
	TableBytes, BillingBytes int64
	// RowBytes limits the sample rows, which the other two exclude.
	RowBytes int64
}

// FindHistoryBudget returns the budget of the shard, from its members' last reports.
func (m *Member) FindHistoryBudget() HistoryBudget {
	spaces := []*peerpb.HistorySpace{m.DescribeHistorySpace()}
	for _, member := range m.listOwnMembers() {
		if member.Name != m.Name {
			report, _ := m.FindRecentReport(member.Name) // A member that is down will need its disk again, so any age will do.
			spaces = append(spaces, cmp.Or(report.GetHistorySpace(), &peerpb.HistorySpace{BudgetBytes: unlimitedBytes, RoomBytes: unlimitedBytes}))
		}
	}
	return combineSpaces(spaces, m.countMachineCoordinators())
}

// combineSpaces returns the budget of members with spaces, on machines of coordinatorCount coordinators.
// It is their smallest, lowered to the room that a majority has, since a
// shard needs no more. Billing data goes only for the budget of a majority, so one wrong setting or full disk deletes none.
func combineSpaces(spaces []*peerpb.HistorySpace, coordinatorCount int) HistoryBudget {
	var budgets, rooms []int64
	for _, space := range spaces {
		budgets, rooms = append(budgets, space.GetBudgetBytes()), append(rooms, space.GetRoomBytes())
	}
	slices.Sort(budgets)
	slices.Sort(rooms)
	computeRowBytes := func(budgetBytes int64) int64 {
		return int64(min(rowShare*float64(budgetBytes), maxRowBytes/float64(coordinatorCount)))
	}
	smallest, usual := min(budgets[0], rooms[(len(spaces)-1)/2]), budgets[len(spaces)/2]
	return HistoryBudget{TableBytes: smallest - computeRowBytes(smallest), BillingBytes: usual - computeRowBytes(usual), RowBytes: computeRowBytes(smallest)}
}
