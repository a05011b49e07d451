package signature_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rivermark/sketchmon/internal/coordinator/alert/evidence"
	"github.com/rivermark/sketchmon/internal/customer"
	"github.com/rivermark/sketchmon/internal/lab/attack"
	"github.com/rivermark/sketchmon/internal/stats/aggregate"
	"github.com/rivermark/sketchmon/internal/stats/draw"
	"github.com/rivermark/sketchmon/internal/stats/signature"
	"github.com/rivermark/sketchmon/internal/testkit"
	"github.com/rivermark/sketchmon/internal/traffic"
	"github.com/rivermark/sketchmon/proto/querypb"
)

const alertEpoch = 20

// timeline is the traffic of ten edges in the three baselines of an alert, by their ages, and in its epoch, whose age is 0.
type timeline struct {
	fields      map[traffic.Dimension]string
	loads       map[traffic.Epoch][]attack.Load
	startEpochs map[traffic.EdgeID]traffic.Epoch
}

// releases states which parts of the cluster are of release 2b44958.
type releases struct{ hasOldEdges bool }

// encodeReply leaves out what those parts do not report.
func (r releases) encodeReply(t *testing.T, reply draw.Reply) []byte {
	encoded, err := reply.Encode()
	testkit.RequireNoError(t, err)
	var message querypb.DrawReply
	testkit.RequireNoError(t, proto.Unmarshal(encoded, &message))
	for _, result := range message.Results {
		if r.hasOldEdges {
			clear(result.IpLengths)
		}
	}
	encoded, err = proto.Marshal(&message)
	testkit.RequireNoError(t, err)
	return encoded
}

// findSignature accepts an unproved rule, as trial.findSignature does.
func (l timeline) findSignature(t *testing.T, cluster releases) *signature.Signature {
	return l.collectEvidence(t, cluster, 1)[0].Signature.AcceptUnproved()
}

// collectEvidence returns the outcomes of alertCount equal alerts that share one draw.
func (l timeline) collectEvidence(t *testing.T, cluster releases, alertCount int) []evidence.Outcome {
	fleet, err := attack.NewFleet(10, 1)
	testkit.RequireNoError(t, err)
	fleet.StartEpochs = l.startEpochs
	for _, age := range slices.Sorted(maps.Keys(l.loads)) {
		fleet.RecordEpoch(alertEpoch-age, 0.03, l.loads[age]...)
	}
	collector := evidence.Collector{
		Draw: func(_ context.Context, _ aggregate.Scope, query draw.Query) (draw.Reply, int) {
			reply, err := draw.DecodeReply(cluster.encodeReply(t, fleet.Draw(query)), len(query))
			testkit.RequireNoError(t, err)
			return reply, len(fleet.Edges)
		},
		LoadCustomers: func() (*customer.Map, error) {
			return customer.ReadCSV(strings.NewReader("198.18.7.0/24,acme\n198.18.8.0/24,bolt\n"), nil)
		},
		Random: rand.New(rand.NewPCG(1, 1)),
	}
	outcomes, _, err := collector.Collect(t.Context(), aggregate.Scope{}, slices.Repeat([]evidence.Subject{{
		Fields: l.fields, Measure: traffic.Packets, Period: draw.NewEpochPeriod(traffic.Ingress, alertEpoch), FirstEpoch: alertEpoch,
	}}, alertCount))
	testkit.RequireNoError(t, err)
	return outcomes
}

func sendToPrefix(generate attack.Generator, thirdOctet byte, addressCount int) attack.Generator {
	return generate.Modify(func(p *attack.Packet, random *rand.Rand) {
		p.Source = netip.AddrFrom4([4]byte{10, byte(random.Uint32()), byte(random.Uint32()), 1})
		p.Destination = netip.AddrFrom4([4]byte{198, 18, thirdOctet, byte(9 + random.IntN(addressCount))})
	})
}

func findVictimShape(name string) attack.Generator {
	return sendToPrefix(attack.Shapes[slices.IndexFunc(attack.Shapes, func(s attack.Shape) bool { return s.Name == name })].Generate, 7, 1)
}

