package coverage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/traffic"
)

// Coverage names the edges that an answer counts.
type Coverage struct {
	ExpectedCount int `json:"expected_count"`
	CoveredCount  int `json:"covered_count"`
	// CoveredIDs lists ranges of edge IDs, as in "1-16,18-4000".
	CoveredIDs string `json:"covered_ids"`
	// MissingIDs lists the other expected edges in the same form, also if Options.OmitMissing is set.
	MissingIDs string `json:"-"`
	// An edge-epoch is one expected summary: an edge that is in the scope for one epoch.
	ExpectedEdgeEpochCount int     `json:"expected_edge_epoch_count"`
	CoveredEdgeEpochCount  int     `json:"covered_edge_epoch_count"`
	EdgeEpochShare         float64 `json:"edge_epoch_share"`
	// EstimatedTrafficShare is the share of EstimatedTotal, the scope's traffic in Options.Measure, that the answer counts.
	EstimatedTrafficShare float64 `json:"estimated_traffic_share"`
	EstimatedTotal        float64 `json:"-"`
	// IsLoadUnknown is set if a missing edge has no known load, or a degraded one has no estimate of its loss.
	// The share is then a guess, and bounds nothing.
	IsLoadUnknown bool `json:"load_unknown,omitempty"`
	// IsShardLoadUnknown is set if nothing is known of a whole shard's load. EstimatedTrafficShare
	// then takes its edges to be as busy as the others.
	IsShardLoadUnknown bool `json:"shard_load_unknown,omitempty"`
	// HasUnboundedLoss is set if an edge is missing with traffic.ReasonUnboundedLoss, also if Options.OmitMissing is set.
	HasUnboundedLoss bool `json:"-"`
	// Missing is nil if Options.OmitMissing is set.
	Missing  []Gap `json:"missing,omitzero"`
	Degraded []Gap `json:"degraded"`
	// UnlistedMissing and UnlistedDegraded count the gaps that Options.AbridgesGaps has left out of those lists.
	UnlistedMissing  []GapCount `json:"unlisted_missing,omitempty"`
	UnlistedDegraded []GapCount `json:"unlisted_degraded,omitempty"`
	// IsRosterUnconfirmed is set if the scope may have hosts, or the catalog changes, that the answer does not know.
	IsRosterUnconfirmed bool `json:"roster_unconfirmed,omitempty"`
	// CustomerMaps lists the maps under which the epochs were counted, in an answer that reads customers.
	CustomerMaps []CustomerMap `json:"customer_maps,omitempty"`
	// UnmappedCustomers lists the requested customers that the customer map had dropped in some of the epochs.
	UnmappedCustomers []string `json:"unmapped_customers,omitempty"`
	// Covered lists edge names if Options.ExpandEdges is set.
	Covered []string `json:"covered,omitzero"`
}

// IsPartial reports whether the true counts of the scope may be outside the answer's bounds.
func (c *Coverage) IsPartial() bool {
	return c.CoveredCount < c.ExpectedCount || len(c.Degraded) > 0 || c.IsRosterUnconfirmed || len(c.UnmappedCustomers) > 0
}

// LacksShard reports whether a whole shard is missing, so that the answer hides which of its edges have reported.
func (c *Coverage) LacksShard() bool {
	return slices.ContainsFunc(c.Missing, func(gap Gap) bool {
		return isShardReason(gap.Reason) && (gap.Reason != traffic.ReasonPullLimited || c.IsShardLoadUnknown)
	})
}

// HasConflict reports whether a second host has used the identity of a counted edge. No bound has its traffic if it has stated no counts.
func (c *Coverage) HasConflict() bool {
	return slices.ContainsFunc(c.Degraded, func(gap Gap) bool { return gap.HasReason(traffic.ReasonIdentityConflict) })
}

// HasLossOutsideBounds reports whether a counted edge may lack traffic that only the share allows for: that of a second host
// which has stated no counts, of late evidence, or of a silent exporter.
func (c *Coverage) HasLossOutsideBounds() bool {
	return c.HasUnboundedLoss || slices.ContainsFunc(c.Degraded, func(gap Gap) bool {
		return gap.HasReason(traffic.ReasonIdentityConflict) || gap.HasReason(traffic.ReasonLateEvidence)
	})
}

// isShardReason reports whether reason is one that all edges of a shard get if its query fails.
func isShardReason(reason traffic.Reason) bool {
	return reason == traffic.ReasonShardUnreachable || reason == traffic.ReasonShardRefused || reason == traffic.ReasonNotRetained || reason == traffic.ReasonPullLimited
}

