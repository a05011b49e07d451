package query

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// plan is a Request that was validated and translated into the keys of one table.
type plan struct {
	// ShardRequest has the table's dimension, which is a pair if the request has a filter on another field.
	ShardRequest
	// dimension is that of the results' keys.
	dimension traffic.Dimension
	// unknownKeys has the text of each of Keys that names an unknown customer.
	unknownKeys map[int]string
	// dictionary has the digest keys of the request, and of the shards' replies.
	dictionary            traffic.Dictionary
	isAlert, isPushedOnly bool
	isScreening           bool
	isAlternative         bool
	builds                []geo.Build
	narrowScope           ScopeNarrower
	// rankedKeys has the rows of the last answer. rankingTotal bounds the sum of the keys that
	// they were selected from, and so applies also to a second pull of only those rows.
	rankedKeys   []traffic.KeyRange
	rankingTotal float64
	// rowGroups has the group of each row, if there is a grouping. groupLimit is the length of a ranking of groups.
	rowGroups  []string
	groupLimit int
	// fixedKey, unless empty, is the key of every row.
	fixedKey string
	// isCutShort is set if the last answer is from a cut table, and lacks more than the small keys that a count names.
	isCutShort bool
}

// absentKeys stands for an unknown customer. No table has an entry in it.
var absentKeys = buildKeyRange(0, valueRange{math.MaxUint64, math.MaxUint64})

// NewBadRequest returns an error that wraps ErrBadRequest.
func NewBadRequest(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrBadRequest, fmt.Sprintf(format, arguments...))
}

func (e *Engine) buildPlan(request *Request) (*plan, error) {
	measure, err := traffic.ParseMeasure(string(cmp.Or(request.Measure, traffic.Packets)))
	switch {
	case err != nil:
		return nil, NewBadRequest("%v", err)
	case !request.Dimension.IsValid():
		return nil, NewBadRequest("a dimension is required")
	case request.Region != "" && request.Edge != "":
		return nil, NewBadRequest("region %q and edge %q exclude each other", request.Region, request.Edge)
	case request.SplitByRegion && (len(request.Keys) == 0 || request.Region != "" || request.Edge != ""):
		return nil, NewBadRequest("a split by region needs keys, and no region or edge")
	}
	p := &plan{
		dimension:     request.Dimension,
		dictionary:    traffic.Dictionary{},
		isAlert:       request.IsAlert,
		isScreening:   request.IsScreening,
		isPushedOnly:  request.IsPushedOnly,
		isAlternative: request.IsAlternative,
		narrowScope:   e.newScopeNarrower(*request),
		ShardRequest: ShardRequest{
			Epoch:             e.Epoch,
			EpochCount:        max(e.EpochCount, 1),
			Sketch:            e.Schema.Kind,
			CustomerMapDigest: e.Schema.CustomerMapDigest,
			Scope:             request.BuildScope(),
			Direction:         request.Direction,
			Measure:           measure,
			SplitByRegion:     request.SplitByRegion,
			OmitMissing:       request.OmitMissing,
		},
	}
	if request.resolution != nil {
		p.Subset = new(request.Subset())
	}
	if p.Dimension, err = e.selectTable(request); err != nil {
		return nil, err
	}
	if request.IsDerived() {
		err = e.planDerivation(p, request)
	} else {
		err = e.applyFilters(p, request)
	}
	if err != nil {
		return nil, err
	}
	if len(request.Keys) > 0 {
		if err = e.planCount(p, request); err == nil && request.resolution != nil {
			err = e.planGroups(p, request)
		}
		return p, err
	}
	return p, e.planTop(p, request)
}

// computeFieldMask returns a bit for the ID of each field of dimension.
func computeFieldMask(dimension traffic.Dimension) (mask uint64) {
	for _, field := range dimension.Fields() {
		mask |= 1 << field.ID
	}
	return mask
}

// selectTable returns the dimension that has exactly the fields of the request's dimension and filters.
func (e *Engine) selectTable(request *Request) (traffic.Dimension, error) {
	if request.IsDerived() {
		return e.selectBaseTable(request)
	}
	if len(request.Filters) == 0 && e.Schema.IsCounted(request.Dimension) || request.ReadsTotalsTable() {
		return request.Dimension, nil
	}
	if err := request.Dimension.CheckPushable(); err != nil {
		return 0, NewBadRequest("%v", err)
	}
	mask := computeFieldMask(request.Dimension)
	for field := range request.Filters {
		if !field.IsPushableField() {
			return 0, NewBadRequest("a filter needs a pushed single-field dimension, not %s", field)
		}
		mask |= computeFieldMask(field)
	}
	for _, table := range traffic.PushableDimensions() {
		if computeFieldMask(table) != mask {
			continue
		}
		if !e.Schema.IsCounted(table) {
			return 0, NewBadRequest("the %s sketch of epoch %d does not count dimension %s", e.Schema.Kind, e.Epoch, table)
		}
		return table, nil
	}
	return 0, NewBadRequest("the dimension and the filters together have more than two fields")
}

func (e *Engine) applyFilters(p *plan, request *Request) error {
	groupField, _ := p.Dimension.KeyFields()
	for field, text := range request.Filters {
		values, err := ParseKeyRange(field, text, e.Customers)
		if err != nil {
			return err
		}
		if field == groupField {
			p.Selection.HasGroup = true
			p.Selection.Group = uint32(values.First.Value)
		} else {
			p.Selection.HasValues = true
			p.Selection.FirstValue = values.First.Value
			p.Selection.LastValue = values.Last.Value
		}
	}
	p.Selection.IsRowPerGroup = p.dimension == groupField
	return nil
}