func TestRuleSparesWhatAnyBaselineShows(t *testing.T) {
	socket := openSender(t)
	newLoad := func(generate attack.Generator, rate float64, edgeCount int) attack.Load {
		return attack.Load{Generate: generate, Rate: rate, EdgeCount: edgeCount}
	}
	quic, syn, reflection := findVictimShape("quic-crowd"), findVictimShape("realistic-syn"), findVictimShape("memcached")
	normal, service := newLoad(sendToPrefix(attack.Normal, 7, 1), 10_000, 10), newLoad(quic, 10_000, 1)
	victim := map[traffic.Dimension]string{traffic.DstAddr: attack.Victim.String()}
	victimTCP := map[traffic.Dimension]string{traffic.DstAddr: attack.Victim.String(), traffic.Protocol: "tcp"}
	restart := map[traffic.EdgeID]traffic.Epoch{0: alertEpoch - 5}
	otherCustomer := attack.Load{Generate: sendToPrefix(reflection, 8, 200), Rate: 10_000, EdgeCount: 10, Customer: 2}
	carpet := sendToPrefix(reflection, 7, 200)
	addTag := func(p *attack.Packet, _ *rand.Rand) { p.IsTagged = true }
	taggedSyn := syn.Modify(addTag).Modify(func(p *attack.Packet, _ *rand.Rand) { p.TransportBytes = 40 })
	replies := newLoad(reflection.Modify(func(p *attack.Packet, _ *rand.Rand) { p.SourcePort = 53 }), 3000, 10)
	sparse, crowd := newLoad(sendToPrefix(attack.Normal, 7, 1), 200, 10), newLoad(quic, 60_000, 1)
	fixedUDP := quic.Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort, p.TransportBytes = 80, 1000 })
	randomUDP := quic.Modify(func(p *attack.Packet, random *rand.Rand) { p.DestinationPort = uint16(random.Uint32()) })
	shortReplies := reflection.Modify(func(p *attack.Packet, random *rand.Rand) { p.SourcePort, p.TransportBytes = 53, 60+random.IntN(400) })
	fullReplies := newLoad(shortReplies.Modify(func(p *attack.Packet, random *rand.Rand) { p.TransportBytes = 380 + random.IntN(140) }), 60_000, 10)
	web := newLoad(sendToPrefix(findVictimShape("few-sources"), 7, 1), 5000, 10)
	bareSYN := findVictimShape("syn")
	type loads = map[traffic.Epoch][]attack.Load
	followTrickle := func(generate attack.Generator, floods ...attack.Load) timeline {
		return timeline{fields: victim, loads: loads{13: {web, newLoad(generate, 250, 10)}, 2: {web}, 1: {web}, 0: append(floods, web)}}
	}
	rampUp := func(generate attack.Generator) timeline {
		start := []attack.Load{sparse, newLoad(generate, 10, 10)}
		return timeline{fields: victim, loads: loads{13: {sparse}, 2: start, 1: start, 0: {sparse, newLoad(generate, 60_000, 10)}}}
	}
	for name, test := range map[string]struct {
		timeline
		// flood is nil if no rule may be printed.
		flood, spared attack.Generator
		isDisputed    bool
	}{
		"a flash crowd on a restarted edge": {timeline: timeline{victim, loads{13: {service}, 2: {service}, 1: {service}, 0: {newLoad(quic, 60_000, 1)}}, restart}, spared: quic},
		"a crowd beside a restarted edge":   {timeline: timeline{victim, loads{13: {service}, 2: {service}, 1: {service}, 0: {service, newLoad(quic, 90_000, 10)}}, restart}, spared: quic},
		"a service on an edge without a baseline": {
			timeline: timeline{victim, loads{13: {service}, 2: {service}, 0: {newLoad(quic, 60_000, 1)}}, map[traffic.EdgeID]traffic.Epoch{0: alertEpoch}}, spared: quic,
		},
		"realistic SYNs after a larger flood": {
			timeline: timeline{fields: victimTCP, loads: loads{2: {normal, newLoad(reflection, 300_000, 10)}, 1: {normal}, 0: {normal, newLoad(syn, 60_000, 10)}}}, spared: syn,
		},
		"realistic SYNs that begin in the last baseline": {
			timeline: timeline{fields: victimTCP, loads: loads{2: {normal, newLoad(reflection, 300_000, 10)}, 1: {normal, newLoad(syn, 20_000, 10)}, 0: {normal, newLoad(syn, 60_000, 10)}}},
			spared:   syn,
		},
		"a frame length whose IP length the clients have": {
			timeline: timeline{fields: map[traffic.Dimension]string{traffic.PacketLength: "78"}, loads: loads{2: {normal}, 0: {normal, newLoad(taggedSyn, 60_000, 10)}}}, spared: syn,
		},
		"a flood that begins in the last baseline": {
			timeline: timeline{victim, loads{13: {normal}, 2: {normal}, 1: {normal, newLoad(reflection, 200_000, 10)}, 0: {normal, newLoad(reflection, 200_000, 10)}}, restart},
			flood:    reflection, spared: normal.Generate,
		},
		"a flood that grows on a quiet victim": {
			timeline: timeline{fields: victim, loads: loads{13: nil, 2: {newLoad(quic, 5000, 10)}, 1: {newLoad(quic, 9000, 10)}, 0: {newLoad(quic, 60_000, 10)}}},
			flood:    quic, spared: syn, isDisputed: true,
		},
		"a crowd after an outage of its service": {timeline: timeline{fields: victim, loads: loads{13: {service}, 2: nil, 1: {service}, 0: {crowd}}}, spared: quic},
		"a crowd after an outage of one of two services": {
			timeline: timeline{fields: victim, loads: loads{13: {replies, service}, 2: {replies}, 1: {replies, service}, 0: {replies, crowd}}}, spared: quic,
		},
		"a new service in the last baseline":    {timeline: timeline{fields: victim, loads: loads{13: nil, 2: nil, 1: {service}, 0: {crowd}}}, flood: quic, spared: syn, isDisputed: true},
		"a service that returns after a reboot": {timeline: timeline{fields: victim, loads: loads{2: nil, 1: {service}, 0: {crowd}}}, spared: quic},
		"a service that returns with its crowd after the reboot of its edge": {
			timeline: timeline{victim, loads{13: {service}, 2: nil, 1: nil, 0: {crowd}}, restart}, spared: quic,
		},
		"a flood of one length after a reboot": {timeline: timeline{fields: victim, loads: loads{2: {web}, 0: {web, newLoad(fixedUDP, 60_000, 10)}}}, flood: fixedUDP, spared: quic},
		"a crowd after an outage of a resolver": {
			timeline: timeline{fields: victim, loads: loads{13: {newLoad(shortReplies, 10_000, 10)}, 2: nil, 1: nil, 0: {newLoad(shortReplies, 60_000, 10)}}}, spared: shortReplies,
		},
		"realistic SYNs after an outage of their service": {
			timeline: timeline{fields: victim, loads: loads{13: {web}, 2: nil, 1: nil, 0: {newLoad(syn, 60_000, 10)}}}, spared: syn,
		},
		"a second pulse of SYNs to a closed port": {
			timeline: timeline{fields: victim, loads: loads{13: {newLoad(syn, 60_000, 10)}, 2: nil, 1: nil, 0: {newLoad(syn, 60_000, 10)}}}, flood: syn, spared: quic, isDisputed: true,
		},
		"random ports after a trickle": {timeline: followTrickle(randomUDP, newLoad(randomUDP, 50_000, 10)), flood: randomUDP, spared: web.Generate, isDisputed: true},
		"one length after a trickle":   {timeline: followTrickle(fixedUDP, newLoad(fixedUDP, 50_000, 10)), flood: fixedUDP, spared: web.Generate, isDisputed: true},
		"two vectors after a trickle": {
			timeline: followTrickle(fixedUDP, newLoad(fixedUDP, 5000, 10), newLoad(reflection, 45_000, 10)), flood: reflection, spared: web.Generate, isDisputed: true,
		},
		"a crowd after an outage of a small service": {timeline: followTrickle(quic, crowd), spared: quic},
		"a crowd after an outage of a service with many ports": {
			timeline: timeline{fields: victim, loads: loads{13: {newLoad(randomUDP, 10_000, 10)}, 2: nil, 1: nil, 0: {newLoad(randomUDP, 60_000, 10)}}}, spared: randomUDP,
		},
		"a crowd after an outage of a small media service": {
			timeline: timeline{fields: victim, loads: loads{13: {newLoad(randomUDP, 1000, 10)}, 2: nil, 1: nil, 0: {newLoad(randomUDP, 70_000, 10)}}}, spared: randomUDP,
		},
		"a crowd after an outage of a service with one length, beside a web service": {
			timeline: timeline{fields: victim, loads: loads{13: {web, newLoad(fixedUDP, 1000, 10)}, 2: {web}, 1: {web}, 0: {web, newLoad(fixedUDP, 70_000, 10)}}}, spared: fixedUDP,
		},
		"a media service that returns after a reboot": {
			timeline: timeline{fields: victim, loads: loads{2: {web}, 1: {web, newLoad(randomUDP, 10_000, 10)}, 0: {web, newLoad(randomUDP, 60_000, 10)}}}, spared: randomUDP,
		},
		"a media service that returns with its crowd after a reboot": {
			timeline: timeline{fields: victim, loads: loads{2: nil, 1: nil, 0: {newLoad(randomUDP, 60_000, 10)}}}, spared: randomUDP,
		},
		"a second pulse of DNS replies that fill 512 bytes": {
			timeline: timeline{fields: victim, loads: loads{13: {web, fullReplies}, 2: {web}, 1: {web}, 0: {web, fullReplies}}},
			flood:    fullReplies.Generate, spared: web.Generate, isDisputed: true,
		},
		"a reflection beside a service that returns": {timeline: followTrickle(fixedUDP, newLoad(fixedUDP, 1000, 10), newLoad(reflection, 20_000, 10)), spared: fixedUDP},
		"a second pulse of a reflection": {
			timeline: timeline{fields: victim, loads: loads{13: {normal, newLoad(reflection, 60_000, 10)}, 2: {normal}, 0: {normal, newLoad(reflection, 60_000, 10)}}},
			flood:    reflection, spared: normal.Generate, isDisputed: true,
		},
		"a ramp with a few samples in a baseline": {
			timeline: timeline{fields: victim, loads: loads{13: {sparse}, 2: {sparse, newLoad(reflection, 20, 10)}, 1: {sparse, newLoad(reflection, 20, 10)}, 0: {sparse, newLoad(reflection, 60_000, 10)}}},
			flood:    reflection, spared: normal.Generate, isDisputed: true,
		},
		"a ramp of SYNs without options": {timeline: rampUp(bareSYN), flood: bareSYN, spared: syn, isDisputed: true},
		"a ramp of realistic SYNs":       {timeline: rampUp(syn), spared: syn},
		"a flood beside restarted idle edges": {
			timeline: timeline{
				victim, loads{2: {service}, 1: {service, newLoad(reflection, 20_000, 1)}, 0: {service, newLoad(reflection, 60_000, 1)}},
				map[traffic.EdgeID]traffic.Epoch{8: alertEpoch - 1, 9: alertEpoch - 1},
			},
			flood: reflection, spared: quic,
		},
		"a flood of a customer within a wider filter": {
			timeline: timeline{
				fields: map[traffic.Dimension]string{traffic.Customer: "acme", traffic.DstAddr: "198.18.0.0/16"},
				loads:  loads{2: {normal, otherCustomer}, 0: {normal, otherCustomer, newLoad(carpet, 60_000, 10)}},
			},
			flood: carpet, spared: otherCustomer.Generate,
		},
	} {
		found := test.findSignature(t, releases{})
		rules := found.FormatRules(signature.Nftables, "sketchmon_1", traffic.Ingress)
		if share := measureDroppedShare(t, socket, rules, test.spared); share >= 0.01 {
			t.Errorf("%s: the rule drops %.1f%% of the normal traffic:\n%s", name, 100*share, rules)
		}
		if strings.HasPrefix(name, "a crowd after") && found.Verdict != signature.Ordinary {
			t.Errorf("%s: the verdict is %s, expected ordinary", name, found.Verdict)
		}
		if test.flood != nil && (measureDroppedShare(t, socket, rules, test.flood) < 0.95 || strings.Contains(found.Summary, "takes for a part of the attack") != test.isDisputed) {
			t.Errorf("%s: expected a rule that drops the flood, and that a baseline disputes: %t, got:\n%s", name, test.isDisputed, rules)
		}
	}
}

