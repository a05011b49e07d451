package ingest

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/edgerpc"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// Limits on one stream.
const (
	// A message that spends no credit waits for this rate.
	messagesPerSecond, messageBurst = 20, 100
	// A summary that spends no credit is refused above this rate.
	liveSummariesPerSecond, liveSummaryBurst = 2, 10
	maxUnsentAcknowledgements                = 1024
)

// summaryField is the number of EdgeMessage.summary.
const summaryField = 1

// session is one call of Report. It implements edgerpc.Receiver.
type session struct {
	server *Server
	stream *edgerpc.Stream
	edge   traffic.EdgeID
	// authenticated is the record of the edge when the stream was opened.
	authenticated *catalog.Edge
	// The limiters are used by Receive only.
	messageLimiter, liveLimiter *rate.Limiter
	credit                      backfill.Account
	pulls                       sessionPulls
	// messageTime is when the last message arrived, as a time.Duration since processStart.
	messageTime atomic.Int64
	// route is protected by Server.mutex.
	route route
	// sentQueries is protected by Server.mutex.
	sentQueries           querySelection
	countsStandingQueries bool

	mutex sync.Mutex
	// unsent accumulates the next message, so a slow edge costs bounded memory.
	unsent *ingestpb.CoordinatorMessage
	// sentRowPlans is the last result of Rows.GetPlans that a message had.
	sentRowPlans *rowpb.Plans
	// isScheduled is set from sendNow or sendInTurn until sendUnsent starts, and isSending while that runs.
	isScheduled, isSending bool
}

// sendNow adds fields to the next message, and sends it on a new goroutine.
func (s *session) sendNow(setFields func(*ingestpb.CoordinatorMessage)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateUnsent(setFields); !s.isSending {
		s.isScheduled = true
		go s.sendUnsent()
	}
}

// sendInTurn is sendNow for fields that can wait behind those of other sessions.
func (s *session) sendInTurn(setFields func(*ingestpb.CoordinatorMessage)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateUnsent(setFields); !s.isSending && !s.isScheduled {
		s.isScheduled = true
		s.server.sends.push(s)
	}
}

// updateUnsent needs s.mutex to be held.
func (s *session) updateUnsent(setFields func(*ingestpb.CoordinatorMessage)) {
	if s.unsent == nil {
		s.unsent = &ingestpb.CoordinatorMessage{}
	}
	setFields(s.unsent)
	if len(s.unsent.Acknowledgements) > maxUnsentAcknowledgements {
		s.stream.End(status.Errorf(codes.ResourceExhausted, "the edge has left %d acknowledgements unread", maxUnsentAcknowledgements))
	}
}

// sendUnsent returns at once if another goroutine is sending, since that continues until nothing is unsent.
func (s *session) sendUnsent() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isScheduled = false; s.unsent != nil && !s.isSending; s.isSending = false {
		message := s.unsent
		s.attachRowPlans(message)
		s.unsent, s.isSending = nil, true
		s.mutex.Unlock()
		if err := s.stream.Send(message); err != nil {
			s.stream.End(err)
		}
		s.mutex.Lock()
	}
}

// openSession serves the method Report.
func (s *Server) openSession(ctx context.Context, stream *edgerpc.Stream) (edgerpc.Receiver, error) {
	edge, err := s.authenticateEdge(ctx)
	if removed, isRemoved := errors.AsType[removalError](err); isRemoved {
		s.ignoredJoins.record(ignoredJoin{name: removed.name}, "the edge has left or was removed, and has tried to report since")
	}
	if err != nil {
		return nil, err
	}
	session := &session{
		server:         s,
		stream:         stream,
		edge:           edge.ID,
		authenticated:  edge,
		messageLimiter: rate.NewLimiter(messagesPerSecond, messageBurst),
		liveLimiter:    rate.NewLimiter(liveSummariesPerSecond, liveSummaryBurst),
	}
	if values := metadata.ValueFromIncomingContext(ctx, credential.PullsMetadataKey); len(values) > 0 {
		session.pulls.isSupported, session.countsStandingQueries = true, values[0] >= credential.StandingPullsValue
	}
	session.credit.SendCredits = session.sendCredits
	session.recordMessage()
	s.addSession(session)
	// A revocation between the first check and addSession would have missed the session.
	if err := s.checkRevocation(s.config.Store.State().Catalog, edge); err != nil {
		stream.End(err)
	}
	return session, nil
}

func (s *session) ReceiveEnd() error { return io.EOF }

func (s *session) Close() {
	s.server.removeSession(s)
	s.pulls.close()
}

func (s *session) Receive(encoded []byte) error {
	message, err := decodeEdgeMessage(encoded)
	if err != nil {
		return status.Errorf(codes.Internal, "decode a message of %d bytes: %v", len(encoded), err)
	}
	return s.server.handleMessage(s, message)
}

// decodeEdgeMessage is proto.Unmarshal, except that a summary in the first field aliases encoded.
func decodeEdgeMessage(encoded []byte) (*ingestpb.EdgeMessage, error) {
	message := &ingestpb.EdgeMessage{}
	if number, wireType, tagLength := protowire.ConsumeTag(encoded); number == summaryField && wireType == protowire.BytesType {
		if data, length := protowire.ConsumeBytes(encoded[tagLength:]); length > 0 {
			message.Summary, encoded = data, encoded[tagLength+length:]
		}
	}
	return message, proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, message)
}

// handleMessage rate-limits every message that was not requested by a credit or a pull.
func (s *Server) handleMessage(session *session, message *ingestpb.EdgeMessage) error {
	session.recordMessage()
	hasCredit := message.GetIsBackfill() && len(message.GetSummary()) > 0 && s.Backfill.ConsumeCredit(&session.credit, len(message.GetSummary()))
	// A requested reply does not count, so that pulls never make a summary wait.
	isRequested := message.GetPullReply() != nil && session.pulls.deliver(message.GetPullReply())
	if !hasCredit && !isRequested {
		if err := session.messageLimiter.Wait(session.stream.Context()); err != nil {
			return err
		}
	}
	if id := message.GetClockProbeId(); id != 0 {
		now, isCorroborated := s.config.ReadClockForEdges()
		reply := &ingestpb.ClockReply{ProbeId: id, UnixNanoseconds: now.UnixNano(), IsUncorroborated: !isCorroborated}
		session.sendNow(func(message *ingestpb.CoordinatorMessage) { message.ClockReply = reply })
	}
	for direction, hint := range [...]*ingestpb.LoadHint{traffic.Ingress: message.GetHint(), traffic.Egress: message.GetEgressHint()} {
		if hint != nil {
			s.metrics.hints.Inc()
			s.config.Planner.ObserveHint(session.edge, traffic.Direction(direction), hint.GetPacketRate(), hint.GetIsDeclaredStart())
		}
	}
	for _, peak := range message.GetPeakLoads() {
		direction := traffic.Ingress
		if peak.GetIsEgress() {
			direction = traffic.Egress
		}
		s.config.Planner.ObservePeak(session.edge, direction, traffic.Epoch(peak.GetEpoch()), peak.GetPacketCount())
	}
	if reports := message.GetStandingReports(); len(reports) > 0 {
		s.Relay.appendReports(session, reports)
	}
	if message.BacklogCount != nil {
		s.Backfill.RequestCredits(&session.credit, int(message.GetBacklogCount()))
	}
	if len(message.GetSummary()) > 0 {
		s.receiveSummary(session, message, hasCredit)
	}
	return nil
}
