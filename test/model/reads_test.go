package model

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/api/report"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	minuteEpochCount = 6
	// percentileStep is five minutes, in epochs.
	percentileStep = 30
)

// read is one request, for the epochs from first to last.
type read struct {
	selection
	kind        *readKind
	first, last traffic.Epoch
	keys        []string
	parameters  url.Values
}

// readKind describes an endpoint.
type readKind struct {
	name string
	// prepare adapts a read of a random range, and reports whether the endpoint has its scope.
	prepare func(r *read, random *rand.Rand) bool
	send    func(context.Context, *client.Client, url.Values) (any, error)
	check   func(m *model, r *read, reply any) error
}

func newReadKind[Reply any](name string, prepare func(*read, *rand.Rand) bool,
	send func(*client.Client, context.Context, url.Values) (Reply, error), check func(*model, *read, Reply) error,
) *readKind {
	return &readKind{
		name:    name,
		prepare: prepare,
		send: func(ctx context.Context, c *client.Client, values url.Values) (any, error) {
			return send(c, ctx, values)
		},
		check: func(m *model, r *read, reply any) error { return check(m, r, reply.(Reply)) },
	}
}

var readKinds = []*readKind{
	newReadKind("epoch", prepareEpoch, (*client.Client).QueryParameters, (*model).checkQuery),
	newReadKind("range", func(*read, *rand.Rand) bool { return true }, (*client.Client).QueryParameters, (*model).checkQuery),
	newReadKind("pull", preparePull, (*client.Client).QueryParameters, (*model).checkQuery),
	newReadKind("rows", prepareRows, (*client.Client).QueryParameters, (*model).checkQuery),
	newReadKind("row series", prepareRowSeries, (*client.Client).Series, (*model).checkSeries),
	newReadKind("series", prepareSeries, (*client.Client).Series, (*model).checkSeries),
	newReadKind("changes", prepareChanges, (*client.Client).FindChanges, (*model).checkChanges),
	newReadKind("export", prepareExport, (*client.Client).ExportCounts, (*model).checkExport),
	newReadKind("percentile", preparePercentile, (*client.Client).ComputePercentiles, (*model).checkPercentiles),
	newReadKind("status", prepareStatus, func(c *client.Client, ctx context.Context, _ url.Values) (api.Status, error) { return c.Status(ctx) }, (*model).checkStatus),
}

