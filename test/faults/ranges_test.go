//go:build linux

package faults

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/lab/audit"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxRoundingError bounds the difference for each epoch between an estimate from history and the sent ones.
// History rounds each estimate to a sixteenth, and the API to an integer.
const maxRoundingError = 2

// readCountable returns the smallest and largest probe estimate that an edge sent for an epoch. An
// answer can count the epoch only if there is one, and by customer only under a map that has the same customers.
func (c *checker) readCountable(request exchange, edgeIndex int, epoch traffic.Epoch) (lowest, highest float64, isCountable bool) {
	h := &c.loadHistories(epoch)[edgeIndex]
	lowest = math.Inf(1)
	for _, sent := range h.sent {
		if sent.Missing == "" {
			lowest, highest, isCountable = min(lowest, sent.ProbeEstimate), max(highest, sent.ProbeEstimate), true
		}
	}
	lowest, highest = h.widenProbe(lowest, highest)
	return lowest, highest, isCountable && (!request.needsCustomerMap() || c.mayCountCustomers(request, h))
}

// checkRange checks that a range counts only edge-epochs that were sent, and what was sent for them.
func (c *checker) checkRange(sent exchange, claim audit.Claim) {
	answer := sent.answer
	lowestTotal, highestTotal, isPossible := c.SumCovered(claim, func(index int, epoch traffic.Epoch) (float64, bool) {
		_, _, isCountable := c.readCountable(sent, index, epoch)
		return float64(c.LoadTotals(epoch)[index].In(answer.Measure)), isCountable
	})
	if !isPossible {
		c.addViolation(audit.NeverShort, "%s covers an epoch for which an edge sent no countable summary: %+v", sent, answer.Coverage)
		return
	}
	c.checkSum(sent, "total", answer.Total, lowestTotal, highestTotal, 0)
	for _, index := range claim.CoveredIndexes {
		c.VisitScope(sent.request, index, traffic.EpochAt(answer.Start), answer.Epoch, func(epoch traffic.Epoch, isCertain bool) {
			if h := &c.loadHistories(epoch)[index]; isCertain && h.lost.Packets > 0 && !c.isDegraded(answer, index) {
				c.addViolation(audit.NeverShort, "%s does not name an edge as degraded: %s", sent, h)
			}
		})
	}
	if sent.isProbe() && answer.Source != query.SourceRows {
		lowest, _, _ := c.SumCovered(claim, func(index int, epoch traffic.Epoch) (float64, bool) {
			low, _, isCountable := c.readCountable(sent, index, epoch)
			return low, isCountable
		})
		_, highest, _ := c.SumCovered(claim, func(index int, epoch traffic.Epoch) (float64, bool) {
			_, high, isCountable := c.readCountable(sent, index, epoch)
			return high, isCountable
		})
		c.counts["range estimates compared with the sent summaries"]++
		c.checkSum(sent, "estimate", answer.Results[0].Estimate, lowest, highest, maxRoundingError*float64(answer.Epoch+1-traffic.EpochAt(answer.Start)))
	}
}

func (c *checker) checkSum(subject any, name string, actual, lowest, highest, tolerance float64) {
	if actual < lowest-tolerance {
		c.addViolation(audit.NeverShort, "%s has the %s %.0f, and its covered edges sent at least %.1f", subject, name, actual, lowest)
	} else if actual > highest+tolerance {
		c.addViolation(audit.CountedOnce, "%s has the %s %.0f, and its covered edges sent at most %.1f", subject, name, actual, highest)
	}
}

// checkSeries checks each point as a range that gives the number of its covered edge-epochs, and not their names.
func (c *checker) checkSeries(sent exchange) {
	if c.counts["series"]++; sent.series.Direction != sent.request.Direction || sent.series.IsPulled != sent.request.ShouldPull {
		c.addViolation(audit.ValidBounds, "%s has the direction %s, and pulled=%t", sent, sent.series.Direction, sent.series.IsPulled)
	}
	series, isPartial := sent.series, sent.series.Uncovered.HasExpired()
	// describedDuration is the part of the request that has a point or is stated as uncovered.
	var describedDuration time.Duration
	addPeriod := func(start, end time.Time) {
		describedDuration += max(0, min(end.Sub(sent.request.Start), sent.request.End.Sub(sent.request.Start))-max(start.Sub(sent.request.Start), 0))
	}
	for _, period := range series.Uncovered {
		addPeriod(period.Start, period.End)
		if period.Reason == query.PeriodNotEnrolled {
			c.checkEmptyScope(sent, traffic.EpochAt(period.Start), traffic.EpochAt(period.End)-1)
		}
	}
	for _, point := range series.Points {
		addPeriod(point.Start, point.End)
		isPartial = isPartial || point.Partial
		if traffic.EpochAt(point.Start) >= c.firstEpoch {
			c.checkPoint(sent, point)
		}
	}
	if series.Partial != isPartial || describedDuration != sent.request.End.Sub(sent.request.Start) {
		c.addViolation(audit.NeverShort, "%s describes %s, and has partial=%t: %+v", sent, describedDuration, series.Partial, series)
	}
}

