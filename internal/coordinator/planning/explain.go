package planning

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/coordinator/peercall"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// proposalTimeout is how long a dry run waits for the other shards.
const proposalTimeout = 2 * time.Second

// ExplainFleet serves peercall.ExplainFleet.
func (p *Service) ExplainFleet(_ context.Context, request *peerpb.ExplanationRequest) (allocator.FleetExplanation, error) {
	explanation, exists := p.readSnapshot(request.ListsAllRegions)
	if exists {
		return explanation, nil
	}
	err := p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		explanation = p.explainPlan(planner, now)
		return nil
	})
	if !request.ListsAllRegions {
		explanation = explanation.Summarize()
	}
	return explanation, err
}

// ExplainEdge serves peercall.ExplainEdge.
func (p *Service) ExplainEdge(_ context.Context, edge *peerpb.EdgeDirection) (allocator.EdgeExplanation, error) {
	var explanation allocator.EdgeExplanation
	err := p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		var exists bool
		if explanation, exists = planner.Select(traffic.Direction(edge.Direction)).ExplainEdge(traffic.EdgeID(edge.Id), now); !exists {
			return fmt.Errorf("%w: the edge has no %s plan; it does not count that direction, or follows the built-in plan until its first summary",
				query.ErrNotFound, traffic.Direction(edge.Direction))
		}
		return nil
	})
	return explanation, err
}

// CompareContract serves peercall.CompareContract. It refuses a contract with a new watched key that does not parse.
func (p *Service) CompareContract(ctx context.Context, proposed contract.Contract) (api.ContractChange, error) {
	current := p.store.State().Catalog
	newest, _ := current.NewestContract()
	var proposals map[string][]byte
	// The other shards' statistics have only the watched keys and the packet lengths that the current contract needs.
	hasNewWatch := slices.ContainsFunc(proposed.Watches, func(watch contract.Watch) bool { return !newest.HasWatchedKey(watch) })
	if p.replica.IsLeader() && (hasNewWatch || proposed.HasByteTarget()) {
		proposals = p.fetchProposals(ctx, current, proposed)
	}
	var change api.ContractChange
	err := p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		customers, err := p.customers.LoadNames(p.catalog.NewestSchema())
		if err != nil {
			return err
		}
		for index, watch := range proposed.Watches {
			if _, err := query.ParseKey(watch.Dimension, watch.Key, customers); err != nil && !newest.HasWatchedKey(watch) {
				return fmt.Errorf("watches[%d]: %w", index, err)
			}
		}
		change = api.ContractChange{Current: planner.Explain(now), Proposed: planner.DryRun(now, proposed, p.readNewestEpoch(), proposals)}
		return nil
	})
	return change, err
}

// fetchProposals returns the ReadProposedStatistics of each other shard of the layer that has edges and replies within proposalTimeout.
func (p *Service) fetchProposals(ctx context.Context, current *catalog.Catalog, proposed contract.Contract) map[string][]byte {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	proposals := map[string][]byte{}
	var mutex sync.Mutex
	var group parallel.WaitGroup
	for shard, edgeCount := range p.countLayerEdges(current) {
		if shard != p.shard && edgeCount > 0 {
			group.Go(func() {
				reply, _ := peercall.ReadProposedStatistics.Call(ctx, p.peers.CallLeader(shard), proposed) // The dry run names a shard that fails.
				mutex.Lock()
				defer mutex.Unlock()
				proposals[strconv.Itoa(shard)] = reply.GetEncoded()
			})
		}
	}
	group.Wait()
	return proposals
}

// ReadProposedStatistics serves peercall.ReadProposedStatistics.
func (p *Service) ReadProposedStatistics(_ context.Context, proposed contract.Contract) (*peerpb.ShardStatistics, error) {
	reply := &peerpb.ShardStatistics{Shard: int32(p.shard)}
	err := p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		reply.Encoded = planner.ExportProposal(now, proposed, p.readWatchedEpoch(proposed))
		return nil
	})
	return reply, err
}

// readWatchedEpoch is readNewestEpoch, if proposed has a watch to locate in them.
func (p *Service) readWatchedEpoch(proposed contract.Contract) []*summary.Summary {
	if len(proposed.Watches) == 0 {
		return nil
	}
	return p.readNewestEpoch()
}

// readNewestEpoch returns the summaries of the newest finished epoch.
func (p *Service) readNewestEpoch() []*summary.Summary {
	state := p.store.State()
	return p.readStoredEpoch(state, min(p.epochs.FindFinishedEpoch(state), state.HighestEpoch))
}
