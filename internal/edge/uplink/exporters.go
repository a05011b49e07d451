package uplink

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rivermark/sketchmon/proto/ingestpb"
)

// exporterCall is a call of SyncExporters that needs no repetition while its leadership and its activations last.
type exporterCall struct {
	leadership  *ingestpb.Leadership
	activations *[]*ingestpb.Activation
	encoded     []byte
}

// SyncExporters replaces the shard's copy of the edge's exporters with that of request, or returns that copy if request has
// none. It returns nil and no error without a leader, or if that has answered the same request, even with codes.Unimplemented.
func (u *Uplink) SyncExporters(ctx context.Context, request *ingestpb.SyncExportersRequest) (*ingestpb.SyncExportersResponse, error) {
	encoded := request.GetExporters()
	u.mutex.Lock()
	l, activations := u.leader, u.activations.Load()
	// The leader of another shard announces term 0.
	if l == nil || l.leadership.GetTerm() == 0 ||
		l.leadership == l.exporterCall.leadership && activations == l.exporterCall.activations && bytes.Equal(encoded, l.exporterCall.encoded) {
		u.mutex.Unlock()
		return nil, nil
	}
	connection, call := l.connection, exporterCall{l.leadership, activations, encoded}
	l.exporterCall = exporterCall{} // A call that fails may still replace the copy.
	u.mutex.Unlock()
	response, err := ingestpb.NewIngestClient(connection).SyncExporters(u.addCredential(ctx), request)
	if err != nil && status.Code(err) != codes.Unimplemented {
		return nil, err
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	l.exporterCall = call
	return response, err
}
