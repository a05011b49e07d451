package model

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// rosterSteps each need a healthy cluster, and a sequence of changes that random steps seldom make.
var rosterSteps = []func(*world){
	(*world).joinUnderTakenName,
	(*world).reenrollDuringPartition,
	(*world).updateAfterTwoMoves,
	(*world).joinNewRegionWithoutFirstShard,
	(*world).restartRemovedHost,
	(*world).leaveWithStoppedEdge,
}

func TestRosterMatchesModel(t *testing.T) {
	runSeeds(t, []layout{twoShards}, func(w *world) {
		w.checkState = w.checkReads
		w.setUp()
		// Each takes about as long as five random steps.
		for _, index := range w.random.Perm(len(rosterSteps))[:min(len(rosterSteps), *stepCount/5)] {
			w.waitBriefly()
			rosterSteps[index](w)
			w.checkState()
			time.Sleep(leaveTime)
			w.checkState()
		}
		w.healAll()
		w.setCustomersDuringPartition()
	})
}

// startJoiningHost starts the edge of h, and waits until it has reported some epochs if it can join.
func (w *world) startJoiningHost(h *host) {
	h.startEdge()
	w.recordStep("join %s with the token %s", h.Name, h.tokenName)
	time.Sleep(recoveryTime + traffic.EpochDuration)
	w.checkState()
}

// joinUnderTakenName replaces a host by one of the same name, which is refused until the first has left.
func (w *world) joinUnderTakenName() {
	region := pick(w.random, regions...)
	replaced := w.addJoiningHost(region)
	w.startJoiningHost(replaced)
	h := w.addJoiningHost(region)
	h.Name, h.Config.Join.Name, h.wasRefused = replaced.Name, replaced.Name, true
	w.startJoiningHost(h)
	w.shutDown(replaced)
	h.connectedAt = replaced.lastEpoch.End()
}

// reenrollDuringPartition gives a name of the second shard to another machine. The edge of the old one still runs.
func (w *world) reenrollDuringPartition() {
	region := pick(w.random, filter(regions, func(region string) bool { return w.findRegionShard(region, never) == 1 })...)
	replaced := w.addHost(region, traffic.EpochAt(time.Now())+1)
	w.enrollNewHost(replaced)
	time.Sleep(recoveryTime)
	w.setIsolated(1, true)
	w.remove(replaced)
	h := w.addHost(region, traffic.EpochAt(time.Now())+1)
	h.Name, h.earliestEpoch = replaced.Name, replaced.lastEpoch+1
	w.enrollNewHost(h)
	time.Sleep(pick[time.Duration](w.random, 3, 5, 15) * traffic.EpochDuration)
	w.checkState()
	w.setIsolated(1, false)
}

// updateAfterTwoMoves moves a region there and back within one epoch, and then moves a host into it or out of it.
func (w *world) updateAfterTwoMoves() {
	moved := pick(w.random, regions...)
	shard := w.findRegionShard(moved, never)
	pair := filter(regions, func(region string) bool { return w.findRegionShard(region, never) == shard })
	w.random.Shuffle(len(pair), func(a, b int) { pair[a], pair[b] = pair[b], pair[a] })
	h := w.addHost(pair[0], traffic.EpochAt(time.Now())+1)
	w.enrollNewHost(h)
	time.Sleep(time.Until((h.firstEpoch + 3).Start().Add(time.Second)))
	w.moveRegionsTo([]string{moved}, 1-shard)
	w.moveRegionsTo([]string{moved}, shard)
	w.assignHost(h, func(next *assignment, update *api.EdgeUpdate) { next.region, update.Region = pair[1], pair[1] })
}

// joinNewRegionWithoutFirstShard creates a token for a region that goes to the second shard. A host then runs and
// shuts down while only that shard is up.
func (w *world) joinNewRegionWithoutFirstShard() {
	for w.countEdges(0) <= w.countEdges(1) {
		w.enrollInRegion(regions[slices.IndexFunc(regions, func(region string) bool { return w.findRegionShard(region, never) == 0 })])
	}
	region := fmt.Sprint("region-", len(w.hosts))
	w.initialShards[region] = 1
	w.createToken(region, region, 24*time.Hour)
	w.startJoiningHost(w.addJoiningHost(region))
	w.stopNodes(0, false)
	h := w.addJoiningHost(region)
	w.startJoiningHost(h)
	w.shutDown(h)
	h.WaitForExit()
	w.startShards()
}

func (w *world) countEdges(shard int) (edgeCount int) {
	for _, region := range must(w.Admin().ListRegions(w.t.Context())) {
		if region.Shard == shard {
			edgeCount += region.EdgeCount
		}
	}
	return edgeCount
}

// restartRemovedHost removes a joined host that has crashed, and then starts it with its data directory.
func (w *world) restartRemovedHost() {
	region := pick(w.random, regions...)
	crashed := w.addJoiningHost(region)
	w.startJoiningHost(crashed)
	w.remove(crashed)
	time.Sleep(recoveryTime)
	h := w.addJoiningHost(region)
	h.Name, h.Config.Join.Name, h.Config.DataDirectory = crashed.Name, crashed.Name, crashed.Config.DataDirectory
	h.id = crashed.id // The input would read the credential while the edge replaces it.
	h.startEdge()
	w.recordStep("start the removed %s again", h.Name)
	time.Sleep(time.Second)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.id = h.ReadID()
}

// leaveWithStoppedEdge stops the edge of a busy host, which then is missing for some epochs and shuts down.
func (w *world) leaveWithStoppedEdge() {
	h := w.addJoiningHost(pick(w.random, regions...))
	h.scale = 40
	w.startJoiningHost(h)
	// Late in an epoch, the last one that is due is recent enough to predict the gap.
	time.Sleep(time.Until((traffic.EpochAt(time.Now()) + 6).Start().Add(7 * time.Second)))
	w.updateModel()
	h.stopEdge()
	w.recordStep("stop the edge of %s", h.Name)
	for range 3 {
		time.Sleep(traffic.EpochDuration)
		w.checkState()
	}
	w.shutDown(h)
}

// setCustomersDuringPartition ends a run. The second shard merges an epoch under the old map, and cannot record it
// before it copies the new one, since an edge is cut off. Random reads seldom ask for that epoch by customer.
func (w *world) setCustomersDuringPartition() {
	region := pick(w.random, filter(regions, func(region string) bool { return w.findRegionShard(region, never) == 1 })...)
	w.enrollInRegion(region)
	w.enrollInRegion(region)
	time.Sleep(recoveryTime)
	w.setIsolated(1, true)
	w.setCustomers()
	epoch := w.customerMaps[len(w.customerMaps)-1].firstEpoch
	listReads := func() (reads []*read) {
		for _, kind := range readKinds[:2] {
			r := &read{kind: kind, first: epoch, last: epoch, keys: keysByDimension[traffic.Customer], parameters: url.Values{}}
			r.selection = selection{region: region, dimension: traffic.Customer, measure: traffic.Packets, lifetime: retention}
			if kind.prepare(r, w.readRandom) {
				reads = append(reads, r)
			}
		}
		return reads
	}
	time.Sleep(time.Until(epoch.Start().Add(time.Second)))
	w.setEdgeNetwork(w.hosts[len(w.hosts)-1], true)
	time.Sleep(time.Until(epoch.End().Add(500 * time.Millisecond)))
	w.checkListedReads(listReads)
	w.setIsolated(1, false)
	for _, delay := range []time.Duration{0, time.Second, recoveryTime} {
		time.Sleep(delay)
		w.checkListedReads(listReads)
	}
}
