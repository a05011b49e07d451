package aggregate

import (
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// CanViewNone reports whether ViewNone supports scope in dimension.
func (a *Aggregate) CanViewNone(scope Scope, dimension traffic.Dimension) bool {
	return scope.Edge == "" && scope.Selector == nil && dimension.IsPushableField() && !a.isTotals(dimension) && sketch.FindKind(a.config.Schema.Kind).ListsKeys()
}

// ViewNone is ViewFrom for a caller that looks up only the key none, as one that needs just totals and
// coverage does. That key is the first of a summary's table, so no other is decoded or summed.
func (a *Aggregate) ViewNone(revision uint64, scope Scope, dimension traffic.Dimension) (view *View, err error) {
	id := viewID{scope, dimension}
	cache, err := a.findCache(id)
	if err != nil {
		return nil, err
	}
	for _, cached := range []*View{cache.whole.Load(), cache.none.Load()} {
		if cached != nil && cached.Revision >= revision {
			return cached, nil
		}
	}
	err = a.readCache(cache, id, revision, false, func() error {
		sum, err := summary.SumNoneCounts(cache.sources.tables)
		if err != nil {
			return err
		}
		var entries []summary.Entry
		if sum.Packets.Value > 0 {
			entries = []summary.Entry{{Counts: sum}}
		}
		view = cache.sources.newView(entries)
		cache.none.Store(view)
		return nil
	})
	return view, err
}
