package coverage

// HasSameEdges reports whether two answers about one scope and time count the same edges, for as many epochs.
// Only then may one answer's keys or totals be combined with the other's counts.
func (c *Coverage) HasSameEdges(other *Coverage) bool {
	return c.CoveredIDs == other.CoveredIDs && c.CoveredEdgeEpochCount == other.CoveredEdgeEpochCount
}
