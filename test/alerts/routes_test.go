package alerts

import (
	"net/netip"
	"testing"
	"time"

	"github.com/rivermark/sketchmon/internal/api"
	"github.com/rivermark/sketchmon/internal/coordinator/alert"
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
				if alerts := f.readState().Alerts; len(alerts) != 1 {
					t.Errorf("the alerts are %+v, expected one", alerts)
				} else if !alerts[0].Evidence.HasVerdict(test.expected) {
					t.Errorf("the signature is %q, expected the verdict %s", alerts[0].FormatSignature(), test.expected)
				}
			})
		})
	}
}
