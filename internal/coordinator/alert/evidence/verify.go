package evidence

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file draws the traffic that a rule would drop: from every edge of the layer, by address, and without the alert's filters.

const (
	// SealDelay is how long after an epoch's end the edges answer for it.
	SealDelay = time.Second
	// One call of Collect has up to maxVerificationDrawCount further draws. Each has verificationSampleCount samples, and
	// each of its selections at most maxSelectionSampleCount.
	maxVerificationDrawCount, verificationSampleCount, maxSelectionSampleCount = 4, draw.MaxSampleCount, 3200
)

// ruleCheck is the verification of one signature.
type ruleCheck struct {
	Subject
	signature    *signature.Signature
	observations []signature.Observation
	// gap, unless empty, is why observations are incomplete.
	gap string
}

// classDraw is the group of selections of one class: a recent epoch, and then its baselines.
type classDraw struct {
	check      *ruleCheck
	class      signature.Class
	firstIndex int
}

// verifyRules calls Verify or SkipVerification on the signature of each of checks, and returns the cost.
func (c *Collector) verifyRules(ctx context.Context, checks []*ruleCheck) (cost int) {
	if len(checks) == 0 {
		return 0
	}
	recent := checks[0].Period
	if recent.IsWindow() {
		recent = draw.NewEpochPeriod(recent.Direction, traffic.EpochAt(recent.Start.Add(-SealDelay))-1)
	}
	queries, groups := []draw.Query{nil}, [][]classDraw{nil}
	for _, check := range checks {
		for _, class := range check.signature.ListClasses() {
			selections := check.listSelections(class, recent)
			if len(queries[len(queries)-1])+len(selections) > draw.MaxSelectionCount {
				if len(queries) == maxVerificationDrawCount {
					check.gap = "too many rules were waiting to be measured on all edges"
					break
				}
				queries, groups = append(queries, nil), append(groups, nil)
			}
			last := len(queries) - 1
			groups[last], queries[last] = append(groups[last], classDraw{check, class, len(queries[last])}), append(queries[last], selections...)
		}
	}
	for position, query := range queries {
		for index := range query {
			query[index].SampleCount = min(verificationSampleCount/len(query), maxSelectionSampleCount)
		}
		results, expectedCount, drawCost := c.drawSamples(ctx, aggregate.Scope{}, query)
		cost += drawCost
		for _, group := range groups[position] {
			group.check.addObservation(group.class, results[group.firstIndex:], expectedCount)
		}
	}
	for _, check := range checks {
		if check.gap != "" {
			check.signature.SkipVerification(check.gap)
		} else {
			check.signature.Verify(check.observations, check.Period.Start.Add(check.Period.Duration), check.HarmfulVectors)
		}
	}
	return cost
}

func (r *ruleCheck) listSelections(class signature.Class, recent draw.Period) draw.Query {
	selections := draw.Query{{Period: recent, Filter: class.Filter}}
	for _, filter := range slices.Concat([]traffic.Filter{class.Filter}, class.TermFilters) {
		selections = append(selections, draw.Selection{Period: draw.NewEpochPeriod(recent.Direction, r.signature.BaselineEpoch), Filter: filter, IsBaseline: true, MayReadRows: true})
	}
	if !class.IsHandshake() {
		return selections
	}
	other := r.findBaselineEpoch(slices.Max(baselineAges[:]))
	if other == r.signature.BaselineEpoch {
		other = r.findBaselineEpoch(baselineAges[0])
	}
	return append(selections, draw.Selection{Period: draw.NewEpochPeriod(recent.Direction, other), Filter: class.Filter, IsBaseline: true, MayReadRows: true})
}

// addObservation reads the results of listSelections. An edge that lacks the baseline, as after its start, counts with its
// recent packets. One that lacks those too, such as a stopped one, counts with its last sample rows.
func (r *ruleCheck) addObservation(class signature.Class, results []draw.Result, expectedCount int) {
	const baselineBit = 1 << 1
	recent, earlier := &results[0], &results[1]
	if absentCount := expectedCount - max(recent.EdgeCount, earlier.EdgeCount+earlier.SubstitutedCount); absentCount > 0 {
		r.gap = fmt.Sprintf("%d of %d edges gave no samples, have no sample rows of the last two days, and may carry a service that it matches", absentCount, expectedCount)
		if len(earlier.Missing) > 0 {
			r.gap += fmt.Sprintf(" (%s: %s)", earlier.Missing[0].Edge, earlier.Missing[0].Reason)
		}
		return
	}
	newTraffic := func(result *draw.Result) signature.Traffic {
		return signature.Traffic{Samples: result.Samples, MaxWeight: max(result.MaxWeight, result.MaxRowWeight)}
	}
	isCoarse := func(result draw.Result) bool { return result.MaxRowWeight > result.MaxWeight }
	observation := signature.Observation{Class: class, Earlier: newTraffic(earlier), Recent: newTraffic(recent)}
	observation.Recent.Samples = slices.DeleteFunc(recent.Samples, func(sample draw.Sample) bool { return sample.AbsenceMask&baselineBit == 0 })
	if class.IsHandshake() {
		observation.Other, observation.IsCoarse = newTraffic(&results[2]), isCoarse(*earlier)
	}
	for index := range class.TermFilters {
		observation.Matches = append(observation.Matches, newTraffic(&results[2+index]))
		observation.IsCoarse = observation.IsCoarse || isCoarse(results[2+index])
	}
	r.observations = append(r.observations, observation)
}

// renewEvidence returns a copy of Previous whose rule is flooded in the subject's period, or nil. found is the signature of that
// period, and missesFlood is as in Signature.Renew.
func (p *plan) renewEvidence(found *signature.Signature, current []draw.Sample) (_ *Evidence, missesFlood bool) {
	if !p.Previous.HasVerdict(signature.Attack) {
		return nil, false
	}
	renewed := *p.Previous
	if renewed.Signature, missesFlood = renewed.Signature.Renew(signature.Traffic{Period: p.Period, Samples: current}, p.Measure, found); renewed.Signature == nil {
		return nil, missesFlood
	}
	return &renewed, missesFlood
}
