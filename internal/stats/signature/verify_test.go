package signature_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/pull"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
)

// labelledTraffic is the loads of four edges, of which the first is a region of its own.
type labelledTraffic struct {
	// earlier and current are legitimate.
	earlier, current, floods []attack.Load
	// isSeparable is set if a rule on the victim or its customer must be proved while no edge is missing.
	isSeparable bool
	startEpochs map[traffic.EdgeID]traffic.Epoch
}

const labelledEpoch, labelledEdgeCount = 20, 4

func findShape(name string) attack.Generator {
	return attack.Shapes[slices.IndexFunc(attack.Shapes, func(s attack.Shape) bool { return s.Name == name })].Generate
}

// generateClients returns the packets to an HTTPS server at address, synShare of them SYNs with synBytes of TCP header.
func generateClients(address string, synShare float64, synBytes int) attack.Generator {
	return findShape("syn").Modify(func(p *attack.Packet, random *rand.Rand) {
		if p.Destination, p.TransportBytes = netip.MustParseAddr(address), synBytes; random.Float64() >= synShare {
			p.Flags, p.TransportBytes = traffic.FlagACK, 32+random.IntN(2)*random.IntN(800)
		}
	})
}

func listLabelledTraffic() map[string]labelledTraffic {
	newLoad := func(generate attack.Generator, rate float64) attack.Load {
		return attack.Load{Generate: generate, Rate: rate, EdgeCount: labelledEdgeCount}
	}
	victim := attack.Victim.String()
	replies := findShape("memcached").Modify(func(p *attack.Packet, _ *rand.Rand) { p.SourcePort = 53 })
	web, longConnections := newLoad(generateClients(victim, 0.1, 40), 8000), newLoad(generateClients(victim, 0.002, 40), 8000)
	resolver := attack.Load{Generate: replies, Rate: 2000, EdgeCount: 1}
	nestedResolver := attack.Load{
		Generate: replies.Modify(func(p *attack.Packet, _ *rand.Rand) { p.Destination = netip.MustParseAddr("198.18.8.53") }), Rate: 15, EdgeCount: labelledEdgeCount, Customer: 2,
	}
	carpet := replies.Modify(func(p *attack.Packet, random *rand.Rand) {
		p.Destination = netip.AddrFrom4([4]byte{198, 18, byte(16 + random.IntN(240)), byte(random.Uint32())})
	})
	tunnel := replies.Modify(func(p *attack.Packet, _ *rand.Rand) {
		p.Source, p.SourcePort = netip.MustParseAddr("192.0.2.200"), 1194
	})
	addFlood := func(isSeparable bool, flood attack.Generator, loads ...attack.Load) labelledTraffic {
		return labelledTraffic{earlier: loads, current: loads, floods: []attack.Load{newLoad(flood, 40_000)}, isSeparable: isSeparable}
	}
	restartedResolver, restartedIdleEdge := addFlood(false, replies, web, resolver), addFlood(true, replies, web)
	restartedResolver.startEpochs = map[traffic.EdgeID]traffic.Epoch{0: labelledEpoch}
	restartedIdleEdge.floods[0].EdgeCount, restartedIdleEdge.startEpochs = 3, map[traffic.EdgeID]traffic.Epoch{3: labelledEpoch}
	renamedResolver := newLoad(replies, 8000)
	renamedResolver.Customer = 2
	return map[string]labelledTraffic{
		"a reflection":                      addFlood(true, findShape("memcached"), web),
		"three vectors":                     addFlood(true, findShape("three-vectors"), web),
		"fragments":                         addFlood(true, findShape("dns-fragments"), web),
		"SYNs without options":              addFlood(true, findShape("syn"), longConnections),
		"SYNs that no client sends":         addFlood(true, generateClients(victim, 1, 28), web),
		"a carpet around another customer":  addFlood(true, carpet, web, nestedResolver),
		"a flood beside a restarted edge":   restartedIdleEdge,
		"realistic SYNs":                    addFlood(false, generateClients(victim, 1, 40), longConnections),
		"realistic SYNs on a shared port":   addFlood(false, generateClients(victim, 1, 40), newLoad(web.Generate, 400), newLoad(generateClients("203.0.113.1", 0.002, 40), 20_000)),
		"SYNs of clients without options":   addFlood(false, findShape("syn"), newLoad(generateClients(victim, 0.003, 20), 20_000)),
		"a resolver in another region":      addFlood(false, replies, web, resolver),
		"a resolver on a restarted edge":    restartedResolver,
		"a launch":                          {current: []attack.Load{newLoad(web.Generate, 40_000)}},
		"a crowd with long connections":     {earlier: []attack.Load{longConnections}, current: []attack.Load{newLoad(longConnections.Generate, 120_000)}},
		"a transfer through a tunnel":       {earlier: []attack.Load{web}, current: []attack.Load{web, newLoad(tunnel, 40_000)}},
		"a resolver under another customer": {earlier: []attack.Load{renamedResolver}, current: []attack.Load{newLoad(replies, 8000)}},
	}
}

