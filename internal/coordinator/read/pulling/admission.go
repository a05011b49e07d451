package pulling

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// A round costs a unit for every edgesPerUnit edges or part of them, and at most maxUnits.
	edgesPerUnit, maxUnits = 400, 10
	// A round of one epoch shares its messages with others, and so counts as one of batchDiscount times fewer edges.
	batchDiscount = 12
	// The limits allow three rounds of a whole shard in two seconds, and two at a time.
	unitsPerSecond, unitBurst, maxRunningUnits = 1.5 * maxUnits, 20 * maxUnits, 2 * maxUnits
	// reservedUnits is a further burst for privileged callers. It is refilled first, so they can have the whole rate.
	reservedUnits = 10 * maxUnits
	// pull.OptionalCaller has the first optionalUnits of unitBurst, so it never causes isUnderLoad. It waits for maxOptionalWait.
	optionalUnits, maxOptionalWait = unitBurst / 4, 500 * time.Millisecond
	// Under sustained load, no other round starts this near a boundary, where edges seal and coordinators merge.
	boundaryMargin = time.Second
	// A round is refused once it has waited for maxWait, plus that pause if it is subject to it.
	maxWait, pollInterval = 1500 * time.Millisecond, 10 * time.Millisecond
)

// admission shares a coordinator's capacity for pulls. Waiting rounds start in order, and under sustained load a
// client that is not privileged has only one distinct round among them, so each client gets an equal share. It is safe for concurrent use.
type admission struct {
	readClock func() time.Time

	// mutex protects the fields below.
	mutex             sync.Mutex
	limiter           *rate.Limiter
	privileged, other roundQueue
}

// roundQueue has the rounds of one class of callers.
type roundQueue struct {
	waiting      []*waitingRound
	runningUnits int
}

// waitingRound is one query's request for a round. Those with equal subjects can share one round.
type waitingRound struct {
	pull.Caller
	subject roundSubject
}

func newAdmission(readClock func() time.Time) *admission {
	return &admission{readClock: readClock, limiter: rate.NewLimiter(unitsPerSecond, unitBurst+reservedUnits)}
}

func (a *admission) isUnderLoad() bool { return a.limiter.Tokens() < reservedUnits+unitBurst/2 }

// admitRound returns nil if a round of edgeCount edges is refused. Otherwise release must be called after the round.
// It also returns nil once isRedundant reports that an equal round has started. canStart tells it that this one otherwise starts.
func (a *admission) admitRound(ctx context.Context, subject roundSubject, edgeCount int, isRedundant func(canStart bool) bool) (release func()) {
	caller := &waitingRound{pull.FindCaller(ctx), subject}
	units := min(edgeCount/edgesPerUnit+1, maxUnits)
	queue, minTokens, timeout := &a.other, reservedUnits+units, maxWait+2*boundaryMargin
	if caller.IsPrivileged {
		queue, minTokens, timeout = &a.privileged, units, maxWait
	}
	isOptional := caller.Caller == pull.OptionalCaller
	if isOptional {
		minTokens, timeout = reservedUnits+unitBurst-optionalUnits+units, maxOptionalWait
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue.waiting = append(queue.waiting, caller)
	defer func() {
		queue.waiting = slices.DeleteFunc(queue.waiting, func(other *waitingRound) bool { return other == caller })
	}()
	for ctx.Err() == nil {
		// At the head of the queue, it would delay the rounds that the tokens suffice for.
		if isOptional && a.limiter.Tokens() < float64(minTokens) {
			return nil
		}
		isRestricted := !caller.IsPrivileged && a.isUnderLoad()
		if isRestricted && queue.waiting[slices.IndexFunc(queue.waiting, func(other *waitingRound) bool { return other.Name == caller.Name })].subject != subject {
			return nil
		}
		now := a.readClock()
		isPaused := isRestricted && traffic.EpochAt(now.Add(-boundaryMargin)) != traffic.EpochAt(now.Add(boundaryMargin))
		canStart := queue.waiting[0] == caller && !isPaused && a.limiter.Tokens() >= float64(minTokens) && queue.runningUnits+units <= maxRunningUnits
		if isRedundant(canStart) {
			return nil
		}
		if canStart {
			a.limiter.ReserveN(time.Now(), units)
			queue.runningUnits += units
			return func() {
				a.mutex.Lock()
				defer a.mutex.Unlock()
				queue.runningUnits -= units
			}
		}
		a.mutex.Unlock()
		wait.Sleep(ctx, pollInterval)
		a.mutex.Lock()
	}
	return nil
}
