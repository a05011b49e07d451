package replay

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"github.com/rivermark/sketchmon/internal/relaylink"
	"github.com/rivermark/sketchmon/internal/setup/credential"
	"github.com/rivermark/sketchmon/internal/setup/pki"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/internal/wait"
)

// MaxEdgeCount limits the edges of one process that have no relay. Each has a connection to every coordinator of its shard, and no file.
const MaxEdgeCount = 6000

// maxConnectTime limits the time over which the first handshakes are spread.
const maxConnectTime = time.Minute

// host is what the edges of one process share.
type host struct {
	set        *Set
	firstEpoch traffic.Epoch
	fail       context.CancelCauseFunc
	codec      *relaylink.Codec
	streamLog  rate.Sometimes
}

func (h *host) findCycleIndex(epoch traffic.Epoch) int {
	return h.set.cycle.FindIndex(int(epoch - h.firstEpoch))
}

// Run sends a summary of each edge in credentials, which is by edge index, for every epoch from firstEpoch on. Those of sites
// go through its relay. It returns nil when ctx ends, or an error when a coordinator refuses a summary as invalid or conflicting.
func (s *Set) Run(ctx context.Context, credentials map[int]credential.Credential, sites []Site, firstEpoch traffic.Epoch) error {
	var links sync.WaitGroup
	defer links.Wait()
	runContext, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	h := &host{set: s, firstEpoch: firstEpoch, fail: fail, codec: relaylink.NewCodec(runtime.GOMAXPROCS(0)), streamLog: rate.Sometimes{Interval: time.Second}}
	directEdges := map[int]*edge{}
	for index, own := range credentials {
		directEdges[index] = &edge{preparedEdge: s.edges[index], index: index, host: h, credential: own}
	}
	edges := slices.Collect(maps.Values(directEdges))
	if len(edges) == 0 {
		return nil
	}
	tlsConfig, err := pki.NewClientConfig([]byte(edges[0].credential.Authority))
	if err != nil {
		return err
	}
	tlsConfig.NextProtos = []string{http2.NextProtoTLS}
	connectTime := min(max(time.Until(firstEpoch.Start()), time.Millisecond), maxConnectTime)
	startLinks := func(addresses []string, runLink func(address string)) {
		for _, address := range addresses {
			links.Go(func() {
				wait.Sleep(runContext, rand.N(connectTime))
				runLink(address)
			})
		}
	}
	for _, site := range sites {
		var members []*edge
		for _, index := range site.EdgeIndexes {
			members = append(members, directEdges[index])
			delete(directEdges, index)
		}
		delayUntilBundled(members)
		for rank, own := range site.Relays {
			carried := members
			if rank > 0 {
				carried = nil
			}
			startLinks(members[0].credential.Coordinators, func(address string) { h.runRelay(runContext, own, address, tlsConfig, carried) })
		}
	}
	for _, e := range directEdges {
		startLinks(e.credential.Coordinators, func(address string) { e.runLink(runContext, address, tlsConfig) })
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

// delayUntilBundled makes the edges of a site seal when its relay would have: after the last of them, and the seal of their bundle.
func delayUntilBundled(members []*edge) {
	var lastDuration time.Duration
	for _, e := range members {
		lastDuration = max(lastDuration, e.sealDuration)
	}
	for _, e := range members {
		if !slices.Contains(e.bundles, nil) {
			e.sealDuration = lastDuration + slices.MinFunc(e.bundles, func(a, b *preparedBundle) int { return cmp.Compare(a.sealDuration, b.sealDuration) }).sealDuration
		}
	}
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
