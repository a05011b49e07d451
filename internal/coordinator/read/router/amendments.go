package router

import (
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listAmendments returns the query.ShardReply.Amendments for a caller whose catalog has version. It must follow the query's barrier.
func (r *Router) listAmendments(request *query.ShardRequest, version uint64) catalog.Amendments {
	return r.store.State().ListAmendments(traffic.EpochSpan{First: request.Epoch + 1 - traffic.Epoch(max(request.EpochCount, 1)), End: request.Epoch + 1}, version)
}
