package edge_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/test/bufconn"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/edge"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// fixture runs one edge against three mock coordinators in virtual time. Epochs in
// its methods count from the start of the test.
type fixture struct {
	t            *testing.T
	firstEpoch   traffic.Epoch
	config       edge.Config
	coordinators map[string]*mockCoordinator
	stopEdge     func()
	// handover, unless nil, is given to each edge that starts.
	handover *mockHandover
	// exporters is set by a test that sets config.Exporters.
	exporters *mockExporters
	// input is that of the running edge.
	input *meter.Meter
	// clockOffset shifts the edge's wall clock. stallDuration stalls its loop once.
	clockOffset, stallDuration atomic.Int64
	// collectDelay follows the next measurement.
	collectDelay atomic.Int64

	mutex         sync.Mutex
	leader        string
	term          uint64
	configuration *ingestpb.Configuration
	customers     *customer.Map
	stored        map[traffic.Epoch][]byte
	receipts      []receipt
	pullReplies   []*querypb.PullReply
	roster        mockRoster
	// plan, unless nil, is the reply to each hint.
	plan []byte
	// hasStartHint is set once a hint has declared a start.
	hasStartHint bool
}

type receipt struct {
	coordinator string
	epoch       traffic.Epoch
	isBackfill  bool
}

type mockCoordinator struct {
	ingestpb.UnimplementedIngestServer
	fixture  *fixture
	name     string
	listener *bufconn.Listener
	// The fixture's mutex protects the fields below.
	stream      ingestpb.Ingest_ReportServer
	isSilent    bool
	clockOffset time.Duration
	// redirectAddress is where the mock sends its first maxRedirectCount streams, as the leader of another shard.
	redirectAddress string
	streamCount     int
	peakLoads       []*ingestpb.PeakLoad
}

const maxRedirectCount = 50

// runFixture starts the edge 3 s into epoch 0, with coordinator a as the leader.
func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		testkit.RequireNoError(t, err)
		identity, err := pki.IssueCoordinator(authority, "mock")
		testkit.RequireNoError(t, err)
		tlsConfig, err := pki.NewServerConfig(identity)
		testkit.RequireNoError(t, err)
		f := &fixture{
			t: t, firstEpoch: traffic.EpochAt(time.Now()), leader: "a:1", term: 1,
			coordinators: map[string]*mockCoordinator{}, stored: map[traffic.Epoch][]byte{},
		}
		addresses := []string{"a:1", "b:1", "c:1"}
		for _, name := range addresses {
			mock := &mockCoordinator{fixture: f, name: name, listener: bufconn.Listen(1 << 20)}
			f.coordinators[name] = mock
			server := grpc.NewServer(grpc.Creds(credentials.NewTLS(tlsConfig)))
			ingestpb.RegisterIngestServer(server, mock)
			go func() { _ = server.Serve(mock.listener) }()
			defer server.Stop()
		}
		f.config = edge.Config{
			Credential:    credential.Credential{EdgeID: 7, Token: "token", Coordinators: addresses, Authority: string(authority.Certificate)},
			DataDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Now: func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) }, Dial: f.dial,
		}
		f.sleepUntil(3)
		f.startEdge()
		defer func() { f.stopEdge() }()
		test(t, f)
	})
}

func (f *fixture) isSilent(address string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.coordinators[address].isSilent
}

func (f *fixture) dial(ctx context.Context, address string) (net.Conn, error) {
	if f.coordinators[address] == nil || f.isSilent(address) {
		return nil, errors.New("unreachable")
	}
	return f.coordinators[address].listener.DialContext(ctx)
}

type stallingInput struct {
	*meter.Meter
	fixture *fixture
}

func (s stallingInput) Collect(epoch traffic.Epoch) meter.Measurement {
	measurement := s.Meter.Collect(epoch)
	if delay := s.fixture.collectDelay.Swap(0); delay > 0 {
		time.Sleep(time.Duration(delay))
	}
	return measurement
}

func (s stallingInput) PacketCount() uint64 {
	time.Sleep(time.Duration(s.fixture.stallDuration.Swap(0)))
	return s.Meter.PacketCount()
}

func (f *fixture) startEdge() {
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error)
	config := f.config
	input := meter.New(1514)
	if f.handover != nil {
		f.handover.input = input
		config.Handover = f.handover
	}
	f.input = input
	go func() { result <- edge.Run(ctx, config, stallingInput{input, f}) }()
	f.stopEdge = func() {
		cancel()
		testkit.RequireNoError(f.t, <-result)
	}
}

// sleepUntil advances to a time in seconds since the start of epoch 0.
func (f *fixture) sleepUntil(seconds float64) {
	time.Sleep(time.Until(f.firstEpoch.Start().Add(time.Duration(seconds * float64(time.Second)))))
	synctest.Wait()
}

