package edge

import (
	"context"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// An edge repeats its declaration every labelInterval, since a recovery can have lost it.
const labelInterval, labelTimeout = 10 * time.Minute, 10 * time.Second

// declareLabels keeps the catalog's declared labels of this edge equal to e.Labels, until ctx ends.
// An edge without labels declares that once, in case an earlier configuration had some.
func (e *edge) declareLabels(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for delay := leaderPollInterval; wait.Sleep(ctx, delay); {
		callContext, cancel := context.WithTimeout(ctx, labelTimeout)
		isSent, err := e.uplink.DeclareLabels(callContext, e.Labels)
		cancel()
		switch {
		case len(e.Labels) == 0 && (isSent && err == nil || status.Code(err) == codes.Unimplemented):
			return
		case isSent && err == nil:
			delay = labelInterval
		default:
			delay = min(2*delay, traffic.EpochDuration)
		}
		if err != nil && len(e.Labels) > 0 && ctx.Err() == nil {
			failureLog.Do(func() { e.Logger.Warn("declare the labels", "error", err) })
		}
	}
}
