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
