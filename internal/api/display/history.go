package display

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
)

// addHistory shows the disk space of all shards' history, and for each level the earliest start of any shard,
// or the latest that the budget has caused.
func (d *Document) addHistory(shards []api.ShardStatus) {
	var sum api.HistoryStatus
	var coarsened, overloaded []string
	for _, shard := range shards {
		if shard.IsDeferring {
			d.addLine("DEFERRING:    shard %d lacks disk space, and its edges lose the summaries that wait for over a day", shard.Shard)
		}
		history := shard.History
		if history == nil {
			continue
		}
		sum.StoredBytes, sum.BudgetBytes, sum.FinalBytes = sum.StoredBytes+history.StoredBytes, sum.BudgetBytes+history.BudgetBytes, sum.FinalBytes+history.FinalBytes
		if history.CoarseningFactor > 1 {
			coarsened = append(coarsened, fmt.Sprintf("%d times on shard %d", history.CoarseningFactor, shard.Shard))
		}
		if history.OverloadFactor > 1 {
			overloaded = append(overloaded, fmt.Sprintf("%d times on shard %d", history.OverloadFactor, shard.Shard))
		}
		for _, level := range history.Levels {
			index := slices.IndexFunc(sum.Levels, func(other api.HistoryLevel) bool { return other.Level == level.Level })
			if index < 0 {
				sum.Levels = append(sum.Levels, level)
			} else if joined := &sum.Levels[index]; level.IsShortened && (!joined.IsShortened || level.Start.After(joined.Start)) ||
				!joined.IsShortened && !level.Start.IsZero() && (joined.Start.IsZero() || level.Start.Before(joined.Start)) {
				*joined = level
			}
		}
	}
	if sum.Levels == nil {
		return
	}
	d.addLine("History:      %s of a budget of %s%s", formatQuantity(float64(sum.StoredBytes), "B"), formatQuantity(float64(sum.BudgetBytes), "B"),
		chooseText(sum.FinalBytes > 0, "; full retention takes about "+formatQuantity(float64(sum.FinalBytes), "B")))
	if coarsened != nil {
		d.addLine("              COARSENED for history_bytes, %s: small keys have wider bounds", strings.Join(coarsened, ", "))
	}
	if overloaded != nil {
		d.addLine("              COARSENED for the leader's CPU, %s: new epochs have wider bounds until history has caught up", strings.Join(overloaded, ", "))
	}
	for _, level := range sum.Levels {
		if !level.Start.IsZero() {
			d.addLine("              %-12s since %s%s", level.Level, level.Start.UTC().Format(time.RFC3339), chooseText(level.IsShortened, ", SHORTENED for history_bytes"))
		}
	}
}
