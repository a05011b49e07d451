package model

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/stats/query"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// A fault of a relay excuses no gap in what edges push: they change the relay, or dial the coordinators.

// relayedRegions are on different shards in most layouts. Each has two relays, and at first siteHostCount hosts.
var relayedRegions = []string{"ams", "sin"}

const siteHostCount = 4

var relaySteps = map[string]step{
	"failRelay":           {8, (*world).failRelay},
	"failRelayAtBoundary": {8, (*world).failRelayAtBoundary},
	"splitSite":           {6, (*world).splitSite},
	"healRelays":          {10, (*world).healRelays},
	"cloneHost":           {4, (*world).cloneHost},
}

// siteRelay is a relay, with its faults.
type siteRelay struct {
	*testcluster.Relay
	name, region       string
	isPaused, isCutOff bool
	// blockedHosts cannot reach the relay.
	blockedHosts []*host
}

func (r *siteRelay) isHealthy() bool {
	return r.IsRunning() && !r.isPaused && !r.isCutOff && r.blockedHosts == nil
}

func TestRelayedReadsMatchModel(t *testing.T) {
	runSeeds(t, layouts, func(w *world) {
		w.checkState = w.checkReads
		w.setUp()
		w.addRelays()
		w.runSteps()
		w.healRelays()
		w.healAll()
	})
}

func TestEdgeThatARuleNamesLeavesItsBundle(t *testing.T) {
	testcluster.Run(t, func(t *testing.T) {
		w := newWorld(t, 1, twoShards)
		w.checkState = func() {}
		w.setUp()
		w.addRelays()
		// The rules reach this region's shard through the catalog.
		var rules []alert.Rule
		for _, h := range filter(w.hosts, func(h *host) bool { return h.wasInRegion("sin") }) {
			rules = append(rules, alert.Rule{Name: fmt.Sprint("Edge", h.Index), Dimension: traffic.DstPort, Edge: h.Name, Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: 1e9}})
		}
		usualCount := w.countMembers()
		for _, isNamed := range []bool{true, false} {
			must(w.Admin().SetAlerts(t.Context(), alert.Config{Rules: rules}))
			time.Sleep(2 * recoveryTime)
			if actual := w.countMembers(); isNamed && (actual > siteHostCount || actual == 0) || !isNamed && actual != usualCount {
				t.Errorf("bundles have %d members with %d rules, and usually %d", actual, len(rules), usualCount)
			}
			rules = nil
		}
	})
}

func (w *world) addRelays() {
	w.steps, w.hasRelays = maps.Clone(steps), true
	maps.Copy(w.steps, relaySteps)
	for _, region := range relayedRegions {
		for index := range 2 {
			name := fmt.Sprint(region, "-relay-", index)
			added, err := w.AddRelay(name, region)
			w.requireNoError(err)
			added.Start()
			w.relays = append(w.relays, &siteRelay{Relay: added, name: name, region: region})
		}
		for range siteHostCount - 1 {
			w.enrollInRegion(region)
		}
	}
	time.Sleep(2 * recoveryTime)
	// Hosts of different directions are in different bundles, so one of each site can be alone.
	if actual, expected := w.countMembers(), len(relayedRegions)*(siteHostCount-1); actual < expected {
		w.requireNoError(fmt.Errorf("bundles have %d summaries of an epoch, expected at least %d", actual, expected))
	}
	w.checkState()
}

// countMembers waits for one epoch, and returns the members of its bundles.
func (w *world) countMembers() int {
	sumMetric := func() (sum float64) {
		for _, n := range w.ListNodes() {
			sum += n.ReadMetric("sketchmon_ingest_bundled_summaries_total")
		}
		return sum
	}
	before := sumMetric()
	time.Sleep(traffic.EpochDuration)
	return int(sumMetric() - before)
}

// updateRelayRoutes applies the faults of all relays and hosts to the routes between them.
func (w *world) updateRelayRoutes() {
	for _, r := range w.relays {
		r.SetCutOff(r.isCutOff || r.isPaused)
		for _, h := range w.hosts {
			h.SetRelayBlocked(r.Relay, h.IsCutOff() || r.isPaused || slices.Contains(r.blockedHosts, h))
		}
	}
}

