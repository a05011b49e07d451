package edge

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// ExporterRoster is an input that expects the exporters which it has learned. Its shard keeps
// a copy of them, so that a new data directory still expects one that has stopped.
type ExporterRoster interface {
	// ExportExporters returns the copy, or nil until the data directory has had RestoreExporters.
	ExportExporters() ([]byte, error)
	// RestoreExporters adds the exporters of the shard's copy, which is empty if there is none.
	// The epochs that the input has finished before firstEpoch lack one of them.
	RestoreExporters(encoded []byte) (firstEpoch traffic.Epoch, _ error)
}

const (
	// While summaries are held for the shard's copy, leaderPollInterval follows
	// an attempt without a leader, and restoreRetryDelay one that has failed.
	leaderPollInterval, restoreRetryDelay = 100 * time.Millisecond, time.Second
	exporterSyncTimeout                   = 5 * time.Second
	// directoryEpochFileName has SyncExportersRequest.directory_epoch. The directories of release 069217c1 lack it.
	directoryEpochFileName = "exporters-epoch"
)

// awaitExporters makes the spool hold summaries if the data directory lacks the shard's copy of the exporters.
func (e *edge) awaitExporters() {
	if e.Exporters != nil {
		encoded, err := e.Exporters.ExportExporters()
		e.awaitsExporters.Store(encoded == nil && err == nil)
	}
}

// syncExporters restores e.Exporters, and then keeps the shard's copy current until ctx ends.
func (e *edge) syncExporters(ctx context.Context) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	stored, _ := readChecksummedFile(filepath.Join(e.DataDirectory, directoryEpochFileName))
	directoryEpoch, _ := strconv.ParseInt(string(stored), 10, 64) // It is 0 after either error.
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		err := e.exchangeExporters(ctx, &directoryEpoch)
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { e.Logger.Warn("synchronize the expected exporters with the shard", "error", err) })
		}
		switch {
		case !e.awaitsExporters.Load():
			delay = traffic.EpochDuration
		case err == nil:
			delay = leaderPollInterval
		default:
			delay = restoreRetryDelay
		}
	}
}

func (e *edge) exchangeExporters(ctx context.Context, directoryEpoch *int64) error {
	encoded, err := e.Exporters.ExportExporters()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, exporterSyncTimeout)
	defer cancel()
	response, err := e.uplink.SyncExporters(ctx, &ingestpb.SyncExportersRequest{Exporters: encoded, DirectoryEpoch: *directoryEpoch})
	if response == nil || encoded != nil {
		return err
	}
	*directoryEpoch = response.GetEpoch()
	data := strconv.AppendInt(nil, *directoryEpoch, 10)
	writeErr := wait.RunWithin(DiskTimeout, func() error {
		return writeChecksummedFile(filepath.Join(e.DataDirectory, directoryEpochFileName), data)
	})
	firstEpoch, err := e.Exporters.RestoreExporters(response.GetExporters())
	e.discardHeldSummaries(firstEpoch)
	if e.awaitsExporters.Swap(false) {
		e.uplink.NotifySealed()
	}
	return errors.Join(err, writeErr)
}

// restoration is a result of RestoreExporters, and the uptime just after it.
type restoration struct {
	firstEpoch traffic.Epoch
	uptime     time.Duration
	bootID     string
}

// lacksExporter reports whether held is of an epoch that RestoreExporters has found to lack an exporter.
// It compares uptimes, so that a step of the clock cannot select the epochs after that call.
func (e *edge) lacksExporter(epoch traffic.Epoch, held heldSummary) bool {
	restored := e.restoration.Load()
	return restored != nil && epoch < restored.firstEpoch && (held.bootID != restored.bootID || epoch.End().Sub(held.bootTime) <= restored.uptime)
}

// discardIfLacking reports whether held must be discarded, and then records its loss.
func (e *edge) discardIfLacking(epoch traffic.Epoch, held heldSummary) bool {
	isDiscarded := e.lacksExporter(epoch, held) && !bytes.Equal(held.summary, held.replacement)
	if isDiscarded {
		e.recordLoss(epoch, "an exporter of the edge's previous data directory had sent nothing")
	}
	return isDiscarded
}

// discardHeldSummaries discards those before firstEpoch that are not missing. releaseSummaries discards
// any that the spool cannot read now, or does not have yet.
func (e *edge) discardHeldSummaries(firstEpoch traffic.Epoch) {
	uptime, _ := e.readBootTime()
	e.restoration.Store(&restoration{firstEpoch, uptime.Elapsed, uptime.BootID})
	e.reportSpoolError(e.spool.Release(func(epoch traffic.Epoch, payload []byte) (_ []byte, isDiscarded bool) {
		return nil, e.discardIfLacking(epoch, decodeHeldSummary(payload))
	}))
}
