package query

import (
	"cmp"
	"slices"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ScopeNarrower returns the scope of one key of a request, given that of its table.
type ScopeNarrower func(scope interval.Scope, key string) interval.Scope

// NewScopeNarrower returns a function that takes the undecided packets out of the scope of a key whose customer shares no
// address. It changes nothing unless customers has mapDigest, which is that of the map with which the edges have counted.
func NewScopeNarrower(request Request, customers *customer.Map, mapDigest uint64) ScopeNarrower {
	return func(scope interval.Scope, key string) interval.Scope {
		if scope.Undecided.Value == 0 || customers.Digest() != mapDigest {
			return scope
		}
		id := cmp.Or(ParseCustomerID(request.Dimension, key, customers), ParseCustomerID(traffic.Customer, request.Filters[traffic.Customer], customers))
		if customers.MayOwnUndecided(id) {
			return scope
		}
		return scope.ExcludeUndecided()
	}
}

// newScopeNarrower returns a function that changes nothing unless all the epochs are known to have one map.
func (e *Engine) newScopeNarrower(request Request) ScopeNarrower {
	// A catalog that is pruned lists its oldest map for the epochs before it too.
	maps := e.Catalog.CustomerMaps
	hasOneMap := len(maps) == 1 && maps[0].FirstEpoch <= e.Epoch+1-traffic.Epoch(max(e.EpochCount, 1))
	if request.IsTotalOnly || !hasOneMap && (e.EpochCount > 1 || request.Steps.EpochCount > 0) {
		return func(scope interval.Scope, _ string) interval.Scope { return scope }
	}
	return NewScopeNarrower(request, e.Customers, e.Schema.CustomerMapDigest)
}

// narrowRows returns rows with the scopes of results, which are in the same order.
func (p *plan) narrowRows(rows []aggregate.Row, results []Result) []aggregate.Row {
	if !slices.ContainsFunc(rows, func(row aggregate.Row) bool { return row.Scope.Undecided.Value > 0 }) {
		return rows
	}
	narrowed := slices.Clone(rows)
	for index := range narrowed {
		narrowed[index].Scope = p.narrowScope(rows[index].Scope, results[index].Key)
	}
	return narrowed
}
