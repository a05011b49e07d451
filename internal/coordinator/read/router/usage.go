package router

import (
	"math"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/storage/history"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/historypb"
)

// readUsage returns history.ReadUsage of this shard, or nil.
func (r *Router) readUsage() *historypb.Usage {
	usage, err := history.ReadUsage(r.store.HistoryDB())
	r.replica.ReportReadError(err)
	return usage
}

// isInLayer reports whether this coordinator's shard is in layer. Otherwise its own history says nothing of what that layer retains.
func (r *Router) isInLayer(current *catalog.Catalog, layer traffic.Layer) bool {
	return current.Shard(r.shard).Layer.Name == layer
}

// listUsages returns the newest known usage of history of each shard of layer that has reported.
func (r *Router) listUsages(current *catalog.Catalog, layer traffic.Layer) (usages []*historypb.Usage) {
	for _, number := range current.ListLayerShards(layer) {
		if number == r.shard {
			usages = append(usages, r.readUsage())
			continue
		}
		var newest *historypb.Usage
		var newestTime time.Time
		for _, member := range current.Shard(number).Members {
			// A shard refuses a range that it has evicted since, so any age will do.
			if report, _ := r.reports.FindRecentReport(member.Name); report.GetHistoryUsage() != nil && report.Time().After(newestTime) {
				newest, newestTime = report.GetHistoryUsage(), report.Time()
			}
		}
		if newest != nil {
			usages = append(usages, newest)
		}
	}
	return usages
}

// readsOneField reports whether the table that answers request has a single field. A derived field is read from src_prefix.
func readsOneField(request *query.Request) bool {
	var fields []traffic.Dimension
	for _, field := range request.Dimension.Fields() {
		fields = append(fields, field.ID)
	}
	for field := range request.Filters {
		fields = append(fields, field)
	}
	for index, field := range fields {
		if field.IsDerived() {
			fields[index] = traffic.SrcPrefix
		}
	}
	return len(slices.Compact(fields)) == 1
}

// describeHistory returns the status of a shard with usage, which may be nil.
func (r *Router) describeHistory(usage *historypb.Usage) *api.HistoryStatus {
	if usage == nil {
		return nil
	}
	retention := r.limits.FindRetention()
	status := &api.HistoryStatus{
		BudgetBytes: usage.GetBudgetBytes(), CoarseningFactor: 1 << usage.GetCoarsening(), OverloadFactor: 1 << usage.GetOverloadCoarsening(),
		BytesAfter30Days: history.ProjectBytes(usage, retention.Summaries, retention.Reports, 30*24*time.Hour),
		FinalBytes:       history.ProjectBytes(usage, retention.Summaries, retention.Reports, history.MaxReportRetention),
	}
	for _, level := range history.ListLevels(usage) {
		described := api.HistoryLevel{Level: level.Name, StoredBytes: level.StoredBytes, IsShortened: level.IsShortened}
		if level.First != math.MaxInt64 {
			described.Start = level.First.Start()
		}
		status.StoredBytes += level.StoredBytes
		status.Levels = append(status.Levels, described)
	}
	return status
}