// change modifies the mocks, and then has those that are not silent announce their state.
func (f *fixture) change(modify func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	modify()
	for _, mock := range f.coordinators {
		mock.announce()
	}
}

func (f *fixture) setAllSilent(isSilent bool) {
	f.change(func() {
		for _, mock := range f.coordinators {
			mock.isSilent = isSilent
		}
	})
}

// findHeader returns the stored header of an epoch. Its reason is no_summary if there is none.
func (f *fixture) findHeader(epoch traffic.Epoch) summary.Header {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	encoded := f.stored[f.firstEpoch+epoch]
	if encoded == nil {
		return summary.Header{Totals: meter.Totals{Missing: traffic.ReasonNoSummary}}
	}
	decoded, err := summary.Decode(encoded)
	testkit.RequireNoError(f.t, err)
	return decoded.Header
}

// expectReasons checks epochs 0 onward. An empty reason is a covered epoch.
func (f *fixture) expectReasons(expected ...traffic.Reason) {
	f.t.Helper()
	for index, reason := range expected {
		if actual := f.findHeader(traffic.Epoch(index)).Missing; actual != reason {
			f.t.Errorf("epoch %d has reason %q, expected %q", index, actual, reason)
		}
	}
}

func (m *mockCoordinator) send(message *ingestpb.CoordinatorMessage) {
	if m.stream != nil && !m.isSilent {
		_ = m.stream.Send(message) // a closed stream is a lost message
	}
}

func (m *mockCoordinator) announce() {
	f := m.fixture
	if m.redirectAddress != "" && m.streamCount <= maxRedirectCount {
		m.send(&ingestpb.CoordinatorMessage{
			Leadership: &ingestpb.Leadership{IsLeader: true}, Configuration: &ingestpb.Configuration{CoordinatorAddresses: []string{m.redirectAddress}},
		})
		return
	}
	m.send(&ingestpb.CoordinatorMessage{Leadership: &ingestpb.Leadership{Term: f.term, ShardTerm: f.term, IsLeader: f.leader == m.name}, Configuration: f.configuration})
}

func (m *mockCoordinator) Report(stream ingestpb.Ingest_ReportServer) error {
	if err := m.fixture.checkCaller(stream.Context()); err != nil {
		return err
	}
	m.fixture.change(func() { m.stream, m.streamCount = stream, m.streamCount+1 })
	for {
		message, err := stream.Recv()
		if err == nil && !m.fixture.isSilent(m.name) {
			err = m.fixture.checkCaller(stream.Context())
		}
		if err != nil {
			return err
		}
		m.handleMessage(message)
	}
}

func (m *mockCoordinator) handleMessage(message *ingestpb.EdgeMessage) {
	f := m.fixture
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now().Add(m.clockOffset)
	reply := &ingestpb.CoordinatorMessage{CreditCount: message.GetBacklogCount()}
	if message.GetHint() != nil {
		f.hasStartHint = f.hasStartHint || message.GetHint().GetIsDeclaredStart()
		reply.Plan = f.plan
	}
	m.peakLoads = append(m.peakLoads, message.GetPeakLoads()...)
	if pulled := message.GetPullReply(); pulled != nil {
		f.pullReplies = append(f.pullReplies, pulled)
	}
	if id := message.GetClockProbeId(); id != 0 {
		reply.ClockReply = &ingestpb.ClockReply{ProbeId: id, UnixNanoseconds: now.UnixNano()}
	}
	if encoded := message.GetSummary(); encoded != nil && !m.isSilent {
		header, err := summary.ParseHeader(encoded)
		if err != nil {
			f.t.Error(err)
		}
		outcome := ingestpb.Acknowledgement_OUTCOME_NOT_ENDED
		if !header.Epoch.End().After(now.Add(traffic.ClockTolerance)) {
			if stored := f.stored[header.Epoch]; stored != nil && !bytes.Equal(stored, encoded) {
				f.t.Errorf("epoch %d was sent with two contents", header.Epoch-f.firstEpoch)
			}
			f.stored[header.Epoch] = encoded
			outcome = ingestpb.Acknowledgement_OUTCOME_ACCEPTED
			f.receipts = append(f.receipts, receipt{m.name, header.Epoch - f.firstEpoch, message.GetIsBackfill()})
		}
		reply.Acknowledgements = []*ingestpb.Acknowledgement{{Epoch: int64(header.Epoch), Outcome: outcome}}
	}
	m.send(reply)
}

func (m *mockCoordinator) FetchCustomerMap(_ *ingestpb.FetchCustomerMapRequest, stream ingestpb.Ingest_FetchCustomerMapServer) error {
	if err := m.fixture.checkCaller(stream.Context()); err != nil {
		return err
	}
	m.fixture.mutex.Lock()
	defer m.fixture.mutex.Unlock()
	return stream.Send(&ingestpb.FetchCustomerMapResponse{Chunk: m.fixture.customers.Encode()})
}
