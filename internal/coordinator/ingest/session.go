package ingest

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/backfill"
	"github.com/rivermark/sketchmon/internal/coordinator/ingest/edgerpc"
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

// session is one call of Report, or a relay's channel that stands for one. It implements edgerpc.Receiver.
type session struct {
	server *Server
	// Exactly one of stream and channel is set.
	stream  *edgerpc.Stream
	channel *relayChannel
	edge    traffic.EdgeID
	// authenticated is the record of the edge when the stream was opened.
	authenticated *catalog.Edge
	// The limiters are used by Receive only.
	messageLimiter, liveLimiter *rate.Limiter
	credit                      backfill.Account
	pulls                       sessionPulls
	activity
	// route is protected by Server.mutex.
	route route
	// sentRelays and sentQueries are protected by Server.mutex.
	sentRelays            *ingestpb.RelayList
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

// end ends the session with the status of err. It never blocks, and is safe for concurrent use.
func (s *session) end(err error) {
	if s.channel != nil {
		s.channel.End(err)
	} else {
		s.stream.End(err)
	}
}

// sendNow adds fields to the next message, and sends it on a new goroutine.
func (s *session) sendNow(setFields func(*ingestpb.CoordinatorMessage)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateUnsent(setFields); s.channel != nil {
		s.channel.scheduleSend(true)
	} else if !s.isSending {
		s.isScheduled = true
		go s.sendUnsent()
	}
}

// sendInTurn is sendNow for fields that can wait behind those of other sessions.
func (s *session) sendInTurn(setFields func(*ingestpb.CoordinatorMessage)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateUnsent(setFields); s.channel != nil {
		s.channel.scheduleSend(false)
	} else if !s.isSending && !s.isScheduled {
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
		s.end(status.Errorf(codes.ResourceExhausted, "the edge has left %d acknowledgements unread", maxUnsentAcknowledgements))
	}
}

// takeUnsent returns the next message, which must exist. s.mutex must be held.
func (s *session) takeUnsent() *ingestpb.CoordinatorMessage {
	message := s.unsent
	s.unsent = nil
	s.attachRowPlans(message)
	return message
}

// sendUnsent returns at once if another goroutine is sending, since that continues until nothing is unsent.
func (s *session) sendUnsent() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isScheduled = false; s.unsent != nil && !s.isSending; s.isSending = false {
		message := s.takeUnsent()
		s.isSending = true
		s.mutex.Unlock()
		if err := s.stream.Send(message); err != nil {
			s.stream.End(err)
		}
		s.mutex.Lock()
	}
}

// newSession returns a session that lacks its stream or channel.
func (s *Server) newSession(edge *catalog.Edge) *session {
	session := &session{
		server:         s,
		edge:           edge.ID,
		authenticated:  edge,
		messageLimiter: rate.NewLimiter(messagesPerSecond, messageBurst),
		liveLimiter:    rate.NewLimiter(liveSummariesPerSecond, liveSummaryBurst),
	}
	session.credit.SendCredits = session.sendCredits
	session.recordMessage()
	return session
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
	session := s.newSession(edge)
	session.stream = stream
	if values := metadata.ValueFromIncomingContext(ctx, credential.PullsMetadataKey); len(values) > 0 {
		session.pulls.isSupported, session.countsStandingQueries = true, values[0] >= credential.StandingPullsValue
	}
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

// limitMessageRate waits until a stream may send. On a relay's stream that would delay the other edges, so it fails instead.
func (s *session) limitMessageRate() error {
	if s.channel == nil {
		return s.messageLimiter.Wait(s.stream.Context())
	}
	if !s.messageLimiter.Allow() {
		return status.Errorf(codes.ResourceExhausted, "the edge exceeds %d messages a second", messagesPerSecond)
	}
	return nil
}

// handleMessage rate-limits every message that was not requested by a credit or a pull.
func (s *Server) handleMessage(session *session, message *ingestpb.EdgeMessage) error {
	session.recordMessage()
	// As on a connection, only the number of concurrent calls is limited. A backlog of sample rows exceeds the rate.
	if call := message.GetCall(); call != nil && session.channel != nil {
		session.channel.startCall(call)
		return nil
	}
	hasCredit := message.GetIsBackfill() && len(message.GetSummary()) > 0 && s.Backfill.ConsumeCredit(&session.credit, len(message.GetSummary()))
	// A requested reply does not count, so that pulls never make a summary wait.
	isRequested := session.pulls.deliverAll(message)
	if !hasCredit && !isRequested {
		if err := session.limitMessageRate(); err != nil {
			return err
		}
	}
	if id := message.GetClockProbeId(); id != 0 {
		now, isCorroborated := s.config.ReadClockForEdges()
		reply := &ingestpb.ClockReply{ProbeId: id, UnixNanoseconds: now.UnixNano(), IsUncorroborated: !isCorroborated}
		if session.channel != nil {
			reply.PendingRecordEpoch = session.channel.pendingRecordEpoch.Load()
		}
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