func (c *checker) checkPoint(sent exchange, point api.Point) {
	// A point does not say why it is partial, so one that may have had an unconfirmed roster is held to no roster.
	mayBeUnconfirmed := point.Partial && point.EstimatedTrafficShare == 0 && c.mayBeUnconfirmed(sent, traffic.EpochAt(point.Start), traffic.EpochAt(point.End)-1)
	c.selectAnswer(sent, mayBeUnconfirmed)
	var certainCount, possibleCount, lossCount int
	var lows, highs, totals []float64
	mayBeDegraded := false
	var indexes []int
	for index := range c.workload.Edges {
		c.VisitScope(sent.request, index, traffic.EpochAt(point.Start), traffic.EpochAt(point.End)-1, func(epoch traffic.Epoch, isCertain bool) {
			if possibleCount++; isCertain {
				certainCount++
			}
			if low, high, isCountable := c.readCountable(sent, index, epoch); isCountable {
				lows, highs = append(lows, low), append(highs, high)
				totals = append(totals, float64(c.LoadTotals(epoch)[index].In(sent.series.Measure)))
				indexes = append(indexes, index)
			}
			if c.loadHistories(epoch)[index].lost.Packets > 0 {
				lossCount++
			}
			h := &c.loadHistories(epoch)[index]
			mayBeDegraded = mayBeDegraded || h.mayBeInConflict() || sent.needsCustomerMap() && h.mayBeMember && c.mayHaveOtherMap(h)
		})
	}
	c.counts["series points"]++
	subject := fmt.Sprintf("the point %+v of %s", point, sent)
	isShort := point.CoveredCount < point.ExpectedCount || lossCount > possibleCount-point.CoveredCount
	mayBePartial := isShort || lossCount > 0 || mayBeDegraded || mayBeUnconfirmed || sent.series.IsPulled && c.hasLoss(sent)
	// Spare edges raise the expected count, and are never covered.
	isOverExpected := point.ExpectedCount > possibleCount && !c.hasSpareEdges
	if point.ExpectedCount < certainCount || isOverExpected || point.CoveredCount > len(lows) || isShort && !point.Partial || point.Partial && !mayBePartial {
		c.addViolation(audit.NeverShort, "%s: its scope has %d to %d edge-epochs, of which %d were sent and %d had loss", subject, certainCount, possibleCount, len(lows), lossCount)
		return
	}
	if point.Lower < 0 || point.Lower > point.Upper {
		c.addViolation(audit.ValidBounds, "%s has an invalid interval", subject)
	}
	lowestTotal, highestTotal := audit.SumExtremes(totals, point.CoveredCount, point.CoveredCount)
	c.checkSum(subject, "total", point.Total, lowestTotal, highestTotal, 0)
	if sent.series.IsPulled {
		c.counts["pulled series points"]++
		if indexes = slices.Compact(indexes); point.CoveredCount == len(lows) && len(lows) == len(indexes)*int(point.End.Sub(point.Start)/traffic.EpochDuration) {
			result := query.Result{Key: sent.request.Keys[0], Lower: point.Lower, Upper: point.Upper}
			c.pulledResults = append(c.pulledResults, pulledResults{"series", sent, traffic.EpochAt(point.Start), traffic.EpochAt(point.End) - 1, indexes, []query.Result{result}})
		}
	}
	if sent.request.Dimension != traffic.DstPort || sent.series.IsPulled {
		return
	}
	lowest, _ := audit.SumExtremes(lows, point.CoveredCount, 0)
	_, highest := audit.SumExtremes(highs, 0, point.CoveredCount)
	c.checkSum(subject, "estimate", point.Estimate, lowest, highest, maxRoundingError*float64(point.End.Sub(point.Start)/traffic.EpochDuration))
}

// hasLoss reports whether an edge of a range's scope lost packets in it. A pull states one loss for all steps of a series.
func (c *checker) hasLoss(sent exchange) (hasLoss bool) {
	for index := range c.workload.Edges {
		c.VisitScope(sent.request, index, traffic.EpochAt(sent.series.Points[0].Start), traffic.EpochAt(sent.request.End)-1, func(epoch traffic.Epoch, _ bool) {
			hasLoss = hasLoss || c.loadHistories(epoch)[index].lost.Packets > 0
		})
	}
	return hasLoss
}

// checkEmptyScope checks the claim that the scope of a request had no edge from first to last.
func (c *checker) checkEmptyScope(sent exchange, first, last traffic.Epoch) {
	for index := range c.workload.Edges {
		c.VisitScope(sent.request, index, max(first, c.firstEpoch), last, func(epoch traffic.Epoch, isCertain bool) {
			if isCertain {
				c.addViolation(audit.NeverShort, "%s finds no edge (%v), and its scope has edge %d in epoch %d", sent, sent.err, index+1, epoch)
			}
		})
	}
}

