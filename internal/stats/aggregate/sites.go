package aggregate

import (
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A site's tables cannot be divided among the members of its bundle. So a view counts either those tables and every
// member, or none of them. A bundle is whole if one Update has all its members, and the roster has them in one region.

// findWholeBundles returns the Member.First of each bundle that is whole in reports.
func (a *Aggregate) findWholeBundles(reports []Report) map[traffic.EdgeID]bool {
	type tally struct {
		region    string
		members   map[traffic.EdgeID]bool
		count     int
		hasTables bool
	}
	var tallies map[traffic.EdgeID]*tally
	for _, report := range reports {
		if report.Summary == nil || report.Summary.Member == nil {
			continue
		}
		index, isListed := a.config.Roster.indexByID[report.Edge]
		if !isListed || a.reports[index].Summary != nil {
			continue
		}
		member, region := report.Summary.Member, a.config.Roster.edges[index].Region
		if tallies == nil {
			tallies = map[traffic.EdgeID]*tally{}
		}
		if tallies[member.First] == nil {
			tallies[member.First] = &tally{region: region, members: make(map[traffic.EdgeID]bool, min(member.Count, len(reports))), count: member.Count}
		}
		if own := tallies[member.First]; own.region == region {
			own.members[report.Edge], own.hasTables = true, own.hasTables || member.Site != nil
		}
	}
	isWhole := make(map[traffic.EdgeID]bool, len(tallies))
	for first, own := range tallies {
		isWhole[first] = own.hasTables && len(own.members) == own.count
	}
	return isWhole
}

// findTable returns the table that the usable report adds to a sum in dimension and the aggregate's direction, or nil.
func (a *Aggregate) findTable(report *Report, dimension traffic.Dimension) *summary.Table {
	own := report.Summary.SelectDirection(a.direction)
	if report.isInWholeBundle {
		return own.FindMemberTable(a.config.Schema, dimension)
	}
	return own.FindTable(a.config.Schema, dimension)
}

// addMember adds to set what a counted member of a bundle has besides its own table.
func (a *Aggregate) addMember(set *sourceSet, member *summary.Summary, id viewID) {
	if id.scope.Edge != "" {
		set.cut = findCutTables(member.SelectDirection(a.direction), a.config.Schema, id.dimension)
	} else if site := member.Member.Site; site != nil {
		// The members have the layout of their site, so it has this table.
		set.addTable(site.SelectDirection(a.direction).FindTable(a.config.Schema, id.dimension))
	}
}
