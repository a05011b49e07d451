package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/querybudget"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// GroupSource is a Source that applies any aggregate.Selector itself. Any other has the tables of regions, and the totals table.
type GroupSource interface {
	ViewGroups(traffic.Direction, aggregate.Scope, traffic.Dimension) (*aggregate.GroupedView, error)
}

// DividedTotalsSource is a Source of a range that has the periods of aggregate.GroupTotals for its request.
type DividedTotalsSource interface {
	ListTotalsPeriods() []aggregate.TotalsPeriod
}

// ErrLabelsChanged indicates labels that have become finer than the source that was chosen for them.
var ErrLabelsChanged = errortype.Errorf(ErrUnavailable, "the labels have changed during the query; repeat it")

// ReadsTotalsTable is as in Request.
func (r *ShardRequest) ReadsTotalsTable() bool { return r.IsTotal && r.Dimension == traffic.Interface }

// ReadsOnlySums reports whether the reply to r needs only the sum of each of its Keys, and no stored key by itself.
func (r *ShardRequest) ReadsOnlySums() bool {
	return len(r.Keys) > 0 && !r.IsDense && !r.Derivation.isSet() && !r.ReadsTotalsTable()
}

// groupMemoryBytes is the memory of one group in a ranking of totals: its name, its table and its row.
const groupMemoryBytes = 1500

func (s LocalShard) viewGroups(ctx context.Context, request *ShardRequest) (*aggregate.GroupedView, error) {
	viewScope := func(scope aggregate.Scope) (*aggregate.View, error) {
		return s.ViewDirection(request.Direction, scope, request.Dimension)
	}
	switch source, isGroupSource := s.Source.(GroupSource); {
	case isGroupSource:
		return source.ViewGroups(request.Direction, request.Scope, request.Dimension)
	case request.ReadsTotalsTable():
		// History has only the fleet's table.
		var scope aggregate.Scope
		_, isEpoch := s.Source.(MergedEpoch)
		if isEpoch {
			scope = request.Scope
		}
		view, err := viewScope(scope)
		if err != nil {
			return nil, err
		}
		if request.KeyGroups == nil && request.Scope.Selector.GroupsByInterface() {
			if err := querybudget.UseMemory(ctx, view.Entries.Count()*groupMemoryBytes); err != nil {
				return nil, err
			}
		}
		var periods []aggregate.TotalsPeriod
		if divided, isDivided := s.Source.(DividedTotalsSource); isDivided {
			periods = divided.ListTotalsPeriods()
		}
		return aggregate.GroupTotals(view, s.Roster(), request.Scope, request.KeyGroups, !isEpoch, periods...), nil
	case request.Scope.Edge != "" || request.Scope.Selector.Level() > aggregate.RegionLevel:
		return nil, ErrLabelsChanged
	default:
		// The fleet's table of one epoch can cost more than those of all regions.
		groups := request.KeyGroups
		if _, isEpoch := s.Source.(MergedEpoch); isEpoch {
			groups = nil
		}
		return aggregate.ViewRegions(s.Roster(), request.Scope, groups, viewScope)
	}
}

// queryGroups is queryScope for a request whose scope has a Selector.
func (s LocalShard) queryGroups(ctx context.Context, request *ShardRequest) (*ShardReply, error) {
	view, err := s.viewGroups(ctx, request)
	if err != nil {
		return nil, err
	}
	scope := view.Scopes.Select(request.Measure)
	reply := &ShardReply{Revision: view.Revision, Coverage: request.selectGaps(&view.Coverage), Total: scope.Total, PacketTotal: view.Scopes.Packets.Total, CutOff: scope.CutOff.Value}
	if !request.IsTotal || scope.IsTotalInexact {
		reply.AbsentWeight = findAbsentWeight(scope)
	}
	tables := map[string]*aggregate.Table{}
	lookUp := func(group string, keys traffic.KeyRange) aggregate.Row {
		if tables[group] == nil {
			tables[group] = request.deriveTable(view.FindTable(group))
		}
		if request.IsTotal && !request.ReadsTotalsTable() {
			parameters := tables[group].Scopes.Select(request.Measure)
			return aggregate.BuildTotalRow(parameters, parameters.Total)
		}
		return tables[group].Lookup(keys, request.Measure)
	}
	if len(request.Keys) > 0 && request.GroupLimit == 0 {
		if request.KeyGroups != nil && len(request.KeyGroups) != len(request.Keys) {
			return nil, fmt.Errorf("shard request has %d groups for %d keys", len(request.KeyGroups), len(request.Keys))
		}
		reply.Ranking.Rows = make([]aggregate.Row, len(request.Keys))
		for index, keys := range request.Keys {
			var group string
			if request.KeyGroups != nil {
				group = request.KeyGroups[index]
			}
			reply.Ranking.Rows[index] = lookUp(group, keys)
		}
		return reply, nil
	}
	var rows []groupRow
	for group, table := range view.Tables {
		if request.GroupLimit == 0 {
			ranking := request.deriveTable(table).Rank(request.Selection, request.Measure, request.Limit, request.MinValue)
			reply.Ranking.Total += ranking.Total
			for _, row := range ranking.Rows {
				rows = append(rows, groupRow{group, row})
			}
		} else if row := lookUp(group, request.Keys[0]); row.Estimate.Value > 0 {
			if reply.Ranking.Total += row.Estimate.Value; row.Estimate.Value >= request.MinValue {
				rows = append(rows, groupRow{group, row})
			}
		}
	}
	slices.SortFunc(rows, compareGroupRows)
	for _, row := range rows[:min(len(rows), cmp.Or(request.GroupLimit, request.Limit))] {
		reply.Ranking.Rows, reply.RowGroups = append(reply.Ranking.Rows, row.Row), append(reply.RowGroups, row.group)
	}
	return reply, nil
}

