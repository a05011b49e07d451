package pull

import (
	"cmp"
	"runtime"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/coverage"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// sharedBytes is what one round divides among the edges of a shard, in addition to baseBytes for each.
	sharedBytes = 800_000
	// baseBytes holds a summary's header, and the keys that a narrow filter leaves on a quiet edge.
	baseBytes = 320
	// bytesPerKey is added for each key of a query that names its keys. The busiest edges need little of
	// sharedBytes for those, and the rounding of the many quiet ones would otherwise dominate the variance.
	bytesPerKey = 5
	// defaultKeyCount limits the keys that get bytesPerKey, and so the bytes of a round.
	defaultKeyCount = 100
)

// Call is the request to one edge, and the reply. A transport sets Reply, to one
// that has only a reason if the edge has not answered.
type Call struct {
	Edge    traffic.EdgeID
	Request *querypb.PullRequest
	Reply   *querypb.PullReply
}

// Round is one pull from the edges of a scope within one shard. The caller completes
// Calls and then calls Merge. From then on it is immutable, and safe for concurrent use.
type Round struct {
	// Calls has one for every edge that has a usable summary, whatever that summary counts.
	Calls []Call

	query *Query
	// edges ascends by ID. An edge that has changed its groups has an element, and a call, for each, since one reply sums its epochs.
	edges []edgeState
	// callIndexes has the index in edges of each of Calls.
	callIndexes []int
	scope       aggregate.Scope
	firstEpoch  Epoch
	// sums have the summaries of disjoint edges, and table is the sum of them all.
	sums  []*aggregate.Aggregate
	table *aggregate.Table
	// groups replaces both if scope has a Selector.
	groups *aggregate.GroupedView
}

// edgeState follows one edge through a Round.
type edgeState struct {
	traffic.Edge
	// query is the result of restrictQuery.
	query *Query
	// epochs is indexed like an EpochSet.
	epochs []edgeEpoch
	// summary is that of a valid reply, or the committed one if isPushed is set. It may be nil.
	summary            *summary.Summary
	isCalled, isPushed bool
}

// edgeEpoch is one epoch of an edgeState. It has the fields of a coverage.Status but its loss, for which that of the reply stands.
type edgeEpoch struct {
	digest uint64
	// load has the committed totals of an included epoch, which in a series are those of the selected interfaces.
	load coverage.Load
	// missing is empty if the epoch is requested or, after Merge, counted.
	missing              traffic.Reason
	isEnrolled, isExempt bool
}

func (e *edgeEpoch) isIncluded() bool { return e.isEnrolled && !e.isExempt && e.missing == "" }

// NewRound prepares the calls of query. epochs has an element for each of its epochs.
func NewRound(query *Query, scope aggregate.Scope, epochs []Epoch) *Round {
	r := &Round{query: query, scope: scope, firstEpoch: epochs[0]}
	hasCustomer := query.ListFields().Contains(traffic.Customer)
	// indexes has the newest element of r.edges for each edge.
	indexes := map[traffic.EdgeID]int{}
	var totalPackets float64
	for epochIndex, epoch := range epochs {
		for _, edge := range epoch.Roster.ListEdges(scope) {
			index, isListed := indexes[edge.ID]
			if !isListed || !scope.Selector.HasSameGroups(&r.edges[index].Edge, &edge) {
				index = len(r.edges)
				indexes[edge.ID] = index
				r.edges = append(r.edges, edgeState{Edge: edge, query: restrictQuery(query, scope.Selector, &edge), epochs: make([]edgeEpoch, len(epochs))})
				if scope.Selector != nil && scope.Selector.Interfaces != "" {
					r.edges[index].excludeCollisions(scope.Selector, epochs)
				}
			}
			commitment := epoch.Commitments[edge.ID]
			status := coverage.Classify(&edge, query.Direction, commitment.Source, !hasCustomer || commitment.CustomerMapDigest == epoch.CustomerMapDigest)
			if epoch.IsDeleted && status.Missing == traffic.ReasonNoSummary {
				status.Missing = traffic.ReasonNotRetained
			}
			var packetCount, byteCount uint64
			if isKnown := false; status.IsCounted() && query.StepEpochCount > 0 {
				if packetCount, byteCount, isKnown = commitment.sumSelectedTotals(r.edges[index].query); !isKnown {
					status.Missing = ReasonNotObserved
				}
			}
			status.EstimateLoad(epoch.EstimateLoad, edge.ID, query.Direction)
			// A load must have the scope of the answer's total. That of some interfaces is known only from the epoch's own summary.
			if query.StepEpochCount > 0 && len(r.edges[index].query.Interfaces) > 0 {
				if status.Load = (coverage.Load{}); status.IsCounted() {
					status.Load = coverage.NewLoad(float64(packetCount), float64(byteCount))
				}
			}
			r.edges[index].epochs[epochIndex] = edgeEpoch{
				digest: commitment.Digest, load: status.Load, missing: status.Missing, isEnrolled: true, isExempt: status.IsExempt,
			}
			if status.IsCounted() {
				totalPackets += status.Load[coverage.PacketsIndex].Sum
			}
		}
	}
	slices.SortStableFunc(r.edges, func(a, b edgeState) int { return cmp.Compare(a.ID, b.ID) })
	encoded := query.Encode()
	for index, edge := range r.edges {
		if request := edge.buildRequest(totalPackets, len(query.Keys)); request != nil {
			if request.Query = encoded; edge.query != query {
				request.Query = edge.query.Encode()
			}
			r.edges[index].isCalled = true
			r.Calls, r.callIndexes = append(r.Calls, Call{Edge: edge.ID, Request: request}), append(r.callIndexes, index)
		}
	}
	return r
}

