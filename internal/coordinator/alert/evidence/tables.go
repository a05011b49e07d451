package evidence

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	rowCount = draw.TopEdgeCount
	// edgeField is the Field of the table whose keys are edge names.
	edgeField = "edge"
)

var tableFields = []traffic.Dimension{
	traffic.Protocol, traffic.SrcPort, traffic.TCPFlags, traffic.PacketLength, traffic.DstAddr, traffic.SrcPrefix, traffic.DstPort, traffic.SrcASN,
}

// BoundEdgeRate returns the estimate of the named edge, or the most that it can be if it has no row. That is
// infinite if e is nil, or does not show which edges have the traffic.
func (e *Evidence) BoundEdgeRate(edge string) float64 {
	if e == nil || e.IsProvisional() {
		return math.Inf(1)
	}
	for _, table := range e.Tables {
		if table.Field != edgeField || len(table.Rows) == 0 {
			continue
		}
		if index := slices.IndexFunc(table.Rows, func(row Row) bool { return row.Key == edge }); index >= 0 {
			return table.Rows[index].Estimate
		}
		if len(table.Rows) < rowCount {
			return 0
		}
		return table.Rows[rowCount-1].Estimate
	}
	return math.Inf(1)
}

// convertToRate returns packets or bits per second.
func (p *plan) convertToRate(count float64, period draw.Period) float64 {
	if p.Measure == traffic.Bytes {
		count *= 8
	}
	return count / period.Duration.Seconds()
}

func (p *plan) buildTables(input signature.Input, baselineEpoch traffic.Epoch, current *draw.Result) (tables []Table) {
	var baseline *signature.Traffic
	if index := slices.IndexFunc(input.Baselines, func(b signature.Baseline) bool { return b.Epoch() == baselineEpoch }); index >= 0 {
		baseline = &input.Baselines[index].Traffic
	}
	scope := interval.Scope{IsTotalInexact: true, Total: current.Total.Select(p.Measure).Value}
	for index := range current.Samples {
		sample := &current.Samples[index]
		scope.Weight = max(scope.Weight, current.MaxWeight*sample.Estimate(p.Measure).Value/sample.Weight)
	}
	for _, field := range tableFields {
		if field != traffic.SrcASN || p.databases[field] != nil {
			tables = append(tables, p.rankField(field, scope, &input.Current, baseline))
		}
	}
	edges := Table{Field: edgeField, Rows: []Row{}, Partial: input.Current.IsPartial}
	if p.derivedFilter != nil || p.err != nil {
		edges.Error = "the edges cannot count this key"
		return append(tables, edges)
	}
	for _, edge := range current.RankEdges(p.Measure) {
		edges.Rows = append(edges.Rows, p.newRow(edge.Name, edge.Select(p.Measure), scope))
	}
	return append(tables, edges)
}

// newRow returns a row whose lower bound allows for the choice of the largest rows.
func (p *plan) newRow(key string, estimate interval.Estimate, scope interval.Scope) Row {
	bounds := scope.BoundSelected(estimate, rowCount, scope.Total)
	return Row{Key: key, Estimate: p.convertToRate(estimate.Value, p.Period), Lower: p.convertToRate(bounds.Lower, p.Period), Upper: p.convertToRate(bounds.Upper, p.Period)}
}

// countValues also reports whether an input has not observed field.
func (p *plan) countValues(field traffic.Dimension, samples []draw.Sample) (counts map[traffic.Value]interval.Estimate, isPartial bool) {
	counts = map[traffic.Value]interval.Estimate{}
	for index := range samples {
		sample := &samples[index]
		if value, isCounted := p.readValue(sample, field); !isCounted {
			isPartial = isPartial || sample.Unobserved.Contains(traffic.Protocol)
		} else if !sample.IsUnpaired {
			counts[value] = counts[value].Add(sample.Estimate(p.Measure))
		}
	}
	return counts, isPartial
}

// countSplitPrefixes returns, for each value of field, the samples of prefixes that span several records: excess has
// those that countValues gives to the value, and loss those that it gives to another.
func (p *plan) countSplitPrefixes(field traffic.Dimension, samples []draw.Sample) (excess, loss map[traffic.Value]interval.Estimate) {
	if !field.IsDerived() {
		return nil, nil
	}
	excess, loss = map[traffic.Value]interval.Estimate{}, map[traffic.Value]interval.Estimate{}
	cursor := p.databases[field].NewCursor()
	for index := range samples {
		sample := &samples[index]
		majorityRank, _ := cursor.Lookup(sample.Value(traffic.SrcPrefix).Low)
		if len(cursor.ListRanks()) == 1 || !sample.IsPrimary(traffic.SrcPrefix) || sample.IsUnpaired {
			continue
		}
		for _, rank := range cursor.ListRanks() {
			counts, value := loss, traffic.Value{Low: cursor.ListValues()[rank]}
			if int(rank) == majorityRank {
				counts = excess
			}
			counts[value] = counts[value].Add(sample.Estimate(p.Measure))
		}
	}
	return excess, loss
}

func (p *plan) rankField(field traffic.Dimension, scope interval.Scope, current, baseline *signature.Traffic) Table {
	counts, isPartial := p.countValues(field, current.Samples)
	table := Table{Field: field.String(), Rows: []Row{}, Partial: current.IsPartial || isPartial}
	if p.err != nil {
		table.Error = p.err.Error()
	}
	var earlierCounts map[traffic.Value]interval.Estimate
	if baseline != nil {
		earlierCounts, _ = p.countValues(field, baseline.Samples)
	}
	splitExcess, splitLoss := p.countSplitPrefixes(field, current.Samples)
	for range min(len(counts), rowCount) {
		value := slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b traffic.Value) int {
			return cmp.Or(cmp.Compare(counts[a].Value, counts[b].Value), b.Compare(a))
		})
		scope.Excess, scope.Loss = splitExcess[value].Value, splitLoss[value]
		row := p.newRow(field.Fields()[0].Format(traffic.ValueRange{First: value, Last: value}, nil), counts[value], scope)
		if field == traffic.SrcASN {
			row.Name = p.databases[field].FindName(value.Low)
		}
		if baseline != nil {
			row.Baseline = new(p.convertToRate(earlierCounts[value].Value, baseline.Period))
		}
		table.Rows = append(table.Rows, row)
		delete(counts, value)
		delete(splitLoss, value)
	}
	for value, loss := range splitLoss {
		if len(table.Rows) < rowCount || p.convertToRate(counts[value].Value+loss.Value, p.Period) > table.Rows[rowCount-1].Estimate {
			table.Partial = true
		}
	}
	return table
}
