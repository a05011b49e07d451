package planning

import (
	"bytes"
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// checkpointBlobName is the blob of each shard that holds the result of allocator.Duplex.ExportCheckpoint.
const checkpointBlobName = "planner"

// restoreCheckpoint gives a new planner the state of the previous leader's. A plan can do without it.
func (p *Service) restoreCheckpoint() {
	blob, err := p.store.ReadBlob(checkpointBlobName)
	if err == nil {
		err = p.planner.RestoreCheckpoint(blob.Data)
	}
	if err != nil {
		p.logger.Warn("the planner starts without the previous leader's state", "error", err)
	}
}

// StoreCheckpoints makes the leader store its planner's checkpoint once an epoch, if that has changed, until ctx ends.
func (p *Service) StoreCheckpoints(ctx context.Context) {
	p.tasks.RepeatAsLeader(ctx, "store the planner's checkpoint", traffic.EpochDuration, 2*traffic.EpochDuration, func(ctx context.Context) error {
		// The version is read first, so that the write fails if another leader has written since the export.
		stored, err := p.store.ReadBlob(checkpointBlobName)
		if err != nil {
			return err
		}
		var data []byte
		if p.epochs.WaitForIdleTime(ctx) != nil || p.usePlanner(func(planner *allocator.Duplex, _ time.Time) error {
			data = planner.ExportCheckpoint()
			return nil
		}) != nil || bytes.Equal(data, stored.Data) {
			return nil //nolint:nilerr // Only a leader has a checkpoint, and Run reports any other error.
		}
		command, err := store.EncodeBlob(store.Blob{Name: checkpointBlobName, Version: stored.Version + 1, Data: data})
		if err != nil {
			return err
		}
		return p.log.ProposeCommand(ctx, command)
	})
}
