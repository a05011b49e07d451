package epochs

import (
	"sync"
	"weak"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Rosters holds indexed rosters of the newest catalog. Its zero value is ready for use.
type Rosters struct {
	mutex   sync.Mutex
	rosters map[rosterKey]*aggregate.Roster
	// rangeRosters can hold a million edges each, so only the queries that use them keep them in memory.
	rangeRosters map[rangeRosterKey]weak.Pointer[aggregate.Roster]
}

type rangeRosterKey struct {
	rosterVersion uint64
	shard         int
	epochs        history.Range
}

type rosterKey struct {
	rosterVersion uint64
	shard         int
	rosterEpoch   traffic.Epoch
}

// LoadRoster returns the edges of the shard with the given number that are enrolled in epoch.
func (r *Rosters) LoadRoster(current *catalog.Catalog, number int, epoch traffic.Epoch) *aggregate.Roster {
	key := rosterKey{current.RosterVersion(epoch), number, current.RosterEpoch(epoch)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	roster := r.rosters[key]
	if roster == nil {
		const maxRostersPerShard = 4
		if r.rosters == nil || len(r.rosters) > maxRostersPerShard*len(current.ShardNumbers()) {
			r.rosters = map[rosterKey]*aggregate.Roster{}
		}
		roster = aggregate.NewRoster(current.ListEdges(number, epoch))
		r.rosters[key] = roster
	}
	return roster
}

// LoadRangeRoster returns the edges of the shard with the given number that are enrolled in any of epochs.
func (r *Rosters) LoadRangeRoster(current *catalog.Catalog, number int, epochs history.Range) *aggregate.Roster {
	if current.RosterEpoch(epochs.Last) <= epochs.First {
		return r.LoadRoster(current, number, epochs.Last).Repeat(epochs.EpochCount())
	}
	return r.loadRange(current, number, epochs)
}

// loadRange does not hold the mutex while it builds a roster, which can take a second.
func (r *Rosters) loadRange(current *catalog.Catalog, number int, epochs history.Range) *aggregate.Roster {
	key := rangeRosterKey{current.RosterVersion(epochs.Last), number, epochs}
	r.mutex.Lock()
	roster := r.rangeRosters[key].Value()
	r.mutex.Unlock()
	if roster != nil {
		return roster
	}
	var memberships []aggregate.Membership
	for edge := range current.ScanRecords(number, epochs.First, epochs.Last) {
		enrolled := history.Range{First: max(epochs.First, edge.FirstEpoch), Last: min(epochs.Last, edge.EndEpoch-1)}
		memberships = append(memberships, aggregate.Membership{Edge: edge.Edge, EpochCount: enrolled.EpochCount()})
	}
	roster = aggregate.NewRangeRoster(memberships)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	const maxRangeRosterCount = 1000
	if r.rangeRosters == nil || len(r.rangeRosters) >= maxRangeRosterCount {
		r.rangeRosters = map[rangeRosterKey]weak.Pointer[aggregate.Roster]{}
	}
	r.rangeRosters[key] = weak.Make(roster)
	return roster
}
