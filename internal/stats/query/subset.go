package query

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A request with an aggregate.Subset is answered as one that has only packet fields, whose scope has a Selector.
// For example, the count of "eu+443" in label.continent+dst_port becomes that of "443" in dst_port, in the group "eu".

// resolution is what ResolveSubset has taken out of a Request.
type resolution struct {
	// keyGroups has the group of each of Request.Keys. It is nil if there is no grouping.
	keyGroups []string
	// isFieldless is set if the dimension has only attributes. Request.Keys then repeat the key that has all the filtered traffic.
	isFieldless bool
	// ranksGroups is set for the top of such a dimension. Request.Keys then has that key once.
	ranksGroups bool
	// isTotal makes that key stand for the total, and sumsAllKeys for every key of the table.
	isTotal, sumsAllKeys bool
}

// SetRegions sets Region, or Regions if text has several names that are joined by commas.
func (r *Request) SetRegions(text string) {
	if r.Region, r.Regions = text, nil; strings.Contains(text, ",") {
		r.Region, r.Regions = "", slices.Compact(slices.Sorted(strings.SplitSeq(text, ",")))
	}
}

// FormatRegions is the inverse of SetRegions.
func (r *Request) FormatRegions() string { return r.Region + strings.Join(r.Regions, ",") }

// NameDimension returns the dimension with its attributes.
func (r *Request) NameDimension() traffic.NamedDimension {
	return traffic.NamedDimension{Dimension: r.Dimension, Grouping: r.Grouping}
}

// HasSubset reports whether r selects or groups traffic by several regions, labels, edges or interfaces.
func (r *Request) HasSubset() bool {
	_, hasInterface := r.Filters[traffic.Interface]
	return r.resolution != nil || hasInterface || r.Grouping != "" || len(r.Regions)+len(r.Labels) > 0
}

// Subset returns the argument of aggregate.NewSelector for r.
func (r *Request) Subset() aggregate.Subset {
	if r.resolution != nil {
		return r.Selector.Subset
	}
	subset := aggregate.Subset{
		Regions: strings.Join(r.Regions, ","), Interfaces: r.Filters[traffic.Interface],
		Labels: strings.Join(r.Labels.ListConditions(), traffic.FieldSeparator),
	}
	if !r.IsTotalOnly {
		subset.Grouping = r.Grouping
	}
	return subset
}

// BuildScope returns the edges of r. It has the subset of r only if Selector is set.
func (r *Request) BuildScope() aggregate.Scope {
	return aggregate.Scope{Region: r.Region, Edge: r.Edge, Selector: r.Selector}
}

// NameScope returns the Answer.Scope of r.
func (r *Request) NameScope() string {
	if r.Region == "" && r.Edge == "" && len(r.Regions)+len(r.Labels) > 0 {
		return "selection"
	}
	return NameScope(r.BuildScope())
}

// tellsEdgesApart reports whether the tables of regions are too coarse for a resolved request.
func (r *Request) tellsEdgesApart() bool {
	return r.resolution != nil && (r.Edge != "" || r.Selector.Level() > aggregate.RegionLevel)
}

// ReadsTotalsTable reports whether r is a result of ResolveSubset that the totals of edges and interfaces answer.
func (r *Request) ReadsTotalsTable() bool {
	return r.resolution != nil && r.resolution.isTotal && r.Dimension == traffic.Interface
}

// ResolveSubset returns the request that answers r under schema, which is r unless it HasSubset.
// Without a Selector, nothing has a label. FinishAnswer converts the answer.
func (r Request) ResolveSubset(schema sketch.Schema) (Request, error) {
	if !r.HasSubset() || r.resolution != nil {
		return r, nil
	}
	if err := r.validateSubset(); err != nil {
		return r, err
	}
	if r.Selector == nil {
		r.Selector = aggregate.NewSelector(r.Subset())
	}
	resolved := &resolution{isFieldless: r.Dimension == 0}
	r.resolution, r.Filters, r.Keys = resolved, maps.Clone(r.Filters), slices.Clone(r.Keys)
	delete(r.Filters, traffic.Interface)
	if r.IsTotalOnly && len(r.Filters) == 0 {
		resolved.isFieldless = true
	}
	for index := 0; index < len(r.Keys) && r.Selector.Grouping != ""; index++ {
		group, fieldKey, err := r.Grouping.SplitKey(r.Keys[index])
		if err != nil {
			return r, fmt.Errorf("%w: %w", ErrInvalidKey, err)
		}
		resolved.keyGroups, r.Keys[index] = append(resolved.keyGroups, group), fieldKey
	}
	if resolved.isFieldless {
		resolved.ranksGroups = len(r.Keys) == 0
		r.Keys = slices.Repeat([]string{r.chooseTotalKey(schema)}, max(len(r.Keys), 1))
	}
	if r.IsPushedOnly && r.tellsEdgesApart() && !r.ReadsTotalsTable() {
		return r, NewBadRequest("only the totals of edges and interfaces are pushed, and pull is false; omit it, or count no field such as %s", r.Dimension)
	}
	return r, nil
}

