package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// AmendingInput is an input that can learn after an epoch's seal that its summary may be wrong.
type AmendingInput interface {
	// ListAmendments returns such epochs of the last day, also those of earlier runs.
	ListAmendments() traffic.EpochSpans
}

const (
	amendmentPollInterval, amendmentTimeout = time.Second, 10 * time.Second
	// minAmendmentInterval limits the changes of the catalog that one edge causes. The
	// edge repeats its amendments every maxAmendmentInterval, since a recovery can have lost them.
	minAmendmentInterval, maxAmendmentInterval = 30 * time.Second, 10 * time.Minute
)

// sendAmendments keeps the amendments of e.Amender in the catalog, until ctx ends.
func (e *edge) sendAmendments(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	var sent traffic.EpochSpans
	var sentTime time.Time
	for delay := amendmentPollInterval; wait.Sleep(ctx, delay); {
		spans := e.Amender.ListAmendments()
		if len(spans) == 0 || slices.Equal(spans, sent) && time.Since(sentTime) < maxAmendmentInterval {
			delay = amendmentPollInterval
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, amendmentTimeout)
		isSent, err := e.uplink.AmendEpochs(callContext, spans)
		cancel()
		if delay = min(2*delay, traffic.EpochDuration); isSent && err == nil {
			sent, sentTime, delay = spans, time.Now(), minAmendmentInterval
		} else if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { e.Logger.Warn("mark earlier epochs with late_evidence", "error", err) })
		}
	}
}
