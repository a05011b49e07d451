package router

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/query"
)

// listMapChanges returns a query.MapChange for each of schemas whose customer map differs from that of the previous one.
func listMapChanges(schemas []catalog.Schema, customers *customer.Map) (changes []query.MapChange) {
	listNames := func(ids *roaring.Bitmap) (names []string) {
		for id := range roaring.Values(ids) {
			name, exists := customers.Name(id)
			if !exists {
				break
			}
			names = append(names, name)
		}
		return names
	}
	for index, schema := range schemas[1:] {
		previous := schemas[index].Customers.Digest
		if schema.Customers.Digest == previous {
			continue
		}
		change := query.MapChange{Start: schema.FirstEpoch.Start()}
		if losingIDs, gainingIDs, exists := schema.Customers.DecodeReassignment(previous); exists {
			change.IsKnown, change.LosingNames, change.GainingNames = true, listNames(losingIDs), listNames(gainingIDs)
		}
		changes = append(changes, change)
	}
	return changes
}
