package uplink

import (
	"context"
	"errors"
	"net"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/rivermark/sketchmon/internal/ingestclient"
	"github.com/rivermark/sketchmon/internal/network"
	"github.com/rivermark/sketchmon/internal/setup/credential"
)

// DialFunc opens a connection to a coordinator's ingest address, or to a relay.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// newConnection returns a connection that uses socket, and never dials another.
func (u *Uplink) newConnection(address string, socket net.Conn) (*grpc.ClientConn, error) {
	return ingestclient.NewConnection(address, network.CountingConn{Conn: socket, SentBytes: u.config.Metrics.sentBytes}, u.tlsConfig)
}

func (u *Uplink) addCredential(ctx context.Context) context.Context {
	if readCount := u.config.ReadShardCount; readCount != nil && readCount() > 1 {
		ctx = metadata.AppendToOutgoingContext(ctx, credential.ShardCountMetadataKey, strconv.FormatUint(uint64(readCount()), 10))
	}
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

// FetchCustomerMap downloads the encoded customer map with digest from the leader, or from the relay that leads to it.
// base is as in ingestclient.FetchCustomerMap. A relay sends the whole map.
func (u *Uplink) FetchCustomerMap(ctx context.Context, digest uint64, base []byte) ([]byte, error) {
	u.mutex.Lock()
	var state streamState
	if u.leader != nil {
		state = u.leader.streamState
	}
	u.mutex.Unlock()
	switch {
	case state.connection == nil:
		return nil, errors.New("no leader is connected")
	case state.relayed != nil:
		return state.relayed.fetchCustomerMap(ctx, digest)
	}
	return ingestclient.FetchCustomerMap(u.addCredential(ctx), state.connection, digest, base)
}
