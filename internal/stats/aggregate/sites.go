package aggregate

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A site's tables cannot be divided among the members of its bundle, so a view counts them only if one Update has all
// its members. Usually the roster has those in one region. After a restore it may lack some, or have them in another region.
// The region with the most members then counts the tables, and its first member states the others' totals as an excess.

// selectCountedMembers returns the summaries, by edge, with which the members in reports are counted together with their site's tables.
func (a *Aggregate) selectCountedMembers(reports []Report) (counted map[traffic.EdgeID]*summary.Summary) {
	var bundles map[traffic.EdgeID][]Report
	memberCount := 0
	for _, report := range reports {
		if report.Summary == nil || report.Summary.Member == nil {
			continue
		}
		if index, isListed := a.config.Roster.indexByID[report.Edge]; isListed && a.reports[index].Summary != nil {
			continue
		}
		if bundles == nil {
			bundles = map[traffic.EdgeID][]Report{}
		}
		first := report.Summary.Member.First
		bundles[first], memberCount = append(bundles[first], report), memberCount+1
	}
	if bundles != nil {
		counted = make(map[traffic.EdgeID]*summary.Summary, memberCount)
	}
	for _, members := range bundles {
		slices.SortFunc(members, func(a, b Report) int { return cmp.Compare(a.Edge, b.Edge) })
		members = slices.CompactFunc(members, func(a, b Report) bool { return a.Edge == b.Edge })
		holder := slices.IndexFunc(members, func(member Report) bool { return member.Summary.Member.Site != nil })
		if holder >= 0 && len(members) == members[holder].Summary.Member.Count {
			a.addCountedMembers(counted, members, members[holder].Summary.Member.Site)
		}
	}
	return counted
}

// addCountedMembers adds to counted those of members, a whole bundle with the tables site, that are in its most common region.
func (a *Aggregate) addCountedMembers(counted map[traffic.EdgeID]*summary.Summary, members []Report, site *summary.Summary) {
	findRegion := func(member Report) (region string, isListed bool) {
		index, isListed := a.config.Roster.indexByID[member.Edge]
		if isListed {
			region = a.config.Roster.edges[index].Region
		}
		return region, isListed
	}
	regionCounts, selected := map[string]int{}, ""
	for _, member := range members {
		if region, isListed := findRegion(member); isListed {
			if regionCounts[region]++; regionCounts[region] > regionCounts[selected] {
				selected = region
			}
		}
	}
	var kept []Report
	var omitted []*summary.Summary
	for _, member := range members {
		if region, isListed := findRegion(member); isListed && region == selected {
			kept, counted[member.Edge] = append(kept, member), member.Summary
		} else {
			omitted = append(omitted, member.Summary)
		}
	}
	if len(kept) > 0 && len(omitted) > 0 {
		holder := kept[max(slices.IndexFunc(kept, func(member Report) bool { return member.Summary.Member.Site != nil }), 0)]
		counted[holder.Edge] = holder.Summary.AdoptSite(site, omitted)
	}
}

// findTable returns the table that the usable report adds to a sum in dimension and the aggregate's direction, or nil.
func (a *Aggregate) findTable(report *Report, dimension traffic.Dimension) *summary.Table {
	return a.findOwnTable(report, report.Summary.SelectDirection(a.direction), dimension)
}

// findOwnTable is findTable, given the aggregate's direction of the report's summary.
func (a *Aggregate) findOwnTable(report *Report, own *summary.Summary, dimension traffic.Dimension) *summary.Table {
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
