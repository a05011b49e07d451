package ingest

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// announceLeadership tells every edge of a change. A new leader starts with the edges whose live
// summary it lacks. The others get the digest of the stored one, and so need not send it again.
func (s *Server) announceLeadership(leadership replica.Leadership) {
	// Only this goroutine writes s.leadership, so it may read it without the mutex.
	if leadership.IsLeader == s.leadership.GetIsLeader() && (!leadership.IsLeader || leadership.Term == s.leadership.GetTerm()) {
		return
	}
	epoch := traffic.EpochAt(s.config.Now()) - 1
	state := s.config.Store.State()
	storedEdges, activation := state.Epoch(epoch).Stored, s.identifyActivation(state.Catalog, s.config.Shard)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leadership = &ingestpb.Leadership{Term: leadership.Term, IsLeader: leadership.IsLeader, Shard: uint32(s.config.Shard), ShardTerm: leadership.Term}
	announce := func(edge traffic.EdgeID, stored *ingestpb.StoredSummary) {
		for _, session := range s.sessions[edge] {
			s.Backfill.CancelRequest(&session.credit)
			s.sendInitialState(session, stored)
		}
	}
	remaining := roaring.New()
	for edge := range s.sessions {
		if leadership.IsLeader && storedEdges.Contains(uint32(edge)) {
			remaining.Add(uint32(edge))
		} else {
			announce(edge, nil)
		}
	}
	if remaining.IsEmpty() {
		return
	}
	// After an error, the remaining edges get no digest, and send what is unacknowledged.
	_ = s.config.Store.ReadSummaries(epoch, remaining.Clone(), func(edge traffic.EdgeID, data []byte) error {
		announce(edge, &ingestpb.StoredSummary{Epoch: int64(epoch), Digest: summary.ComputeDigest(data), Activation: activation})
		remaining.Remove(uint32(edge))
		return nil
	})
	for edge := range roaring.Values(remaining) {
		announce(traffic.EdgeID(edge), nil)
	}
}

// sendInitialState sends what an edge needs from a new stream or a new leader. stored may be nil.
// s.mutex must be held.
func (s *Server) sendInitialState(session *session, stored *ingestpb.StoredSummary) {
	var plan, egressPlan []byte
	if s.leadership.GetIsLeader() {
		plan = s.config.Planner.CurrentPlan(session.edge, traffic.Ingress)
		egressPlan = s.config.Planner.CurrentPlan(session.edge, traffic.Egress)
	}
	session.sendNow(func(message *ingestpb.CoordinatorMessage) {
		message.Leadership = session.route.describeLeadership(s.leadership)
		message.StoredSummary = stored
		message.CreditCount = 0
		s.setConfiguration(message, session)
		if s.leadership.GetIsLeader() {
			message.Plan = plan
			message.EgressPlan = egressPlan
		}
	})
}

// setConfiguration adds a leader's configuration to message, or a follower's addresses. s.mutex must be held.
func (s *Server) setConfiguration(message *ingestpb.CoordinatorMessage, session *session) {
	if configuration := session.route.describeConfiguration(s.configuration); s.leadership.GetIsLeader() {
		message.Configuration, message.CoordinatorAddresses = configuration, nil
	} else {
		message.CoordinatorAddresses = configuration.GetCoordinatorAddresses()
	}
}
