package client

import (
	"context"
	"net/http"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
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

// registrationTimeout is how long a shard that has just started may take to register with the first.
const registrationTimeout = 10 * time.Second

// waitForShardCount fails unless the cluster lists Config.ShardCount shards within registrationTimeout.
func (c *Client) waitForShardCount(ctx context.Context) error {
	for deadline := time.Now().Add(registrationTimeout); c.config.ShardCount > 1; {
		status, err := c.Status(ctx)
		if err != nil || len(status.Shards) >= c.config.ShardCount {
			return err
		}
		if time.Now().After(deadline) {
			return errortype.NewProblem(http.StatusConflict, "the client file has shard_count %d, and `sketchmon status` lists only %d; start each shard that was added after "+
				"the backup, since it may have edges and changes that the backup lacks. To confirm regardless, pass --ignore-unknown", c.config.ShardCount, len(status.Shards))
		}
		if !wait.Sleep(ctx, copyStatusInterval) {
			return ctx.Err()
		}
	}
	return nil
}
