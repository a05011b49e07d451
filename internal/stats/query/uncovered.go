package query

import "github.com/rivermark/sketchmon/internal/stats/aggregate"

// markUncoveredResults sets HasNoCoveredEdge in the results of answer, which is from parts under p.
func markUncoveredResults(p *plan, parts []*part, answer *Answer) {
	if answer.Coverage.CoveredCount == answer.Coverage.ExpectedCount || len(p.Keys) == 0 {
		return
	}
	isUncovered := func(int) bool { return answer.Coverage.CoveredEdgeEpochCount == 0 }
	if p.rowGroups != nil {
		coveredIDs := answer.Coverage.ListCoveredIDs()
		covered, missing := aggregate.NewGroupSet(p.Scope.Selector), aggregate.NewGroupSet(p.Scope.Selector)
		for _, part := range parts {
			edges := part.shard.Roster().ListEdges(p.Scope)
			for index := range edges {
				if coveredIDs.Contains(uint32(edges[index].ID)) {
					covered.AddEdge(&edges[index])
				} else {
					missing.AddEdge(&edges[index])
				}
			}
		}
		isUncovered = func(index int) bool {
			return missing.Contains(p.rowGroups[index]) && !covered.Contains(p.rowGroups[index])
		}
	}
	for index := range answer.Results {
		if result := &answer.Results[index]; result.Estimate == 0 && isUncovered(index) {
			result.markUncovered()
		}
	}
}

func (r *Result) markUncovered() { r.HasNoCoveredEdge, r.MeetsTarget = true, false }

// markGuessedShare sets IsLoadUnknown in an answer that weighs a missing edge against others as a whole, although p selects only some of their
// interfaces. A quiet edge can have nearly all of the selected traffic. Only the totals table has the loads of interfaces.
func markGuessedShare(p *plan, parts []*part, answer *Answer) {
	c, selector := &answer.Coverage, p.Scope.Selector
	isSampled := p.Pull != nil || p.Rows != nil
	if !isSampled || selector == nil || selector.Level() < aggregate.InterfaceLevel || c.ExpectedCount == 1 || c.CoveredEdgeEpochCount == c.ExpectedEdgeEpochCount {
		return
	}
	for _, part := range parts {
		edges := part.shard.Roster().ListEdges(p.Scope)
		for index := 0; index < len(edges) && !c.IsLoadUnknown; index++ {
			c.IsLoadUnknown = selector.ExcludesInterface(&edges[index])
		}
	}
}
