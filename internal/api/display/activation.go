package display

import (
	"fmt"

	"github.com/rivermark/sketchmon/internal/api"
)

// NewActivation describes the result of `recover activate`. The CSV form has one row per shard.
func NewActivation(activation api.Activation) *Document {
	d := &Document{value: activation}
	d.addRecord("shard", "state", "leader", "catalog_version")
	for _, shard := range activation.Shards {
		d.addRecord(shard.Shard, shard.State, shard.Leader, shard.CatalogVersion)
		d.addLine("Shard %d: %s%s", shard.Shard, shard.State, chooseText(shard.Leader != "", fmt.Sprintf(", led by %s", shard.Leader)))
		if shard.State == api.ShardUnavailable {
			d.addLine("  If you have made a copy of it, start that, and repeat this command.")
		}
	}
	if epoch := activation.UnconfirmedEpoch; epoch != nil {
		d.addLine("Changes since %s may be lost. Repeat them, then run `sketchmon fleet confirm`.", epoch.Start().UTC().Format("2006-01-02T15:04:05Z"))
		d.addLine("Until then, all answers are partial, and the edges of the activated shards spool.")
	}
	return d
}
