package coordinator_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/edge/responder"
	"github.com/rivermark/sketchmon/internal/edge/samples"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/sketch"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/querypb"
)

// pulledEdge is a testEdge with a sample memory.
type pulledEdge struct {
	*testEdge
	shard        int
	memory       *samples.Memory
	requestCount atomic.Int64
	// lacksDraws makes the edge answer as those of release b365764 do.
	lacksDraws bool
	// refusesFollowers makes the edge unreachable for the pulls of all but a leader.
	refusesFollowers bool
	// alterReply, if set, returns the messages to send in place of a reply.
	alterReply func(*querypb.PullReply) []*querypb.PullReply
	// onMessage, if set, gets every message of the streams of servePulls.
	onMessage func(*ingestpb.CoordinatorMessage)
}

func newPulledEdges(edges []*testEdge) (pulled []*pulledEdge) {
	for _, edge := range edges {
		pulled = append(pulled, &pulledEdge{testEdge: edge, memory: must(samples.NewMemory(samples.Config{}, 1, 1))})
	}
	return pulled
}

// sealSamples returns an exact summary of packetCount NTP packets and one DNS packet, and retains their samples.
func (e *pulledEdge) sealSamples(epoch traffic.Epoch, packetCount int) []byte {
	schema := sketch.Schema{Kind: traffic.SketchKeyed, Dimensions: traffic.DefaultDimensions()}
	var recorder meter.Recorder
	recorder.Reset(meter.Settings{Epoch: epoch, Probability: 1, Schema: schema, Samples: e.memory}, 1)
	sample := traffic.Sample{Protocol: traffic.EncodeOctet(17), SrcPort: traffic.EncodePort(53), Bytes: 100, Count: 1}
	recorder.Add(sample)
	sample.SrcPort = traffic.EncodePort(123)
	for range packetCount {
		recorder.Add(sample)
	}
	recorder.PacketCount = uint64(packetCount) + 1
	recorder.ByteCount = 100 * recorder.PacketCount
	measurement := recorder.Measure()
	encoded := summary.Seal(summary.Options{Edge: e.EdgeID, Schema: schema, ByteLimit: summary.MaxBytes}, measurement, rand.New(rand.NewPCG(1, 2)))
	e.memory.Commit(measurement, pull.ComputeDigest(encoded))
	return encoded
}

func (e *pulledEdge) report(epoch traffic.Epoch, packetCount int) {
	e.connect(e.shard).backfill(e.sealSamples(epoch, packetCount), accepted)
}

// servePulls opens a stream to each running node of the edge's shard, and answers its pulls until the test ends.
func (e *pulledEdge) servePulls() {
	var group sync.WaitGroup
	e.cluster.t.Cleanup(group.Wait)
	for _, node := range e.cluster.listRunningNodes() {
		if node.config.Shard != e.shard {
			continue
		}
		var stream ingestpb.Ingest_ReportClient
		var firstMessage *ingestpb.CoordinatorMessage
		testkit.WaitUntil(e.cluster.t, func() (err error) {
			ctx, ingest := e.dial(node)
			if stream, err = ingest.Report(metadata.AppendToOutgoingContext(ctx, credential.PullsMetadataKey, "1")); err == nil {
				firstMessage, err = stream.Recv()
			}
			return err
		})
		group.Go(func() {
			leadership := firstMessage.GetLeadership()
			for message, err := stream.Recv(); err == nil; message, err = stream.Recv() {
				leadership = cmp.Or(message.GetLeadership(), leadership)
				if e.onMessage != nil {
					e.onMessage(message)
				}
				for _, request := range message.GetPulls() {
					for _, reply := range e.answerPull(request) {
						if e.refusesFollowers && !leadership.GetIsLeader() {
							reply = pull.BuildRefusal(pull.ReasonUnreachable)
							reply.Id = request.GetId()
						}
						_ = stream.Send(&ingestpb.EdgeMessage{PullReply: reply}) // Recv reports a failure.
					}
				}
			}
		})
	}
}