// compareHistory returns an error unless the member's range and series of a scope equal the sums of its answers
// for the epochs from first to last. It is for a cluster to which no edge reports.
func (c *harness) compareHistory(m *member, request query.Request, first, last traffic.Epoch) error {
	type gapID struct {
		edge       string
		isDegraded bool
	}
	// sum holds what must be equal in a range and in its epochs.
	type sum struct {
		total                       float64
		isPartial                   bool
		expectedCount, coveredCount int
		gapCounts                   map[gapID]int
	}
	addAnswer := func(s *sum, answer *query.Answer) {
		s.total += answer.Total
		s.isPartial = s.isPartial || answer.Partial
		s.expectedCount += answer.Coverage.ExpectedEdgeEpochCount
		s.coveredCount += answer.Coverage.CoveredEdgeEpochCount
		for index, gap := range slices.Concat(answer.Coverage.Missing, answer.Coverage.Degraded) {
			s.gapCounts[gapID{gap.Edge, index >= len(answer.Coverage.Missing)}] += max(1, gap.EpochCount)
		}
	}
	expected, actual := sum{gapCounts: map[gapID]int{}}, sum{gapCounts: map[gapID]int{}}
	var answers []*query.Answer
	for epoch := first; epoch <= last; epoch++ {
		request.Epoch = new(epoch)
		if sent := c.sendRequest(m, request); sent.err == nil {
			answers = append(answers, sent.answer)
			addAnswer(&expected, sent.answer)
		} else if !errors.Is(sent.err, query.ErrBadRequest) { // checkRefusal checks that the scope was empty
			return fmt.Errorf("%s: %w", sent, sent.err)
		}
	}
	if len(answers) == 0 {
		return nil
	}
	request.Epoch, request.Start, request.End = nil, first.Start(), last.End()
	sent := c.sendRequest(m, request)
	if sent.err != nil {
		return fmt.Errorf("%s: %w", sent, sent.err)
	}
	if addAnswer(&actual, sent.answer); !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("%s has %+v, and its epochs have %+v", sent, actual, expected)
	}
	// A range gives one of an edge's reasons. By customer, a mismatch of the shard's map may hide the edge's own.
	for _, gap := range sent.answer.Coverage.Missing {
		hasReason := func(answer *query.Answer) bool {
			return slices.Contains(answer.Coverage.Missing, query.Gap{Edge: gap.Edge, Reason: gap.Reason})
		}
		isHiding := request.Dimension.HasCustomer() && gap.Reason == traffic.ReasonConfigurationMismatch && len(c.record.mapChanges) > 0
		if !isHiding && !slices.ContainsFunc(answers, hasReason) {
			return fmt.Errorf("%s has the gap %+v, and none of its epochs has", sent, gap)
		}
	}
	if sent = c.sendSeriesRequest(m, request, traffic.EpochDuration); sent.err != nil || len(sent.series.Points) != len(answers) {
		return fmt.Errorf("%s is %+v, expected %d points: %w", sent, sent.series, len(answers), sent.err)
	}
	for index, answer := range answers {
		if point := sent.series.Points[index]; point.Partial != answer.Partial || point.CoveredCount != answer.Coverage.CoveredCount ||
			point.ExpectedCount != answer.Coverage.ExpectedCount || math.Abs(point.Estimate-answer.Results[0].Estimate) > maxRoundingError {
			return fmt.Errorf("%s has %+v, and epoch %d has %+v with %+v", sent, point, answer.Epoch, answer.Results[0], answer.Coverage)
		}
	}
	return nil
}

// compareHistories runs compareHistory for the fleet at every member, and at one for each region, a customer and egress.
func (c *harness) compareHistories(first, last traffic.Epoch) (err error) {
	requests := slices.Repeat([]query.Request{newProbeRequest(0)}, len(c.members))
	requests = append(requests, query.Request{Dimension: traffic.Customer, Keys: c.workload.Customers[:1]})
	if c.hasPullsAndEgress {
		requests = append(requests, query.Request{Direction: traffic.Egress, Dimension: traffic.DstPort, Keys: requests[0].Keys})
	}
	for _, region := range c.workload.ListRegions() {
		request := newProbeRequest(0)
		request.Region = region
		requests = append(requests, request)
	}
	for index := 0; index < len(requests) && err == nil; index++ {
		err = waitUntil(func() error {
			// The comparison must end before its first epoch expires.
			first = max(first, min(last, c.findRetainedEpoch(time.Now().Add(traffic.EpochDuration))))
			return c.compareHistory(c.members[index%len(c.members)], requests[index], first, last)
		})
	}
	return err
}
