package uplink

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const (
	// Periodic probes are probeEpochCount epochs apart, and are sent at probePhase of an epoch. A coordinator
	// then wakes up once for all edges, instead of once for each. See journal/edge-connections.md.
	probeEpochCount traffic.Epoch = 6
	probePhase                    = traffic.EpochDuration / 2
	// silenceTimeout ends a stream that owes a reply and delivers nothing. Without it,
	// TCP's retransmission backoff would outlast a healed partition by minutes.
	silenceTimeout = 15 * time.Second
	// maxSlowProbeCount limits the successive probes that are repeated because their reply was slow.
	maxSlowProbeCount = 3
)

var errSilent = errors.New("no reply within " + silenceTimeout.String())

// link is the stream to one coordinator. Uplink.mutex protects route and streamState.
type link struct {
	address string
	// ctx ends when the link is removed.
	ctx    context.Context
	cancel context.CancelFunc
	wakeup chan struct{}
	// probeOffset selects the epochs of periodic probes. The links of an edge share it, and so one wake-up.
	probeOffset traffic.Epoch
	route       linkRoute
	streamState
}

// streamState is reset when a stream ends.
type streamState struct {
	// connection takes the other calls to the coordinator. It is relayed if that is not nil.
	connection grpc.ClientConnInterface
	relayed    *relayStream
	endStream  context.CancelCauseFunc
	relayList  *ingestpb.RelayList
	leadership *ingestpb.Leadership
	// isConfiguring is set while a message's leadership has been applied, and its configuration has not.
	isConfiguring bool
	// announcedAddresses are the last that the coordinator has sent as a follower.
	announcedAddresses []string
	// awaitingSince is when the oldest message without a later reply was sent, or zero.
	awaitingSince time.Time
	nextProbeAt   time.Time
	// isProbeRequested makes a probe due before nextProbeAt.
	isProbeRequested bool
	slowProbeCount   int
	probeID          uint64
	probeSentAt      time.Time
	clock            clockReading
	unsentReplies    [][]*querypb.PullReply
	// peaksSentFor is the value of leadership when the peak loads were last sent.
	peaksSentFor *ingestpb.Leadership
	exporterCall exporterCall

	standingQueries *querypb.StandingQueries
}

// clockReading is a coordinator's wall time, anchored to the local monotonic clock.
type clockReading struct {
	coordinatorTime time.Time
	receivedAt      time.Time
	roundTrip       time.Duration
	// isUncorroborated is set if no other coordinator's clock agreed with coordinatorTime.
	isUncorroborated bool
}

// estimateTime returns what the coordinator's clock shows now.
func (r clockReading) estimateTime() time.Time {
	return r.coordinatorTime.Add(time.Since(r.receivedAt) + r.roundTrip/2)
}

// computeMinOffset returns the least offset from edgeTime that the reading allows.
func (r clockReading) computeMinOffset(edgeTime time.Time) time.Duration {
	return edgeTime.Sub(r.estimateTime()).Abs() - r.roundTrip/2
}

func (l *link) wake() {
	wait.SendSignal(l.wakeup)
}

// startProbe returns the ID of a new clock probe, or 0 if none is due. edgeTime is now on the edge's wall clock.
func (l *link) startProbe(now, edgeTime time.Time) uint64 {
	if now.Before(l.nextProbeAt) && !l.isProbeRequested {
		return 0
	}
	l.isProbeRequested = false
	l.probeID++
	l.probeSentAt = now
	nextEpoch := traffic.EpochAt(edgeTime) + probeEpochCount/2
	nextEpoch += (probeEpochCount + l.probeOffset - nextEpoch%probeEpochCount) % probeEpochCount
	l.nextProbeAt = now.Add(nextEpoch.Start().Add(probePhase).Sub(edgeTime))
	return l.probeID
}

// recordClock prefers the earlier reading and another probe to a slow reply, whose uncertainty would hide an offset.
func (l *link) recordClock(reply *ingestpb.ClockReply) {
	roundTrip := time.Since(l.probeSentAt)
	switch {
	case reply.GetProbeId() != l.probeID:
	case roundTrip > traffic.ClockTolerance && l.slowProbeCount < maxSlowProbeCount:
		l.slowProbeCount++
		l.isProbeRequested = true
	default:
		l.clock = clockReading{time.Unix(0, reply.GetUnixNanoseconds()), time.Now(), roundTrip, reply.GetIsUncorroborated()}
		l.slowProbeCount = 0
	}
}

// reportStream is a call of Report, or a relayStream.
type reportStream interface {
	Send(*ingestpb.EdgeMessage) error
	Recv() (*ingestpb.CoordinatorMessage, error)
}

// directStream is a call of Report on a connection of its own.
type directStream struct {
	reportStream
	ctx        context.Context
	cancel     context.CancelCauseFunc
	socket     net.Conn
	connection *grpc.ClientConn
	// firstMessage, unless nil, has been received, and is the result of the next Recv.
	firstMessage *ingestpb.CoordinatorMessage
}

func (s *directStream) Recv() (message *ingestpb.CoordinatorMessage, _ error) {
	if message, s.firstMessage = s.firstMessage, nil; message != nil {
		return message, nil
	}
	return s.reportStream.Recv()
}