func TestOnlyTheOldestBaselineProvesNoRise(t *testing.T) {
	flood := []attack.Load{{Generate: findVictimShape("memcached"), Rate: 20_000, EdgeCount: 10}}
	for expected, loads := range map[signature.Verdict]map[traffic.Epoch][]attack.Load{
		signature.Inconclusive: {2: flood, 1: flood, 0: flood}, signature.NoRise: {13: flood, 2: flood, 1: flood, 0: flood},
	} {
		if actual := (timeline{loads: loads}).findSignature(t, releases{}); actual.Verdict != expected {
			t.Errorf("with %d epochs the verdict is %s, expected %s", len(loads), actual.Verdict, expected)
		}
	}
}

func TestRestartOfIdleEdgesDuringAnUpgradeMakesNoFloodOrdinary(t *testing.T) {
	service, flood := attack.Load{Generate: findVictimShape("quic-crowd"), Rate: 10_000, EdgeCount: 1}, findVictimShape("memcached")
	restart := timeline{startEpochs: map[traffic.EdgeID]traffic.Epoch{8: alertEpoch - 1, 9: alertEpoch - 1}, loads: map[traffic.Epoch][]attack.Load{
		2: {service}, 1: {service, {Generate: flood, Rate: 20_000, EdgeCount: 1}}, 0: {service, {Generate: flood, Rate: 60_000, EdgeCount: 1}},
	}}
	if actual := restart.findSignature(t, releases{hasOldEdges: true}); actual.Verdict != signature.Attack {
		t.Errorf("the verdict is %s, expected %s", actual.Verdict, signature.Attack)
	}
}

