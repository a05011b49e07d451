package uplink

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// DeclareLabels replaces the labels that the edge's configuration has in the catalog. Without a leader it sends nothing.
func (u *Uplink) DeclareLabels(ctx context.Context, labels traffic.Labels) (isSent bool, _ error) {
	client := u.findLeaderClient()
	if client == nil {
		return false, nil
	}
	_, err := client.DeclareLabels(u.addCredential(ctx), &ingestpb.DeclareLabelsRequest{Labels: labels})
	return true, err
}

// findLeaderClient returns nil without a leader.
func (u *Uplink) findLeaderClient() ingestpb.IngestClient {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.leader == nil {
		return nil
	}
	return ingestpb.NewIngestClient(u.leader.connection)
}
