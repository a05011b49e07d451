package member

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// transferOffset is the time within an epoch at which a leader may hand over. The last epoch has
// been answered by then, and the edges can find the new leader before their next summary.
const transferOffset = 4 * time.Second

// A leader on another than its preferred machine may hand over from transferOffset until lastTransferOffset. It tries
// once in each transferRetryInterval, since a successor must first have applied the log.
const lastTransferOffset, transferRetryInterval = 8 * time.Second, 100 * time.Millisecond

// EdgeStreams is what PlaceLeader needs from the server of the edges.
type EdgeStreams interface {
	ConnectedEdgeCount() int
	// CountActiveEdges returns the connected edges that have sent a message lately.
	CountActiveEdges() int
	// CloseInactiveStreams disconnects the others.
	CloseInactiveStreams()
}

// PlaceLeader keeps the shard's leader on a machine that the edges reach, and among those on its preferred one, until ctx ends.
func (m *Member) PlaceLeader(ctx context.Context, edges EdgeStreams) {
	for wasUnreached := false; ; {
		m.Node.SetLeaderPreference(m.Store.State().Catalog.ListPreferredLeaders(m.Shard))
		now := m.ReadClock()
		transferTime := traffic.EpochAt(now.Add(-transferOffset)).End().Add(transferOffset)
		if !wait.Sleep(ctx, transferTime.Sub(now)) {
			return
		}
		// After a pause or a step of the clock, a boundary may be near. A slow leader may never be on time.
		isOnTime := m.ReadClock().Sub(transferTime).Abs() < time.Second
		if !isOnTime && !m.Node.IsSlow() {
			continue
		}
		// An edge sends to its leader in every epoch, and to the followers only if that does not reply. A new
		// leader has yet to hear from its edges, so only the second check counts.
		activeCount := edges.CountActiveEdges()
		isUnreached := isOnTime && m.IsLeader() && len(m.listFollowers(func(report Report) bool { return int(report.GetActiveEdgeCount()) > 2*activeCount })) > 0
		excludedNames := m.listUnconnectedFollowers(edges)
		if isUnreached && wasUnreached {
			m.Logger.Warn("giving up the leadership because edges reach only other coordinators; check this machine's ingest port", "active_edge_count", activeCount)
			// Dead streams would otherwise make the successor hand the leadership back.
			edges.CloseInactiveStreams()
			excludedNames = append(m.listFollowers(func(report Report) bool { return int(report.GetActiveEdgeCount()) <= 2*activeCount }), m.Name)
		}
		wasUnreached = isUnreached
		// A preferred member that lags behind a burst of history may have applied it a moment later.
		preferredName := m.Store.State().Catalog.FindPreferredLeader(m.Shard)
		isDisplaced := isOnTime && m.IsLeader() && preferredName != "" && preferredName != m.Name
		for !m.Node.TransferToPreferred(excludedNames...) && isDisplaced && wait.Sleep(ctx, transferRetryInterval) {
			isDisplaced = m.IsLeader() && m.isInTransferWindow()
		}
	}
}

// BalanceAfterFailover has a member that has replaced a lost leader hand over to a preferred
// one before the next boundary, until ctx ends. See journal/new-leader-work.md.
func (m *Member) BalanceAfterFailover(ctx context.Context, edges EdgeStreams) {
	for ctx.Err() == nil {
		leadership, changed := m.Node.Leadership()
		isPending := leadership.IsLeader && m.Store.State().Catalog.FindPreferredLeader(m.Shard) != ""
		for start := time.Now(); isPending && time.Since(start) < traffic.EpochDuration && wait.Sleep(ctx, transferRetryInterval); {
			isPending = !m.isInTransferWindow() || !m.Node.TransferAfterFailover(m.listUnconnectedFollowers(edges)...)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (m *Member) isInTransferWindow() bool {
	now := m.ReadClock()
	offset := now.Sub(traffic.EpochAt(now).Start())
	return transferOffset <= offset && offset < lastTransferOffset
}

// listUnconnectedFollowers returns those that have streams from fewer than half as many edges as this member.
func (m *Member) listUnconnectedFollowers(edges EdgeStreams) []string {
	connectedCount := edges.ConnectedEdgeCount()
	return m.listFollowers(func(report Report) bool { return 2*int(report.GetConnectedEdgeCount()) < connectedCount })
}

// listFollowers returns the names of this shard's other members whose last poll has succeeded with a report that isSelected accepts.
func (m *Member) listFollowers(isSelected func(Report) bool) (names []string) {
	for _, member := range m.listOwnMembers() {
		if record := m.findRecord(member.Name); member.Name != m.Name && !record.isFailing() && isSelected(record.report) {
			names = append(names, member.Name)
		}
	}
	return names
}