// newCollector draws a scope with a region from all edges but the first.
func (l labelledTraffic) newCollector(t *testing.T) (*evidence.Collector, *attack.Fleet) {
	fleet, err := attack.NewFleet(labelledEdgeCount, 1)
	testkit.RequireNoError(t, err)
	fleet.StartEpochs = l.startEpochs
	for _, age := range []traffic.Epoch{13, 2, 1} {
		fleet.RecordEpoch(labelledEpoch-age, 0.1, l.earlier...)
	}
	fleet.RecordEpoch(labelledEpoch, 0.05, slices.Concat(l.current, l.floods)...)
	return &evidence.Collector{
		Draw: func(_ context.Context, scope aggregate.Scope, query draw.Query) (draw.Reply, int) {
			scoped := *fleet
			if scope.Region != "" {
				scoped.Edges = scoped.Edges[1:]
			}
			return scoped.Draw(query), len(scoped.Edges)
		},
		LoadCustomers: func() (*customer.Map, error) {
			return customer.ReadCSV(strings.NewReader("198.18.0.0/16,acme\n198.18.8.0/24,bolt\n"), nil)
		},
		Random: rand.New(rand.NewPCG(1, 1)),
	}, fleet
}

func TestProvedRuleSparesEveryServiceAndItsNewConnections(t *testing.T) {
	victim := attack.Victim.String()
	ruleFields := []map[traffic.Dimension]string{
		{traffic.Customer: "acme"}, {traffic.DstAddr: victim}, {traffic.DstPort: "443"}, {traffic.DstAddr: victim, traffic.TCPFlags: "syn"}, {traffic.Protocol: "udp"},
	}
	for name, labelled := range listLabelledTraffic() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			legitimate := map[string][]traffic.Sample{}
			for index, load := range labelled.current {
				samples := generateSamples(load.Generate)
				legitimate[fmt.Sprint("packets of load ", index)] = samples
				legitimate[fmt.Sprint("SYNs of load ", index)] = slices.DeleteFunc(slices.Clone(samples), func(s traffic.Sample) bool {
					return traffic.TCPFlags.Fields()[0].Read(&s).Low != traffic.FlagSYN+1
				})
			}
			maps.DeleteFunc(legitimate, func(_ string, samples []traffic.Sample) bool { return len(samples) == 0 })
			collector, fleet := labelled.newCollector(t)
			var subjects []evidence.Subject
			for _, fields := range ruleFields {
				subjects = append(subjects, evidence.Subject{
					Fields: fields, Measure: traffic.Packets, Period: draw.NewEpochPeriod(traffic.Ingress, labelledEpoch), FirstEpoch: labelledEpoch,
				})
			}
			for _, test := range []struct {
				scope aggregate.Scope
				// reason is why the first edge does not answer.
				reason traffic.Reason
			}{{}, {scope: aggregate.Scope{Region: "fra"}}, {reason: pull.ReasonUnreachable}} {
				fleet.Refuse = func(edge traffic.EdgeID) traffic.Reason {
					return map[traffic.EdgeID]traffic.Reason{0: test.reason}[edge]
				}
				outcomes, _, err := collector.Collect(t.Context(), test.scope, subjects)
				testkit.RequireNoError(t, err)
				for index, outcome := range outcomes {
					found := outcome.Signature
					isExpected := labelled.isSeparable && test.reason == "" && (index == 0 || index == 1 && !strings.Contains(name, "carpet"))
					if found.Verdict != signature.Attack {
						if isExpected {
							t.Errorf("%v in %+v: the verdict is %s, expected a proved rule: %s", ruleFields[index], test, found.Verdict, found.Summary)
						}
						continue
					}
					for label, samples := range legitimate {
						if share := measureMatchedShare(t, found.Terms, samples); share >= 0.01 {
							t.Errorf("%v in %+v: the rule drops %.1f%% of the %s: %s", ruleFields[index], test, 100*share, label, found.Summary)
						}
					}
				}
			}
		})
	}
}

// Once a missing edge can be shown not to carry a destination, expect signature.Attack here, and delete the row in docs/known-issues.md.
func TestKnownBugMissingIdleEdgeWithholdsEveryRoute(t *testing.T) {
	web := attack.Load{Generate: generateClients(attack.Victim.String(), 0.1, 40), Rate: 8000, EdgeCount: labelledEdgeCount - 1}
	flood := attack.Load{Generate: findShape("memcached"), Rate: 40_000, EdgeCount: labelledEdgeCount - 1}
	collector, fleet := labelledTraffic{earlier: []attack.Load{web}, current: []attack.Load{web}, floods: []attack.Load{flood}}.newCollector(t)
	subjects := []evidence.Subject{{
		Fields:  map[traffic.Dimension]string{traffic.DstAddr: attack.Victim.String()},
		Measure: traffic.Packets, Period: draw.NewEpochPeriod(traffic.Ingress, labelledEpoch), FirstEpoch: labelledEpoch,
	}}
	for _, test := range []struct {
		reason   traffic.Reason
		expected signature.Verdict
	}{{"", signature.Attack}, {pull.ReasonUnreachable, signature.Unproved}} {
		fleet.Refuse = func(edge traffic.EdgeID) traffic.Reason {
			return map[traffic.EdgeID]traffic.Reason{labelledEdgeCount - 1: test.reason}[edge]
		}
		outcomes, _, err := collector.Collect(t.Context(), aggregate.Scope{}, subjects)
		testkit.RequireNoError(t, err)
		if found := outcomes[0].Signature; found.Verdict != test.expected {
			t.Errorf("with the idle edge's reason %q, the verdict is %s, expected %s: %s", test.reason, found.Verdict, test.expected, found.Summary)
		}
	}
}
