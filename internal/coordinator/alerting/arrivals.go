package alerting

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

const (
	// arrivalPollInterval is also the timeout of a poll.
	arrivalPollInterval = 2 * time.Second
	// An arrival that has waited maxPollDelay for its first poll takes the time of that, so that it does not expire unread.
	// Without a poll it is kept for unpolledRetention, since history is scanned no further back.
	maxPollDelay, unpolledRetention = 5 * time.Minute, 25 * time.Hour
)

// ruleScope is the edges and the direction of a rule. At most one of Region and Edge is set.
type ruleScope struct {
	Direction    traffic.Direction
	Region, Edge string
}

func (s ruleScope) containsEdge(edge traffic.Edge) bool {
	return (s.Region == "" || s.Region == edge.Region) && (s.Edge == "" || s.Edge == edge.Name)
}

// LateArrivals tells the first shard's leader about the summaries that each shard's leader has accepted too late for the rules.
type LateArrivals struct {
	member *member.Member

	mutex sync.Mutex
	// accepted describes the summaries that this coordinator has accepted, or found pending in a new term. It was last pruned at prunedAt.
	accepted map[ruleScope]alert.LateArrival
	prunedAt time.Time
	// unpolled has the scopes of accepted that have changed since the last call of ReadLateArrivals.
	unpolled map[ruleScope]bool
	// unrecorded has the scopes of accepted whose minutes history has lacked for maxRecordingDelay.
	unrecorded map[ruleScope]bool
	// This coordinator has led its shard in term, and had no call of ReadLateArrivals, from idleSince on.
	term      uint64
	idleSince time.Time
	// outage describes the last such time that was too long for the rules.
	outage alert.LateArrival
	// idleGeneration is the first shard's generation at idleSince, and outageGeneration that at the start of outage.
	idleGeneration, outageGeneration uint64
	// requested has the scopes that the rules have asked for since the last poll, and polled the result of that.
	requested map[ruleScope]bool
	polled    map[ruleScope]alert.LateArrival
	// pending has had changeCount changes, of which the blob has storedChangeCount. Its arrivals were last new, or unpolled, at activeAt.
	pending                        pendingArrivals
	changeCount, storedChangeCount uint64
	activeAt                       time.Time

	// blobMutex precedes mutex. The blob was read in loadedTerm, and has blobVersion.
	blobMutex               sync.Mutex
	loadedTerm, blobVersion uint64
}

// NewLateArrivals returns the handler of self.
func NewLateArrivals(self *member.Member) *LateArrivals {
	return &LateArrivals{
		member: self, accepted: map[ruleScope]alert.LateArrival{}, unpolled: map[ruleScope]bool{}, unrecorded: map[ruleScope]bool{}, requested: map[ruleScope]bool{},
	}
}

// isTooLate reports whether the rules may not evaluate a summary of epoch that this shard accepts now.
func (a *LateArrivals) isTooLate(epoch traffic.Epoch, now time.Time) bool {
	state := a.member.Store.State()
	// This shard's cutoff can lag. Once another shard has deleted the epoch, the sum of ListRevisions need not grow.
	mayBeDeleted := len(state.Catalog.ShardNumbers()) > 1 && epoch <= traffic.EpochAt(now.Add(-a.member.FindRetention().Summaries))
	return epoch < state.Cutoff || mayBeDeleted || alert.IsTooLate(epoch, now)
}

// ObserveAccepted implements ingest.BackfillObserver.
func (a *LateArrivals) ObserveAccepted(id traffic.EdgeID, direction traffic.Direction, epoch traffic.Epoch) {
	now := a.member.ReadClock()
	if !a.isTooLate(epoch, now) {
		return
	}
	edge := a.member.Store.State().Catalog.FindRecord(a.member.Shard, id, epoch)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if now.Sub(a.prunedAt).Abs() >= time.Minute {
		maps.DeleteFunc(a.unpolled, func(scope ruleScope, _ bool) bool { return now.Sub(a.accepted[scope].Time) >= unpolledRetention })
		maps.DeleteFunc(a.accepted, func(scope ruleScope, arrival alert.LateArrival) bool {
			return arrival.IsExpired(now) && !a.unpolled[scope] && !a.unrecorded[scope]
		})
		a.prunedAt = now
	}
	// The summary may have become too late since its submission.
	a.addPending(id, direction, epoch, now)
	a.addArrival(edge.Region, edge.Name, direction, alert.LateArrival{FirstEpoch: epoch, Epoch: epoch, Time: now})
}

