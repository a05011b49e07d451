package ingest

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// refuseForLayer commits a Missing summary instead of candidate, so that answers name the reason and no epoch waits
// for the edge. cause is from checkLayer, and the edge logs it.
func (a *admission) refuseForLayer(candidate store.Summary, decoded *summary.Summary, isLive bool, cause error, acknowledge acknowledgeFunc) {
	candidate.Data = decoded.EncodeAsMissing(traffic.ReasonWrongLayer)
	a.submitSummary(candidate, isLive, func(outcome ingestpb.Acknowledgement_Outcome, detail string) {
		if outcome == ingestpb.Acknowledgement_OUTCOME_ACCEPTED || outcome == ingestpb.Acknowledgement_OUTCOME_DUPLICATE {
			outcome, detail = ingestpb.Acknowledgement_OUTCOME_INVALID, ingestpb.WrongLayerPrefix+cause.Error()
		}
		acknowledge(outcome, detail)
	})
}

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