// buildRequest returns nil if the edge has no usable summary.
//
// An edge that rounds n packets to a quantum q sends about n/q entries, and adds a variance of
// about n*q. For a given sum of entries, the sum of variances is least if q is the same on
// every edge. So each gets bytes in proportion to its packets.
func (e *edgeState) buildRequest(totalPackets float64, keyCount int) *querypb.PullRequest {
	var excluded EpochSet
	var packetCount float64
	hasEpoch := false
	for index := range e.epochs {
		if epoch := &e.epochs[index]; epoch.isIncluded() {
			packetCount += epoch.load[coverage.PacketsIndex].Sum
			hasEpoch = true
		} else {
			excluded = excluded.With(index)
		}
	}
	if !hasEpoch {
		return nil
	}
	byteLimit := min(baseBytes+bytesPerKey*float64(min(keyCount, defaultKeyCount))+sharedBytes*packetCount/max(totalPackets, 1), MaxReplyBytes)
	return &querypb.PullRequest{ExcludedEpochs: excluded, ByteLimit: uint32(byteLimit)}
}

// Merge validates and sums the replies. An invalid reply makes its edge missing.
func (r *Round) Merge() error {
	var group parallel.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	const callsPerTask = 64
	for first := 0; first < len(r.Calls); first += callsPerTask {
		group.Go(func() error {
			for position := first; position < min(first+callsPerTask, len(r.Calls)); position++ {
				r.edges[r.callIndexes[position]].acceptReply(r.Calls[position].Reply)
			}
			return nil
		})
	}
	_ = group.Wait() // no function fails
	if r.scope.Selector != nil {
		var err error
		r.groups, err = r.sumGroups()
		return err
	}
	if r.query.KeepsPushed {
		pushed, err := r.keepPushed()
		if err != nil {
			return err
		}
		r.sums = append(r.sums, pushed)
	}
	pulled, err := r.sumSummaries(r.query.Schema(), false)
	if err != nil {
		return err
	}
	r.sums = append(r.sums, pulled)
	// The view of a sole edge has narrower bounds.
	var scope aggregate.Scope
	if len(r.edges) == 1 && r.query.StepEpochCount == 0 {
		scope.Edge = r.edges[0].Name
	}
	r.table, err = r.buildTable(scope)
	return err
}

// sumSummaries returns the sum of the edges that are counted by their pushed summary, or else of those that are by their reply.
func (r *Round) sumSummaries(schema sketch.Schema, isPushed bool) (*aggregate.Aggregate, error) {
	var edges []traffic.Edge
	var reports []aggregate.Report
	for _, edge := range r.edges {
		if edge.summary != nil && edge.isPushed == isPushed {
			edges = append(edges, edge.Edge)
			reports = append(reports, aggregate.Report{Edge: edge.ID, Summary: edge.summary})
		}
	}
	sum := aggregate.New(aggregate.Config{Epoch: r.query.Last(), Schema: schema, Roster: aggregate.NewRoster(edges)})
	return sum.SelectDirection(r.query.Direction), sum.Update(reports...)
}