// Options selects the lists of a Coverage and the unit of its traffic. They do not change whether it is partial.
type Options struct {
	// Measure defaults to packets.
	Measure                  traffic.Measure
	OmitMissing, ExpandEdges bool
	// AbridgesGaps bounds the length of Missing and Degraded. In a single epoch, a shard's lists may then be abridged too.
	AbridgesGaps bool
	// IsRange gives each gap an EpochCount.
	IsRange bool
	// Cache may be nil.
	Cache *JoinCache
}

// Decide returns the coverage that facts prove. In a range, an edge can belong to one shard after
// another, and is covered only if each covers it. Decide fails if two shards cover an edge in a single epoch.
func Decide(facts Facts, options Options) (Coverage, error) {
	c := Coverage{
		Degraded:            []Gap{},
		IsRosterUnconfirmed: facts.IsRosterUnconfirmed(),
		CustomerMaps:        facts.Catalog.CustomerMaps,
		UnmappedCustomers:   facts.Catalog.UnmappedCustomers,
	}
	if !options.OmitMissing {
		c.Missing = []Gap{}
	}
	var shards []Shard
	var ids []shardIDs
	edgeCount := 0
	for _, shard := range facts.Shards {
		if len(shard.Expected.Edges) == 0 {
			continue
		}
		if shard.Counted == nil {
			shard.Counted = shard.countAbsent(options, facts.First == facts.Last)
		}
		if slices.ContainsFunc(shard.Counted.Degraded, Gap.IsUnbounded) {
			c.HasUnboundedLoss, shard.Counted = true, shard.Counted.listUnboundedAsMissing(shard.Expected)
		}
		shards, ids = append(shards, shard), append(ids, shardIDs{shard.Expected.IDs, shard.Counted.Covered, shard.Counted.MissingCount > 0})
		edgeCount += len(shard.Expected.Edges)
	}
	joined := options.Cache.load(ids, edgeCount)
	if facts.First == facts.Last && joined.isCoveredTwice {
		return c, errors.New("two shards cover the same edge")
	}
	measure := PacketsIndex
	if options.Measure == traffic.Bytes {
		measure = BytesIndex
	}
	var coveredTraffic, reassignedTraffic float64
	unknownLoadCount := 0
	for index, shard := range shards {
		counted := shard.Counted
		// A shard's own roster counts, since it retains a removed edge whose summaries it has acknowledged.
		c.ExpectedCount += int(counted.Covered.GetCardinality()) + counted.MissingCount - int(joined.moved[index].GetCardinality())
		c.Degraded = appendGaps(c.Degraded, counted.Degraded, shard.Expected, joined.moved[index])
		c.UnlistedDegraded = append(c.UnlistedDegraded, counted.UnlistedDegraded...)
		if !options.OmitMissing {
			c.Missing = appendGaps(c.Missing, counted.Missing, shard.Expected, joined.movedMissing[index])
			c.UnlistedMissing = append(c.UnlistedMissing, counted.UnlistedMissing...)
		}
		coveredEdgeEpochCount := max(counted.EdgeEpochCount-counted.MissingEdgeEpochCount, 0)
		c.ExpectedEdgeEpochCount += counted.EdgeEpochCount
		c.CoveredEdgeEpochCount += coveredEdgeEpochCount
		own := &counted.Traffic[measure]
		coveredTraffic, reassignedTraffic = coveredTraffic+own.Covered, reassignedTraffic+own.Reassigned
		c.EstimatedTotal += own.Covered + own.SumUncounted()
		c.IsLoadUnknown = c.IsLoadUnknown || own.UnknownCount > 0
		// Edges that are covered without traffic, such as exempt ones, show nothing of the others' load.
		if own.Covered+own.SumUncounted() == 0 {
			unknownLoadCount += counted.EdgeEpochCount - coveredEdgeEpochCount
		}
	}
	if (reassignedTraffic > 0 || slices.ContainsFunc(c.Degraded, Gap.hasMismatch)) && facts.Catalog.isUnaffectedByMaps() {
		c.Degraded = removeMismatches(c.Degraded)
		c.UnlistedDegraded = slices.DeleteFunc(c.UnlistedDegraded, func(count GapCount) bool { return count.Reason == traffic.ReasonConfigurationMismatch })
		// The reassigned traffic belongs to other customers, so the answer lacks none of it.
		coveredTraffic = min(coveredTraffic+reassignedTraffic, c.EstimatedTotal)
		if len(c.Degraded) == 0 && c.CoveredEdgeEpochCount == c.ExpectedEdgeEpochCount {
			coveredTraffic = c.EstimatedTotal
		}
	}
	var amended Volume
	c.Degraded, amended = facts.appendAmendedGaps(c.Degraded, shards, options.IsRange)
	c.EstimatedTotal += amended[measure]
	// An abridged list may lack the one gap with an unknown loss.
	c.IsLoadUnknown = c.IsLoadUnknown || slices.ContainsFunc(c.Degraded, Gap.hasUnknownLoss)
	if options.AbridgesGaps {
		c.Missing, c.UnlistedMissing = abridgeGaps(c.Missing, c.UnlistedMissing)
		c.Degraded, c.UnlistedDegraded = abridgeGaps(c.Degraded, c.UnlistedDegraded)
	}
	c.CoveredCount = int(joined.covered.GetCardinality())
	c.CoveredIDs, c.MissingIDs = joined.coveredText, joined.missingText
	if options.ExpandEdges {
		c.Covered = facts.listNames(joined.covered)
	}
	c.IsShardLoadUnknown = unknownLoadCount > 0
	c.IsLoadUnknown = c.IsLoadUnknown || c.IsShardLoadUnknown
	c.EdgeEpochShare, c.EstimatedTrafficShare = 1, 1
	if expectedCount := float64(c.ExpectedEdgeEpochCount); expectedCount > 0 {
		c.EdgeEpochShare = float64(c.CoveredEdgeEpochCount) / expectedCount
		if knownShare := (expectedCount - float64(unknownLoadCount)) / expectedCount; c.EstimatedTotal > 0 && knownShare > 0 {
			c.EstimatedTrafficShare = coveredTraffic / c.EstimatedTotal * knownShare
			c.EstimatedTotal /= knownShare
		} else if c.IsShardLoadUnknown {
			c.EstimatedTrafficShare = 0 // No packet was counted, so the missing edges have all the traffic.
		}
	}
	return c, nil
}

