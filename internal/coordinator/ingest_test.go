package coordinator_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/internal/contract"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

func (s *testStream) expectEnd(expected codes.Code) {
	s.t.Helper()
	for {
		if _, err := s.Recv(); err != nil {
			if status.Code(err) != expected {
				s.t.Errorf("the stream ended with %v, expected %s", err, expected)
			}
			return
		}
	}
}

func TestFaultySummariesAreRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		stream := edges[0].connect(0)
		valid := edges[0].seal(firstEpoch, 10)
		stream.submit([]byte("not a summary"), invalid)
		stream.submit(valid[:len(valid)-1], invalid)
		stream.submit(edges[1].seal(firstEpoch, 10), invalid)
		stream.submit(edges[0].seal(firstEpoch+1, 10), notEnded)
		stream.submit(edges[0].seal(firstEpoch-1, 10), retry)
		stream.submit(edges[0].sealMissing(firstEpoch-1), expired)
		stream.expectOutcome(&ingestpb.EdgeMessage{Summary: valid, IsBackfill: true}, retry)
		stream.submit(valid, accepted)
		_ = stream.Send(&ingestpb.EdgeMessage{Summary: make([]byte, 2*summary.MaxBytes)}) // Recv reports the error
		stream.expectEnd(codes.ResourceExhausted)
		c.expectCount(firstEpoch, 10, newGap("fra-2", traffic.ReasonNoSummary))
	})
}

func TestRevocationEndsStreamsOnEveryCoordinator(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edges := c.nodes[0].enroll("fra-1", "fra-2")
		c.endEpoch(firstEpoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(firstEpoch, 10), accepted)
		c.expectCount(firstEpoch, 10, newGap("fra-2", traffic.ReasonNoSummary))
		var streams []*testStream
		for _, node := range c.nodes {
			streams = append(streams, must(edges[0].tryStream(node)))
		}
		if err := c.nodes[2].client.RemoveEdges(t.Context(), []string{"fra-1"}); err != nil {
			t.Fatal(err)
		}
		for _, stream := range streams {
			stream.expectEnd(codes.Unauthenticated)
		}
		edges[1].Token = edges[0].Token
		for _, edge := range edges {
			if _, err := edge.tryStream(c.nodes[1]); status.Code(err) != codes.Unauthenticated {
				t.Errorf("the stream of %s returned %v, expected Unauthenticated", edge.Edge, err)
			}
		}
		if err := c.nodes[0].client.RemoveEdges(t.Context(), []string{"fra-3"}); !errors.Is(err, query.ErrNotFound) {
			t.Errorf("removing an unknown edge returned %v, expected ErrNotFound", err)
		}
		c.endEpoch(firstEpoch+2, midEpoch)
		c.expectCount(firstEpoch, 10, newGap("fra-2", traffic.ReasonNoSummary))
		c.expectCount(firstEpoch+2, 0, newGap("fra-2", traffic.ReasonNoSummary))
	})
}

func (e *testEdge) fetchCustomerMap(node *testNode, digest uint64) *customer.Map {
	ctx, ingest := e.dial(node)
	stream := must(ingest.FetchCustomerMap(ctx, &ingestpb.FetchCustomerMapRequest{Digest: digest}))
	var encoded []byte
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return must(customer.Decode(encoded))
		}
		encoded = append(encoded, must(response, err).GetChunk()...)
	}
}

