package client

import (
	"context"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// copyTimeout exceeds the age of the reports in a status.
	copyTimeout        = 4 * time.Second
	copyStatusInterval = 250 * time.Millisecond
)

// ListOutdatedShards returns the shards that are not known to have every change so far, after waiting for them for a few seconds.
func (c *Client) ListOutdatedShards(ctx context.Context) (numbers []int, _ error) {
	version, err := get[uint64](ctx, c, "/catalog-version", nil, api.ReadTimeout)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(copyTimeout); ; {
		status, err := c.Status(ctx)
		numbers = nil
		for _, shard := range status.Shards {
			if shard.Shard != catalog.FirstShard && shard.CatalogVersion < version {
				numbers = append(numbers, shard.Shard)
			}
		}
		if len(numbers) == 0 || time.Now().After(deadline) || !wait.Sleep(ctx, copyStatusInterval) {
			return numbers, err
		}
	}
}