type groupRow struct {
	group string
	aggregate.Row
}

func compareGroupRows(a, b groupRow) int {
	return cmp.Or(aggregate.CompareRows(a.Row, b.Row), cmp.Compare(a.group, b.group))
}

// groupKey is a row of a ranking that has groups.
type groupKey struct {
	group string
	keys  traffic.KeyRange
}

// groupNumbering gives each groupKey of one ranking a key of its own, so that rankParts merges the shards as it does without groups.
type groupNumbering struct {
	// fixedKeys has the sole key of every group in a ranking of groups, and is otherwise empty.
	fixedKeys []traffic.KeyRange

	mutex   sync.Mutex
	numbers map[groupKey]uint64
	keys    []groupKey
}

// numberedShard is a Shard whose keys are those of a groupNumbering.
type numberedShard struct {
	Shard
	*groupNumbering
}

func (s numberedShard) Query(ctx context.Context, numbered *ShardRequest) (*ShardReply, error) {
	request := *numbered
	request.Keys = nil
	s.mutex.Lock()
	for _, keys := range numbered.Keys {
		key := s.keys[keys.First.Value]
		request.Keys, request.KeyGroups = append(request.Keys, key.keys), append(request.KeyGroups, key.group)
	}
	s.mutex.Unlock()
	if len(s.fixedKeys) > 0 {
		if request.Limit, request.RankingLimit = 0, 0; len(numbered.Keys) == 0 {
			request.Keys, request.GroupLimit = s.fixedKeys, numbered.Limit
		}
	}
	shared, err := s.Shard.Query(ctx, &request)
	if err != nil || shared.IsMismatched {
		return shared, err
	}
	reply, groups := *shared, shared.RowGroups
	if len(numbered.Keys) > 0 {
		groups = request.KeyGroups
	}
	if len(groups) != len(reply.Ranking.Rows) {
		return nil, errors.New("shard reply lacks the groups of its rows")
	}
	reply.Ranking.Rows = slices.Clone(reply.Ranking.Rows)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range reply.Ranking.Rows {
		row := &reply.Ranking.Rows[index]
		key := groupKey{groups[index], row.Keys}
		if len(s.fixedKeys) > 0 {
			key.keys = s.fixedKeys[0]
		}
		number, exists := s.numbers[key]
		if !exists {
			number = uint64(len(s.keys))
			s.numbers[key], s.keys = number, append(s.keys, key)
		}
		row.Keys = buildKeyRange(0, valueRange{number, number})
	}
	return &reply, nil
}

// rankGroups is rankParts for a plan whose scope has a Selector. It sets p.rowGroups, and makes p a ranking.
func (e *Engine) rankGroups(ctx context.Context, parts []*part, p *plan) (mergedRanking, error) {
	numbering, request := &groupNumbering{numbers: map[groupKey]uint64{}}, p.ShardRequest
	if p.groupLimit > 0 {
		numbering.fixedKeys, request.Keys, request.Limit, p.Keys = p.Keys, nil, p.groupLimit, nil
	}
	for _, part := range parts {
		shard := part.shard
		part.shard = numberedShard{shard, numbering}
		defer func() { part.shard = shard }()
	}
	uncached := *e
	uncached.RankingCache = nil
	ranking, err := uncached.rankParts(ctx, parts, request)
	rows := make([]groupRow, len(ranking.Rows))
	for index, row := range ranking.Rows {
		key := numbering.keys[row.Keys.First.Value]
		row.Keys = key.keys
		rows[index] = groupRow{key.group, row}
	}
	slices.SortFunc(rows, compareGroupRows)
	p.rowGroups = make([]string, len(rows))
	for index, row := range rows {
		ranking.Rows[index], p.rowGroups[index] = row.Row, row.group
	}
	return ranking, err
}
