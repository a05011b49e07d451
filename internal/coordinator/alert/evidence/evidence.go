// Package evidence describes the traffic behind alerts, from one draw of the edges' samples.
package evidence

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// MaxSubjectCount limits one call of Collect.
	MaxSubjectCount = 24
	// samplesPerCall is the number of samples that cost a coordinator as much as one request to an edge.
	samplesPerCall = 20
)

// Evidence describes the traffic of an alert's key in one epoch, or in a window that begins in it.
type Evidence struct {
	Epoch traffic.Epoch `json:"epoch"`
	Start time.Time     `json:"start,omitzero"`
	End   time.Time     `json:"end,omitzero"`
	// CoveredCount of the scope's ExpectedCount edges are counted. Missing names the first few of the others.
	ExpectedCount int            `json:"expected_count,omitempty"`
	CoveredCount  int            `json:"covered_count,omitempty"`
	Missing       []coverage.Gap `json:"missing,omitempty"`
	Tables        []Table        `json:"tables"`
	// Signature is nil in evidence that an earlier release has collected.
	Signature *signature.Signature `json:"signature,omitempty"`
	// Revision is how often a firing's final evidence has been replaced or renewed.
	Revision uint64 `json:"revision,omitempty"`
}

// IsEpoch reports whether e, which may be nil, describes a whole epoch and not a window.
func (e *Evidence) IsEpoch() bool {
	return e != nil && (e.Signature == nil || e.End.Sub(e.Start) == traffic.EpochDuration)
}

// IsProvisional reports whether e, which may be nil, is of an epoch in which the edges that it lacks may have the whole rise.
func (e *Evidence) IsProvisional() bool {
	return e.IsEpoch() && e.CoveredCount < e.ExpectedCount && (e.HasVerdict(signature.Inconclusive) || e.HasVerdict(signature.NoRise))
}

// HasVerdict reports whether e, which may be nil, has a signature with verdict.
func (e *Evidence) HasVerdict(verdict signature.Verdict) bool {
	return e != nil && e.Signature != nil && e.Signature.Verdict == verdict
}

// HasRule reports whether e, which may be nil, has a signature with a rule, proved or not.
func (e *Evidence) HasRule() bool { return e != nil && e.Signature != nil && e.Signature.HasRule() }

// Table holds the largest values of one field, by descending rate.
type Table struct {
	Field   string `json:"field"`
	Rows    []Row  `json:"rows"`
	Partial bool   `json:"partial"`
	// Error is why the table has no rows.
	Error string `json:"error,omitempty"`
}

// Row has rates in the alert's unit.
type Row struct {
	Key string `json:"key"`
	// Name is that of an autonomous system.
	Name     string  `json:"name,omitempty"`
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	Upper    float64 `json:"upper"`
	// Baseline is the estimate in the signature's baseline epoch.
	Baseline *float64 `json:"baseline,omitempty"`
}

// Subject is the traffic of one alert.
type Subject struct {
	// Fields has the alert's key and its rule's filters.
	Fields  map[traffic.Dimension]string
	Measure traffic.Measure
	Period  draw.Period
	// FirstEpoch is the epoch in which the alert began.
	FirstEpoch traffic.Epoch
	// IsPartial is set if the alert's own answer was partial.
	IsPartial bool
	// Previous, unless nil, is the evidence of an earlier period. Its rule is renewed while it still describes the flood.
	Previous *Evidence
	// HarmfulVectors has those of the alert's earlier outcomes.
	HarmfulVectors []string
}

// Outcome is the evidence of a Subject, and the rate that the edges have counted for it.
type Outcome struct {
	*Evidence
	Rate float64
	// HarmfulVectors are those of a rule that has failed its verification by the packets that it matches.
	HarmfulVectors []string
}

// Collector is not safe for concurrent use.
type Collector struct {
	// Draw answers query from the edges that scope has in the epoch of the first selection, and returns their number.
	Draw          func(ctx context.Context, scope aggregate.Scope, query draw.Query) (_ draw.Reply, expectedCount int)
	LoadCustomers func() (*customer.Map, error)
	Databases     geo.Databases
	Random        *rand.Rand
}

// Collect returns an outcome for each of subjects, whose periods have one direction and begin in one epoch. The first
// gets half of the samples, and the only ones from edges that lack draws. A rule has the verdict signature.Attack only
// if it is verified on all edges, whatever scope is. cost is the work, in requests to edges.
func (c *Collector) Collect(ctx context.Context, scope aggregate.Scope, subjects []Subject) (outcomes []Outcome, cost int, _ error) {
	customers, err := c.LoadCustomers()
	if err != nil {
		return nil, 0, err
	}
	listPrefixes := customers.NewPrefixLister()
	var query draw.Query
	plans := make([]*plan, len(subjects))
	for index, subject := range subjects {
		sampleCount := draw.MaxSampleCount / 2
		if index > 0 {
			sampleCount /= len(subjects) - 1
		}
		plans[index] = newPlan(subject, customers, listPrefixes, c.Databases)
		query = plans[index].appendSelections(query, sampleCount)
	}
	results, expectedCount, cost := c.drawSamples(ctx, scope, query)
	var checks []*ruleCheck
	renewals := make([]*Evidence, len(plans))
	for index, p := range plans {
		outcome := p.buildOutcome(query, results, expectedCount, c.Random)
		renewed, missesFlood := p.renewEvidence(outcome.Signature, results[p.currentIndex].Samples)
		if renewals[index] = renewed; renewed != nil && !missesFlood {
			outcome.Evidence = renewed
		} else if outcome.HasVerdict(signature.Attack) {
			checks = append(checks, &ruleCheck{Subject: p.Subject, signature: outcome.Signature})
		}
		outcomes = append(outcomes, outcome)
	}
	cost += c.verifyRules(ctx, checks)
	// A rule whose flood continues is replaced only by one that has passed its verification.
	for index, renewed := range renewals {
		if outcomes[index].HarmfulVectors = outcomes[index].Signature.ListHarmfulVectors(); renewed != nil && !outcomes[index].HasVerdict(signature.Attack) {
			outcomes[index].Evidence = renewed
		}
	}
	return outcomes, cost, ctx.Err()
}

// drawSamples returns the results of query with calibrated weights, the number of edges that were asked, and the cost.
func (c *Collector) drawSamples(ctx context.Context, scope aggregate.Scope, query draw.Query) (_ []draw.Result, expectedCount, cost int) {
	reply, expectedCount := c.Draw(ctx, scope, query)
	cost = reply.CallCount
	for index := range reply.Results {
		cost += len(reply.Results[index].Samples) / samplesPerCall
		reply.Results[index].ThinSamples(query[index].SampleCount, c.Random)
		reply.Results[index].CalibrateWeights()
	}
	return reply.Results, expectedCount, cost
}
