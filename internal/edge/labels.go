package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// An edge with labels also repeats its declaration every labelInterval.
const labelInterval, labelTimeout = 10 * time.Minute, 10 * time.Second

// declareLabels keeps the catalog's declared labels of this edge equal to e.Labels, until ctx ends. It declares them at the
// start and after each recovery, also if there are none, since the catalog may have those of an earlier configuration.
func (e *edge) declareLabels(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for delay := leaderPollInterval; wait.Sleep(ctx, delay); {
		callContext, cancel := context.WithTimeout(ctx, labelTimeout)
		isSent, err := e.uplink.DeclareLabels(callContext, e.Labels)
		cancel()
		if err != nil && len(e.Labels) > 0 && ctx.Err() == nil {
			failureLog.Do(func() { e.Logger.Warn("declare the labels", "error", err) })
		}
		if (!isSent || err != nil) && (len(e.Labels) > 0 || status.Code(err) != codes.Unimplemented) {
			delay = min(2*delay, traffic.EpochDuration)
			continue
		}
		var repetition <-chan time.Time
		if delay = leaderPollInterval; len(e.Labels) > 0 {
			repetition = time.After(labelInterval)
		}
		select {
		case <-ctx.Done():
		case <-e.activationChanges:
		case <-repetition:
		}
	}
}

// noteActivations makes declareLabels repeat its declaration if next shows a recovery that previous, which may be nil, does not.
func (e *edge) noteActivations(previous, next *ingestpb.Configuration) {
	isSame := func(a, b *ingestpb.Activation) bool { return proto.Equal(a, b) }
	if !slices.EqualFunc(previous.GetActivations(), next.GetActivations(), isSame) {
		wait.SendSignal(e.activationChanges)
	}
}
