package join

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"github.com/rivermark/sketchmon/internal/edge/uplink"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/wait"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// phaseTimeout limits each phase of a call by itself: the dial, the TLS and HTTP/2 handshakes, and the request.
	phaseTimeout  = 5 * time.Second
	minRetryDelay = 100 * time.Millisecond
	// maxRetryDelay is far below the 30 s for which a coordinator lists a host with a false token.
	maxRetryDelay = 2 * time.Second
)

// retry calls attempt with jittered backoff until it succeeds or ctx ends. A refusal is
// retried too, since a replica may lag and an operator may remove its cause.
func (c Client) retry(ctx context.Context, operation string, attempt func() error) error {
	errorLog := rate.Sometimes{Interval: time.Minute}
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil {
			return nil
		}
		errorLog.Do(func() {
			c.Logger.Warn("no coordinator accepted the request; retrying", "request", operation, "error", err)
		})
		if !wait.Sleep(ctx, delay/2+rand.N(delay)) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// callAll calls every address at once, so that a dead coordinator delays nothing. It returns
// the first success, or else every error.
func callAll[Reply any](ctx context.Context, dial uplink.DialFunc, addresses []string, authority string,
	call func(context.Context, ingestpb.IngestClient) (Reply, error),
) (reply Reply, _ error) {
	tlsConfig, err := pki.NewClientConfig([]byte(authority))
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(addresses))
	replies := make(chan Reply, len(addresses))
	var callers sync.WaitGroup
	for index, address := range addresses {
		callers.Go(func() {
			received, err := callAddress(ctx, dial, address, tlsConfig, call)
			if err != nil {
				errs[index] = fmt.Errorf("%s: %w", address, err)
				return
			}
			replies <- received
			cancel()
		})
	}
	callers.Wait()
	if len(replies) == 0 {
		return reply, errors.Join(errs...)
	}
	return <-replies, nil
}

func callAddress[Reply any](ctx context.Context, dial uplink.DialFunc, address string, tlsConfig *tls.Config,
	call func(context.Context, ingestpb.IngestClient) (Reply, error),
) (reply Reply, _ error) {
	connectContext, cancelConnect := context.WithCancel(ctx)
	defer cancelConnect()
	timer := time.AfterFunc(phaseTimeout, cancelConnect)
	defer timer.Stop()
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			defer timer.Reset(phaseTimeout)
			return dial(ctx, address)
		}))
	if err != nil {
		return reply, err
	}
	defer connection.Close()
	connection.Connect()
	// After a failure, the request returns its cause at once.
	for state := connectivity.Idle; state != connectivity.Ready && state != connectivity.TransientFailure; state = connection.GetState() {
		if !connection.WaitForStateChange(connectContext, state) {
			return reply, cmp.Or(ctx.Err(), fmt.Errorf("the name lookup or a handshake took over %s", phaseTimeout))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	return call(ctx, ingestpb.NewIngestClient(connection))
}
