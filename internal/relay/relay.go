// Package relay is a site relay. It carries the streams of one region's edges on one connection to each coordinator, adds
// their live counts into bundles, and caches their customer map. It stores nothing. See docs/internals/relays.md.
package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/wait"
)

const acceptRetryDelay = 100 * time.Millisecond

// Config holds a relay's identity and dependencies. Only Credential is required.
type Config struct {
	Credential credential.Relay
	// Dial opens a connection to a coordinator.
	Dial       func(ctx context.Context, address string) (net.Conn, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type relay struct {
	Config
	// ctx ends with Run, which then waits for workers.
	ctx                     context.Context
	workers                 sync.WaitGroup
	edgeTLS, coordinatorTLS *tls.Config
	metrics                 *metrics
	codec                   *relaylink.Codec
	customerMaps            mapCache
	refusalLog              rate.Sometimes

	// mutex protects upstreams, and the mutable fields of each. It is taken before the mutex of any stream.
	mutex     sync.Mutex
	upstreams []*upstream
}

// Run serves edges on listener until ctx ends or listener fails, and then closes it.
func Run(ctx context.Context, config Config, listener net.Listener) error {
	defer listener.Close()
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("relay", config.Credential.Relay)
	if config.Dial == nil {
		config.Dial = network.DialTCP
	}
	edgeTLS, edgeErr := relaylink.NewServerConfig(config.Credential.Token)
	coordinatorTLS, err := pki.NewClientConfig([]byte(config.Credential.Authority))
	if err := errors.Join(edgeErr, err); err != nil {
		return err
	}
	r := &relay{Config: config, edgeTLS: edgeTLS, coordinatorTLS: coordinatorTLS, metrics: newMetrics(config.Registerer)}
	r.codec, r.refusalLog.Interval = relaylink.NewCodec(1), time.Minute
	defer r.workers.Wait()
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	r.updateUpstreams()
	r.workers.Go(r.maintainUpstreams)
	limit := connlimit.ReadFileBudget().CountEdges()
	return r.acceptEdges(connlimit.NewListener(listener, func(int) int { return limit }))
}

func (r *relay) acceptEdges(listener net.Listener) error {
	defer context.AfterFunc(r.ctx, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		errno, _ := errors.AsType[syscall.Errno](err)
		switch {
		case err == nil:
			r.workers.Go(func() { r.serveEdge(socket) })
		case r.ctx.Err() != nil:
			return nil
		case errno.Temporary():
			wait.Sleep(r.ctx, acceptRetryDelay)
		default:
			return err
		}
	}
}
