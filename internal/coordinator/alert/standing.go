package alert

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// This file turns rules into standing queries, and collects the edges' reports. See journal/standing-queries.md.

const (
	// tableQuantaCount is the count of an epoch at a rule's threshold, in quanta of its table. The
	// standard deviation there is about 6% for a key that is spread thinly, and otherwise 3%.
	tableQuantaCount = 256
	// minClearingQuantaCount is the same for clear_below, which must exceed the upper bound of an absent key.
	minClearingQuantaCount = 32
)

// Cluster gives a Manager this coordinator's view of the configuration.
type Cluster interface {
	ReadCatalog() *catalog.Catalog
	IdentifySender() Sender
	// LoadCustomers returns the newest customer map, with the names of the customers that it has dropped.
	LoadCustomers() (*customer.Map, error)
	// DescribeMap is as in catalogsync.CustomerCache.
	DescribeMap(schema catalog.Schema) catalog.CustomerMap
}

// BuildQuery returns what r asks of the edges, with a table unless isPushed is set. It reports
// false if r needs nothing, or if edges cannot count it.
func (r Rule) BuildQuery(ruleIndex int, isPushed bool, customers *customer.Map) (_ standing.Query, isNeeded bool) {
	q := standing.Query{RuleIndex: ruleIndex, Layer: r.Layer, Region: r.Region, Edge: r.Edge, Direction: r.Direction, Dimension: r.Dimension, CountsBytes: r.Unit == BitsPerSecond}
	var err error
	if q.Filter, err = traffic.ParseFilter(r.Filters, customers); err != nil || r.isDerived() || r.HasSubset() {
		return q, false
	}
	if r.Key != "" {
		ranges, err := r.Dimension.ParseKey(r.Key, customers)
		if err != nil {
			return q, false
		}
		for index, field := range r.Dimension.Fields() {
			q.Filter = slices.Insert(q.Filter, index, traffic.Condition{Field: field, Values: ranges[index]})
		}
		q.Dimension = 0
	}
	countsPerRate := 1 / r.convertToRate(1)
	if r.Above > 0 && !r.hasPrefixLengths() && (r.For == 0 || r.Window > 0) {
		q.Threshold = r.Above * countsPerRate / traffic.EpochDuration.Seconds()
		q.Window, q.Hold, q.IsAligned = r.computeWindow(), min(time.Duration(r.For), standing.MaxHold), r.Window == 0
	}
	if !isPushed {
		lowest := r.findLowestAbove()
		q.TableQuantum = countsPerRate * cmp.Or(lowest, r.Below) / tableQuantaCount
		if r.ClearBelow > 0 {
			q.TableQuantum = min(q.TableQuantum, countsPerRate*r.ClearBelow*(lowest/r.Above)/minClearingQuantaCount)
		}
	}
	return q, q.Window > 0 || q.TableQuantum > 0
}

// standingRules is the part of a Manager that holds the standing queries and their reports.
type standingRules struct {
	// QueriesChanged receives a value when the result of StandingQueries or HasCompiledRules has changed.
	QueriesChanged chan struct{}
	// RisesDue receives a value whenever FireRises may have work.
	RisesDue chan struct{}
	// risePanicTimes has the time.Time of the last panic in FireRises, by the name of its rule.
	risePanicTimes sync.Map

	// standingMutex protects the fields below.
	standingMutex sync.Mutex
	// compiled names the inputs of queries, and compiledAt is when the rules last changed. Only Step writes them.
	compiled   queryInputs
	compiledAt time.Time
	isCompiled bool
	queries    *querypb.StandingQueries
	sums       *standing.Sums
	prunedAt   time.Time
	// unstored has the exceedances that FireRises has yet to store, by rule index.
	unstored map[int][]standing.Exceedance
	// firstRiseTime is the first end of a window that may fire.
	firstRiseTime time.Time
	// relays is indexed by a coordinator's name.
	relays map[string]RelayStatus
}

type queryInputs struct{ configVersion, catalogVersion uint64 }

// RelayStatus is the outcome of the last poll of one coordinator.
type RelayStatus struct {
	Shard int
	Err   error
	// MayLead is set with Err if the coordinator's shard has lately named no other leader.
	MayLead bool
	// UnsupportedEdges are connected to the coordinator, and count no standing query.
	UnsupportedEdges []uint32
}

