package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/wait"
)

// statusInterval is the time between two reads of the status by a confirmation that waits.
const statusInterval = 500 * time.Millisecond

// checkUnknownCallers fails if an edge or a host that a recovery may have lost calls the cluster, or could do so unseen.
// Coordinators hold such calls in memory, so it waits while a shard is starting.
func (s *server) checkUnknownCallers(ctx context.Context) error {
	for {
		status, err := s.Backend.Status(ctx, api.StatusOptions{OmitAllocation: true})
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(status.Shards, isAbsent); index >= 0 {
			return errortype.NewProblem(http.StatusConflict, "shard %d is unreachable or a copy, and a confirmation needs every shard; "+
				"see `sketchmon status`, and run `sketchmon recover activate` if it was restored", status.Shards[index].Shard)
		}
		if objections := listObjections(status); len(objections) > 0 {
			return errortype.NewProblem(http.StatusConflict, "%s. To confirm regardless, pass --ignore-unknown", strings.Join(objections, ". Also, "))
		}
		if !slices.ContainsFunc(status.Shards, func(shard api.ShardStatus) bool { return shard.IsStarting }) {
			return nil
		}
		if !wait.Sleep(ctx, statusInterval) {
			return ctx.Err()
		}
	}
}

func isAbsent(shard api.ShardStatus) bool {
	return !slices.ContainsFunc(shard.Coordinators, func(member api.CoordinatorStatus) bool {
		return member.State != "unreachable" && member.State != "copy"
	})
}

func listObjections(status api.Status) (objections []string) {
	if ids := status.UnknownEdgeIDs; len(ids) > 0 {
		objections = append(objections, fmt.Sprintf("%d edges that are not in the roster try to report, such as edge_id %d; "+
			"enroll them again with their credential files, or issue new ones", len(ids), ids[0]))
	}
	hasUnknownToken := func(host api.UnenrolledHost) bool { return host.Cause == catalog.ErrUnknownJoinToken.Error() }
	if index := slices.IndexFunc(status.UnenrolledHosts, hasUnknownToken); index >= 0 {
		objections = append(objections, fmt.Sprintf("hosts such as %q try to join with an unknown token; create a token, and give it to them", status.UnenrolledHosts[index].Name))
	}
	for _, number := range status.UnknownShards {
		objections = append(objections, fmt.Sprintf("shard %d calls the cluster or is known to an edge, and is not registered; start its other coordinators, "+
			"or repeat the recovery if its --shards was too low", number))
	}
	return objections
}
