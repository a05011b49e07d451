package query

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ErrDatabaseMismatch indicates coordinators whose databases of a derived field differ.
var ErrDatabaseMismatch = errortype.ErrDatabaseMismatch

// maxConditionCount is the fields of a table, and the two derived fields.
const maxConditionCount = traffic.MaxFieldCount + 2

// Derivation describes the table that a shard computes from one with src_prefix, for a
// request that has a derived field. The zero value leaves the table as it is.
type Derivation struct {
	// Dimension is that of the computed table.
	Dimension traffic.Dimension
	// Conditions ascend by field, and end with zeros.
	Conditions [maxConditionCount]Condition
	// Builds names the databases that the shard must use.
	Builds string
	// BoundsSplitPrefixes makes the bounds allow for each record within a /24 or /48.
	BoundsSplitPrefixes bool
	// AddsSplitLoss counts such a prefix in the estimate of each of its records. It needs BoundsSplitPrefixes.
	AddsSplitLoss bool
}

// Condition selects the keys whose value in Field is from First to Last.
type Condition struct {
	Field       traffic.Dimension
	First, Last uint64
}

func (d *Derivation) isSet() bool { return d.Dimension != 0 }

func (d *Derivation) listConditions() []Condition {
	if count := slices.Index(d.Conditions[:], Condition{}); count >= 0 {
		return d.Conditions[:count]
	}
	return d.Conditions[:]
}

// findCondition returns the condition on field, and whether there is one.
func (d *Derivation) findCondition(field traffic.Dimension) (Condition, bool) {
	if index := slices.IndexFunc(d.listConditions(), func(c Condition) bool { return c.Field == field }); index >= 0 {
		return d.Conditions[index], true
	}
	return Condition{}, false
}

// listDerivedFields returns the derived fields of Dimension and Conditions, by ascending ID.
func (d *Derivation) listDerivedFields() (derived []traffic.Dimension) {
	for _, field := range traffic.Fields() {
		if _, hasCondition := d.findCondition(field.ID); field.ID.IsDerived() && (hasCondition || slices.Contains(d.Dimension.Fields(), field)) {
			derived = append(derived, field.ID)
		}
	}
	return derived
}

// listBuilds returns the builds in databases that d needs, and their text for Builds.
func (d *Derivation) listBuilds(databases geo.Databases) (builds []geo.Build, text string, err error) {
	var texts []string
	for _, field := range d.listDerivedFields() {
		if databases[field] == nil {
			noun := strings.TrimPrefix(field.String(), "src_")
			return nil, "", fmt.Errorf("%s needs a database: set %s_database_file in each coordinator's configuration, or --%s-database for analyze and simulate", field, noun, noun)
		}
		builds = append(builds, databases[field].Build)
		texts = append(texts, databases[field].Build.String())
	}
	return builds, strings.Join(texts, " and "), nil
}

// SetDatabases completes a decoded request. It returns ErrDatabaseMismatch if the sender used other databases.
func (r *ShardRequest) SetDatabases(databases geo.Databases) error {
	d := &r.Derivation
	if !d.isSet() {
		return nil
	}
	r.Databases = databases
	_, builds, err := d.listBuilds(databases)
	if err != nil {
		return fmt.Errorf("%w: on another shard, %w", ErrDatabaseMismatch, err)
	}
	if builds != d.Builds {
		return fmt.Errorf("%w: the query uses %s, but another shard has %s", ErrDatabaseMismatch, d.Builds, builds)
	}
	return nil
}

// IsDerived reports whether the dimension or a filter of r has a derived field.
func (r *Request) IsDerived() bool {
	for field := range r.Filters {
		if field.IsDerived() {
			return true
		}
	}
	return r.Dimension.IsDerived()
}

// SplitDerived divides r for a caller that counts samples. An Engine answers remainder from a table
// of the samples that sampleFilters select, in sampleDimension. Neither has a derived field.
func (r *Request) SplitDerived() (sampleDimension traffic.Dimension, sampleFilters map[traffic.Dimension]string, remainder Request, err error) {
	remainder = *r
	if !r.IsDerived() {
		remainder.Filters = nil
		return r.Dimension, r.Filters, remainder, nil
	}
	sampleFilters = maps.Clone(r.Filters)
	remainder.Filters = maps.Clone(r.Filters)
	maps.DeleteFunc(sampleFilters, func(field traffic.Dimension, _ string) bool { return field.IsDerived() })
	maps.DeleteFunc(remainder.Filters, func(field traffic.Dimension, _ string) bool { return !field.IsDerived() })
	fields := slices.DeleteFunc(slices.Clone(r.Dimension.Fields()), func(field *traffic.Field) bool {
		return field.ID.IsDerived() || field.ID == traffic.SrcPrefix
	})
	if len(fields) == traffic.MaxFieldCount {
		err = NewBadRequest("a filter on %s or %s reads %s, and dimension %s already has %d other fields",
			traffic.SrcASN, traffic.SrcCountry, traffic.SrcPrefix, r.Dimension, traffic.MaxFieldCount)
	}
	return traffic.NewDimension(append(fields, traffic.SrcPrefix.Fields()...)...), sampleFilters, remainder, err
}

// selectBaseTable is selectTable for a derived request: src_prefix stands for each derived field.
func (e *Engine) selectBaseTable(request *Request) (traffic.Dimension, error) {
	mask := computeFieldMask(request.Dimension) | 1<<traffic.SrcPrefix
	for field := range request.Filters {
		mask |= computeFieldMask(field)
	}
	mask &^= 1<<traffic.SrcASN | 1<<traffic.SrcCountry
	for _, table := range e.Schema.Dimensions {
		if computeFieldMask(table) == mask && e.Schema.IsCounted(table) && e.Schema.ListsKeys() {
			return table, nil
		}
	}
	return 0, NewBadRequest("%s and %s need the %s sketch, and a counted dimension with %s and the other fields of the query; epoch %d has %v",
		traffic.SrcASN, traffic.SrcCountry, traffic.SketchKeyed, traffic.SrcPrefix, e.Epoch, e.Schema.Dimensions)
}

// planDerivation replaces applyFilters in a derived request. Keys and Selection then refer to the computed table.
func (e *Engine) planDerivation(p *plan, request *Request) error {
	filter, err := traffic.ParseFilter(request.Filters, e.Customers)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidKey, err)
	}
	p.Derivation.Dimension = request.Dimension
	p.Derivation.BoundsSplitPrefixes = !request.IsTotalOnly
	for i, condition := range filter {
		if condition.Field.HasIPv6Values() {
			return NewBadRequest("a filter on %s needs a pull", condition.Field.Name)
		}
		p.Derivation.Conditions[i] = Condition{condition.Field.ID, condition.Values.First.Low, condition.Values.Last.Low}
	}
	p.Databases = e.Databases
	if p.builds, p.Derivation.Builds, err = p.Derivation.listBuilds(e.Databases); err != nil {
		return NewBadRequest("%v", err)
	}
	return nil
}
