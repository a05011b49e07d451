package edge

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// maxKnownInterfaceCount limits the memory of interfaceRegistry, since an exporter can state any interface.
const maxKnownInterfaceCount = 8 * traffic.MaxInterfaceCount

// interfaceRegistry finds the interfaces of an edge that have the same value, also in different epochs or directions.
type interfaceRegistry struct {
	// names has the name of each value so far, or "" if it has had several.
	names map[uint32]string
}

// markCollisions returns totals with traffic.CollisionSuffix after each name whose value another one has had.
func (r *interfaceRegistry) markCollisions(totals traffic.InterfaceTotals) traffic.InterfaceTotals {
	if r.names == nil || len(r.names) > maxKnownInterfaceCount {
		r.names = map[uint32]string{}
	}
	hasCollision := false
	for _, total := range totals {
		value := traffic.EncodeInterface(total.Name)
		if name, exists := r.names[value]; !exists {
			r.names[value] = total.Name
		} else if name != total.Name {
			r.names[value], hasCollision = "", true
		}
	}
	if !hasCollision {
		return totals
	}
	marked := slices.Clone(totals)
	for index, total := range marked {
		if r.names[traffic.EncodeInterface(total.Name)] != total.Name {
			marked[index].Name += traffic.CollisionSuffix
		}
	}
	return traffic.InterfaceTotals(nil).Add(marked...)
}