func (s *directStream) close() {
	if s.connection != nil {
		_ = s.connection.Close()
	}
	if s.socket != nil {
		_ = s.socket.Close()
	}
	s.cancel(nil)
}

// openDirectStream dials the coordinator of l. With awaitsAcceptance, it returns once that has sent its first message.
func (u *Uplink) openDirectStream(ctx context.Context, l *link, awaitsAcceptance bool) (_ *directStream, err error) {
	s := &directStream{}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	dialTimer := time.AfterFunc(silenceTimeout, func() { s.cancel(errSilent) })
	defer dialTimer.Stop()
	start := time.Now()
	s.socket, err = u.config.Dial(s.ctx, l.address)
	if u.recordDial(l, time.Since(start), err) && !awaitsAcceptance && u.waitForRelay(l) {
		err = errRerouted
	}
	if err != nil {
		s.close()
		return nil, err
	}
	if s.connection, err = u.newConnection(l.address, s.socket); err == nil {
		s.reportStream, err = ingestpb.NewIngestClient(s.connection).Report(u.addCredential(s.ctx))
	}
	if err == nil && awaitsAcceptance {
		s.firstMessage, err = s.Recv()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// runStream serves one connection to the coordinator until it fails. It opens one unless rerouteLink has.
func (u *Uplink) runStream(ctx context.Context, l *link) (err error) {
	u.mutex.Lock()
	s := l.route.nextDirectStream
	l.route.nextDirectStream = nil
	u.mutex.Unlock()
	if s == nil {
		if s, err = u.openDirectStream(ctx, l, false); err != nil {
			return err
		}
	}
	defer s.close()
	return u.exchangeMessages(s.ctx, s.cancel, l, s, s.connection)
}

// exchangeMessages serves stream until it fails. cancel ends ctx, and with it stream.
func (u *Uplink) exchangeMessages(ctx context.Context, cancel context.CancelCauseFunc, l *link, stream reportStream, connection grpc.ClientConnInterface) error {
	u.config.Metrics.streams.Inc()
	defer u.config.Metrics.streams.Dec()
	u.mutex.Lock()
	l.connection, l.endStream = connection, cancel
	l.relayed, _ = stream.(*relayStream)
	u.mutex.Unlock()

	receiverDone := make(chan struct{})
	go func() {
		defer close(receiverDone)
		for {
			message, err := stream.Recv()
			if err != nil {
				cancel(err)
				return
			}
			u.handleMessage(l, message)
		}
	}()
	u.sendMessages(ctx, cancel, l, stream)
	<-receiverDone
	return context.Cause(ctx)
}

// attachPeakLoads returns message, which may be nil, with the edge's peak loads if l has newly announced that it leads.
func (u *Uplink) attachPeakLoads(l *link, message *ingestpb.EdgeMessage) *ingestpb.EdgeMessage {
	u.mutex.Lock()
	isDue := l == u.leader && l.peaksSentFor != l.leadership && u.config.ListPeakLoads != nil
	if isDue {
		l.peaksSentFor = l.leadership
	}
	u.mutex.Unlock()
	if !isDue {
		return message
	}
	if loads := u.config.ListPeakLoads(); loads != nil {
		message = cmp.Or(message, &ingestpb.EdgeMessage{})
		message.PeakLoads = loads
	}
	return message
}

// startWatchdog calls cancel silenceTimeout after l.awaitingSince, unless a reply has arrived. The sender cannot
// stop the timer while releaseSummaries blocks it. u.mutex must be held.
func (u *Uplink) startWatchdog(l *link, cancel context.CancelCauseFunc) *time.Timer {
	since := l.awaitingSince
	return time.AfterFunc(time.Until(since.Add(silenceTimeout)), func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if l.awaitingSince.Equal(since) {
			cancel(errSilent)
		}
	})
}

// sendMessages returns when the stream has failed; Recv reports the cause.
func (u *Uplink) sendMessages(ctx context.Context, cancel context.CancelCauseFunc, l *link, stream reportStream) {
	// The watchdog is a timer, because Send blocks while the peer's window is full.
	var watchedSince time.Time
	stopWatchdog := func() bool { return false }
	defer func() { stopWatchdog() }()
	for {
		u.releaseSummaries(l)
		message, feed, wakeAt := u.buildMessage(l)
		message = u.attachPeakLoads(l, message)
		u.mutex.Lock()
		if !l.awaitingSince.Equal(watchedSince) {
			stopWatchdog()
			if watchedSince = l.awaitingSince; !watchedSince.IsZero() {
				stopWatchdog = u.startWatchdog(l, cancel).Stop
			}
		}
		u.mutex.Unlock()
		if feed != nil && stream.(*relayStream).sendFeed(feed) != nil || message != nil && stream.Send(message) != nil {
			return
		}
		// A timer that is reset or stopped still wakes an idle process at its old deadline. Adding a new
		// timer makes the runtime remove such timers from the head of its heap. See journal/edge-cpu-with-rows.md.
		select {
		case <-ctx.Done():
			return
		case <-l.wakeup:
		case <-time.After(time.Until(wakeAt)):
		}
	}
}
