package model

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/detector"
	"github.com/rivermark/sketchmon/internal/traffic"
)

const (
	// burstThreshold is in packets per second. A burst has 2.5 times that rate, so the mean of its epoch stays below it.
	burstThreshold = 100_000
	burstDuration  = 1500 * time.Millisecond
)

// burstChecker sends bursts, each to an address of its own, to a cluster whose rules have a window of a second.
type burstChecker struct {
	alertChecker
	lastAddress netip.Addr
}

// newBurstChecker sets a rule for the fleet and for each region, named after its scope.
func newBurstChecker(w *world) *burstChecker {
	c := &burstChecker{alertChecker: alertChecker{world: w}, lastAddress: netip.MustParseAddr("203.0.0.0")}
	w.StartHTTPServer(alertmanagerAddress, c)
	w.checkState = func() {}
	w.setUp()
	config := alert.Config{Alertmanagers: []string{"http://" + alertmanagerAddress}}
	rule := alert.Rule{Name: "fleet", Dimension: traffic.DstAddr, Window: alert.Duration(time.Second), Unit: alert.PacketsPerSecond, Thresholds: alert.Thresholds{Above: burstThreshold}}
	config.Rules = append(config.Rules, rule)
	for _, region := range regions {
		rule.Name, rule.Region = region, region
		config.Rules = append(config.Rules, rule)
	}
	must(w.Admin().SetAlerts(w.t.Context(), config))
	time.Sleep(recoveryTime)
	w.waitBriefly()
	return c
}

// sendBurst returns the key of the burst. Only the host's detector gets the packets.
func (c *burstChecker) sendBurst(h *host) string {
	const interval = 50 * time.Millisecond
	c.lastAddress = c.lastAddress.Next()
	c.recordStep("send a burst for %s to %s", c.lastAddress, h.Name)
	sample := traffic.Sample{DstAddr: traffic.AddressFrom(c.lastAddress), Count: uint32(2.5 * burstThreshold * interval.Seconds())}
	for range burstDuration / interval {
		var tap detector.Tap
		h.mutex.Lock()
		tap.Reset(h.detector, traffic.EpochAt(time.Now()), 1, nil, c.random.Uint64())
		h.mutex.Unlock()
		if tap.Select(sample.Count, sample.Bytes) {
			tap.Add(sample, detector.Origin{})
		}
		tap.Flush(0)
		time.Sleep(interval)
	}
	return c.lastAddress.String()
}

// expectFirings checks the sorted rules that have fired for key.
func (c *burstChecker) expectFirings(key string, expected ...string) {
	var actual []string
	for _, f := range c.ListFirings() {
		if f.Key == key {
			actual = append(actual, f.Rule)
		}
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		c.reportFailure("alert", fmt.Errorf("the rules %v have fired, expected %v", actual, expected), "for %s", key)
	}
}

func TestBurstsFireAcrossMovesOfTheirRegion(t *testing.T) {
	runSeeds(t, []layout{twoShards}, func(w *world) {
		c := newBurstChecker(w)
		var keys []string
		for _, shard := range []int{1, 0} {
			must(w.Admin().MoveRegions(w.t.Context(), []string{"ams"}, shard))
			w.recordStep("move ams to shard %d", shard)
			for range 4 * traffic.EpochDuration / burstDuration {
				key := c.sendBurst(w.hosts[0])
				c.expectFirings(key, "ams", "fleet")
				keys = append(keys, key)
			}
		}
		// The edge has repeated its reports to each new shard.
		time.Sleep(recoveryTime)
		for _, key := range keys {
			c.expectFirings(key, "ams", "fleet")
		}
		c.checkFinalState()
	})
}

// An edge that is cut off keeps the queries of its previous region.
func TestBurstFiresOnlyForTheRegionOfItsTime(t *testing.T) {
	runSeeds(t, []layout{twoShards}, func(w *world) {
		c := newBurstChecker(w)
		h := w.hosts[0]
		w.setEdgeNetwork(h, true)
		before := c.sendBurst(h)
		must(w.Admin().UpdateEdges(w.t.Context(), []api.EdgeUpdate{{Name: h.Name, Region: "fra"}}))
		time.Sleep(2 * traffic.EpochDuration)
		after := c.sendBurst(h)
		w.setEdgeNetwork(h, false)
		time.Sleep(recoveryTime)
		c.expectFirings(before, "ams", "fleet")
		c.expectFirings(after, "fleet")
		c.expectFirings(c.sendBurst(h), "fleet", "fra")
	})
}

func TestBurstBetweenAnUpdateAndItsEpochFiresForThePreviousRegion(t *testing.T) {
	runSeeds(t, []layout{twoShards}, func(w *world) {
		c := newBurstChecker(w)
		h := w.hosts[0]
		time.Sleep(time.Until(traffic.EpochAt(time.Now()).End().Add(2 * time.Second)))
		must(w.Admin().UpdateEdges(w.t.Context(), []api.EdgeUpdate{{Name: h.Name, Region: "fra"}}))
		time.Sleep(4 * time.Second)
		c.expectFirings(c.sendBurst(h), "ams", "fleet")
		for range 2 {
			time.Sleep(time.Until(traffic.EpochAt(time.Now()).End()))
			c.expectFirings(c.sendBurst(h), "fleet", "fra")
		}
	})
}