var keysByDimension = map[traffic.Dimension][]string{
	// The prefixes overlap, and are out of order.
	traffic.SrcPrefix: {"10.1.0.0/24", "10.0.0.0/8", "10.0.0.0/24"},
	traffic.Customer:  append([]string{"none"}, customerNames...),
	traffic.DstPort:   {"443", "53", "22"},
	traffic.SrcPort:   {"1900", "123"},
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// newRead draws the dimension, keys and time of a read, or returns nil if kind lacks the scope.
func newRead(kind *readKind, s selection, random *rand.Rand) *read {
	r := &read{selection: s, kind: kind, parameters: url.Values{}}
	r.lifetime = time.Hour
	r.dimension = pick(random, traffic.SrcPrefix, traffic.Customer, traffic.Customer, traffic.DstPort)
	r.measure = pick(random, traffic.Packets, traffic.Bytes)
	r.last = traffic.EpochAt(time.Now()) - 1 - pick[traffic.Epoch](random, 0, 0, 0, 1, 2, 4, 8, 20)
	r.first = r.last - pick[traffic.Epoch](random, 0, 1, 3, 8, 15, 40, 120)
	if s.edge != "" {
		r.lifetime = retention
	}
	if !kind.prepare(r, random) {
		return nil
	}
	if r.parameters.Has("key") || kind.name == "export" || kind.name == "percentile" || kind.name == "status" {
		r.keys = r.parameters["key"]
	} else if random.IntN(3) > 0 {
		r.keys = keysByDimension[r.dimension]
	}
	return r
}

func (r *read) encodeParameters() url.Values {
	request := query.Request{Direction: r.direction, Dimension: r.dimension, Measure: r.measure, Region: r.region, Edge: r.edge, Keys: r.keys, ShouldPull: r.isPulled, ShouldReadRows: r.isFromRows}
	if !r.parameters.Has("epoch") {
		request.Start, request.End = r.first.Start().UTC(), r.last.End().UTC()
	}
	request.ExpandEdges = slices.Contains([]string{"epoch", "range", "pull", "rows"}, r.kind.name)
	parameters := api.EncodeRequest(request)
	maps.Copy(parameters, r.parameters)
	if r.kind.name == "export" || r.kind.name == "percentile" {
		parameters.Del("dimension")
	}
	return parameters
}

func prepareEpoch(r *read, _ *rand.Rand) bool {
	r.first = r.last
	r.lifetime = retention
	r.parameters.Set("epoch", fmt.Sprint(int64(r.last)))
	return true
}

func preparePull(r *read, random *rand.Rand) bool {
	r.isPulled = true
	r.lifetime = retention
	r.dimension = pick(random, r.dimension, traffic.SrcPort)
	return r.first < r.last || prepareEpoch(r, random)
}

// prepareRows reads the sample rows, which outlast the summaries also for one edge.
func prepareRows(r *read, random *rand.Rand) bool {
	r.isFromRows, r.lifetime = true, time.Hour
	r.dimension = pick(random, r.dimension, traffic.SrcPort)
	age := pick[traffic.Epoch](random, 0, 6, 12)
	r.first, r.last = r.first-age, r.last-age
	if r.first == r.last {
		r.parameters.Set("epoch", fmt.Sprint(int64(r.last)))
	}
	return true
}

func prepareRowSeries(r *read, random *rand.Rand) bool {
	r.parameters.Set("step", pick(random, "10s", "1m"))
	r.first = min(max(r.first, r.last-15), r.last-1)
	return prepareRows(r, random)
}

func prepareSeries(r *read, random *rand.Rand) bool {
	step := pick(random, "10s", "1m")
	r.parameters.Set("step", step)
	if step == "10s" {
		r.first = max(r.first, r.last-8)
		r.lifetime = retention
	}
	return true
}

// prepareChanges compares a period with the one of equal length before it.
func prepareChanges(r *read, random *rand.Rand) bool {
	r.first = max(r.first, r.last-3)
	r.lifetime = retention - 40*time.Second
	return random.IntN(2) == 0 || preparePull(r, random)
}

// prepareExport mostly asks for whole minutes, since history keeps no single epochs beyond the retention.
func prepareExport(r *read, random *rand.Rand) bool {
	r.dimension = traffic.Customer
	if random.IntN(4) > 0 {
		r.first -= r.first % minuteEpochCount
		if end := r.last + 1; hasLeftRetention(end - end%minuteEpochCount) {
			r.last = max(end-end%minuteEpochCount, r.first+minuteEpochCount) - 1
		}
	}
	return r.edge == ""
}

func hasLeftRetention(epoch traffic.Epoch) bool { return time.Since(epoch.Start()) > retention }

// splitsStoredMinute reports whether a range that starts or ends at boundary needs an epoch that history has only in its minute.
func splitsStoredMinute(boundary traffic.Epoch) bool {
	return boundary%minuteEpochCount != 0 && hasLeftRetention(boundary-boundary%minuteEpochCount)
}

func preparePercentile(r *read, random *rand.Rand) bool {
	r.dimension = traffic.Customer
	r.first = r.last - pick[traffic.Epoch](random, 45, 360)
	r.parameters["key"] = customerNames[:random.IntN(2)]
	r.parameters.Set("percentile", pick(random, "50", "95"))
	return r.edge == "" && r.region == ""
}

func prepareStatus(r *read, _ *rand.Rand) bool {
	r.dimension = traffic.DstPort
	r.last = traffic.EpochAt(time.Now()) - 2
	r.first = r.last
	return r.edge == "" && r.region == "" && r.direction == traffic.Ingress
}

func (m *model) checkQuery(r *read, answer *query.Answer) error {
	for _, h := range m.hosts {
		// An edge without egress is covered in that direction without a summary.
		provesSummary := answer.Start.Equal(answer.Epoch.Start()) && r.direction == traffic.Ingress
		if provesSummary && h.isRemoved && !h.mayLackEnd && answer.Epoch > h.lastEpoch && hasID(answer.Coverage.CoveredIDs, h.id) {
			h.isCovered[answer.Epoch] = true
		}
	}
	r.isFromRows = r.isFromRows || answer.Source == query.SourceRows
	counted := query.Periods{{Start: answer.Start, End: answer.End}}
	timeErr := m.checkTime(r.selection, r.first, r.last, counted, answer.Uncovered, answer.Coverage.IsRosterUnconfirmed)
	return cmp.Or(timeErr, m.checkAnswer(r.selection, r.keys, answer))
}

// nameCoveredEdges fills coverage.Covered for an endpoint that gives only IDs.
func (m *model) nameCoveredEdges(coverage *query.Coverage) {
	for _, h := range m.hosts {
		if hasID(coverage.CoveredIDs, h.id) {
			coverage.Covered = append(coverage.Covered, h.Name)
		}
	}
}

func (m *model) checkExport(r *read, answer *query.Answer) error {
	if answer.Start.Before(r.first.Start()) || answer.End.After(r.last.End()) {
		return fmt.Errorf("the export from %s to %s overlaps an adjacent one", answer.Start, answer.End)
	}
	m.nameCoveredEdges(&answer.Coverage)
	return m.checkQuery(r, answer)
}

func (m *model) checkSeries(r *read, series api.Series) error {
	s := r.selection
	s.isPulled, s.isFromRows = series.IsPulled, s.isFromRows || series.Source == query.SourceRows
	var counted query.Periods
	for _, point := range series.Points {
		counted = append(counted, query.Period{Start: point.Start, End: point.End})
		if point.Partial && !series.Partial {
			return errors.New("a complete series has a partial point")
		}
		if s.dimension == traffic.Customer && point.Partial && point.CoveredCount == point.ExpectedCount {
			continue // The cause may be a dropped customer.
		}
		if s.customerMaps = nil; point.IsRosterUnconfirmed {
			s.customerMaps = m.findNamedMaps(series.CustomerMaps)
		}
		if err := m.checkPoint(s, r.keys, point); err != nil {
			return fmt.Errorf("point of epoch %d: %w", traffic.EpochAt(point.Start), err)
		}
	}
	return m.checkTime(s, r.first, r.last, counted, series.Uncovered, series.Partial)
}

func (m *model) checkChanges(r *read, changes *report.Changes) error {
	if changes.Partial != (changes.Period.Partial || changes.Baseline.Partial) {
		return errors.New("partial differs from that of the periods")
	}
	isPredictable := true
	trueDifferences := map[string]float64{}
	// Without keys, one that has not changed is left out.
	var keys []string
	for _, change := range changes.Results {
		keys = append(keys, change.Key)
	}
	for _, side := range []struct {
		name          string
		period        *report.ComparedPeriod
		scale, weight float64
	}{{"period", &changes.Period, 1, 1}, {"baseline", &changes.Baseline, changes.BaselineScale, -changes.BaselineScale}} {
		answer := side.period.ConvertToAnswer()
		answer.Source = side.period.Source
		answer.IsPulled = (r.isPulled || r.edge != "") && answer.Source != query.SourceRows
		m.nameCoveredEdges(&answer.Coverage)
		first, last := traffic.EpochAt(answer.Start), traffic.EpochAt(answer.End)-1
		isPredictable = isPredictable && m.isGapPredictable(r.selection, first, last, &answer.Coverage)
		required := filter(m.listEdgeEpochs(r.selection, first, last, false), isRequired)
		for _, change := range changes.Results {
			count := change.Period
			if side.weight < 0 {
				count = change.Baseline
			}
			estimate := math.Round(count.Estimate / side.scale)
			answer.Results = append(answer.Results, query.Result{Key: change.Key, Estimate: estimate, Lower: estimate, Upper: math.Round(count.Upper / side.scale)})
		}
		for _, key := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys, m.listKeys(r.dimension))))) {
			trueDifferences[key] += side.weight * m.sumKey(r.selection, required, key)
		}
		if side.scale == math.Round(side.scale) && len(keys) > 0 {
			if err := m.checkAnswer(r.selection, keys, answer); err != nil {
				return fmt.Errorf("%s: %w", side.name, err)
			}
		}
	}
	// A ranking can be a pull that misses an edge, and the later counts from rows that have it. The answer then bounds the keys that it omits.
	maxUnlisted := 1.0
	if !r.isFromRows && (changes.Period.Source == query.SourceRows || changes.Baseline.Source == query.SourceRows) {
		maxUnlisted = max(maxUnlisted, changes.MaxOmittedDifference)
	}
	for key, expected := range trueDifferences {
		if len(r.keys) == 0 && !changes.Partial && math.Abs(expected) > maxUnlisted && !slices.Contains(keys, key) {
			return fmt.Errorf("key %q is not listed, and its true difference is %.0f", key, expected)
		}
	}
	for _, change := range changes.Results {
		expected := trueDifferences[change.Key]
		if isPredictable && (change.Trend == report.TrendRose && expected <= 0 || change.Trend == report.TrendFell && expected >= 0) {
			return fmt.Errorf("key %q %s, and its true difference is %.0f", change.Key, change.Trend, expected)
		}
		if !changes.Partial && (math.Abs(change.Estimate-expected) > 1 || math.Abs(expected) > 1 && change.Trend == report.TrendUnclear) {
			return fmt.Errorf("key %q has the difference %.0f (%s), expected %.0f", change.Key, change.Estimate, change.Trend, expected)
		}
	}
	return nil
}

