package signature_test

import (
	"cmp"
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
				subjects = append(subjects, newSubject(fields))
			}
			for _, test := range []struct {
				scope aggregate.Scope
				// reason is why the first edge does not answer.
				reason  traffic.Reason
				hasRows bool
			}{{}, {scope: aggregate.Scope{Region: "fra"}}, {reason: pull.ReasonUnreachable}, {reason: pull.ReasonUnreachable, hasRows: true}} {
				if test.hasRows {
					fleet.ReadRows = newRowReader(labelled.earlier, 5)
				}
				fleet.Refuse = func(edge traffic.EdgeID) traffic.Reason {
					return map[traffic.EdgeID]traffic.Reason{0: test.reason}[edge]
				}
				outcomes, _, err := collector.Collect(t.Context(), test.scope, subjects)
				testkit.RequireNoError(t, err)
				for index, outcome := range outcomes {
					found := outcome.Signature
					// Rows have no IP length, which alone tells these SYNs from those of the missing edge's clients.
					isCovered := test.reason == "" || test.hasRows && !strings.Contains(name, "SYNs")
					isExpected := labelled.isSeparable && isCovered && (index == 0 || index == 1 && !strings.Contains(name, "carpet"))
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

// newRowReader returns the rows of an edge that has all of loads, each with weight.
func newRowReader(loads []attack.Load, weight float64) draw.RowReader {
	return func(query draw.RowQuery, visit func(traffic.EdgeID, *draw.Sample)) (draw.RowCoverage, error) {
		random, edge := rand.New(rand.NewPCG(2, 2)), query.Edges[0].ID
		for _, load := range loads {
			for range int(load.Rate * traffic.EpochDuration.Seconds() / float64(load.EdgeCount) / weight) {
				sample := load.Generate(random).ParseSample()
				sample.Customer = cmp.Or(load.Customer, attack.CustomerID)
				visit(edge, new(draw.NewSample(weight, func(field *traffic.Field) traffic.Value { return field.Read(&sample) })))
			}
		}
		return draw.RowCoverage{HasEdge: map[traffic.EdgeID]bool{edge: true}, BoundWeight: func(traffic.Filter) float64 { return weight }}, nil
	}
}

func newSubject(fields map[traffic.Dimension]string) evidence.Subject {
	return evidence.Subject{Fields: fields, Measure: traffic.Packets, Period: draw.NewEpochPeriod(traffic.Ingress, labelledEpoch), FirstEpoch: labelledEpoch}
}

func TestRowsThatCouldHideAServiceProveNoRule(t *testing.T) {
	labelled := listLabelledTraffic()["a resolver in another region"]
	collector, fleet := labelled.newCollector(t)
	fleet.Refuse = func(edge traffic.EdgeID) traffic.Reason {
		return map[traffic.EdgeID]traffic.Reason{0: pull.ReasonUnreachable}[edge]
	}
	// The resolver has 20,000 packets, and so no row.
	fleet.ReadRows = newRowReader(labelled.earlier, 50_000)
	outcomes, _, err := collector.Collect(t.Context(), aggregate.Scope{}, []evidence.Subject{newSubject(map[traffic.Dimension]string{traffic.DstAddr: attack.Victim.String()})})
	testkit.RequireNoError(t, err)
	if found := outcomes[0].Signature; found.Verdict != signature.Unproved || !strings.Contains(found.Summary, "sample rows") {
		t.Errorf("the verdict is %s, expected one that is unproved by the rows: %s", found.Verdict, found.Summary)
	}
}

// Each victim has a resolver with 1.5% of its packets outside the alert's region. An estimate from 600 samples of all its packets can miss that.
func TestFirstVerificationOfALargeBatchProvesNoHarmfulRule(t *testing.T) {
	if testing.Short() {
		t.Skip("it searches 240 signatures")
	}
	var labelled labelledTraffic
	var subjects []evidence.Subject
	for index := range evidence.MaxSubjectCount {
		victim := netip.AddrFrom4([4]byte{198, 18, 7, byte(index)})
		replies := findShape("memcached").Modify(func(p *attack.Packet, _ *rand.Rand) { p.Destination = victim })
		labelled.earlier = append(labelled.earlier,
			attack.Load{Generate: generateClients(victim.String(), 0.1, 40), Rate: 3000, EdgeCount: labelledEdgeCount}, attack.Load{Generate: replies, Rate: 45, EdgeCount: 1})
		labelled.floods = append(labelled.floods, attack.Load{Generate: replies, Rate: 15_000, EdgeCount: labelledEdgeCount})
		subjects = append(subjects, newSubject(map[traffic.Dimension]string{traffic.DstAddr: victim.String()}))
	}
	labelled.current = labelled.earlier
	collector, _ := labelled.newCollector(t)
	for range 10 {
		outcomes, _, err := collector.Collect(t.Context(), aggregate.Scope{Region: "fra"}, subjects)
		testkit.RequireNoError(t, err)
		for index, outcome := range outcomes {
			if found := outcome.Signature; found.Verdict == signature.Attack || index == 0 && !found.HasRule() {
				t.Errorf("victim %d has the verdict %s, expected %s: %s", index, found.Verdict, signature.Unproved, found.Summary)
			}
		}
	}
}