func (r *Request) validateSubset() error {
	switch {
	case r.SplitByRegion:
		return NewBadRequest("a split by region excludes labels, interfaces and several regions; add region to the dimension instead")
	case len(r.Regions) > 0 && r.Edge != "":
		return NewBadRequest("regions %q and edge %q exclude each other", r.FormatRegions(), r.Edge)
	case slices.Contains(r.Regions, ""):
		return NewBadRequest("one of the regions %q is empty", r.FormatRegions())
	case r.Dimension == 0 && r.PrefixLength+r.IPv6PrefixLength > 0:
		return NewBadRequest("a prefix length needs dimension %s or %s, not %s", traffic.SrcPrefix, traffic.DstAddr, r.Grouping)
	}
	if names, exists := r.Filters[traffic.Interface]; exists {
		for name := range strings.SplitSeq(names, ",") {
			if err := traffic.CheckInterfaceName(name); err != nil && name != traffic.NoneName {
				return NewBadRequest("%v", err)
			}
		}
	}
	return nil
}

// fiveMinuteEpochCount is the step that history keeps for months only in the fleet's tables.
const fiveMinuteEpochCount = 30

// chooseTotalKey sets Dimension, and returns the key of it whose count is all the traffic that passes Filters.
func (r *Request) chooseTotalKey(schema sketch.Schema) string {
	fields := slices.Sorted(maps.Keys(r.Filters))
	for _, field := range fields {
		if _, err := ParseKeyRange(field, r.Filters[field], nil); err == nil || errors.Is(err, ErrUnknownCustomer) {
			r.Dimension = field
			return r.Filters[field]
		}
	}
	if len(fields) > 0 {
		r.Dimension, r.resolution.sumsAllKeys = fields[0], true
		return traffic.NoneName
	}
	r.Dimension, r.resolution.isTotal, r.ShouldPull, r.ShouldReadRows = traffic.Interface, true, false, false
	// A region's table also divides an edge that has changed its region. Those of customers are kept the longest.
	if !r.tellsEdgesApart() && r.Steps.EpochCount != fiveMinuteEpochCount {
		for _, dimension := range []traffic.Dimension{traffic.Customer, traffic.DstPort, traffic.SrcPrefix} {
			if schema.IsCounted(dimension) && schema.ListsKeys() {
				r.Dimension = dimension
				break
			}
		}
	}
	return traffic.NoneName
}

// FinishAnswer turns the answer to the result of ResolveSubset into that to r.
func (r *Request) FinishAnswer(answer *Answer) {
	if !r.HasSubset() || r.resolution != nil {
		return
	}
	for index := 0; index < len(answer.Results) && r.Grouping != "" && !r.IsTotalOnly; index++ {
		result := &answer.Results[index]
		result.Key, result.group = r.Grouping.JoinKey(result.group, r.Dimension, result.Key), ""
		if r.NameError != nil && len(r.Keys) > 0 {
			result.HasUnknownName = slices.ContainsFunc(r.appendKeyNames(nil, result.Key), func(name Name) bool { return r.UnknownNames[name] })
		}
	}
	answer.Dimension, answer.Filters, answer.Labels = r.NameDimension(), NormalizeFilters(r.Filters), r.Labels
	// The answer states a filter that a query without AcceptsUnknownNames can repeat.
	for name := range r.UnknownNames {
		known := slices.DeleteFunc(strings.Split(answer.Filters[traffic.Interface], ","), func(value string) bool { return value == name.Value || value == "" })
		if name.Attribute == traffic.InterfaceAttribute && len(known) > 0 {
			answer.Filters[traffic.Interface] = strings.Join(known, ",")
		}
	}
	answer.Scope, answer.Region, answer.NameError = r.NameScope(), r.FormatRegions(), r.NameError
	if r.AreLabelsUnconfirmed {
		answer.Partial, answer.Coverage.IsRosterUnconfirmed = true, true
	}
}

// QualifyEmptyScope returns err, unless it states that the scope of r is empty under labels that may not be the newest.
func (r *Request) QualifyEmptyScope(err error) error {
	if !r.AreLabelsUnconfirmed || !errors.Is(err, ErrEmptyScope) {
		return err
	}
	return fmt.Errorf("%w: this coordinator cannot confirm that it has the newest labels and names, and under its own the scope has no edge", ErrUnavailable)
}

// everyKey has all the keys of any table.
var everyKey = traffic.KeyRange{Last: traffic.Key{Group: math.MaxUint32, Value: math.MaxUint64}}

// planGroups completes the count p of a resolved request.
func (e *Engine) planGroups(p *plan, request *Request) (err error) {
	resolved := request.resolution
	p.KeyGroups, p.IsTotal, p.rowGroups = resolved.keyGroups, resolved.isTotal, resolved.keyGroups
	if resolved.isFieldless {
		p.fixedKey = request.Keys[0]
	}
	for index := 0; index < len(p.Keys) && resolved.sumsAllKeys; index++ {
		p.Keys[index] = everyKey
	}
	if resolved.ranksGroups {
		p.groupLimit, err = e.chooseLimit(request.Limit)
		p.Limit = 0
	}
	return err
}

// describeEmptyScope returns the cause of the error for a scope without edges.
func describeEmptyScope(request *Request) string {
	if request.resolution == nil {
		return "there is no " + NameScope(request.BuildScope()) + " " + strconv.Quote(request.Region+request.Edge)
	}
	var conditions []string
	subset := request.Subset()
	for _, condition := range [][2]string{{"region", request.FormatRegions()}, {"edge", request.Edge}, {"labels", subset.Labels}} {
		if condition[1] != "" {
			conditions = append(conditions, condition[0]+" "+strconv.Quote(condition[1]))
		}
	}
	return "no edge or interface has " + strings.Join(conditions, " and ")
}
