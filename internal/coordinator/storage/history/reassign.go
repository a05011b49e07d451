package history

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// A shard that learns of a customer map only after it has deleted the summaries has recorded those epochs under the previous one.
// Such a period is read as summary.Summary.ReassignCustomers reads one summary.

// reassignedPeriod is a period with the epochs held, whose tables are invalid for the customers in losingIDs.
type reassignedPeriod struct {
	held      Range
	losingIDs *roaring.Bitmap
}

// addReassigned lists p, a mismatched period, in s. It returns false if none of its counts by customer can be read.
func (r *Reader) addReassigned(s *Snapshot, p period, held Range, marker *historypb.Marker) bool {
	runs := marker.GetRuns()
	sumsCustomers := s.request.ReadsOnlySums && slices.ContainsFunc(s.request.Keys, func(keys traffic.KeyRange) bool {
		return findCustomer(s.request.Dimension, keys.First) != findCustomer(s.request.Dimension, keys.Last)
	})
	if r.FindLosingIDs == nil || len(runs) == 0 || sumsCustomers || r.hasDelayedMap(p, marker) {
		return false
	}
	losingIDs := roaring.New()
	for _, run := range runs {
		ids := r.FindLosingIDs(convertRun(run), run.GetCustomerMapDigest())
		if ids == nil {
			return false
		}
		losingIDs.Or(ids)
	}
	s.reassignedPeriods[p] = reassignedPeriod{held, losingIDs}
	return true
}

func findCustomer(dimension traffic.Dimension, key traffic.Key) uint32 {
	if dimension.IsPair() {
		return key.Group
	}
	return uint32(key.Value)
}

// omitReassigned removes the invalid keys from t, a table of p in scope, if p is among s.reassignedPeriods.
// Their sum is not among the keys that were read, so the table's total bounds it.
func (s *Snapshot) omitReassigned(t *table, p period, scope aggregate.Scope) {
	reassigned, exists := s.reassignedPeriods[p]
	if !exists || reassigned.losingIDs.IsEmpty() || t.scopes.Packets.Total == 0 {
		return
	}
	keptCount := 0
	for index, entry := range t.entries {
		if !reassigned.losingIDs.Contains(findCustomer(s.request.Dimension, entry.Key)) {
			if t.entries[keptCount] = entry; len(t.keyThresholds) > 0 {
				t.keyThresholds[keptCount] = t.keyThresholds[index]
			}
			keptCount++
		}
	}
	t.entries, t.keyThresholds = t.entries[:keptCount], t.keyThresholds[:min(keptCount, len(t.keyThresholds))]
	for offset := 0; t.dense != nil && offset < len(t.dense.Values); offset++ {
		if reassigned.losingIDs.Contains(uint32(s.request.Keys[0].First.Value) + uint32(offset)) {
			t.dense.Values[offset], t.dense.Variances[offset] = 0, 0
		}
	}
	t.scopes = t.scopes.AddReassigned(summary.Counts{
		Packets: interval.Estimate{Value: t.scopes.Packets.Total}, Bytes: interval.Estimate{Value: t.scopes.Bytes.Total},
	})
	t.coverage.MarkReassigned(t.coverage.CoveredVolume)
	expected := s.loadRoster(reassigned.held).Expect(scope)
	// An edge that is exempt from the direction can count it all the same, and the table then needs a degraded edge.
	isExempt := func(edge traffic.Edge) bool { return !edge.HasTraffic(s.request.Direction) }
	edges := slices.DeleteFunc(slices.Clone(expected.Edges), func(edge traffic.Edge) bool { return !t.coverage.Covered.Contains(uint32(edge.ID)) })
	if slices.ContainsFunc(edges, func(edge traffic.Edge) bool { return !isExempt(edge) }) {
		edges = slices.DeleteFunc(edges, isExempt)
	}
	for _, edge := range edges {
		epochCount := expected.CountEpochs(edge.ID) - t.coverage.Missing[edge.ID].EpochCount - t.coverage.Degraded[edge.ID].EpochCount
		if p.isLate() {
			epochCount = int(t.lateEpochCounts[uint32(edge.ID)]) - t.coverage.Degraded[edge.ID].EpochCount
		}
		if epochCount > 0 {
			t.coverage.Degraded.Add(edge.ID, coverage.Gap{Edge: edge.Name, Reason: traffic.ReasonConfigurationMismatch, EpochCount: epochCount})
		}
	}
}