func (e *Engine) planCount(p *plan, request *Request) error {
	maxKeyCount := MaxKeyCount
	if request.SplitByRegion {
		maxKeyCount = MaxSplitKeyCount
	}
	if len(request.Keys) > maxKeyCount && !e.IsUnlimited && !request.IncludesRows {
		return NewBadRequest("%d keys exceed the limit of %d", len(request.Keys), maxKeyCount)
	}
	p.Keys = make([]traffic.KeyRange, len(request.Keys))
	p.unknownKeys = map[int]string{}
	if request.IncludesRows {
		p.Limit = request.Limit
	}
	selection := &p.Selection
	for i, text := range request.Keys {
		keys, err := ParseKeyRange(p.dimension, text, e.Customers)
		switch {
		case errors.Is(err, ErrUnknownCustomer):
			p.Keys[i] = absentKeys
			p.unknownKeys[i] = text
			continue
		case err != nil:
			return err
		case keys.First.IsDigest():
			p.dictionary[keys.First], _, _ = parseTuples(p.dimension, text, e.Customers) // The text has just been parsed.
		case selection.IsRowPerGroup:
			keys = buildKeyRange(uint32(keys.First.Value), valueRange{selection.FirstValue, selection.LastValue})
		case p.dimension != p.Dimension && !p.Derivation.isSet():
			keys.First.Group = selection.Group
			keys.Last.Group = selection.Group
		}
		if selection.HasGroup && keys.First.Group != selection.Group ||
			selection.HasValues && (keys.First.Value < selection.FirstValue || keys.Last.Value > selection.LastValue) {
			return NewBadRequest("key %q is outside the filter", text)
		}
		if !e.Schema.ListsKeys() && keys.First != keys.Last {
			return NewBadRequest("key %q sums several prefixes, which needs the %s sketch", text, traffic.SketchKeyed)
		}
		p.Keys[i] = keys
	}
	if request.DenseKeys != nil {
		p.Keys[0], p.IsDense, p.fixedKey = *request.DenseKeys, true, request.Keys[0]
		p.narrowScope = func(scope interval.Scope, _ string) interval.Scope { return scope }
	}
	return nil
}

// chooseLimit returns the length of a ranking for Request.Limit.
func (e *Engine) chooseLimit(limit int) (int, error) {
	switch {
	case limit < 0 || limit > MaxLimit && !e.IsUnlimited:
		return 0, NewBadRequest("limit is %d, outside [1, %d]", limit, MaxLimit)
	case limit == 0 && e.IsUnlimited:
		return math.MaxInt, nil
	}
	return cmp.Or(limit, DefaultLimit), nil
}

func (e *Engine) planTop(p *plan, request *Request) (err error) {
	if p.Limit, err = e.chooseLimit(request.Limit); err != nil {
		return err
	}
	ipv4Length := cmp.Or(request.PrefixLength, traffic.IPv4PrefixBits)
	ipv6Length := cmp.Or(request.IPv6PrefixLength, traffic.IPv6PrefixBits)
	if ipv4Length < 1 || ipv4Length > traffic.IPv4PrefixBits || ipv6Length < 1 || ipv6Length > traffic.IPv6PrefixBits {
		return NewBadRequest("prefix lengths are %d and %d, outside [1, %d] for IPv4 or [1, %d] for IPv6",
			ipv4Length, ipv6Length, traffic.IPv4PrefixBits, traffic.IPv6PrefixBits)
	}
	selection := &p.Selection
	selection.IPv4HostBits = uint8(traffic.IPv4PrefixBits - ipv4Length)
	selection.IPv6HostBits = uint8(traffic.IPv6PrefixBits - ipv6Length)
	if _, valueField := p.dimension.KeyFields(); valueField != traffic.SrcPrefix && selection.IPv4HostBits+selection.IPv6HostBits > 0 {
		return NewBadRequest("a prefix length needs dimension %s or %s, not %s", traffic.SrcPrefix, traffic.DstAddr, p.dimension)
	}
	if row := selection.FindRow(traffic.Key{Value: selection.FirstValue}); selection.HasValues &&
		row.Last.Value-row.First.Value > selection.LastValue-selection.FirstValue {
		return NewBadRequest("the prefix length is shorter than that of the filter %q", request.Filters[traffic.SrcPrefix])
	}
	if !e.Schema.ListsKeys() && *selection != (aggregate.Selection{}) {
		return NewBadRequest("a filter or a prefix length needs the %s sketch", traffic.SketchKeyed)
	}
	return nil
}

// formatKey returns the text of a row's keys in the dimension of the request.
func (e *Engine) formatKey(p *plan, keys traffic.KeyRange) string {
	if p.fixedKey != "" {
		return p.fixedKey
	}
	if tuple, isDigest := p.dictionary[keys.First]; isDigest {
		return p.dimension.FormatKey(traffic.NewTupleRange(tuple, tuple), e.Customers)
	}
	if p.Selection.IsRowPerGroup {
		return FormatKey(p.dimension, traffic.Key{Value: uint64(keys.First.Group)}, e.Customers)
	}
	return formatKeyRange(p.dimension, keys, e.Customers)
}