func (e *pulledEdge) answerPull(request *querypb.PullRequest) []*querypb.PullReply {
	e.requestCount.Add(1)
	if e.lacksDraws {
		request.DrawQuery = nil
	}
	reply := pull.BuildRefusal(pull.ReasonUnsupported)
	memories := [traffic.DirectionCount]*samples.Memory{e.memory}
	if computeReply, err := responder.New(e.EdgeID, memories, rand.New(rand.NewPCG(1, 2)), nil).PrepareAnswer(request); err == nil {
		reply, _ = computeReply()
	}
	reply.Id = request.Id
	if e.alterReply != nil {
		return e.alterReply(reply)
	}
	return []*querypb.PullReply{reply}
}

func buildPullRequest(first, last traffic.Epoch) query.Request {
	request := query.Request{Dimension: must(traffic.ParseDimension("protocol+src_port")), Epoch: &first}
	if last > first {
		request.Epoch = nil
		request.Start = first.Start()
		request.End = last.End()
	}
	return request
}

// expectPull checks that the first result is exactly the given count of udp+123, and checks the missing edges.
func (n *testNode) expectPull(request query.Request, expectedCount float64, expectedMissing ...query.Gap) {
	t := n.cluster.t
	t.Helper()
	var answer *query.Answer
	testkit.WaitUntil(t, func() (err error) {
		answer, err = n.client.Query(t.Context(), request)
		return err
	})
	expected := query.Result{Key: "udp+123", Estimate: expectedCount, Lower: expectedCount, Upper: expectedCount, MeetsTarget: true}
	if !answer.IsPulled || len(answer.Results) == 0 || answer.Results[0] != expected {
		t.Errorf("%s has pulled %t and the results %+v, expected %+v first", n.config.Name, answer.IsPulled, answer.Results, expected)
	}
	if fmt.Sprint(answer.Coverage.Missing) != fmt.Sprint(expectedMissing) || answer.Partial != (len(expectedMissing) > 0) {
		t.Errorf("%s has partial %t and missing %v, expected missing %v", n.config.Name, answer.Partial, answer.Coverage.Missing, expectedMissing)
	}
}

// expectPulledSeries checks the bounds of each point of udp+123 from firstEpoch, and whether it is partial.
func (n *testNode) expectPulledSeries(parameters url.Values, expected string) {
	n.cluster.t.Helper()
	parameters.Set("dimension", "protocol+src_port")
	parameters.Set("key", "udp+123")
	series := must(n.client.Series(n.cluster.t.Context(), parameters))
	var actual string
	for _, point := range series.Points {
		actual += fmt.Sprintf("%g %g %t, ", point.Lower, point.Upper, point.Partial)
	}
	if actual != expected || !series.IsPulled {
		n.cluster.t.Errorf("%s has pulled %t and the points %q, expected %q", n.config.Name, series.IsPulled, actual, expected)
	}
}

