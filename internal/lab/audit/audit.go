// Package audit compares the answers of a simulation or a cluster with a workload's true counts.
// An Auditor checks what must hold for every answer, and a Checker what must hold for 95% of intervals.
package audit

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/lab/workload"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Promise names a section of docs/guarantees.md.
type Promise string

// The promises.
const (
	ValidBounds Promise = "valid bounds"
	CountedOnce Promise = "counted once"
	Durable     Promise = "durable"
	FixedRate   Promise = "fixed rate"
	NeverShort  Promise = "never silently short"
	Alerts      Promise = "alerts"
	Recovery    Promise = "recovery"
)

// Auditor checks the coverage and the total of answers. It is not safe for concurrent use.
type Auditor struct {
	// ListRegions returns the regions that an edge may have in an epoch, where "" stands for not
	// being enrolled. The default is the workload's region.
	ListRegions func(edgeIndex int, epoch traffic.Epoch) []string
	// EdgeIndexes is by name.
	EdgeIndexes map[string]int

	workload     *workload.Workload
	firstEpoch   traffic.Epoch
	addViolation func(broken Promise, format string, arguments ...any)
	totals       map[traffic.Epoch][]workload.Count
}

// NewAuditor returns an Auditor that reports to addViolation. firstEpoch is the workload's epoch 0.
func NewAuditor(w *workload.Workload, firstEpoch traffic.Epoch, addViolation func(broken Promise, format string, arguments ...any)) *Auditor {
	regions := make([]string, len(w.Edges))
	for index, edge := range w.Edges {
		regions[index] = edge.Region
	}
	return &Auditor{
		ListRegions: func(edgeIndex int, _ traffic.Epoch) []string { return regions[edgeIndex : edgeIndex+1] },
		EdgeIndexes: w.IndexEdgeNames(),
		workload:    w, firstEpoch: firstEpoch, addViolation: addViolation, totals: map[traffic.Epoch][]workload.Count{},
	}
}

// LoadTotals returns each edge's true count. The caller may subtract what an edge is known to have lost.
func (a *Auditor) LoadTotals(epoch traffic.Epoch) []workload.Count {
	if a.totals[epoch] == nil {
		a.totals[epoch] = a.workload.ListTotals(int(epoch - a.firstEpoch))
	}
	return a.totals[epoch]
}

// VisitScope calls visit for each epoch from first to last in which an edge may be in the request's scope.
func (a *Auditor) VisitScope(request query.Request, edgeIndex int, first, last traffic.Epoch, visit func(epoch traffic.Epoch, isCertain bool)) {
	if request.Edge != "" && request.Edge != a.workload.Edges[edgeIndex].Name {
		return
	}
	isInside := func(region string) bool { return region != "" && cmp.Or(request.Region, region) == region }
	for epoch := first; epoch <= last; epoch++ {
		if regions := a.ListRegions(edgeIndex, epoch); slices.ContainsFunc(regions, isInside) {
			visit(epoch, !slices.ContainsFunc(regions, func(region string) bool { return !isInside(region) }))
		}
	}
}

// Claim is what an answer states about the workload's edges.
type Claim struct {
	Request query.Request
	Answer  *query.Answer
	// CoveredIndexes lists the edges that are counted in each of their epochs.
	CoveredIndexes []int
	// Subject names the answer in violations.
	Subject any
}

// CheckAnswer checks that each edge of the scope is either covered or named as missing, that no other
// edge is covered, and that the total is that of the covered edges. It reports whether the coverage is valid.
func (a *Auditor) CheckAnswer(claim Claim) bool {
	answer, coverage := claim.Answer, &claim.Answer.Coverage
	isIncomplete := len(coverage.Missing)+len(coverage.Degraded)+len(coverage.UnmappedCustomers) > 0 || coverage.IsRosterUnconfirmed || answer.Uncovered.HasExpired()
	if isIncomplete && !answer.Partial {
		a.addViolation(NeverShort, "%s has %d missing and %d degraded edges, but is not partial", claim.Subject, len(coverage.Missing), len(coverage.Degraded))
	}
	if !a.checkCoverage(claim) {
		return false
	}
	if answer.Partial && !isIncomplete {
		a.addViolation(NeverShort, "%s is partial, and names no cause", claim.Subject)
	}
	lowest, highest, _ := a.SumCovered(claim, func(edgeIndex int, epoch traffic.Epoch) (float64, bool) {
		return float64(a.LoadTotals(epoch)[edgeIndex].In(answer.Measure)), true
	})
	if answer.Total < lowest {
		a.addViolation(NeverShort, "%s has a total of %.0f %s, but its covered edges had %.0f", claim.Subject, answer.Total, answer.Measure, lowest)
	} else if answer.Total > highest {
		a.addViolation(CountedOnce, "%s has a total of %.0f %s, but its covered edges had %.0f", claim.Subject, answer.Total, answer.Measure, highest)
	}
	return true
}

