package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

// testServer serves ReadBlob with a function of the blob's name that returns its version.
type testServer struct {
	peerpb.UnimplementedCoordinatorServer
	handler func(ctx context.Context, name string) (uint64, error)
}

func (s testServer) ReadBlob(ctx context.Context, request *peerpb.BlobName) (*peerpb.Blob, error) {
	version, err := s.handler(ctx, request.Name)
	return &peerpb.Blob{Version: version}, err
}

func serve(t *testing.T, server *grpc.Server) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	go server.Serve(listener) //nolint:errcheck // A failure fails the calls.
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func startServer(t *testing.T, handler func(context.Context, string) (uint64, error)) (address string) {
	server := grpc.NewServer(grpc.UnaryInterceptor(EncodeErrors), grpc.UnknownServiceHandler(RefuseUnknownService))
	peerpb.RegisterCoordinatorServer(server, testServer{handler: handler})
	return serve(t, server)
}

func newTestPool(t *testing.T) *Pool {
	pool := NewPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, nil)
	t.Cleanup(pool.Close)
	return pool
}

func TestCallPassesStalledAndRefusingCoordinators(t *testing.T) {
	var otherCallCount atomic.Uint64
	addresses := []string{
		startServer(t, func(ctx context.Context, _ string) (uint64, error) { <-ctx.Done(); return 0, ctx.Err() }),
		startServer(t, func(context.Context, string) (uint64, error) { return 0, errortype.ErrNotLeader }),
		startServer(t, func(_ context.Context, name string) (uint64, error) { return uint64(len(name)), nil }),
	}
	request := &peerpb.BlobName{Name: "four"}
	var pool *Pool
	for range 20 { // each new pool tries them in a random order
		pool = newTestPool(t)
		actual, err := NewClient(pool.NewTransport(addresses...)).ReadBlob(t.Context(), request, HedgeOption{Delay: 10 * time.Millisecond})
		if actual.GetVersion() != 4 || err != nil {
			t.Fatalf("ReadBlob = %v, %v, expected version 4", actual, err)
		}
	}
	addresses[0] = startServer(t, func(context.Context, string) (uint64, error) { return otherCallCount.Add(1), nil })
	for range 20 {
		_, err := NewClient(pool.NewTransport(addresses...)).ReadBlob(t.Context(), request, HedgeOption{Delay: time.Hour})
		if err != nil || otherCallCount.Load() > 0 {
			t.Fatalf("ReadBlob returned %v after %d calls to others, expected it to start with the last to reply", err, otherCallCount.Load())
		}
	}
}

func TestEveryShardMethodHasHedgeDelay(t *testing.T) {
	perMemberMethods := []string{"ReportStatus", "PollStanding", "DescribeMember", "SurveyMembers", "SealShard", "AdoptCatalog", "CommitActivation"}
	for _, method := range peerpb.Coordinator_ServiceDesc.Methods {
		isPerMember := slices.Contains(perMemberMethods, method.MethodName)
		if !isPerMember && !strings.HasPrefix(method.MethodName, "WaitFor") && findHedge(method.MethodName, nil).Delay == 0 {
			t.Errorf("%s has no hedge_delay_ms, so every member of a shard would run it", method.MethodName)
		}
	}
}

func TestErrorsRetainSentinelAndMessage(t *testing.T) {
	sentinels := []error{
		query.ErrBadRequest, query.ErrNotFound, query.ErrNoQuorum, errortype.ErrConflict,
		errortype.ErrNotLeader, errortype.ErrNotReady, errortype.ErrPeerUnreachable,
	}
	pool := newTestPool(t)
	for _, expected := range sentinels {
		handler := func(context.Context, string) (uint64, error) { return 0, fmt.Errorf("cause: %w", expected) }
		for _, transport := range []Transport{pool.NewTransport(startServer(t, handler)), NewLocalTransport(testServer{handler: handler}, nil)} {
			_, actual := NewClient(transport).ReadBlob(t.Context(), &peerpb.BlobName{})
			for _, sentinel := range sentinels {
				if errors.Is(actual, sentinel) != (sentinel == expected) || actual.Error() != "cause: "+expected.Error() { //nolint:errorlint // It compares list elements.
					t.Errorf("the error is %v, expected one that wraps only %v; checked %v", actual, expected, sentinel)
				}
			}
		}
	}
}

func TestOtherProtocolVersionIsRefused(t *testing.T) {
	pool := newTestPool(t)
	_, err := NewClient(pool.NewTransport(serve(t, grpc.NewServer()))).ReportStatus(t.Context(), &emptypb.Empty{})
	if !errors.Is(err, errortype.ErrVersionMismatch) {
		t.Errorf("a call to a server without the service returned %v, expected ErrVersionMismatch", err)
	}
	connection, err := pool.connect(startServer(t, nil))
	testkit.RequireNoError(t, err)
	err = connection.Invoke(t.Context(), "/sketchmon.shard.v1.Coordinator/Report", &emptypb.Empty{}, &emptypb.Empty{})
	if err == nil || !strings.Contains(err.Error(), upgradeAdvice) {
		t.Errorf("a call to version 1 of the service returned %v, expected the advice %q", err, upgradeAdvice)
	}
}

func TestCallWaitsOnlyForALeaderThatRepliesToOtherCalls(t *testing.T) {
	const delay = 250 * time.Millisecond
	var isSilent atomic.Bool
	busyAddress := startServer(t, func(ctx context.Context, name string) (uint64, error) {
		if name == "slow" || isSilent.Load() {
			<-ctx.Done()
		}
		return 1, ctx.Err()
	})
	otherAddress := startServer(t, func(context.Context, string) (uint64, error) { return 2, nil })
	pool := newTestPool(t)
	go func() {
		for wait.Sleep(t.Context(), time.Millisecond) {
			_, _ = NewClient(pool.NewTransport(busyAddress)).ReadBlob(t.Context(), &peerpb.BlobName{})
		}
	}()
	testkit.WaitUntil(t, func() error {
		_, _ = NewClient(pool.NewTransport(busyAddress)).ReadBlob(t.Context(), &peerpb.BlobName{})
		ctx, cancel := context.WithTimeout(t.Context(), 3*delay)
		defer cancel()
		options := []grpc.CallOption{OrderOption{Addresses: []string{busyAddress, otherAddress}}, HedgeOption{Delay: delay, LeaderAddress: busyAddress}}
		if reply, err := NewClient(pool.NewTransport()).ReadBlob(ctx, &peerpb.BlobName{Name: "slow"}, options...); err == nil {
			return fmt.Errorf("coordinator %d has replied, expected a timeout at the busy one", reply.GetVersion())
		}
		ctx, cancel = context.WithTimeout(t.Context(), 20*delay)
		defer cancel()
		followerHedge := HedgeOption{Delay: delay, LeaderAddress: otherAddress}
		if reply, err := NewClient(pool.NewTransport()).ReadBlob(ctx, &peerpb.BlobName{Name: "slow"}, options[0], followerHedge); reply.GetVersion() != 2 {
			t.Errorf("if the busy coordinator is a follower, ReadBlob = %v, %v, expected version 2", reply, err)
		}
		isSilent.Store(true)
		reply, err := NewClient(pool.NewTransport()).ReadBlob(t.Context(), &peerpb.BlobName{Name: "slow"}, options...)
		if reply.GetVersion() != 2 {
			t.Errorf("once the first coordinator is silent, ReadBlob = %v, %v, expected version 2", reply, err)
		}
		return nil
	})
}