// Each edge has its own power of two of packets, so the sum shows which were counted, and how often.
func TestPullCountsEachEdgeOnceOrNamesItAsMissing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := newPulledEdges(node.enroll("a-good", "a-twice", "a-restarted", "a-other", "a-old", "a-late", "a-corrupt", "a-conflict", "a-unreported"))
		c.endEpoch(firstEpoch, time.Second)
		for index, edge := range edges[:8] {
			edge.report(firstEpoch, 2<<index)
		}
		edges[1].alterReply = func(reply *querypb.PullReply) []*querypb.PullReply { return []*querypb.PullReply{reply, reply} }
		edges[2].memory.Clear(1)
		edges[3].memory.Clear(1)
		edges[3].sealSamples(firstEpoch, 1000)
		// The late edge answers each request only when the next one arrives.
		var withheld []*querypb.PullReply
		edges[5].alterReply = func(reply *querypb.PullReply) (sent []*querypb.PullReply) {
			sent = withheld
			withheld = []*querypb.PullReply{reply}
			return sent
		}
		edges[6].alterReply = func(reply *querypb.PullReply) []*querypb.PullReply {
			reply.Summary = reply.Summary[:len(reply.Summary)-1]
			return []*querypb.PullReply{reply}
		}
		edges[7].connect(0).backfill(edges[7].seal(firstEpoch, 1), conflict)
		edges[8].sealSamples(firstEpoch, 1000)
		for _, edge := range edges {
			if edge.Edge != "a-old" {
				edge.servePulls()
			}
		}
		missing := []query.Gap{
			{Edge: "a-restarted", Reason: pull.ReasonNotRetained}, {Edge: "a-other", Reason: pull.ReasonMismatch},
			{Edge: "a-old", Reason: pull.ReasonUnsupported}, {Edge: "a-late", Reason: pull.ReasonTimeout}, {Edge: "a-corrupt", Reason: pull.ReasonMismatch},
			{Edge: "a-conflict", Reason: traffic.ReasonIdentityConflict}, {Edge: "a-unreported", Reason: traffic.ReasonNoSummary},
		}
		request := buildPullRequest(firstEpoch, firstEpoch)
		node.expectPull(request, 2+4, missing...)
		request.Filters = map[traffic.Dimension]string{traffic.SrcPort: "100-200"}
		node.expectPull(request, 2+4, missing...)

		// In a pushed dimension, each edge without a valid reply keeps its pushed count. Each has one further packet.
		answer := must(node.client.Query(t.Context(), query.Request{Epoch: request.Epoch, Dimension: traffic.DstPort, Keys: []string{"none"}, ShouldPull: true}))
		const expectedCount = 2 + 4 + 8 + 16 + 32 + 64 + 128 + 7
		if result := answer.Results[0]; !answer.IsPulled || result.Lower != expectedCount || result.Upper != expectedCount || !slices.Equal(answer.Coverage.Missing, missing[5:]) {
			t.Errorf("the result is %+v without %v, expected exactly %d without %v", result, answer.Coverage.Missing, expectedCount, missing[5:])
		}
	})
}

func TestPullSpansShardsRangesAndAFailover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3, 1)
		edges := newPulledEdges(c.nodes[0].enroll("fra-1", "syd-1"))
		c.endEpoch(firstEpoch+2, 9*time.Second)
		for index, edge := range edges {
			edge.shard = index
			edge.report(firstEpoch, 2<<index)
			edge.report(firstEpoch+1, 8<<index)
		}
		edges[0].report(firstEpoch+2, 32)
		// This epoch is in the edge's memory and not committed, so it must not be counted.
		edges[1].sealSamples(firstEpoch+2, 64)
		for _, edge := range edges {
			edge.servePulls()
		}
		checkNodes := func(filter string) {
			for _, node := range c.listRunningNodes() {
				request := buildPullRequest(firstEpoch, firstEpoch+2)
				request.Filters = map[traffic.Dimension]string{traffic.PacketLength: filter}
				node.expectPull(request, 2+4+8+16+32, query.Gap{Edge: "syd-1", Reason: traffic.ReasonNoSummary, EpochCount: 1})
				request.Edge = "fra-1"
				request.Keys = []string{"udp+123"}
				node.expectPull(request, 2+8+32)
				request = buildPullRequest(firstEpoch+1, firstEpoch+1)
				request.Region = "syd"
				node.expectPull(request, 16)
				node.expectPulledSeries(url.Values{"packet_length": {filter}}, "6 6 false, 24 24 false, 32 32 true, ")
				node.expectPulledSeries(url.Values{"packet_length": {filter}, "step": {"1m"}, "region": {"fra"}}, "42 42 false, ")
			}
		}
		checkNodes("100")
		c.findLeader(0).stop()
		checkNodes("99-100")
	})
}