// countRulesOfDoubling returns the rules among 13 alerts whose traffic doubles from rate, floodShare of that by a reflection.
func countRulesOfDoubling(t *testing.T, rate, floodShare float64) (ruleCount int) {
	newLoads := func(generate attack.Generator, share float64) []attack.Load {
		return []attack.Load{{Generate: generate, Rate: share * rate, EdgeCount: 10}}
	}
	web := sendToPrefix(findVictimShape("few-sources"), 7, 1)
	doubling := timeline{loads: map[traffic.Epoch][]attack.Load{
		13: newLoads(web, 1), 2: newLoads(web, 1), 1: newLoads(web, 1),
		0: append(newLoads(web, 2-floodShare), newLoads(findVictimShape("memcached"), floodShare)...),
	}}
	for _, outcome := range doubling.collectEvidence(t, releases{}, 13) {
		if outcome.HasRule() {
			ruleCount++
		}
	}
	return ruleCount
}

func TestSharedDrawGivesRulesOnlyToCompleteFloods(t *testing.T) {
	t.Parallel()
	for floodShare, expected := range map[float64]int{0.78: 0, 1: 13} {
		if actual := countRulesOfDoubling(t, 30_000, floodShare); actual != expected {
			t.Errorf("with a flood of %g of the rise, %d alerts have a rule, expected %d", floodShare, actual, expected)
		}
	}
}

