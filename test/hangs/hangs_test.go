// Package hangs makes each dependency of each process hang at its start, in operation and at its stop, in virtual time.
//
// A system call stops that clock, so these have their own tests: an edge's disk (edge.TestEdgeStartsAndStopsWhileItsDiskHangs),
// the directory of backups (backups.TestCallToAHungDirectoryEndsWithItsContext), and the announcer's disk and pipe (package mitigation).
package hangs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

const (
	// A stop, and a query of any coordinator, end within maxWait, which is less than hangDuration.
	maxWait, hangDuration = 30 * time.Second, 50 * time.Second
	recoveryDuration      = 3 * traffic.EpochDuration
)

// fleet has one edge, on the last shard.
type fleet struct {
	*testcluster.Cluster
	host  *testcluster.Host
	relay *testcluster.Relay
	// node is the first member of the last shard.
	node *testcluster.Node
}

type process interface {
	Start()
	Stop()
}

// hangUntilEnd calls setHung with true now, and with false after hangDuration.
func hangUntilEnd(setHung func(bool)) {
	setHung(true)
	time.AfterFunc(hangDuration, func() { setHung(false) })
}

func (f *fleet) hangPeers(peers []*testcluster.Node) {
	hangUntilEnd(func(isHung bool) {
		for _, peer := range peers {
			f.node.SetRouteBlocked(peer, isHung)
			peer.SetRouteBlocked(f.node, isHung)
		}
	})
}

// logPipe blocks each write until resumeTime, which is in Unix nanoseconds.
type logPipe struct{ resumeTime atomic.Int64 }

func (p *logPipe) Write(line []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, p.resumeTime.Load())))
	return len(line), nil
}

// unlockedHandler writes as slog.Default does in the command, without the mutex, which would stop the virtual clock.
type unlockedHandler struct{ output *wait.LogWriter }

func (unlockedHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h unlockedHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h unlockedHandler) WithGroup(string) slog.Handler          { return h }
func (h unlockedHandler) Handle(_ context.Context, record slog.Record) error {
	_, err := h.output.Write([]byte(record.Message))
	return err
}

func TestEachProcessOutlastsEachDependencyThatHangs(t *testing.T) {
	selectNode := func(f *fleet) process { return f.node }
	selectHost := func(f *fleet) process { return f.host }
	var pipe logPipe
	hangLog := func(*fleet) { pipe.resumeTime.Store(time.Now().Add(hangDuration).UnixNano()) }
	for name, test := range map[string]struct {
		options       testcluster.Options
		hasRelay      bool
		selectProcess func(*fleet) process
		hang          func(*fleet)
	}{
		"disk of a sole coordinator": {selectProcess: selectNode, hang: func(f *fleet) { f.node.StallSyncs(hangDuration) }},
		"disk of a member":           {options: testcluster.Options{MemberCount: 3}, selectProcess: selectNode, hang: func(f *fleet) { f.node.StallSyncs(hangDuration) }},
		"peers of a member":          {options: testcluster.Options{MemberCount: 3}, selectProcess: selectNode, hang: func(f *fleet) { f.hangPeers(f.Shards[0][1:]) }},
		"first shard of a member":    {options: testcluster.Options{ShardCount: 2}, selectProcess: selectNode, hang: func(f *fleet) { f.hangPeers(f.Shards[0]) }},
		"edge of a coordinator":      {selectProcess: selectNode, hang: func(f *fleet) { hangUntilEnd(f.host.SetCutOff) }},
		"relay of a coordinator":     {hasRelay: true, selectProcess: selectNode, hang: func(f *fleet) { hangUntilEnd(f.relay.SetPaused) }},
		"log of a coordinator":       {selectProcess: selectNode, hang: hangLog},
		"coordinator of an edge":     {selectProcess: selectHost, hang: func(f *fleet) { hangUntilEnd(f.host.SetCutOff) }},
		"relay of an edge":           {hasRelay: true, selectProcess: selectHost, hang: func(f *fleet) { hangUntilEnd(f.relay.SetPaused) }},
		"log of an edge":             {selectProcess: selectHost, hang: hangLog},
		"coordinator of a relay":     {hasRelay: true, selectProcess: func(f *fleet) process { return f.relay }, hang: func(f *fleet) { hangUntilEnd(f.relay.SetCutOff) }},
		"log of a relay":             {hasRelay: true, selectProcess: func(f *fleet) process { return f.relay }, hang: hangLog},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Run(t, func(t *testing.T) {
				f := startFleet(t, test.options, test.hasRelay, slog.New(unlockedHandler{wait.NewLogWriter(&pipe)}))
				subject := test.selectProcess(f)
				for _, phase := range []struct {
					name                 string
					isStarted, isStopped bool
				}{{"start", true, false}, {"operation", false, false}, {"stop", false, true}, {"stop during the start", true, true}} {
					if phase.isStarted {
						subject.Stop()
					}
					start := time.Now()
					if test.hang(f); phase.isStarted {
						subject.Start()
					}
					if time.Sleep(traffic.EpochDuration + time.Second); phase.isStopped {
						requireEndWithin(t, phase.name+": the stop", subject.Stop)
					} else {
						requireEndWithin(t, phase.name+": a query", func() { _, _ = f.node.Client.Query(t.Context(), query.Request{Dimension: traffic.DstPort}) })
					}
					if time.Sleep(time.Until(start.Add(hangDuration + time.Second))); phase.isStopped {
						subject.Start()
					}
					time.Sleep(recoveryDuration)
					epochs := []traffic.Epoch{traffic.EpochAt(time.Now()) - 2}
					if !phase.isStopped || subject != f.host {
						epochs = append(epochs, traffic.EpochAt(start)+2)
					}
					if err := f.checkEpochs(t.Context(), epochs); err != nil {
						t.Errorf("%s: %v", phase.name, err)
					}
				}
			})
		})
	}
}

func startFleet(t *testing.T, options testcluster.Options, hasRelay bool, logger *slog.Logger) *fleet {
	f := &fleet{Cluster: testcluster.Start(t, options)}
	f.Logger = logger
	shard := len(f.Shards) - 1
	f.node, f.host = f.Shards[shard][0], f.NewHost("edge")
	f.node.StopTimeout = coordinator.ProcessStopTimeout
	testkit.RequireNoError(t, f.host.Enroll(api.NewEdge{Region: "fra", Shard: &shard}))
	if hasRelay {
		var err error
		f.relay, err = f.AddRelay("relay", "fra")
		testkit.RequireNoError(t, err)
		f.relay.Start()
	}
	f.host.Start()
	time.Sleep(recoveryDuration)
	return f
}

func requireEndWithin(t *testing.T, description string, call func()) {
	start := time.Now()
	if call(); time.Since(start) > maxWait {
		t.Errorf("%s took %v, expected at most %v", description, time.Since(start), maxWait)
	}
}

// checkEpochs fails unless the process under test answers for each epoch with the edge's exact total.
func (f *fleet) checkEpochs(ctx context.Context, epochs []traffic.Epoch) (err error) {
	for _, epoch := range epochs {
		var expected float64
		for _, flow := range f.host.ListFlows(epoch, traffic.Ingress) {
			expected += float64(flow.Packets)
		}
		answer, queryErr := f.node.Client.Query(ctx, query.Request{Epoch: &epoch, Dimension: traffic.DstPort})
		if queryErr == nil && (answer.Partial || answer.Total != expected) {
			queryErr = fmt.Errorf("epoch %d has %g packets and the coverage %+v, expected all %g", epoch, answer.Total, answer.Coverage, expected)
		}
		err = errors.Join(err, queryErr)
	}
	return err
}
