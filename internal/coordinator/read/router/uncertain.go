package router

import (
	"slices"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
)

// listUncertainSpans returns every reason for which the catalog of state may lack a change. isCurrent is from Syncer.RefreshCatalog.
func listUncertainSpans(state *store.State, isCurrent bool) catalog.UncertainSpans {
	spans := state.Catalog.ListUncertainSpans()
	if !isCurrent {
		spans = append(spans, catalog.NewUnboundedSpan(catalog.ReasonOutdated))
	}
	// A repeated join or correction can apply to any epoch.
	if state.IsRosterUnconfirmed() {
		spans = append(spans, catalog.NewUnboundedSpan(catalog.ReasonUnconfirmed))
	}
	return spans
}

// describeUncertainSpans returns api.Status.UncertainSpans.
func describeUncertainSpans(current *catalog.Catalog) (described []api.UncertainSpan) {
	for _, span := range current.ListUncertainSpans() {
		regions := slices.DeleteFunc(slices.Clone(span.Scope.Regions), func(region string) bool { return region == "" })
		described = append(described, api.UncertainSpan{FirstEpoch: span.FirstEpoch, LastEpoch: span.EndEpoch - 1, Regions: regions, Reason: string(span.Reason)})
	}
	return described
}