// The edges' own samples are too few to tell this share from 100%.
func TestLimitFewSamplesGiveARuleThatMissesASeventhOfTheRise(t *testing.T) {
	if countRulesOfDoubling(t, 3000, 0.85) == 0 {
		t.Error("no alert has a rule: make this a regression test")
	}
}

// Without the oldest baseline, as under a short sample_retention, these are also the samples of a service that returns from an outage.
func TestLimitShortRetentionWithholdsTheRuleOfAUDPFlood(t *testing.T) {
	web := attack.Load{Generate: sendToPrefix(findVictimShape("few-sources"), 7, 1), Rate: 5000, EdgeCount: 10}
	flood := attack.Load{Generate: findVictimShape("quic-crowd"), Rate: 60_000, EdgeCount: 10}
	found := timeline{
		fields: map[traffic.Dimension]string{traffic.DstAddr: attack.Victim.String()},
		loads:  map[traffic.Epoch][]attack.Load{2: {web}, 1: {web}, 0: {web, flood}},
	}.findSignature(t, releases{})
	if found.Verdict == signature.Attack {
		t.Error("the flood has a rule: make this a regression test, if a service that returns still gets none")
	} else if found.Verdict != signature.Inconclusive || len(found.Terms) == 0 {
		t.Errorf("expected the verdict inconclusive with terms, got: %s", found.Summary)
	}
}

