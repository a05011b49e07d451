package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"

	apiserver "github.com/rivermark/sketchmon/internal/api/server"
	"github.com/rivermark/sketchmon/internal/catalog"
	"github.com/rivermark/sketchmon/internal/connlimit"
	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/coordinator/replica"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/proto/peerpb"
	"github.com/rivermark/sketchmon/proto/replicapb"
)

// serve returns when nothing uses the replica any more.
func (c *coordinator) serve(ctx context.Context, listen func(address string) (net.Listener, error)) error {
	defer c.member.Peers.Close()
	var listeners [3]net.Listener
	for index, address := range []string{c.config.Peer.Listen, c.config.Ingest.Listen, c.config.API.Listen} {
		listener, err := listen(address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	peerListener, ingestListener, apiListener := c.limitConnections(listeners[0], network.NewBatchedListener(listeners[1]), listeners[2])
	peerServer := c.newPeerServer()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := peerServer.Serve(peerListener); !errors.Is(err, grpc.ErrServerStopped) {
			return err
		}
		return nil
	})
	// Edges stay connected until the replica has handed its leadership over.
	ingestContext, stopIngest := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error {
		defer peerServer.Stop()
		defer stopIngest()
		return c.member.Node.Run(ctx)
	})
	group.Go(func() error { return c.ingest.Serve(ingestContext, ingestListener) })
	group.Go(func() error { return c.serveAPI(ctx, apiListener) })
	for _, loop := range c.loops {
		group.Go(func() error { loop(ctx); return nil })
	}
	c.member.Logger.Info("serving", "shard", c.config.Shard, "api", c.config.APIURL(), "ingest", c.config.Ingest.Address(), "peer", c.config.Peer.Address())
	return group.Wait()
}

// limitConnections divides the process's files, so that the clients of no port can take those of the database or of another port.
func (c *coordinator) limitConnections(peers, edges, clients net.Listener) (_, _, _ *connlimit.Listener) {
	budget := connlimit.ReadFileBudget()
	// Counting the edges scans all regions, which costs as much as a handshake.
	type shardSize struct {
		catalog   *catalog.Catalog
		edgeCount int
	}
	var cached atomic.Pointer[shardSize]
	divide := func() (ingestCount, apiCount int) {
		size := cached.Load()
		if current := c.member.Store.State().Catalog; size == nil || size.catalog != current {
			size = &shardSize{current, current.CountEdges()[c.config.Shard]}
			cached.Store(size)
		}
		return budget.DivideConnections(size.edgeCount)
	}
	return connlimit.NewListener(peers, func(pinnedCount int) int { return pinnedCount + budget.CountPeerHandshakes() }),
		connlimit.NewListener(edges, func(int) int { count, _ := divide(); return count }),
		connlimit.NewListener(clients, func(int) int { _, count := divide(); return count })
}

// pinningCredentials pins each connection that has proved a coordinator's certificate.
type pinningCredentials struct {
	credentials.TransportCredentials
}

func (c pinningCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := c.TransportCredentials.ServerHandshake(connection)
	if err == nil {
		connlimit.Pin(connection)
	}
	return secured, info, err
}

func (c *coordinator) newPeerServer() *grpc.Server {
	server := grpc.NewServer(append(replica.ServerOptions(),
		grpc.Creds(pinningCredentials{c.secrets.peerCredentials}), grpc.MaxRecvMsgSize(peer.MaxMessageBytes),
		grpc.ChainUnaryInterceptor(peer.EncodeErrors, peer.ReceiveActor, c.member.AdmitCall, c.guardReads), grpc.ChainStreamInterceptor(c.auditBackups),
		grpc.UnknownServiceHandler(peer.RefuseUnknownService))...)
	c.member.Node.Register(server, c.member.ReadClock)
	peerpb.RegisterCoordinatorServer(server, peerServer{handlers: c.handlers})
	return server
}

// auditBackups is the interceptor that records each backup before it is sent. Its caller has proved a coordinator's certificate.
func (c *coordinator) auditBackups(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if caller, exists := grpcpeer.FromContext(stream.Context()); exists && info.FullMethod == replicapb.Peer_Backup_FullMethodName {
		name := caller.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0].Subject.CommonName
		host, _, _ := net.SplitHostPort(caller.Addr.String()) // The address is only informative.
		c.handlers.AuditBackup(stream.Context(), "certificate "+name+" at "+host)
	}
	return handler(server, stream)
}

// serveAPI returns after every handler has, since handlers read the database.
func (c *coordinator) serveAPI(ctx context.Context, limited *connlimit.Listener) error {
	handler := apiserver.NewHandler(apiserver.Options{
		Backend:          c.handlers,
		Admin:            c.handlers.Admin,
		Access:           c.handlers.Admin,
		Proxy:            apiserver.Proxy{Secrets: c.secrets.proxySecrets, AdminGroups: c.config.Proxy.AdminGroups, ReadGroups: c.config.Proxy.ReadGroups},
		Alerts:           c.alerts,
		WatchAnswers:     c.handlers.WatchAnswers,
		ReadToken:        c.secrets.readToken,
		AdminToken:       c.secrets.adminToken,
		AnonymousReads:   c.config.AnonymousReads,
		Memory:           c.handlers.Memory,
		LacksConnections: limited.IsNearlyFull,
		Registry:         c.registry,
		Logger:           c.member.Logger,
	})
	var connections sync.WaitGroup
	defer connections.Wait()
	server := connlimit.NewHTTPServer(handler)
	server.BaseContext = func(net.Listener) context.Context { return c.handlers.Budget.Attach(ctx) }
	server.ErrorLog = slog.NewLogLogger(c.member.Logger.Handler(), slog.LevelDebug)
	// The listener negotiates HTTP/1.1 only, in which a connection outlives its handler.
	trackState := server.ConnState
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		trackState(connection, state)
		switch state {
		case http.StateNew:
			connections.Add(1)
		case http.StateClosed, http.StateHijacked:
			connections.Done()
		}
	}
	var listener net.Listener = limited
	if !c.config.API.IsLoopback() {
		listener = tls.NewListener(listener, pki.AllowTLS12(c.secrets.serverTLS))
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
