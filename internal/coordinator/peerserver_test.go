package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/peer"
	"github.com/rivermark/sketchmon/internal/errortype"
	"github.com/rivermark/sketchmon/internal/panicguard"
	"github.com/rivermark/sketchmon/internal/parallel"
	"github.com/rivermark/sketchmon/proto/peerpb"
)

func TestOnlyAPeersReadRecoversFromAPanic(t *testing.T) {
	// Every handler panics, since the server has no parts.
	client := peer.NewClient(peer.NewLocalTransport(peerServer{}, newReadInterceptor(panicguard.New("peer", slog.New(slog.DiscardHandler), nil))))
	ctx := context.Background()
	_, err := client.QueryShard(ctx, &peerpb.QueryRequest{})
	// A transport asks the next member only after ErrUnavailable.
	if problem := errortype.ConvertError(err); !errors.Is(problem, errortype.ErrPanicked) || errors.Is(problem, errortype.ErrUnavailable) {
		t.Errorf("a read returned %v, expected only %v", err, errortype.ErrPanicked)
	}
	err = parallel.Catch(func() error { _, err := client.CommitJoin(ctx, &peerpb.JSON{Value: []byte("{}")}); return err })
	if _, isPanic := errors.AsType[*parallel.Panic](err); !isPanic {
		t.Errorf("a change returned %v, expected it to panic", err)
	}
}
