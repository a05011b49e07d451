package router

import (
	"maps"
	"slices"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// describeCustomers returns what schemas, those of the epochs of request, state about its customers.
// unknownIDs has the customers of its keys that have no prefix in any of the epochs.
func (r *Router) describeCustomers(request *query.Request, schemas []catalog.Schema, customers *customer.Map) (facts coverage.Catalog, unknownIDs map[uint32]bool) {
	droppedNames, unknownIDs := map[string]bool{}, map[uint32]bool{}
	isUnknown := func(id uint32) bool {
		if id == traffic.None {
			return false
		}
		if slices.ContainsFunc(schemas, func(schema catalog.Schema) bool { return r.customers.DescribeMap(schema).HasDropped(id) }) {
			name, _ := customers.Name(id)
			droppedNames[name] = true
		}
		return !slices.ContainsFunc(schemas, func(schema catalog.Schema) bool { return r.customers.DescribeMap(schema).Contains(id) })
	}
	for _, text := range request.Keys {
		if id := query.ParseCustomerID(request.Dimension, text, customers); isUnknown(id) {
			unknownIDs[id] = true
		}
	}
	for field, text := range request.Filters {
		isUnknown(query.ParseCustomerID(field, text, customers))
	}
	// An alert rule counts many keys at once, and tests IsUnknown for each.
	if !request.IsAlert {
		facts.UnmappedCustomers = slices.Sorted(maps.Keys(droppedNames))
	}
	if _, isFiltered := request.Filters[traffic.Customer]; isFiltered || request.Dimension.HasCustomer() {
		for _, schema := range schemas {
			facts.CustomerMaps = append(facts.CustomerMaps, coverage.CustomerMap{Digest: coverage.FormatDigest(schema.Customers.Digest), FirstEpoch: schema.FirstEpoch})
		}
		// A map that was repeated after a recovery has two schemas.
		facts.CustomerMaps = slices.CompactFunc(facts.CustomerMaps, func(a, b coverage.CustomerMap) bool { return a.Digest == b.Digest })
	}
	return facts, unknownIDs
}

// markUnknownCustomers sets IsUnknown in each result of answer whose key has one of unknownIDs. The
// results need not follow the keys of the request: a ranking of groups has one key, and any number of rows.
func markUnknownCustomers(answer *query.Answer, unknownIDs map[uint32]bool, customers *customer.Map) {
	if len(unknownIDs) == 0 {
		return
	}
	for result := range answer.ScanResults {
		result.IsUnknown = result.IsUnknown || unknownIDs[query.ParseCustomerID(answer.Dimension.Dimension, result.Key, customers)]
	}
}

// markDroppedRows makes answer, if it is a ranking, partial for each row whose customer one of schemas has dropped.
func (r *Router) markDroppedRows(answer *query.Answer, request query.Request, schemas []catalog.Schema, customers *customer.Map) {
	// Under a single map, a dropped customer has no row.
	if len(request.Keys) > 0 || len(schemas) == 1 {
		return
	}
	for _, result := range answer.Results {
		request.Keys = append(request.Keys, result.Key)
	}
	facts, _ := r.describeCustomers(&request, schemas, customers)
	answer.Coverage.UnmappedCustomers = facts.UnmappedCustomers
	answer.Partial = answer.Partial || answer.Coverage.IsPartial()
}

// markDroppedOffsets sets the DroppedOffsets of the answer to a request with DenseKeys.
func (r *Router) markDroppedOffsets(answer *query.Answer, request query.Request, schemas []catalog.Schema) {
	if request.DenseKeys == nil || answer.Rows[0].Dense == nil {
		return
	}
	dense := *answer.Rows[0].Dense // A shard's reply can be shared.
	for _, schema := range schemas {
		for _, id := range r.customers.DescribeMap(schema).UnmappedIDs {
			if request.DenseKeys.Contains(traffic.Key{Value: uint64(id)}) {
				dense.DroppedOffsets = append(dense.DroppedOffsets, int(uint64(id)-request.DenseKeys.First.Value))
			}
		}
	}
	slices.Sort(dense.DroppedOffsets)
	dense.DroppedOffsets = slices.Compact(dense.DroppedOffsets)
	answer.Rows[0].Dense = &dense
}
