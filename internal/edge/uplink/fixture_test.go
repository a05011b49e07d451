package uplink

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// fixture connects an Uplink to the scripted coordinators a, b and c in virtual time. Its
// methods return once every goroutine is blocked. A summary is one byte: its epoch's age at the start.
type fixture struct {
	*Uplink
	t          *testing.T
	startEpoch traffic.Epoch
	spool      *spool.Spool
	a, b, c    *scriptedCoordinator
	// events lists the calls of the Uplink's callbacks.
	events chan string
}

// scriptedCoordinator answers clock probes, and otherwise sends only what the test tells it to.
type scriptedCoordinator struct {
	ingestpb.UnimplementedIngestServer
	listener *bufconn.Listener

	mutex sync.Mutex
	// refusal, unless nil, ends each new stream.
	refusal error
	// dialErr, unless nil, fails each dial.
	dialErr     error
	dialTimes   []time.Time
	isSilent    bool
	clockOffset time.Duration
	streamCount int
	stream      ingestpb.Ingest_ReportServer
	received    []*ingestpb.EdgeMessage
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		identity, err := pki.IssueCoordinator(authority, "scripted")
		testkit.RequireNoError(t, err)
		tlsConfig, err := pki.NewServerConfig(identity)
		testkit.RequireNoError(t, err)
		coordinators := map[string]*scriptedCoordinator{"a:1": {}, "b:1": {}, "c:1": {}}
		for _, coordinator := range coordinators {
			coordinator.listener = bufconn.Listen(1 << 20)
			server := grpc.NewServer(grpc.Creds(credentials.NewTLS(tlsConfig)))
			ingestpb.RegisterIngestServer(server, coordinator)
			go func() { _ = server.Serve(coordinator.listener) }()
			defer server.Stop()
		}
		summaries, err := spool.Open(t.TempDir(), 1<<20)
		testkit.RequireNoError(t, err)
		defer summaries.Close()
		f := &fixture{
			t: t, spool: summaries, startEpoch: traffic.EpochAt(time.Now()), events: make(chan string, 100),
			a: coordinators["a:1"], b: coordinators["b:1"], c: coordinators["c:1"],
		}
		f.Uplink, err = Start(Config{
			Credential: credential.Credential{
				EdgeID: 7, Token: "secret", Coordinators: []string{"a:1", "b:1", "c:1"}, Authority: string(authority.Certificate),
			},
			Spool: summaries, Now: time.Now, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), Metrics: NewMetrics(nil),
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				return coordinators[address].dial(ctx)
			},
			OnPlan:          func(_ traffic.Direction, encoded []byte) { f.events <- "plan " + string(encoded) },
			OnConfiguration: func(*ingestpb.Configuration) { f.events <- "configuration" },
			OnRefusal:       func(_ traffic.Epoch, reason string) { f.events <- reason },
		})
		testkit.RequireNoError(t, err)
		defer f.Close()
		synctest.Wait()
		f.a.announce(1)
		test(t, f)
	})
}

func advance(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// seal spools the epochs that began the given numbers of epochs before the start. Age 1 is live.
func (f *fixture) seal(ages ...int) {
	for _, age := range ages {
		_, err := f.spool.Add(f.startEpoch-traffic.Epoch(age), []byte{byte(age)})
		testkit.RequireNoError(f.t, err)
	}
	f.NotifySealed()
	synctest.Wait()
}

func (f *fixture) acknowledge(sender *scriptedCoordinator, age int, outcome ingestpb.Acknowledgement_Outcome) {
	acknowledgement := &ingestpb.Acknowledgement{Epoch: int64(f.startEpoch) - int64(age), Outcome: outcome, Detail: "detail"}
	sender.send(&ingestpb.CoordinatorMessage{Acknowledgements: []*ingestpb.Acknowledgement{acknowledgement}})
}

// expectSummaries checks the ages of the summaries that receiver got since the last call, and returns all of its messages.
func (f *fixture) expectSummaries(receiver *scriptedCoordinator, expectedAges ...byte) (messages []*ingestpb.EdgeMessage) {
	f.t.Helper()
	receiver.update(func() {
		messages = receiver.received
		receiver.received = nil
	})
	var actualAges []byte
	for _, message := range messages {
		actualAges = append(actualAges, message.GetSummary()...)
	}
	if !slices.Equal(actualAges, expectedAges) {
		f.t.Errorf("received the summaries of ages %v, expected %v", actualAges, expectedAges)
	}
	return messages
}

func (f *fixture) expectEvents(expected ...string) {
	f.t.Helper()
	var actual []string
	for len(f.events) > 0 {
		actual = append(actual, <-f.events)
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("callbacks were %q, expected %q", actual, expected)
	}
}

func (c *scriptedCoordinator) update(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
}

func (c *scriptedCoordinator) dial(ctx context.Context) (_ net.Conn, err error) {
	c.update(func() {
		c.dialTimes = append(c.dialTimes, time.Now())
		err = c.dialErr
	})
	if err != nil {
		return nil, err
	}
	return c.listener.DialContext(ctx)
}

// takeDialTimes returns the times of the dials since the last call.
func (c *scriptedCoordinator) takeDialTimes() (dialTimes []time.Time) {
	c.update(func() { dialTimes, c.dialTimes = c.dialTimes, nil })
	return dialTimes
}

func (c *scriptedCoordinator) countStreams() (streamCount int) {
	c.update(func() { streamCount = c.streamCount })
	return streamCount
}

func (c *scriptedCoordinator) send(message *ingestpb.CoordinatorMessage) {
	c.update(func() { _ = c.stream.Send(message) }) // A closed stream is a lost message.
	synctest.Wait()
}

func (c *scriptedCoordinator) announce(term uint64) {
	c.send(&ingestpb.CoordinatorMessage{Leadership: &ingestpb.Leadership{Term: term, ShardTerm: term, IsLeader: true}})
}

func (c *scriptedCoordinator) resign() {
	c.send(&ingestpb.CoordinatorMessage{Leadership: &ingestpb.Leadership{}})
}

func (c *scriptedCoordinator) Report(stream ingestpb.Ingest_ReportServer) (err error) {
	c.update(func() {
		c.stream = stream
		c.streamCount++
		err = c.refusal
	})
	for err == nil {
		var message *ingestpb.EdgeMessage
		message, err = stream.Recv()
		c.update(func() {
			c.received = append(c.received, message)
			if id := message.GetClockProbeId(); id != 0 && !c.isSilent {
				reply := &ingestpb.ClockReply{ProbeId: id, UnixNanoseconds: time.Now().Add(c.clockOffset).UnixNano()}
				err = stream.Send(&ingestpb.CoordinatorMessage{ClockReply: reply})
			}
		})
	}
	return err
}

// FetchCustomerMap replies with the caller's edge ID and token, in two chunks.
func (c *scriptedCoordinator) FetchCustomerMap(_ *ingestpb.FetchCustomerMapRequest, stream ingestpb.Ingest_FetchCustomerMapServer) error {
	for _, key := range []string{credential.EdgeIDMetadataKey, credential.TokenMetadataKey} {
		for _, value := range metadata.ValueFromIncomingContext(stream.Context(), key) {
			if err := stream.Send(&ingestpb.FetchCustomerMapResponse{Chunk: []byte(value)}); err != nil {
				return err
			}
		}
	}
	return nil
}