// StandingQueries returns the queries of the rules in the last Step, or nil if they need none. The caller must not modify them.
func (s *standingRules) StandingQueries() *querypb.StandingQueries {
	s.standingMutex.Lock()
	defer s.standingMutex.Unlock()
	return s.queries
}

// HasCompiledRules reports whether a Step has read the rules since ResetQueries. Until then, StandingQueries is nil whatever they need.
func (s *standingRules) HasCompiledRules() bool {
	s.standingMutex.Lock()
	defer s.standingMutex.Unlock()
	return s.isCompiled
}

// markCompiled requires standingMutex.
func (s *standingRules) markCompiled() {
	if !s.isCompiled {
		s.isCompiled = true
		wait.SendSignal(s.QueriesChanged)
	}
}

// ResetQueries discards the queries and their reports, which another leader may outdate. It must not run during a Step.
func (s *standingRules) ResetQueries() {
	s.standingMutex.Lock()
	defer s.standingMutex.Unlock()
	s.compiled, s.queries, s.sums, s.unstored = queryInputs{}, nil, standing.NewSums(0, nil), nil
	s.isCompiled = false
}

// AddReports includes reports that a coordinator has relayed. It ignores copies.
func (s *standingRules) AddReports(reports []*querypb.StandingReport, now time.Time) {
	s.standingMutex.Lock()
	defer s.standingMutex.Unlock()
	for _, report := range reports {
		if s.sums.Add(traffic.EdgeID(report.GetEdgeId()), report, now); report.GetRiseId() != 0 {
			wait.SendSignal(s.RisesDue)
		}
	}
}

// SetRelayStatus records a poll of the named coordinator. A nil status deletes the record.
func (s *standingRules) SetRelayStatus(name string, status *RelayStatus) {
	s.standingMutex.Lock()
	defer s.standingMutex.Unlock()
	if delete(s.relays, name); status != nil {
		s.relays[name] = *status
	}
}

// updateQueries compiles the rules of state, if they or the catalog have changed.
func (m *Manager) updateQueries(state *storedState, now time.Time) error {
	current := m.Cluster.ReadCatalog()
	inputs := queryInputs{state.ConfigVersion, current.Version()}
	m.standingMutex.Lock()
	defer m.standingMutex.Unlock()
	if now.Sub(m.prunedAt).Abs() >= traffic.EpochDuration {
		if m.sums.DropExpired(now); m.sums.AddWithheld(now) {
			wait.SendSignal(m.RisesDue)
		}
		m.prunedAt = now
	}
	if len(m.unstored) > 0 {
		wait.SendSignal(m.RisesDue)
	}
	if inputs == m.compiled || len(state.Rules) == 0 && m.queries == nil {
		m.markCompiled()
		return nil
	}
	customers, err := m.Cluster.LoadCustomers()
	if err != nil {
		return err
	}
	queries, message := compileRules(state, current, customers)
	if inputs.configVersion != m.compiled.configVersion {
		m.compiledAt = now
	}
	if m.compiled = inputs; message.GetVersion() != m.queries.GetVersion() {
		m.queries, m.sums, m.unstored = message, standing.NewSums(message.GetVersion(), queries), nil
		m.sums.IsOutsideRegion = m.isOutsideRegion
		m.sums.CountSharedCustomers = m.countSharedCustomers
		wait.SendSignal(m.QueriesChanged)
	}
	m.markCompiled()
	return nil
}

// isOutsideRegion implements standing.Sums.IsOutsideRegion. In an epoch before its enrollment, an edge counts for its newest region.
func (m *Manager) isOutsideRegion(id traffic.EdgeID, region string, epoch traffic.Epoch) bool {
	current := m.Cluster.ReadCatalog()
	newest := current.Edge(id)
	if newest == nil {
		return false
	}
	shard, _ := current.FindOwner(id, epoch)
	return cmp.Or(current.FindRecord(shard, id, epoch).Region, newest.Region) != region
}

// countSharedCustomers implements standing.Sums.CountSharedCustomers.
func (m *Manager) countSharedCustomers(digest uint64) (count int, isForeign bool) {
	current := m.Cluster.ReadCatalog()
	if current.HasCustomerMap(digest) {
		return 0, false
	}
	return current.CountSharedCustomers(digest), true
}

