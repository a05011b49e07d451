package ingest

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// checkLayer refuses a summary whose counts have another time basis than the answers of this shard's layer state.
func (a *admission) checkLayer(whole *summary.Summary) error {
	current := a.config.Store.State().Catalog
	for direction := range traffic.Direction(traffic.DirectionCount) {
		sealed := whole.SelectDirection(direction)
		if sealed == nil || sealed.Missing != "" || sealed.MaxDelaySeconds == 0 && current.Shard(a.config.Shard).Layer.MaxDelay == 0 {
			continue
		}
		switch layer, delay := current.FindShardLayer(a.config.Shard), time.Duration(sealed.MaxDelaySeconds)*time.Second; {
		case delay == 0:
			return fmt.Errorf("layer %s counts flows, and the edge does not; enroll it in another layer", layer.Name)
		case layer.MaxDelay == 0:
			return fmt.Errorf("the edge counts flows, and layer %s does not; enroll it in a layer from `sketchmon init --max-delay %s`", layer.Name, delay)
		case delay > layer.MaxDelay:
			return fmt.Errorf("the edge's max_delay of %s exceeds the %s of layer %s; lower the first, or raise max_delay on the layer's coordinators", delay, layer.MaxDelay, layer.Name)
		}
	}
	return nil
}
