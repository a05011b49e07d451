package workload

// MinRelayEdgeCount is the size from which a region has relays, in a run that has any.
const MinRelayEdgeCount = 8

// IsUnreachable reports whether the edge at index is one of unreachableCount edges, spread evenly over the fleet, that a run leaves out.
func (w *Workload) IsUnreachable(index, unreachableCount int) bool {
	return index*unreachableCount/len(w.Edges) != (index+1)*unreachableCount/len(w.Edges)
}
