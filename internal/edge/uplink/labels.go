package uplink

import (
	"context"

	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// DeclareLabels replaces the labels that the edge's configuration has in the catalog. Without a leader it sends nothing.
func (u *Uplink) DeclareLabels(ctx context.Context, labels traffic.Labels) (isSent bool, _ error) {
	u.mutex.Lock()
	l := u.leader
	if l == nil {
		u.mutex.Unlock()
		return false, nil
	}
	connection := l.connection
	u.mutex.Unlock()
	_, err := ingestpb.NewIngestClient(connection).DeclareLabels(u.addCredential(ctx), &ingestpb.DeclareLabelsRequest{Labels: labels})
	return true, err
}