// In all but the last cases, the samples fit both a flood and the flash crowd of a service.
func TestRuleThatCouldDropAServiceIsCommentedOut(t *testing.T) {
	socket := openSender(t)
	newLoad := func(generate attack.Generator, rate float64) attack.Load {
		return attack.Load{Generate: generate, Rate: rate, EdgeCount: 10}
	}
	web, quic := newLoad(sendToPrefix(findVictimShape("few-sources"), 7, 1), 5000), findVictimShape("quic-crowd")
	media := quic.Modify(func(p *attack.Packet, random *rand.Rand) { p.DestinationPort = uint16(random.Uint32()) })
	fewClients := web.Generate.Modify(func(p *attack.Packet, random *rand.Rand) {
		p.Source = netip.AddrFrom4([4]byte{100, 64, byte(random.IntN(2)), 1})
	})
	segments := findVictimShape("realistic-ack").Modify(func(p *attack.Packet, random *rand.Rand) {
		p.DestinationPort, p.TransportBytes = uint16(1024+random.IntN(1<<16-1024)), 1480
		if random.IntN(4) == 0 {
			p.Flags |= traffic.FlagPSH
		}
	})
	resolver := findVictimShape("memcached").Modify(func(p *attack.Packet, random *rand.Rand) {
		p.SourcePort, p.TransportBytes = 53, 380+random.IntN(140)
	})
	lowPorts := segments.Modify(func(p *attack.Packet, random *rand.Rand) { p.DestinationPort = uint16(random.Uint32()) })
	reflection, realisticSYN := findVictimShape("memcached"), findVictimShape("realistic-syn").Modify(func(p *attack.Packet, _ *rand.Rand) { p.DestinationPort = 8080 })
	for name, test := range map[string]struct {
		// oldest is added to the oldest baseline, and rise to the alert's epoch.
		oldest   []attack.Load
		rise     attack.Generator
		expected signature.Verdict
	}{
		"a service that no baseline shows":    {nil, quic, signature.Unproved},
		"a crowd from two prefixes":           {nil, fewClients, signature.Unproved},
		"the return of a small media service": {[]attack.Load{newLoad(media, 250)}, media, signature.Unproved},
		"the return of a resolver":            {[]attack.Load{newLoad(resolver, 10_000)}, resolver, signature.Unproved},
		"full segments on all ports":          {nil, lowPorts, signature.Unproved},
		"uploads of new clients on all ports": {nil, lowPorts.Modify(func(p *attack.Packet, _ *rand.Rand) {
			p.SourcePort, p.DestinationPort = p.DestinationPort, 443
		}), signature.Unproved},
		"clients that retry a closed port":     {[]attack.Load{newLoad(realisticSYN, 60_000)}, realisticSYN, signature.Unproved},
		"plain UDP after a trickle":            {[]attack.Load{newLoad(quic, 250)}, quic, signature.Ordinary},
		"full segments to unprivileged ports":  {nil, segments, signature.Ordinary},
		"a reflection":                         {nil, reflection, signature.Attack},
		"the second pulse of a reflection":     {[]attack.Load{newLoad(reflection, 60_000)}, reflection, signature.Attack},
		"SYNs without the options of a client": {nil, findVictimShape("syn"), signature.Attack},
	} {
		found := timeline{
			fields: map[traffic.Dimension]string{traffic.DstAddr: attack.Victim.String()},
			loads:  map[traffic.Epoch][]attack.Load{13: append(test.oldest, web), 2: {web}, 1: {web}, 0: {web, newLoad(test.rise, 60_000)}},
		}.collectEvidence(t, releases{}, 1)[0].Signature
		if found.Verdict != test.expected || strings.Contains(found.Summary, "unproved") != (test.expected == signature.Unproved) {
			t.Errorf("%s: the verdict is %s, expected %s: %s", name, found.Verdict, test.expected, found.Summary)
		}
		for printed, isActive := range map[*signature.Signature]bool{found: test.expected == signature.Attack, found.AcceptUnproved(): found.HasRule()} {
			rules := printed.FormatRules(signature.Nftables, "sketchmon_1", traffic.Ingress)
			if share := measureDroppedShare(t, socket, rules, test.rise); isActive && share < 0.95 || !isActive && share > 0 {
				t.Errorf("%s: the rules drop %.1f%% of the rise, expected them to be active: %t\n%s", name, 100*share, isActive, rules)
			}
			if routes := printed.FormatRules(signature.Flowspec, "sketchmon_1", traffic.Ingress); strings.Contains(routes, "\nflow {") != isActive {
				t.Errorf("%s: expected the routes to be active: %t\n%s", name, isActive, routes)
			}
		}
	}
}
