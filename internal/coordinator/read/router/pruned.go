package router

import (
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// A catalog's snapshot does not show whether it has dropped anything. The first shard may still have the changes that do.

// firstEnd is the result of BoundFirstEnd for one catalog.
type firstEnd struct {
	catalog *catalog.Catalog
	epoch   traffic.Epoch
}

// describeUnendedSpan returns peerpb.Report.UnendedSpan.
func (r *Router) describeUnendedSpan() *peerpb.EpochSpan {
	// A compaction between these two reads only shortens the span.
	current := r.store.State().Catalog
	prunedEpoch, err := r.store.FindPrunedEpoch()
	if err != nil || r.shard != catalog.FirstShard {
		return nil
	}
	cached := r.firstEnd.Load()
	if cached == nil || cached.catalog != current {
		cached = &firstEnd{current, current.BoundFirstEnd()}
		r.firstEnd.Store(cached)
	}
	return &peerpb.EpochSpan{First: int64(prunedEpoch), Last: int64(cached.epoch - 1)}
}

// findPrunedEpoch returns the epoch before which the catalog of state may lack records, or 0.
func (r *Router) findPrunedEpoch(state *store.State) (traffic.Epoch, error) {
	prunedEpoch, err := r.store.FindPrunedEpoch()
	if err != nil || prunedEpoch == 0 || r.shard == catalog.FirstShard {
		return prunedEpoch, err
	}
	lowest := prunedEpoch
	for _, member := range state.Catalog.Shard(catalog.FirstShard).Members {
		report, _ := r.reports.FindRecentReport(member.Name) // It describes the past, so any age will do.
		lowest = min(lowest, lowerPrunedEpoch(prunedEpoch, report.Report))
	}
	return lowest, nil
}

// lowerPrunedEpoch returns the first shard's pruned epoch if its report, which may be nil, shows that nothing ended from then up to prunedEpoch.
func lowerPrunedEpoch(prunedEpoch traffic.Epoch, report *peerpb.Report) traffic.Epoch {
	// A member whose cutoff has passed an epoch has applied the changes up to that.
	if span := report.GetUnendedSpan(); span != nil && min(span.GetLast(), report.GetCutoffEpoch()-1) >= int64(prunedEpoch) {
		return min(prunedEpoch, traffic.Epoch(span.GetFirst()))
	}
	return prunedEpoch
}

// findLayerOrigin is findOrigin for a read of layer from start on. The time before a later layer's first edge is no part of its rates.
func findLayerOrigin(current *catalog.Catalog, prunedEpoch traffic.Epoch, layer traffic.Layer, start time.Time) traffic.Epoch {
	firstEpoch := current.FindLayerFirstEpoch(layer)
	// Before prunedEpoch, the layer may have had edges whose records are deleted.
	if firstEpoch > max(current.FindFirstEpoch(catalog.AnyShard), prunedEpoch) && traffic.EpochAt(start) >= prunedEpoch {
		return firstEpoch
	}
	return findOrigin(current, prunedEpoch)
}

// findOrigin returns the first epoch that the cluster may have counted.
func findOrigin(current *catalog.Catalog, prunedEpoch traffic.Epoch) traffic.Epoch {
	firstEpoch := current.FindFirstEpoch(catalog.AnyShard)
	// A pruned record has left either no edge with the first ID, or a successor that starts by prunedEpoch.
	if prunedEpoch > 0 && (firstEpoch <= prunedEpoch || current.Edge(1) == nil) {
		return 0
	}
	return firstEpoch
}
