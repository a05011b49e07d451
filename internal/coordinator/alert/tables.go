package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// This file selects the source of a rule's answers: the summaries, the tables of its standing query, or a pull.

// stepQuerier repeats no request, so that rules share answers and a second attempt of a Step waits for nothing.
type stepQuerier struct {
	querier Querier
	results map[string]queryResult
}

func newStepQuerier(querier Querier) stepQuerier {
	return stepQuerier{querier, map[string]queryResult{}}
}

type queryResult struct {
	answer *query.Answer
	err    error
}

func formatRequest(request query.Request) string {
	epoch := *cmp.Or(request.Epoch, new(traffic.Epoch))
	return fmt.Sprintf("%q %v %t %t %d %d %d %d %d %s %q %q %q %q %d %d %d", request.Layer, request.Subset(), request.IsTotalOnly, request.IsScreening, request.PrefixLength, request.IPv6PrefixLength,
		epoch, request.Direction, request.Dimension, request.Measure, request.Region, request.Edge, request.Filters, request.Keys, request.Limit, request.Start.Unix(), request.End.Unix())
}

func (q stepQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	key := formatRequest(request)
	result, exists := q.results[key]
	if !exists {
		result.answer, result.err = q.querier.Query(ctx, request)
		q.results[key] = result
	}
	return result.answer, result.err
}

// ruleQuerier implements source.
type ruleQuerier struct {
	manager       *Manager
	pushed, means stepQuerier
	baselines     *baselineCache
	rule          Rule
	ruleIndex     int
	now           time.Time
	// generation distinguishes the pulls of equal requests.
	generation int64
}

// Query marks a result as unknown if its key or the filter names a customer that has no prefix in the answer's epoch.
func (q ruleQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	cluster := q.manager.Cluster
	shared, err := q.querySource(ctx, request)
	if err != nil || !readsCustomers(request) {
		return shared, err
	}
	customers, err := cluster.LoadCustomers()
	if err != nil {
		return nil, err
	}
	schema := cluster.ReadCatalog().Schema(shared.Epoch)
	epochMap := cluster.DescribeMap(schema)
	isUnmapped := func(dimension traffic.Dimension, key string) bool {
		return !epochMap.Contains(query.ParseCustomerID(dimension, key, customers))
	}
	isFilterUnmapped := isUnmapped(traffic.Customer, request.Filters[traffic.Customer])
	answer := *shared
	answer.Results = slices.Clone(shared.Results)
	for index, result := range answer.Results {
		if request.Grouping != "" {
			_, result.Key, _ = request.Grouping.SplitKey(result.Key) // An answer has formatted it.
		}
		answer.Results[index].IsUnknown = result.IsUnknown || isFilterUnmapped || request.Dimension.HasCustomer() && isUnmapped(request.Dimension, result.Key)
	}
	// Such a filter selects no key that could show it.
	if isFilterUnmapped && len(answer.Results) == 0 {
		answer.Results = []query.Result{{IsUnknown: true}}
	}
	if q.rule.mayOwnUndecided(customers) && schema.SketchSchema().IsCounted(traffic.CustomerDstPort) {
		answer.CutOff = max(answer.CutOff, q.countUndecidedCutOff(ctx, request, answer.Epoch))
	}
	return &answer, nil
}

func (q ruleQuerier) selectRenewedPulls() Querier {
	q.generation = int64(traffic.EpochAt(q.now) / pullRenewalEpochCount)
	return q
}

func (q ruleQuerier) selectMinuteMeans() Querier { return q.means }

func (q ruleQuerier) selectRows() Querier { return rowQuerier{q.pushed.querier} }

// rowQuerier answers from the sample rows.
type rowQuerier struct{ querier Querier }

func (q rowQuerier) Query(ctx context.Context, request query.Request) (*query.Answer, error) {
	request.ShouldReadRows, request.ShouldPull = true, false
	return q.querier.Query(ctx, request)
}

func (q ruleQuerier) checkReports() error {
	return cmp.Or(q.manager.checkRises(q.rule, q.now), q.manager.checkRelays(q.rule, q.now), q.manager.checkCustomerMaps(q.rule, q.now), q.checkSharedAddress(), q.rule.checkGroupedEntries(q.manager.Cluster))
}

func (q ruleQuerier) mayContainEdges(shard int, edges []uint32, epoch traffic.Epoch) bool {
	current := q.manager.Cluster.ReadCatalog()
	if current.Shard(shard).Layer.Name != q.rule.Layer {
		return false
	}
	if len(edges) == 0 {
		return q.rule.Region+q.rule.Edge == "" || slices.ContainsFunc(slices.Concat(current.ListEdges(shard, epoch), current.ListEdges(shard, epoch+minuteEpochCount-1)), q.rule.containsEdge)
	}
	return slices.ContainsFunc(edges, func(id uint32) bool {
		return q.rule.containsEdge(current.FindRecord(shard, traffic.EdgeID(id), epoch))
	})
}