// addArrival gives arrival to each scope of an edge. It needs mutex.
func (a *LateArrivals) addArrival(region, edgeName string, direction traffic.Direction, arrival alert.LateArrival) {
	for _, scope := range []ruleScope{{direction, "", ""}, {direction, region, ""}, {direction, "", edgeName}} {
		a.accepted[scope] = a.accepted[scope].Merge(arrival)
		a.unpolled[scope] = true
	}
}

// ReadLateArrivals implements peerpb.CoordinatorServer.
func (a *LateArrivals) ReadLateArrivals(ctx context.Context, request *peerpb.JSON) (*peerpb.JSON, error) {
	if !a.member.IsLeader() {
		return callOwnLeader(a.member).ReadLateArrivals(ctx, request)
	}
	scopes, err := peer.DecodeJSON[[]ruleScope](request, nil)
	unrecordedMinutes := a.listUnrecordedMinutes()
	arrivals, now := make([]alert.LateArrival, len(scopes)), a.member.ReadClock()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.observeTerm(now)
	if outage := alert.DescribeOutage(a.idleSince, now); outage != (alert.LateArrival{}) {
		a.outage, a.outageGeneration = outage, a.idleGeneration
	}
	a.idleSince, a.idleGeneration = now, a.member.ReadFirstShardGeneration()
	// A restored first shard does not know when its outage began, so the summaries of that count as late.
	reportsOutage := a.idleGeneration != a.outageGeneration && !a.outage.IsExpired(now)
	for scope := range a.unpolled {
		if now.Sub(a.accepted[scope].Time) >= maxPollDelay {
			a.accepted[scope] = a.accepted[scope].Merge(alert.LateArrival{Time: now})
		}
	}
	a.renewRecorded(unrecordedMinutes, now)
	a.releasePending(now)
	clear(a.unpolled)
	listOutageEdges := sync.OnceValue(func() []traffic.Edge {
		current := a.member.Store.State().Catalog
		return slices.Concat(current.ListEdges(a.member.Shard, a.outage.FirstEpoch), current.ListEdges(a.member.Shard, a.outage.Epoch))
	})
	for index, scope := range scopes {
		if accepted := a.accepted[scope]; !accepted.IsExpired(now) {
			arrivals[index] = accepted
		}
		if reportsOutage && slices.ContainsFunc(listOutageEdges(), scope.containsEdge) {
			arrivals[index] = arrivals[index].Merge(a.outage)
		}
	}
	return peer.EncodeJSON(arrivals, err)
}

// observeTerm resets idleSince in a new term, since the polls may have reached another leader. It needs mutex.
func (a *LateArrivals) observeTerm(now time.Time) {
	if leadership, _ := a.member.Node.Leadership(); leadership.Term != a.term {
		a.term, a.idleSince, a.idleGeneration = leadership.Term, now, a.member.ReadFirstShardGeneration()
	}
}

// FindLateArrival implements alert.Manager.FindLateArrival. It returns the result of the last poll, so it never waits for a shard.
func (a *LateArrivals) FindLateArrival(rule alert.Rule) alert.LateArrival {
	scope := ruleScope{rule.Direction, rule.SoleRegion(), rule.Edge}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requested[scope] = true
	return a.polled[scope]
}

// PollShards polls every shard while FindLateArrival is being called, until ctx ends.
func (a *LateArrivals) PollShards(ctx context.Context) {
	a.member.RepeatAsLeader(ctx, "read the late arrivals of summaries", arrivalPollInterval, arrivalPollInterval, a.pollOnce)
}

func (a *LateArrivals) pollOnce(ctx context.Context) error {
	now := a.member.ReadClock()
	a.mutex.Lock()
	a.observeTerm(now)
	scopes := slices.Collect(maps.Keys(a.requested))
	clear(a.requested)
	a.mutex.Unlock()
	request, err := peer.EncodeJSON(scopes, nil)
	if len(scopes) == 0 || err != nil {
		return err
	}
	polled := map[ruleScope]alert.LateArrival{}
	var calls sync.WaitGroup
	for _, number := range a.member.Store.State().Catalog.ShardNumbers() {
		calls.Go(func() {
			// The next poll repeats one that fails.
			arrivals, _ := peer.DecodeJSON[[]alert.LateArrival](a.member.CallLeader(number).ReadLateArrivals(ctx, request))
			a.mutex.Lock()
			defer a.mutex.Unlock()
			for index, arrival := range arrivals[:min(len(arrivals), len(scopes))] {
				if scope := scopes[index]; !arrival.IsExpired(a.member.ReadClock()) {
					polled[scope] = polled[scope].Merge(arrival)
				}
			}
		})
	}
	calls.Wait()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.polled = polled
	return nil
}
