package workload

// MinRelayEdgeCount is the size from which a region has relays, in a run that has any.
const MinRelayEdgeCount = 8
