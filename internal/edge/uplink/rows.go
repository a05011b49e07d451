package uplink

import (
	"context"
	"errors"

	"github.com/rivermark/sketchmon/internal/edge/spool"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// newLeaderClient returns a client on the leader's connection.
func (u *Uplink) newLeaderClient() (ingestpb.IngestClient, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.leader == nil || u.leader.connection == nil {
		return nil, errors.New("no leader is connected")
	}
	return ingestpb.NewIngestClient(u.leader.connection), nil
}

// SubmitRows sends sample rows to the leader, and waits until they are stored.
func (u *Uplink) SubmitRows(ctx context.Context, request *rowpb.SubmitRequest) (*rowpb.SubmitResponse, error) {
	client, err := u.newLeaderClient()
	if err != nil {
		return nil, err
	}
	return client.SubmitRows(u.addCredential(ctx), request)
}

// FetchRowTable downloads from the leader a table that its plan of sample rows has named.
func (u *Uplink) FetchRowTable(ctx context.Context, request *rowpb.TableRequest) (*rowpb.Table, error) {
	client, err := u.newLeaderClient()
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