func (r Rule) containsEdge(edge traffic.Edge) bool {
	return standing.IsInScope(edge, r.SoleRegion(), r.Edge) && edge.HasTraffic(r.Direction)
}

// mayOwnUndecided reports whether r watches for a flood of one customer, who shares an address.
func (r Rule) mayOwnUndecided(customers *customer.Map) bool {
	id := r.findCustomer(customers)
	return id != traffic.None && customers.MayOwnUndecided(id) && !r.IsBelow()
}

// findCustomer returns the customer of the rule's key or filter, or traffic.None.
func (r Rule) findCustomer(customers *customer.Map) uint32 {
	return cmp.Or(query.ParseCustomerID(r.Dimension, r.Key, customers), query.ParseCustomerID(traffic.Customer, r.Filters[traffic.Customer], customers))
}

// checkSharedAddress fails if the rule needs countUndecidedCutOff, and that lacks its table.
func (q ruleQuerier) checkSharedAddress() error {
	cluster := q.manager.Cluster
	if !readsCustomers(q.rule.newRequest(nil)) || cluster.ReadCatalog().NewestSchema().SketchSchema().IsCounted(traffic.CustomerDstPort) {
		return nil
	}
	customers, err := cluster.LoadCustomers()
	if err == nil && q.rule.mayOwnUndecided(customers) {
		err = fmt.Errorf("the customer shares an address, where a flood with cut-off ports would go unnoticed; add %s to the contract's dimensions", traffic.CustomerDstPort)
	}
	return err
}

// countUndecidedCutOff estimates the traffic in the scope of request that has no customer because its ports
// were cut off. It returns 0 if the query fails, since that must not keep the rule from firing.
func (q ruleQuerier) countUndecidedCutOff(ctx context.Context, request query.Request, epoch traffic.Epoch) float64 {
	answer, err := q.pushed.Query(ctx, query.Request{
		Epoch: &epoch, Layer: request.Layer, Direction: request.Direction, Region: request.Region, Edge: request.Edge, Measure: request.Measure,
		Dimension: traffic.CustomerDstPort, Keys: []string{traffic.NoneName + traffic.FieldSeparator + traffic.NoneName},
	})
	if err != nil || len(answer.Results) == 0 {
		return 0
	}
	// Such packets are part of each: the key's count, its undecided packets, and the cut-off packets.
	return min(answer.Results[0].Estimate, answer.Results[0].Uncounted, answer.CutOff)
}

func readsCustomers(request query.Request) bool {
	return request.Dimension.HasCustomer() || request.Filters[traffic.Customer] != ""
}

func (q ruleQuerier) queryEdgeTotal(ctx context.Context, edge string, epoch traffic.Epoch, measure traffic.Measure) (*query.Answer, error) {
	request := newCoverageRequest(query.Request{Epoch: &epoch, Layer: q.rule.Layer, Direction: q.rule.Direction, Edge: edge}, q.manager.Cluster.ReadCatalog().Schema(epoch).SketchSchema())
	request.Measure = measure
	return q.pushed.Query(ctx, request)
}

func (q ruleQuerier) readScopeTotal(ctx context.Context, epoch traffic.Epoch) float64 {
	request := newCoverageRequest(q.rule.newRequest(nil), q.manager.Cluster.ReadCatalog().Schema(epoch).SketchSchema())
	request.Epoch, request.Measure = &epoch, q.rule.Unit.Measure()
	answer, err := q.pushed.Query(ctx, request)
	if err != nil || answer.Coverage.LacksShard() || answer.IsPulled {
		return math.Inf(1)
	}
	return cmp.Or(answer.Total, math.Inf(1))
}

func (q ruleQuerier) readEdgeLoad(ctx context.Context, edge string, epoch traffic.Epoch) float64 {
	answer, err := q.queryEdgeTotal(ctx, edge, epoch, q.rule.Unit.Measure())
	// The load of an edge with any other gap can be from a part of an epoch.
	if err != nil || answer.Coverage.IsLoadUnknown || answer.Coverage.HasConflict() ||
		slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason != traffic.ReasonNoSummary }) {
		return math.Inf(1)
	}
	return cmp.Or(max(answer.Total, answer.Coverage.EstimatedTotal), math.Inf(1))
}

func (q ruleQuerier) readEdgeLimit(ctx context.Context, edge string, epoch traffic.Epoch) (float64, error) {
	answer, err := q.queryEdgeTotal(ctx, edge, epoch, q.rule.Unit.Measure())
	if err != nil {
		return 0, err
	}
	q.manager.standingMutex.Lock()
	defer q.manager.standingMutex.Unlock()
	// A prefix can sum all the keys of a table.
	if answer.Coverage.CoveredCount == 0 || q.rule.hasPrefixLengths() || q.rule.hasPrefixEntries() && len(q.rule.KeyThresholds) > 0 {
		return answer.Total, nil
	}
	table := q.manager.sums.SumTables(q.ruleIndex, epoch, answer.Coverage.ListCoveredIDs())
	if table == nil {
		return answer.Total, nil
	}
	var count float64
	for _, estimate := range table.Estimates {
		count = max(count, estimate.Value)
	}
	return count, nil
}

