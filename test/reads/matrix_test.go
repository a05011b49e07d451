package reads

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/stepexport"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listCells returns every field and attribute under every filter, and every pair of them, as the parameters of a read.
func listCells(t *testing.T) (cells []url.Values) {
	parts := slices.Clone(attributes)
	filters := []string{"", "region=ams", "region=fra,sin", "edge=fra-1", "label=continent=europe", "label=role=cache,none", "label=provider=lumen"}
	for _, field := range traffic.Fields() {
		column, exists := columns[field.Name]
		if !exists {
			t.Fatalf("columns lacks the field %s", field.Name)
		}
		parts = append(parts, field.Name)
		for _, text := range slices.Sorted(maps.Keys(column.filters)) {
			filters = append(filters, field.Name+"="+text)
		}
	}
	addCell := func(dimension, filter string) {
		cell := must(url.ParseQuery(filter))
		cell.Set("dimension", dimension)
		cells = append(cells, cell)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for index, part := range parts {
		for _, filter := range filters {
			addCell(part, filter)
		}
		addCell(part, "layer=routers")
		for _, other := range parts[:index] {
			addCell(part+traffic.FieldSeparator+other, "")
			addCell(other+traffic.FieldSeparator+part, filters[random.IntN(len(filters))])
		}
		// Two filters reach the choice of a total's key among them.
		for range 6 {
			if first, second := filters[1+random.IntN(len(filters)-1)], filters[7+random.IntN(len(filters)-7)]; first[:5] != second[:5] {
				addCell(part, first+"&"+second)
			}
		}
	}
	return cells
}

// sample is the counts that a reply states for one period.
type sample struct {
	start, end time.Time
	results    []query.Result
	// isRanking is set if results must have every key with traffic.
	isRanking, isPartial bool
	// truth, unless nil, replaces sumTruth.
	truth func() map[string]float64
}

// endpoints convert each kind of reply. parameters has the keys, unless the endpoint ranks.
var endpoints = []struct {
	name              string
	ranks, needsRange bool
	read              func(*testing.T, *client.Client, url.Values) ([]sample, error)
}{
	{"top", true, false, readAnswer},
	{"count", false, false, readAnswer},
	{"split", false, false, func(t *testing.T, reader *client.Client, parameters url.Values) (samples []sample, _ error) {
		answer, err := reader.QueryParameters(t.Context(), addParameters(parameters, "expand=regions"))
		for index := 0; err == nil && index < len(answer.Regions); index++ {
			region := answer.Regions[index]
			samples = append(samples, sample{results: region.Results, isPartial: region.Partial, truth: func() map[string]float64 {
				return sumTruth(addParameters(parameters, "region="+region.Region), answer.Start, answer.End)
			}})
		}
		return samples, err
	}},
	{"series", false, true, func(t *testing.T, reader *client.Client, parameters url.Values) (samples []sample, _ error) {
		series, err := reader.Series(t.Context(), addParameters(parameters, "step=1m"))
		for _, point := range series.Points {
			if point.Results == nil {
				point.Results = []query.Result{{Key: series.Key, Lower: point.Lower, Upper: point.Upper, IsUnknown: point.IsUnknown}}
			}
			samples = append(samples, sample{start: point.Start, end: point.End, results: point.Results, isPartial: series.Partial})
		}
		return samples, err
	}},
	{"changes", false, false, func(t *testing.T, reader *client.Client, parameters url.Values) ([]sample, error) {
		changes, err := reader.FindChanges(t.Context(), parameters)
		if err != nil {
			return nil, err
		}
		period := sample{start: changes.Period.Start, end: changes.Period.End, isPartial: changes.Partial}
		for _, change := range changes.Results {
			period.results = append(period.results, query.Result{Key: change.Key, Lower: change.Period.Lower, Upper: change.Period.Upper, IsUnknown: change.IsUnknown})
		}
		return []sample{period}, nil
	}},
	{"percentile", false, true, func(t *testing.T, reader *client.Client, parameters url.Values) ([]sample, error) {
		parameters.Del("pull") // It has no such parameter.
		answer, err := reader.ComputePercentiles(t.Context(), parameters)
		if err != nil {
			return nil, err
		}
		// The period is one step.
		step := sample{start: answer.Start, end: answer.End, isPartial: answer.Partial}
		for _, result := range answer.Results {
			step.results = append(step.results, query.Result{Key: result.Key, Lower: result.Lower, Upper: result.Upper})
		}
		return []sample{step}, nil
	}},
	{"export", true, true, readSteps},
	{"export of keys", false, true, readSteps},
}

func readAnswer(t *testing.T, reader *client.Client, parameters url.Values) ([]sample, error) {
	answer, err := reader.QueryParameters(t.Context(), parameters)
	if err != nil {
		return nil, err
	}
	return []sample{{start: answer.Start, end: answer.End, results: answer.Results, isRanking: !parameters.Has("key"), isPartial: answer.Partial}}, nil
}

func readSteps(t *testing.T, reader *client.Client, parameters url.Values) (samples []sample, _ error) {
	err := reader.ExportSteps(t.Context(), addParameters(parameters, "step=3m"), nil, func(step *stepexport.Step, _ []byte) error {
		samples = append(samples, sample{start: step.Start, end: step.End, results: step.Results, isRanking: !parameters.Has("key"), isPartial: step.Partial})
		return nil
	})
	return samples, err
}

func addParameters(parameters url.Values, text string) url.Values {
	added := maps.Clone(parameters)
	maps.Copy(added, must(url.ParseQuery(text)))
	return added
}

// statedLimits are the refusals that a valid cell may get. Each is a documented limit.
var statedLimits = []string{
	"a split by region", "cannot be split by region", "cannot group by interfaces", "a series cannot combine", "a token for one customer cannot use",
	"no edge or interface has",
}

// checkCell returns what is wrong with the reply of the endpoint at index. isRefused is set for a stated limit.
func (f *fleet) checkCell(reader *client.Client, index int, parameters, truthParameters url.Values) (isRefused bool, _ error) {
	endpoint := endpoints[index]
	keys := slices.Sorted(maps.Keys(sumTruth(truthParameters, traffic.Epoch(0).Start(), traffic.Epoch(1).Start())))
	if !endpoint.ranks {
		if parameters = maps.Clone(parameters); len(keys) == 0 {
			return true, nil
		}
		parameters["key"] = keys
	}
	samples, err := retryPull(func() ([]sample, error) { return endpoint.read(f.t, reader, parameters) })
	// One shard's limit on pulls makes an answer partial. Its whole burst is back after 20 s.
	if err == nil && slices.ContainsFunc(samples, func(s sample) bool { return s.isPartial }) {
		time.Sleep(20 * time.Second)
		samples, err = endpoint.read(f.t, reader, parameters)
	}
	if err != nil {
		isLimit := slices.ContainsFunc(statedLimits, func(limit string) bool { return strings.Contains(err.Error(), limit) })
		if isLimit && (len(keys) == 0 || !strings.Contains(err.Error(), "no edge or interface has")) {
			return true, nil
		}
		return false, err
	}
	if len(samples) == 0 {
		return false, errors.New("the reply has no period")
	}
	for _, s := range samples {
		expected := sumTruth(truthParameters, s.start, s.end)
		if s.truth != nil {
			expected = s.truth()
		}
		// The ranking of customers is the count of a token's own.
		if len(keys) == 0 {
			s.results = slices.DeleteFunc(s.results, func(result query.Result) bool { return result.Key == "acme" && result.Estimate == 0 })
		}
		expectedCount := len(keys)
		if s.isRanking {
			expectedCount = len(expected)
		}
		if s.isPartial || len(s.results) != expectedCount {
			return false, fmt.Errorf("the reply has %v, and partial is %t; expected %v", s.results, s.isPartial, expected)
		}
		for _, result := range s.results {
			if count := expected[result.Key]; !slices.Contains(keys, result.Key) || count < result.Lower || count > result.Upper || count > 0 && result.Lower < count/2 {
				return false, fmt.Errorf("a result is %+v, expected %v", result, expected)
			}
		}
	}
	return false, nil
}

// regressionCells have ended a coordinator, or counted 0.
var regressionCells = []string{"dimension=ttl&src_country=DE", "dimension=region&src_asn=64496-64497"}

// The quick tier reads each other cell at three of the combinations of a time and an endpoint, and the slow tier at all.
func TestEveryReadIsRightOrAStatedLimit(t *testing.T) {
	t.Parallel()
	testcluster.Run(t, func(t *testing.T) {
		f := startFleet(t, 18*time.Minute)
		customerClient, random := f.createCustomerClient(), rand.New(rand.NewPCG(2, 0))
		readCount, refusedCount := 0, 0
		for _, cell := range listCells(t) {
			// Both this step and the one before it are within the reach of a pull and of the sample rows.
			end := time.Now().Add(90 * time.Second).Truncate(5 * time.Minute)
			time.Sleep(time.Until(end.Add(30 * time.Second)))
			period := formatPeriod(end.Add(-5*time.Minute), end)
			times := []string{"", "pull=true", period, period + "&source=rows", period + "&pull=true"}
			combinations := random.Perm(len(times) * len(endpoints))
			combinations = slices.DeleteFunc(combinations, func(c int) bool { return c%len(times) < 2 && endpoints[c/len(times)].needsRange })
			if !testkit.IsSlowTier() && !slices.Contains(regressionCells, cell.Encode()) {
				combinations = combinations[:3]
			}
			for _, combination := range combinations {
				index := combination / len(times)
				parameters := addParameters(cell, times[combination%len(times)]+"&measure="+[]string{"packets", "bytes"}[random.IntN(2)])
				reader, truthParameters, role := f.Shards[random.IntN(len(f.Shards))][0].Client, parameters, "admin"
				if random.IntN(5) == 0 && !parameters.Has("customer") {
					reader, truthParameters, role = customerClient, addParameters(parameters, "customer=acme"), "customer"
				}
				isRefused, err := f.checkCell(reader, index, parameters, truthParameters)
				if readCount++; isRefused {
					refusedCount++
				} else if err != nil {
					t.Errorf("%s of %s as %s: %v", endpoints[index].name, must(url.QueryUnescape(parameters.Encode())), role, err)
				}
			}
		}
		if t.Logf("%d of %d reads were refused", refusedCount, readCount); refusedCount > readCount/3 {
			t.Error("over a third of the reads were refused")
		}
	})
}
