package edge

import (
	"github.com/rivermark/sketchmon/internal/edge/controller"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/stats/bundle"
	"github.com/rivermark/sketchmon/internal/stats/summary"
)

// offerFeed gives the uplink what the site's relay gets for encoded, which is the result of the
// last encodeSummary, of measurements. It does nothing if the summary must travel by itself.
func (e *edge) offerFeed(encoded []byte, measurements []meter.Measurement) {
	if !e.uplink.HasRelay() {
		return
	}
	roundings := make([]controller.Rounding, len(measurements))
	for index := range measurements {
		roundings[index] = e.lastRoundings[measurements[index].Direction]
	}
	if data := controller.EncodeFeed(encoded, roundings, measurements, e.random); data != nil {
		e.uplink.OfferFeed(uplink.Feed{Epoch: measurements[0].Epoch, Digest: summary.ComputeDigest(encoded), Data: data, Record: bundle.FindRecord(data)})
	}
}
