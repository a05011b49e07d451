package uplink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// windowBytes is static, which also turns off gRPC's bandwidth probes and their egress.
	windowBytes         = 1 << 20
	maxCustomerMapBytes = 512 << 20
)

// DialFunc opens a connection to a coordinator's ingest address.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// newConnection returns a connection that uses socket, and never dials another.
func (u *Uplink) newConnection(address string, socket net.Conn) (*grpc.ClientConn, error) {
	var isUsed atomic.Bool
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(u.tlsConfig)),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if isUsed.Swap(true) {
				return nil, net.ErrClosed
			}
			return countingConn{socket, u.config.Metrics.sentBytes}, nil
		}),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(0), // TLS already buffers
		grpc.WithDisableRetry(),
	)
}

type countingConn struct {
	net.Conn
	sentBytes prometheus.Counter
}

func (c countingConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.sentBytes.Add(float64(size))
	return size, err
}

func (u *Uplink) addCredential(ctx context.Context) context.Context {
	own := u.credential.Load()
	return metadata.AppendToOutgoingContext(ctx,
		credential.EdgeIDMetadataKey, strconv.FormatUint(uint64(own.EdgeID), 10),
		credential.PullsMetadataKey, credential.StandingPullsValue,
		credential.TokenMetadataKey, own.Token)
}

// reloadToken adopts a rotated token from the credential file.
func (u *Uplink) reloadToken() error {
	previous := u.credential.Load()
	rotated := *previous
	var err error
	if rotated.Token, err = previous.ReloadToken(); err == nil {
		u.credential.CompareAndSwap(previous, &rotated)
	}
	return err
}

// FetchCustomerMap downloads the encoded customer map with digest from the leader.
func (u *Uplink) FetchCustomerMap(ctx context.Context, digest uint64) ([]byte, error) {
	u.mutex.Lock()
	var connection *grpc.ClientConn
	if u.leader != nil {
		connection = u.leader.connection
	}
	u.mutex.Unlock()
	if connection == nil {
		return nil, errors.New("no leader is connected")
	}
	ctx, cancel := context.WithCancel(u.addCredential(ctx))
	defer cancel()
	stream, err := ingestpb.NewIngestClient(connection).FetchCustomerMap(ctx, &ingestpb.FetchCustomerMapRequest{Digest: digest})
	if err != nil {
		return nil, err
	}
	var encoded []byte
	for len(encoded) <= maxCustomerMapBytes {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return encoded, nil
		}
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, response.GetChunk()...)
	}
	return nil, fmt.Errorf("the customer map exceeds %d bytes", maxCustomerMapBytes)
}