// buildTable returns the sum of the counted edges that are in scope.
func (r *Round) buildTable(scope aggregate.Scope) (*aggregate.Table, error) {
	var tables []*aggregate.Table
	for _, sum := range r.sums {
		if len(sum.Roster().ListEdges(scope)) == 0 {
			continue
		}
		view, err := sum.View(scope, r.query.Schema().Dimensions[0])
		if err != nil {
			return nil, err
		}
		tables = append(tables, view.Table)
	}
	return aggregate.Sum(tables...), nil
}

// acceptReply keeps the summary of reply if it counts exactly the committed epochs that it claims to.
func (e *edgeState) acceptReply(reply *querypb.PullReply) {
	query, reason := e.query, ReadReason(reply)
	var digest uint64
	countedCount := 0
	for index := range e.epochs {
		switch epoch := &e.epochs[index]; {
		case !epoch.isIncluded():
		case len(reply.GetSummary()) == 0 || EpochSet(reply.GetOmittedEpochs()).Contains(index):
			epoch.missing = reason
		default:
			digest += epoch.digest
			countedCount++
		}
	}
	if countedCount == 0 {
		return
	}
	schema := query.Schema()
	sealed, err := summary.Decode(reply.GetSummary())
	if err == nil && digest == reply.GetDigest() && sealed.Edge == e.ID && sealed.Epoch == query.Last() &&
		sealed.Direction == query.Direction && sealed.Missing == "" && sealed.FindTable(schema, schema.Dimensions[0]) != nil {
		sealed.FilterFields = query.ListFields()
		e.summary = sealed
		return
	}
	for index := range e.epochs {
		if epoch := &e.epochs[index]; epoch.isIncluded() {
			epoch.missing = ReasonMismatch
		}
	}
}

// replyReasons are those that an edge or a transport can state.
var replyReasons = []traffic.Reason{
	ReasonUnsupported, ReasonUnreachable, ReasonTimeout, ReasonLimited, ReasonNotRetained, ReasonNotObserved, traffic.ReasonConfigurationMismatch,
}

// ReadReason returns why reply does not count what was requested.
func ReadReason(reply *querypb.PullReply) traffic.Reason {
	if stated := traffic.Reason(reply.GetReason()); slices.Contains(replyReasons, stated) {
		return stated
	}
	return ReasonMismatch
}

// HasTransientGap reports whether another round may cover an edge that this one does not.
func (r *Round) HasTransientGap() bool {
	return slices.ContainsFunc(r.Calls, func(call Call) bool { return IsTransient(traffic.Reason(call.Reply.GetReason())) })
}

// IsTransient reports whether another pull may count an edge that is missing for reason.
func IsTransient(reason traffic.Reason) bool {
	return reason == ReasonUnreachable || reason == ReasonTimeout || reason == ReasonLimited
}

// CountBytes returns the payload of the requests that were answered or timed out, and of the edges' replies.
func CountBytes(calls []Call) (requestBytes, replyBytes int) {
	for _, call := range calls {
		// A transport gives an ID to each request that it sends, and none to a reply of its own.
		if call.Request.GetId() != 0 {
			requestBytes += proto.Size(call.Request)
		}
		if call.Reply.GetId() != 0 {
			replyBytes += proto.Size(call.Reply)
		}
	}
	return requestBytes, replyBytes
}

// EstimateMemoryBytes returns the approximate size of a merged round.
func (r *Round) EstimateMemoryBytes() int {
	size := len(r.edges) * r.query.EpochCount * int(unsafe.Sizeof(edgeEpoch{}))
	if r.groups != nil {
		_, replyBytes := CountBytes(r.Calls)
		size += replyBytes
		for _, table := range r.groups.Tables {
			size += table.Entries.Count() * int(unsafe.Sizeof(summary.Entry{}))
		}
	}
	for _, sum := range r.sums {
		size += int(sum.MemoryBytes())
	}
	return size
}