func (m *model) checkPercentiles(r *read, answer *report.Percentiles) error {
	key := cmp.Or(r.keys...)
	var samples []float64
	var all []edgeEpoch
	// A step without traffic is a sample if a host that has ended is still expected in it.
	optionalCount := 0
	if answer.Partial && m.mayBeUnconfirmed(r.selection, r.first-r.first%percentileStep, r.last+percentileStep) {
		r.customerMaps = m.findNamedMaps(answer.CustomerMaps)
	}
	// The answer's own end decides about a step that ended within the last seconds.
	end := max(traffic.EpochAt(answer.End), m.findLastEpoch()+1)
	for first := r.first - r.first%percentileStep; first+percentileStep <= min(r.last+1, end); first += percentileStep {
		edgeEpochs := m.listEdgeEpochs(r.selection, first, first+percentileStep-1, false)
		if required := filter(edgeEpochs, isRequired); len(required) > 0 {
			// The cluster's first step has the mean rate of its epochs.
			epochCount := traffic.Epoch(percentileStep)
			if !slices.ContainsFunc(m.listEdgeEpochs(r.selection, first-percentileStep, first-1, false), isRequired) && len(samples) == 0 {
				epochCount = first + percentileStep - slices.MinFunc(required, func(a, b edgeEpoch) int { return cmp.Compare(a.epoch, b.epoch) }).epoch
			}
			samples = append(samples, m.sumKey(r.selection, required, key)*(float64(percentileStep)/float64(epochCount)))
			all = append(all, edgeEpochs...)
		} else if len(edgeEpochs) > 0 {
			optionalCount++
		} else if first > m.hosts[0].firstEpoch {
			samples = append(samples, 0) // The fleet has had edges, and has none in this step.
		}
	}
	samples = append(samples, make([]float64, min(max(answer.StepCount-len(samples), 0), optionalCount))...)
	if answer.StepCount != len(samples) {
		if answer.Partial && m.mayBeUnconfirmed(r.selection, r.first-r.first%percentileStep, end) {
			return nil
		}
		return fmt.Errorf("%d steps, expected %d", answer.StepCount, len(samples))
	}
	slices.Sort(samples)
	percentile := must(strconv.Atoi(r.parameters.Get("percentile")))
	expected := samples[(len(samples)*percentile+99)/100-1]
	result := answer.Results[0]
	if result.Lower > expected || answer.DoesUpperAllowForGaps && result.Upper < expected || !answer.Partial && result.Estimate != math.Round(expected) {
		return fmt.Errorf("%.0f in [%.0f, %.0f], expected %.0f", result.Estimate, result.Lower, result.Upper, expected)
	}
	// A late map lowers the share of a changed customer, and not that of the total.
	due := filter(all, func(e edgeEpoch) bool { return e.isDue && !m.isReassigned(e, key) })
	// No coordinator can know that a host which is still expected has no traffic, so it weighs as much as its last epoch.
	var ended []edgeEpoch
	for _, e := range all {
		if e.epoch > e.host.lastEpoch && (r.direction == traffic.Ingress || e.host.CountsEgress) {
			e.flows = e.host.listFlows(e.host.lastEpoch, r.direction)
			ended = append(ended, e)
		}
	}
	total := m.sumKey(r.selection, all, "")
	estimatedTotal := total + m.sumKey(r.selection, ended, "")
	// A host that is enrolled under an earlier one's name is expected from that one's end, and weighs as much as its first epoch.
	reusedTotal := 0.0
	for _, e := range all {
		isReused := slices.ContainsFunc(m.hosts[:e.host.Index], func(earlier *host) bool { return earlier.Name == e.host.Name && earlier.lastEpoch < e.epoch })
		if isReused && e.epoch < e.host.firstEpoch && (r.direction == traffic.Ingress || e.host.CountsEgress) {
			e.flows = e.host.listFlows(e.host.firstEpoch, r.direction)
			reusedTotal += m.countKey(r.selection, e, "")
		}
	}
	// No coordinator can know the egress of a host that does not count it. The answer must say so, and takes
	// that host to be as busy as the mean of some others, which is at most the busiest.
	uncounted := filter(all, func(e edgeEpoch) bool { return r.direction == traffic.Egress && !e.host.CountsEgress && !e.isCountable })
	if answer.IsLoadUnknown {
		maxLoad := 0.0
		for _, e := range filter(slices.Concat(all, ended), func(e edgeEpoch) bool { return e.host.CountsEgress }) {
			maxLoad = max(maxLoad, m.sumKey(r.selection, []edgeEpoch{e}, ""))
		}
		estimatedTotal += max(maxLoad*float64(len(uncounted))-m.sumKey(r.selection, uncounted, ""), 0)
	} else if m.isHealthy && slices.ContainsFunc(uncounted, isRequired) {
		return fmt.Errorf("the covered share of %.4f lacks load_unknown, although a host does not count egress", answer.CoveredShare)
	}
	// The share may be half of the due one. That tolerance does not apply to reusedTotal.
	minShare := min(float64(len(due))/float64(2*len(all)), m.sumKey(r.selection, due, "")/max(2*estimatedTotal+(1+maxShareError)*reusedTotal, 2))
	// A host that has joined may have left, before the model is certain of it. Only a shard that lacks a removal still expects that host.
	crashed := filter(ended, func(e edgeEpoch) bool { return e.host.Config.Join == nil && !e.host.isRemoved })
	if maxShare := total / max(total+m.sumKey(r.selection, crashed, ""), 1); total > 0 && !answer.IsLoadUnknown && answer.CoveredShare > maxShare+maxShareError {
		return fmt.Errorf("the covered share is %.4f, and the crashed hosts leave at most %.4f", answer.CoveredShare, maxShare)
	}
	if !m.mayBeUnconfirmed(r.selection, r.first-r.first%percentileStep, end) && (answer.Partial && len(due) == len(all) && optionalCount == 0 || answer.CoveredShare < minShare && optionalCount == 0 && !m.hasCorrectedEnd(end)) {
		return fmt.Errorf("partial is %t with a covered share of %.4f, expected at least %.4f", answer.Partial, answer.CoveredShare, minShare)
	}
	return nil
}

func (m *model) checkStatus(r *read, status api.Status) error {
	latest := status.Latest
	if latest == nil {
		// The default epoch is the last that has ended if that has no edge to wait for, and otherwise at least findLastEpoch.
		ended := traffic.EpochAt(m.now) - 1
		if !slices.ContainsFunc(m.listEdgeEpochs(r.selection, ended, ended, false), isRequired) {
			return nil
		}
		r.first, r.last = m.findLastEpoch(), m.findLastEpoch()
		return m.checkRefusal(r, query.ErrNotFound)
	}
	if m.isHealthy && (!status.Ready || latest.Epoch < m.findLastEpoch()) {
		return fmt.Errorf("ready is %t in epoch %d, expected true in %d", status.Ready, latest.Epoch, m.findLastEpoch())
	}
	if latest.Partial {
		return nil // Any dimension may be the cause.
	}
	_, err := m.checkUnnamedCoverage(r.selection, latest.Epoch, latest.Epoch, latest.Partial, latest.ExpectedCount, latest.CoveredCount)
	return err
}
