package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
)

// MachineHealth holds the shards of one machine, with the state that each member reports of itself.
type MachineHealth struct {
	Machine string
	Shards  []api.ShardStatus
	// replies has each member's view of the others.
	replies []api.Status
}

// ReadMachineHealth asks every member of machine's shards directly, because one coordinator's
// view of another can predate a restart.
func (c *Client) ReadMachineHealth(ctx context.Context, machine string) (MachineHealth, error) {
	health := MachineHealth{Machine: machine}
	status, err := c.readReadyStatus(ctx)
	if err != nil {
		return health, err
	}
	// A configured URL that no member advertises may lead to any of them.
	urls := slices.Clone(c.config.URLs)
	var machines []string
	for _, shard := range status.Shards {
		isOnMachine := slices.ContainsFunc(shard.Coordinators, health.isOwn)
		if isOnMachine {
			health.Shards = append(health.Shards, shard)
		}
		for _, member := range shard.Coordinators {
			machines = append(machines, catalog.FindMachine(member.Name))
			urls = slices.DeleteFunc(urls, func(url string) bool { return url == member.APIURL })
			if isOnMachine && member.APIURL != "" {
				urls = append(urls, member.APIURL)
			}
		}
	}
	if health.Shards == nil {
		return health, fmt.Errorf("machine %q is not one of %v", machine, slices.Compact(slices.Sorted(slices.Values(machines))))
	}
	health.replies = c.readStatuses(ctx, urls)
	for _, shard := range health.Shards {
		for index, member := range shard.Coordinators {
			shard.Coordinators[index].State = findOwnState(health.replies, member.Name)
			shard.Coordinators[index].IsLearner = isLearner(health.replies, member.Name)
		}
	}
	return health, nil
}

// readReadyStatus avoids a coordinator that has yet to catch up, since it may lack shards.
func (c *Client) readReadyStatus(ctx context.Context) (api.Status, error) {
	status, err := c.Status(ctx)
	if err != nil || status.Ready {
		return status, err
	}
	for _, status := range c.readStatuses(ctx, c.config.URLs) {
		if status.Ready {
			return status, nil
		}
	}
	return status, errortype.NewProblem(http.StatusServiceUnavailable, "no coordinator is ready; run `sketchmon status`")
}

// readStatuses returns the reply of each URL, or the zero value for one that fails.
func (c *Client) readStatuses(ctx context.Context, urls []string) []api.Status {
	replies := make([]api.Status, len(urls))
	var calls sync.WaitGroup
	for index, url := range urls {
		calls.Go(func() { replies[index], _ = c.readStatusAt(ctx, url) })
	}
	calls.Wait()
	return replies
}

func (c *Client) readStatusAt(ctx context.Context, url string) (api.Status, error) {
	config := c.config
	config.URLs = []string{url}
	direct, err := New(config)
	if err != nil {
		return api.Status{}, err
	}
	defer direct.Close()
	return direct.Status(ctx)
}

// findOwnState returns the state of the coordinator name in its own reply.
func findOwnState(replies []api.Status, name string) string {
	for _, reply := range replies {
		for _, shard := range reply.Shards {
			for _, member := range shard.Coordinators {
				if member.Name != name || reply.Name != name {
					continue
				}
				if member.IsHealthy() && !reply.Ready {
					return "not ready"
				}
				return member.State
			}
		}
	}
	return "unreachable"
}

// isLearner reports whether any reply lists the coordinator name as a learner.
func isLearner(replies []api.Status, name string) bool {
	return slices.ContainsFunc(replies, func(reply api.Status) bool {
		return slices.ContainsFunc(reply.Shards, func(shard api.ShardStatus) bool {
			return slices.ContainsFunc(shard.Coordinators, func(member api.CoordinatorStatus) bool { return member.Name == name && member.IsLearner })
		})
	})
}

func (h MachineHealth) isOwn(member api.CoordinatorStatus) bool {
	return catalog.FindMachine(member.Name) == h.Machine
}

// CheckMembers names each coordinator of the machine that is not a ready leader or follower, or should lead
// and does not. Without the latter, a quick rolling restart would leave all leaders on one machine.
func (h MachineHealth) CheckMembers() error {
	var errs []error
	for _, shard := range h.Shards {
		for _, member := range shard.Coordinators {
			if h.isOwn(member) && !member.IsHealthy() {
				errs = append(errs, fmt.Errorf("shard %d: %s is %s", shard.Shard, member.Name, member.State))
			} else if h.isOwn(member) && member.Name == shard.PreferredLeader && member.State != "leader" {
				errs = append(errs, fmt.Errorf("shard %d: %s does not lead yet", shard.Shard, member.Name))
			}
		}
	}
	return errors.Join(errs...)
}

// isUnreachable reports whether the member observer lists the member name of its own shard as unreachable.
func (h MachineHealth) isUnreachable(name, observer string) bool {
	return slices.ContainsFunc(h.replies, func(reply api.Status) bool {
		return reply.Name == observer && slices.ContainsFunc(reply.Shards, func(shard api.ShardStatus) bool {
			return slices.ContainsFunc(shard.Coordinators, func(member api.CoordinatorStatus) bool { return member.Name == name && member.State == "unreachable" })
		})
	})
}

// countConnected returns the most of the members names that one of them can lead, and the broken links between them.
func (h MachineHealth) countConnected(names []string) (maxCount int, causes []string) {
	for _, leader := range names {
		count := 0
		for _, name := range names {
			if h.isUnreachable(name, leader) {
				causes = append(causes, fmt.Sprintf("; %s cannot reach %s", leader, name))
			} else if !h.isUnreachable(leader, name) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount, causes
}

// CheckRestart names each shard whose healthy, connected members on other machines are no majority. Such a
// shard would stop with the machine, and its restarted member would wait for the others. It also waits for
// every other member while the shard has a learner.
func (h MachineHealth) CheckRestart() error {
	var errs []error
	for _, shard := range h.Shards {
		var healthyNames, states []string
		for _, member := range shard.Coordinators {
			if !h.isOwn(member) && member.IsHealthy() {
				healthyNames = append(healthyNames, member.Name)
			} else if !h.isOwn(member) {
				states = append(states, fmt.Sprintf("; %s is %s", member.Name, member.State))
			}
		}
		healthyCount, brokenLinks := h.countConnected(healthyNames)
		causes := strings.Join(append(states, brokenLinks...), "")
		if requiredCount := len(shard.Coordinators)/2 + 1; healthyCount < requiredCount {
			errs = append(errs, fmt.Errorf("shard %d needs %d healthy members on other machines, and has %d%s", shard.Shard, requiredCount, healthyCount, causes))
		} else if slices.ContainsFunc(shard.Coordinators, func(member api.CoordinatorStatus) bool { return member.IsLearner }) &&
			slices.ContainsFunc(shard.Coordinators, func(member api.CoordinatorStatus) bool { return !h.isOwn(member) && member.State == "unreachable" }) {
			errs = append(errs, fmt.Errorf("shard %d has a learner, so a restarted member waits for every other%s", shard.Shard, causes))
		}
	}
	return errors.Join(errs...)
}