func TestEqualPullsAreCoalescedAndDistinctOnesLimited(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		node := c.nodes[0]
		edges := newPulledEdges(node.enroll("a-1", "a-2"))
		c.endEpoch(firstEpoch, time.Second)
		edges[0].report(firstEpoch, 2)
		edges[0].servePulls()
		request := buildPullRequest(firstEpoch, firstEpoch)
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() { node.expectPull(request, 2, query.Gap{Edge: "a-2", Reason: traffic.ReasonNoSummary}) })
		}
		group.Wait()
		if actual := edges[0].requestCount.Load(); actual != 1 {
			t.Errorf("the edge got %d requests for 20 equal queries, expected 1", actual)
		}
		// A late summary is a new revision, which the cached round does not answer for.
		edges[1].report(firstEpoch, 4)
		edges[1].servePulls()
		node.expectPull(request, 2+4)

		var refusedCount atomic.Int64
		for port := range 32 {
			group.Go(func() {
				for length := 0; refusedCount.Load() == 0 && length < 1000; length++ {
					distinct := request
					distinct.Filters = map[traffic.Dimension]string{traffic.DstPort: fmt.Sprint(port), traffic.PacketLength: fmt.Sprint(length)}
					if _, err := node.client.Query(t.Context(), distinct); errors.Is(err, query.ErrPullLimited) {
						refusedCount.Add(1)
					}
				}
			})
		}
		if group.Wait(); refusedCount.Load() == 0 {
			t.Error("no distinct pull was refused")
		}

		c.endEpoch(firstEpoch+100, time.Second)
		if _, err := node.client.Query(t.Context(), request); !errors.Is(err, query.ErrNotFound) {
			t.Errorf("the error for an epoch beyond the window is %v, expected %v", err, query.ErrNotFound)
		}
	})
}

// startShardWithUnreachedFollowers returns a cluster whose second shard has an edge that answers only its leader.
func startShardWithUnreachedFollowers(t *testing.T) *testCluster {
	c := startCluster(t, 0, 1, 3)
	edge := newPulledEdges(c.nodes[0].enroll("fra-1", "syd-1"))[1]
	edge.shard, edge.refusesFollowers = 1, true
	c.endEpoch(firstEpoch, midEpoch)
	edge.report(firstEpoch, 4)
	edge.servePulls()
	return c
}

// waitForPull repeats a pull of the region syd through each of nodes in turn, until its Partial is isPartial. Each has another filter, so none is cached.
func (c *testCluster) waitForPull(isPartial bool, nodes ...*testNode) {
	c.t.Helper()
	request, maxLength := buildPullRequest(firstEpoch, firstEpoch), 100
	request.Region = "syd"
	testkit.WaitUntil(c.t, func() error {
		n := nodes[maxLength%len(nodes)]
		// A status polls the leaders, which the stopped clock otherwise prevents.
		if _, err := n.client.Status(c.t.Context()); err != nil {
			return err
		}
		maxLength++
		request.Filters = map[traffic.Dimension]string{traffic.PacketLength: fmt.Sprint("100-", maxLength)}
		answer, err := n.client.Query(c.t.Context(), request)
		if err == nil && answer.Partial != isPartial {
			return fmt.Errorf("the coverage of %s is %+v, expected partial %t", n.config.Name, answer.Coverage, isPartial)
		}
		return err
	})
}

func TestAdminPullsAnotherShardThroughItsLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startShardWithUnreachedFollowers(t)
		first, leaderAddress := c.nodes[0], c.findLeader(1).config.Peer.Address()
		// The leader seems distant, so that other reads make a follower the member that last replied.
		first.interceptCalls(peerpb.Coordinator_ReportStatus_FullMethodName, func(ctx context.Context) {
			if caller, _ := grpcpeer.FromContext(ctx); caller.LocalAddr.String() == first.config.AddressOverrides[leaderAddress] {
				wait.Sleep(ctx, 50*time.Millisecond)
			}
		})
		c.waitForPull(false, first)
	})
}

func TestPullThroughAnyCoordinatorCoversAnEdgeThatReachesOnlyItsLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startShardWithUnreachedFollowers(t)
		for _, n := range c.nodes {
			c.waitForPull(false, n)
		}
	})
}
