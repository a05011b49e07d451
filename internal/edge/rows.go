package edge

import (
	"context"
	"slices"
	"time"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/rowsender"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// Sample rows take at most 1/rowSpoolDivisor of Config.SpoolBytes, beside the summaries.
	rowSpoolDivisor = 4
	// rowDeliveryTimeout is how long an edge that ends for good waits for its last sample rows to be stored.
	rowDeliveryTimeout = 5 * time.Second
	// stopDeliveryTimeout replaces it for an edge that is only stopped. That may be a restart, which must be brief.
	stopDeliveryTimeout = time.Second
)

// newRowSender needs the spool and the sample memories.
func (e *edge) newRowSender() *rowsender.Sender {
	return rowsender.New(rowsender.Config{
		DataDirectory:    e.DataDirectory,
		SpoolBytes:       e.SpoolBytes / rowSpoolDivisor,
		Memories:         e.samples.memories,
		ListUnsentEpochs: func() []traffic.Epoch { return slices.Concat(e.spool.PendingEpochs(), e.spool.ListSendableEpochs()) },
		Now:              e.Now,
		Logger:           e.Logger,
	})
}

// queueRows has the sample rows of an epoch drawn, once encoded, the summary of measurements, is spooled.
func (e *edge) queueRows(epoch traffic.Epoch, measurements []meter.Measurement, encoded []byte, isHeld bool) {
	sealed := rowsender.SealedEpoch{Epoch: epoch, IsHeld: isHeld, Digest: summary.ComputeDigest(encoded), Checksum: summary.ComputeChecksum(encoded)}
	for _, measurement := range measurements {
		sealed.CustomerMapDigests[measurement.Direction] = measurement.Schema.CustomerMapDigest
	}
	e.rows.AddEpoch(sealed)
}

// deliverRows follows the last summary of an edge that may not run again.
func (e *edge) deliverRows(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	e.rows.Deliver(ctx)
}
