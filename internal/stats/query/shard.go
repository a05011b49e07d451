package query

import (
	"context"
	"fmt"
	"slices"

	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/geo"
	"github.com/rivermark/sketchmon/internal/stats/interval"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// Shard is one shard's part of the time that an Engine answers for.
type Shard interface {
	// Roster returns the shard's edges in any of the epochs, without I/O. It names them if Query fails.
	Roster() *aggregate.Roster
	// Query must be safe for concurrent use. Any error leaves the shard out of one answer.
	Query(context.Context, *ShardRequest) (*ShardReply, error)
}

// ShardRequest asks for the rows of Keys if it has any, and otherwise for a ranking.
type ShardRequest struct {
	// Epoch is the last of EpochCount epochs, which is at least 1.
	Epoch      traffic.Epoch
	EpochCount int
	// Sketch and CustomerMapDigest are from the schema of the Engine.
	Sketch            traffic.SketchKind
	CustomerMapDigest uint64
	Scope             aggregate.Scope
	Direction         traffic.Direction
	Dimension         traffic.Dimension
	Measure           traffic.Measure
	// OmitMissing leaves Coverage.Missing out of the reply.
	OmitMissing bool
	// AbridgesGaps permits a reply whose Coverage is a result of Abridge. It needs a single epoch.
	AbridgesGaps bool
	// Pull, unless nil, replaces the pushed tables with a pull. EncodeShardRequest leaves it out.
	Pull *pull.Query
	// Rows, unless nil, replaces them with the sample rows.
	Rows *RowQuery
	// Derivation, if set, computes the table that the fields below refer to. Databases are those
	// of the process that answers, so EncodeShardRequest leaves them out.
	Derivation Derivation
	Databases  geo.Databases

	Keys          []traffic.KeyRange
	SplitByRegion bool
	// IsDense asks for the aggregate.Row.Dense of the sole element of Keys.
	IsDense bool

	// Subset, unless nil, is that of Scope.Selector. EncodeShardRequest leaves out the Selector, which a shard takes from its own catalog.
	Subset *aggregate.Subset
	// KeyGroups has the group of each of Keys, unless there is only one.
	KeyGroups []string
	// GroupLimit, unless 0, asks for a ranking of that many groups by their count of the sole key.
	GroupLimit int
	// IsTotal makes each key stand for the total of its group.
	IsTotal bool

	// The arguments of aggregate.Table.Rank.
	Selection aggregate.Selection
	Limit     int
	MinValue  float64
	// RankingLimit, if not 0, is the length of the ranking that a round with a higher Limit belongs to.
	// History selects its tables by it, so that all rounds read the same ones.
	RankingLimit int
}

// selectGaps returns counted with the lists that r asks for.
func (r *ShardRequest) selectGaps(counted *coverage.Counted) coverage.Counted {
	selected := *counted
	if r.AbridgesGaps {
		selected = counted.Abridge()
	}
	if r.OmitMissing {
		selected.Missing, selected.UnlistedMissing = nil, nil
	}
	return selected
}

// ShardReply is one shard's content in one scope. The caller must not modify it.
type ShardReply struct {
	// UnknownHosts and Amendments are the shard's coverage.Confirmation.
	UnknownHosts []coverage.UnknownHost
	Amendments   traffic.EdgeSpans
	// IsMismatched is set, without any of the fields below, if the shard counts the dimension under another schema.
	IsMismatched bool
	Revision     uint64
	Coverage     coverage.Counted
	// IsRounded is set if history has kept only a random sample of the small keys of a table that was read.
	IsRounded bool
	// RowTier is as in Answer.
	RowTier int
	// Total is the sum over all keys.
	Total float64
	// PacketTotal is that sum in packets, whatever the measure. Release 94e35a2e sends none.
	PacketTotal float64
	// CutOff estimates the counted traffic that may belong to a selected key, because its copies lack a field that is read.
	CutOff  float64
	Omitted Omission
	// AbsentWeight is the interval.Scope.Weight of a key without an entry. It is 0 if every key with traffic has one.
	AbsentWeight float64
	// Ranking has a row for each of ShardRequest.Keys, or else is the result of aggregate.Table.Rank.
	Ranking aggregate.Ranking
	// RowGroups has the group of each row of a ranking that has a Subset.
	RowGroups []string
	// Regions has a reply for each region, without Coverage.Missing, if ShardRequest.SplitByRegion is set.
	Regions map[string]*ShardReply
}

// Source provides the tables of one shard. *aggregate.Aggregate implements it for one epoch.
type Source interface {
	Schema() sketch.Schema
	Roster() *aggregate.Roster
	ViewDirection(traffic.Direction, aggregate.Scope, traffic.Dimension) (*aggregate.View, error)
}

// DenseSource is a Source that reads the keys of a request with IsDense faster without their entries.
type DenseSource interface {
	// ViewDense is ViewDirection, except that a part of the counts is not in the view. That part may be nil.
	ViewDense(traffic.Direction, aggregate.Scope, traffic.Dimension, traffic.Measure) (*aggregate.View, *aggregate.DenseCounts, error)
}

// MergedEpoch is the Source of one request for one epoch. Its views have at least MinRevision,
// and may lack the keys that Request does not read.
type MergedEpoch struct {
	*aggregate.Aggregate
	Request     *ShardRequest
	MinRevision uint64
}

// ReadsRunningSums reports whether the running sums answer the request, without a sorted table.
func (e MergedEpoch) ReadsRunningSums() bool {
	r := e.Request
	return e.HasRunningSums(r.Scope, r.Dimension) && !r.SplitByRegion && !r.Derivation.isSet() && r.Selection == aggregate.Selection{} &&
		!slices.ContainsFunc(r.Keys, func(keys traffic.KeyRange) bool { return keys.First != keys.Last })
}

// ViewDirection implements Source.
func (e MergedEpoch) ViewDirection(direction traffic.Direction, scope aggregate.Scope, dimension traffic.Dimension) (*aggregate.View, error) {
	merged, r := e.SelectDirection(direction), e.Request
	if !e.ReadsRunningSums() {
		if len(r.Keys) == 1 && r.Keys[0] == (traffic.KeyRange{}) && !r.Derivation.isSet() && r.Selection == (aggregate.Selection{}) && e.CanViewNone(scope, dimension) {
			return merged.ViewNone(e.MinRevision, scope, dimension)
		}
		return merged.ViewFrom(e.MinRevision, scope, dimension)
	}
	if len(r.Keys) == 0 {
		return merged.ViewTop(e.MinRevision, dimension, r.Measure, r.Limit, r.MinValue)
	}
	keys := make([]traffic.Key, len(r.Keys))
	for i := range keys {
		keys[i] = r.Keys[i].First
	}
	return merged.ViewKeys(e.MinRevision, dimension, keys)
}

// LocalShard is a Shard in this process.
type LocalShard struct{ Source }

// Query implements Shard.
func (s LocalShard) Query(ctx context.Context, request *ShardRequest) (*ShardReply, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if request.ReadsTotalsTable() {
		return s.queryGroups(ctx, request)
	}
	if schema := s.Schema(); !schema.IsCounted(request.Dimension) || schema.Kind != request.Sketch ||
		request.Dimension.HasCustomer() && schema.CustomerMapDigest != request.CustomerMapDigest {
		return &ShardReply{IsMismatched: true}, nil
	}
	if len(request.Keys) == 0 && request.Limit < 1 {
		return nil, fmt.Errorf("shard request has no keys and limit %d", request.Limit)
	}
	if request.Scope.Selector != nil {
		return s.queryGroups(ctx, request)
	}
	reply, err := s.queryScope(request, request.Scope)
	if err != nil || !request.SplitByRegion {
		return reply, err
	}
	reply.Regions = map[string]*ShardReply{}
	for _, region := range s.Roster().Regions() {
		if reply.Regions[region], err = s.queryScope(request, aggregate.Scope{Region: region}); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// readView returns the view of scope, and the counts that it lacks if s has a DenseSource.
func (s LocalShard) readView(request *ShardRequest, scope aggregate.Scope) (*aggregate.View, *aggregate.DenseCounts, error) {
	if keys := request.Keys; request.IsDense {
		if len(keys) != 1 || keys[0].First.Group != keys[0].Last.Group || keys[0].Last.Value-keys[0].First.Value >= MaxDenseKeyCount || request.Derivation.isSet() {
			return nil, nil, fmt.Errorf("dense shard request has %d key ranges, over %d keys, or a derived field", len(keys), MaxDenseKeyCount)
		}
		if source, isDense := s.Source.(DenseSource); isDense {
			return source.ViewDense(request.Direction, scope, request.Dimension, request.Measure)
		}
	}
	view, err := s.ViewDirection(request.Direction, scope, request.Dimension)
	return view, nil, err
}

func (s LocalShard) queryScope(request *ShardRequest, scope aggregate.Scope) (*ShardReply, error) {
	view, dense, err := s.readView(request, scope)
	if err != nil {
		return nil, err
	}
	reply := &ShardReply{Revision: view.Revision, Coverage: request.selectGaps(&view.Coverage), Total: view.Scopes.Select(request.Measure).Total, PacketTotal: view.Scopes.Packets.Total}
	if scope != request.Scope {
		reply.Coverage.Missing = nil
	}
	table := request.deriveTable(view.Table)
	if len(request.Keys) == 0 {
		reply.Ranking = table.Rank(request.Selection, request.Measure, request.Limit, request.MinValue)
	} else {
		reply.Ranking.Rows = make([]aggregate.Row, len(request.Keys))
		for i, keys := range request.Keys {
			reply.Ranking.Rows[i] = table.Lookup(keys, request.Measure)
		}
	}
	if request.IsDense {
		row := &reply.Ranking.Rows[0]
		row.Estimate, row.Dense = interval.Estimate{}, table.AddToDense(dense, row.Keys, request.Measure)
	}
	reply.CutOff, reply.AbsentWeight = view.Scopes.Select(request.Measure).CutOff.Value, findAbsentWeight(view.Scopes.Select(request.Measure))
	reply.Omitted.Key, reply.Omitted.Sum = view.BoundOmitted(request.Measure)
	// The tables of other sources may lack keys, as a cut table does.
	if merged, isMerged := s.Source.(MergedEpoch); isMerged && reply.CutOff > 0 && reply.Omitted == (Omission{}) && request.Dimension.IsPushable() {
		return reply, merged.narrowCutOff(reply, scope)
	}
	return reply, nil
}
