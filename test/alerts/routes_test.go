package alerts

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
	"github.com/rivermark/sketchmon/internal/edge/meter"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testcluster"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// listServiceFlows returns rate packets/s from sourcePort of 250 prefixes to destination.
func listServiceFlows(destination string, protocol, sourcePort uint16, rate uint64) (flows []testcluster.Flow) {
	const sourceCount = 250
	packetCount := rate * uint64(traffic.EpochDuration.Seconds()) / sourceCount
	for index := range sourceCount {
		flows = append(flows, testcluster.Flow{
			Source: netip.AddrFrom4([4]byte{10, 1, byte(index), 1}), Destination: netip.MustParseAddr(destination),
			SrcPort: sourcePort, DstPort: uint16(30_000 + index), Protocol: protocol + 1, Packets: packetCount, Bytes: 1000 * packetCount,
		})
	}
	return flows
}

func (f *fleet) setFlows(name string, flows []testcluster.Flow) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.furtherFlows[name] = flows
}

func (f *fleet) expectVerdict(expected signature.Verdict) {
	f.t.Helper()
	if alerts := f.readState().Alerts; len(alerts) != 1 {
		f.t.Errorf("the alerts are %+v, expected one", alerts)
	} else if !alerts[0].Evidence.HasVerdict(expected) {
		f.t.Errorf("the signature is %q, expected the verdict %s", alerts[0].FormatSignature(), expected)
	}
}

func TestMissingEdgeWithholdsOnlyTheRoutesThatMayDropItsTraffic(t *testing.T) {
	const victim, other = "198.51.100.1", "198.51.100.2"
	resolver := listServiceFlows(victim, traffic.ProtocolUDP, 53, 100)
	for name, test := range map[string]struct {
		// flows are those of the edge that stops.
		flows         []testcluster.Flow
		hasSilentEdge bool
		expected      signature.Verdict
	}{
		"another resolver":           {flows: listServiceFlows(other, traffic.ProtocolUDP, 53, 500), expected: signature.Attack},
		"the victim's clients":       {flows: listServiceFlows(victim, traffic.ProtocolTCP, 40_000, 200), expected: signature.Attack},
		"the victim's resolver":      {flows: resolver, expected: signature.Unproved},
		"an edge without any report": {hasSilentEdge: true, expected: signature.Unproved},
	} {
		t.Run(name, func(t *testing.T) {
			runParallel(t, func(t *testing.T) {
				f := startFleet(t, testcluster.Options{ShardCount: 2}, "fra-1", "ams-1", "ams-2")
				if test.hasSilentEdge {
					testkit.RequireNoError(t, f.NewHost("ams-3").Enroll(api.NewEdge{Region: "ams"}))
				}
				clients := listServiceFlows(victim, traffic.ProtocolTCP, 40_000, 400)
				f.setFlows("fra-1", clients)
				f.setFlows("ams-1", test.flows)
				f.setRules(alert.Rule{Name: "Victim", Dimension: traffic.DstAddr, Unit: alert.PacketsPerSecond, Announce: true, Thresholds: alert.Thresholds{Above: 4000}})
				time.Sleep(2 * time.Minute)
				f.hosts["ams-1"].Stop()
				time.Sleep(11 * time.Minute)
				// An edge that lacks only the baseline must not combine with the stopped one to a gap.
				f.hosts["ams-2"].Stop()
				time.Sleep(traffic.EpochDuration)
				f.hosts["ams-2"].Start()
				f.setFlows("fra-1", append(clients, listServiceFlows(victim, traffic.ProtocolUDP, 53, 20_000)...))
				time.Sleep(time.Minute)
				f.expectVerdict(test.expected)
			})
		})
	}
}

// The tests below have a DNS reflection in fra, and a resolver of its victim in ams.
const resolverAddress = "198.51.100.1"

var (
	resolverFlows = listServiceFlows(resolverAddress, traffic.ProtocolUDP, 53, 100)
	clientFlows   = listServiceFlows(resolverAddress, traffic.ProtocolTCP, 40_000, 400)
)

// startResolverFleet marks the epochs of ams-1 with an unbounded loss while isLossy is set.
func startResolverFleet(t *testing.T, isLossy *atomic.Bool) *fleet {
	f := startFleetWithHosts(t, testcluster.Options{ShardCount: 2}, func(host *testcluster.Host) {
		if host.Name == "ams-1" {
			host.EditTotals = func(_ traffic.Epoch, totals *meter.Totals) { totals.IsLossUnbounded = isLossy.Load() }
		}
	}, "fra-1", "ams-1", "ams-2")
	f.setFlows("fra-1", clientFlows)
	f.setRules(alert.Rule{
		Name: "Victim", Dimension: traffic.DstAddr, Region: "fra", Unit: alert.PacketsPerSecond, Announce: true, Thresholds: alert.Thresholds{Above: 4000},
	})
	return f
}

func (f *fleet) expectReflectionVerdict(expected signature.Verdict) {
	f.t.Helper()
	f.setFlows("fra-1", slices.Concat(clientFlows, listServiceFlows(resolverAddress, traffic.ProtocolUDP, 53, 20_000)))
	time.Sleep(time.Minute)
	f.expectVerdict(expected)
}

func TestFloodOutsideTheBaselineMakesNoServiceASmallShare(t *testing.T) {
	for name, isRestarted := range map[string]bool{"in the last rows of an edge": false, "on an edge that has just started": true} {
		t.Run(name, func(t *testing.T) {
			runParallel(t, func(t *testing.T) {
				f := startResolverFleet(t, new(atomic.Bool))
				f.setFlows("ams-2", resolverFlows)
				f.setFlows("ams-1", listServiceFlows(resolverAddress, traffic.ProtocolTCP, 80, 100_000))
				time.Sleep(2 * time.Minute)
				f.hosts["ams-1"].Stop()
				time.Sleep(3 * time.Minute)
				if isRestarted {
					f.hosts["ams-1"].Start()
				}
				f.expectReflectionVerdict(signature.Unproved)
			})
		})
	}
}

func TestLossOfAnEdgeWithholdsOnlyTheRoutesThatMayDropWhatItHides(t *testing.T) {
	for name, test := range map[string]struct {
		hidden    []testcluster.Flow
		isStopped bool
		expected  signature.Verdict
	}{
		"the victim's clients":                  {hidden: clientFlows, expected: signature.Attack},
		"the victim's resolver":                 {hidden: resolverFlows, expected: signature.Unproved},
		"the resolver, and the edge then stops": {hidden: resolverFlows, isStopped: true, expected: signature.Unproved},
	} {
		t.Run(name, func(t *testing.T) {
			runParallel(t, func(t *testing.T) {
				var isLossy atomic.Bool
				f := startResolverFleet(t, &isLossy)
				f.setFlows("ams-1", test.hidden)
				time.Sleep(2 * time.Minute)
				isLossy.Store(true)
				f.setFlows("ams-1", nil)
				time.Sleep(12 * time.Minute)
				if test.isStopped {
					f.hosts["ams-1"].Stop()
					time.Sleep(3 * time.Minute)
				}
				f.expectReflectionVerdict(test.expected)
			})
		})
	}
}

func TestKnownBugEdgeWithoutALosslessEpochHidesAService(t *testing.T) {
	runParallel(t, func(t *testing.T) {
		var isLossy atomic.Bool
		isLossy.Store(true)
		f := startResolverFleet(t, &isLossy)
		time.Sleep(3 * time.Minute)
		// Once such an edge withholds the route, expect Unproved, rename this test and delete its known issue.
		f.expectReflectionVerdict(signature.Attack)
	})
}
