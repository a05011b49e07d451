package edge

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// If the clocks of an edge and of its shard were ahead together, the shard has summaries of epochs that had not begun. The edge
// counts those epochs a second time, and nothing shows which clock was right. The first summary stands, and is marked.

// noteRepeatedEpoch passes opened to amendRepeatedEpochs if a coordinator has acknowledged an earlier summary of it.
// Only the epoch loop calls it.
func (e *edge) noteRepeatedEpoch(opened openEpoch) {
	if opened.missing != "" || !e.isClockVerified || e.finiteInput != nil || !e.spool.IsRetained(opened.epoch) {
		return
	}
	var unsent traffic.EpochSpans
	select {
	case unsent = <-e.repeatedEpochs:
	default:
	}
	e.repeatedEpochs <- unsent.Add(traffic.EpochSpan{First: opened.epoch, End: opened.epoch + 1})
}

// amendRepeatedEpochs has the catalog mark e.repeatedEpochs, as a rule before they end, until ctx ends.
func (e *edge) amendRepeatedEpochs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case spans := <-e.repeatedEpochs:
			for isMarked := false; !isMarked; {
				callContext, cancel := context.WithTimeout(ctx, amendmentTimeout)
				isSent, err := e.uplink.AmendEpochs(callContext, spans)
				cancel()
				if isMarked = isSent && err == nil; !isMarked && !wait.Sleep(ctx, amendmentPollInterval) {
					return
				}
			}
		}
	}
}
