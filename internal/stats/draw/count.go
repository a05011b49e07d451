package draw

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Population is the samples that one edge retains of one Period.
type Population struct {
	// Samples yields each sample with the probability that it had of being retained.
	Samples iter.Seq2[*traffic.Sample, float64]
	// MaxWeight, Unobserved and IsDegraded are as in Result and Sample.
	MaxWeight  float64
	Unobserved traffic.FieldSet
	IsDegraded bool
	// HasCutOffSamples is set if the copy of any packet ended before a field.
	HasCutOffSamples bool
}

// Source calls visit with the population of period, unless the edge does not retain it.
type Source func(period Period, visit func(Population))

// AnswerQuery returns the reply of one edge. It reads each period once.
func AnswerQuery(query Query, source Source, random *rand.Rand) Reply {
	reply := Reply{Results: make([]Result, len(query))}
	for first, selection := range query {
		if slices.ContainsFunc(query[:first], func(other Selection) bool { return other.Period == selection.Period }) {
			continue
		}
		var reservoirs []reservoir
		for index := range query {
			if query[index].Period == selection.Period {
				reservoirs = append(reservoirs, reservoir{Selection: query[index], result: &reply.Results[index]})
			}
		}
		source(selection.Period, func(population Population) { fillReservoirs(reservoirs, population, random) })
	}
	return reply
}

func fillReservoirs(reservoirs []reservoir, population Population, random *rand.Rand) {
	for sample, probability := range population.Samples {
		if population.HasCutOffSamples {
			markCutOffSample(reservoirs, sample)
		}
		// The selections of one rule begin with a condition on the same field, which is then read once.
		var field *traffic.Field
		var value traffic.Value
		for index := range reservoirs {
			r := &reservoirs[index]
			if len(r.Filter) > 0 {
				if field != r.Filter[0].Field {
					field = r.Filter[0].Field
					value = field.Read(sample)
				}
				if !r.Filter[0].Values.Contains(value) || !r.Filter[1:].Matches(sample) {
					continue
				}
			}
			r.addSample(sample, probability, random)
		}
	}
	for index := range reservoirs {
		reservoirs[index].finishResult(population)
	}
}

// markCutOffSample degrades each result that sample may belong to, if that is an IP packet that lacks a field.
func markCutOffSample(reservoirs []reservoir, sample *traffic.Sample) {
	absentFields := sample.ListAbsentFields()
	if absentFields == 0 || sample.DstAddr.Family == 0 {
		return
	}
	for index := range reservoirs {
		if r := &reservoirs[index]; r.Filter.MayMatch(sample, absentFields) {
			r.result.IsDegraded = true
		}
	}
}

// reservoir keeps each sample with probability min(1, weight/quantum), in one pass. The quantum, which is
// the total weight over SampleCount, only grows, so a sample whose priority is below it is never needed.
type reservoir struct {
	Selection
	result     *Result
	candidates []candidate
}

type candidate struct {
	sample traffic.Sample
	// priority is weight over a uniform random number.
	weight, priority float64
}

func (r *reservoir) addSample(sample *traffic.Sample, probability float64, random *rand.Rand) {
	weight, byteWeight := float64(sample.Count)/probability, float64(sample.Bytes)/probability
	r.result.Total.Accumulate(&summary.Counts{
		Packets: interval.Estimate{Value: weight, Variance: weight * (weight - 1)},
		Bytes:   interval.Estimate{Value: byteWeight, Variance: byteWeight * byteWeight * (1 - 1/weight)},
	})
	if r.result.MaxWeight = max(r.result.MaxWeight, weight); r.SampleCount == 0 {
		return
	}
	if priority := weight / (1 - random.Float64()); priority >= r.result.computeQuantum(r.SampleCount) {
		if r.candidates = append(r.candidates, candidate{*sample, weight, priority}); len(r.candidates) > 2*r.SampleCount+8 {
			r.pruneCandidates()
		}
	}
}

func (r *reservoir) pruneCandidates() {
	quantum := r.result.computeQuantum(r.SampleCount)
	r.candidates = slices.DeleteFunc(r.candidates, func(c candidate) bool { return c.priority < quantum })
}

func (r *reservoir) finishResult(population Population) {
	result := r.result
	// An edge on which the key has not risen retains nothing of it, which is no count of zero.
	if r.IsWindow() && result.Total.Packets.Value == 0 {
		return
	}
	r.pruneCandidates()
	quantum := result.computeQuantum(r.SampleCount)
	result.EdgeCount, result.IsDegraded, result.MaxWeight = 1, result.IsDegraded || population.IsDegraded, max(result.MaxWeight, population.MaxWeight, quantum)
	for _, c := range r.candidates {
		sample := Sample{Weight: max(c.weight, quantum), Unobserved: population.Unobserved & Fields, IPLength: c.sample.ComputeIPLength()}
		for _, field := range definitions {
			sample.setValue(field.ID, field.Read(&c.sample))
		}
		result.Samples = append(result.Samples, sample)
	}
}

// computeQuantum returns the weight of each of sampleCount samples, or 0 if there are none.
func (r *Result) computeQuantum(sampleCount int) float64 {
	if sampleCount == 0 {
		return 0
	}
	return r.Total.Packets.Value / float64(sampleCount)
}

// ThinSamples drops samples at random and without bias, until none is lighter than one of sampleCount equal ones.
func (r *Result) ThinSamples(sampleCount int, random *rand.Rand) {
	r.thinToQuantum(r.computeQuantum(sampleCount), random)
}

// CalibrateWeights scales the weights so that they sum to Total, which is from many more samples. Their number
// is random, and would otherwise pass for a rise or fall of all the traffic. It changes nothing if a sample lacks
// a field, since several tables then stand for the same packets.
func (r *Result) CalibrateWeights() {
	var sum float64
	for index := range r.Samples {
		if r.Samples[index].Unobserved != 0 {
			return
		}
		sum += r.Samples[index].Weight
	}
	if sum == 0 || r.Total.Packets.Value == 0 {
		return
	}
	scale := r.Total.Packets.Value / sum
	for index := range r.Samples {
		r.Samples[index].Weight *= scale
	}
	r.MaxWeight *= scale
}

func (r *Result) thinToQuantum(quantum float64, random *rand.Rand) {
	kept := r.Samples[:0]
	for index := range r.Samples {
		if sample := &r.Samples[index]; sample.Weight > quantum*random.Float64() {
			sample.Weight = max(sample.Weight, quantum)
			kept = append(kept, *sample)
		}
	}
	r.Samples, r.MaxWeight = kept, max(r.MaxWeight, quantum)
}