func (a *Auditor) checkCoverage(claim Claim) bool {
	answer, coverage := claim.Answer, &claim.Answer.Coverage
	mentionCounts := make([]int, len(a.workload.Edges))
	for _, index := range claim.CoveredIndexes {
		mentionCounts[index]++
	}
	// An edge from outside the workload has no traffic, and is missing in each of its epochs.
	var missingEpochCount, foreignEpochCount int
	for _, gap := range coverage.Missing {
		missingEpochCount += max(1, gap.EpochCount)
		if index, exists := a.EdgeIndexes[gap.Edge]; !exists {
			foreignEpochCount += max(1, gap.EpochCount)
		} else {
			mentionCounts[index]++
		}
	}
	lowest, highest := foreignEpochCount, foreignEpochCount
	for index, mentionCount := range mentionCounts {
		var certainCount, possibleCount int
		a.VisitScope(claim.Request, index, traffic.EpochAt(answer.Start), answer.Epoch, func(_ traffic.Epoch, isCertain bool) {
			if possibleCount++; isCertain {
				certainCount++
			}
		})
		if mentionCount < min(certainCount, 1) || mentionCount > min(possibleCount, 1) {
			a.addViolation(NeverShort, "%s covers or names edge %s %d times, which is in its scope for %d to %d epochs",
				claim.Subject, a.workload.Edges[index].Name, mentionCount, certainCount, possibleCount)
			return false
		}
		lowest += max(certainCount, mentionCount)
		highest += possibleCount * mentionCount
	}
	switch epochCount := coverage.ExpectedEdgeEpochCount; {
	case coverage.CoveredCount != len(claim.CoveredIndexes) || coverage.ExpectedCount != coverage.CoveredCount+len(coverage.Missing):
		a.addViolation(NeverShort, "%s covers %d of %d edges, but %d of the workload's are not named as missing, and %d are",
			claim.Subject, coverage.CoveredCount, coverage.ExpectedCount, len(claim.CoveredIndexes), len(coverage.Missing))
	case epochCount < lowest || epochCount > highest || coverage.CoveredEdgeEpochCount != epochCount-missingEpochCount:
		a.addViolation(NeverShort, "%s covers %d of %d edge-epochs, but its scope has %d to %d, and it names %d as missing",
			claim.Subject, coverage.CoveredEdgeEpochCount, epochCount, lowest, highest, missingEpochCount)
	default:
		return true
	}
	return false
}

// SumCovered bounds the sum of a value over the edge-epochs that an answer counts. A range does not say which
// epochs of a missing edge those are, so the bounds take the smallest and the largest choice among the epochs
// that readValue calls countable. isPossible is false if an edge has too few of those.
func (a *Auditor) SumCovered(claim Claim, readValue func(edgeIndex int, epoch traffic.Epoch) (value float64, isCountable bool)) (lowest, highest float64, isPossible bool) {
	missingEpochCounts := make(map[int]int, len(claim.CoveredIndexes))
	for _, index := range claim.CoveredIndexes {
		missingEpochCounts[index] = 0
	}
	for _, gap := range claim.Answer.Coverage.Missing {
		if index, exists := a.EdgeIndexes[gap.Edge]; exists {
			missingEpochCounts[index] += max(1, gap.EpochCount)
		}
	}
	isPossible = true
	var values []float64
	for index, missingEpochCount := range missingEpochCounts {
		values = values[:0]
		var certainCount, possibleCount int
		a.VisitScope(claim.Request, index, traffic.EpochAt(claim.Answer.Start), claim.Answer.Epoch, func(epoch traffic.Epoch, isCertain bool) {
			if possibleCount++; isCertain {
				certainCount++
			}
			if value, isCountable := readValue(index, epoch); isCountable {
				values = append(values, value)
			}
		})
		minCount := max(1, certainCount) - missingEpochCount
		isPossible = isPossible && minCount <= len(values)
		low, high := SumExtremes(values, minCount, possibleCount-missingEpochCount)
		lowest += low
		highest += high
	}
	return lowest, highest, isPossible
}

// SumExtremes sorts values, and returns the sums of the minCount smallest and of the maxCount largest.
func SumExtremes(values []float64, minCount, maxCount int) (lowest, highest float64) {
	slices.Sort(values)
	for rank, value := range values {
		if rank < minCount {
			lowest += value
		}
		if rank >= len(values)-maxCount {
			highest += value
		}
	}
	return lowest, highest
}
