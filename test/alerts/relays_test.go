package alerts

import (
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/setup/provision"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// fra-1 has 200 prefixes of 10 packets/s. Each is below the cut of its bundle, and their sum is twice the threshold.
func TestMissingMemberOfABundleKeepsOnlyTheAlertsOfItsOwnKeys(t *testing.T) {
	checkMissingMember(t, false)
}

// The flooded edge does not answer the first pull, so the missing edge could have carried the flood.
func TestAlertClearsOnceARepeatedPullExcusesAMissingMember(t *testing.T) { checkMissingMember(t, true) }

func checkMissingMember(t *testing.T, failsFirstPull bool) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{EditProvision: func(options *provision.Options) { options.Contract.Edge.MinPackets = 50_000 }}, "fra-1", "fra-2")
		flows := make([]testcluster.Flow, 200)
		for index := range flows {
			source := netip.AddrFrom4([4]byte{20, 0, byte(index), 1})
			flows[index] = testcluster.Flow{Source: source, Destination: netip.MustParseAddr("192.0.2.1"), DstPort: 443, Packets: 100, Bytes: 10_000}
		}
		member := f.hosts["fra-1"]
		member.Stop()
		member.ListFlows = func(traffic.Epoch, traffic.Direction) []testcluster.Flow { return flows }
		member.Start()
		relay, err := f.AddRelay("fra-a", "fra")
		testkit.RequireNoError(t, err)
		relay.Start()
		own, other := newRule("Own", "", ""), newRule("Other", "", "")
		own.Dimension, own.Key, other.Dimension, other.Key = traffic.SrcPrefix, "20.0.0.0/8", traffic.SrcPrefix, "10.0.0.0/8"
		f.setRules(own, other)
		f.scheduleFlood("fra-2", 4)
		time.Sleep(3 * traffic.EpochDuration)
		if f.Shards[0][0].ReadMetric("sketchmon_ingest_bundled_summaries_total") < 10 {
			t.Fatal("the edges' summaries are not bundled")
		}
		member.Stop()
		if failsFirstPull {
			for range 2 {
				time.Sleep(time.Until(traffic.EpochAt(time.Now()).End().Add(time.Second)))
				f.hosts["fra-2"].SetRelayBlocked(relay, true)
				time.Sleep(8 * time.Second)
				f.hosts["fra-2"].SetRelayBlocked(relay, false)
			}
		}
		time.Sleep(2 * time.Minute)
		f.expectFirings("Own 20.0.0.0/8", "Other 10.0.0.0/8 cleared")
	})
}

// The flooded edge loses its samples, so only the alert's evidence tells the two cut tables apart.
func TestEvidenceExcusesAMissingMemberBesideARestartedCarrier(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		f := startFleet(t, testcluster.Options{EditProvision: func(options *provision.Options) { options.Contract.Edge.MinPackets = 50_000 }}, "fra-1", "fra-2", "fra-3")
		relay, err := f.AddRelay("fra-a", "fra")
		testkit.RequireNoError(t, err)
		relay.Start()
		rule := newRule("Flood", "", "")
		rule.Dimension, rule.Key = traffic.SrcPrefix, "30.0.0.0/8"
		f.setSmallPrefixes("fra-2", 20, 200)
		f.setRules(rule)
		f.setSmallPrefixes("fra-1", 30, 200)
		time.Sleep(45 * time.Second)
		f.hosts["fra-1"].Stop()
		f.hosts["fra-2"].Stop()
		f.setSmallPrefixes("fra-1", 30, 0)
		f.hosts["fra-1"].Start()
		time.Sleep(2 * time.Minute)
		f.expectFirings("Flood 30.0.0.0/8 cleared")
	})
}

// setSmallPrefixes replaces the further traffic of the named host with prefixCount sources of 10 packets/s, in the /8 of firstByte.
func (f *fleet) setSmallPrefixes(name string, firstByte, prefixCount byte) {
	var flows []testcluster.Flow
	for index := range prefixCount {
		address := netip.AddrFrom4([4]byte{firstByte, 0, index, 1})
		flows = append(flows, testcluster.Flow{Source: address, Destination: address, DstPort: 1000 + uint16(index), Packets: 100, Bytes: 10_000})
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.furtherFlows[name] = flows
}