// recordRelayChange excuses the pulls of the hosts that may have to change their route.
func (w *world) recordRelayChange(r *siteRelay, change string) {
	w.updateRelayRoutes()
	for _, h := range w.hosts {
		if h.wasInRegion(r.region) {
			h.reroutedAt = time.Now()
		}
	}
	w.recordStep("relay %s: %s", r.name, change)
}

// pickRelay returns the first relay of a region more often, since edges prefer it.
func (w *world) pickRelay() *siteRelay {
	return w.relays[2*w.random.IntN(len(relayedRegions))+pick(w.random, 0, 0, 1)]
}

func (w *world) failRelay() bool {
	r, fault := w.pickRelay(), pick(w.random, "stop", "restart", "pause", "cut off")
	switch fault {
	case "stop":
		r.Stop()
	case "restart":
		r.Stop()
		r.Start()
	case "pause":
		r.isPaused = true
	default:
		r.isCutOff = true
	}
	w.recordRelayChange(r, fault)
	return true
}

// failRelayAtBoundary loses feeds, a bundle or its acknowledgement. The edges then retry on another route.
func (w *world) failRelayAtBoundary() bool {
	time.Sleep(time.Until(traffic.EpochAt(time.Now()).End().Add(time.Duration(w.random.IntN(160)) * time.Millisecond)))
	return w.failRelay()
}

// splitSite makes the two relays of a region send bundles with different members.
func (w *world) splitSite() bool {
	r := w.relays[2*w.random.IntN(len(relayedRegions))]
	r.blockedHosts = filter(w.hosts, func(h *host) bool { return h.findAssignment(never).region == r.region && w.random.IntN(2) == 0 })
	w.recordRelayChange(r, fmt.Sprintf("unreachable for %d hosts", len(r.blockedHosts)))
	return true
}

func (w *world) healRelays() (hasHealed bool) {
	for _, r := range w.relays {
		if r.isHealthy() {
			continue
		}
		if r.isPaused, r.isCutOff, r.blockedHosts, hasHealed = false, false, nil, true; !r.IsRunning() {
			r.Start()
		}
		w.recordRelayChange(r, "heal")
	}
	return hasHealed
}

// cloneHost runs a second edge with the credential and the traffic of a host. An answer may count either one, and never both.
func (w *world) cloneHost() bool {
	w.updateModel()
	h := w.pickHost(func(h *host) bool {
		return h.Config.Join == nil && !h.isRotated && !h.connectedAt.IsZero() && time.Since(h.connectedAt) >= recoveryTime && slices.Contains(relayedRegions, h.findAssignment(never).region)
	})
	if h == nil || !w.isHealthy {
		return false
	}
	clone, first := h.NewClone(), traffic.EpochAt(time.Now())
	w.recordStep("start a clone of %s", h.Name)
	clone.Start()
	time.Sleep(pick(w.random, 25*time.Second, 45*time.Second))
	clone.Stop()
	h.clonedEpochs, h.reroutedAt = append(h.clonedEpochs, epochRange{first, traffic.EpochAt(time.Now())}), time.Now()
	w.recordStep("stop the clone")
	return true
}

// boundClonedTraffic returns the most that the refused summaries of draws may add to an upper bound.
func (m *model) boundClonedTraffic(s selection, draws []draw) (bound float64) {
	packetSize := 1.0
	if s.measure == traffic.Bytes {
		packetSize, s.measure = math.MaxUint16, traffic.Packets // A lost packet may have any length.
	}
	for _, d := range draws {
		bound += packetSize * m.sumKey(s, filter(d.candidates, func(e edgeEpoch) bool { return containsEpoch(e.host.clonedEpochs, e.epoch) }), "")
	}
	return bound
}

// isCausedByClone reports whether gap, of an answer from first to last, names the conflict of a host with its clone.
func (m *model) isCausedByClone(gap query.Gap, first, last traffic.Epoch) bool {
	// History marks a whole period of which an answer has any part.
	first, last = first-first%minuteEpochCount, last+minuteEpochCount-1-last%minuteEpochCount
	return gap.Reason == traffic.ReasonIdentityConflict && slices.ContainsFunc(m.hosts, func(h *host) bool {
		return h.Name == gap.Edge && slices.ContainsFunc(h.clonedEpochs, func(r epochRange) bool { return r.first <= last && first <= r.last })
	})
}
