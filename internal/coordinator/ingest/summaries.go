package ingest

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/store"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// correctionTimeout is how long after its epoch a summary waits for a correction of its edge's first epoch.
const correctionTimeout = time.Hour

// receiveSummary validates the summary in message, and acknowledges it now or after its commit.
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
			s.metrics.arrivalSeconds.Observe(now.Sub(header.Epoch.End()).Seconds())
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

func (s *Server) submitSummary(candidate store.Summary, isLive bool, acknowledge acknowledgeFunc) {
	err := cmp.Or(s.config.Store.State().CheckServed(), s.config.Shards.CheckAcceptsSummaries())
	if err != nil {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, err.Error())
		return
	}
	var decoded *summary.Summary
	parallel.RunLimited(func() { decoded, err = summary.Decode(candidate.Data) })
	if err != nil {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_INVALID, err.Error())
		return
	}
	if s.mayEnrollLater(decoded) {
		acknowledge(ingestpb.Acknowledgement_OUTCOME_RETRY, "the edge is not enrolled in the epoch, and its first epoch may yet be corrected")
	} else if outcome := s.config.Store.FindOutcome(candidate); outcome != 0 {
		acknowledge(describeOutcome(outcome))
	} else if isLive {
		s.live.submit(candidate, acknowledge)
	} else {
		s.backfill.submit(candidate, s.observeBackfill(decoded, acknowledge))
	}
	if isLive {
		s.config.Planner.ObserveSummary(decoded)
	} else {
		s.config.Planner.ObserveBackfill(decoded)
	}
}

// observeBackfill calls ObserveSubmitted, and returns acknowledge with the calls of ObserveAccepted. The result does not retain decoded.
func (s *Server) observeBackfill(decoded *summary.Summary, acknowledge acknowledgeFunc) acknowledgeFunc {
	observer, edge, epoch := s.config.BackfillObserver, decoded.Edge, decoded.Epoch
	if observer == nil {
		return acknowledge
	}
	var hasCounts [traffic.DirectionCount]bool
	for direction := range hasCounts {
		part := decoded.SelectDirection(traffic.Direction(direction))
		if hasCounts[direction] = part != nil && part.Missing == ""; hasCounts[direction] {
			observer.ObserveSubmitted(edge, traffic.Direction(direction), epoch)
		}
	}
	return func(outcome ingestpb.Acknowledgement_Outcome, detail string) {
		for direction := range hasCounts {
			if hasCounts[direction] && outcome == ingestpb.Acknowledgement_OUTCOME_ACCEPTED {
				observer.ObserveAccepted(edge, traffic.Direction(direction), epoch)
			}
		}
		acknowledge(outcome, detail)
	}
}

// mayEnrollLater reports whether the roster does not expect decoded, and a later catalog may. The edge then keeps
// the summary. The one that precedes an ordinary enrollment counts nothing, since the edge started within its epoch.
func (s *Server) mayEnrollLater(decoded *summary.Summary) bool {
	state := s.config.Store.State()
	if first, _ := state.Catalog.FindEnrollment(decoded.Edge); decoded.Epoch >= first || decoded.Epoch < state.LateCutoff {
		return false
	}
	egress := decoded.SelectDirection(traffic.Egress)
	hasCounts := decoded.Missing == "" || egress != nil && egress.Missing == ""
	_, isUnconfirmed := state.FindUnconfirmedEpoch()
	if !hasCounts || !isUnconfirmed && s.config.Now().Sub(decoded.Epoch.End()) >= correctionTimeout {
		return false
	}
	// No correction extends an edge into the epochs of an earlier one with its name.
	edge := state.Catalog.Edge(decoded.Edge)
	for other := range state.Catalog.ScanRecords(s.config.Shard, decoded.Epoch, decoded.Epoch) {
		if edge != nil && other.Name == edge.Name {
			return false
		}
	}
	return true
}

func describeOutcome(outcome store.Outcome) (ingestpb.Acknowledgement_Outcome, string) {
	switch outcome {
	case store.Accepted:
		return ingestpb.Acknowledgement_OUTCOME_ACCEPTED, ""
	case store.Duplicate:
		return ingestpb.Acknowledgement_OUTCOME_DUPLICATE, ""
	case store.Conflict:
		return ingestpb.Acknowledgement_OUTCOME_CONFLICT, "another summary is stored for this edge and epoch: two processes may share the credential"
	case store.RecordedConflict:
		return ingestpb.Acknowledgement_OUTCOME_CONFLICT, "history has another summary of this edge and epoch, which stays counted: two processes may share the credential"
	case store.Expired:
		return ingestpb.Acknowledgement_OUTCOME_EXPIRED, "the epoch no longer accepts summaries"
	case store.NotEnrolled:
		return ingestpb.Acknowledgement_OUTCOME_EXPIRED, "the edge was not enrolled in the epoch"
	case store.NotOwned:
		return ingestpb.Acknowledgement_OUTCOME_RETRY, "the edge's region is moving to another shard, or a change of the edge waits for the first shard"
	default:
		return ingestpb.Acknowledgement_OUTCOME_RETRY, "the store is full of late summaries that history has yet to record"
	}
}
