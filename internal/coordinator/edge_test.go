package coordinator_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/api/client"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	accepted  = ingestpb.Acknowledgement_OUTCOME_ACCEPTED
	duplicate = ingestpb.Acknowledgement_OUTCOME_DUPLICATE
	conflict  = ingestpb.Acknowledgement_OUTCOME_CONFLICT
	expired   = ingestpb.Acknowledgement_OUTCOME_EXPIRED
	invalid   = ingestpb.Acknowledgement_OUTCOME_INVALID
	notEnded  = ingestpb.Acknowledgement_OUTCOME_NOT_ENDED
	retry     = ingestpb.Acknowledgement_OUTCOME_RETRY
)

// testEdge speaks the ingest protocol directly, so that a test decides every message.
type testEdge struct {
	cluster *testCluster
	credential.Credential
	customerMapDigest uint64
}

// enroll adds edges through node. The region of an edge is the part of its name before "-".
func (n *testNode) enroll(names ...string) (edges []*testEdge) {
	t := n.cluster.t
	directory := n.cluster.t.TempDir()
	var requested []api.NewEdge
	for _, name := range names {
		region, _, _ := strings.Cut(name, "-")
		requested = append(requested, api.NewEdge{Name: name, Region: region})
	}
	testkit.WaitUntil(t, func() error {
		_, err := n.client.Enroll(t.Context(), requested, directory)
		return err
	})
	for _, name := range names {
		edges = append(edges, &testEdge{cluster: n.cluster, Credential: must(credential.Load(client.CredentialPath(directory, name)))})
	}
	return edges
}

// seal returns an exact summary of packetCount packets to port 443, for the customer with ID 1 if there is a map.
func (e *testEdge) seal(epoch traffic.Epoch, packetCount int) []byte {
	return e.sealDirection(epoch, traffic.Ingress, packetCount)
}

func (e *testEdge) sealDirection(epoch traffic.Epoch, direction traffic.Direction, packetCount int) []byte {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions(), CustomerMapDigest: e.customerMapDigest}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: schema}, 1)
	for range packetCount {
		recorder.Add(traffic.Sample{DstPort: traffic.EncodePort(443), Customer: uint32(min(e.customerMapDigest, 1)), Bytes: 100, Count: 1})
	}
	recorder.PacketCount = uint64(packetCount)
	recorder.ByteCount = 100 * uint64(packetCount)
	options := summary.Options{Edge: e.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}
	measurement := recorder.Measure()
	measurement.Direction = direction
	return summary.Seal(options, measurement, rand.New(rand.NewPCG(1, 2)))
}

func (e *testEdge) dial(node *testNode) (context.Context, ingestpb.IngestClient) {
	t := e.cluster.t
	tlsConfig := must(pki.NewClientConfig([]byte(e.Authority)))
	connection := must(grpc.NewClient("passthrough:///"+node.config.Ingest.Address(), grpc.WithContextDialer(testNetwork.dial), grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)), grpc.WithStreamInterceptor(keepStreamAlive)))
	// A stream lasts as long as its test, which the race detector slows down.
	ctx, cancel := context.WithTimeout(t.Context(), 5*testkit.WaitTimeout)
	t.Cleanup(func() {
		cancel()
		_ = connection.Close()
	})
	ctx = metadata.AppendToOutgoingContext(ctx, credential.EdgeIDMetadataKey, strconv.Itoa(int(e.EdgeID)), credential.TokenMetadataKey, e.Token)
	return ctx, ingestpb.NewIngestClient(connection)
}

// lockedStream lets two goroutines send.
type lockedStream struct {
	grpc.ClientStream
	mutex sync.Mutex
}

func (s *lockedStream) SendMsg(message any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ClientStream.SendMsg(message)
}

// keepStreamAlive sends an empty message each minute in place of an edge's clock probes, since a coordinator closes a silent connection.
func keepStreamAlive(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil || !description.ClientStreams {
		return stream, err
	}
	locked := &lockedStream{ClientStream: stream}
	go func() {
		for wait.Sleep(ctx, time.Minute) {
			_ = locked.SendMsg(&ingestpb.EdgeMessage{}) // The test's next call reports a failure.
		}
	}()
	return locked, nil
}

