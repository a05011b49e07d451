package uplink

import (
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/standing"
	"github.com/rivermark/sketchmon/internal/stats/summary"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/ingestpb"
	"github.com/rivermark/sketchmon/proto/querypb"
	"github.com/rivermark/sketchmon/proto/rowpb"
)

// Whatever waits for the stream, all of it is sent, in messages that a coordinator accepts. Package ingest has the table of the other messages.
func TestLargestReportsAndRepliesAreSentWithinTheLimit(t *testing.T) {
	// A table of a detector has 8,192 counts and as many candidates, and a key has three addresses at most.
	count := &querypb.StandingCount{RuleIndex: 63, Key: make([]byte, 17*traffic.MaxFieldCount), Bounds: &querypb.StandingBounds{CutOff: math.MaxUint64, LossDispersion: math.MaxUint64}}
	table := &querypb.StandingReport{Counts: slices.Repeat([]*querypb.StandingCount{count}, 2*8192)}
	rise := &querypb.StandingReport{Counts: slices.Repeat([]*querypb.StandingCount{count}, 10)}
	draw, counts := &querypb.PullReply{DrawReply: make([]byte, 2e6)}, &querypb.PullReply{Summary: make([]byte, pull.MaxReplyBytes)}
	for name, test := range map[string]struct {
		reports []*querypb.StandingReport
		replies []*querypb.PullReply
	}{
		"a table":            {reports: []*querypb.StandingReport{table}},
		"rises and a draw":   {slices.Repeat([]*querypb.StandingReport{rise}, 2000), []*querypb.PullReply{draw}},
		"a table and pulls":  {[]*querypb.StandingReport{table}, slices.Repeat([]*querypb.PullReply{counts}, 8)},
		"a batch with draws": {replies: []*querypb.PullReply{counts, draw, draw}},
	} {
		l := &link{wakeup: make(chan struct{}, 1)}
		if test.replies != nil {
			l.unsentReplies = [][]*querypb.PullReply{test.replies}
		}
		u := &Uplink{leader: l, reports: standing.Log{MaxBytes: maxRetainedReportBytes}}
		for _, report := range test.reports {
			u.QueueReport(report)
		}
		unsentCount := len(test.reports) + len(test.replies)
		for range 10 {
			message := &ingestpb.EdgeMessage{}
			u.attachReports(message, false, time.Now())
			if l.attachReplies(message); message.GetPullReply() != nil {
				unsentCount--
			}
			unsentCount -= len(message.GetStandingReports()) + len(message.GetPullReplies())
			if byteCount := proto.Size(message); byteCount > summary.MaxBytes {
				t.Errorf("%s: a message has %d bytes, and the limit is %d", name, byteCount, summary.MaxBytes)
			}
		}
		if unsentCount != 0 {
			t.Errorf("%s: %d reports or replies are unsent", name, unsentCount)
		}
	}
}

// failingConnection returns err from each unary call.
type failingConnection struct {
	grpc.ClientConnInterface
	err error
}

func (c failingConnection) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return c.err
}

func TestRowsBeyondARelaysFrameAreSentDirectly(t *testing.T) {
	errRelayed, errDirect := errors.New("relayed"), errors.New("direct")
	u := &Uplink{leader: &link{streamState: streamState{relayed: &relayStream{}, connection: failingConnection{err: errRelayed}}, address: "coordinator"}}
	u.credential.Store(&credential.Credential{})
	u.config.Dial = func(context.Context, string) (net.Conn, error) { return nil, errDirect }
	for byteCount, expected := range map[int]error{relaylink.MaxFrameBytes / 2: errRelayed, relaylink.MaxFrameBytes: errDirect} {
		request := &rowpb.SubmitRequest{Blocks: []*rowpb.Block{{Rows: make([]byte, byteCount)}}}
		if _, actual := u.SubmitRows(t.Context(), request); !errors.Is(actual, expected) {
			t.Errorf("%d bytes of rows are %v, expected %v", byteCount, actual, expected)
		}
	}
}