// appendGaps adds one shard's gaps to those of earlier shards. An edge of expected that is in
// moved can have a gap in both, and then gets their sum. The reason of a failed shard has precedence, since LacksShard reads it.
func appendGaps(earlier, added []Gap, expected Expected, moved *roaring.Bitmap) []Gap {
	if len(added) == 0 || !moved.Intersects(expected.IDs) {
		return append(earlier, added...)
	}
	positions, movedCounts := map[string]int{}, map[string]int{}
	for position, gap := range earlier {
		positions[gap.Edge] = position
	}
	for _, edge := range expected.Edges {
		if moved.Contains(uint32(edge.ID)) {
			movedCounts[edge.Name]++
		}
	}
	for _, gap := range added {
		if position, exists := positions[gap.Edge]; exists && movedCounts[gap.Edge] > 0 {
			earlier[position] = earlier[position].add(gap)
			if isShardReason(gap.Reason) {
				earlier[position].Reason = gap.Reason
			}
			movedCounts[gap.Edge]--
		} else {
			earlier = append(earlier, gap)
		}
	}
	return earlier
}

// countAbsent returns the coverage of a shard that has given no counts.
func (s *Shard) countAbsent(options Options, isEpoch bool) *Counted {
	counted := &Counted{
		Covered:               roaring.New(),
		MissingCount:          len(s.Expected.Edges),
		EdgeEpochCount:        s.Expected.EdgeEpochCount,
		MissingEdgeEpochCount: s.Expected.EdgeEpochCount,
	}
	if options.OmitMissing {
		return counted
	}
	edges, reason := s.Expected.Edges, cmp.Or(s.Reason, traffic.ReasonShardUnreachable)
	// In a range, appendGaps needs the name of each edge that another shard lists too.
	if options.AbridgesGaps && isEpoch && len(edges) > maxListedGapCount {
		counted.UnlistedMissing = []GapCount{{Reason: reason, EdgeCount: len(edges) - listedGapsPerReason}}
		if edges = edges[:listedGapsPerReason]; options.IsRange {
			counted.UnlistedMissing[0].MaxEpochCount = 1
		}
	}
	counted.Missing = make([]Gap, len(edges))
	for index, edge := range edges {
		counted.Missing[index] = Gap{Edge: edge.Name, Reason: reason}
		if options.IsRange {
			counted.Missing[index].EpochCount = s.Expected.CountEpochs(edge.ID)
		}
	}
	return counted
}

// listNames returns the name of each edge in ids once.
func (f *Facts) listNames(ids *roaring.Bitmap) []string {
	names := []string{}
	unnamed := ids.Clone()
	for _, shard := range f.Shards {
		for _, edge := range shard.Expected.Edges {
			if unnamed.CheckedRemove(uint32(edge.ID)) {
				names = append(names, edge.Name)
			}
		}
	}
	if f.Catalog.FindName != nil {
		for id := range roaring.Values(unnamed) {
			names = append(names, f.Catalog.FindName(traffic.EdgeID(id)))
		}
	}
	return names
}

// ListCoveredIDs returns the edges of CoveredIDs.
func (c *Coverage) ListCoveredIDs() *roaring.Bitmap { return ParseIDs(c.CoveredIDs) }
