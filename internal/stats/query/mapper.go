package query

import (
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// derivingMapper is the aggregate.KeyMapper of a Derivation.
type derivingMapper struct {
	base, result               traffic.Dimension
	resultFields               []*traffic.Field
	baseDictionary, dictionary traffic.Dictionary
	conditions                 []Condition
	cursors                    []fieldCursor
	// hasRuns is set if adjacent keys of base differ only in src_prefix, which result lacks.
	hasRuns bool
	// isIndexedByRank is set if result is the field of the only cursor, whose ranks then index
	// the new keys without a hash table or a sort. Otherwise keys and indexes grow with each new key.
	isIndexedByRank bool
	keys            []traffic.Key
	indexes         map[traffic.Key]int
	// boundsSplitPrefixes is that of the Derivation.
	boundsSplitPrefixes bool
	// values has the fields of the current key, by ID.
	values []traffic.Value
}

type fieldCursor struct {
	field traffic.Dimension
	*geo.Cursor
}

// deriveTable returns the table that the Keys and the Selection of r refer to. base is in r.Dimension.
func (r *ShardRequest) deriveTable(base *aggregate.Table) *aggregate.Table {
	d := r.Derivation
	if !d.isSet() {
		return base
	}
	mapper := &derivingMapper{
		base:           r.Dimension,
		result:         d.Dimension,
		resultFields:   d.Dimension.Fields(),
		conditions:     d.listConditions(),
		baseDictionary: base.Dictionary,
		dictionary:     traffic.Dictionary{},
		indexes:        map[traffic.Key]int{},
		values:         make([]traffic.Value, traffic.Fields()[len(traffic.Fields())-1].ID+1),
		hasRuns:        r.Dimension.IsPushable() && computeFieldMask(d.Dimension)&(1<<traffic.SrcPrefix) == 0,
	}
	mapper.boundsSplitPrefixes = d.BoundsSplitPrefixes
	for _, field := range d.listDerivedFields() {
		mapper.cursors = append(mapper.cursors, fieldCursor{field, r.Databases[field].NewCursor()})
	}
	mapper.isIndexedByRank = len(mapper.cursors) == 1 && mapper.cursors[0].field == d.Dimension
	d.AddsSplitLoss = false // Both forms share one cached table.
	table := base.Regroup(d, mapper)
	if r.Derivation.AddsSplitLoss {
		return table.AddPossibleLoss()
	}
	return table
}

func (m *derivingMapper) ListKeys() ([]traffic.Key, traffic.Dictionary) {
	if !m.isIndexedByRank {
		return m.keys, m.dictionary
	}
	keys := make([]traffic.Key, len(m.cursors[0].ListValues()))
	for rank, value := range m.cursors[0].ListValues() {
		keys[rank] = m.result.EncodeKey(traffic.Tuple{{Low: value}})
	}
	return keys, nil
}

func (m *derivingMapper) MapKey(key traffic.Key) (index int, last traffic.Key) {
	m.decodeKey(key)
	// The result applies to the prefixes up to lastPrefix.
	prefix := m.values[traffic.SrcPrefix].Low
	lastPrefix := uint64(math.MaxUint64)
	for _, cursor := range m.cursors {
		var runEnd uint64
		index, runEnd = cursor.Lookup(prefix)
		m.values[cursor.field].Low = cursor.ListValues()[index]
		lastPrefix = min(lastPrefix, runEnd)
	}
	for _, condition := range m.conditions {
		if condition.Field == traffic.SrcPrefix && prefix < condition.First {
			lastPrefix = min(lastPrefix, condition.First-1)
		} else if condition.Field == traffic.SrcPrefix && prefix <= condition.Last {
			lastPrefix = min(lastPrefix, condition.Last)
		}
	}
	if last = key; m.hasRuns {
		last.Value = lastPrefix
	}
	return m.selectIndex(index), last
}

// selectIndex returns the index of the new key that values has, or -1 if a condition excludes it. rank is that of the last cursor's value.
func (m *derivingMapper) selectIndex(rank int) int {
	for _, condition := range m.conditions {
		if value := m.values[condition.Field].Low; value < condition.First || value > condition.Last {
			return -1
		}
	}
	if m.isIndexedByRank {
		return rank
	}
	return m.findIndex()
}

func (m *derivingMapper) ListPossibleIndexes() []int {
	if !m.boundsSplitPrefixes || !slices.ContainsFunc(m.cursors, func(cursor fieldCursor) bool { return len(cursor.ListRanks()) > 1 }) {
		return nil
	}
	indexes := m.appendCombinations(nil, m.cursors)
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// appendCombinations appends the index of each combination of the values that cursors have for the current prefix.
func (m *derivingMapper) appendCombinations(indexes []int, cursors []fieldCursor) []int {
	for _, rank := range cursors[0].ListRanks() {
		if m.values[cursors[0].field].Low = cursors[0].ListValues()[rank]; len(cursors) > 1 {
			indexes = m.appendCombinations(indexes, cursors[1:])
		} else {
			indexes = append(indexes, m.selectIndex(int(rank)))
		}
	}
	return indexes
}

// findIndex returns the index of the new key that values has, and adds that key if it is not in keys.
func (m *derivingMapper) findIndex() int {
	var tuple traffic.Tuple
	for i, field := range m.resultFields {
		tuple[i] = m.values[field.ID]
	}
	key := m.result.EncodeKey(tuple)
	index, exists := m.indexes[key]
	if !exists {
		index = len(m.keys)
		m.indexes[key] = index
		m.keys = append(m.keys, key)
		if key.IsDigest() {
			m.dictionary[key] = tuple
		}
	}
	return index
}

func (m *derivingMapper) decodeKey(key traffic.Key) {
	if m.base.IsPushable() {
		groupField, valueField := m.base.KeyFields()
		m.values[groupField].Low = uint64(key.Group)
		m.values[valueField].Low = key.Value
		return
	}
	tuple, _ := m.base.DecodeKey(key, m.baseDictionary) // A table's keys were validated when its summaries were decoded.
	for i, field := range m.base.Fields() {
		m.values[field.ID] = tuple[i]
	}
}

// maxStoredRangeCount limits the ranges of prefixes that a derived count seeks in each stored table.
// It is about the blocks of a large table, beyond which reading all of them is cheaper.
const maxStoredRangeCount = 256

// SelectStoredKeys returns what r reads from the pushable table of r.Dimension: keys if there
// are any, and otherwise a ranking of selection.
func (r *ShardRequest) SelectStoredKeys() (keys []traffic.KeyRange, selection aggregate.Selection) {
	if !r.Derivation.isSet() {
		return r.Keys, r.Selection
	}
	// Every round of a ranking has a Limit, and must read the same tables.
	if r.Limit == 0 {
		keys = r.listStoredRanges()
	}
	selection = aggregate.Selection{IPv4HostBits: traffic.IPv4PrefixBits, IPv6HostBits: traffic.IPv6PrefixBits}
	if groupField, _ := r.Dimension.KeyFields(); groupField != 0 {
		condition, exists := r.Derivation.findCondition(groupField)
		selection.HasGroup = exists && condition.First == condition.Last
		selection.Group = uint32(condition.First)
	}
	return keys, selection
}

// listStoredRanges returns ranges that contain every key that adds to one of r.Keys, or nil if they are too many or unknown.
func (r *ShardRequest) listStoredRanges() (keys []traffic.KeyRange) {
	// A request has no dictionary, so the fields of a digest key are unknown.
	if slices.ContainsFunc(r.Keys, func(keys traffic.KeyRange) bool { return keys.First.IsDigest() }) {
		return nil
	}
	groups := []traffic.ValueRange{{}}
	if groupField, _ := r.Dimension.KeyFields(); groupField != 0 {
		groups = r.listValues(groupField)
	}
	prefixes := r.listValues(traffic.SrcPrefix)
	if prefixes == nil {
		field := r.Derivation.listDerivedFields()[0]
		var isWithinLimit bool
		if prefixes, isWithinLimit = r.Databases[field].ListPrefixes(r.listValues(field), maxStoredRangeCount); !isWithinLimit {
			return nil
		}
	}
	if len(groups)*len(prefixes) > maxStoredRangeCount || slices.ContainsFunc(groups, func(g traffic.ValueRange) bool { return g.First != g.Last }) {
		return nil
	}
	for _, group := range groups {
		for _, values := range prefixes {
			keys = append(keys, buildKeyRange(uint32(group.First.Low), valueRange{values.First.Low, values.Last.Low}))
		}
	}
	return append(keys, absentKeys) // No keys at all would select a ranking.
}

// listValues returns the values of field in r.Keys if they restrict it, and otherwise in its condition, if any.
func (r *ShardRequest) listValues(field traffic.Dimension) (values []traffic.ValueRange) {
	dimension := r.Derivation.Dimension
	index := slices.Index(dimension.Fields(), field.Fields()[0])
	if index < 0 || slices.Contains(r.Keys, everyKey) {
		if condition, exists := r.Derivation.findCondition(field); exists {
			values = append(values, traffic.NewValueRange(condition.First, condition.Last))
		}
		return values
	}
	for _, keys := range r.Keys {
		first, _ := dimension.DecodeKey(keys.First, nil)
		last, _ := dimension.DecodeKey(keys.Last, nil)
		values = append(values, traffic.ValueRange{First: first[index], Last: last[index]})
	}
	return values
}
