package pulling

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// forwardingMargin is the time for the call to the leader, beyond that of its edges.
const forwardingMargin = member.RemoteTimeout / 4

// callEdges is the Transport of rounds. An edge reports to the leader, and may not reach a follower. So a follower also
// sends a call through its leader if the edge has no stream here, loses it, or leaves this or an earlier pull on it unanswered.
func (s *Service) callEdges(ctx context.Context, calls []pull.Call, minTimeout, maxTimeout time.Duration) {
	leader, isFollower := s.peers.FindOwnLeader()
	if !isFollower {
		s.edges.Pull(ctx, calls, minTimeout, maxTimeout)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxTimeout+2*forwardingMargin)
	defer cancel()
	// forwarded has the requests by their index in calls. It has copies, since Edges.Pull modifies them.
	forwarded := map[int]*querypb.PullRequest{}
	for index, call := range calls {
		if !s.edges.IsResponsive(call.Edge) {
			forwarded[index] = proto.CloneOf(call.Request)
		}
	}
	var group parallel.WaitGroup
	var replies map[int]*querypb.PullReply
	group.Go(func() { replies = s.callLeader(ctx, leader, calls, forwarded, minTimeout) })
	s.edges.Pull(ctx, calls, minTimeout, maxTimeout)
	lost := map[int]*querypb.PullRequest{}
	for index := range calls {
		// A firewall that has forgotten an idle stream drops its packets, and so gives a timeout.
		if reason := traffic.Reason(calls[index].Reply.GetReason()); forwarded[index] == nil && (reason == pull.ReasonUnreachable || reason == pull.ReasonTimeout) {
			lost[index] = calls[index].Request
		}
	}
	deadline, _ := ctx.Deadline()
	laterReplies := s.callLeader(ctx, leader, calls, lost, min(minTimeout, time.Until(deadline)-forwardingMargin/2))
	group.Wait()
	maps.Copy(replies, laterReplies)
	for index, reply := range replies {
		if isTransient(calls[index].Reply) && !isTransient(reply) {
			calls[index].Reply = reply
		}
	}
}

func isTransient(reply *querypb.PullReply) bool {
	return pull.IsTransient(traffic.Reason(reply.GetReason()))
}

// callLeader returns the replies to requests, or none if the call fails. It reads only the Edge of each of calls.
func (s *Service) callLeader(ctx context.Context, leader catalog.Member, calls []pull.Call, requests map[int]*querypb.PullRequest, timeout time.Duration) map[int]*querypb.PullReply {
	replies := map[int]*querypb.PullReply{}
	if len(requests) == 0 || timeout <= 0 {
		return replies
	}
	indexes, message := slices.Sorted(maps.Keys(requests)), &peerpb.PullCalls{TimeoutMs: uint32(timeout.Milliseconds())}
	for _, index := range indexes {
		message.Edges, message.Requests = append(message.Edges, uint32(calls[index].Edge)), append(message.Requests, requests[index])
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+forwardingMargin)
	defer cancel()
	if response, err := s.peers.ReadOwnLeader(leader).ForwardPulls(ctx, message); err == nil && len(response.Replies) == len(indexes) {
		for position, index := range indexes {
			replies[index] = response.Replies[position]
		}
	}
	return replies
}

// ForwardPulls answers a follower's calls from this coordinator's streams. That follower has admitted them.
func (s *Service) ForwardPulls(ctx context.Context, forwarded *peerpb.PullCalls) *peerpb.PullReplies {
	calls := make([]pull.Call, min(len(forwarded.Edges), len(forwarded.Requests)))
	for index := range calls {
		calls[index] = pull.Call{Edge: traffic.EdgeID(forwarded.Edges[index]), Request: forwarded.Requests[index]}
	}
	timeout := min(time.Duration(forwarded.TimeoutMs)*time.Millisecond, maxRangeTimeout)
	s.edges.Pull(ctx, calls, timeout, timeout)
	replies := &peerpb.PullReplies{}
	for _, call := range calls {
		replies.Replies = append(replies.Replies, call.Reply)
	}
	return replies
}
