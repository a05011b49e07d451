package ingest

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// TCP doubles its timeout with each loss, so a reply after one more loss takes under timeoutFactor times as long.
	timeoutFactor = 3
	// The messages of pullsPerProcessor edges are sent in each pacingInterval, which leaves processors to Raft.
	pullsPerProcessor, pacingInterval = 16, time.Millisecond
	// maxUnsentPulls bounds the memory of an edge that does not read its stream. It exceeds
	// the rounds that run at a time, so that a burst of those drops no request of a healthy edge.
	maxUnsentPulls = 32
)

// pendingPulls counts the calls of one Pull that have no reply.
type pendingPulls struct {
	sync.WaitGroup
	start time.Time
	// lastDelay is the time.Duration from start to the last reply.
	lastDelay atomic.Int64
}

func (p *pendingPulls) finishCall() {
	p.lastDelay.Store(int64(time.Since(p.start)))
	p.Done()
}

// waitForTimeout returns when ctx ends, or both minTimeout and timeoutFactor times lastDelay have passed.
// Without any reply the delay is unknown, and so it waits for ctx.
func (p *pendingPulls) waitForTimeout(ctx context.Context, minTimeout time.Duration) {
	for remaining := minTimeout - time.Since(p.start); wait.Sleep(ctx, remaining); {
		lastDelay := time.Duration(p.lastDelay.Load())
		if lastDelay == 0 {
			<-ctx.Done()
		}
		if remaining = timeoutFactor*lastDelay - time.Since(p.start); remaining <= 0 {
			return
		}
	}
}

// sessionPulls is the pulls of one session.
type sessionPulls struct {
	// isSupported is false for an edge of a release that ignores pulls.
	isSupported bool

	mutex  sync.Mutex
	lastID uint64
	// waiting has the receiver of each request's first reply, by ID.
	waiting map[uint64]func(*querypb.PullReply)
	// isStalled is set from a timeout until the next reply.
	isStalled, isClosed bool
}

// deliverAll reports whether a request was waiting for one of the replies in message.
func (p *sessionPulls) deliverAll(message *ingestpb.EdgeMessage) (isRequested bool) {
	for _, reply := range message.GetPullReplies() {
		isRequested = p.deliver(reply) || isRequested
	}
	return message.GetPullReply() != nil && p.deliver(message.GetPullReply()) || isRequested
}

// deliver reports whether a request was waiting for reply. A late or repeated reply is dropped.
func (p *sessionPulls) deliver(reply *querypb.PullReply) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStalled = false
	receive, isWaiting := p.waiting[reply.GetId()]
	if isWaiting {
		delete(p.waiting, reply.GetId())
		receive(reply)
	}
	return isWaiting
}

func (p *sessionPulls) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, receive := range p.waiting {
		receive(pull.BuildRefusal(pull.ReasonUnreachable))
	}
	p.waiting = nil
}

// abandon ends the wait for the request with the given ID, if it has no reply.
func (p *sessionPulls) abandon(id uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if receive, isWaiting := p.waiting[id]; isWaiting {
		delete(p.waiting, id)
		p.isStalled = true
		receive(pull.BuildRefusal(pull.ReasonTimeout))
	}
}

// sendPulls sends the calls of one edge in one message, and has each Reply set by the reply or by abandon.
// It adds them to pending unless the edge is stalled.
func (s *session) sendPulls(calls []*pull.Call, pending *pendingPulls) {
	p := &s.pulls
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		refuseCalls(calls, pull.ReasonUnreachable)
		return
	}
	isAwaited := !p.isStalled
	if isAwaited {
		pending.Add(len(calls))
	}
	if p.waiting == nil {
		p.waiting = map[uint64]func(*querypb.PullReply){}
	}
	for _, call := range calls {
		p.lastID++
		call.Request.Id = p.lastID
		p.waiting[p.lastID] = func(reply *querypb.PullReply) {
			if call.Reply = reply; isAwaited {
				pending.finishCall()
			}
		}
	}
	s.sendNow(func(message *ingestpb.CoordinatorMessage) {
		for _, call := range calls {
			message.Pulls = append(message.Pulls[max(len(message.Pulls)+1-maxUnsentPulls, 0):], call.Request)
		}
	})
}

func refuseCalls(calls []*pull.Call, reason traffic.Reason) {
	for _, call := range calls {
		call.Reply = pull.BuildRefusal(reason)
	}
}

// groupCalls returns the calls of each edge. The busiest edges count the longest, so they are first.
func groupCalls(calls []pull.Call) (groups [][]*pull.Call) {
	indexes := make(map[traffic.EdgeID]int, len(calls))
	for position := range calls {
		index, exists := indexes[calls[position].Edge]
		if !exists {
			index, groups = len(groups), append(groups, nil)
			indexes[calls[position].Edge] = index
		}
		groups[index] = append(groups[index], &calls[position])
	}
	slices.SortFunc(groups, func(a, b []*pull.Call) int {
		return cmp.Or(cmp.Compare(b[0].Request.ByteLimit, a[0].Request.ByteLimit), cmp.Compare(a[0].Edge, b[0].Edge))
	})
	return groups
}

// Pull sends each edge its calls in one message, and sets every Reply within maxTimeout. After minTimeout and a first reply, it waits only for
// timeoutFactor times as long as the slowest reply has taken. It asks an edge that
// has yet to answer after an earlier timeout, but waits for it only as long as for the others.
func (s *Server) Pull(ctx context.Context, calls []pull.Call, minTimeout, maxTimeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, maxTimeout)
	defer cancel()
	groups := groupCalls(calls)
	sessions := make([]*session, len(groups))
	pending := pendingPulls{start: time.Now()}
	dueTime := pending.start
	for index, group := range groups {
		switch found := s.findNewestSession(group[0].Edge); {
		case found == nil:
			refuseCalls(group, pull.ReasonUnreachable)
		case !found.pulls.isSupported:
			refuseCalls(group, pull.ReasonUnsupported)
		default:
			for _, call := range group {
				call.Request.TimeoutMs = uint32(maxTimeout.Milliseconds())
			}
			found.sendPulls(group, &pending)
			sessions[index] = found
		}
		if (index+1)%(pullsPerProcessor*runtime.GOMAXPROCS(0)) == 0 {
			// A sleep can end a whole pacingInterval late, which the next one makes up for.
			dueTime = dueTime.Add(max(pacingInterval, time.Since(dueTime)-pacingInterval))
			time.Sleep(time.Until(dueTime))
		}
	}
	go func() {
		pending.Wait()
		cancel()
	}()
	pending.waitForTimeout(ctx, minTimeout)
	for index, found := range sessions {
		for position := 0; found != nil && position < len(groups[index]); position++ {
			found.pulls.abandon(groups[index][position].Request.Id)
		}
	}
}

// IsResponsive reports whether edge has a stream on which no pull has timed out since its last reply.
func (s *Server) IsResponsive(edge traffic.EdgeID) bool {
	found := s.findNewestSession(edge)
	if found == nil {
		return false
	}
	found.pulls.mutex.Lock()
	defer found.pulls.mutex.Unlock()
	return !found.pulls.isStalled && !found.pulls.isClosed
}

func (s *Server) findNewestSession(edge traffic.EdgeID) *session {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if sessions := s.sessions[edge]; len(sessions) > 0 {
		return sessions[len(sessions)-1]
	}
	return nil
}
