package planning

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/stats/allocator"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// statisticsSender omits the statistics that the first shard has. They are unchanged in most
// exchanges. See journal/burst-costs.md.
type statisticsSender struct {
	version allocator.StatisticsVersion
	// id stands for version, and confirmedID is the FleetSolution.StatisticsId of the last reply.
	id, confirmedID uint64
}

// buildRequest encodes the statistics as JSON below the cluster's featureVersion 4, since the receiver may then be of release 94e35a2e.
func (s *statisticsSender) buildRequest(shard, featureVersion int, planner *allocator.Duplex, now time.Time) *peerpb.ShardStatistics {
	if version := planner.FindStatisticsVersion(now); version != s.version || s.id == 0 {
		s.version, s.id = version, rand.Uint64()|1
	}
	request := &peerpb.ShardStatistics{Shard: int32(shard), Id: s.id}
	switch {
	case s.confirmedID == s.id:
	case featureVersion < catalog.FourthFeatureVersion:
		request.Encoded = allocator.EncodeStatisticsJSON(planner.ExportStatistics(now))
	default:
		request.Statistics = planner.ExportStatistics(now)
	}
	return request
}

// findPlanningShard returns the shard that sets the limits of this shard's layer.
func (p *Service) findPlanningShard(current *catalog.Catalog) int {
	return current.FindPlanningShard(current.Shard(p.shard).Layer.Name)
}

// countLayerEdges returns the edges of each shard of this shard's layer.
func (p *Service) countLayerEdges(current *catalog.Catalog) map[int]int {
	return current.CountLayerEdges(current.Shard(p.shard).Layer.Name)
}

// ExchangeLimits sends this shard's load statistics to the first shard of its layer, and takes the layer's
// limits in return. While that fails, the planner keeps the last ones.
func (p *Service) ExchangeLimits(ctx context.Context) {
	if p.shard == catalog.FirstShard {
		return
	}
	var sender statisticsSender
	p.tasks.RepeatAsLeader(ctx, "fetch the fleet limits", allocator.PlanInterval, time.Second, func(ctx context.Context) error {
		current := p.store.State().Catalog
		// Until its registration, the shard seems to be in the default layer. It would keep that layer's limits if it then plans for its own.
		if !slices.Contains(current.ShardNumbers(), p.shard) {
			return nil
		}
		planningShard := p.findPlanningShard(current)
		// During a merge the planner pauses too, so the statistics do not change.
		if planningShard == p.shard || p.epochs.IsMerging(p.clock.ReadClock()) {
			return nil
		}
		var request *peerpb.ShardStatistics
		if p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
			request = sender.buildRequest(p.shard, current.FeatureVersion(), planner, now)
			return nil
		}) != nil {
			return nil //nolint:nilerr // Only a leader has statistics, and Run reports any other error.
		}
		solution, err := p.peers.CallLeader(planningShard).ExchangeStatistics(ctx, request)
		// A failure can precede a new leader, which should get the statistics with the first call.
		if sender.confirmedID = solution.GetStatisticsId(); err != nil {
			return err
		}
		return p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
			return planner.ImportLimits(now, solution.Encoded)
		})
	})
}

// ExchangeStatistics implements peerpb.CoordinatorServer.
func (p *Service) ExchangeStatistics(_ context.Context, request *peerpb.ShardStatistics) (solution *peerpb.FleetSolution, err error) {
	err = p.usePlanner(func(planner *allocator.Duplex, now time.Time) error {
		solution, err = receiveStatistics(planner, now, p.statisticsIDs, request)
		return err
	})
	return solution, err
}

// receiveStatistics gives request to planner, and records its ID in importedIDs.
func receiveStatistics(planner *allocator.Duplex, now time.Time, importedIDs map[int32]uint64, request *peerpb.ShardStatistics) (*peerpb.FleetSolution, error) {
	shard, statistics := strconv.Itoa(int(request.Shard)), request.Statistics
	if len(request.Encoded) > 0 {
		var err error
		if statistics, err = allocator.DecodeStatisticsJSON(request.Encoded); err != nil {
			return nil, err
		}
	}
	switch {
	case statistics != nil:
		delete(importedIDs, request.Shard)
		if err := planner.ImportStatistics(shard, now, statistics); err != nil {
			return nil, err
		}
		importedIDs[request.Shard] = request.Id
	case importedIDs[request.Shard] != request.Id || !planner.RenewStatistics(shard, now):
		// Limits that ignore the caller's load could exceed the fleet's budget.
		return &peerpb.FleetSolution{}, nil
	}
	return &peerpb.FleetSolution{Encoded: planner.ExportLimits(shard), StatisticsId: request.Id}, nil
}
