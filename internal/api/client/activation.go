package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// activationTimeout is how long Activate waits for shards that have just started to elect their leaders.
	activationTimeout       = 30 * time.Second
	activationRetryInterval = time.Second
)

// Activate makes every restored, forced or empty shard replace its earlier data. The cluster must have shardCount shards.
// The call can be repeated after any failure.
func (c *Client) Activate(ctx context.Context, shardCount int) (api.Activation, error) {
	if shardCount < c.config.ShardCount {
		return api.Activation{}, errortype.NewProblem(http.StatusConflict,
			"the client file has shard_count %d, and the stated number of shards is %d; correct the one that is wrong", c.config.ShardCount, shardCount)
	}
	request := api.ActivationRequest{ShardCount: shardCount}
	for deadline := time.Now().Add(activationTimeout); ; {
		request.PeerAddresses = c.collectPeerAddresses(ctx)
		activation, err := c.sendActivation(ctx, request, true)
		if err == nil {
			request.Generations = nil
			for _, shard := range activation.Shards {
				request.Generations = append(request.Generations, shard.Generation)
			}
			activation, err = c.sendActivation(ctx, request, false)
		}
		if errors.Is(err, query.ErrNotFound) {
			return activation, fmt.Errorf("a coordinator runs an earlier release; upgrade it or stop it: %w", err)
		}
		mayPass := errors.Is(err, query.ErrUnavailable) || errors.Is(err, ErrUnreachable)
		if !mayPass || time.Now().After(deadline) || !wait.Sleep(ctx, activationRetryInterval) {
			return activation, err
		}
	}
}

func (c *Client) sendActivation(ctx context.Context, request api.ActivationRequest, isDryRun bool) (api.Activation, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return api.Activation{}, err
	}
	path := fmt.Sprintf("/activation?dry_run=%t", isDryRun)
	return fetch[api.Activation](ctx, c, call{method: http.MethodPost, path: path, contentType: "application/json", body: body, timeout: api.AdminTimeout})
}

// collectPeerAddresses returns the peer address of each coordinator of the configuration that replies.
func (c *Client) collectPeerAddresses(ctx context.Context) []string {
	addresses := make([]string, len(c.config.URLs))
	var calls sync.WaitGroup
	for index, baseURL := range c.config.URLs {
		calls.Go(func() {
			var status api.Status
			body, err := c.send(ctx, call{method: http.MethodGet, path: "/status", timeout: api.ReadTimeout}, baseURL)
			if err != nil || json.Unmarshal(body, &status) != nil {
				return // The activation names each shard that it needs and does not reach.
			}
			for _, shard := range status.Shards {
				for _, member := range shard.Coordinators {
					if member.Name == status.Name {
						addresses[index] = member.Address
					}
				}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(addresses, func(address string) bool { return address == "" })
}
