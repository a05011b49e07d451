package allocator

import (
	"maps"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/forecast"
)

// moveTimeout is how long the new shard of a region may take to learn its load.
const moveTimeout = warmUpDuration

// ownedRegion is a region as a shard has reported it. The first shard has the name "".
type ownedRegion struct {
	shard      string
	statistics *regionStatistics
	// droppedAt is the time of the first solution in which shard lacked the region, or zero.
	droppedAt time.Time
}

// regionIndex locates a region in problem.shards.
type regionIndex struct{ shard, region int }

// retainMovedRegions replaces elements of shards, which is problem.shards, so that a region keeps its load from when one
// shard drops it until the next one reports that load. The fleet would otherwise be planned as in an outage.
func (p *Planner) retainMovedRegions(shards []*loadStatistics) {
	e := &p.exchange
	if len(shards) == 1 {
		return
	}
	names := append([]string{""}, slices.Sorted(maps.Keys(e.shards))...)
	previous := e.regions
	e.regions = make(map[string]ownedRegion, len(previous))
	arrivals := map[string]regionIndex{}
	// unreportedCount is the number of enrolled edges that no statistics have.
	unreportedCount := p.rosterCount
	for index, shard := range shards {
		unreportedCount += p.config.OtherEdgeCounts[names[index]] - shard.RosterCount
		for i := range shard.Regions {
			r := &shard.Regions[i]
			if owned, isKnown := previous[r.Name]; isKnown && owned.shard != names[index] {
				arrivals[r.Name] = regionIndex{index, i}
			} else {
				e.regions[r.Name] = ownedRegion{shard: names[index], statistics: r}
			}
		}
	}
	maps.DeleteFunc(previous, func(name string, _ ownedRegion) bool { return e.regions[name].statistics != nil })
	for _, name := range slices.Sorted(maps.Keys(previous)) {
		owned := previous[name]
		if owned.droppedAt.IsZero() {
			owned.droppedAt = e.now
		}
		isRecent, load := e.now.Sub(owned.droppedAt) < moveTimeout, owned.statistics.Load.Expected
		at, hasArrived := arrivals[name]
		switch {
		case hasArrived:
			reported := &shards[at.shard].Regions[at.region]
			if !isRecent || reported.Load.Expected >= load*(1-forecast.Margin) {
				e.regions[name] = ownedRegion{shard: names[at.shard], statistics: reported}
				continue
			}
		case isRecent && unreportedCount > 0:
			at.shard = slices.Index(names, owned.shard)
			at.region = len(shards[at.shard].Regions)
		default:
			continue
		}
		e.regions[name] = owned
		shards[at.shard] = shards[at.shard].replaceRegion(at.region, owned.statistics)
	}
}

// replaceRegion returns a copy of s with replacement as the region at index, which may be len(s.Regions).
func (s loadStatistics) replaceRegion(index int, replacement *regionStatistics) *loadStatistics {
	s.Regions = slices.Clone(s.Regions)
	if index == len(s.Regions) {
		s.Regions = append(s.Regions, regionStatistics{})
	}
	s.Load = s.Load.Add(replacement.Load).Add(s.Regions[index].Load.Scale(-1))
	s.Regions[index] = *replacement
	return &s
}
