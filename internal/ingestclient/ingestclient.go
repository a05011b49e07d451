// Package ingestclient holds the parts of a client of the Ingest service that edges and relays share.
package ingestclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

const (
	// windowBytes is static, which also turns off gRPC's bandwidth probes and their egress.
	windowBytes = 1 << 20
	// MaxReplyBytes limits a coordinator's message. The largest is the row table of a map with every customer ID.
	MaxReplyBytes = 16 << 20
	// MaxCustomerMapBytes limits a download.
	MaxCustomerMapBytes = customer.MaxEncodedBytes
)

// NewConnection returns a connection to address that uses socket, and never dials another.
func NewConnection(address string, socket net.Conn, tlsConfig *tls.Config) (*grpc.ClientConn, error) {
	var isUsed atomic.Bool
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if isUsed.Swap(true) {
				return nil, net.ErrClosed
			}
			return socket, nil
		}),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(0), // TLS already buffers
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxReplyBytes)),
	)
}

// FetchCustomerMap downloads the encoded customer map with digest. ctx must have the caller's credential.
// base is another encoded map or nil. If the coordinator has that one too, it sends only their difference.
func FetchCustomerMap(ctx context.Context, connection grpc.ClientConnInterface, digest uint64, base []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &ingestpb.FetchCustomerMapRequest{Digest: digest}
	if len(base) > 0 {
		request.BaseDigest = customer.ComputeDigest(base)
	}
	stream, err := ingestpb.NewIngestClient(connection).FetchCustomerMap(ctx, request)
	if err != nil {
		return nil, err
	}
	isPatch := false
	received, err := JoinChunks(func(int) ([]byte, error) {
		response, err := stream.Recv()
		isPatch = isPatch || response.GetIsPatch()
		return response.GetChunk(), err
	})
	if err != nil || !isPatch {
		return received, err
	}
	return customer.ApplyPatch(base, received, MaxCustomerMapBytes)
}

// JoinChunks returns a customer map from readChunk, which gets the length so far and returns io.EOF at the end.
func JoinChunks(readChunk func(offset int) ([]byte, error)) (encoded []byte, _ error) {
	for len(encoded) <= MaxCustomerMapBytes {
		chunk, err := readChunk(len(encoded))
		if errors.Is(err, io.EOF) {
			return encoded, nil
		}
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, chunk...)
	}
	return nil, fmt.Errorf("the customer map exceeds %d bytes", MaxCustomerMapBytes)
}