type testStream struct {
	t *testing.T
	ingestpb.Ingest_ReportClient
	firstMessage *ingestpb.CoordinatorMessage
	// hasEgressPlan is set once receiveUntil has read a message with one.
	hasEgressPlan bool
}

func (e *testEdge) tryStream(node *testNode) (*testStream, error) {
	ctx, ingest := e.dial(node)
	stream, err := ingest.Report(ctx)
	if err != nil {
		return nil, err
	}
	firstMessage, err := stream.Recv()
	return &testStream{t: e.cluster.t, Ingest_ReportClient: stream, firstMessage: firstMessage}, err
}

// connect returns a stream to the leader of the shard with the given number.
func (e *testEdge) connect(number int) (stream *testStream) {
	e.cluster.t.Helper()
	testkit.WaitUntil(e.cluster.t, func() (err error) {
		if stream, err = e.tryStream(e.cluster.findLeader(number)); err == nil && !stream.firstMessage.GetLeadership().GetIsLeader() {
			err = fmt.Errorf("the first message %v announces no leadership", stream.firstMessage)
		}
		return err
	})
	return stream
}

// receiveUntil returns the first message for which isAwaited is true.
func (s *testStream) receiveUntil(isAwaited func(*ingestpb.CoordinatorMessage) bool) *ingestpb.CoordinatorMessage {
	s.t.Helper()
	for {
		message, err := s.Recv()
		if err != nil {
			s.t.Fatal(err)
		}
		s.hasEgressPlan = s.hasEgressPlan || len(message.GetEgressPlan()) > 0
		if isAwaited(message) {
			return message
		}
	}
}

func (s *testStream) exchange(message *ingestpb.EdgeMessage) *ingestpb.Acknowledgement {
	s.t.Helper()
	if err := s.Send(message); err != nil {
		s.t.Fatal(err)
	}
	return s.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool { return len(message.GetAcknowledgements()) > 0 }).GetAcknowledgements()[0]
}

// submitUntil repeats a summary until its outcome is expected, as an edge does while a recovered shard learns which regions have moved.
func (s *testStream) submitUntil(encoded []byte, expected ingestpb.Acknowledgement_Outcome) {
	s.t.Helper()
	testkit.WaitUntil(s.t, func() error {
		if actual := s.exchange(&ingestpb.EdgeMessage{Summary: encoded}); actual.GetOutcome() != expected {
			return fmt.Errorf("acknowledgement is %v, expected %s", actual, expected)
		}
		return nil
	})
}

func (s *testStream) expectOutcome(message *ingestpb.EdgeMessage, expected ingestpb.Acknowledgement_Outcome) {
	s.t.Helper()
	if actual := s.exchange(message); actual.GetOutcome() != expected {
		s.t.Fatalf("acknowledgement is %v, expected %s", actual, expected)
	}
}

func (s *testStream) submit(encoded []byte, expected ingestpb.Acknowledgement_Outcome) {
	s.t.Helper()
	s.expectOutcome(&ingestpb.EdgeMessage{Summary: encoded}, expected)
}

// backfill asks for one credit and spends it.
func (s *testStream) backfill(encoded []byte, expected ingestpb.Acknowledgement_Outcome) {
	s.t.Helper()
	if err := s.Send(&ingestpb.EdgeMessage{BacklogCount: new(uint32(1))}); err != nil {
		s.t.Fatal(err)
	}
	s.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool { return message.GetCreditCount() > 0 })
	s.expectOutcome(&ingestpb.EdgeMessage{Summary: encoded, IsBackfill: true}, expected)
}

// waitUntilPlanned returns once the leader of edge's shard has planned from one of its summaries.
// It moves the clock on within the epoch, because the planner limits how often it solves.
func (n *testNode) waitUntilPlanned(edge *testEdge) {
	n.cluster.t.Helper()
	n.cluster.endEpoch(traffic.EpochAt(time.Unix(0, n.cluster.unixNano.Load()))-1, 8*time.Second)
	testkit.WaitUntil(n.cluster.t, func() error {
		explanation, err := n.client.Explain(n.cluster.t.Context(), traffic.Ingress, edge.Edge)
		if err == nil && explanation.Load.Expected == 0 {
			err = fmt.Errorf("the plan of %s rests on no load: %+v", edge.Edge, explanation)
		}
		return err
	})
}