// checkCustomerMaps fails if rule reads customers, and an edge has lately reported under a map that the catalog lacks.
func (m *Manager) checkCustomerMaps(rule Rule, now time.Time) error {
	m.standingMutex.Lock()
	defer m.standingMutex.Unlock()
	if m.sums == nil || now.Sub(m.sums.ForeignMapTime) > 2*traffic.EpochDuration || !readsCustomers(rule.newRequest(nil)) {
		return nil
	}
	return errors.New("edges count under a customer map that a recovery has lost, so this rule can miss their traffic; repeat `sketchmon customers set`")
}

// compileRules returns nil if no rule needs a query. Every leader computes the same version.
func compileRules(state *storedState, current *catalog.Catalog, customers *customer.Map) (queries []standing.Query, message *querypb.StandingQueries) {
	message = &querypb.StandingQueries{Version: uint32(state.ConfigVersion)}
	schema := current.NewestSchema().SketchSchema()
	for index, rule := range state.Rules {
		request := rule.newRequest(nil)
		if q, isNeeded := rule.BuildQuery(index, request.SelectSource(schema) != query.SourcePull, customers); isNeeded {
			queries = append(queries, q)
			message.Queries = append(message.Queries, q.Encode())
		}
	}
	if len(queries) == 0 {
		return nil, nil
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(message) // Its strings come from JSON, so they are valid UTF-8.
	message.Version = max(crc32.ChecksumIEEE(encoded), 1)
	return queries, message
}

// mayHaveEdges reports whether the scope of r may have an edge on shard.
func (r Rule) mayHaveEdges(current *catalog.Catalog, shard int, now time.Time) bool {
	if current.Shard(shard).Layer.Name != r.Layer {
		return false
	}
	if r.Edge != "" {
		edge := current.FindEdge(r.Edge)
		return edge == nil || slices.Contains(current.ListOwners(edge.ID, traffic.EpochAt(now)), shard)
	}
	isInScope := func(region string) bool {
		return r.Region == "" || slices.Contains(strings.Split(r.Region, ","), region)
	}
	return slices.ContainsFunc(current.ListRegions(shard), isInScope) || current.MayHaveUnknownHosts(shard, r.SoleRegion(), traffic.EpochAt(now))
}

// checkRelays returns why a burst in the scope of rule could pass unreported.
func (m *Manager) checkRelays(rule Rule, now time.Time) error {
	if rule.Window == 0 {
		return nil
	}
	current := m.Cluster.ReadCatalog()
	m.standingMutex.Lock()
	defer m.standingMutex.Unlock()
	// Every member of a shard has a stream to each of its edges, so one lists them for all. Only the leader gets their reports.
	shards, lacksLeader := map[int]RelayStatus{}, map[int]bool{}
	for _, status := range m.relays {
		lacksLeader[status.Shard] = lacksLeader[status.Shard] || status.MayLead
		if other, exists := shards[status.Shard]; !exists || other.Err != nil || len(status.UnsupportedEdges) > len(other.UnsupportedEdges) {
			shards[status.Shard] = status
		}
	}
	var errs []error
	var names []string
	for _, number := range slices.Sorted(maps.Keys(shards)) {
		if shards[number].Err != nil && rule.mayHaveEdges(current, number, now) {
			errs = append(errs, fmt.Errorf("shard %d is unreachable, so its edges cannot report a window", number))
		} else if lacksLeader[number] && rule.mayHaveEdges(current, number, now) {
			errs = append(errs, fmt.Errorf("shard %d has no reachable leader, so its edges cannot report a window", number))
		}
		for _, id := range shards[number].UnsupportedEdges {
			if edge := current.Edge(traffic.EdgeID(id)); edge != nil && current.Shard(number).Layer.Name == rule.Layer &&
				standing.IsInScope(edge.Edge, rule.Region, rule.Edge) && edge.HasTraffic(rule.Direction) {
				names = append(names, edge.Name)
			}
		}
	}
	// After a move, an edge is connected to both shards.
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > 0 {
		errs = append(errs, fmt.Errorf("only whole epochs are tested on %d of the scope's edges, such as %s, whose release cannot report a window", len(names), names[0]))
	}
	return cmp.Or(errs...)
}
