package uplink

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// urgentRelayTimeout is how long an edge's last rows wait for a relay. Finding it cut off from the leader would take silenceTimeout.
const urgentRelayTimeout = 2 * time.Second

// newLeaderClient returns a client on the leader's connection. relayedAddress is the leader's, if that connection is through a relay.
func (u *Uplink) newLeaderClient() (_ ingestpb.IngestClient, relayedAddress string, _ error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.leader == nil || u.leader.connection == nil {
		return nil, "", errors.New("no leader is connected")
	}
	if u.leader.relayed != nil {
		relayedAddress = u.leader.address
	}
	return ingestpb.NewIngestClient(u.leader.connection), relayedAddress, nil
}

// SubmitRows sends sample rows to the leader, and waits until they are stored. It sends them directly if they exceed
// a relay's frame, and urgent ones if a relay fails to deliver them.
func (u *Uplink) SubmitRows(ctx context.Context, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	client, relayedAddress, err := u.newLeaderClient()
	if err != nil {
		return nil, err
	}
	ctx = u.addCredential(ctx)
	var response *rowpb.SubmitResponse
	submitDirectly := func(client ingestpb.IngestClient) (err error) {
		response, err = client.SubmitRows(ctx, request)
		return err
	}
	switch {
	case relayedAddress != "" && proto.Size(request) > maxFeedBytes:
		err = u.callDirectly(ctx, relayedAddress, submitDirectly)
	case relayedAddress != "" && request.GetIsUrgent():
		relayContext, cancel := context.WithTimeout(ctx, urgentRelayTimeout)
		defer cancel()
		if response, err = client.SubmitRows(relayContext, request); err != nil && ctx.Err() == nil {
			err = u.callDirectly(ctx, relayedAddress, submitDirectly)
		}
	default:
		response, err = client.SubmitRows(ctx, request)
	}
	return response, err
}

// FetchRowTable downloads from the leader a table that its plan of sample rows has named.
func (u *Uplink) FetchRowTable(ctx context.Context, request *rowpb.TableRequest) (*rowpb.Table, error) {
	client, _, err := u.newLeaderClient()
	if err != nil {
		return nil, err
	}
	return client.FetchRowTable(u.addCredential(ctx), request)
}

// MayLackRows reports whether a restore may have lost what the shard of receipt has answered.
func (u *Uplink) MayLackRows(receipt *rowpb.Receipt) bool {
	activations := u.activations.Load()
	return activations != nil &&
		mayBeLost(spool.Receipt{Shard: receipt.GetShard(), Generation: receipt.GetGeneration(), Epoch: traffic.Epoch(receipt.GetEpoch())}, *activations)
}
