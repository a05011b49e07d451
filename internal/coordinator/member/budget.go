package member

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/rowstore"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// MinHistoryBytes is the least history_bytes. It refuses a number that was meant to have a unit.
	MinHistoryBytes = 1 << 20
	// defaultHistoryShare of a disk is the default history_bytes of its coordinators together. The
	// rest is for summaries, the log, and deleted data that awaits a compaction.
	defaultHistoryShare = 0.6
	// The default deletes nothing while defaultReservedShare of the disk, or maxDefaultReservedBytes, is free.
	defaultReservedShare, maxDefaultReservedBytes = 0.1, 32 << 30
	// History leaves reservedShare of a disk free, and at most maxReservedBytes.
	reservedShare, maxReservedBytes = 0.02, 16 << 30
	// Sample rows get rowShare of the budget. Those of one machine are planned for at most maxRowBytes: 40 GB for each direction.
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
	stored     storedBytes
	measuredAt time.Time
}

// storedBytes is the disk space that one member's history and sample rows take.
type storedBytes struct{ tables, rows int64 }

// DescribeHistorySpace returns what this coordinator can give to history and sample rows. The caller must not modify it.
func (m *Member) DescribeHistorySpace() *peerpb.HistorySpace {
	space, _ := m.measureDisk()
	return space
}

func (m *Member) measureDisk() (*peerpb.HistorySpace, storedBytes) {
	d := &m.Disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.space != nil && time.Since(d.measuredAt) < diskInterval {
		return d.space, d.stored
	}
	measurePrefix := func(prefix byte) int64 {
		byteCount, err := m.Store.HistoryDB().EstimateDiskUsage([]byte{prefix}, []byte{prefix + 1})
		m.Node.ReportReadError(err)
		return int64(byteCount)
	}
	d.space, d.measuredAt = newUnmeasuredSpace(d.HistoryBytes), time.Now()
	d.stored = storedBytes{tables: measurePrefix(history.KeyPrefix), rows: measurePrefix(rowstore.KeyPrefix)}
	if d.ReadUsage == nil {
		return d.space, d.stored
	}
	// A file system that does not state its size sets no limit.
	if usage, err := d.ReadUsage(); err == nil {
		d.space = computeHistorySpace(d.HistoryBytes, usage, uint64(d.stored.tables+d.stored.rows), m.CountMachineCoordinators())
	}
	// The files of a snapshot take free space before they count as history, so they would read as a full disk.
	if m.Node.IsReceivingSnapshot() {
		d.space.LimitBytes, d.space.RoomBytes, d.space.TotalBytes = cmp.Or(d.HistoryBytes, unlimitedBytes), unlimitedBytes, 0
	}
	return d.space, d.stored
}

// newUnmeasuredSpace returns the space of a member whose disk is not known. configuredBytes is 0 for the default.
func newUnmeasuredSpace(configuredBytes int64) *peerpb.HistorySpace {
	budgetBytes := cmp.Or(configuredBytes, unlimitedBytes)
	return &peerpb.HistorySpace{BudgetBytes: budgetBytes, LimitBytes: budgetBytes, RoomBytes: unlimitedBytes}
}

// CountMachineCoordinators returns the number of coordinators on this one's machine, which are taken to share its disk and its cores.
func (m *Member) CountMachineCoordinators() (count int) {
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
	computeRoom := func(reservedBytes float64) int64 {
		return int64(min(max(float64(usedBytes)+(float64(usage.AvailBytes)-reservedBytes)/count, 0), unlimitedBytes))
	}
	budgetBytes := cmp.Or(configuredBytes, int64(min(defaultHistoryShare*totalBytes/count, unlimitedBytes)))
	return &peerpb.HistorySpace{
		BudgetBytes: budgetBytes, FreeBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes,
		LimitBytes: cmp.Or(configuredBytes, max(budgetBytes, computeRoom(min(defaultReservedShare*totalBytes, maxDefaultReservedBytes)))),
		RoomBytes:  computeRoom(min(reservedShare*totalBytes, maxReservedBytes)),
	}
}

// HistoryBudget is the disk space that each member of a shard may fill.
type HistoryBudget struct {
	// TargetBytes, TableBytes and BillingBytes are as in history.Policy.
	TargetBytes, TableBytes, BillingBytes int64
	// RowBytes limits the sample rows, which the others exclude. RowTargetBytes is the size for which new ones are planned.
	RowBytes, RowTargetBytes int64
}

// FindHistoryBudget returns the budget of the shard, from its members' last reports.
func (m *Member) FindHistoryBudget() HistoryBudget {
	spaces, stored := m.listSpaces()
	return combineSpaces(spaces, stored, m.CountMachineCoordinators())
}

// listSpaces returns the space of each member of the shard, and what this one stores.
func (m *Member) listSpaces() ([]*peerpb.HistorySpace, storedBytes) {
	own, stored := m.measureDisk()
	spaces := []*peerpb.HistorySpace{own}
	for _, member := range m.listOwnMembers() {
		if member.Name != m.Name {
			report, _ := m.FindRecentReport(member.Name) // A member that is down will need its disk again, so any age will do.
			spaces = append(spaces, cmp.Or(report.GetHistorySpace(), newUnmeasuredSpace(0)))
		}
	}
	return spaces, stored
}

// combineSpaces returns the budget of members with spaces, on machines of coordinatorCount coordinators.
// New data is coarsened for the budget of a majority, or for a smaller one whose member's disk could not hold that. Stored data is deleted only beyond the limit or the room of a majority,
// since a shard needs no more, so one wrong setting or full disk deletes nothing. Billing data ignores the room.
// Tables and rows each may fill what the other leaves of its share, so nothing is deleted while their sum is within the limit.
func combineSpaces(spaces []*peerpb.HistorySpace, stored storedBytes, coordinatorCount int) HistoryBudget {
	var budgets, limits, rooms []int64
	for _, space := range spaces {
		budgets, limits, rooms = append(budgets, space.GetBudgetBytes()), append(limits, space.GetLimitBytes()), append(rooms, space.GetRoomBytes())
	}
	slices.Sort(budgets)
	slices.Sort(limits)
	// minBudget and minLimit are the least of any member, whose setting counts only as far as its disk needs.
	minBudget, minLimit := budgets[len(spaces)/2], limits[len(spaces)/2]
	for _, space := range spaces {
		diskBytes := int64(defaultHistoryShare * float64(space.GetRoomBytes()))
		minBudget, minLimit = min(minBudget, max(space.GetBudgetBytes(), diskBytes)), min(minLimit, max(space.GetLimitBytes(), diskBytes))
	}
	slices.Sort(rooms)
	rowLimit, room := int64(maxRowBytes/float64(coordinatorCount)), rooms[(len(spaces)-1)/2]
	computeRowShare := func(byteCount int64) int64 { return min(int64(rowShare*float64(byteCount)), rowLimit) }
	computeRowLimit := func(limit int64) int64 { return max(computeRowShare(limit), limit-stored.tables) }
	target, usual := min(minBudget, room), limits[len(spaces)/2]
	limit := min(usual, room)
	return HistoryBudget{
		TargetBytes:  target - computeRowShare(target),
		TableBytes:   limit - min(stored.rows, computeRowShare(limit)),
		BillingBytes: usual - min(stored.rows, computeRowShare(usual)),
		RowBytes:     computeRowLimit(limit), RowTargetBytes: min(computeRowLimit(min(minLimit, room)), rowLimit),
	}
}
