package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// exactQuerier answers from every packet of the edges, and then applies distort.
type exactQuerier struct {
	edges   []traffic.Edge
	counts  []map[string]workload.Count // by edge index and customer
	distort func(request query.Request, answer *query.Answer)
}

func newExactQuerier(w *workload.Workload) *exactQuerier {
	querier := &exactQuerier{edges: w.Edges}
	names := append([]string{"none"}, w.Customers...)
	for index := range w.Edges {
		counts, packets := map[string]workload.Count{}, w.Packets(index, 0)
		for position := range packets.Count() {
			sample := packets.At(position)
			count := counts[names[sample.Customer]]
			counts[names[sample.Customer]] = workload.Count{Packets: count.Packets + 1, Bytes: count.Bytes + sample.Bytes}
		}
		querier.counts = append(querier.counts, counts)
	}
	return querier
}

func (q *exactQuerier) Query(_ context.Context, request query.Request) (*query.Answer, error) {
	answer := &query.Answer{Scope: "fleet", Dimension: request.NameDimension(), Measure: request.Measure}
	if request.Edge != "" {
		answer.Scope = "edge"
	} else if request.Region != "" {
		answer.Scope = "region"
	}
	sums := map[string]float64{}
	for index, edge := range q.edges {
		if cmp.Or(request.Edge, edge.Name) == edge.Name && cmp.Or(request.Region, edge.Region) == edge.Region {
			answer.Coverage.Covered = append(answer.Coverage.Covered, edge.Name)
			for name, count := range q.counts[index] {
				sums[name] += float64(count.In(request.Measure))
			}
		}
	}
	keys := request.Keys
	if keys == nil {
		keys = slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Compare(sums[b], sums[a]) })[:request.Limit]
	}
	for _, key := range keys {
		answer.Results = append(answer.Results, query.Result{Key: key, Estimate: sums[key], Lower: sums[key], Upper: sums[key], MeetsTarget: true})
	}
	q.distort(request, answer)
	return answer, nil
}

func TestCheckerFindsEachKindOfWrongAnswer(t *testing.T) {
	w, err := workload.Load(workload.Spec{Scenario: "no-hot-edges", EdgeCount: 6, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	querier := newExactQuerier(w)
	terms := contract.Default()
	terms.Fleet.MinPackets, terms.Region.MinPackets, terms.Edge.MinPackets = 500, 200, 100
	checker, err := NewChecker(Config{Workload: w, Querier: querier, Contract: terms, Schema: sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: []traffic.Dimension{traffic.Customer}}})
	if err != nil {
		t.Fatal(err)
	}
	shiftIf := func(isWrong func(query.Request, query.Result) bool) func(query.Request, *query.Answer) {
		return func(request query.Request, answer *query.Answer) {
			for index, result := range answer.Results {
				if isWrong(request, result) {
					answer.Results[index].Lower++
				}
			}
		}
	}
	for _, test := range []struct {
		name       string
		distort    func(query.Request, *query.Answer)
		isExpected func(Report) bool
	}{
		{"exact", func(query.Request, *query.Answer) {}, func(r Report) bool {
			return r.IntervalCoverage == 1 && len(r.InvalidGroups) == 0 && r.TargetMetShare == 1 && r.IntervalCount > 5000 && len(r.TargetByScope) == 3 && r.CoverageByDecade[0].Decade == "0"
		}},
		{"small keys in bytes", shiftIf(func(request query.Request, result query.Result) bool {
			return request.Measure == traffic.Bytes && request.Keys != nil && request.Region != "" && result.Estimate < 9*1514
		}), func(r Report) bool {
			return r.Lowest.Group == Group{Scope: "region", Measure: traffic.Bytes, Decade: "1e0"} && r.Lowest.Share == 0 && slices.Contains(r.InvalidGroups, r.Lowest)
		}},
		{"top rows", shiftIf(func(request query.Request, _ query.Result) bool { return request.Keys == nil }), func(r Report) bool {
			return r.Lowest.Share == 0 && r.CoverageOfTopRows[0].Share == 0 && r.CoverageByDimension[0].Share == 1
		}},
		{"silently omitted edge", func(request query.Request, answer *query.Answer) {
			if request.Edge == w.Edges[0].Name {
				answer.Coverage.Covered = append(answer.Coverage.Covered, w.Edges[1].Name)
			}
		}, func(r Report) bool { return r.Lowest.Scope == "edge" && r.Lowest.Share < 0.9 }},
		{"missed target", func(_ query.Request, answer *query.Answer) {
			for index := range answer.Results {
				answer.Results[index].MeetsTarget = answer.Scope != "edge"
			}
		}, func(r Report) bool { return r.IntervalCoverage == 1 && r.TargetMetShare == 0 && r.TargetCount > 0 }},
		{"changing coverage", func(request query.Request, answer *query.Answer) {
			answer.Coverage.CoveredIDs = fmt.Sprint(request.ExpandEdges)
		}, func(r Report) bool { return r.IntervalCount == 0 && r.SkippedAnswerCount > 0 }},
	} {
		querier.distort = test.distort
		tally, err := checker.CheckEpoch(t.Context(), 0)
		if report := tally.Report(); err != nil || !test.isExpected(report) {
			t.Errorf("%s: error %v, unexpected report %+v", test.name, err, report)
		}
	}
}
