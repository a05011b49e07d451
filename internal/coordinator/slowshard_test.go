package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/member"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// delayQueries restarts n, whose queries of other shards then take delay longer.
func (n *testNode) delayQueries(delay time.Duration) {
	n.interceptCalls(peerpb.Coordinator_QueryShard_FullMethodName, func(ctx context.Context) { wait.Sleep(ctx, delay) })
}

// interceptCalls restarts n with a proxy to each node of another shard. A proxy runs beforeCall before it forwards a call of interceptedMethod.
func (n *testNode) interceptCalls(interceptedMethod string, beforeCall func(context.Context)) {
	n.interceptCallsTo(func(target *testNode) bool { return target.config.Shard != n.config.Shard }, interceptedMethod, beforeCall)
}

// interceptCallsTo is interceptCalls with a proxy to each node that isTarget selects.
func (n *testNode) interceptCallsTo(isTarget func(*testNode) bool, interceptedMethod string, beforeCall func(context.Context)) {
	t := n.cluster.t
	identity := pki.KeyPair{Certificate: must(os.ReadFile(n.config.CertificateFile)), Key: must(os.ReadFile(n.config.KeyFile))}
	peerCredentials := credentials.NewTLS(must(pki.NewPeerConfig(must(os.ReadFile(n.config.AuthorityFile)), identity)))
	n.stop()
	n.config.AddressOverrides = map[string]string{}
	for _, target := range n.cluster.nodes {
		if !isTarget(target) {
			continue
		}
		connection := must(grpc.NewClient("passthrough:///"+target.config.Peer.Address(), grpc.WithContextDialer(testNetwork.dial), grpc.WithTransportCredentials(peerCredentials)))
		proxy := grpc.NewServer(grpc.Creds(peerCredentials), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
			// An empty message retains every field as an unknown one.
			var request, reply emptypb.Empty
			if err := stream.RecvMsg(&request); err != nil {
				return err
			}
			method, _ := grpc.MethodFromServerStream(stream)
			if method == interceptedMethod {
				beforeCall(stream.Context())
			}
			headers, _ := metadata.FromIncomingContext(stream.Context())
			if err := connection.Invoke(metadata.NewOutgoingContext(stream.Context(), headers), method, &request, &reply); err != nil {
				return err
			}
			return stream.SendMsg(&reply)
		}))
		address := testNetwork.reserveAddress(t)
		listener := must(testNetwork.listen(address))
		go func() { _ = proxy.Serve(listener) }() // ends with Stop
		t.Cleanup(func() { proxy.Stop(); _ = connection.Close() })
		n.config.AddressOverrides[target.config.Peer.Address()] = address
	}
	n.start()
	n.cluster.waitUntilReady()
}

// startSlowShard returns a cluster whose second shard answers the first after delay, and a range with 20 and 2 packets on them.
func startSlowShard(t *testing.T, memberCount int, delay time.Duration) (*testCluster, query.Request) {
	c := startCluster(t, 0, 1, memberCount)
	edges := c.nodes[0].enroll("fra-1", "ams-1")
	for epoch := firstEpoch; epoch < firstEpoch+2; epoch++ {
		c.endEpoch(epoch, midEpoch)
		edges[0].connect(0).submit(edges[0].seal(epoch, 10), accepted)
		edges[1].connect(1).submit(edges[1].seal(epoch, 1), accepted)
	}
	c.nodes[0].delayQueries(delay)
	return c, query.Request{Start: firstEpoch.Start(), End: (firstEpoch + 2).Start(), Dimension: traffic.DstPort, Keys: []string{"443"}}
}

func TestRangeWaitsForASlowShard(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, request := startSlowShard(t, 1, member.RemoteTimeout+time.Second)
		testkit.WaitUntil(t, func() error {
			answer, err := c.nodes[0].client.Query(t.Context(), request)
			if err == nil && (answer.Partial || answer.Total != 22) {
				err = fmt.Errorf("the range has the total %g and the coverage %+v, expected all 22 packets", answer.Total, answer.Coverage)
			}
			return err
		})
	})
}

func TestRangeDoesNotWaitForAShardWithoutAQuorum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, request := startSlowShard(t, 3, time.Hour)
		c.nodes[2].stop()
		c.nodes[3].stop()
		testkit.WaitUntil(t, func() error {
			start := time.Now()
			answer, err := c.nodes[0].client.Query(t.Context(), request)
			if elapsed := time.Since(start); err == nil && (!answer.Partial || answer.Total != 20 || elapsed > api.HistoryTimeout/2) {
				err = fmt.Errorf("the range has the total %g and partial %t after %s, expected 20 packets well before its timeout", answer.Total, answer.Partial, elapsed)
			}
			return err
		})
	})
}

// startOlderEpoch returns a cluster with a control shard and a shard of three, and a request for an
// older epoch in which that has 20 packets. The control shard's calls of QueryShard first run beforeCall.
func startOlderEpoch(t *testing.T, beforeCall func(context.Context)) (*testCluster, query.Request) {
	c := startCluster(t, 0, 1, 3)
	edges := c.nodes[0].enroll("fra-1", "ams-1")
	c.endEpoch(firstEpoch, midEpoch)
	edges[1].connect(1).submit(edges[1].seal(firstEpoch, 20), accepted)
	c.endEpoch(firstEpoch+5, midEpoch)
	c.nodes[0].interceptCalls(peerpb.Coordinator_QueryShard_FullMethodName, beforeCall)
	return c, query.Request{Epoch: new(firstEpoch), Dimension: traffic.DstPort, Keys: []string{"443"}}
}

func TestOlderEpochWaitsForABusyShard(t *testing.T) {
	for delay, expectedCallCount := range map[time.Duration]int32{1500 * time.Millisecond: 1, 3500 * time.Millisecond: 2} {
		t.Run(delay.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				var callCount atomic.Int32
				c, request := startOlderEpoch(t, func(ctx context.Context) { callCount.Add(1); wait.Sleep(ctx, delay) })
				callCount.Store(0)
				answer := must(c.nodes[0].client.Query(t.Context(), request))
				if answer.Total != 20 || callCount.Load() != expectedCallCount {
					t.Errorf("the total is %g after %d calls, with the coverage %+v; expected 20 after %d", answer.Total, callCount.Load(), answer.Coverage, expectedCallCount)
				}
			})
		})
	}
}

func TestOlderEpochIsRefusedWhileAShardIsTooBusy(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c, request := startOlderEpoch(t, func(ctx context.Context) { wait.Sleep(ctx, time.Hour) })
		if answer, err := c.nodes[0].client.Query(t.Context(), request); !errors.Is(err, query.ErrUnavailable) {
			t.Errorf("Query returned %+v and the error %v, expected %v", answer, err, query.ErrUnavailable)
		}
		c.nodes[2].stop()
		c.nodes[3].stop()
		answer := must(c.nodes[0].client.Query(t.Context(), request))
		if !slices.ContainsFunc(answer.Coverage.Missing, func(gap query.Gap) bool { return gap.Reason == traffic.ReasonShardUnreachable }) {
			t.Errorf("without a quorum the coverage is %+v, expected %s", answer.Coverage, traffic.ReasonShardUnreachable)
		}
	})
}
