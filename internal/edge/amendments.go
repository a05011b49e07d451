package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// AmendingInput is an input that can learn after an epoch's seal that its summary may be wrong.
type AmendingInput interface {
	// ListAmendments returns such epochs, also those of earlier runs.
	ListAmendments() traffic.EpochSpans
}

const (
	amendmentPollInterval, amendmentTimeout = time.Second, 10 * time.Second
	// minAmendmentInterval limits the changes of the catalog that one edge causes. The edge repeats
	// its amendments every maxAmendmentInterval, since a shard whose clocks are behind takes only a part.
	minAmendmentInterval, maxAmendmentInterval = 30 * time.Second, 10 * time.Minute
)

// sendAmendments keeps the amendments of e.Amender in the catalog, until ctx ends.
func (e *edge) sendAmendments(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	var sent traffic.EpochSpans
	var sentTime time.Time
	for delay := amendmentPollInterval; wait.Sleep(ctx, delay); {
		if e.mayHaveLostAmendments.Swap(false) {
			sentTime = time.Time{}
		}
		spans, age := e.Amender.ListAmendments(), time.Since(sentTime)
		if len(spans) == 0 || age < minAmendmentInterval || slices.Equal(spans, sent) && age < maxAmendmentInterval {
			delay = amendmentPollInterval
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, amendmentTimeout)
		isSent, err := e.uplink.AmendEpochs(callContext, spans)
		cancel()
		if isSent && err == nil {
			sent, sentTime, delay = spans, time.Now(), amendmentPollInterval
		} else if err != nil && ctx.Err() == nil {
			delay = min(2*delay, traffic.EpochDuration)
			failureLog.Do(func() { e.Logger.Warn("mark earlier epochs with late_evidence", "error", err) })
		}
	}
}

// sendLastAmendments is for an edge that stops, and may never start again.
func (e *edge) sendLastAmendments(ctx context.Context) {
	spans := e.Amender.ListAmendments()
	if len(spans) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stopDeliveryTimeout)
	defer cancel()
	if isSent, err := e.uplink.AmendEpochs(ctx, spans); !isSent || err != nil {
		e.Logger.Warn("earlier epochs may lack the mark late_evidence until the edge runs again", "error", err)
	}
}

// applyConfiguration takes a leader's configuration. An edge receives one after every recovery, by a new stream or as IsUnconfirmed.
func (e *edge) applyConfiguration(configuration *ingestpb.Configuration) {
	if !e.confirmOwner(findHashSecret(configuration)) {
		return
	}
	e.noteActivations(e.schemas.getConfiguration(), configuration)
	e.recounts.configuredAt.Store(new(time.Now()))
	e.schemas.replace(configuration)
	e.mayHaveLostAmendments.Store(true)
}
