package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// ScopeNarrower returns the scope of one key of a request, given that of its table.
type ScopeNarrower func(scope interval.Scope, key string) interval.Scope

// NewScopeNarrower returns a function that takes the reassigned packets out of the scope of a key, and the undecided ones if its
// customer shares no address. It changes nothing unless customers has mapDigest, which is that of the map with which the edges have counted.
func NewScopeNarrower(request Request, customers *customer.Map, mapDigest uint64) ScopeNarrower {
	return newScopeNarrower(request, customers, func(uint32) bool { return customers.Digest() == mapDigest })
}

// newScopeNarrower is NewScopeNarrower for the customers whose rows in customers are those with which the edges have counted.
func newScopeNarrower(request Request, customers *customer.Map, hasSameRows func(id uint32) bool) ScopeNarrower {
	return func(scope interval.Scope, key string) interval.Scope {
		if request.IsScopeTotal() {
			return scope.ExcludeReassigned()
		} else if !canNarrow(scope) || request.IsTotalOnly {
			return scope
		}
		id := cmp.Or(ParseCustomerID(request.Dimension, key, customers), ParseCustomerID(traffic.Customer, request.Filters[traffic.Customer], customers))
		switch isSharing := customers.MayOwnUndecided(id); {
		case isSharing && id == traffic.None, !hasSameRows(id):
			return scope
		case isSharing:
			return scope.ExcludeReassigned()
		default:
			return scope.ExcludeReassigned().ExcludeUndecided()
		}
	}
}

func canNarrow(scope interval.Scope) bool { return scope.Undecided.Value+scope.Reassigned.Value > 0 }

// newScopeNarrower returns a function that changes nothing for a customer whose rows may differ among the maps of the epochs or of their edges.
func (e *Engine) newScopeNarrower(request Request) ScopeNarrower {
	// A catalog that is pruned lists its oldest map for the epochs before it too.
	maps := e.Catalog.CustomerMaps
	hasOneMap := len(maps) == 1 && maps[0].FirstEpoch <= e.Epoch+1-traffic.Epoch(max(e.EpochCount, 1))
	hasSameMap := (hasOneMap || e.EpochCount <= 1 && request.Steps.EpochCount == 0) && e.Customers.Digest() == e.Schema.CustomerMapDigest
	return newScopeNarrower(request, e.Customers, func(id uint32) bool {
		if e.Catalog.LoadReassignments == nil {
			return hasSameMap
		}
		ids, isComplete := e.Catalog.LoadReassignments()
		return (hasSameMap || isComplete) && !ids.Contains(id)
	})
}

// restrictBounds makes p leave other customers' traffic out of its bounds: that which edges have counted under an earlier
// customer map, and the total that would limit an upper bound. It reports whether the upper bound of one of rows needs that traffic.
func (e *Engine) restrictBounds(p *plan, rows []aggregate.Row) bool {
	narrowScope := p.narrowScope
	p.narrowScope = func(scope interval.Scope, key string) interval.Scope {
		scope.IsTotalInexact = true
		return narrowScope(scope, key).ExcludeReassigned()
	}
	return slices.ContainsFunc(rows, func(row aggregate.Row) bool {
		return row.Scope.Reassigned.Value > 0 && narrowScope(row.Scope, e.formatKey(p, row.Keys)).Reassigned.Value > 0
	})
}

// IsScopeTotal reports whether r asks only for the total of all keys, which includes those that a late customer map omits.
func (r *Request) IsScopeTotal() bool { return r.IsTotalOnly && len(r.Filters) == 0 && !r.IsRestricted }

// markReassignedKeys states that a, a ranking of all customers from replies, may lack the keys that a late customer map has left out.
func (a *Answer) markReassignedKeys(replies []*ShardReply) {
	measure, reassigned := coverage.PacketsIndex, 0.0
	if a.Measure == traffic.Bytes {
		measure = coverage.BytesIndex
	}
	for _, reply := range replies {
		reassigned += reply.Coverage.Traffic[measure].Reassigned
	}
	if reassigned > 0 {
		a.MayOmitKeys, a.MaxOmittedEstimate = true, max(a.MaxOmittedEstimate, math.Ceil(reassigned))
	}
}

// ListCountedCustomers returns the customers to which the keys or the filter of r confine it, or nil.
func (r *Request) ListCountedCustomers(customers *customer.Map) (ids []uint32) {
	if id := ParseCustomerID(traffic.Customer, r.Filters[traffic.Customer], customers); id != traffic.None {
		return []uint32{id}
	}
	for _, key := range r.Keys {
		ids = append(ids, ParseCustomerID(r.Dimension, key, customers))
	}
	if r.IsTotalOnly || r.DenseKeys != nil || slices.Contains(ids, traffic.None) {
		return nil
	}
	return ids
}

// narrowRows returns rows with the scopes of results, which are in the same order.
func (p *plan) narrowRows(rows []aggregate.Row, results []Result, isRestricted bool) []aggregate.Row {
	if !isRestricted && !slices.ContainsFunc(rows, func(row aggregate.Row) bool { return canNarrow(row.Scope) }) {
		return rows
	}
	narrowed := slices.Clone(rows)
	for index := range narrowed {
		narrowed[index].Scope = p.narrowScope(rows[index].Scope, results[index].Key)
	}
	return narrowed
}
