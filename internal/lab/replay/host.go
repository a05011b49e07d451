package replay

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// MaxEdgeCount limits the edges of one process. Each has a connection to every coordinator of its shard, and no file.
const MaxEdgeCount = 6000

// maxConnectTime limits the time over which the first handshakes are spread.
const maxConnectTime = time.Minute

// host is what the edges of one process share.
type host struct {
	set        *Set
	firstEpoch traffic.Epoch
	fail       context.CancelCauseFunc
	streamLog  rate.Sometimes
}

// Run sends a summary of each edge in credentials, which is by edge index, for every epoch from firstEpoch on. It returns
// nil when ctx ends, or an error when a coordinator refuses a summary as invalid or conflicting.
func (s *Set) Run(ctx context.Context, credentials map[int]credential.Credential, firstEpoch traffic.Epoch) error {
	var links sync.WaitGroup
	defer links.Wait()
	runContext, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	h := &host{set: s, firstEpoch: firstEpoch, fail: fail, streamLog: rate.Sometimes{Interval: time.Second}}
	var edges []*edge
	for index, own := range credentials {
		edges = append(edges, &edge{preparedEdge: s.edges[index], host: h, credential: own})
	}
	if len(edges) == 0 {
		return nil
	}
	tlsConfig, err := pki.NewClientConfig([]byte(edges[0].credential.Authority))
	if err != nil {
		return err
	}
	tlsConfig.NextProtos = []string{http2.NextProtoTLS}
	connectTime := min(max(time.Until(firstEpoch.Start()), time.Millisecond), maxConnectTime)
	for _, e := range edges {
		for _, address := range e.credential.Coordinators {
			links.Go(func() {
				wait.Sleep(runContext, rand.N(connectTime))
				e.runLink(runContext, address, tlsConfig)
			})
		}
	}
	slices.SortFunc(edges, func(a, b *edge) int { return cmp.Compare(a.sealDuration, b.sealDuration) })
	for epoch := firstEpoch; runContext.Err() == nil; epoch++ {
		runEpoch(runContext, edges, epoch)
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(runContext)
}

// runEpoch seals epoch on each edge when a real one would have, and then probes as it would. edges ascend by sealDuration.
func runEpoch(ctx context.Context, edges []*edge, epoch traffic.Epoch) {
	sleepUntil := func(offset time.Duration) bool {
		remaining := time.Until(epoch.End().Add(offset))
		return remaining <= 0 || wait.Sleep(ctx, remaining)
	}
	for _, e := range edges {
		if !sleepUntil(e.sealDuration) {
			return
		}
		e.seal(epoch)
	}
	// After a pause of the process, only the last epoch probes.
	for _, offset := range [...]time.Duration{overdueDelay, traffic.EpochDuration / 2} {
		if epoch < traffic.EpochAt(time.Now())-1 || !sleepUntil(offset) {
			return
		}
		for index, e := range edges {
			if offset == overdueDelay || (index+int(epoch))%probeEpochCount == 0 {
				e.probeLinks(epoch, offset != overdueDelay)
			}
		}
	}
}