func (q ruleQuerier) isPulling() bool {
	request, cluster := q.rule.newRequest(nil), q.manager.Cluster
	return selectSource(cluster.ReadCatalog(), request, cluster.ReadCatalog().NewestSchema().SketchSchema()) == query.SourcePull
}

// markEndedEdges returns a copy of pulled in which the gap of an edge that has left or was removed is final, since no retry can reach it.
func (q ruleQuerier) markEndedEdges(pulled *query.Answer) *query.Answer {
	answer, current := *pulled, q.manager.Cluster.ReadCatalog()
	answer.Coverage.Missing = slices.Clone(pulled.Coverage.Missing)
	for index, gap := range answer.Coverage.Missing {
		if !pull.IsTransient(gap.Reason) {
			continue
		}
		if edge := current.FindEdge(gap.Edge); edge != nil && edge.EndEpoch <= traffic.EpochAt(q.now) {
			answer.Coverage.Missing[index].Reason = pull.ReasonNotRetained
		}
	}
	return &answer
}

// querySource returns an answer that other rules may share.
func (q ruleQuerier) querySource(ctx context.Context, request query.Request) (*query.Answer, error) {
	if delay := q.findMaxDelay(); delay > 0 {
		return q.queryFlowMean(ctx, request, delay)
	}
	m := q.manager
	schema := m.Cluster.ReadCatalog().Schema(*cmp.Or(request.Epoch, new(traffic.EpochAt(q.now)-1))).SketchSchema()
	if selectSource(m.Cluster.ReadCatalog(), request, schema) != query.SourcePull {
		return q.pushed.Query(ctx, request)
	}
	customers, err := m.Cluster.LoadCustomers()
	if err != nil {
		return nil, err
	}
	// A table counts only beside its edge's committed summary, so the summaries decide the coverage.
	base, err := q.pushed.Query(ctx, newCoverageRequest(request, schema))
	if err != nil {
		return nil, err
	}
	countedIDs := base.Coverage.ListCoveredIDs()
	for _, gap := range base.Coverage.Missing {
		if !gap.IsUnbounded() {
			continue
		}
		if edge := m.Cluster.ReadCatalog().FindEdge(gap.Edge); edge != nil {
			countedIDs.Add(uint32(edge.ID))
		}
	}
	m.standingMutex.Lock()
	table := m.sums.SumTables(q.ruleIndex, base.Epoch, countedIDs)
	m.standingMutex.Unlock()
	if request.Epoch = &base.Epoch; table == nil {
		pulled, err := m.findPulledAnswer(pullRequest{request, q.generation}, base.Revision, q.now)
		if errors.Is(err, query.ErrNotFound) {
			err = expiredPullError{err, countSummaries(base)}
		}
		if err != nil {
			return nil, err
		}
		return q.markEndedEdges(pulled), nil
	}
	answer := *base
	answer.Dimension, answer.Filters, answer.Measure = request.NameDimension(), request.Filters, request.Measure
	answer.CutOff = table.Scope.CutOff.Value
	if len(request.Keys) > 0 {
		answer.Results = q.rule.countTableKeys(table, request, customers, query.NewScopeNarrower(request, customers, schema.CustomerMapDigest))
	} else {
		answer.Results = q.rule.listTableTop(table, request.Limit, customers)
	}
	return &answer, nil
}

// newCoverageRequest returns a cheap request for pushed counts that has the coverage of request.
func newCoverageRequest(request query.Request, schema sketch.Schema) query.Request {
	var selected traffic.Dimension
	for _, dimension := range schema.Dimensions {
		if schema.IsCounted(dimension) && (selected == 0 || selected.HasCustomer() != readsCustomers(request)) {
			selected = dimension
		}
	}
	key := strings.Join(slices.Repeat([]string{traffic.NoneName}, len(selected.Fields())), traffic.FieldSeparator)
	return copySubset(query.Request{Epoch: request.Epoch, Layer: request.Layer, Direction: request.Direction, Region: request.Region, Edge: request.Edge, Dimension: selected, Keys: []string{key}}, request)
}

func (q ruleQuerier) readEvidence(ctx context.Context, alerts []Alert) (map[string]*evidence.Evidence, error) {
	byID := map[string]*evidence.Evidence{}
	var selection FiringQuery
	for _, alert := range alerts {
		selection.IDs = append(selection.IDs, alert.computeID())
	}
	records, err := q.manager.History.ReadFirings(ctx, selection)
	for _, record := range records {
		byID[record.ID] = record.Evidence
	}
	return byID, err
}
