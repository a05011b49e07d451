package evidence

import (
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// baselineAges are the epochs from each baseline to Subject.FirstEpoch, in order of preference. A flood often
// begins in the epoch before its alert, a slow one earlier still, and an edge that has just started has no older epoch.
var baselineAges = [...]traffic.Epoch{2, 13, 1}

func (s Subject) findBaselineEpoch(age traffic.Epoch) traffic.Epoch { return max(s.FirstEpoch-age, 0) }

// plan turns one Subject into selections, and their results into evidence.
type plan struct {
	Subject
	// err is why Fields is invalid.
	err error
	// keyFilter is the part of Fields that edges apply, and derivedFilter the rest.
	keyFilter, derivedFilter traffic.Filter
	// baselineFilter selects all that a rule for the key could hit, and referenceFilter the service that it protects.
	baselineFilter, referenceFilter traffic.Filter
	// destinations are the prefixes of the key's customer, if it has one.
	destinations []traffic.ValueRange
	databases    geo.Databases
	// currentIndex, baselineIndexes and referenceIndexes are positions in the query.
	currentIndex                      int
	baselineIndexes, referenceIndexes []int
}

// splitFilter returns the conditions on fields, and the others.
func splitFilter(filter traffic.Filter, fields ...traffic.Dimension) (selected, others traffic.Filter) {
	for _, condition := range filter {
		if slices.Contains(fields, condition.Field.ID) {
			selected = append(selected, condition)
		} else {
			others = append(others, condition)
		}
	}
	return selected, others
}

func newPlan(subject Subject, customers *customer.Map, listPrefixes customer.PrefixLister, databases geo.Databases) *plan {
	p := &plan{Subject: subject, databases: databases}
	var filter traffic.Filter
	filter, p.err = traffic.ParseFilter(subject.Fields, customers)
	p.derivedFilter, p.keyFilter = splitFilter(filter, traffic.SrcASN, traffic.SrcCountry)
	// A rule tests the IP length, which frames of other lengths can have too. It tests no TTL and no interface.
	_, p.baselineFilter = splitFilter(p.keyFilter, traffic.PacketLength, traffic.TTL, traffic.Interface)
	if p.referenceFilter, _ = splitFilter(filter, traffic.Customer, traffic.DstAddr); p.referenceFilter == nil {
		p.referenceFilter, _ = splitFilter(filter, traffic.DstPort)
	}
	// A rule cannot name a customer, only its addresses, which may have the traffic of others too.
	owners, others := splitFilter(p.baselineFilter, traffic.Customer)
	if owners == nil {
		return p
	}
	prefixes, isShared := listPrefixes(uint32(owners[0].Values.First.Low))
	if addresses, _ := splitFilter(others, traffic.DstAddr); addresses != nil && len(prefixes) > 0 {
		p.destinations = intersectPrefixes(prefixes, addresses[0].Values)
	} else if len(prefixes) > 0 {
		p.destinations = prefixes
		others = append(others, traffic.Condition{Field: traffic.DstAddr.Fields()[0], Values: traffic.ValueRange{First: prefixes[0].First, Last: prefixes[len(prefixes)-1].Last}})
	}
	if isShared {
		// A condition is within one address family.
		p.baselineFilter = slices.DeleteFunc(others, func(c traffic.Condition) bool { return c.Values.First.IsIPv6 != c.Values.Last.IsIPv6 })
	}
	return p
}

// intersectPrefixes returns the parts of prefixes that are in limit. The result is never nil.
func intersectPrefixes(prefixes []traffic.ValueRange, limit traffic.ValueRange) []traffic.ValueRange {
	parts := []traffic.ValueRange{}
	for _, prefix := range prefixes {
		if prefix.Contains(limit.First) && prefix.Contains(limit.Last) {
			parts = append(parts, limit)
		} else if limit.Contains(prefix.First) {
			parts = append(parts, prefix)
		}
	}
	return parts
}

func (p *plan) appendSelections(query draw.Query, sampleCount int) draw.Query {
	addSelection := func(selection draw.Selection) int {
		query = append(query, selection)
		return len(query) - 1
	}
	// Only one of the baselines is searched, so the current period gets the samples of two.
	sampleCount /= len(baselineAges) + 2
	p.currentIndex = addSelection(draw.Selection{Period: p.Period, Filter: p.keyFilter, SampleCount: 2 * sampleCount})
	for _, age := range baselineAges {
		period := draw.NewEpochPeriod(p.Period.Direction, p.findBaselineEpoch(age))
		index := addSelection(draw.Selection{Period: period, Filter: p.baselineFilter, SampleCount: sampleCount, IsBaseline: true})
		if p.baselineIndexes = append(p.baselineIndexes, index); !slices.Equal(p.referenceFilter, p.baselineFilter) {
			index = addSelection(draw.Selection{Period: period, Filter: p.referenceFilter, IsBaseline: true})
		}
		p.referenceIndexes = append(p.referenceIndexes, index)
	}
	return query
}

// readValue returns the value of any field of sample, and whether the sample counts toward that field.
func (p *plan) readValue(sample *draw.Sample, field traffic.Dimension) (traffic.Value, bool) {
	if field != traffic.SrcASN && field != traffic.SrcCountry {
		return sample.Value(field), sample.IsPrimary(field)
	}
	if p.databases[field] == nil {
		return traffic.Value{}, false
	}
	return traffic.Value{Low: p.databases[field].Lookup(sample.Value(traffic.SrcPrefix).Low)}, sample.IsPrimary(traffic.SrcPrefix)
}

// hasKey applies the conditions of the key that the edges may not have applied.
func (p *plan) hasKey(sample *draw.Sample) bool {
	for _, condition := range p.derivedFilter {
		if value, isKnown := p.readValue(sample, condition.Field.ID); !isKnown || !condition.Values.Contains(value) {
			return false
		}
	}
	return !slices.ContainsFunc(p.keyFilter, func(c traffic.Condition) bool {
		return (draw.Fields &^ sample.Unobserved).Contains(c.Field.ID) && !c.Values.Contains(sample.Value(c.Field.ID))
	})
}

func (p *plan) buildOutcome(query draw.Query, results []draw.Result, expectedCount int, random *rand.Rand) Outcome {
	current := &results[p.currentIndex]
	current.Samples = slices.DeleteFunc(current.Samples, func(sample draw.Sample) bool { return p.err != nil || !p.hasKey(&sample) })
	newTraffic := func(index int) signature.Traffic {
		result := &results[index]
		return signature.Traffic{
			Period: query[index].Period, Samples: result.Samples, MaxWeight: result.MaxWeight,
			IsPartial: p.IsPartial || result.IsDegraded || result.EdgeCount < expectedCount,
		}
	}
	input := signature.Input{Direction: p.Period.Direction, Measure: p.Measure, Destinations: p.destinations, Current: newTraffic(p.currentIndex)}
	_, input.Filter = splitFilter(p.keyFilter, traffic.Customer, traffic.TTL, traffic.Interface)
	for position, index := range p.baselineIndexes {
		if results[index].EdgeCount == 0 {
			continue
		}
		reference := &results[p.referenceIndexes[position]]
		baseline := signature.Baseline{
			Traffic: newTraffic(index), Reference: interval.Count{Estimate: reference.Total.Packets},
			AbsenceBit: 1 << (index - p.currentIndex), IsDegraded: results[index].IsDegraded,
			IsAdjacent: baselineAges[position] == 1, IsRecent: baselineAges[position] < slices.Max(baselineAges[:]),
		}
		for index := range baseline.Samples {
			sample := &baseline.Samples[index]
			sample.IsUnpaired = sample.IsUnpaired || !p.hasKey(sample)
		}
		input.Baselines = append(input.Baselines, baseline)
	}
	found := signature.Find(input, random)
	return Outcome{Rate: p.convertToRate(current.Total.Select(p.Measure).Value, p.Period), Evidence: &Evidence{
		Epoch: p.Period.Epoch(), Start: p.Period.Start, End: p.Period.Start.Add(p.Period.Duration),
		ExpectedCount: expectedCount, CoveredCount: current.EdgeCount, Missing: current.Missing,
		Signature: &found, Tables: p.buildTables(input, found.BaselineEpoch, current),
	}}
}
