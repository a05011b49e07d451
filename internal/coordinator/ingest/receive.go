package ingest

import (
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/storage/store"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// receiveSummary checks the summary in message against its stream, and acknowledges it now or after its commit.
func (s *Server) receiveSummary(session *session, message *ingestpb.EdgeMessage, hasCredit bool) {
	data := message.GetSummary()
	header, err := summary.ParseHeader(data)
	current := s.config.Store.State().Catalog
	owner, _ := current.FindOwner(session.edge, header.Epoch)
	activation := s.identifyActivation(current, owner)
	acknowledge := func(outcome ingestpb.Acknowledgement_Outcome, detail string) {
		if outcome == ingestpb.Acknowledgement_OUTCOME_EXPIRED && s.isEnrollmentEpoch(session.edge, header.Epoch) {
			s.metrics.beforeEnrollment.Inc()
		} else {
			s.metrics.outcomes[outcome].Inc()
		}
		if outcome == ingestpb.Acknowledgement_OUTCOME_CONFLICT || outcome == ingestpb.Acknowledgement_OUTCOME_INVALID {
			s.refusalLog.Do(func() {
				s.config.Logger.Warn("summary refused", "edge", session.edge, "epoch", header.Epoch, "detail", detail)
			})
		}
		session.sendInTurn(func(message *ingestpb.CoordinatorMessage) {
			message.Acknowledgements = append(message.Acknowledgements, &ingestpb.Acknowledgement{
				Epoch: int64(header.Epoch), Outcome: outcome, Detail: detail, Activation: activation,
			})
		})
		if hasCredit {
			s.Backfill.CompleteSummary(&session.credit, header.Epoch, outcome != ingestpb.Acknowledgement_OUTCOME_RETRY)
		}
	}
	now := s.config.Now()
	leadership, _ := s.config.Log.Leadership()
	candidate := store.Summary{Epoch: header.Epoch, Edge: session.edge, Data: data}
	switch {
	case err != nil:
		acknowledge(ingestpb.Acknowledgement_OUTCOME_INVALID, err.Error())
	case header.Edge != session.edge:
		acknowledge(ingestpb.Acknowledgement_OUTCOME_INVALID, fmt.Sprintf("the summary is of edge %d, and the credential of edge %d", header.Edge, session.edge))
	case !leadership.IsLeader:
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, "this coordinator is not the leader")
	case header.Epoch >= traffic.EpochAt(now.Add(traffic.ClockTolerance)):
		acknowledge(ingestpb.Acknowledgement_OUTCOME_NOT_ENDED, "the coordinators' time is "+now.UTC().Format(time.RFC3339Nano))
	case message.GetIsBackfill() && !hasCredit:
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, "the stream has no backfill credit")
	case !hasCredit && !session.liveLimiter.Allow():
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, fmt.Sprintf("the stream exceeds %d live summaries a second", liveSummariesPerSecond))
	default:
		isLive := !hasCredit && header.Epoch >= traffic.EpochAt(now.Add(-traffic.ClockTolerance))-1
		if isLive {
			s.metrics.sent.Observe(header.Epoch, now, 1)
			// routeSummary returns after the validation, and before the commit.
			defer func() { s.metrics.validated.Observe(header.Epoch, s.config.Now(), 1) }()
		}
		s.routeSummary(owner, candidate, isLive, acknowledge)
	}
}

// isEnrollmentEpoch reports whether epoch directly precedes the first one of edge. An edge that
// starts at once sends a summary of it, and its refusal is no fault.
func (s *Server) isEnrollmentEpoch(edge traffic.EdgeID, epoch traffic.Epoch) bool {
	current := s.config.Store.State().Catalog
	return !current.IsExpected(s.config.Shard, edge, epoch) && current.IsExpected(s.config.Shard, edge, epoch+1)
}