func TestCustomerMapReachesEdgesOfEveryShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 1, 1)
		edges := c.nodes[0].enroll("fra-1", "ams-1")
		stream := edges[1].connect(1)
		rowCount := 1_000_000
		if testing.Short() {
			rowCount = 200_000 // still more than one chunk
		}
		var csv strings.Builder
		for index := range rowCount {
			fmt.Fprintf(&csv, "%d.%d.%d.0/24,customer-%d\n", index>>16, index>>8&255, index&255, index%20_000)
		}
		if _, err := c.nodes[1].client.SetCustomers(t.Context(), []byte("10.0.0.0/8,A\n10.0.0.0/8,B\n")); !errors.Is(err, query.ErrBadRequest) {
			t.Errorf("a map with a conflict returned %v, expected ErrBadRequest", err)
		}
		described := must(c.nodes[1].client.SetCustomers(t.Context(), []byte(csv.String())))
		schemas := stream.receiveUntil(func(message *ingestpb.CoordinatorMessage) bool {
			return len(message.GetConfiguration().GetSchemas()) == 2
		}).GetConfiguration().GetSchemas()
		if described.PrefixCount != rowCount || schemas[1].GetFirstEpoch() != int64(described.FirstEpoch) {
			t.Fatalf("the map is %+v, and the edge received %v", described, schemas)
		}
		customers := edges[1].fetchCustomerMap(c.nodes[1], schemas[1].GetCustomerMapDigest())
		if customers.PrefixCount() != rowCount || customers.Digest() != schemas[1].GetCustomerMapDigest() {
			t.Fatalf("the fetched map has %d prefixes and digest %x, expected %d and %v", customers.PrefixCount(), customers.Digest(), rowCount, schemas[1])
		}

		// Only ams-1 uses the new map, so fra-1 is missing from the customer dimension alone.
		epoch := described.FirstEpoch
		c.endEpoch(epoch, midEpoch)
		edges[1].customerMapDigest = customers.Digest()
		stream.submit(edges[1].seal(epoch, 30), accepted)
		edges[0].connect(0).submit(edges[0].seal(epoch, 4), accepted)
		c.expectCount(epoch, 34)
		expectedName, _ := customers.Name(1)
		answer := must(c.nodes[1].client.Query(t.Context(), query.Request{Epoch: &epoch, Dimension: traffic.Customer}))
		if len(answer.Results) != 1 || answer.Results[0].Key != expectedName || answer.Results[0].Estimate != 30 ||
			!slices.Equal(answer.Coverage.Missing, []query.Gap{newGap("fra-1", traffic.ReasonConfigurationMismatch)}) {
			t.Errorf("the answer is %+v, expected 30 packets of %s without fra-1", answer, expectedName)
		}
	})
}

func TestContractChangesAfterDryRun(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t, 0, 3)
		edge := c.nodes[0].enroll("fra-1")[0]
		c.endEpoch(firstEpoch, midEpoch)
		edge.connect(0).submit(edge.seal(firstEpoch, 1_000_000), accepted)
		follower := c.nodes[(slices.Index(c.nodes, c.findLeader(0))+1)%3]
		follower.waitUntilPlanned(edge)
		proposed := contract.Default()
		proposed.Watches = []contract.Watch{{Dimension: traffic.DstPort, Key: "70000", RelativeError: 0.1}}
		if _, err := follower.client.SetContract(t.Context(), proposed, false); !errors.Is(err, query.ErrBadRequest) {
			t.Errorf("a watch of port 70000 returned %v, expected ErrBadRequest", err)
		}
		proposed.Watches = nil
		proposed.Fleet.RelativeError = 0.01
		for _, isDryRun := range []bool{true, false} {
			change := must(follower.client.SetContract(t.Context(), proposed, isDryRun))
			if change.Proposed.Cost.SampleRate <= change.Current.Cost.SampleRate {
				t.Errorf("a tighter contract costs %+v, expected more than %+v", change.Proposed.Cost, change.Current.Cost)
			}
			if actual := must(follower.client.Contract(t.Context())).Fleet.RelativeError; (actual == 0.01) == isDryRun {
				t.Errorf("after a change with isDryRun %t, the fleet's relative_error is %g", isDryRun, actual)
			}
		}
		c.endEpoch(firstEpoch+2, midEpoch)
		for epoch, expected := range map[traffic.Epoch]float64{firstEpoch: 0.05, firstEpoch + 1: 0.05, firstEpoch + 2: 0.01} {
			if actual := must(follower.queryPort(epoch)).Target.RelativeError; actual != expected {
				t.Errorf("the target of epoch %d is %g, expected %g", epoch, actual, expected)
			}
		}
	})
}
