package rowstore

import (
	"context"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/samplerow"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A count reads the finest tier within these limits. They are the same on every coordinator, so that all give one answer.
const (
	// maxScannedRowCount limits the rows of the chunks that are opened, of which each counts as at least minChunkCost.
	maxScannedRowCount, minChunkCost = 192 << 20, 1 << 10
	// maxMatchedRowCount limits the rows that pass the filter, and maxKeyCount the keys of the table.
	maxMatchedRowCount, maxKeyCount = 16 << 20, 2 << 20
	// pilotDistance is the number of tiers between the one that may be read and the one that predicts its rows and keys.
	pilotDistance = 3
	coarsestTier  = samplerow.TierCount - 1
)

var allKeys = traffic.KeyRange{Last: traffic.Key{Group: math.MaxUint32, Value: math.MaxUint64}}

// Query describes a table of the rows of a Selection.
type Query struct {
	// Dimension and Filter have only stored fields.
	Dimension traffic.Dimension
	Filter    traffic.Filter
	// Keys, unless empty, restricts the table to these keys.
	Keys []traffic.KeyRange
	// AddressMask applies to the dst_addr of each row that passes Filter.
	AddressMask traffic.AddressMask
	// CostShare is the query's share of the limits, in (0, 1]. The steps of a series divide them.
	CostShare float64
}

// Count is the result of a Query.
type Count struct {
	// Table has the Scopes of a key that the query's filter selects. NarrowRows gives those of one key.
	Table *aggregate.Table
	// Groups has the entries in place of Table under Scope.Selector. Each has the Scopes of Table, which bound those of its edges.
	Groups map[string]*aggregate.Table
	// Tier is the coarsest that was read.
	Tier int
	// SelectedTotal estimates the traffic of the selected interfaces, whatever the filter, under Scope.ExcludesInterfaces or Scope.SkipsSections.
	// The sections, and so the Scopes, have only the totals of whole edges.
	SelectedTotal *summary.Counts

	selection *Selection
	tier      int
	stratum   samplerow.Stratum
}

// CountTotal returns a Count without entries, whose Scopes are those of the total of the edges' own samples.
func (s *Selection) CountTotal() *Count {
	return &Count{Table: &aggregate.Table{Scopes: s.computeScopes(s.Totals.GetSampleWeight())}}
}

func (s *Selection) computeScopes(weight uint64) aggregate.Scopes {
	scopes := aggregate.Scopes{Packets: s.Totals.ComputeScope(traffic.Packets, s.scope.Fields), Bytes: s.Totals.ComputeScope(traffic.Bytes, s.scope.Fields)}
	scopes.Packets.Weight, scopes.Bytes.Weight = s.Totals.ScaleWeight(weight, traffic.Packets), s.Totals.ScaleWeight(weight, traffic.Bytes)
	return scopes
}

// Count returns the table of q. It can fail with ErrDeleted.
func (s *Selection) Count(ctx context.Context, q Query) (*Count, error) {
	count := &Count{selection: s}
	for _, condition := range q.Filter {
		count.stratum = count.stratum.Restrict(condition.Field.ID, condition.Values)
	}
	q.Keys = mergeRanges(q.Keys)
	if q.AddressMask == (traffic.AddressMask{}) {
		q.Filter = slices.Concat(q.Filter, encloseKeys(q.Dimension, q.Keys))
	}
	var err error
	if count.tier, err = s.chooseTier(ctx, q); err != nil {
		return nil, err
	}
	tables, err := s.sumRows(ctx, q, count.tier, false)
	if err != nil {
		return nil, err
	}
	switch {
	case !s.scope.ExcludesInterfaces && !s.scope.SkipsSections:
	case len(q.Filter)+len(q.Keys) == 0:
		count.SelectedTotal = sumKeyTables(tables)
	default:
		if count.SelectedTotal, err = s.estimateTotal(ctx, q.CostShare); err != nil {
			return nil, err
		}
	}
	count.Table, count.Tier = new(aggregate.Table), s.FindCoarsestTier(count.tier)
	scopes := s.computeScopes(s.BoundWeight(count.stratum, count.tier))
	for _, table := range tables {
		table.Scopes = scopes
	}
	if s.scope.Selector != nil {
		count.Groups = tables
	} else if tables[""] != nil {
		count.Table = tables[""]
	}
	count.Table.Scopes = scopes
	return count, nil
}

// estimateTotal returns the sum of all rows that Scope.Selector selects.
func (s *Selection) estimateTotal(ctx context.Context, costShare float64) (*summary.Counts, error) {
	q := Query{Dimension: traffic.Interface, CostShare: costShare}
	tier, err := s.chooseTier(ctx, q)
	if err != nil {
		return nil, err
	}
	tables, err := s.sumRows(ctx, q, tier, false)
	return sumKeyTables(tables), err
}

func sumKeyTables(tables map[string]*aggregate.Table) *summary.Counts {
	total := new(summary.Counts)
	for _, table := range tables {
		for entry := range table.Entries.SelectRange(allKeys) {
			total.Packets, total.Bytes = total.Packets.Add(entry.Packets), total.Bytes.Add(entry.Bytes)
		}
	}
	return total
}

// NarrowRows returns a copy of rows, each with the highest weight that its key can have. The keys are of dimension, which may be derived from the table's.
func (c *Count) NarrowRows(rows []aggregate.Row, dimension traffic.Dimension, measure traffic.Measure) []aggregate.Row {
	rows = slices.Clone(rows)
	for position := range rows {
		row := &rows[position]
		first, last, isKnown := decodeRange(dimension, row.Keys, row.Tuple)
		if c.selection == nil || !isKnown {
			continue
		}
		stratum := c.stratum
		for index, field := range dimension.Fields() {
			stratum = stratum.Restrict(field.ID, traffic.ValueRange{First: first[index], Last: last[index]})
		}
		if stratum != c.stratum {
			row.Scope.Weight = min(row.Scope.Weight, c.selection.Totals.ScaleWeight(c.selection.BoundWeight(stratum, c.tier), measure))
		}
	}
	return rows
}

// decodeRange returns the values between which those of keys lie. tuple is that of a digest key, or nil.
func decodeRange(dimension traffic.Dimension, keys traffic.KeyRange, tuple *traffic.Tuple) (first, last traffic.Tuple, isKnown bool) {
	switch {
	case tuple != nil:
		return *tuple, *tuple, true
	case keys.First.IsDigest():
		return first, last, false
	case dimension.IsPushable():
		// A range of keys differs only in the last field.
		index := len(dimension.Fields()) - 1
		first[0].Low, last[0].Low = uint64(keys.First.Group), uint64(keys.Last.Group)
		first[index].Low, last[index].Low = keys.First.Value, keys.Last.Value
		return first, last, true
	}
	first, isKnown = dimension.DecodeKey(keys.First, nil)
	return first, first, isKnown && keys.First == keys.Last
}

// encloseKeys returns conditions that every row with one of keys meets. They are faster to test, and exclude chunks.
func encloseKeys(dimension traffic.Dimension, keys []traffic.KeyRange) (filter traffic.Filter) {
	for position, keyRange := range keys {
		first, last, isKnown := decodeRange(dimension, keyRange, nil)
		if !isKnown {
			return nil
		}
		for index, field := range dimension.Fields() {
			if position == 0 {
				filter = append(filter, traffic.Condition{Field: field, Values: traffic.ValueRange{First: first[index], Last: last[index]}})
			}
			values := &filter[index].Values
			*values = traffic.NewValueRange(min(values.First.Low, first[index].Low), max(values.Last.Low, last[index].Low))
		}
	}
	return filter
}

// mergeRanges returns the union of keys as ascending, disjoint ranges.
func mergeRanges(keys []traffic.KeyRange) (merged []traffic.KeyRange) {
	for _, next := range slices.SortedFunc(slices.Values(keys), func(a, b traffic.KeyRange) int { return a.First.Compare(b.First) }) {
		if last := len(merged) - 1; last < 0 || !merged[last].Contains(next.First) {
			merged = append(merged, next)
		} else if merged[last].Last.Compare(next.Last) < 0 {
			merged[last].Last = next.Last
		}
	}
	return merged
}

// ChooseScanTier returns the finest tier whose Scan under filter takes at most costShare of a query's limit, or else the coarsest.
// rowCounts has the rows that it would open in each tier.
func (s *Selection) ChooseScanTier(filter traffic.Filter, costShare float64) (tier int, rowCounts [samplerow.TierCount]float64) {
	var costs [samplerow.TierCount]float64
	for chunk := range s.scanChunks(filter, 0) {
		for including := range min(chunk.getTier()+1, samplerow.TierCount) {
			costs[including] += float64(max(chunk.getRowCount(), minChunkCost))
			rowCounts[including] += float64(chunk.getRowCount())
		}
	}
	for tier < coarsestTier && costs[tier] > costShare*maxScannedRowCount {
		tier++
	}
	return tier, rowCounts
}

// chooseTier returns the finest tier within the limits, or else the coarsest. A pilot scan of a much coarser tier
// predicts the matching rows and their keys. It decides only among tiers in which the query has millions of rows.
func (s *Selection) chooseTier(ctx context.Context, q Query) (int, error) {
	tier, rowCounts := s.ChooseScanTier(q.Filter, q.CostShare)
	if tier == coarsestTier || rowCounts[tier] <= min(maxKeyCount, q.CostShare*maxMatchedRowCount) {
		return tier, nil
	}
	pilotTier := min(tier+pilotDistance, coarsestTier)
	tables, err := s.sumRows(ctx, q, pilotTier, true)
	if err != nil {
		return 0, err
	}
	var matchedCount, singleCount, repeatedCount float64
	for _, table := range tables {
		for entry := range table.Entries.SelectRange(allKeys) {
			if matchedCount += entry.Packets.Value; entry.Packets.Value == 1 {
				singleCount++
			} else {
				repeatedCount++
			}
		}
	}
	for ; tier < pilotTier; tier++ {
		// By Good and Turing, a further row has a new key with at most the share of the keys that have one row.
		growth := rowCounts[tier] / max(rowCounts[pilotTier], 1)
		if matchedCount*growth <= q.CostShare*maxMatchedRowCount && repeatedCount+singleCount*growth <= maxKeyCount {
			break
		}
	}
	return tier, nil
}
